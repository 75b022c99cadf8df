package sqlstore

import (
	"cmp"
	"maps"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/tablet/device/versions"
	"github.com/grouplog/grouplog/proto/pb"
)

// An edit is drafted on what the app sees, which includes earlier requests that may yet be refused or withdrawn.
// So its request also says what it would have been without them.

// mostFallbacks bounds those of one field. If more requests than that fail in a row, the edit claims to have seen the value of one
// that may have failed too. The function can then refuse it needlessly, but a put still has its value.
const mostFallbacks = 4

// fieldChange is a shown request's change to a field.
type fieldChange struct {
	requests []string // it, and the later puts whose fallbacks give the field the same value
	before   record.Field
	adds     bool // the result depends on the changes before it
}

// changesBeneath returns, oldest first, those that the app sees in the fields which an edit sets. A put or a delete sets all.
func (t *tx) changesBeneath(e *editRow) map[string][]fieldChange {
	changes, held := map[string][]fieldChange{}, t.inCopy(e.name()).record()
	view := editing{whole: held}
	for _, earlier := range t.lackedBy(e.name(), held) {
		before, touched := view.record().Body, earlier.Fields
		if earlier.Op == pb.Edit_PUT || earlier.Op == pb.Edit_DELETE {
			touched = append(before.Changes(nil), touched...)
		}
		for _, f := range touched {
			isSet := e.asked != nil && !versions.Leaves(e.asked, f.Name) || e.Op != pb.Edit_PATCH || slices.ContainsFunc(e.Fields, func(own *pb.Field) bool { return own.Name == f.Name })
			list := changes[f.Name]
			if !isSet || f.Name == request.MarksField || len(list) > 0 && list[len(list)-1].requests[0] == earlier.request {
				continue
			}
			if len(list) >= mostFallbacks {
				list[len(list)-mostFallbacks].before = record.Field{} // it holds a whole record in memory
			}
			changes[f.Name] = append(list, fieldChange{[]string{earlier.request}, before.Get(f.Name), Edit{Edit: earlier.Edit}.accumulates()})
		}
		for _, list := range changes {
			if last := &list[len(list)-1]; earlier.wasPut && !slices.Contains(last.requests, earlier.request) {
				last.requests = append(last.requests, earlier.request)
			}
		}
		view.lay(earlier.Edit)
	}
	return changes
}

// fallbacks returns those of a request's edit with this index, which has made one record of another.
// Unless it is fresh, what lies beneath the earlier requests may have come since it was first made, and it claims none of that.
func (t *tx) fallbacks(index int, e *editRow, seen, made record.Record, fresh bool) (all []request.Fallback) {
	if e.accumulates() || !seen.Exists() {
		return nil
	}
	changes := t.changesBeneath(e)
	for _, field := range slices.Sorted(maps.Keys(changes)) {
		list, value := changes[field], made.Body.Get(field)
		leftOut := e.asked != nil && record.SameValue(value, seen.Body.Get(field))
		add := func(unless []string, saw record.Field) {
			f := request.Fallback{Edit: index, Type: e.Type, ID: e.Id, Field: field, Unless: unless}
			if leftOut {
				f.Set(value)
			}
			f.See(saw)
			all = append(all, f)
		}
		var since []string // what the field held is known only if all of these have failed
		for n := 0; n < len(list) && (leftOut || n < mostFallbacks); n++ {
			change := list[len(list)-1-n]
			if !fresh {
				change.before = seen.Body.Get(field)
			}
			if leftOut && n > 0 { // the adds after it may have applied, to another value
				add(change.requests, seen.Body.Get(field))
			}
			if n < mostFallbacks {
				since = slices.Concat(since, change.requests)
				add(since, change.before)
			}
			leftOut = leftOut && change.adds
		}
	}
	return all
}

// redraftPutsBehind has the later puts show the fields that they had left to a request which has failed, as their fallbacks will.
func (t *tx) redraftPutsBehind(failed *editRow) {
	const later = `SELECT number, edit, asked, tail FROM requested INDEXED BY requested_shown
		WHERE shown AND type = ? AND id = ? AND asked IS NOT NULL AND request > (SELECT number FROM requests WHERE id = ?)`
	for _, e := range t.requestedEdits(failed) {
		drafts := map[int64]*pb.Edit{}
		for r := range t.rows(later, e.Type, e.Id, failed.Id) {
			draft, put := new(pb.Edit), r.put(2)
			asked := record.MakeBody(versions.Unmarked(put).Fields)
			r.message(1, draft)
			for _, f := range e.Fields {
				if value := asked.Get(f.Name); !versions.Leaves(put, f.Name) && !slices.ContainsFunc(draft.Fields, func(own *pb.Field) bool { return own.Name == f.Name }) {
					draft.Fields = append(draft.Fields, &pb.Field{Name: f.Name, Kind: value.Kind, Value: value.Value})
					drafts[r.ColumnInt64(0)] = draft
				}
			}
		}
		for number, draft := range drafts {
			slices.SortFunc(draft.Fields, func(a, b *pb.Field) int { return cmp.Compare(a.Name, b.Name) })
			t.exec("UPDATE requested SET edit = ? WHERE number = ?", draft, number)
		}
	}
}
