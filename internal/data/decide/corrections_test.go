package decide_test

import (
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestAFailedPatchIsRememberedAcrossEntries(t *testing.T) {
	s := decidetest.New(t, 2, 64<<20)
	s.Edit(table.Region, large("big", 3<<20), edit(pb.Edit_PUT, "a", "1"))
	patch := func(seen, value string) *pb.Edit {
		e := edit(pb.Edit_PATCH, "a", value)
		e.Fields[0].Seen = new(record.Field{Value: []byte(seen)}.Fingerprint())
		return e
	}
	calls := [][]*pb.Edit{call(patch("1", "2"), edit(pb.Edit_ADD, "gone", "1"))}
	for range 12 {
		calls = append(calls, call(edit(pb.Edit_ADD, "big", "1"), edit(pb.Edit_ADD, "big", "0")))
	}
	submission := called(t, table.Region, append(calls, call(patch("2", "3")))...)
	submission.Upload.Sequence = 1
	receipt, entries := s.Submit(submission)[0], 1
	for ; receipt.Error.GetCode() == wire.CodeUnavailable && entries < 20; entries++ {
		s.Elect(1)
		receipt = s.Submit(submission)[0]
	}
	if got := outcomes(receipt); entries < 2 || got != "0 aborted, 1 deleted" || value(s, "a") != "3" {
		t.Errorf("after %d entries: %s, and the value is %s", entries, got, value(s, "a"))
	}
}
