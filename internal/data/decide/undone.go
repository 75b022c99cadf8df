package decide

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

var errUndone = &pb.Error{Code: record.CodeRule, Message: "after a restore, the operator has sent this device's earlier edits to the office for review"}

// refuseUndone rejects the calls from before the submission's ReviewBefore. That epoch is the time of its restore, which serves for
// the unsaved calls that a device made before it knew of the restore, and for devices of 0.5.0, which do not say what was saved.
// To have been sent is not enough: the request by which a device learns of the restore carries its newest calls too.
func (u *Upload) refuseUndone() {
	if u.ReviewBefore == 0 {
		return
	}
	savedBefore := func(e *pb.Edit) bool {
		return slices.ContainsFunc(e.Sent, func(s *pb.Sending) bool { return s.Epoch < u.ReviewBefore && s.Position != 0 })
	}
	end, made := 0, int64(0)
	for _, call := range u.callsOrEdits() {
		first := end
		end, made = first+int(call.Edits), made+call.TimeMs
		if call.HandedIn || u.madeSince(first, u.ReviewBefore) || made >= int64(u.ReviewBefore) && !slices.ContainsFunc(u.edits[first:end], savedBefore) {
			continue
		}
		for i := first; i < end; i++ {
			if u.rejections[i] == nil {
				u.rejections[i] = errUndone
			}
		}
	}
}

// madeSince reports whether an edit's writer knew that an epoch had begun.
func (u *Upload) madeSince(edit int, epoch uint64) bool {
	for from, known := range u.Upload.MadeSince {
		if from <= uint32(edit) && known >= epoch {
			return true
		}
	}
	return false
}
