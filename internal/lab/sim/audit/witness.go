package audit

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/sim/mapping"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// Witness follows one tablet's sync, and writes its Trace. It keeps its own account of the groups held.
type Witness struct {
	Trace
	held     map[record.Table][]device.Group
	startsAt map[groupName]uint64 // the version that the newest part for a group carries on from
}

type groupName struct {
	table record.Table
	id    uint64
}

// NewWitness starts from the groups that a tablet holds before its link comes up.
func NewWitness(linkUp time.Duration, held map[record.Table]device.Groups) *Witness {
	w := &Witness{Trace: Trace{LinkUp: linkUp}, held: map[record.Table][]device.Group{}, startsAt: map[groupName]uint64{}}
	for table, groups := range held {
		w.held[table] = slices.Clone(groups)
	}
	return w
}

func (w *Witness) broke(format string, args ...any) {
	w.Violations = append(w.Violations, fmt.Sprintf(format, args...))
}

// Acknowledged notes a receipt for some edits, which are numbered from 1, and checks that none was rejected. It returns how many it answers.
func (w *Witness) Acknowledged(edits []int64, receipt *pb.Receipt, at time.Duration) int {
	r := w.read(edits, receipt, at)
	w.Receipts = append(w.Receipts, r)
	return len(r.Edits)
}

// Repeated checks that an upload's second receipt says what its first did.
func (w *Witness) Repeated(edits []int64, receipt *pb.Receipt) {
	r := w.read(edits, receipt, 0)
	if !slices.ContainsFunc(w.Receipts, func(first Receipt) bool { first.At = 0; return reflect.DeepEqual(first, r) }) {
		w.broke("the second receipt of the edits %v differs from the first: %v", edits, receipt)
	}
}

// read lets an edit be out of turn only once an earlier one has met a conflict.
func (w *Witness) read(edits []int64, receipt *pb.Receipt, at time.Duration) Receipt {
	answers, deferred := &pb.Receipt{Position: receipt.Position}, map[int]bool{}
	for outcome := range wire.EachOutcome(receipt.Outcomes) {
		if outcome.Rejection.GetCode() == record.CodeOutOfTurn && slices.ContainsFunc(w.Receipts, func(r Receipt) bool { return r.Conflicts > 0 }) {
			deferred[int(outcome.Edit)] = true
		} else {
			answers.Outcomes = append(answers.Outcomes, outcome)
		}
	}
	r, err := ReceiptOf(answers, at)
	if err != nil {
		w.broke("%v", err)
	}
	for i, edit := range edits {
		if deferred[i] {
			r.Deferred = append(r.Deferred, int(edit)-1)
		} else {
			r.Edits = append(r.Edits, int(edit)-1)
		}
	}
	return r
}

// ReceiptOf reads an acknowledgement, but for its Edits. No write of a workload may be rejected for a fault of its own.
func ReceiptOf(receipt *pb.Receipt, at time.Duration) (r Receipt, err error) {
	r = Receipt{Position: receipt.Position, At: at}
	for outcome := range wire.EachOutcome(receipt.Outcomes) {
		switch {
		case outcome.Conflict != nil:
			r.Conflicts++
		case outcome.Rejection.GetCode() == record.CodeAborted:
			r.Aborted++
		default:
			err = fmt.Errorf("a write did not apply: %v", outcome)
		}
	}
	return r, err
}

// Announced checks that a part's log starts where its snapshot ends, and notes where it starts.
func (w *Witness) Announced(table record.Table, part *pb.Part) {
	if part.Resumes {
		return
	}
	from := part.LogFrom
	if part.LogSize == 0 {
		from = part.Version
	}
	if part.Snapshot != nil && part.Snapshot.Version != from {
		w.broke("%s group %d has a gap between its snapshot at %d and its log from %d", table, part.Group, part.Snapshot.Version, from)
	}
	w.startsAt[groupName{table, part.Group}] = from
}

// Committed checks that a commit leaves no gap and lowers no version.
func (w *Witness) Committed(c *device.Commit) {
	table := c.Table.Name
	reached := slices.Clone(w.held[table])
	for _, stage := range c.Apply {
		goal := stage.Goal
		if stage.LogThrough != goal.Version {
			w.broke("%s group %d was committed at version %d with a log that ends at %d", table, goal.ID, goal.Version, stage.LogThrough)
		}
		// Without a snapshot, a group carries on from itself, from nothing, or from the groups that it is made of.
		if from := w.startsAt[groupName{table, uint64(goal.ID)}]; !stage.HasSnapshot && from > 0 && !covered(goal.Range, upTo(reached, uint64(goal.ID), from)) {
			w.broke("%s group %d carries on from version %d, which the tablet does not hold", table, goal.ID, from)
		}
		if stage.HasSnapshot {
			w.Snapshots++
		}
		reached = append(reached, goal)
	}
	for _, g := range c.Add {
		if !slices.ContainsFunc(reached, func(r device.Group) bool { return r.ID == g.ID && r.Version == g.Version && r.Digest == g.Digest }) {
			w.broke("%s group %d is at version %d, though nothing brought it there", table, g.ID, g.Version)
		}
		for _, old := range w.held[table] {
			if old.Range.Overlaps(g.Range) && old.Version > g.Version {
				w.broke("%s went back from version %d of group %d to version %d of group %d", table, old.Version, old.ID, g.Version, g.ID)
			}
		}
	}
	w.held[table] = append(slices.DeleteFunc(w.held[table], func(old device.Group) bool {
		return c.Purge || slices.ContainsFunc(c.Remove, func(g device.Group) bool { return g.ID == old.ID })
	}), c.Add...)
}

// Followed keeps the groups of a live tablet's commit, for Check and EachChange.
func (w *Witness) Followed(needs []mapping.Need, c *device.Commit, at time.Duration) {
	i := slices.IndexFunc(needs, func(n mapping.Need) bool { return n.Table == c.Table.Name })
	if i < 0 {
		w.broke("it was sent %s, which it does not need", c.Table.Name)
		return
	}
	if w.Commits == nil {
		w.Commits = make([]Commits, len(needs))
		for j, need := range needs {
			w.Commits[j].Copy = CopyOf(need, nil)
		}
	}
	added, all := CopyOf(needs[i], c.Add), &w.Commits[i]
	all.Digest += added.Digest
	for _, g := range added.Groups {
		all.add(g, at)
	}
}

// upTo returns the groups from which a log that starts after a version can carry on: the same group at that version,
// and older groups.
func upTo(groups []device.Group, id, version uint64) []device.Group {
	return slices.DeleteFunc(slices.Clone(groups), func(g device.Group) bool {
		return g.Version > record.Version(version) || g.ID == record.GroupID(id) && g.Version != record.Version(version)
	})
}

func covered(r record.Range, groups []device.Group) bool {
	for {
		i := slices.IndexFunc(groups, func(g device.Group) bool { return g.Range.Contains(r.Low) })
		if i < 0 || groups[i].Range.Covers(r) {
			return i >= 0
		}
		r.Low = groups[i].Range.High
	}
}

// Finished takes the groups that a completed sync reports, and checks that they are those committed and cover the needs.
func (w *Witness) Finished(needs []mapping.Need, held map[record.Table]device.Groups) {
	for _, need := range needs {
		groups := held[need.Table]
		for _, r := range need.Ranges {
			if !covered(r, groups) {
				w.broke("%s lacks a group for some of %q", need.Table, r)
			}
		}
		for i, g := range groups {
			if i > 0 && groups[i-1].Range.EndsAfter(g.Range.Low) {
				w.broke("%s groups %d and %d overlap", need.Table, groups[i-1].ID, g.ID)
			}
			if !slices.ContainsFunc(w.held[need.Table], func(c device.Group) bool { return c.ID == g.ID && c.Version == g.Version }) {
				w.broke("%s group %d is reported at version %d, which was not committed", need.Table, g.ID, g.Version)
			}
		}
		w.Copies = append(w.Copies, CopyOf(need, groups))
	}
}

// CopyOf notes what a sync left of a table.
func CopyOf(need mapping.Need, groups device.Groups) Copy {
	c := Copy{Region: need.Region, Type: need.Type}
	for _, g := range groups {
		c.Groups = append(c.Groups, Group{Range: g.Range, ID: uint64(g.ID), Version: uint64(g.Version), Position: uint64(g.Position)})
		c.Digest += uint32(g.Digest)
	}
	return c
}

// Contents checks a full copy of a table: each record that walk visits lies in a group, and each group's records make
// its digest. Check then compares the digests with what was written.
func (w *Witness) Contents(table record.Table, groups device.Groups, walk func(visit func(record.Record) error) error) error {
	w.TablesRead++
	var h hasher
	sums := map[uint64]uint64{}
	err := walk(func(r record.Record) error {
		if g, ok := groups.Covering(r.Key); ok {
			h.buffer = append(append(append(h.buffer[:0], r.Key...), 0), r.Body...)
			sums[uint64(g.ID)] += xxhash.Sum64(h.buffer)
		} else {
			w.broke("%s holds the record %q, which is outside its groups", table, r.Key)
		}
		return nil
	})
	for _, g := range groups {
		if sums[uint64(g.ID)] != g.Digest {
			w.broke("%s group %d holds other records than version %d has", table, g.ID, g.Version)
		}
	}
	return err
}
