package device

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// An edit claims to have seen what the earlier edits of its record leave. If one of those fails, the claim is false, and would meet
// a conflict with nobody. The server sees through a failed patch of the same upload. Behind any other edit, for a delete, whose
// claim is on the whole record, and for the claim that a field exists, the call waits for the receipt, so that the store can restate it.
// It also waits behind a premise that is sent as a plain patch, since the server would not fail it along with that.

// unsure is what the calls so far in an upload have done to a record, and may fail to do.
type unsure struct {
	premise  bool // one that only the store knows of
	replaced bool
	computed map[string]bool // the fields that they add or append to
	made     map[string]bool // those that they set where their writer saw none
}

func (u *unsure) claimedBy(e *pb.Edit) bool {
	switch e.Op {
	case pb.Edit_PATCH:
		return u.replaced || slices.ContainsFunc(e.Fields, func(f *pb.Field) bool { return f.Seen != nil && u.computed[f.Name] })
	case pb.Edit_ADD, pb.Edit_APPEND:
		return slices.ContainsFunc(e.Fields, func(f *pb.Field) bool { return f.Existed && (u.replaced || u.made[f.Name]) })
	default:
		return e.Op == pb.Edit_DELETE && e.GetSeenHash() != 0
	}
}

func (u *unsure) note(q Queued) {
	u.premise, u.replaced = u.premise || q.Decides, u.replaced || q.Overwrites
	u.noteComputed(q.Edit)
	for _, f := range q.Edit.Fields {
		if q.Edit.Op != pb.Edit_PUT && record.SawNoField(q.Edit, f) {
			u.made[f.Name] = true
		}
	}
}

func (u *unsure) noteComputed(e *pb.Edit) {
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
					records[id] = &unsure{computed: map[string]bool{}, made: map[string]bool{}}
				}
				records[id].note(upload[noted])
			}
		}
		if u := records[[2]string{q.Edit.Type, q.Edit.Id}]; u != nil {
			if u.premise || u.claimedBy(q.Edit) {
				numbers = append(numbers, q.ID)
			}
			u.noteComputed(q.Edit) // the rest of its call may claim a sum that starts from an earlier call's value
		}
	}
	return numbers
}
