package check

import (
	"slices"

	"github.com/grouplog/grouplog/proto/pb"
)

// DependentCalls counts the uploads in which a call depends on a failed one, whatever became of it. Unlike the model's count, it grows during the run.
const DependentCalls = "uploads with a dependent call"

// hasDependentCall goes by the receipt for which calls have failed.
func (u *upload) hasDependentCall() bool {
	blocked, first := map[recordName]bool{}, 0
	for _, call := range u.calls {
		own := u.edits[first : first+int(call.Edits)]
		if slices.ContainsFunc(own, func(edit *pb.Edit) bool { return blocked[nameOf(edit)] }) {
			return true
		}
		said, failed := make([]string, len(own)), false
		for i := range own {
			o := u.outcome(first + i)
			said[i] = o.GetConflict().GetCode()
			failed = failed || hasFailed(o)
		}
		if failed {
			block(blocked, own, said)
		}
		first += len(own)
	}
	return false
}
