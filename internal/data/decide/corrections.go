package decide

import (
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A tablet makes each edit on top of its earlier ones. It restates those that it has not sent when one fails, but the rest of
// the same upload is out of its hands. So the patches and places of failed calls are kept in mind until the upload ends.

// noteCall keeps u.failedPatches up to date with the outcome of a call.
func (r *run) noteCall(first, end int, failed bool) {
	if end == len(r.u.edits) || !failed && len(r.u.failedPatches) == 0 {
		return
	}
	for i := first; i < end; i++ {
		name := nameOf(r.u.edits[i])
		switch patches := r.u.failedPatches[name]; {
		case r.u.rejections[i] != nil:
		case failed && (r.u.edits[i].Op == pb.Edit_PATCH || r.u.edits[i].Place != nil):
			if patches == nil {
				patches = new(record.FailedPatches)
				put(&r.u.failedPatches, name, patches)
			}
			patches.Add(r.u.whole(i))
		case !failed && patches != nil:
			patches.Supersede(r.u.whole(i))
		}
	}
}

// recallCalls notes the calls that earlier entries have taken, which end at this edit.
func (r *run) recallCalls(next int) {
	failed := map[int]bool{}
	for o := range wire.EachOutcome(r.receipt.Outcomes) {
		failed[int(o.Edit)] = o.Rejection != nil || record.Aborts(o.Conflict.GetCode())
	}
	for calls, first := r.u.calls, 0; len(failed) > 0 && first < next; calls = calls[1:] {
		end, aborted := first+int(calls[0].Edits), false
		for i := first; i < end; i++ {
			aborted = aborted || failed[i]
		}
		r.noteCall(first, end, aborted)
		first = end
	}
}
