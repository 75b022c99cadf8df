package sqlstore

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// A late patch claims to have seen the value that it will find at the end of the queue, as far as the tablet's own edits decide that.
// So it conflicts only with other writers. The claim changes as those edits are queued, saved and removed.

// predecessor returns the unanswered edit that gives a late patch's field the value which the patch is to replace, and that value's
// fingerprint. It is the last to set the field among those whose calls came earlier. Without one, the edit's number is 0.
func (t *tx) predecessor(l *lateRow) (number int64, leaves uint64) {
	ahead := t.edits(ofRecord+" AND number < ? AND settled = 0 AND position IS NULL", l.name(), l.next)
	ahead = append(ahead, slices.DeleteFunc(t.queuedSince(l), func(e *editRow) bool { return !t.isOfEarlierCall(e, l) })...)
	for _, e := range slices.Backward(ahead) {
		switch f := fieldOf(e.Edit.Edit, l.field().Name); {
		case f != nil && !e.accumulates():
			return e.number, fingerprintOf(f)
		case e.Op == pb.Edit_PUT && e.SeenHash == nil:
			return e.number, record.NoField.Fingerprint()
		case f != nil || e.Op != pb.Edit_PATCH && !e.accumulates(): // the edit alone does not tell
			return 0, 0
		}
	}
	return 0, 0
}

// stillCarried reports whether a later put will set the value that the patch's writer saw: it is sent whole, or is yet to be reworked.
func (t *tx) stillCarried(l *lateRow) bool {
	return slices.ContainsFunc(t.editsAfter(l), func(e *editRow) bool {
		put := e.shownEdit()
		f := fieldOf(put.Edit, l.field().Name)
		return put.Op == pb.Edit_PUT && (e.asked == nil || e.upload == 0) && f != nil && fingerprintOf(f) == l.field().GetSeen()
	})
}

// movedToLate reports whether a queued move had taken an edit's value of the field to a late patch's region by the time of its call.
func (t *tx) movedToLate(e *editRow, l *lateRow) (moved bool) {
	for _, later := range t.laterEdits(e.name(), e.number) {
		switch {
		case later.number >= l.next:
			return moved
		case later.shownEdit().Op == pb.Edit_PUT || later.Op == pb.Edit_DELETE || fieldOf(later.Edit.Edit, l.field().Name) != nil:
			return false
		case later.Op == pb.Edit_MOVE:
			moved = later.MovedTo == l.Region
		}
	}
	return moved
}

// seenBefore returns the fingerprint of what an edit's writer saw in the field, if that is known and the edit has set the value that
// a late patch claims to have seen.
func (t *tx) seenBefore(e *editRow, l *lateRow) *uint64 {
	f := fieldOf(e.Edit.Edit, l.field().Name)
	switch {
	case f == nil && (e.Op != pb.Edit_PUT || l.field().GetSeen() != record.NoField.Fingerprint()), f != nil && fingerprintOf(f) != l.field().GetSeen():
		return nil
	case e.Op == pb.Edit_PATCH:
		return f.Seen
	case e.Op == pb.Edit_PUT && e.overwritten != nil && e.number < l.next:
		var beneath editing
		before, _, _ := t.overlay(e.name(), t.copies(e.name()), e.number)
		beneath.set(before)
		if beneath.exists() && before.Hash() == *e.overwritten {
			return new(beneath.fingerprint(l.field().Name))
		}
	}
	return nil
}
