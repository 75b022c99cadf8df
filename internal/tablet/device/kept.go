package device

import (
	"cmp"
	"maps"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
)

// A record is shown even outside the needs while an edit of it waits for another user. So that it stays as fresh as the rest of its table,
// a run needs its place too. So it does to fetch one that others have moved to a table which is not needed.

// takeUpKept reports whether those places have changed, so that a table is due again.
func (r *run) takeUpKept() (bool, error) {
	kept, err := r.device.store.Kept(r.places)
	if err != nil || maps.EqualFunc(kept, r.kept, slices.Equal) {
		return false, err
	}
	maps.DeleteFunc(r.done, func(table record.Table, _ record.Position) bool { return !slices.Equal(kept[table], r.kept[table]) })
	r.kept = kept
	r.takeUpNeeds()
	return true, nil
}

// withKept adds them to the needs, unless that would pass the limits of a request.
func (r *run) withKept(needs []Need) []Need {
	if len(r.kept) == 0 {
		return needs
	}
	all := slices.Clone(needs)
	byName := func(a, b record.Table) int { return cmp.Compare(a.String(), b.String()) }
	for _, table := range slices.SortedFunc(maps.Keys(r.kept), byName) {
		for _, place := range r.kept[table] {
			all = append(all, Need{table, []record.Range{record.Places(place, place)}})
		}
	}
	if joined, err := JoinNeeds(all); err == nil {
		return joined
	}
	return needs
}
