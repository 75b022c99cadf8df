package sqlstore

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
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

// opArrival marks the row that shows a moved record in its target region until the copy has it.
const opArrival pb.Edit_Op = -1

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
				w.queue(Edit{region, e}, nil)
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
	edits = byRegion(edits)
	return s.write(durable|grows, func(t *tx) {
		retriable := t.retriable(dismiss)
		for _, number := range dismiss {
			t.dismiss(number)
		}
		w := t.newWriter(user)
		w.forApp = true
		for len(edits) > 0 && t.err == nil {
			end := slices.IndexFunc(edits, func(e Edit) bool { return e.Region != edits[0].Region })
			if end < 0 {
				end = len(edits)
			}
			retried := retriedCall(edits[:end], retriable)
			w.applyCall(edits[:end])
			if retried != 0 {
				w.noteRetry(retried)
				retriable = slices.DeleteFunc(retriable, func(p Problem) bool { return p.Call == retried })
			}
			edits = edits[end:]
		}
		w.flush()
	})
}

// byRegion sorts edits into calls. One with a delete comes before one that uses the id again, unless that could upset a move.
func byRegion(edits []Edit) []Edit {
	rank, deletedIn := map[string]int{}, map[[2]string]string{}
	for _, e := range edits {
		id := [2]string{e.Type, e.Id}
		if e.Op == pb.Edit_MOVE {
			clear(rank)
			break
		}
		if e.Op == pb.Edit_DELETE {
			deletedIn[id] = e.Region
		} else if region, deleted := deletedIn[id]; deleted && region != e.Region {
			rank[e.Region] = max(rank[e.Region], rank[region]+1)
		}
	}
	return slices.SortedStableFunc(slices.Values(edits), func(a, b Edit) int {
		return cmp.Or(cmp.Compare(rank[a.Region], rank[b.Region]), cmp.Compare(a.Region, b.Region))
	})
}

// writer queues edits within one transaction. It writes each record's overlay once, however many edits it gets.
type writer struct {
	*tx
	author     string
	now        time.Time
	call, next int64 // numbers of the open call's first edit, and of the next
	records    map[device.RecordName]*editing
	forApp     bool // its edits claim to have seen their records, so it knows only those that the app can read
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
	return &writer{tx: t, author: cmp.Or(user, t.user), now: time.Now(), next: t.lastEdit() + 1, records: map[device.RecordName]*editing{}}
}

func (w *writer) beginCall() { w.call = w.next }

func (w *writer) endCall() {
	if span := w.next - w.call; span > 1 {
		w.exec("UPDATE edits SET span = ? WHERE number >= ?", span, w.call)
	}
}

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
	if s.bytes > wire.MaxUploadSize-100 || s.fields > 1_000_000 || s.edits > wire.MaxUploadEdits || len(s.types) > wire.MaxUploadTypes {
		return wire.Refuse(wire.CodeTooLarge, "one call's edits to a region may be at most %d bytes, %d edits, a million fields and %d types",
			wire.MaxUploadSize, wire.MaxUploadEdits, wire.MaxUploadTypes)
	}
	return nil
}

func (w *writer) applyCall(edits []Edit) {
	var size callSize
	w.beginCall()
	for _, e := range edits {
		if err := w.apply(e); err != nil {
			w.fail(fmt.Errorf("%s/%.80s: %w", e.table(), e.Id, err))
		}
		w.fail(size.add(e))
		if w.err != nil {
			return
		}
		if e.Op == pb.Edit_MOVE && len(edits) > 1 {
			w.fail(wire.Refuse(record.CodeInvalid, "a move to another region must be its call's only edit to %s", e.Region))
		}
	}
	w.endCall()
}

// apply checks an edit against what the app sees, turns it into what is to be sent, and queues it.
func (w *writer) apply(e Edit) error {
	if err := validate(e); err != nil {
		return err
	}
	r := w.record(e.name())
	if !r.exists() && e.Op != pb.Edit_PUT && e.Op != pb.Edit_DELETE {
		return ErrNotFound
	}
	if e.Op == pb.Edit_PUT && r.exists() {
		w.noteCarried(e, r)
	}
	var asked *pb.Edit
	if e.Op == pb.Edit_PUT && e.SeenHash != nil && e.RequireHash == nil && r.exists() {
		asked = proto.CloneOf(e.Edit)
		e.Op, e.SeenHash, e.Fields = pb.Edit_PATCH, nil, fieldsOf(r.record().Body.Diff(record.MakeBody(e.Fields)))
		if err := validate(e); err != nil {
			return err
		}
	}
	r.noteSeen(e.Edit)
	if e.Op == pb.Edit_MOVE {
		return w.move(e, r)
	}
	// A put that sees no record has one beneath it all the same, if the queued delete before it fails.
	if e.SeenHash == nil && (e.Op == pb.Edit_DELETE && r.exists() || e.Op == pb.Edit_PUT && (r.exists() || w.hasEdits(e.name()))) {
		defer w.noteOverwritten(w.next, r.record().Hash())
	}
	return wire.ErrorOf(w.queue(e, asked))
}

func validate(e Edit) error {
	if err := record.CheckName("region", e.Region); err != nil {
		return wire.Refuse(record.CodeInvalid, "%v", err)
	}
	return wire.ErrorOf(record.Validate(e.Edit))
}

// move queues a move, and the record's arrival in the other region. A row with its id there may be an older state of the record itself,
// so only the server can say that the id is taken.
func (w *writer) move(e Edit, r *editing) error {
	arrival := Edit{e.MovedTo, &pb.Edit{Op: opArrival, Type: e.Type, Id: e.Id}}
	target, moving := w.record(arrival.name()), r.record()
	if e.Place != nil {
		moving.Key = record.MakeKey(*e.Place, e.Id)
	}
	rejection := w.queue(e, nil)
	target.set(moving)
	w.insert(arrival, moving.Key, nil, blob(moving.Body))
	return wire.ErrorOf(rejection)
}

func fieldsOf(body record.Body) (fields []*pb.Field) {
	for f := range body.Fields() {
		fields = append(fields, f.Proto())
	}
	return fields
}

func (w *writer) record(name device.RecordName) *editing {
	r := w.records[name]
	if r == nil {
		r = new(editing)
		r.whole, r.copies = w.current(name)
		r.saved = w.savedFields(name, r.copies)
		if w.forApp && r.exists() && w.hides(name, r.key()) {
			r.whole = record.Record{}
		}
		w.records[name] = r
	}
	return r
}

// hides reports whether the app cannot read a record that the store holds at this key. Groups reach past the needs.
func (t *tx) hides(name device.RecordName, key record.Key) bool {
	return !t.overlayState.needed(name.Table, key) && t.number("SELECT 1 FROM records WHERE region = ? AND type = ? AND id = ?", name) == 0
}

// queue stores an edit and lays it over its record. It returns the rejection that the edit would meet there, if any.
func (w *writer) queue(e Edit, asked *pb.Edit) (rejection *pb.Error) {
	r := w.record(e.name())
	before := r.key()
	rejection = record.Validate(e.Edit)
	if rejection == nil {
		rejection = r.apply(e.Edit)
	}
	var moving record.Body
	if e.Op != pb.Edit_PUT && before != "" && r.exists() && r.key() != before {
		moving = blob(r.record().Body)
	}
	w.insert(e, cmp.Or(r.key(), before, record.MakeKey(e.GetSeenPlace(), e.Id)), asked, moving)
	return rejection
}

func (w *writer) insert(e Edit, key record.Key, asked *pb.Edit, moving record.Body) {
	w.insertEdit(&editRow{number: w.next, call: w.call, span: 1, Edit: e, key: key, author: w.author, time: w.now, nonce: rand.Uint64(), asked: asked, moving: moving})
	w.next++
}

func (w *writer) flush() {
	for name, r := range w.records {
		w.show(name, r.copies, r.record(), layerPending)
	}
}
