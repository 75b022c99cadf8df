package sqlstore

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// Format 3 kept only the drafts of edits, and not what their authors saw. Its "bases" were something else, here called pins:
// a record as it was before a download or a restore, shown for as long as an add was in doubt.

// queueOfFormat4 leaves the old tables under other names, for convertFormat3. The column "overwritten" is read once more by findBases.
const queueOfFormat4 = `ALTER TABLE edits ADD base INTEGER;
ALTER TABLE edits ADD held_in INTEGER NOT NULL DEFAULT 0;
ALTER TABLE edits ADD contested INTEGER NOT NULL DEFAULT 0;
ALTER TABLE edits ADD applied_in INTEGER; ALTER TABLE edits ADD applied_at INTEGER; ALTER TABLE edits ADD pinned BLOB;
ALTER TABLE vacated ADD held_in INTEGER NOT NULL DEFAULT 0; ALTER TABLE vacated ADD failed INTEGER NOT NULL DEFAULT 0;
ALTER TABLE vacated ADD mixed INTEGER NOT NULL DEFAULT 0;
ALTER TABLE edit_values RENAME overwritten TO moving_through;
UPDATE edit_values SET moving = NULL WHERE moving IS NOT NULL AND number IN (SELECT number FROM edits WHERE op != -1); -- it would pass for an outline
DROP INDEX problems_moving; ALTER TABLE problems DROP moving;
DROP INDEX late_by_id; ALTER TABLE late RENAME TO late_3; ALTER TABLE bases RENAME TO pins;
`

// convertFormat3 returns the pins that have none of the queue's edits in them.
func (t *tx) convertFormat3() map[device.RecordName]record.Record {
	t.exec("UPDATE edits SET goes_to = NULL WHERE op = ?", int(opArrival)) // an arrival was taken for an edit that follows its record
	t.endEpoch()                                                           // for the epoch before this one, since a restore may be under way
	t.exec("UPDATE edits SET held_in = held_in - 1 WHERE held_in != 0")
	pins := map[device.RecordName]record.Record{}
	for r := range t.rows("SELECT region, type, id, key, body, includes, doubted FROM pins") {
		name, includes, doubted := r.name(0), r.ColumnInt64(5), r.ColumnInt64(6)
		if includes == 0 {
			pins[name] = record.Record{Key: r.key(3), Body: r.body(4)}
		}
		t.findHeld(name, includes, doubted)
		t.pinDoubted(name)
	}
	t.claimSeenFields()
	t.convertLate()
	t.script("DROP TABLE late_3; DROP TABLE pins")
	return pins
}

// findHeld marks those of a pinned record's edits that a copy of before a restore holds. Their receipts of that epoch are gone, so it goes by
// what the app sees: the copy lacks the last few if laying them over it shows the same. Failing that, it holds all that it may.
func (t *tx) findHeld(name device.RecordName, includes, doubted int64) {
	const mostLacked = 100 // each try lays them all
	edits, shown := t.edits(ofRecord+" AND "+isShown, name), t.shown(name)
	var group device.Group
	if copies := t.copies(name); len(copies) > 0 {
		group = copies[0].group
	} else if len(edits) > 0 {
		group, _ = t.overlayState.groups(name.Table).Covering(edits[0].key)
	}
	if group.Epoch == 0 || group.Epoch == t.epoch() {
		return
	}
	most := 0
	for i, e := range edits {
		if e.number <= includes || e.number <= doubted && e.saved {
			most = i + 1
		}
	}
	held := most
	for try := most; try >= max(most-mostLacked, 0); try-- {
		laid := t.inCopy(name)
		for _, e := range edits[try:] {
			laid.layIn(e)
		}
		if sameRecord(laid.record(), shown) {
			held = try
			break
		}
	}
	for _, e := range edits[:held] {
		t.exec("UPDATE edits SET held_in = ? WHERE number = ?", group.Epoch, e.number)
	}
}

// layIn is lay for the record in the edit's own region.
func (r *editing) layIn(e *editRow) {
	if e.Op == opArrival || e.Op == pb.Edit_MOVE {
		r.set(record.Record{})
	}
	if e.Op == opArrival && e.moving != nil {
		r.set(record.Record{Key: e.key, Body: e.moving})
	} else {
		r.lay(e.Edit.Edit)
	}
}

// claimSeenFields has each unsent add say that its fields existed, if its author saw them. Format 3 put that off until they were saved.
func (t *tx) claimSeenFields() {
	for _, e := range t.edits(isUnsent+" AND op IN (?, ?)", int(pb.Edit_ADD), int(pb.Edit_APPEND)) {
		for _, f := range e.Fields {
			f.Existed = f.Existed || f.Seen != nil && *f.Seen != record.NoField.Fingerprint()
		}
		t.rewrite(e)
	}
}

// convertLate finds the edits that replace each late patch. Those of the late patches before it came first, wherever they are in the queue.
func (t *tx) convertLate() {
	t.exec(`INSERT INTO late (number, handle, next, author, time_ms, region, type, id, complete, doomed, queued, edit, tail)
		SELECT number, handle, next, author, time_ms, region, type, id, complete, doomed, queued, edit, tail FROM late_3 WHERE NOT ended`)
	t.dropUndecodable("late", "edit")
	for _, l := range t.latePatches("1") {
		for _, e := range t.trailOf(l).edits {
			// Require has the numbers of the puts that only wrote the field's value back.
			carried := slices.ContainsFunc(l.Require, func(c *pb.Field) bool { return c.GetSeen() == uint64(e.number) })
			earlier := t.number("SELECT 1 FROM late_3 WHERE queued = ? AND number <= ?", e.number, l.number) == 1
			if !e.saved && !carried && !earlier && l.replacedBy(e.made(), l.field().GetSeen()) {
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

// findBases gives a record's last edits what lies beneath them for their base, as far back as that makes the drafts which they have.
// All before those stay frozen, since an edit that has a base counts as unseen by a later one whose base does not list it.
func (t *tx) findBases(pins map[device.RecordName]record.Record) {
	for _, name := range t.names("SELECT DISTINCT region, type, id FROM edits WHERE " + isUnanswered) {
		v := t.history(name).overlay(nil).views[name.Region]
		b, open, seen, totals := new(base), v.laid, editing{whole: v.start}, likelyTotals{}
		for i, e := range v.laid {
			if pinned, found := pins[e.name()]; found && i == 0 && !e.draftedFrom(&seen) {
				seen.set(pinned)
			}
			if e == open[0] {
				b.Record = seen.record()
			}
			fits := !e.saved && e.heldIn == 0 && e.draftedFrom(&seen)
			if fits {
				e.outline = seen.outlineOf(e)
			} else {
				open = v.laid[i+1:]
			}
			totals.note(e, &seen, fits)
			seen.lay(e.Edit.Edit)
		}
		for _, e := range v.laid {
			if e.outline != nil || e.accumulates() {
				t.rewrite(e)
			}
		}
		for _, e := range open {
			t.setBase(e, t.saveBase(b))
		}
	}
	t.exec("UPDATE edit_values SET moving_through = NULL WHERE moving_through != 0")
}

// likelyTotals has, by field, the fingerprints of what the adds of format 2 lie on. A download may have changed that since their authors
// saw it, so they claim it only if a later patch has seen their sum.
type likelyTotals map[string]map[*pb.Field]uint64

func (l likelyTotals) note(e *editRow, seen *editing, fits bool) {
	if e.Op == pb.Edit_PUT || e.Op == pb.Edit_DELETE {
		clear(l)
	}
	for _, f := range e.Fields {
		if !e.accumulates() {
			if len(l[f.Name]) > 0 && f.Seen != nil && *f.Seen == seen.fields().Get(f.Name).Fingerprint() {
				for add, total := range l[f.Name] {
					add.Seen = &total
				}
			}
			delete(l, f.Name)
		} else if f.Seen == nil && fits {
			if l[f.Name] == nil {
				l[f.Name] = map[*pb.Field]uint64{}
			}
			l[f.Name][f] = seen.fields().Get(f.Name).Fingerprint()
		}
	}
}

// draftedFrom reports whether an edit's draft is the one that it would have if its author had seen this record.
func (e *editRow) draftedFrom(seen *editing) bool {
	if replaces := e.SeenHash == nil && (e.Op == pb.Edit_PUT || e.Op == pb.Edit_DELETE); replaces && uint64(e.movingThrough) != seen.record().Hash() {
		return false // the column has the hash of the record that the edit overwrote
	}
	again, old := *e, proto.CloneOf(e.Edit.Edit)
	again.draft(seen)
	old.Fields = slices.DeleteFunc(old.Fields, e.onlyRespells)
	for i, f := range old.Fields {
		if e.accumulates() && f.Seen == nil && (!f.Existed || again.Fields[i].Existed) { // format 2 noted only whether the field existed
			f.Seen = again.Fields[i].Seen
		}
	}
	for _, f := range slices.Concat(old.Fields, again.Fields) {
		f.Existed = false // format 3 claimed that only once the field was saved
	}
	return proto.Equal(old, again.Edit.Edit)
}
