package sqlstore

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// A request is laid over each row of its records that lacks it, in whichever region. A row's marks say which requests it includes,
// so each counts once, whether its row or its verdict comes first.

const shownRequests = "requested INDEXED BY requested_shown CROSS JOIN requests ON requests.number = request WHERE shown"

// keptMarks is how many earlier numbers of a marker a row names. Behind that many of another copy's, it no longer tells of a request.
const keptMarks = 16

// lackedEdit is a request's edit that a row does not include.
type lackedEdit struct {
	*pb.Edit
	number  int64
	request string // its id
	saved   bool
	wasPut  bool // it is the patch of a put
}

// lackedBy returns the edits to lay over a record as the copy has it, which may be not at all. It notes those that the record includes.
func (t *tx) lackedBy(name device.RecordName, held record.Record) []lackedEdit {
	lacked, included := t.sortRequests(name, held)
	for _, number := range included {
		for _, madeFor := range t.names("UPDATE requested SET marked = 1 WHERE number = ? RETURNING region, type, id", number) {
			if madeFor != name {
				t.redraw(madeFor)
			}
		}
	}
	return lacked
}

// sortRequests changes nothing. Of the edits that the record includes, it returns the numbers of those that are not noted as such yet.
func (t *tx) sortRequests(name device.RecordName, held record.Record) (lacked []lackedEdit, included []int64) {
	const query = "SELECT requested.number, request, mark_key, region, marked, iif(revived_until IS NULL, stale, NULL), saved, edit, requested.tail, verdict IS NOT NULL, requests.id, asked IS NOT NULL FROM " +
		shownRequests + " AND type = ? AND requested.id = ? ORDER BY requested.number"
	var marks request.Marks
	for r := range t.rows(query, name.Type, name.ID) {
		if marks == nil {
			marks = request.MarksOf(held.Body)
		}
		var stale []uint64
		if !r.null(5) {
			r.json(5, &stale)
		}
		// A mark that is none of the store's numbers comes from a copy of the store that was made while it was open, and may never have had the request.
		ownAndNoEarlier := func(mark int64) bool {
			return mark >= r.ColumnInt64(1) && t.number("SELECT 1 FROM requests WHERE number = ?", mark) == 1
		}
		switch numbers, marked, decided := marks.Of(r.ColumnText(2)), r.ColumnBool(4), r.ColumnBool(9); {
		case numbers[0] >= r.ColumnInt64(1) && (marked || decided || slices.ContainsFunc(numbers, ownAndNoEarlier)):
			if !marked && !t.fromBeforeRestore(name) {
				included = append(included, r.ColumnInt64(0))
			}
		case marks.HaveOrigins() && marks.Preempt(t.requestNumbered(r.ColumnInt64(1))):
		case numbers[0] >= r.ColumnInt64(1) && len(numbers) > keptMarks:
			t.untold = append(t.untold, r.ColumnInt64(1))
		case !held.Exists() && (marked || r.ColumnText(3) != name.Region): // a record that was created and has left must not come back
		case r.null(5) || slices.Contains(stale, held.Hash()):
			lacked = append(lacked, lackedEdit{r.put(7), r.ColumnInt64(0), r.ColumnText(10), r.ColumnBool(6), r.ColumnBool(11)})
		}
	}
	return lacked, included
}

func (t *tx) requestNumbered(number int64) (asked request.Request) {
	for r := range t.rows("SELECT put, tail FROM requests WHERE number = ?", number) {
		asked = request.Of(r.put(0))
	}
	return asked
}

// parkUntold makes problems of the requests that a row may or may not include. Their verdicts take those back.
func (t *tx) parkUntold() {
	why := &pb.Error{Code: record.CodeOutcomeUnknown, Message: "another copy of this store has edited the record since, and only PostgreSQL's verdict will tell whether the edit has applied"}
	for ; len(t.untold) > 0 && t.err == nil; t.untold = t.untold[1:] {
		put := new(editRow)
		for r := range t.rows("SELECT call, author, put, tail FROM requests WHERE number = ?", t.untold[0]) {
			put.call, put.author, put.Edit.Edit = r.ColumnInt64(0), r.ColumnText(1), r.put(2)
		}
		if t.err == nil {
			t.newVerdicts().failRequest(put, &pb.Outcome{Rejection: why, Listed: true}, true)
		}
	}
}

// withRequests returns what the app is to see of a record, and in which layer. Edits from before its type was published may lie beneath.
func (t *tx) withRequests(name device.RecordName, beneath *view) (record.Record, int) {
	held := beneath.record()
	view, layer := editing{whole: held}, beneath.layer
	if layer != layerCopy && len(beneath.copies) > 0 {
		held = beneath.copies[0].Record
	}
	for _, e := range t.lackedBy(name, held) {
		view.lay(e.Edit)
		layer = max(layer, layerSaved)
		if !e.saved {
			layer = layerPending
		}
	}
	return view.record(), layer
}

// namesakes returns a record, and those of its type and id that the copy has in other regions.
func (t *tx) namesakes(name device.RecordName) []device.RecordName {
	names := []device.RecordName{name}
	for table := range t.groups {
		other := device.RecordName{Table: table, ID: name.ID}
		if table.Type == name.Type && other != name && t.number("SELECT 1 FROM stored WHERE "+ofRecord, other) == 1 {
			names = append(names, other)
		}
	}
	for _, kept := range t.names("SELECT region, type, id FROM departed WHERE type = ? AND id = ?", name.Type, name.ID) { // its table may have no groups
		if !slices.Contains(names, kept) {
			names = append(names, kept)
		}
	}
	return names
}

// redraw has a record worked out again as the transaction ends, once for however many of its requests have changed.
func (t *tx) redraw(name device.RecordName) {
	if t.redrawn == nil {
		t.redrawn = map[device.RecordName]bool{}
	}
	t.redrawn[name] = true
}

// redrawAll takes a statement that returns edits' records.
func (t *tx) redrawAll(query string, args ...any) {
	for _, name := range t.names(query, args...) {
		for _, each := range t.namesakes(name) {
			t.redraw(each)
		}
	}
}

func (t *tx) finishRedrawing() {
	for t.parkUntold(); len(t.redrawn) > 0 && t.err == nil; t.parkUntold() {
		names := t.redrawn
		t.redrawn = nil
		for name := range names {
			t.recompute(name)
		}
	}
}

// notePut takes the place of showing a request's own record. Once the queue is done with its put, the request counts as saved.
func (t *tx) notePut(name device.RecordName) {
	if t.number("SELECT 1 FROM edits INDEXED BY edits_by_id WHERE "+ofRecord+" AND "+isUnanswered, name) == 0 {
		number := t.number("UPDATE requests SET saved = 1 WHERE id = ? AND NOT saved AND NOT failed RETURNING number", name.ID)
		t.redrawAll("SELECT region, type, id FROM requested WHERE request = ?", number)
	}
}

// noteDownload is for a commit that has brought records. A row that is new in its table is not tangled yet, so the commit has passed it over.
// Nor is one that a request had created, and that a restore has taken away.
func (t *tx) noteDownload(table record.Table) {
	if table.Type == request.VerdictType {
		t.takeVerdicts(table)
		t.noteVerdictsOfRevived(table)
	}
	const arrived = `SELECT DISTINCT stored.region, type, id FROM requested INDEXED BY requested_shown CROSS JOIN stored USING (type, id)
		WHERE requested.shown AND stored.region = ? AND type = ? AND NOT tangled
		UNION SELECT region, type, requested.id FROM requests INDEXED BY requests_revived CROSS JOIN requested ON request = requests.number
		WHERE revived_until IS NOT NULL AND shown AND creates AND NOT marked AND region = ?1 AND type = ?2`
	for _, name := range t.names(arrived, table) {
		t.redraw(name)
	}
}
