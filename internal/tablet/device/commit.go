package device

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// replace applies staged parts, and leaves the kept groups in place of all that they and the cleared ranges touch.
func (x *reading) replace(apply []*Stage, keep []record.GroupID, cleared []*pb.Range) error {
	t := x.table
	if t.ignored {
		return nil
	}
	change := &Commit{Table: t.Table, Apply: apply}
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
	for _, g := range t.Groups {
		if slices.ContainsFunc(touched, g.Range.Overlaps) {
			change.Remove = append(change.Remove, g)
		}
	}
	slices.SortFunc(change.Add, byKey)
	if len(change.Remove) < len(t.Groups) || !change.Add.Cover(t.need) || slices.ContainsFunc(change.Add, func(g Group) bool { return g.Position != t.position }) {
		for i, g := range change.Add {
			change.Add[i].Early, change.Add[i].New = true, !t.Groups.established(g.Range, t.need)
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
	x.run.device.markBrought(change)
	if err := x.commit(t.need, change); errors.Is(err, wire.ErrNoOwnValue) && !x.run.wholeValues[t.Name] {
		return x.askForWholeValues()
	} else if errors.Is(err, ErrMismatch) {
		return x.repair(apply, err)
	} else if err != nil {
		return err
	}
	if snapshots > 0 && slices.ContainsFunc(change.Remove, func(g Group) bool { return g.Epoch == x.run.device.cluster.Epoch }) {
		x.doubtChains(t.Name.Region)
	}
	x.run.progressed = true
	x.run.device.report(func(s *Status) { s.Commits, s.Snapshots = s.Commits+len(change.Add), s.Snapshots+snapshots })
	return nil
}

// commit makes a change that answers a need, unless it would purge what the app has come to need since the request left.
func (x *reading) commit(asked Need, change *Commit) error {
	for _, n := range x.run.device.Needs() {
		if n.Table == asked.Table && !slices.Equal(n.Ranges, asked.Ranges) && slices.ContainsFunc(change.Drop, n.Overlaps) {
			x.run.endFirstPart(n.Table)
			x.run.stepFailed = true // or the same part would be asked for again
			return errOutdated
		}
	}
	change.Stopped = func() error { return context.Cause(x.ctx) }
	return x.run.device.commit(change)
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

// afterFailure returns the table's groups if the commit fails. One that only drops records may have deleted some of them.
func (c *Commit) afterFailure() Groups {
	groups := slices.Clone(c.Table.Groups)
	for i, g := range groups {
		groups[i].Repair = g.Repair || len(c.Apply) == 0 && slices.ContainsFunc(c.Drop, g.Range.Overlaps)
	}
	return groups
}

// Ready reports whether the store has every record of a need, as of some sync.
func (d *Device) Ready(n Need) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	t := d.tables[n.Table]
	return t != nil && t.Groups.Ready(n) && !slices.ContainsFunc(t.dropping, n.Overlaps)
}

func (d *Device) commit(change *Commit) error {
	t := change.Table
	d.mu.Lock()
	t.dropping = change.Drop
	d.mu.Unlock()
	if err := d.store.Commit(change); err != nil {
		d.mu.Lock()
		t.Groups, t.dropping = change.afterFailure(), nil
		d.mu.Unlock()
		return err
	}
	t.Stages = slices.DeleteFunc(t.Stages, func(s *Stage) bool { return slices.Contains(change.Unstage, s.Goal.ID) })
	after := change.After()
	d.mu.Lock()
	t.Groups, t.dropping = after, nil
	if change.Purge {
		delete(d.tables, t.Name)
	}
	d.mu.Unlock()
	if observe := d.config.Observer.Commit; observe != nil {
		observe(change)
	}
	return nil
}

// purge deletes all that the device holds of a table. Only for one that is denied does it go on after ctx has ended.
func (d *Device) purge(ctx context.Context, name record.Table, denied bool, escrowKey []byte) error {
	t := d.tables[name]
	if t == nil {
		t = &Table{Name: name} // the store may still have edits that wait for its groups
	}
	change := &Commit{Table: t, Drop: []record.Range{{}}, Remove: t.Groups, Purge: true, Denied: denied, EscrowKey: escrowKey}
	if !denied {
		change.Stopped = func() error { return context.Cause(ctx) }
	}
	for _, s := range t.Stages {
		change.Unstage = append(change.Unstage, s.Goal.ID)
	}
	return d.commit(change)
}

// abandon frees what was staged of a table that the disk has no room for, and gives that up unless room can be made.
func (x *reading) abandon(cause error) error {
	t := x.table
	if makeRoom := x.run.device.config.MakeRoom; makeRoom == nil || !makeRoom() {
		x.run.giveUp(t.Name, cause)
	}
	x.run.progressed = true
	return cmp.Or(x.run.device.unstage(t.Table), cause)
}

// askForWholeValues ends a request whose log leaves out a value that the device has since let go. The copy is sound, so this is no repair.
func (x *reading) askForWholeValues() error {
	x.run.wholeValues[x.table.Name] = true
	return cmp.Or(x.run.device.unstage(x.table.Table), errOutdated)
}

func (d *Device) unstage(t *Table) error {
	change := &Commit{Table: t}
	for _, s := range t.Stages {
		change.Unstage = append(change.Unstage, s.Goal.ID)
	}
	return d.commit(change)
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
