package sqlstore

import (
	"cmp"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// The table "counted" has the marks of the failed adds that others have made again, and from which position a copy holds them.
// See device/counted.go.
const countedSchema = `
CREATE TABLE IF NOT EXISTS counted (region TEXT NOT NULL, type TEXT NOT NULL, id TEXT NOT NULL, epoch INTEGER NOT NULL, mark INTEGER NOT NULL, position INTEGER NOT NULL);
CREATE UNIQUE INDEX IF NOT EXISTS counted_by_id ON counted (region, type, id, epoch, mark);`

// Sums implements device.Store.
func (s *Store) Sums() (sums []device.Sum, err error) {
	err = s.read(func(t *tx) {
		note := func(e Edit, movedTo string, id uint64, failedAt record.Position) {
			if marks := wire.RepeatMarks(e.Edit, id); len(marks) > 0 {
				sums = append(sums, device.Sum{RecordName: in(e.name(), cmp.Or(movedTo, e.Region)), Marks: marks, FailedAt: failedAt})
			}
		}
		// Another user's add may have failed, with an answer that the store lacks.
		for _, e := range t.edits(amongUndecided+" AND op IN (?, ?)", int(pb.Edit_ADD), int(pb.Edit_APPEND)) {
			if e.Repeats != 0 || t.likeliest(e.author) != t.user {
				note(e.Edit, e.goesTo, e.firstID(), 0)
			}
		}
		epoch := t.epoch()
		failed := slices.DeleteFunc(t.problems(), func(p Problem) bool { return !p.Edit.accumulates() })
		for _, p := range slices.Backward(t.nameProblems(failed)) {
			movedTo := p.Outcome.Conflict.GetMovedTo()
			failedAt := t.number("SELECT position FROM problems WHERE number = ? AND epoch = ? AND ? = ''", p.Number, epoch, movedTo)
			note(p.Edit, movedTo, p.Edit.Repeats, record.Position(failedAt))
		}
	})
	return sums, err
}

// NoteCounted implements device.Store.
func (s *Store) NoteCounted(table record.Table, repeats []*pb.RepeatMarks) error {
	return s.write(lazy, func(t *tx) {
		news := ids{}
		for _, r := range repeats {
			for i, mark := range r.Marks[:min(len(r.Marks), len(r.Positions))] {
				for range t.rows("INSERT OR IGNORE INTO counted VALUES (?, ?, ?, ?, ?, ?) RETURNING 1", table, r.Id, t.epoch(), mark, r.Positions[i]) {
					news[r.Id] = true
				}
			}
		}
		t.refresh(table, news)
	})
}

// dropCounted forgets the marks of the records that have no edit left to show or to retry.
func (t *tx) dropCounted() {
	t.exec("DELETE FROM counted WHERE (type, id) NOT IN (SELECT type, id FROM problems UNION ALL SELECT type, id FROM edits WHERE NOT settled)")
}

// countedIn returns the marks that a group's row of the record has.
func (h *history) countedIn(region string, g device.Group) (marks []uint64) {
	if !slices.ContainsFunc(h.rows, (*editRow).accumulates) {
		return nil
	}
	for r := range h.tx.rows("SELECT mark FROM counted WHERE "+ofRecord+" AND epoch = ? AND position <= ?", in(h.name, region), g.Epoch, g.Position) {
		marks = append(marks, r.unsigned(0))
	}
	return marks
}

// uncounted returns an edit without the parts that the view has had from someone else, and that the leader will skip.
func (v *view) uncounted(e *editRow) *editRow {
	// The leader refuses a call that would replace a sum and then go without its add. Until then that call shows whole.
	counted := func(f *pb.Field) bool {
		return slices.Contains(v.counted, wire.FieldMark(f, e.firstID())) &&
			!slices.ContainsFunc(v.laid, func(o *editRow) bool { return o.call == e.call && o.setsAnew(f.Name) })
	}
	if len(v.counted) == 0 || !e.accumulates() {
		return e
	}
	parts := wire.MarkedParts(e.Edit.Edit)
	if !slices.ContainsFunc(parts, counted) {
		return e
	}
	rest := *e
	rest.applied.Epoch = max(v.group.Epoch, 1) // so that no base lists it, and lays it whole
	rest.Edit.Edit = &pb.Edit{Op: e.Op, Type: e.Type, Id: e.Id, Fields: slices.DeleteFunc(slices.Clone(e.Fields), counted)}
	if !counted(parts[len(parts)-1]) {
		rest.Place = e.Place
	}
	return &rest
}

// skipCounted is for edits that have just been queued, and laid whole.
func (t *tx) skipCounted(edits []Edit) {
	done := map[device.RecordName]bool{}
	for _, e := range edits {
		if e.Repeats != 0 && e.accumulates() && !done[e.name()] {
			done[e.name()] = true
			t.recompute(e.name())
		}
	}
}
