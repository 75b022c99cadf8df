package decide

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// A tablet takes below_mark, for an upload that it offers again, as proof that the backup holds it. But a restore frees the numbers of
// the uploads that it loses, and another copy of the tablet's store may use and release them. So a watermark notes where each epoch
// began, and the refusal names those in which the number was taken. The upload is held if it was acknowledged in one of them.

// noteEpoch must come before the watermark moves.
func (b *Batch) noteEpoch(w *writerDraft) {
	if b.leader.Epoch == nil || !isRandom(w.name) {
		return
	}
	m, epoch := w.watermark, b.leader.Epoch()
	if n := len(m.Epochs); n == 0 || m.Epochs[n-1].Epoch != epoch {
		m.Epochs = append(m.Epochs, &pb.EpochStart{Epoch: epoch, Last: m.Last})
	}
}

// passedIn returns the epochs in which the writer was at or beyond a number, or none if it got there before any was noted.
func (w *writerDraft) passedIn(sequence record.Sequence) (epochs []uint64) {
	for _, start := range slices.Backward(w.watermark.Epochs) {
		epochs = append(epochs, start.Epoch)
		if record.Sequence(start.Last) < sequence {
			return epochs
		}
	}
	return nil
}
