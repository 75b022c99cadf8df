package sqlstore

import (
	"cmp"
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

// A late patch is one whose value comes after its call, as an attachment's does. Its author, and what its writer saw, are those of the call.
//
// It has no place in the queue meanwhile, since that would hold the record's later edits back for as long as a recording lasts.
// It joins the end, and its outcome is made what it would have been ahead of them. It goes to where they move the record.
// If one of them sets its field or deletes the record, it stands by, until that one is saved or gone.
// For the value that it claims to have seen, see lateseen.go.

// Late names a late patch.
type Late int64

type lateRow struct {
	Edit   // its one field has no value until Complete
	number int64
	next   int64 // the first edit that comes after it
	author string
	time   time.Time
	queued int64 // its number in the queue, or 0
	doom   doom
	// carried has, as Seen, the numbers of the puts that have read the field's value and written it back. They are stored as the edit's Require.
	carried []*pb.Field
}

// doom is why a late patch becomes a problem and is not sent. The higher one counts.
type doom int64

const (
	doomAborted doom = iota + 1 // an earlier edit that it depends on has failed
	doomParked                  // another copy of the store may have saved the edit that it stood by for
)

func (l *lateRow) field() *pb.Field { return l.Fields[0] }

// overtakenBy does not count a put that lacks the field, or only carries its value over: its writer has not seen the patch.
func (l *lateRow) overtakenBy(e *editRow) bool {
	f := fieldOf(e.Edit.Edit, l.field().Name) // most puts are queued as patches of what they change
	if f == nil || e.shownEdit().Op != pb.Edit_PUT {
		return f != nil || e.Op == pb.Edit_DELETE
	}
	carried := slices.ContainsFunc(l.carried, func(c *pb.Field) bool { return c.GetSeen() == uint64(e.number) })
	return f.Kind != pb.Field_ABSENT && fingerprintOf(f) != l.field().GetSeen() && !carried
}

// noteCarried is for a put that is about to be queued. Later the copy may no longer tell which values it has only carried over,
// and rework may add them to the patch that it is queued as.
func (w *writer) noteCarried(put Edit, shown *editing) {
	for _, l := range w.latePatches("type = ? AND id = ? AND NOT ended", put.Type, put.Id) {
		f := fieldOf(put.Edit, l.field().Name)
		if f == nil || fingerprintOf(f) != shown.fingerprint(f.Name) || slices.ContainsFunc(w.editsAfter(l), l.overtakenBy) {
			continue
		}
		l.carried = append(l.carried, &pb.Field{Seen: new(uint64(w.next))})
		predecessor, leaves := w.predecessor(l)
		if predecessor != 0 && leaves == fingerprintOf(f) {
			l.field().Seen = &leaves // the put will set it if that edit is removed
		}
		w.saveLate(l)
	}
}

// clearedBy reports whether an edit removes what the field held before.
func (l *lateRow) clearedBy(e *editRow) bool {
	if f := fieldOf(e.Edit.Edit, l.field().Name); f != nil {
		return f.Kind == pb.Field_ABSENT
	}
	return e.Op == pb.Edit_PUT
}

func fieldOf(e *pb.Edit, name string) *pb.Field {
	if at := slices.IndexFunc(e.GetFields(), func(f *pb.Field) bool { return f.Name == name }); at >= 0 {
		return e.Fields[at]
	}
	return nil
}

func (t *tx) latePatches(where string, args ...any) (patches []*lateRow) {
	for r := range t.rows("SELECT number, next, author, time_ms, queued, doomed, region, edit, tail FROM late WHERE "+where+" ORDER BY number", args...) {
		l := &lateRow{
			number: r.ColumnInt64(0), next: r.ColumnInt64(1), author: r.ColumnText(2), time: time.UnixMilli(r.ColumnInt64(3)),
			queued: r.ColumnInt64(4), doom: doom(r.ColumnInt64(5)), Edit: Edit{r.ColumnText(6), new(pb.Edit)},
		}
		r.checkTail(8)
		r.message(7, l.Edit.Edit)
		l.carried, l.Require = l.Require, nil
		if t.err == nil {
			patches = append(patches, l)
		}
	}
	return patches
}

func (t *tx) saveLate(l *lateRow) {
	stored := proto.CloneOf(l.Edit.Edit)
	stored.Require = l.carried
	t.exec("UPDATE late SET next = ?, queued = ?, doomed = ?, region = ?, edit = ? WHERE number = ?", l.next, l.queued, int64(l.doom), l.Region, stored, l.number)
}

func (t *tx) endLate(l *lateRow) {
	t.exec("UPDATE late SET ended = 1 WHERE number = ?", l.number)
	t.sweepLate()
}

// sweepLate deletes the rows of ended patches. It leaves one that has no value yet, so that Complete can tell that it is not wanted,
// and one whose edit a patch of a later call would otherwise give way to.
func (t *tx) sweepLate() {
	t.exec(`DELETE FROM late WHERE ended AND complete AND NOT (queued != 0 AND EXISTS (
		SELECT 1 FROM late f WHERE f.type = late.type AND f.id = late.id AND f.number > late.number AND NOT f.ended))`)
}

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
		r.noteSeen(e)
		t.exec("INSERT INTO late (handle, next, author, time_ms, region, type, id, edit) VALUES (?, ?, ?, ?, ?, ?, ?, ?)", int64(patch), w.next, w.author, w.now.UnixMilli(), name, e)
	})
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
func (s *Store) Complete(patch Late, value *pb.Field) error {
	return s.write(durable|grows, func(t *tx) {
		if t.number("DELETE FROM late WHERE handle = ? AND ended RETURNING 1", int64(patch)) == 1 {
			return
		}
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
	return s.write(lazy, func(t *tx) {
		t.exec("DELETE FROM late WHERE handle = ? AND NOT complete", int64(patch))
		t.sweepLate()
	})
}

// AbandonAll does so for those that an earlier run of the app has left.
func (s *Store) AbandonAll() error {
	return s.write(lazy, func(t *tx) {
		t.exec("DELETE FROM late WHERE NOT complete")
		t.sweepLate()
	})
}

// editsAfter returns the unanswered edits of a late patch's record that the app has made since its call.
func (t *tx) editsAfter(l *lateRow) []*editRow {
	return slices.DeleteFunc(t.queuedSince(l), func(e *editRow) bool { return t.isOfEarlierCall(e, l) })
}

// isOfEarlierCall reports whether an edit is that of a late patch whose call came before another's.
func (t *tx) isOfEarlierCall(e *editRow, l *lateRow) bool {
	return t.number("SELECT 1 FROM late WHERE queued = ? AND number < ?", e.number, l.number) == 1
}

// queuedSince returns the unanswered edits of a late patch's record that have joined the queue since its call.
func (t *tx) queuedSince(l *lateRow) []*editRow {
	later := t.laterEdits(l.name(), l.next-1)
	// Others may have moved the record, and some of its edits followed it.
	for _, e := range t.edits("number >= ? AND origin = ? AND type = ? AND id = ? AND region != origin AND position IS NULL", l.next, l.name()) {
		later = append(later, t.laterEdits(e.name(), e.number-1)...)
	}
	slices.SortStableFunc(later, func(a, b *editRow) int { return cmp.Compare(a.number, b.number) })
	return slices.DeleteFunc(later, func(e *editRow) bool { return e.saved })
}

// reviewAllLate is for when edits have been answered or removed, and the overlay is up to date.
func (t *tx) reviewAllLate() {
	for _, listed := range t.latePatches("complete AND NOT ended") {
		first := t.lastEdit() + 1
		for _, l := range t.latePatches("number = ? AND NOT ended", listed.number) { // those before it may have changed it
			t.reviewLate(l) // its call has returned, so a rejection is left to the server
		}
		// It belongs to the running sync, and another copy of the store may have it too.
		t.exec("UPDATE edits SET hops = 1 WHERE number >= ?", first)
	}
}

// reviewLate queues a complete patch, unless it is in the queue or has to stand by. It returns the rejection that it would meet.
func (t *tx) reviewLate(l *lateRow) *pb.Error {
	if l.queued != 0 && !t.takeBackLate(l) {
		return nil
	}
	later := t.editsAfter(l)
	if slices.ContainsFunc(later, l.overtakenBy) {
		return nil
	}
	e := Edit{l.Region, proto.CloneOf(l.Edit.Edit)}
	predecessor, leaves := t.predecessor(l)
	if predecessor != 0 && !t.stillCarried(l) {
		e.Fields[0].Seen = &leaves
	}
	for _, ahead := range later {
		if ahead.Op == pb.Edit_MOVE {
			e.Region = ahead.MovedTo
		} else if l.clearedBy(ahead) && ahead.number > predecessor {
			e.Fields[0].Seen = new(record.NoField.Fingerprint())
		}
	}
	rejection := t.queueLate(l, e, len(later) > 0)
	switch l.doom {
	case doomAborted:
		t.newVerdicts().rejectDependent(t.callRows(l.queued), l.name())
	case doomParked:
		why := &pb.Error{Code: wire.CodeSequenceReused, Message: "another copy of this store may have saved a later edit that replaces it"}
		t.newVerdicts().park(t.callRows(l.queued), why)
	default:
		return rejection
	}
	t.recompute(e.name())
	t.endLate(l)
	return rejection
}

// takeBackLate reports whether a queued patch has failed only because it stood behind a later edit. Its problem is then dismissed.
func (t *tx) takeBackLate(l *lateRow) bool {
	if t.number("SELECT 1 FROM edits WHERE number = ? AND position IS NULL", l.queued) == 1 {
		return false
	}
	for _, p := range t.problems() {
		if p.Call == l.queued && p.Outcome.Rejection.GetCode() == record.CodeAborted && l.doom == 0 {
			t.dismiss(p.Number)
			l.queued = 0
			t.saveLate(l)
			return true
		}
	}
	t.endLate(l)
	return false
}

// queueLate does not need the record: if others have moved or deleted it, the server says so.
func (t *tx) queueLate(l *lateRow, e Edit, behindLater bool) (rejection *pb.Error) {
	w := t.newWriter("")
	w.author, w.now, l.queued = l.author, l.time, w.next
	if l.author == Undecided {
		t.saveSetting("undecided", true)
	}
	r := w.record(e.name())
	held := r.exists()
	if held {
		e.SeenPlace = new(r.key().Place())
	}
	w.beginCall()
	rejection = w.queue(e, nil)
	w.flush()

	followers := t.latePatches("type = ? AND id = ? AND number > ? AND NOT ended", l.Type, l.Id, l.number)
	for _, f := range followers {
		if l.doom == 0 && (f.Region == l.Region || f.Region == e.Region) && f.field().Name == l.field().Name {
			f.field().Seen = new(fingerprintOf(l.field()))
			t.saveLate(f)
		}
	}
	t.saveLate(l)
	if !behindLater && len(followers) == 0 {
		t.endLate(l)
	}
	if !held {
		return nil
	}
	return rejection
}

func fingerprintOf(f *pb.Field) uint64 {
	return record.Field{Kind: f.Kind, Value: f.Value}.Fingerprint()
}

// lateAfterSaving is for an upload whose remaining edits have applied, before they are marked as saved.
func (t *tx) lateAfterSaving(u *device.Upload) {
	if u.Reoffered { // its edits have been here before
		return
	}
	for _, l := range t.latePatches("NOT ended") {
		later := t.editsAfter(l)
		predecessor, leaves := t.predecessor(l)
		if t.number("SELECT 1 FROM edits WHERE number = ? AND upload = ?", predecessor, u.ID) == 1 && !t.stillCarried(l) {
			l.field().Seen = &leaves
			t.saveLate(l)
		}
		for _, e := range later {
			if e.upload != u.ID || e.number == l.queued {
				continue
			}
			switch {
			case l.overtakenBy(e):
				t.endLate(l)
			case e.Op == pb.Edit_MOVE:
				l.Region, l.next = e.MovedTo, e.number+1
			case e.origin == l.Region:
				l.Region = e.Region
			}
			if l.clearedBy(e) && e.number > predecessor {
				l.field().Seen = new(record.NoField.Fingerprint())
			}
			t.saveLate(l)
		}
	}
}

// lateBeforeParking is for an edit that is about to be parked. What stands by for it, or for an edit behind it, must not take its place.
func (t *tx) lateBeforeParking(e *editRow) {
	for _, l := range t.latePatches("type = ? AND id = ? AND NOT ended", e.Type, e.Id) {
		later := t.editsAfter(l)
		at := slices.IndexFunc(later, func(other *editRow) bool { return other.number == e.number })
		if at >= 0 && l.queued == 0 && slices.ContainsFunc(later[at:], l.overtakenBy) {
			l.doom = doomParked
			t.saveLate(l)
		}
	}
}

// lateAfterRemoving is for an edit that has left the queue unsaved. It does to late patches what rework does to queued ones.
func (t *tx) lateAfterRemoving(e *editRow) {
	for _, l := range t.latePatches("type = ? AND id = ? AND NOT ended", e.Type, e.Id) {
		madeHere := t.number("SELECT 1 FROM late WHERE queued = ? AND region = ?", e.number, l.Region) == 1 // and queued behind a move
		here := l.Region == e.Region || l.Region == e.MovedTo || l.Region == e.origin
		if !here && !madeHere && !t.movedToLate(e, l) {
			continue
		}
		if here && e.decides && e.number < l.next {
			l.doom = max(l.doom, doomAborted)
		}
		before := t.seenBefore(e, l)
		if before != nil && !t.stillCarried(l) {
			l.field().Seen = before
		}
		t.saveLate(l)
	}
}
