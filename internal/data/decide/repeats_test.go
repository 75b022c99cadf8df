package decide_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// overwriting stores a value, and returns a numbered upload that replaces it unseen.
func overwriting(s *decidetest.Shard, old, replacement string) (*pb.Upload, uint64) {
	s.Edit(table.Region, edit(pb.Edit_PUT, "a", old))
	patch := edit(pb.Edit_PATCH, "a", replacement)
	patch.Fields[0].Seen = new(uint64(0))
	upload, sum := s.Seal(table.Region, patch)
	upload.Writer, upload.Sequence = 7, 1
	return upload, sum
}

func TestARepeatTellsABlindTokenNoMoreThanTheFirstReceipt(t *testing.T) {
	for _, guess := range []string{`"wrong"`, `"secret"`} {
		s := decidetest.New(t, 1, 32<<20)
		upload, sum := overwriting(s, `"secret"`, guess)
		first := s.Submit(&pb.Submission{Device: "meter", Upload: upload, Unreadable: upload.Types})[0]

		untyped := proto.CloneOf(upload)
		untyped.Types = nil
		other, _ := s.Seal(table.Region, &pb.Edit{Type: "readable", Id: "a"})
		other.Writer, other.Sequence, other.OriginalSum = 7, 1, sum
		for what, repeat := range map[string]*pb.Upload{"without types": untyped, "with other content": other} {
			if again := s.Submit(&pb.Submission{Device: "meter", Upload: repeat})[0]; !proto.Equal(again, first) {
				t.Errorf("a guess of %s got %v, and %s %v", guess, first, what, again)
			}
		}
	}
}

func TestATokenThatHasBecomeBlindGetsNoValueByRepeating(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	upload, _ := overwriting(s, `"secret"`, `"new"`)
	if first := s.Submit(&pb.Submission{Device: "meter", Upload: upload})[0]; len(first.Outcomes) != 1 {
		t.Fatalf("got %v", first)
	}
	upload.Types = nil
	if again := s.Submit(&pb.Submission{Device: "meter", Upload: upload})[0]; again.Error != nil || len(again.Outcomes) > 0 {
		t.Errorf("got %v", again)
	}
}

func TestOneCallAnswersOnlyAFewRepeatsWithLargeConflicts(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	upload, _ := overwriting(s, `"`+strings.Repeat("x", 3<<20)+`"`, "1")
	submission := &pb.Submission{Device: "tablet", Upload: upload}
	s.Submit(submission)
	var repeats []*decide.Upload
	for range 20 {
		repeats = append(repeats, decide.Decode(submission))
	}
	receipts, err := s.Decider.Commit(t.Context(), repeats, (*decide.Batch).Upload)
	s.Check(err)
	if size := proto.Size(&pb.UploadReply{Receipts: receipts}); size < 3<<20 || size > 12<<20 {
		t.Errorf("%d receipts hold %d bytes", len(receipts), size)
	}
}
