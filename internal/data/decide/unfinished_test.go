package decide_test

import (
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A backup may hold the first entries of an upload, from which its writer has since taken the calls that failed.
func TestAnUnfinishedUploadGoesOnWithoutTheEditsThatItHasLost(t *testing.T) {
	s := decidetest.New(t, 1, 64<<20)
	s.Edit(table.Region, large("big", 3<<20), edit(pb.Edit_PUT, "taken", "0"))
	upload := func(first, last *pb.Edit) *pb.Submission {
		calls := [][]*pb.Edit{call(first)}
		for range 11 {
			calls = append(calls, call(edit(pb.Edit_ADD, "big", "1"), edit(pb.Edit_ADD, "big", "0")))
		}
		submission := called(t, table.Region, append(calls, call(edit(pb.Edit_ADD, "big", "1"), last))...)
		submission.Upload.Sequence = 1
		return submission
	}
	skip := &pb.Edit{Op: pb.Edit_SKIP}
	original, shorter := upload(create("taken", "1"), edit(pb.Edit_ADD, "big", "0")), upload(skip, skip)
	list, err := wire.DecodeUploadWithin(original.Upload, func(int) bool { return true })
	s.Check(err)
	probe, _ := s.Seal(table.Region)
	probe.Sequence, probe.OriginalSum, shorter.Upload.OriginalSum = 1, list.Sum, list.Sum

	receipt := s.Submit(original)[0]
	for entries := 0; receipt.Error.GetCode() == wire.CodeUnavailable && entries < 20; entries++ {
		if got := outcomes(s.Submit(&pb.Submission{Device: "tablet", Upload: probe})[0]); got != wire.CodeSequenceReused {
			t.Fatalf("a probe got %q", got)
		}
		receipt = s.Submit(shorter)[0]
	}
	if got := outcomes(receipt); got != "0 precondition_failed" || value(s, "big") != "12" {
		t.Fatalf("got %s, and a sum of %s", got, value(s, "big"))
	}
}
