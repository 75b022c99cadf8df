package decide

import (
	"slices"
	"sort"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A writer need not wait for one upload's receipt before it sends the next calls to the same records. It names the earlier edits that
// they count on, and the leader looks in the receipts that it keeps anyway.

func checkDependencies(d *pb.Upload_Dependencies, list *wire.DecodedUpload) error {
	edits := d.GetEdits()
	if len(edits) != len(d.GetSequences()) || len(edits) != len(d.GetIndexes()) || !namesEdits(edits, list) {
		return wire.Refuse(wire.CodeMalformed, "dependencies must list edits of the upload's calls, in order, each with a sequence and an index")
	}
	var awaited []uint64
	for _, sequence := range d.GetSequences() {
		if !slices.Contains(awaited, sequence) {
			awaited = append(awaited, sequence)
		}
		if len(awaited) > wire.MaxAwaited {
			return wire.Refuse(wire.CodeTooLarge, "an upload may depend on at most %d others", wire.MaxAwaited)
		}
	}
	return nil
}

func namesEdits(indexes []uint32, list *wire.DecodedUpload) bool {
	return len(indexes) == 0 || slices.IsSorted(indexes) && len(list.Calls) > 0 && uint64(indexes[len(indexes)-1]) < uint64(len(list.Edits))
}

// findUnmet notes the edits that count on one which has failed, or of which the writer, who may be nil, has no receipt.
func (b *Batch) findUnmet(w *writerDraft, u *Upload) error {
	var receipts map[uint64]*pb.Receipt
	d := u.Upload.Dependencies
	u.unmet = nil
	for i, sequence := range d.GetSequences() {
		receipt, read := receipts[sequence]
		if !read && w != nil && sequence > w.watermark.Released {
			stored, err := b.storedReceipt(w, record.Sequence(sequence))
			if err != nil {
				return err
			}
			if stored != nil {
				receipt = stored.Receipt
			}
			b.heldBytes += len(receipt.GetOutcomes()) * shownOutcomeBytes
			put(&receipts, sequence, receipt)
		}
		if receipt == nil || u.cannotFollow(receipt.Outcomes, d.Indexes[i]) {
			put(&u.unmet, int(d.Edits[i]), true)
		}
	}
	return nil
}

// cannotFollow reports whether an earlier upload's edit has failed. To a surrender, one that went to the office before it has not.
func (u *Upload) cannotFollow(outcomes []*pb.Outcome, edit uint32) bool {
	at := sort.Search(len(outcomes), func(i int) bool { return outcomes[i].Edit+outcomes[i].More >= edit })
	if at == len(outcomes) || outcomes[at].Edit > edit || u.Upload.Surrender && outcomes[at].Rejection.GetCode() == record.CodeErased {
		return false
	}
	return outcomes[at].Rejection != nil || record.Aborts(outcomes[at].Conflict.GetCode())
}
