package sqlstore

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// Format 3 kept only the drafts of edits, and not what their authors saw. Its "bases" were something else: a record as it was before
// a download or a restore, shown for as long as an add was in doubt.

// queueOfFormat4 leaves the old tables under other names, for convertFormat3. The column "overwritten" is read once more by findBases.
const queueOfFormat4 = `ALTER TABLE edits ADD base INTEGER;
ALTER TABLE edits ADD held_in INTEGER NOT NULL DEFAULT 0;
ALTER TABLE edits ADD contested INTEGER NOT NULL DEFAULT 0;
ALTER TABLE edit_values RENAME overwritten TO moving_through;
DROP INDEX problems_moving; ALTER TABLE problems DROP moving;
DROP INDEX late_by_id; ALTER TABLE late RENAME TO late_3; ALTER TABLE bases RENAME TO bases_3;
`

func (t *tx) convertFormat3() {
	t.script(`UPDATE edits SET held_in = coalesce((SELECT b.epoch FROM bases_3 b WHERE (b.region, b.type, b.id) = (edits.region, edits.type, edits.id)
			AND edits.number <= b.includes AND b.epoch < (SELECT value ->> 'Epoch' FROM settings WHERE name = 'cluster')), 0) WHERE NOT settled;
		UPDATE edits SET held_in = (SELECT value ->> 'Epoch' - 1 FROM settings WHERE name = 'cluster') WHERE settled;
		UPDATE edit_values SET moving = NULL WHERE moving IS NOT NULL AND number NOT IN (SELECT number FROM edits WHERE op = -1 AND length(key) > 0);
		INSERT INTO late (number, handle, next, author, time_ms, region, type, id, complete, doomed, queued, edit, tail)
			SELECT number, handle, next, author, time_ms, region, type, id, complete, doomed, queued, edit, tail FROM late_3 WHERE NOT ended`)
	for _, name := range t.names("SELECT region, type, id FROM bases_3") {
		t.contestSent(name)
	}
	t.script("DROP TABLE late_3; DROP TABLE bases_3")
	t.dropUndecodable("late", "edit")
	for _, l := range t.latePatches("1") {
		carried := l.Require // the numbers of the puts that only wrote the field's value back
		for _, e := range t.trailOf(l).edits {
			unseen := !slices.ContainsFunc(carried, func(c *pb.Field) bool { return c.GetSeen() == uint64(e.number) })
			if !e.saved && e.number != l.queued && l.replacedBy(e.made(), l.field().GetSeen()) && unseen {
				l.overtakers = append(l.overtakers, e.number)
			}
		}
		l.Require = nil
		t.saveLate(l)
	}
}

// unqueueProblems makes problems again of the failed calls that format 3 had queued to hand them in for an erase. They must never apply.
func (t *tx) unqueueProblems() {
	v := t.newVerdicts()
	for _, e := range t.edits("number IN (SELECT number FROM handing_in)") {
		outcome, parked := new(pb.Outcome), false
		for r := range t.rows("SELECT parked, outcome FROM handing_in WHERE number = ?", e.number) {
			parked = r.ColumnBool(0)
			r.message(1, outcome)
		}
		e.decides = false // the calls that depended on it failed when it first did
		v.remove(e, parked)
		v.addProblem(e, outcome, parked)
	}
	v.finish()
	t.script("DROP TABLE handing_in")
}

// contestSent is for a record whose copy may hold those of its adds that have left the store, and have no receipt.
func (t *tx) contestSent(name device.RecordName) {
	t.exec("UPDATE edits SET contested = 1 WHERE "+ofRecord+" AND "+isUnanswered+" AND held_in = 0 AND op IN (?, ?) AND (upload IS NOT NULL OR number IN (SELECT number FROM vacated))",
		name, int(pb.Edit_ADD), int(pb.Edit_APPEND))
}

// findBases gives a record's unanswered edits the copy for their base, if that makes the drafts which they have. Otherwise they stay frozen.
func (t *tx) findBases() {
	for _, name := range t.names("SELECT DISTINCT region, type, id FROM edits WHERE " + isUnanswered + " AND " + isMade) {
		h := t.history(name)
		v := h.overlay(nil).views[name.Region]
		b, seen := &base{Record: v.start}, editing{whole: v.start}
		var open []*editRow
		for _, e := range v.laid {
			if e.saved && len(open) == 0 {
				seen.lay(e.Edit.Edit)
				b.Record = seen.record()
				continue
			}
			if e.saved || e.heldIn != 0 || e.contested || !e.draftedFrom(&seen) {
				open = nil
				break
			}
			open = append(open, e)
			seen.lay(e.Edit.Edit)
		}
		for _, e := range open {
			t.setBase(e, t.saveBase(b))
		}
	}
	t.exec("UPDATE edit_values SET moving_through = NULL WHERE moving_through != 0")
}

// draftedFrom reports whether an edit's draft is the one that it would have if its author had seen this record.
func (e *editRow) draftedFrom(seen *editing) bool {
	if replaces := e.SeenHash == nil && (e.Op == pb.Edit_PUT || e.Op == pb.Edit_DELETE); replaces && uint64(e.movingThrough) != seen.record().Hash() {
		return false // the column has the hash of the record that the edit overwrote
	}
	again, old := *e, proto.CloneOf(e.Edit.Edit)
	again.draft(seen)
	for _, f := range slices.Concat(old.Fields, again.Fields) {
		f.Existed = false // format 3 claimed that only once the field was saved
	}
	return proto.Equal(old, again.Edit.Edit)
}
