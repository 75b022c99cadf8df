package sqlstore

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// park makes problems of edits that another copy of the store may have saved.
// That copy may also have seen them fail, so the calls that it knew to depend on them go too. Newer ones are suspects:
// a copy that was made while the store was open has those too, and only the answer to the store's claim tells whether there is one.
func (v *verdicts) park(rows []*editRow, why *pb.Error) {
	var dependents []int64
	for {
		v.handInSaved(rows, why)
		for _, e := range rows {
			v.sightBehindParked(e)
			v.remove(e, true)
			v.addProblem(e, &pb.Outcome{Rejection: why}, true)
			if e.decides && why.GetCode() != CodeDamaged {
				shared := v.lastShared()
				if e.takesID() { // no receipt will tell whether the record that has the id is this one
					shared = v.lastEdit()
				}
				for _, name := range e.names() {
					dependents = append(dependents, v.unsentCalls(name, e.number, shared)...)
					v.suspect(v.unsentCalls(name, max(e.number, shared), v.lastEdit()))
				}
			}
		}
		if len(dependents) == 0 || v.err != nil {
			return
		}
		slices.Sort(dependents)
		dependents = slices.Compact(dependents)
		rows, dependents = v.callRows(dependents[0]), dependents[1:]
	}
}

// takesID reports whether an edit is to bring its record to a name, by a move or as a create.
func (e *editRow) takesID() bool {
	return e.Op == pb.Edit_MOVE || e.Op == pb.Edit_PUT && (e.SeenPlace == nil || e.RequireHash != nil)
}

// contest notes the adds that have applied without a receipt, and parks those of which that cannot be known.
func (v *verdicts) contest(c device.Contest) {
	applied := map[uint64][]uint64{}
	for i, mark := range c.Added.GetMarks()[:min(len(c.Added.GetMarks()), len(c.Added.GetPositions()))] {
		applied[mark] = append(applied[mark], c.Added.Positions[i])
	}
	for _, e := range v.edits(amongUndecided+" AND author IN (?, ?) AND op IN (?, ?)", c.Author, Undecided, int(pb.Edit_ADD), int(pb.Edit_APPEND)) {
		switch mark := wire.AddMark(e.Edit.Edit, e.time.UnixMilli()); {
		case len(applied[mark]) > 0:
			v.noteApplied(e, applied[mark][0])
			applied[mark], v.dirty[e.name()] = applied[mark][1:], true
		case e.number > c.Through || e.applied.Epoch == v.epoch():
		case !e.unsent():
			v.noteContested(e)
		case c.Park:
			v.park(v.callRows(e.call), device.SentByCopy(wire.CodeBelowWatermark))
		}
	}
}

// names returns an edit's record in each region that it has been in, or is taken to.
func (e *editRow) names() (names []device.RecordName) {
	for _, region := range []string{e.Region, e.goesTo, e.origin} {
		if name := in(e.name(), region); region != "" && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// lastShared returns the last edit that another copy of the store is known to share.
func (t *tx) lastShared() int64 {
	var copied int64
	t.setting("copied", &copied)
	return max(t.inherited, copied)
}

// Suspects implements device.Store.
func (s *Store) Suspects() (calls []int64, err error) {
	err = s.read(func(t *tx) { calls = t.suspects() })
	return calls, err
}

func (t *tx) suspects() (calls []int64) {
	t.setting("suspects", &calls)
	return slices.DeleteFunc(calls, func(call int64) bool {
		return t.number("SELECT 1 FROM edits WHERE number = ? AND upload IS NULL AND position IS NULL", call) == 0
	})
}

func (t *tx) suspect(calls []int64) {
	if len(calls) > 0 {
		t.saveSetting("suspects", slices.Compact(slices.Sorted(slices.Values(append(t.suspects(), calls...)))))
	}
}

// parkFreshDependents is for a refused claim, which shows that the other copy has edits of this opening too, whoever made them.
func (v *verdicts) parkFreshDependents(last int64, why *pb.Error) {
	v.saveSetting("copied", last)
	for _, call := range v.suspects() {
		if call <= last {
			v.park(v.callRows(call), why)
		}
	}
}

// unsentCalls returns those that edit a record after one number, and up to another, also from a region that it has left.
func (t *tx) unsentCalls(name device.RecordName, after, last int64) (calls []int64) {
	const unsent = " AND type = ?2 AND id = ?3 AND number > ?4 AND number <= ?5 AND op >= 0 AND upload IS NULL AND position IS NULL"
	const query = "SELECT call FROM edits INDEXED BY edits_by_id WHERE region = ?1" + unsent +
		" UNION SELECT call FROM edits INDEXED BY edits_going WHERE goes_to = ?1" + unsent + " ORDER BY call"
	for r := range t.rows(query, name, after, last) {
		calls = append(calls, r.ColumnInt64(0))
	}
	return calls
}
