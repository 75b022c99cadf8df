package sqlstore

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/versions"
	"github.com/grouplog/grouplog/proto/pb"
)

// ErrNotFound reports a record, a call or a problem that the store does not hold.
var ErrNotFound = errors.New("not found")

// Edit is an edit and the region that it is for.
type Edit struct {
	Region string
	*pb.Edit
}

func (e Edit) table() record.Table     { return record.Table{Region: e.Region, Type: e.Type} }
func (e Edit) name() device.RecordName { return device.RecordName{Table: e.table(), ID: e.Id} }

// Enqueue queues edits exactly as given, each as a call of its own. It returns the first one's number; the others follow it.
func (s *Store) Enqueue(region string, edits ...*pb.Edit) (first int64, err error) {
	return s.enqueue(region, edits, 1)
}

// EnqueueTogether is Enqueue for edits that make one call.
func (s *Store) EnqueueTogether(region string, edits ...*pb.Edit) (first int64, err error) {
	return s.enqueue(region, edits, max(len(edits), 1))
}

func (s *Store) enqueue(region string, edits []*pb.Edit, perCall int) (first int64, err error) {
	err = s.write(durable, func(t *tx) {
		w := t.newWriter("")
		first = w.next
		for call := range slices.Chunk(edits, perCall) {
			w.beginCall()
			for _, e := range call {
				w.queue(&editRow{Edit: Edit{region, e}})
			}
			w.endCall()
		}
		w.flush()
	})
	return first, err
}

// Apply queues all of a user's edits or none, and dismisses problems in the same transaction. Those to one region make one call.
// It refuses an edit that does not apply to what the app sees, and notes in each what its writer saw. A put or a delete asks for that
// by having a SeenHash of any value; without one it overwrites. An empty user stands for the one who was last signed in.
func (s *Store) Apply(user string, edits []Edit, dismiss ...int64) error {
	return s.ApplyWith(Ticket{}, user, edits, nil, dismiss...)
}

// ApplyWith is Apply with a ticket, and the versions that the edits name.
func (s *Store) ApplyWith(ticket Ticket, user string, edits []Edit, sources Sources, dismiss ...int64) error {
	return s.write(durable|grows, func(t *tx) {
		if t.applyWith(ticket, user, edits, sources, dismiss) {
			t.overtakeLateRequests(edits)
		}
	})
}

func (t *tx) applyWith(ticket Ticket, user string, edits []Edit, sources Sources, dismiss []int64) (queued bool) {
	t.keepTicket(ticket)
	edits = t.asRepeats(edits, dismiss, sources)
	retriable, failedPuts := t.retriable(dismiss, edits), t.failedPuts(dismiss)
	failedRequests, unjudged := t.failedRequests(dismiss), t.unjudgedAmong(dismiss)
	resolved := t.noteResolved(dismiss)
	for _, number := range dismiss {
		t.dismiss(number)
	}
	w := t.newWriter(user)
	w.forApp, w.retriedPuts, w.unjudged, w.sources, w.resolved = true, failedPuts, unjudged, sources, resolved
	if len(retriable) == 0 && w.rejectForStranger(edits) { // a retry would lose its link to the call that it repeats
		return false
	}
	var retries []retry
	linkRetry := func(call []Edit, requested bool) {
		if retried := takeRetried(call, &retriable); retried.calls != nil {
			retried.mixed = retried.mixed || requested // a request that was skipped would get no verdict
			retried.edits = w.noteRetry(retried)
			retries = append(retries, retried)
		}
	}
	others := w.request(edits, failedRequests)
	if len(others) < len(edits) && len(retriable) > 0 {
		linkRetry(slices.DeleteFunc(slices.Clone(edits), func(e Edit) bool { return slices.Contains(others, e) }), true)
	}
	edits = byRegion(others)
	t.fail(checkMovesKeepOrder(others, edits))
	for len(edits) > 0 && t.err == nil {
		end := slices.IndexFunc(edits, func(e Edit) bool { return e.Region != edits[0].Region })
		if end < 0 {
			end = len(edits)
		}
		w.applyCall(edits[:end])
		linkRetry(edits[:end], false)
		edits = edits[end:]
	}
	w.flush()
	w.noteEdited()
	t.settleRetries(retries)
	t.skipCounted(others)
	return true
}

// writer queues edits within one transaction. It writes each record's overlay once, however many edits it gets.
type writer struct {
	*tx
	author     string
	now        time.Time
	call, next int64  // numbers of the open call's first edit, and of the next
	ids        uint64 // see idBase
	records    map[device.RecordName]*written
	forApp     bool // its edits claim to have seen their records, so it knows only those that the app can read

	retriedPuts []failedPut
	unjudged    unjudgedEdits

	// forms.go explains these.
	sources  Sources
	authors  map[device.RecordName]*recordAuthor
	resolved map[device.RecordName][]string
}

// written is a record that a writer edits.
type written struct {
	editing
	hidden bool  // the store holds it, but the app cannot read it
	based  bool  // base is known
	base   int64 // of its next edit
}

func (r *written) hide() {
	r.set(record.Record{})
	r.hidden, r.based = true, false
}

func (t *tx) newWriter(user string) *writer {
	switch {
	case user == Undecided && t.user == "":
		user = "" // the first user to be known gets them, unless their author is awaited
	case user == Undecided:
		t.saveSetting("undecided", true)
	case user != "":
		t.signIn(user)
	}
	return &writer{
		tx: t, author: cmp.Or(user, t.user), now: time.Now(), next: t.lastEdit() + 1, ids: t.idBase(),
		records: map[device.RecordName]*written{}, authors: map[device.RecordName]*recordAuthor{},
	}
}

func (w *writer) beginCall() { w.call = w.next }

func (w *writer) endCall() {
	if span := w.next - w.call; span > 1 {
		w.closeCall(w.call, span)
	}
}

// maxCallBytes leaves room for the rest of an upload's content.
const maxCallBytes = wire.MaxUploadSize - 100

// callSize counts a call's edits against the limits of an upload.
type callSize struct {
	bytes, fields, edits int
	types                []string
}

func (s *callSize) add(e Edit) error {
	// The margin is for the edit's own frame.
	s.bytes, s.fields, s.edits = s.bytes+proto.Size(e.Edit)+8, s.fields+len(e.Fields)+len(e.Require), s.edits+1
	if !slices.Contains(s.types, e.Type) {
		s.types = append(s.types, e.Type)
	}
	if s.bytes > maxCallBytes || s.fields > 1_000_000 || s.edits > wire.MaxUploadEdits || len(s.types) > wire.MaxUploadTypes {
		return wire.Refuse(wire.CodeTooLarge, "one call's edits to a region may be at most %d bytes, %d edits, a million fields and %d types",
			wire.MaxUploadSize, wire.MaxUploadEdits, wire.MaxUploadTypes)
	}
	return nil
}

func (w *writer) applyCall(edits []Edit) {
	var size callSize
	carried := carriedInCall{}
	w.beginCall()
	for _, e := range edits {
		row := &editRow{Edit: e}
		if err := cmp.Or(w.apply(row), carried.take(row)); err != nil {
			w.fail(fmt.Errorf("%s/%.80s: %w", e.table(), e.Id, err))
		}
		w.fail(size.add(row.Edit))
		if w.err != nil {
			return
		}
		if e.Op == pb.Edit_MOVE && len(edits) > 1 {
			w.fail(wire.Refuse(record.CodeInvalid, "a move to another region must be its call's only edit to %s", e.Region))
		}
	}
	w.endCall()
}

// apply checks an edit against what the app sees, and queues it with that.
func (w *writer) apply(e *editRow) error {
	if err := validate(e.Edit); err != nil {
		return err
	}
	r := w.record(e.name())
	if !r.exists() && e.Op != pb.Edit_PUT && e.Op != pb.Edit_DELETE {
		return ErrNotFound
	}
	first, err := w.unjudged.take(e.Edit, r.exists())
	if err != nil {
		return err
	}
	verdict := w.review(e.Edit, &r.editing)
	e.Edit.Edit = verdict.Edit
	if verdict.SawNone {
		r.hide()
	}
	outdated := first.outdated(e.Edit, &r.editing) // then no base is what its author saw, so it is frozen
	if !r.based {
		seen, awaited := w.seen(e.name())
		if !outdated && !verdict.Differs() {
			r.base = w.saveBase(seen)
		}
		r.based, e.goesTo = true, awaited
	}
	seen, existed := &r.editing, r.exists()
	if verdict.Differs() {
		seen = &editing{whole: verdict.Seen(r.record())}
		defer func() { r.based = !existed }() // only the rest of a call to a record that has gone shares its base
	}
	if outdated {
		r.base = 0
	} else if verdict.Differs() {
		r.base = w.saveBase(w.baseAsSeen(e.name(), verdict))
	}
	e.base, e.decides = r.base, e.overwrites() && !r.exists()
	if verdict.MayCreate {
		e.hops = hopsOfGrounded
	}
	w.overtakeLate(e.Edit, &r.editing)
	e.draft(seen)
	if existed {
		e.SeenIn, e.SeenAt = w.sighted(e.name(), r.copies)
	} else if verdict.Differs() { // the call goes on with the record that its author saw, and shows wherever that is now
		e.SeenIn, e.SeenAt = w.lastSighted(e.name(), r.copies)
		r.set(seen.record())
		w.redraw(e.name())
	}
	if e.accumulates() {
		e.Salt = uint32(w.session >> 32) // no other copy of the store makes edits in this opening
	}
	if e.asked != nil {
		if err := validate(e.Edit); err != nil {
			return err
		}
	}
	if e.Op == pb.Edit_MOVE {
		return w.move(e, r)
	}
	rejection := w.queue(e)
	if e.Op == pb.Edit_DELETE { // only the server judges what it has seen
		r.set(record.Record{})
	}
	if outdated { // it shows as any other until the server has judged it
		first.lend(e.Edit.Edit)
		e.outline = nil
		w.rewrite(e)
	}
	return wire.ErrorOf(rejection)
}

// seen returns the base of an edit that is made now, and the region that its record is on its way to, if any.
func (w *writer) seen(name device.RecordName) (*base, string) {
	if w.record(name).hidden {
		return new(base), ""
	}
	h := w.history(name)
	v := h.overlay(nil).views[name.Region]
	return h.baseOf(v), v.awaited
}

func validate(e Edit) error {
	if err := record.CheckName("region", e.Region); err != nil {
		return wire.Refuse(record.CodeInvalid, "%v", err)
	}
	return wire.ErrorOf(record.Validate(e.Edit))
}

// move queues a move, and the record's arrival in the other region. A row with its id there may be an older state of the record itself,
// so only the server can say that the id is taken.
func (w *writer) move(e *editRow, r *written) error {
	arrival := &editRow{Edit: Edit{e.MovedTo, &pb.Edit{Op: opArrival, Type: e.Type, Id: e.Id}}}
	target, moving := w.record(arrival.name()), r.record()
	if e.Place != nil {
		moving.Key = record.MakeKey(*e.Place, e.Id)
	}
	rejection, occupied := w.queue(e), target.exists()
	target.set(moving)
	w.reads.Add(versions.Scope(arrival.name()), w.reads.Of(versions.Scope(e.name())))
	delete(w.authors, arrival.name())
	target.base, target.based, r.based = r.base, true, false
	arrival.key, arrival.moving = moving.Key, blob(moving.Body)
	w.insert(arrival)
	if occupied || w.followsOthers(e.name()) { // then the rows do not simply change places
		maps.DeleteFunc(w.records, func(name device.RecordName, _ *written) bool { return name == e.name() || name == arrival.name() })
		w.recompute(e.name())
	}
	return wire.ErrorOf(rejection)
}

// followsOthers reports whether others have moved a record with this type and id from under its edits, which may then lie on several rows.
func (t *tx) followsOthers(name device.RecordName) bool {
	const query = "SELECT 1 FROM edits INDEXED BY edits_travelling WHERE " + isTravelling + " AND type = ? AND id = ? AND op != ? AND " + isShown +
		" AND (origin IS NOT NULL OR goes_to != region)"
	return t.number(query, name.Type, name.ID, int(pb.Edit_MOVE)) == 1
}

func (w *writer) record(name device.RecordName) *written {
	r := w.records[name]
	if r == nil {
		w.drawNamesakes(name)
		r = &written{editing: editing{whole: w.shown(name), copies: w.copies(name)}}
		r.base, r.based = w.openBases[name]
		if w.forApp && r.exists() && w.hides(name, r.key()) {
			r.hide()
		}
		w.records[name] = r
	}
	return r
}

// hides reports whether the app cannot read a record that the store holds at this key. Groups reach past the needs.
func (t *tx) hides(name device.RecordName, key record.Key) bool {
	return t.outOfSight(name) || !t.overlayState.needed(name.Table, key) && t.number("SELECT 1 FROM records WHERE region = ? AND type = ? AND id = ?", name) == 0
}

// queue stores an edit and lays it over its record. It returns the rejection that the edit would meet there, if any.
func (w *writer) queue(e *editRow) (rejection *pb.Error) {
	r := w.record(e.name())
	before := r.key()
	rejection = record.Validate(e.Edit.Edit)
	if rejection == nil {
		rejection = r.apply(e.Edit.Edit)
	}
	e.key, r.base = cmp.Or(r.key(), before, record.MakeKey(e.GetSeenPlace(), e.Id)), e.base
	const travels = "SELECT 1 FROM edits INDEXED BY edits_travelling WHERE " + isTravelling + " AND type = ?2 AND id = ?3 AND (region, goes_to, origin) IS NOT (?1, ?1, NULL)"
	if w.forApp && e.goesTo == "" && w.number(travels, e.name()) == 1 {
		e.goesTo = e.Region // its author may have seen edits of the other regions, whatever becomes of those that link them now
		const last = "SELECT goes_to, op, number, base FROM edits INDEXED BY edits_by_id WHERE " + ofRecord + " AND " + isShown + " AND " + isUnanswered + " ORDER BY number DESC LIMIT 1"
		for earlier := range w.rows(last, e.name()) {
			op, row := pb.Edit_Op(earlier.ColumnInt(1)), &editRow{number: earlier.ColumnInt64(2), base: earlier.ColumnInt64(3)}
			if before != "" && op != pb.Edit_MOVE || op == pb.Edit_DELETE && (e.base == 0 || w.loadBase(e.base).includes(row)) { // a sync may have found where its record has gone
				e.goesTo = cmp.Or(earlier.ColumnText(0), e.Region)
			}
		}
	}
	w.insert(e)
	return rejection
}

func (w *writer) insert(e *editRow) {
	e.number, e.call, e.span, e.author, e.time, e.nonce = w.next, w.call, 1, w.author, w.now, w.ids+uint64(w.next)
	w.insertEdit(e)
	w.next++
}

func (w *writer) flush() {
	for name, r := range w.records {
		delete(w.openBases, name)
		if r.based && w.forApp {
			w.openBases[name] = r.base
		}
		w.show(name, r.copies, r.record(), layerPending)
	}
	for name, r := range w.records {
		// The app now sees a hidden one, with what the edit has merged with. A moved one's edits may now belong on another row.
		if r.hidden || w.forApp && w.followsOthers(name) {
			w.recompute(name)
		}
	}
}
