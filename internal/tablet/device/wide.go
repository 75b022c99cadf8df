package device

import (
	"context"
	"errors"
	"slices"

	"github.com/grouplog/grouplog/internal/tablet/exchange"
)

// Only within one upload can a call follow a failure or a delete of its record without a further request. So a queue that keeps
// coming back to its records goes in one wide upload, if it fits. Where the link cannot carry that between two drops, or within the
// app's time, its content is sent ahead like a large call's, which resumes at the byte.
const (
	manyRepeats        = 6
	wideBytes, wideRaw = besideTables, 8 * besideTables // as sent, and before compression
	mostCuts           = 2
)

// belongTogether reports whether these calls should be tried as one wide upload.
func belongTogether(calls []Call) bool {
	raw, touches, records := 0, 0, map[RecordName]bool{}
	for _, call := range calls {
		raw += call.Size
		if raw > wideRaw {
			return false
		}
		for _, t := range call.Records {
			touches, records[t.RecordName] = touches+1, true
		}
	}
	return touches-len(records) >= manyRepeats
}

// cutUpload is the latest upload that a broken link or the end of a sync has left without a receipt, and how often.
type cutUpload struct {
	upload *Upload
	times  int
}

func (x *reading) noteCut(ctx context.Context, failure *error) {
	at, cut := slices.Index(x.answered, false), &x.run.device.cut
	if _, broke := errors.AsType[*exchange.LinkError](*failure); !broke && ctx.Err() == nil || at < 0 {
		return
	}
	if cut.upload != x.uploads[at] {
		*cut = cutUpload{upload: x.uploads[at]}
	}
	cut.times++
}

// noteInterrupted reports whether the request has a wide upload that was left unanswered before the store was opened.
// Nothing counts how often that has been cut, so it is staged first.
func (x *reading) noteInterrupted() bool {
	for _, u := range x.uploads {
		if u.remade && len(u.Edits) > manyRepeats && len(u.frame.Content) > uploadBytes {
			u.remade, x.run.device.cut = false, cutUpload{u, mostCuts}
			return true
		}
	}
	return false
}

// stageCut sends ahead the content of an upload that keeps being cut. If that fails it goes whole again, and its request meets the fault.
func (r *run) stageCut(ctx context.Context) {
	u := r.device.cut.upload
	if r.device.cut.times < mostCuts || len(u.frame.GetContent()) <= uploadBytes || !slices.Contains(r.device.queue.pending[u.ChainID], u) {
		return
	}
	r.device.enter(Uploading)
	if frame, err := r.stage(ctx, u.frame, uploadBytes); err == nil {
		u.frame, r.device.cut = frame, cutUpload{}
		r.backoff.Reset()
	}
}
