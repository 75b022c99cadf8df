package sqlstore

import (
	"cmp"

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
