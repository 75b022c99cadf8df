package device

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// An edit claims to have seen what the earlier edits of its record leave. If one of those fails, the claim is false, and would meet
// a conflict with nobody. The server sees through a failed patch of the same upload. Behind any other edit, and for a delete, whose
// claim is on the whole record, the call waits for the receipt, so that the store can restate it.

// unsure is what the calls so far in an upload have done to a record, and may fail to do.
type unsure struct {
	replaced bool
	computed map[string]bool // the fields that they add or append to
}

func (u *unsure) claimedBy(e *pb.Edit) bool {
	switch {
	case u == nil:
		return false
	case e.Op == pb.Edit_PATCH:
		return u.replaced || slices.ContainsFunc(e.Fields, func(f *pb.Field) bool { return f.Seen != nil && u.computed[f.Name] })
	}
	return e.Op == pb.Edit_DELETE && e.GetSeenHash() != 0
}

func (u *unsure) note(e *pb.Edit) {
	// Without a put whose writer saw no record, that writer has seen nothing, and there is no claim to restate.
	u.replaced = u.replaced || e.Op == pb.Edit_PUT && e.SeenPlace != nil
	if e.Op == pb.Edit_ADD || e.Op == pb.Edit_APPEND {
		for _, f := range e.Fields {
			u.computed[f.Name] = true
		}
	}
}

// premature returns the numbers of those among an upload's edits that have to wait.
func premature(upload []Queued) (numbers []int64) {
	records, noted := map[[2]string]*unsure{}, 0
	for i, q := range upload {
		for ; noted < i && upload[noted].Call != q.Call; noted++ {
			// If a premise fails, so do the later calls to its record.
			if e := upload[noted].Edit; !record.IsPremise(e) {
				id := [2]string{e.Type, e.Id}
				if records[id] == nil {
					records[id] = &unsure{computed: map[string]bool{}}
				}
				records[id].note(e)
			}
		}
		if records[[2]string{q.Edit.Type, q.Edit.Id}].claimedBy(q.Edit) {
			numbers = append(numbers, q.ID)
		}
	}
	return numbers
}
