package sender

import (
	"sync/atomic"

	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/internal/tablet/transfer"
)

// A request is sent again whole after a drop. Staged content resumes at the byte, but costs round trips and the servers' disks.
// So only the largest uploads are staged on a link that holds, and nearly all on one that has lately dropped.
const (
	largeUpload = 768 << 10
	// On such a link a request carries about this much content, and a larger upload is staged.
	droppingBytes = 16 << 10
	// A link counts as holding again once it has delivered this much.
	provenBytes = 16 << 20
)

// linkQuality is what a sender's workers know of their link. Its zero value is a link that holds.
type linkQuality struct{ unproven atomic.Int64 }

func (l *linkQuality) noteFailure(err error) {
	if exchange.Cut(err) {
		l.unproven.Store(provenBytes)
	}
}

func (l *linkQuality) noteDelivery(bytes int) { l.unproven.Add(-int64(bytes)) }

func (l *linkQuality) dropping() bool { return l.unproven.Load() > 0 }

// prepare returns the first jobs, which make the next request. It has staged the content of those that are too large to repeat.
func (w *worker) prepare(jobs []*job) (request []*job, err error) {
	moves := transfer.New(w.client)
	moves.Patience, moves.Failed = w.options.Patience, w.link.noteFailure
	size := 0
	for i, j := range jobs {
		content, dropping := len(j.upload.Content), w.link.dropping()
		if dropping && i > 0 && size+content > droppingBytes {
			return jobs[:i], nil
		}
		if j.staged == nil && (content > largeUpload || dropping && content > droppingBytes) {
			j.staged, err = moves.StageUpload(w.ctx, j.upload)
			if err != nil {
				return nil, err
			}
		}
		size += content
	}
	return jobs, nil
}
