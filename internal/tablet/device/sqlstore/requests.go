package sqlstore

import (
	"fmt"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// Edits to the types that PostgreSQL owns travel as a request. To the queue that is one ordinary put, of a record that nobody reads.
// The edits stay in tables of their own, from which they are shown (requestview.go) until PostgreSQL has answered (requestend.go).

// Requested reports whether edits to a type become requests.
func (s *Store) Requested(typ string) (requested bool, err error) {
	err = s.read(func(t *tx) { requested = slices.Contains(t.requestedTypes(), typ) })
	return requested, err
}

func (t *tx) requestedTypes() (types []string) {
	for r := range t.rows("SELECT each.value FROM settings, json_each(settings.value, '$.Requested') each WHERE name = 'cluster'") {
		types = append(types, r.ColumnText(0))
	}
	return types
}

// request queues those of the app's edits that make a request, and returns the others.
func (w *writer) request(edits []Edit, failed failedParts) (others []Edit) {
	types := w.requestedTypes()
	isRequested := func(e Edit) bool { return slices.Contains(types, e.Type) }
	if !slices.ContainsFunc(edits, isRequested) {
		return edits
	}
	others = slices.DeleteFunc(slices.Clone(edits), isRequested)
	requested := slices.DeleteFunc(slices.Clone(edits), func(e Edit) bool { return !isRequested(e) })
	version, err := failed.versionOf(requested, w.options.AppVersion)
	if err != nil {
		w.fail(err)
		return nil
	}
	r := w.lastRequest().Next(w.now, version)
	r.Session = uint32(w.session)
	var content requestContent
	for _, e := range requested {
		r.Repeats = append(r.Repeats, failed.takeRepeated(len(content.edits), e)...)
		err := w.requestEdit(&r, &content, e)
		if at := slices.IndexFunc(others, func(other Edit) bool { return other.Region == e.Region }); at >= 0 {
			err = wire.Refuse(record.CodeInvalid, "PostgreSQL owns this type and not %q, so one call cannot edit both", others[at].Type)
		}
		if err != nil {
			w.fail(fmt.Errorf("%s/%.80s: %w", e.table(), e.Id, err))
			return nil
		}
	}
	put, err := r.Put(content.edits, content.fallbacks...)
	if err != nil {
		w.fail(fmt.Errorf("the request to PostgreSQL: %w", err))
		return nil
	}
	sender := request.Sender(r.Stream)
	w.exec("INSERT INTO requests (number, id, sender, mark_key, verdict_id, call, put) VALUES (?, ?, ?, ?, ?, ?, ?)",
		r.Number, put.Id, sender, r.Marker(), request.VerdictID(sender, put.Id), w.next, put)
	w.queuePut(sender, put)
	return others
}

func (w *writer) queuePut(sender string, put *pb.Edit) {
	w.beginCall()
	w.insert(&editRow{Edit: Edit{request.Region(sender), put}, key: record.MakeKey(put.GetPlace(), put.Id)})
}

// streamSetting has the stream and the number of the last request, once that has expired. Only within a stream do requests keep their order.
const streamSetting = "stream of requests"

// lastRequest returns the zero request if the store has made none. The next then starts a stream.
func (t *tx) lastRequest() (last request.Request) {
	for r := range t.rows("SELECT put, tail FROM requests ORDER BY number DESC") {
		return request.Of(r.put(0))
	}
	t.setting(streamSetting, &last)
	return last
}

// put reads that column, and the tail after it.
func (r row) put(i int) *pb.Edit {
	put := new(pb.Edit)
	r.checkTail(i + 1)
	r.message(i, put)
	return put
}

type requestContent struct {
	edits     []request.Edit
	fallbacks []request.Fallback
}

// creates reports whether the request applies only if this record is new.
func (c *requestContent) creates(name device.RecordName) bool {
	return slices.ContainsFunc(c.edits, func(e request.Edit) bool {
		return e.IfNew && e.Region == name.Region && e.Type == name.Type && e.ID == name.ID
	})
}

// requestEdit checks an edit against what the app sees, stores it and shows it.
// Its record need not be here: it may just have been reassigned, and PostgreSQL judges that.
func (w *writer) requestEdit(r *request.Request, content *requestContent, made Edit) error {
	if err := validate(made); err != nil {
		return err
	}
	if made.Op == pb.Edit_MOVE {
		return wire.Refuse(record.CodeInvalid, "PostgreSQL chooses this type's regions: patch the field that it goes by")
	}
	name := made.name()
	seen := w.shown(name)
	hidden := seen.Exists() && w.hides(name, seen.Key)
	if hidden {
		seen = record.Record{}
	}
	first, err := w.unjudged.take(made, seen.Exists())
	if err != nil {
		return err
	}
	e, view := &editRow{Edit: made}, editing{whole: seen}
	verdict := w.review(made, &view)
	e.Edit.Edit = verdict.Edit
	if verdict.SawNone {
		seen, view, hidden = record.Record{}, editing{}, true
	}
	e.draft(&editing{whole: verdict.Seen(seen)})
	creates := e.Op == pb.Edit_PUT && !seen.Exists()
	if e.Op == pb.Edit_DELETE && verdict.Differs() { // only PostgreSQL judges what it has seen
		e.SeenHash = new(seen.Hash())
	}
	if seen.Exists() || creates {
		if rejection := view.apply(e.Edit.Edit); rejection != nil {
			return wire.ErrorOf(rejection)
		}
	}
	content.fallbacks = append(content.fallbacks, w.fallbacks(len(content.edits), e, seen, view.record(), first == nil && !verdict.Doubted)...)
	described := request.Describe(e.Region, e.Edit.Edit, verdict.Seen(seen))
	first.lendTo(&described)
	if len(described.Require) > 0 && content.creates(name) { // it has just held, on the request's own values, and PostgreSQL has no row to show them
		described.Require = nil
	}
	content.edits = append(content.edits, described)
	const premise = "SELECT id FROM requests WHERE number = (SELECT max(request) FROM requested WHERE shown AND decides AND type = ? AND id = ?)"
	for earlier := range w.rows(premise, e.Type, e.Id) {
		if id := earlier.ColumnText(0); !slices.Contains(r.After, id) {
			r.After = append(r.After, id)
		}
	}
	w.exec("INSERT INTO requested (request, region, type, id, creates, decides, edit, asked) VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
		r.Number, name, creates, creates || e.decides, e.Edit.Edit, nullUnless(e.asked != nil, e.asked))
	for _, other := range w.namesakes(name) {
		if other != name || hidden {
			w.redraw(other)
		}
	}
	w.show(name, w.copies(name), view.record(), layerPending)
	return nil
}

// requestedEdits returns the edits of the request that a put carries, or none for any other edit.
func (t *tx) requestedEdits(put *editRow) (edits []*editRow) {
	if put.Type != request.Type {
		return nil
	}
	const query = "SELECT region, edit, asked, tail FROM requested WHERE request = (SELECT number FROM requests WHERE id = ?) ORDER BY number"
	for r := range t.rows(query, put.Id) {
		e := *put
		e.Edit = Edit{r.ColumnText(0), new(pb.Edit)}
		r.checkTail(3)
		r.message(1, e.Edit.Edit)
		if !r.null(2) {
			e.asked = new(pb.Edit)
			r.message(2, e.asked)
		}
		edits = append(edits, &e)
	}
	return edits
}

// orderRequest has a request wait for its author's earlier ones, and for other users' to the same records, as if they all shared records.
// The server knows nothing of those, so it must not be sent ahead of their receipts. Frees sees to that.
func (t *tx) orderRequest(c *device.Call) {
	put := c.Records[0]
	if put.Type != request.Type {
		return
	}
	touch := device.Touch{RecordName: device.RecordName{Table: put.Table, ID: c.Author}, Edit: put.Edit, Frees: true}
	c.Records = append(c.Records, touch)
	for _, name := range t.recordsOfRequest(put.RecordName) {
		c.Records = append(c.Records, device.Touch{RecordName: name, Edit: put.Edit})
	}
}

// recordsOfRequest returns those that a request's put edits, as if they were in its region. Any other record has none.
func (t *tx) recordsOfRequest(put device.RecordName) []device.RecordName {
	if put.Type != request.Type {
		return nil
	}
	return t.names("SELECT ?, type, id FROM requested WHERE request = (SELECT number FROM requests WHERE id = ?)", put.Region, put.ID)
}

// noteRequestsSent is for an upload that has just been sealed.
func (t *tx) noteRequestsSent(u *device.Upload) {
	if slices.Contains(u.Types, request.Type) {
		t.exec("UPDATE requests SET author = ?1, since_ms = ?2, sent_ms = coalesce(sent_ms, ?2) WHERE id IN (SELECT id FROM edits WHERE upload = ?3)",
			u.Author, time.Now().UnixMilli(), u.ID)
	}
}

// repeatsRequest reports whether an edit is the put of a request that has been sent before.
func (t *tx) repeatsRequest(e *editRow) bool {
	return e.Type == request.Type && t.number("SELECT 1 FROM requests WHERE id = ? AND author IS NOT NULL", e.Id) == 1
}
