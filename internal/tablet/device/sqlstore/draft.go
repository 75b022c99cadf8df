package sqlstore

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device/versions"
	"github.com/grouplog/grouplog/proto/pb"
)

// The queue keeps each edit as the app made it, and what its author saw: a merge base, and the unanswered edits that lay on it.
// What is to be sent, the edit's draft, is a function of those. A put becomes a patch of what it changes, and each edit says which
// values it expects to replace. An edit that fails or is withdrawn is simply missing when the later drafts are worked out again.

// base is what the authors of some edits saw beneath them.
type base struct {
	number int64
	record.Record
	beneath []int64 // earlier edits that lay on the record, in order. The base's own edits lie on those
}

func (b *base) includes(e *editRow) bool {
	_, found := slices.BinarySearch(b.beneath, e.number)
	return found || e.base == b.number && e.base != 0
}

// loadBase returns nil for a frozen edit's.
func (t *tx) loadBase(number int64) (b *base) {
	for r := range t.rows("SELECT beneath, key, body, tail FROM bases WHERE number = ?", number) {
		b = &base{number: number, Record: record.Record{Key: r.key(1), Body: r.body(2)}}
		r.checkTail(3)
		r.json(0, &b.beneath)
	}
	return b
}

// mayHaveSeen reports whether an earlier edit lay beneath one as that was made. Of a frozen edit it cannot be told.
func (t *tx) mayHaveSeen(e, earlier *editRow) bool {
	b := t.loadBase(e.base)
	return b == nil || b.includes(earlier)
}

// saveBase returns the number of a base, or 0 for none, which it stores if it is new. It is deleted with the last edit that has it.
func (t *tx) saveBase(b *base) int64 {
	if b == nil {
		return 0
	}
	if b.number == 0 {
		t.exec("INSERT INTO bases (beneath, key, body) VALUES (?, ?, ?)", asJSON{b.beneath}, b.Key, b.Body)
		b.number = t.conn.LastInsertRowID()
	}
	return b.number
}

// draft makes an edit what it has to be if its author saw this record.
func (e *editRow) draft(seen *editing) {
	marked := e.Edit.Edit
	if e.asked != nil && e.asked.Op == pb.Edit_PUT {
		marked = e.asked
	}
	made := versions.Unmarked(marked)
	d := &pb.Edit{
		Op: made.Op, Type: made.Type, Id: made.Id, Place: made.Place, MovedTo: made.MovedTo,
		Require: made.Require, RequireHash: made.RequireHash, SeenHash: made.SeenHash, Followed: e.Followed, Salt: made.Salt,
		SeenIn: e.SeenIn, SeenAt: e.SeenAt, Repeats: made.Repeats, Carries: e.Carries, Alternative: e.Alternative,
	}
	if e.asked != nil && d.Place == nil && !seen.exists() { // it now creates the record, which its author saw at that place
		d.Place = e.SeenPlace
	}
	if e.overwrites() { // likewise
		d.SeenPlace = e.SeenPlace
	}
	e.Edit.Edit, e.asked = d, nil
	if made.Op == pb.Edit_PUT && made.SeenHash != nil && made.RequireHash == nil && seen.exists() {
		e.asked, d.Op, d.SeenHash = marked, pb.Edit_PATCH, nil
		d.Fields = slices.DeleteFunc(seen.record().Body.Changes(record.MakeBody(made.Fields)), func(f *pb.Field) bool { return versions.Leaves(marked, f.Name) })
	} else {
		for _, f := range made.Fields {
			d.Fields = append(d.Fields, &pb.Field{Name: f.Name, Kind: f.Kind, Value: f.Value})
		}
	}
	seen.noteSeen(d)
	e.outline = seen.outlineOf(e)
	// A create stays a premise if it becomes a patch: the later calls were made for the new record, and must not land on the old one.
	e.decides = e.decides || record.IsPremise(d)
}

// drafts is what redraft has found.
type drafts struct {
	needed map[int64]bool          // the edits that a draft may yet be made from, so that they must not settle
	moved  map[int64]record.Record // by arrival, the record as the author of an unsent move saw it
}

// redraft brings the drafts of the unsent edits up to date.
func (h *history) redraft() drafts {
	d, last := drafts{map[int64]bool{}, map[int64]record.Record{}}, map[int64]*editRow{}
	for _, e := range h.rows {
		if e.base != 0 && !e.saved { // one that is sealed may yet follow its record
			last[e.base] = e
		}
	}
	taken := takenOver{}
	// The edits beneath a base have older bases, so their drafts are ready in time.
	for _, number := range slices.Sorted(maps.Keys(last)) {
		b := h.loadBase(number)
		if b == nil {
			continue
		}
		var unshown []string
		seen, certain, frozen := editing{whole: b.Record}, true, false
		for _, e := range h.rows {
			if e.number > last[number].number || !b.includes(e) {
				continue
			}
			own := e.base == number && e.unsent()
			if own && !frozen {
				old := *e
				e.decides = e.decides || e.overwrites() && !seen.exists() && certain
				e.draft(&seen)
				for i := 0; e.accumulates() && i < len(e.Fields); i++ { // nobody can have removed what its author never saw
					e.Fields[i].Existed = e.Fields[i].Existed && old.Fields[i].Existed
				}
				switch {
				case proto.Equal(old.Edit.Edit, e.Edit.Edit) && slices.Equal(old.outline, e.outline) && e.decides == old.decides:
				case h.claimsUnseen(&old, e, unshown):
					*e, frozen = old, true
					h.freeze(e)
				default:
					taken.note(&old, e)
					h.rewrite(e)
				}
			}
			if e.base != number {
				unshown = append(unshown, taken.unshown(e, &seen)...)
			}
			seen.lay(e.Edit.Edit)
			if e.asked != nil && e.decides && !record.HasPrecondition(e.asked) && !seen.exists() { // on this base it was seen as the create that it was made as
				seen.lay(versions.Unmarked(e.asked))
			}
			if own && e.Op == pb.Edit_MOVE {
				d.moved[e.number+1] = seen.record()
			}
			d.needed[e.number], certain = true, certain && e.saved
		}
	}
	return d
}

// baseOf returns the base of an edit that is made on what a view shows. It returns nil, so that the edit is frozen, if the record
// cannot be told apart from edits that may yet fail.
func (h *history) baseOf(v *view) *base {
	// Edits that cannot fail, or cannot be drafted again, become part of the record.
	seen, laid, fixed := editing{whole: v.start}, h.visible(v), 0
	for i, e := range laid {
		if e.saved || e.base == 0 || e.contested && e.accumulates() || e.applied.Epoch != 0 || e.heldIn != 0 {
			fixed = i + 1
		}
	}
	for _, e := range laid[:fixed] {
		seen.lay(e.Edit.Edit)
	}
	if v.blurred || slices.ContainsFunc(laid[:fixed], func(e *editRow) bool { return !e.saved && e.base != 0 && e.heldIn == 0 }) {
		return nil
	}
	b, open := &base{Record: seen.record()}, laid[fixed:]
	if len(open) == 0 {
		return b
	}
	for _, e := range open {
		b.beneath = append(b.beneath, e.number)
	}
	previous := h.loadBase(open[len(open)-1].base)
	if previous == nil {
		return b
	}
	before, same := editing{whole: previous.Record}, true
	for _, e := range h.rows {
		was, is := previous.includes(e), b.includes(e)
		if is && !was { // they were made apart, on what the app took for two records, so no one base lay beneath them all
			return nil
		}
		if was && e.number < open[0].number {
			before.lay(e.Edit.Edit)
		}
		same = same && was == is
	}
	b.Record = unseenLeftOut(b.Record, before.record(), open)
	if same && sameRecord(b.Record, previous.Record) {
		return previous
	}
	return b
}

// visible returns a view's edits, without those that have found no record to change. Reads show nothing of such an edit, though
// it may yet apply. It counts only beneath a later one whose author did see it.
func (h *history) visible(v *view) []*editRow {
	hidden, exists := map[*editRow]bool{}, v.start.Exists()
	for _, e := range v.laid {
		if e.Op == pb.Edit_PUT || e.Op == pb.Edit_DELETE {
			exists = e.Op == pb.Edit_PUT
		} else if !exists {
			hidden[e] = true
		}
	}
	var later int64 // the base of the next edit that is visible
	for _, e := range slices.Backward(v.laid) {
		if hidden[e] {
			b := h.loadBase(later)
			hidden[e] = b == nil || !b.includes(e)
		}
		if !hidden[e] {
			later = e.base
		}
	}
	return slices.DeleteFunc(slices.Clone(v.laid), func(e *editRow) bool { return hidden[e] })
}

// unseenLeftOut returns a record without the changes since an earlier state that these edits have covered. The app has never seen those,
// so a later edit must not claim to have, even if the edit that covered them fails.
func unseenLeftOut(now, before record.Record, edits []*editRow) record.Record {
	if !now.Exists() {
		if slices.ContainsFunc(edits, (*editRow).overwrites) {
			return before
		}
		return now
	}
	covered, whole := map[string]*pb.Field{}, false
	for _, e := range edits {
		if e.Op == pb.Edit_DELETE || e.overwrites() && !before.Exists() {
			return before
		}
		if e.Place != nil && before.Exists() {
			now.Key = before.Key
		}
		whole = whole || e.overwrites()
		for _, f := range e.Fields {
			if held := before.Body.Get(f.Name); !e.accumulates() {
				covered[f.Name] = &pb.Field{Name: f.Name, Kind: held.Kind, Value: held.Value}
			}
		}
	}
	if whole {
		return record.Record{Key: now.Key, Body: before.Body}
	}
	return record.Record{Key: now.Key, Body: now.Body.Patched(record.MakeBody(slices.Collect(maps.Values(covered))))}
}

func sameRecord(a, b record.Record) bool { return a.Key == b.Key && string(a.Body) == string(b.Body) }
