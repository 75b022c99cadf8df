package decide_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// toldOf returns what a token that may not read is told of a call, if record a holds this value. The call's last edit always fails.
func toldOf(t *testing.T, value string, prepare []*pb.Edit, edits ...*pb.Edit) string {
	s := decidetest.New(t, 1, 64<<20)
	s.Edit(table.Region, edit(pb.Edit_PUT, "a", value))
	for _, e := range prepare {
		s.Edit(table.Region, e)
	}
	edits = append(edits, edit(pb.Edit_PATCH, "absent", "1"))
	upload, _, err := wire.SealUpload(table.Region, 0, edits, &pb.Call{Edits: uint32(len(edits))})
	s.Check(err)
	var told []string
	for _, o := range s.Submit(&pb.Submission{Device: "meter", Upload: upload, Unreadable: upload.Types})[0].Outcomes {
		told = append(told, fmt.Sprint(o.Edit, o.More, o.Rejection.GetMessage(), o.Conflict.GetCode()))
	}
	return strings.Join(told, "; ")
}

func padding(op pb.Edit_Op, id string, size int) *pb.Edit {
	return &pb.Edit{Op: op, Type: table.Type, Id: id, Fields: []*pb.Field{{Name: "pad", Kind: pb.Field_BYTES, Value: make([]byte, size)}}}
}

func TestNoLimitLetsABlindTokenTestAGuess(t *testing.T) {
	alike := func(what string, prepare []*pb.Edit, edits ...*pb.Edit) {
		t.Helper()
		if right, wrong := toldOf(t, "52000", prepare, edits...), toldOf(t, "73914", prepare, edits...); right != wrong {
			t.Errorf("%s: a right guess is told %q, and a wrong one %q", what, right, wrong)
		}
	}
	for short := 8; short <= 20; short += 3 {
		alike("a record's size", nil, edit(pb.Edit_ADD, "a", "-52000"), padding(pb.Edit_PATCH, "a", record.MaxSize-short))
	}
	alike("a number's digits", nil, edit(pb.Edit_ADD, "a", strings.Repeat("9", 395)+"47999"), edit(pb.Edit_ADD, "a", "0"))

	// A patch that changed nothing would leave the call under its limit, and one that did would take it over.
	large := []*pb.Edit{padding(pb.Edit_PATCH, "a", 3<<20)}
	var call []*pb.Edit
	for i := range 7 {
		large = append(large, padding(pb.Edit_PUT, fmt.Sprint(i), 3<<20+200<<10))
		call = append(call, edit(pb.Edit_PATCH, fmt.Sprint(i), "1"))
	}
	alike("a call's effects", large, append(call, edit(pb.Edit_PATCH, "a", "52000"))...)
}
