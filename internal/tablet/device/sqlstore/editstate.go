package sqlstore

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// This file has the states of a queued edit, and every write to the table "edits" but those of repairs and migrations.
//
//	State    The edit                                   Goes on by                       To
//	unsent   is in no upload, and can be withdrawn      seal                             sealed
//	sealed   is in an upload that has no receipt        acknowledge                      saved
//	                                                    follow, vacate                   unsent
//	saved    has a receipt, and the copy may lack it    settle                           settled
//	settled  is in the copy, and kept for a restore     dropUpload                       gone
//
// A restore takes receipts away: unsave leads from saved or settled to sealed, and follow to unsent. In any state deleteEdit ends an edit
// that has failed, is parked or is withdrawn. All edits of a call change state together, except that each settles by itself.
//
// Nothing else is a state. Whether an unsent call has to wait is worked out for each request, from the calls before it (device/seal.go),
// the uploads that it has vacated (vacated.go) and its author (authors.go). An attachment joins the queue only with its value (late.go).

// Conditions on a row of "edits". The partial indexes of queue.sql spell them the same way.
const (
	isUnanswered = "position IS NULL" // unsent or sealed
	isUnsent     = "upload IS NULL AND " + isUnanswered
	isShown      = "settled = 0"
	isMade       = "op >= 0" // by the app, unlike an arrival or a departure
	isTravelling = "(goes_to IS NOT NULL OR origin IS NOT NULL)"
	// isUndecided is also true of an edit whose upload is being offered to a restored cluster.
	isUndecided = "(" + isUnanswered + " OR EXISTS (SELECT 1 FROM uploads u WHERE u.number = upload AND NOT retained))"
	// amongUndecided is the same, for a query that has no other use for an index.
	amongUndecided = "number IN (SELECT number FROM edits INDEXED BY edits_unanswered WHERE " + isUnanswered +
		" UNION ALL SELECT e.number FROM uploads u CROSS JOIN edits e ON e.upload = u.number WHERE retained = 0)"
)

func (e *editRow) unsent() bool { return e.upload == 0 && !e.saved }

func (t *tx) insertEdit(e *editRow) {
	s := device.Summarize(e.Edit.Edit)
	t.noteQueued(int64(s.Size))
	t.exec(`INSERT INTO edits (number, call, span, region, type, id, key, op, size, decides, goes_to, author, time_ms, nonce, hops, upload, epoch, position, base, held_in)
		VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, nullif(?, ''), ?, ?, ?, ?, nullif(?, 0), ?, ?, nullif(?, 0), ?)`,
		e.number, e.call, e.span, e.table(), e.Id, e.key, int(e.Op), s.Size, s.Decides || e.decides, cmp.Or(s.GoesTo, e.goesTo), e.author, e.time.UnixMilli(), e.nonce,
		e.hops, e.upload, nullUnless(e.saved, e.epoch), nullUnless(e.saved, e.position), e.base, e.heldIn)
	t.exec("INSERT INTO edit_values (number, edit, asked, moving, moving_through) VALUES (?, ?, ?, ?, ?)",
		e.number, e.Edit.Edit, nullUnless(e.asked != nil, e.asked), cmp.Or(nullUnless(e.Op == opArrival && e.moving != nil, e.moving), nullUnless(e.outline != nil, e.outline)), e.movingThrough)
}

func nullUnless(set bool, value any) any {
	if set {
		return value
	}
	return nil
}

// closeCall tells the newest edits, from this number on, how many they are.
func (t *tx) closeCall(call, span int64) {
	t.exec("UPDATE edits SET span = ? WHERE number >= ?", span, call)
}

func (t *tx) seal(u *device.Upload) {
	for _, number := range u.Edits {
		t.exec("UPDATE edits SET upload = ?1 WHERE number = ?2 OR number = ?2 + 1 AND op = ?3", u.ID, number, int(opArrival))
	}
}

// acknowledge gives the edits that are left in an upload its receipt, and returns their records.
func (t *tx) acknowledge(a *device.Answer) []device.RecordName {
	t.sightBehind(a)
	const query = "UPDATE edits SET epoch = ?, position = iif(op = ?, ?, ?) WHERE upload = ? AND " + isShown + " RETURNING region, type, id"
	return t.names(query, a.Epoch, int(opArrival), a.Receipt.TargetPosition, a.Receipt.Position, a.Upload.ID)
}

// acknowledgeElsewhere is for an edit that has applied in an upload which it has vacated.
func (t *tx) acknowledgeElsewhere(e *editRow, epoch, position uint64) {
	t.exec("UPDATE edits SET epoch = ?, position = ? WHERE number = ?", epoch, position, e.number)
}

// settle takes a saved edit out of the overlay. While its upload is retained, only what may be sent again is kept.
func (t *tx) settle(e *editRow) {
	t.exec("DELETE FROM edits WHERE number = ? AND (op = ? OR upload IS NULL AND NOT EXISTS ("+vacatedUploads+" AND applied))", e.number, int(opArrival))
	t.exec("UPDATE edits SET settled = 1, base = NULL WHERE number = ?", e.number)
	if e.asked != nil {
		t.exec("UPDATE edit_values SET asked = ? WHERE number = ?", &pb.Edit{Op: pb.Edit_PATCH}, e.number)
	}
}

// dropUpload forgets an upload, and those of its edits that only it has kept.
func (t *tx) dropUpload(id record.Sequence) {
	t.exec("DELETE FROM edits WHERE upload = ? AND settled", id)
	t.exec("DELETE FROM edits WHERE number IN (SELECT number FROM vacated WHERE upload = ? AND applied)", id)
	t.exec("DELETE FROM vacated WHERE upload = ?", id)
	t.exec("UPDATE edits SET upload = NULL WHERE upload = ?", id)
	t.exec("DELETE FROM uploads WHERE number = ?", id)
	delete(t.outlived, id)
}

// follow queues an edit again for the region that it now names. It keeps its place among the others.
func (t *tx) follow(e *editRow) {
	t.rewrite(e)
	t.exec(`UPDATE edits SET origin = coalesce(origin, region), region = ?, op = ?, span = ?, hops = ?, goes_to = nullif(?, ''),
		upload = NULL, epoch = NULL, position = NULL, settled = 0 WHERE number = ?`, e.Region, int(e.Op), e.span, e.hops, e.goesTo, e.number)
}

// vacate takes an edit out of an upload that a restored cluster may hold.
func (t *tx) vacate(e *editRow) {
	t.noteVacated(e)
	t.exec("UPDATE edits SET upload = NULL WHERE number = ?", e.number)
}

func (t *tx) unsave(e *editRow) {
	t.exec("UPDATE edits SET epoch = NULL, position = NULL, settled = 0 WHERE number = ?", e.number)
}

func (t *tx) deleteEdit(e *editRow) { t.exec("DELETE FROM edits WHERE number = ?", e.number) }

// The writes below change what an edit says, or what is known of it, and not its state.

func (t *tx) rewrite(e *editRow) {
	t.exec("UPDATE edit_values SET edit = ?, asked = ?, moving = ? WHERE number = ?",
		e.Edit.Edit, nullUnless(e.asked != nil, e.asked), nullUnless(e.outline != nil, e.outline), e.number)
	t.exec("UPDATE edits SET size = ?1, decides = ?2, op = iif(?3 < 0, op, ?3) WHERE number = ?4", proto.Size(e.Edit.Edit), e.decides, int(e.Op), e.number)
}

// freeze keeps an edit's draft as it is from now on; see frozen.go. So it does for the later edits on its base, which would miss it there.
func (t *tx) freeze(e *editRow) {
	t.exec("UPDATE edits SET base = NULL WHERE base = ? AND number >= ?", e.base, e.number)
}

func (t *tx) setBase(e *editRow, base int64) {
	e.base = base
	t.exec("UPDATE edits SET base = nullif(?, 0) WHERE number = ?", base, e.number)
}

// setMoving stores the record that an arrival shows while nothing better is known, and the position of the row that it is from.
func (t *tx) setMoving(arrival *editRow, r copied) {
	t.exec("UPDATE edits SET key = ?, applied_in = ?, applied_at = ? WHERE number = ?", r.Key, r.group.Epoch, r.group.Position, arrival.number)
	t.exec("UPDATE edit_values SET moving = ?, moving_through = 0 WHERE number = ?", blob(r.Body), arrival.number)
}

// forgetMoving is for a frozen move behind a failed edit, which cannot be taken out of that record. It then shows only what its source has.
func (t *tx) forgetMoving(move *editRow) {
	t.exec("UPDATE edit_values SET moving = NULL WHERE number IN (SELECT number FROM edits WHERE number = ? AND op = ?)", move.number+1, int(opArrival))
}

// setPinned stores the fields that an add is shown on whatever the copy has, or with nil ends that; see formerview.go.
func (t *tx) setPinned(add *editRow, fields record.Body) {
	add.pinned = fields
	t.exec("UPDATE edits SET pinned = ? WHERE number = ?", nullUnless(fields != nil, fields), add.number)
}

// void leaves of a saved edit only the name of its record, where that was and went, and what is in escrow.
func (t *tx) void(e *editRow, escrow []byte) {
	left := &pb.Edit{Op: opLost, Type: e.Type, Id: e.Id, MovedTo: e.MovedTo, SeenIn: e.SeenIn, SeenAt: e.SeenAt, Escrow: escrow}
	if e.Op == pb.Edit_DELETE {
		left.SeenHash = new(uint64(0)) // see takesAway
	}
	e.Edit.Edit, e.asked, e.outline = left, nil, nil
	t.rewrite(e)
	t.forgetPlace(e)
}

func (t *tx) forgetPlace(e *editRow) {
	t.exec("UPDATE edits SET key = ? WHERE number = ?", record.MakeKey("", e.Id), e.number)
}

// noteMoved tells a record's edits after a number where it has gone, also those that are still in a region which it had left before.
// It leaves out one upload, whose receipt speaks for each of its edits.
func (t *tx) noteMoved(name device.RecordName, target string, after int64, except record.Sequence) {
	const later = " AND type = ?3 AND id = ?4 AND op >= 0 AND op != ?7 AND number > ?5"
	t.exec(`UPDATE edits SET goes_to = ?1 WHERE number IN (SELECT number FROM edits INDEXED BY edits_by_id WHERE region = ?2`+later+`
		UNION ALL SELECT number FROM edits INDEXED BY edits_going WHERE goes_to = ?2`+later+`) AND upload IS NOT ?6 AND `+isUndecided,
		target, name, after, except, int(pb.Edit_MOVE))
	t.exec("UPDATE late SET goes_to = nullif(?1, region) WHERE ?2 IN (region, goes_to) AND type = ?3 AND id = ?4", target, name)
}

// noteFound tells a stray's edits where the server would take them.
func (t *tx) noteFound(s device.Stray, target string) {
	const ofStray = " = ?2 AND type = ?3 AND id = ?4 AND coalesce(goes_to, region) = ?5"
	// The server knows nothing of a move that a restore has undone, and that an edit will follow again.
	const behindMove = "origin IS NOT NULL AND EXISTS (SELECT 1 FROM edits m WHERE (m.region, m.type, m.id, m.op) = (?2, ?3, ?4, ?6) AND m.number < edits.number AND m." + isUnanswered + ")"
	t.exec("UPDATE edits INDEXED BY edits_unanswered SET goes_to = ?1 WHERE "+isUnanswered+" AND "+isMade+" AND op != ?6 AND NOT ("+behindMove+") AND coalesce(origin, region)"+ofStray,
		target, s.RecordName, s.At, int(pb.Edit_MOVE))
	// A late patch stays with a saved edit that has replaced it.
	const replaced = "EXISTS (SELECT 1 FROM json_each(overtakers) JOIN edits e ON e.number = value WHERE e.region = ?5 AND NOT " + isUnanswered + ")"
	t.exec("UPDATE late SET goes_to = nullif(?1, region) WHERE NOT "+replaced+" AND region"+ofStray, target, s.RecordName, s.At)
}

// setHops changes how often a call counts as having followed its records; see maxHops.
func (t *tx) setHops(call, span, hops int64) {
	t.exec("UPDATE edits SET hops = ? WHERE number >= ? AND number < ?", hops, call, call+span)
}

// noteApplied is for an add that has applied, though the store has no receipt for it.
func (t *tx) noteApplied(e *editRow, position uint64) {
	t.exec("UPDATE edits SET applied_in = ?, applied_at = ? WHERE number = ?", t.epoch(), position, e.number)
}

func (t *tx) noteContested(e *editRow) {
	t.exec("UPDATE edits SET contested = 1 WHERE number = ?", e.number)
}

// noteLate marks a patch that the store has queued by itself. It belongs to the running sync, and another copy of the store may have it too.
func (t *tx) noteLate(number int64) {
	t.exec("UPDATE edits SET hops = 1, contested = 1 WHERE number = ?", number)
}

func (t *tx) setHeldIn(e *editRow, epoch uint64) {
	t.exec("UPDATE edits SET held_in = ? WHERE number = ?", epoch, e.number)
}

// noteHeld is for the end of an epoch. It marks the settled edits, and these others, as held by that epoch's copy.
// A saved edit may be sent again now, and those that lay beneath it may have settled. So it is frozen, and its base lists it for the later ones.
func (t *tx) noteHeld(epoch uint64, others []int64) {
	t.exec("UPDATE edits SET held_in = ? WHERE settled OR number IN (SELECT value FROM json_each(?))", epoch, asJSON{others})
	t.exec(`UPDATE bases SET beneath = (SELECT json_group_array(value) FROM (SELECT value FROM json_each(beneath) WHERE value
		UNION SELECT number FROM edits WHERE base = bases.number AND NOT ` + isUnanswered + " ORDER BY 1))")
	t.exec("UPDATE edits SET base = NULL WHERE base IS NOT NULL AND NOT " + isUnanswered)
	clear(t.openBases)
}

// setAuthor replaces the author of the edits in a range of numbers, and of the late patches that were begun among them.
func (t *tx) setAuthor(old, author string, from, end int64) {
	t.exec("UPDATE edits SET author = ? WHERE author = ? AND number >= ? AND number < ?", author, old, from, end)
	t.exec("UPDATE late SET author = ? WHERE author = ? AND next >= ? AND next < ?", author, old, from, end)
}
