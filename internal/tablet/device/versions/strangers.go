package versions

import (
	"maps"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/proto/pb"
)

// Another record may take an id while a form shows its earlier holder. No merge is right then, so the form's edit must not be queued.

// Succeeded returns the past after a download that has brought such a record.
func (p Past) Succeeded(when When) Past { return p.With(succeeded, when) }

// Disowned returns the past after the store's own create has failed, which was to apply only if there was no record.
func (p Past) Disowned(when When) Past { return p.With(disowned, when) }

// Lost returns the past after a download has taken away a record that the copy had at a position.
func (p Past) Lost(epoch uint64, position record.Position, when When) Past {
	return p.with(event{When: when, kind: sighted, field: every, was: uint64(position), by: epoch})
}

// LastSighted returns those, or zeros. With them the server keeps an edit of that record from the id's next holder.
func (p Past) LastSighted() (epoch, position uint64) {
	if at := slices.IndexFunc(p, func(e event) bool { return e.kind == sighted }); at >= 0 && p.EndsRemoved() {
		return p[at].by, p[at].was
	}
	return 0, 0
}

// HasHadRecord reports whether reads may have shown a record that the copy does not hold now.
func (p Past) HasHadRecord() bool {
	return slices.ContainsFunc(p, func(e event) bool { return e.kind != Arrived })
}

// MayMeetStranger reports whether an edit of the record that is shown may have been made from an earlier one with its id.
func (a Author) MayMeetStranger(e *pb.Edit, shown func() record.Record) bool {
	at := -1
	for i, o := range a.Past {
		// Without a version, any other edit conflicts in each field with a record that the store has not made; see doubt.
		if o.kind == succeeded || o.kind == disowned && (a.From != nil || record.Accumulates(e) || e.Op == pb.Edit_MOVE) {
			at = i
		}
	}
	if at < 0 || (e.Op == pb.Edit_PUT || e.Op == pb.Edit_DELETE) && (e.SeenHash == nil || e.RequireHash != nil) {
		return false
	}
	now, queued := shown(), newQueue(a.Queued())
	switch moment := a.Past[at].Moment; {
	case queued.set[every]: // the store has put a record of its own there
		return false
	case !now.Exists() && (a.From == nil || a.Past.lastOfExistence().kind != replaced): // only such an edit follows the last holder
		return false
	case a.From == nil:
		return a.Read.meets(0, moment) && a.Past.until(told, existence) < moment
	}
	fields := slices.Collect(maps.Keys(a.From.prints))
	for f := range now.Body.Fields() {
		fields = append(fields, string(f.Name))
	}
	// A version is the present holder's if that has had each of its values, or the store's own edits may have shown them.
	return a.From.prints[existence] == present && slices.ContainsFunc(fields, func(field string) bool {
		was := a.From.prints[field]
		explains := func(o event) bool {
			return o.field == field && (o.kind == set || o.kind == grown || o.kind == replaced && o.was == was)
		}
		return was != printOf(now, field) && field != request.MarksField && !touchesByName(queued.edits, field) && !slices.ContainsFunc(a.Past[at:], explains)
	})
}
