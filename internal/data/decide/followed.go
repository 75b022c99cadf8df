package decide

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// An edit that has met a redirect may reach the new region any time later, when its record has been deleted and another has the id.
// It is then sent back to the region that it was made for, and gets there what it would have got if it had come only now.

// Unfound returns, by table, the ids that may have a redirect: all but those whose records Prefetch has found.
func (u *Upload) Unfound() (ids map[record.Table][]string) {
	for i, e := range u.edits {
		if u.rejections[i] == nil && u.prepared[i].speculation == nil {
			table := record.Table{Region: u.Upload.Region, Type: e.Type}
			put(&ids, table, append(ids[table], e.Id))
		}
	}
	return ids
}

// strayed reports whether an edit has followed a redirect that may no longer lead to its record.
func (r *run) strayed(table record.Table, e *pb.Edit) (bool, error) {
	if e.Followed == nil || len(r.u.calls) == 0 || !r.leader.Latest() {
		return false, nil
	}
	// The shard does not show this batch's deletes and arrivals yet.
	if slices.Contains(r.tombstones[table], e.Id) {
		return true, nil
	}
	arriving := r.moves.verdicts[arrivalName{e.Followed.From, nameOf(e)}] != nil
	return r.Shard.MayHaveEnded(table, e.Id, e.Followed.From, record.Position(e.Followed.Position), arriving)
}
