package decide

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// No value tells whether it includes an add, and two copies of a tablet's store may hold the same one. So that the copy which has not
// sent it can show it once, a watermark lists the adds and appends that have applied, for as long as their receipts are kept.

// mostAdded bounds that list for a writer that releases no receipts.
const mostAdded = 1024

// noteAdded is for a watermark that is about to pass an upload.
func (b *Batch) noteAdded(m *pb.Watermark, u *Upload, receipt *pb.Receipt) {
	if len(u.calls) == 0 || !b.leader.AtLeast(5) {
		m.Added = nil
		return
	}
	if m.Added == nil || m.Released >= m.Last || len(m.Added.MadeMs) > mostAdded {
		m.Added = &pb.Added{After: m.Last}
	}
	var failed map[uint32]bool
	for o := range wire.EachOutcome(receipt.Outcomes) {
		put(&failed, o.Edit, o.Rejection != nil || record.Aborts(o.Conflict.GetCode()))
	}
	accumulates := func(e *pb.Edit) bool { return e.Op == pb.Edit_ADD || e.Op == pb.Edit_APPEND }
	first, made := uint32(0), int64(0)
	for _, call := range u.calls {
		made += call.TimeMs
		if !failed[first] && slices.ContainsFunc(u.edits[first:first+call.Edits], accumulates) {
			m.Added.MadeMs = append(m.Added.MadeMs, made)
		}
		first += call.Edits
	}
}
