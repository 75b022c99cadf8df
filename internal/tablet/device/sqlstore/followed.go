package sqlstore

import (
	"cmp"
	"math"

	"github.com/grouplog/grouplog/proto/pb"
)

// noteRedirect has an edit say which redirect it follows to a region, so that the server can tell its record from another with its id.
// In the region that it was made for, the id alone names the record.
func (v *verdicts) noteRedirect(e *editRow, target string) {
	e.Followed = nil
	if origin := cmp.Or(e.origin, e.Region); origin != target {
		e.Followed = &pb.Followed{Origin: origin, From: e.Region, Position: v.answered.Receipt.GetPosition()}
	}
	v.rewrite(e)
}

// mendFollowed does the same for the edits that followed their records under format 2. Without it they could not find their way back
// after a restore. That format kept only their origin, and let moves follow too, which no longer do.
func (t *tx) mendFollowed() {
	for _, e := range t.edits("origin != region AND op >= 0 AND op != ?", int(pb.Edit_MOVE)) {
		e.Followed = &pb.Followed{Origin: e.origin, From: e.origin, Position: math.MaxUint64}
		t.rewrite(e)
	}
}
