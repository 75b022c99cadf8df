package device

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// replacement applies staged parts, and leaves the kept groups in place of all that they and the cleared ranges touch.
type replacement struct {
	apply   []*Stage
	keep    []record.GroupID
	cleared []*pb.Range
}

// jointBytes bounds the staged bytes that commit together, since the app's edits wait meanwhile and the disk holds them twice.
const jointBytes = 2 << 20

// replaceOrPostpone leaves a replacement that removes a record to the table's end. The record may have gone to a group that is still
// to come, and if the link dropped before that, the tablet would be without it until its next sync.
func (x *reading) replaceOrPostpone(r replacement) error {
	err := x.replace(r, true)
	if errors.Is(err, ErrRemoves) {
		x.table.postponed, err = append(x.table.postponed, r), nil
	}
	return err
}

// replacePostponed commits together as many as it can, since two groups may have exchanged records.
func (x *reading) replacePostponed() error {
	for left, room := x.table.postponed, uint64(jointBytes); len(left) > 0; {
		var joint replacement
		n, size := 0, uint64(0)
		for ; n < len(left) && size <= room && (n == 0 || room > 0); n++ {
			r := left[n]
			joint = replacement{append(joint.apply, r.apply...), append(joint.keep, r.keep...), append(joint.cleared, r.cleared...)}
			for _, s := range r.apply {
				size += s.Size
			}
		}
		switch err := x.replace(joint, false); {
		case errors.Is(err, ErrDiskFull) && n > 1:
			room = 0
		case err != nil:
			return err
		default:
			left = left[n:]
		}
	}
	return nil
}

// catchUpFirst reports whether the table has to be asked for again, before its postponed parts can commit. A sync that has reconnected
// leaves groups as they were at its first attempt, and a record may have gone to one of those since. It asks once, so that it still ends.
func (x *reading) catchUpFirst(t *arrival) bool {
	lowest := t.position
	for _, g := range t.Groups {
		if t.behind[g.ID] && t.staged(g.ID) == nil && t.need.Overlaps(g.Range) {
			lowest = min(lowest, g.Position)
		}
	}
	highest := record.Position(0)
	for _, r := range t.postponed {
		for _, s := range r.apply {
			lowest, highest = min(lowest, s.Goal.Position), max(highest, s.Goal.Position)
		}
	}
	if highest <= lowest || x.run.askedAgain[t.Name] {
		return false
	}
	x.run.askedAgain[t.Name], x.run.targets[t.Name], x.run.done[t.Name], x.run.progressed = true, highest, lowest, true
	return true
}

func (x *reading) replace(r replacement, early bool) error {
	t, apply, keep, cleared := x.table, r.apply, r.keep, r.cleared
	if t.ignored {
		return nil
	}
	change := &Commit{Table: t.Table, Apply: apply, Live: x.message.Live}
	var touched []record.Range
	for _, r := range cleared {
		touched = append(touched, record.RangeOf(r))
	}
	snapshots := 0
	for _, s := range apply {
		change.Unstage, touched = append(change.Unstage, s.Goal.ID), append(touched, s.Goal.Range)
		if slices.Contains(keep, s.Goal.ID) {
			change.Add = append(change.Add, s.Goal)
		}
		if s.HasSnapshot {
			snapshots++
		}
	}
	slices.SortFunc(change.Add, byKey)
	change.Early = early && !change.Add.Cover(t.need)
	for _, g := range t.Groups {
		if slices.ContainsFunc(touched, g.Range.Overlaps) {
			change.Remove = append(change.Remove, g)
		}
	}
	for _, g := range change.Remove {
		touched = append(touched, g.Range)
		for _, next := range change.Add {
			if next.Epoch == g.Epoch && next.Version < g.Version && next.Range.Overlaps(g.Range) {
				return x.repair(apply, fmt.Errorf("group %d at version %d would replace version %d: %w", next.ID, next.Version, g.Version, ErrMismatch))
			}
		}
	}
	for _, r := range touched {
		change.Drop = append(change.Drop, change.Add.Gaps(r)...)
	}
	if err := x.run.device.commit(change); errors.Is(err, ErrMismatch) {
		return x.repair(apply, err)
	} else if err != nil {
		return err
	}
	x.run.progressed = true
	x.run.device.report(func(s *Status) { s.Commits, s.Snapshots = s.Commits+len(change.Add), s.Snapshots+snapshots })
	return nil
}

func byKey(a, b Group) int { return cmp.Compare(a.Range.Low, b.Range.Low) }

// After returns the table's groups once the commit has been made.
func (c *Commit) After() Groups {
	removed := c.Remove // in key order, like the table's
	after := make(Groups, 0, len(c.Table.Groups)-len(removed)+len(c.Add))
	for _, g := range c.Table.Groups {
		if len(removed) > 0 && removed[0].Range == g.Range {
			removed = removed[1:]
		} else {
			after = append(after, g)
		}
	}
	after = append(after, c.Add...)
	slices.SortFunc(after, byKey)
	return after
}

func (d *Device) commit(change *Commit) error {
	if err := d.store.Commit(change); err != nil {
		return err
	}
	t := change.Table
	t.Stages = slices.DeleteFunc(t.Stages, func(s *Stage) bool { return slices.Contains(change.Unstage, s.Goal.ID) })
	after := change.After()
	d.mu.Lock()
	t.Groups = after
	if change.Purge {
		delete(d.tables, t.Name)
	}
	d.mu.Unlock()
	if observe := d.config.Observer.Commit; observe != nil {
		observe(change)
	}
	return nil
}

// purge deletes all that the device holds of a table.
func (d *Device) purge(name record.Table, denied bool) error {
	t := d.tables[name]
	if t == nil {
		t = &Table{Name: name} // the store may still have edits that wait for its groups
	}
	change := &Commit{Table: t, Drop: []record.Range{{}}, Remove: t.Groups, Purge: true, Denied: denied}
	for _, s := range t.Stages {
		change.Unstage = append(change.Unstage, s.Goal.ID)
	}
	return d.commit(change)
}

// abandon gives up a table that the disk has no room for, and frees what was staged of it.
func (x *reading) abandon(cause error) error {
	t := x.table
	x.run.giveUp(t.Name, cause)
	x.run.progressed = true
	change := &Commit{Table: t.Table}
	for _, s := range t.Stages {
		change.Unstage = append(change.Unstage, s.Goal.ID)
	}
	return cmp.Or(x.run.device.commit(change), cause)
}

// repair discards parts that turned out wrong, and marks the groups under them for a snapshot. It returns cause, which ends the request.
func (x *reading) repair(parts []*Stage, cause error) error {
	t := x.table
	if x.run.repaired[t.Name] == nil {
		if x.run.repaired == nil {
			x.run.repaired = map[record.Table]map[record.GroupID]int{}
		}
		x.run.repaired[t.Name] = map[record.GroupID]int{}
	}
	change := &Commit{Table: t.Table}
	hopeless := len(parts) == 0
	for _, s := range parts {
		x.run.repaired[t.Name][s.Goal.ID]++
		hopeless = hopeless || x.run.repaired[t.Name][s.Goal.ID] > maxRepeats
	}
	for _, g := range t.Groups {
		if slices.ContainsFunc(parts, func(s *Stage) bool { return s.Goal.Range.Overlaps(g.Range) }) {
			change.Remove = append(change.Remove, g)
			g.Repair = true
			change.Add = append(change.Add, g)
		}
	}
	// The damage may be in a model, and what is staged cannot be read without them.
	if err := x.saveModels(t.Table, nil); err != nil {
		return err
	}
	for _, s := range t.Stages {
		change.Unstage = append(change.Unstage, s.Goal.ID)
	}
	if hopeless {
		x.run.giveUp(t.Name, cause)
	}
	x.run.device.report(func(s *Status) { s.Repairs++ })
	if observe := x.run.device.config.Observer.Repair; observe != nil {
		observe(t.Name, cause)
	}
	return cmp.Or(x.run.device.commit(change), cause)
}
