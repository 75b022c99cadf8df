package sqlstore

import (
	"math"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// What format 3 added to the tables of format 2.
const (
	copyOfFormat3  = `CREATE TABLE departed (region TEXT, type TEXT, id TEXT, epoch INTEGER NOT NULL, position INTEGER NOT NULL, PRIMARY KEY (region, type, id)) WITHOUT ROWID`
	queueOfFormat3 = `CREATE TABLE bases (region TEXT, type TEXT, id TEXT, key, body, includes, doubted);
CREATE TABLE vacated (
  number INTEGER, upload INTEGER, call INTEGER NOT NULL, applied INTEGER NOT NULL DEFAULT 0, inherited INTEGER NOT NULL DEFAULT 0, PRIMARY KEY (number, upload)
) WITHOUT ROWID;
CREATE INDEX vacated_by_upload ON vacated (upload);
CREATE TABLE handing_in (number INTEGER PRIMARY KEY, parked INTEGER NOT NULL, outcome BLOB NOT NULL);
ALTER TABLE edit_values ADD overwritten INTEGER;
ALTER TABLE edit_values ADD tail INTEGER NOT NULL DEFAULT 255;
ALTER TABLE problems ADD tail INTEGER NOT NULL DEFAULT 255;
CREATE TABLE late (number INTEGER PRIMARY KEY AUTOINCREMENT, handle, next, author, time_ms, region, type, id, complete, ended, doomed, queued, edit, tail);
CREATE INDEX late_by_id ON late (type, id);`
)

// mendUnsent puts right the unsent edits of format 2, as far as the store can tell what happened to them.
// Where it cannot be sure, both values are kept, one of them in a problem.
func (t *tx) mendUnsent() {
	for _, name := range t.names("SELECT DISTINCT region, type, id FROM edits INDEXED BY edits_unanswered WHERE position IS NULL AND upload IS NULL") {
		edits := t.edits("region = ? AND type = ? AND id = ? AND settled = 0", name)
		if len(edits) == 0 { // their values lay on a damaged page
			continue
		}
		shown := t.inCopy(name)
		for i, e := range edits {
			unsent := e.upload == 0 && !e.saved && shown.exists()
			if unsent && e.asked != nil && t.mayHaveLostBase(e) {
				t.reportUnmet(e, shown.record().Body)
			}
			if unsent && i == 0 && t.wasHidden(name, e) {
				claimNothing(e.Edit.Edit)
				t.rewrite(e)
			}
			shown.lay(e.Edit.Edit)
		}
	}
}

// mayHaveLostBase reports whether a put may have left fields to an earlier edit which has since failed or been withdrawn.
// That leaves only a gap in the numbers.
func (t *tx) mayHaveLostBase(put *editRow) bool {
	return t.number("SELECT count(*) FROM edits WHERE number <= ?", put.number) < put.number
}

// reportUnmet makes a problem of the fields that a put asks for and will not set. They are not added to the put:
// the values in their place may be another writer's, which the put must not undo.
func (t *tx) reportUnmet(put *editRow, shown record.Body) {
	named := func(f *pb.Field) bool { return fieldOf(put.Edit.Edit, f.Name) != nil }
	if lost := slices.DeleteFunc(shown.Changes(record.MakeBody(put.asked.Fields)), named); len(lost) > 0 {
		t.newVerdicts().addProblem(put, &pb.Outcome{Conflict: &pb.Conflict{Code: record.ConflictKeptServer, Lost: lost}}, false)
	}
}

// wasHidden reports whether a record's first edit claims to have seen it at a place that the needs leave out.
func (t *tx) wasHidden(name device.RecordName, e *editRow) bool {
	return e.SeenPlace != nil && !t.overlayState.needed(name.Table, record.MakeKey(*e.SeenPlace, name.ID))
}

// claimNothing makes a patch meet a conflict over each value that it replaces, and a delete over any record.
func claimNothing(e *pb.Edit) {
	switch {
	case e.Op == pb.Edit_PATCH:
		for _, f := range e.Fields {
			f.Seen = new(uint64(0))
		}
		e.SeenPlace = new("")
	case e.Op == pb.Edit_DELETE && e.SeenHash != nil:
		e.SeenHash = new(uint64(0))
	}
}

// mendDoubts is for each record that was left as it was, or hidden, because the copy may hold an add that has no receipt.
func (t *tx) mendDoubts() {
	for _, name := range t.names("SELECT DISTINCT region, type, id FROM edits WHERE "+isUnanswered+" AND op IN (?, ?)", int(pb.Edit_ADD), int(pb.Edit_APPEND)) {
		t.pinDoubted(name)
	}
}

// mendFollowed has the edits that followed their records say which redirect they took. Without that they could not find their way back
// after a restore. Format 2 kept only their origin, and let moves follow too, which no longer do.
func (t *tx) mendFollowed() {
	for _, e := range t.edits("origin != region AND op >= 0 AND op != ?", int(pb.Edit_MOVE)) {
		e.Followed = &pb.Followed{Origin: e.origin, From: e.origin, Position: math.MaxUint64}
		t.rewrite(e)
	}
}

// mendVacated links the calls that followed their records under format 2 to the uploads, offered to a restored cluster, that still name them.
// That format released the receipts of such uploads, and sent them without a Void. So only a failure in a receipt is proof.
func (t *tx) mendVacated() {
	t.exec(`INSERT OR IGNORE INTO vacated (number, upload, call, inherited) SELECT e.number, u.number, e.call, 1
		FROM uploads u CROSS JOIN json_each(u.description, '$.Edits') named CROSS JOIN edits e ON e.number = named.value
		WHERE u.description ->> '$.Reoffered' AND e.origin IS NOT NULL AND e.upload IS NOT u.number`)
}

// mendArrivedMoves marks the moves that an earlier format has made patches of.
func (t *tx) mendArrivedMoves() {
	for _, e := range t.edits("op = ? AND decides AND origin IS NOT NULL", int(pb.Edit_PATCH)) {
		if len(e.Fields) == 0 && !record.HasPrecondition(e.Edit.Edit) {
			t.exec("UPDATE edits SET hops = ? WHERE number = ?", hopsOfArrivedMove, e.number)
		}
	}
}

// mendClaims says what the unanswered claims of an earlier format cover: all that their chains have queued.
func (t *tx) mendClaims() {
	q := t.loadQueue()
	for _, u := range q.Pending {
		if at := slices.IndexFunc(q.Chains, func(c device.Chain) bool { return c.ChainID == u.ChainID }); u.Claim && at >= 0 {
			u.Covers = device.Cover{Writer: q.Chains[at].Writer, Last: t.lastEdit()}
			t.saveUpload(u)
		}
	}
}

// parkRequeued is for a store that may have heard an order to erase. Format 2 then dismissed its problems and queued each as a call
// of its own, with nothing to tell those from new work. They must not apply if the order has been withdrawn.
func (t *tx) parkRequeued() {
	if t.number("SELECT seq > (SELECT count(*) FROM problems) FROM sqlite_sequence WHERE name = 'problems'") == 0 {
		return
	}
	v := t.newVerdicts()
	for _, e := range t.edits(isUnanswered + " AND call IN (SELECT call FROM edits GROUP BY call HAVING count(*) = span)") {
		if e.number == e.call {
			v.park(v.callRows(e.call), &pb.Error{Code: record.CodeOutcomeUnknown, Message: "an earlier release may have queued this edit again after it had failed, so it was not sent"})
		}
	}
	v.finish()
}

// unoffered stands in Upload.FormerHolder for one that is only probed for, though it is still its author's.
const unoffered = "\x01unoffered"

// stopOffering is for the saved uploads that could not be offered to a restored cluster as they were made, or be shown meanwhile.
// Format 2 has purged parts of calls without a trace, and has kept no record of which copy holds an absent user's edits.
func (t *tx) stopOffering() {
	for _, u := range t.uploads("retained OR description ->> '$.Reoffered'") {
		lacksEdits := t.number("SELECT count(*) FROM edits WHERE number IN (SELECT value FROM json_each(?))", asJSON{u.Edits}) < int64(len(u.Edits))
		if lacksEdits || u.Reoffered && u.Author != t.user {
			u.FormerHolder, u.Refused = unoffered, true
			t.saveUpload(u)
		}
	}
}

// writeTails stores the column in the rows of an earlier format, which only read as if they had it.
func (t *tx) writeTails() {
	t.exec("UPDATE edit_values SET tail = ?", tail)
	t.exec("UPDATE problems SET tail = ?", tail)
}
