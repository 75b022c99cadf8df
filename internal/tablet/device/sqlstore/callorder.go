package sqlstore

import (
	"cmp"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// byRegion sorts edits into calls. The edits of a moved id keep their order.
// One with a delete comes before one that uses the id again, unless that could upset a move.
func byRegion(edits []Edit) []Edit {
	rank, follows, moved := map[string]int{}, map[[2]string]string{}, map[[2]string]bool{}
	for _, e := range edits {
		if e.Op == pb.Edit_MOVE {
			moved[[2]string{e.Type, e.Id}] = true
		}
	}
	for _, e := range edits {
		id := [2]string{e.Type, e.Id}
		deletes := e.Op == pb.Edit_DELETE && len(moved) == 0
		if region, found := follows[id]; found && region != e.Region && !deletes {
			rank[e.Region] = max(rank[e.Region], rank[region]+1)
		}
		if deletes || moved[id] {
			follows[id] = e.Region
		}
	}
	return slices.SortedStableFunc(slices.Values(edits), func(a, b Edit) int {
		return cmp.Or(cmp.Compare(rank[a.Region], rank[b.Region]), cmp.Compare(a.Region, b.Region))
	})
}

// checkMovesKeepOrder refuses edits that byRegion has taken past a move into their region, as it must if they lie on both sides of it.
func checkMovesKeepOrder(given, sorted []Edit) error {
	if !slices.ContainsFunc(given, func(e Edit) bool { return e.Op == pb.Edit_MOVE }) {
		return nil
	}
	before, after := editsAheadOfMoves(given), editsAheadOfMoves(sorted)
	for _, e := range given {
		if before[e.Edit] != after[e.Edit] {
			return wire.Refuse(record.CodeInvalid, "the edits of %.80s in %s cannot lie on both sides of its move there: apply the later ones afterwards", e.Id, e.MovedTo)
		}
	}
	return nil
}

// editsAheadOfMoves counts, for each move, the earlier edits of its id in its target.
func editsAheadOfMoves(edits []Edit) map[*pb.Edit]int {
	ahead, seen := map[*pb.Edit]int{}, map[[3]string]int{}
	for _, e := range edits {
		if e.Op == pb.Edit_MOVE {
			ahead[e.Edit] = seen[[3]string{e.MovedTo, e.Type, e.Id}]
		}
		seen[[3]string{e.Region, e.Type, e.Id}]++
	}
	return ahead
}
