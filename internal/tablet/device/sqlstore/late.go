package sqlstore

import (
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

// A late patch is one whose value comes after its call, as an attachment's does. Its author, and what its author saw, are those of the call.
//
// It has no place in the queue meanwhile, since that would hold the record's later edits back for as long as a recording lasts.
// It joins the end, and its outcome is made what it would have been ahead of them. It goes to where they move the record.
// If one of them sets its field or deletes the record, it stands by, until that one is saved or gone. None of them settles meanwhile.

// Late names a late patch.
type Late int64

type lateRow struct {
	Edit       // its one field has no value until Complete
	number     int64
	next       int64 // the first edit that comes after it
	author     string
	time       time.Time
	goesTo     string
	base       int64   // its own, or 0
	overtakers []int64 // the later edits of its type and id that replace it, if they prove to be of its record
	queued     int64   // its number in the queue, or 0
	doom       doom
}

// doom is why a late patch becomes a problem and is not sent. The higher one counts.
type doom int64

const (
	doomAborted doom = iota + 1 // an earlier edit that it depends on has failed
	doomParked                  // another copy of the store may have saved the edit that it stood by for
)

func (l *lateRow) field() *pb.Field { return l.Fields[0] }

func (l *lateRow) overtakenBy(e *editRow) bool { return slices.Contains(l.overtakers, e.number) }

// replacedBy does not count a put that lacks the field, or writes back the value with this fingerprint: its author has not seen the patch.
func (l *lateRow) replacedBy(e Edit, shown uint64) bool {
	f := fieldOf(e.Edit, l.field().Name)
	return e.Op == pb.Edit_DELETE || f != nil && (e.Op != pb.Edit_PUT || fingerprintOf(f) != shown)
}

func (t *tx) latePatches(where string, args ...any) (patches []*lateRow) {
	for r := range t.rows("SELECT number, next, author, time_ms, queued, doomed, region, edit, tail, goes_to, base, overtakers FROM late WHERE "+where+" ORDER BY number", args...) {
		l := &lateRow{
			number: r.ColumnInt64(0), next: r.ColumnInt64(1), author: r.ColumnText(2), time: time.UnixMilli(r.ColumnInt64(3)),
			queued: r.ColumnInt64(4), doom: doom(r.ColumnInt64(5)), Edit: Edit{r.ColumnText(6), new(pb.Edit)}, goesTo: r.ColumnText(9), base: r.ColumnInt64(10),
		}
		r.checkTail(8)
		r.message(7, l.Edit.Edit)
		r.json(11, &l.overtakers)
		if t.err == nil {
			patches = append(patches, l)
		}
	}
	return patches
}

func (t *tx) saveLate(l *lateRow) {
	t.exec("UPDATE late SET queued = ?, doomed = ?, overtakers = ?, edit = ? WHERE number = ?", l.queued, int64(l.doom), asJSON{l.overtakers}, l.Edit.Edit, l.number)
}

// endLate forgets the late patches that match a condition, and lets their records' edits settle.
func (t *tx) endLate(where string, args ...any) {
	for _, name := range t.names("DELETE FROM late WHERE "+where+" RETURNING region, type, id", args...) {
		t.recompute(name)
	}
}

func (t *tx) trailOf(l *lateRow) trail { return t.history(l.name()).trail(l.next, l.Region, l.goesTo) }

// BeginLate notes a user's patch of one field, if the app can read the record. Complete or Abandon must follow.
func (s *Store) BeginLate(user string, name device.RecordName, field string) (Late, error) {
	patch := Late(rand.Int64())
	return patch, s.write(lazy, func(t *tx) {
		w := t.newWriter(user)
		w.forApp = true
		r, e := w.record(name), &pb.Edit{Op: pb.Edit_PATCH, Type: name.Type, Id: name.ID, Fields: []*pb.Field{{Name: field, Value: []byte("null")}}}
		if !r.exists() {
			t.fail(ErrNotFound)
		}
		t.fail(validate(Edit{name.Region, e}))
		verdict := w.review(Edit{name.Region, e}, &r.editing)
		(&editing{whole: verdict.Seen(r.record())}).noteSeen(e)
		e.SeenIn, e.SeenAt = t.sighted(name, r.copies)
		if w.mayMeetStranger(Edit{name.Region, e}) { // it has no value for a problem yet, so the server is to refuse it
			e.SeenAt = 1
		}
		t.exec("INSERT INTO late (handle, next, author, time_ms, region, type, id, base, edit) VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)",
			int64(patch), w.next, w.author, w.now.UnixMilli(), name, t.saveBase(w.baseAsSeen(name, verdict)), e)
	})
}

// beneathAlso returns a new base, on which these later edits lie too.
func (b *base) beneathAlso(edits []*editRow) *base {
	next := &base{Record: b.Record, beneath: slices.Clone(b.beneath)}
	for _, e := range edits {
		next.beneath = append(next.beneath, e.number)
	}
	return next
}

// LateAuthor returns a late patch's author, or "" while that is unknown.
func (s *Store) LateAuthor(patch Late) (author string, err error) {
	err = s.read(func(t *tx) {
		for r := range t.rows("SELECT nullif(author, ?) FROM late WHERE handle = ?", Undecided, int64(patch)) {
			author = r.ColumnText(0)
		}
	})
	return author, err
}

// Complete gives a late patch its value, durably.
func (s *Store) Complete(ticket Ticket, patch Late, value *pb.Field) error {
	return s.write(durable|grows, func(t *tx) {
		t.keepTicket(ticket)
		found := t.latePatches("handle = ?", int64(patch))
		if len(found) == 0 {
			t.fail(fmt.Errorf("the store has been erased, repaired or opened elsewhere since the call: %w", ErrNotFound))
			return
		}
		l := found[0]
		l.field().Kind, l.field().Value = value.Kind, value.Value
		t.fail(validate(l.Edit))
		t.saveLate(l)
		t.exec("UPDATE late SET complete = 1 WHERE number = ?", l.number)
		t.fail(wire.ErrorOf(t.reviewLate(l)))
	})
}

// Abandon forgets a late patch, unless it has its value.
func (s *Store) Abandon(patch Late) error {
	return s.write(lazy, func(t *tx) { t.endLate("handle = ? AND NOT complete", int64(patch)) })
}

// AbandonAll does so for those that an earlier run of the app has left.
func (s *Store) AbandonAll() error { return s.write(lazy, func(t *tx) { t.endLate("NOT complete") }) }

// overtakeLate is for an edit that the app makes on this record, before it is queued.
func (w *writer) overtakeLate(e Edit, shown *editing) {
	for _, l := range w.latePatches("type = ? AND id = ?", e.Type, e.Id) {
		tr, held := w.trailOf(l), record.NoField
		if shown.exists() && !slices.ContainsFunc(tr.edits, l.overtakenBy) { // a put that keeps an overtaker's value does mean it
			held = shown.fields().Get(l.field().Name)
		}
		if l.replacedBy(e, held.Fingerprint()) {
			l.overtakers = append(l.overtakers, w.next)
			w.saveLate(l)
		}
	}
}

// reviewAllLate is for when edits have been answered or removed, and the overlay is up to date.
func (t *tx) reviewAllLate() {
	for _, listed := range t.latePatches("complete") {
		first := t.lastEdit() + 1
		for _, l := range t.latePatches("number = ?", listed.number) { // those before it may have changed it
			t.reviewLate(l) // its call has returned, so a rejection is left to the server
		}
		t.noteLate(first)
	}
}

// reviewLate queues a complete patch, unless it is in the queue or has to stand by. It returns the rejection that it would meet.
func (t *tx) reviewLate(l *lateRow) *pb.Error {
	if l.queued != 0 && t.number("SELECT 1 FROM edits WHERE number = ? AND "+isUnanswered, l.queued) == 1 {
		return nil
	}
	tr := t.trailOf(l)
	if l.queued != 0 && !t.takeBackLate(l) || t.shelveOvertaken(l, tr.edits) {
		t.endLate("number = ?", l.number)
		return nil
	}
	if slices.ContainsFunc(tr.edits, l.overtakenBy) {
		return nil
	}
	rejection := t.queueLate(l, tr)
	switch name := in(l.name(), tr.at); l.doom {
	case doomAborted:
		t.newVerdicts().rejectDependent(t.callRows(l.queued), l.name(), false)
		t.recompute(name)
	case doomParked:
		why := &pb.Error{Code: wire.CodeSequenceReused, Message: "another copy of this store may have saved a later edit that replaces it"}
		t.newVerdicts().park(t.callRows(l.queued), why)
		t.recompute(name)
	}
	if l.doom != 0 || len(tr.edits) == 0 {
		t.endLate("number = ?", l.number)
	}
	return rejection
}

// takeBackLate reports whether a queued patch has failed only because it stood behind a later edit. Its problem is then dismissed.
func (t *tx) takeBackLate(l *lateRow) bool {
	for _, p := range t.problems() {
		if p.Call == l.queued && p.Outcome.Rejection.GetCode() == record.CodeAborted && l.doom == 0 {
			t.dismiss(p.Number)
			l.queued = 0
			t.saveLate(l)
			return true
		}
	}
	return false
}

// queueLate does not need the record: if others have moved or deleted it, the server says so.
func (t *tx) queueLate(l *lateRow, tr trail) (rejection *pb.Error) {
	w, e := t.newWriter(""), &editRow{Edit: Edit{tr.at, l.Edit.Edit}}
	w.author, w.now, l.queued = l.author, l.time, w.next
	if l.author == Undecided {
		t.saveSetting("undecided", true)
	}
	for _, earlier := range t.latePatches("type = ? AND id = ? AND number < ?", l.Type, l.Id, l.number) {
		if l.doom == 0 && earlier.field().Name == l.field().Name {
			earlier.overtakers = append(earlier.overtakers, l.queued)
			t.saveLate(earlier)
		}
	}
	t.saveLate(l)
	if b := t.loadBase(l.base); b != nil {
		e.base = t.saveBase(b.beneathAlso(slices.DeleteFunc(slices.Clone(tr.edits), func(e *editRow) bool { return t.writesBack(e, l.field().Name) })))
	}
	if tr.at != l.Region { // a position counts only in its region
		e.Edit.Edit = proto.CloneOf(l.Edit.Edit)
		e.SeenIn, e.SeenAt = t.sighted(e.name(), t.copies(e.name()))
	}
	if tr.shown != tr.at {
		e.goesTo = tr.shown
	}
	held := w.record(e.name()).exists()
	w.beginCall()
	rejection = w.queue(e)
	t.recompute(e.name())
	if !held {
		return nil
	}
	return rejection
}

// writesBack reports whether an overwriting put repeats a downloaded value of a field. That does not make it one which a late patch has seen.
func (t *tx) writesBack(e *editRow, field string) bool {
	f, b := fieldOf(e.Edit.Edit, field), t.loadBase(e.base)
	return e.overwrites() && f != nil && b != nil && b.Body.Get(field).Fingerprint() == fingerprintOf(f)
}

// doomLate is for an edit that is about to leave the queue unsaved. A late patch fails with an earlier premise.
// And one that stands by for a parked edit, or for an edit behind that, must not take its place.
func (t *tx) doomLate(e *editRow, parked bool) {
	for _, l := range t.latePatches("type = ? AND id = ?", e.Type, e.Id) {
		later := t.trailOf(l).edits
		at := slices.IndexFunc(later, func(other *editRow) bool { return other.number == e.number })
		if e.decides && e.number < l.next && slices.Contains([]string{e.Region, e.goesTo, e.origin}, l.Region) {
			l.doom = max(l.doom, doomAborted)
		}
		if parked && at >= 0 && l.queued == 0 && slices.ContainsFunc(later[at:], l.overtakenBy) {
			l.doom = doomParked
		}
		t.saveLate(l)
	}
}
