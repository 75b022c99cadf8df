package decide_test

import (
	"fmt"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

func unwritable(t *testing.T, calls ...[]*pb.Edit) *pb.Submission {
	s := called(t, table.Region, calls...)
	s.Upload.Writer, s.Upload.Sequence, s.Upload.After, s.Unwritable = 1<<63, 2, new(pb.Upload_Predecessor), []string{table.Type}
	return s
}

// A tablet of 0.5.0 sends such calls again under other ids.
func TestAnUploadThatIsRefusedWholeListsNoCallThatIsOutOfTurn(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	upload := unwritable(t, call(create("a", "1")), call(edit(pb.Edit_ADD, "a", "1")), call(create("b", "1")))
	upload.Upload.Dependencies = &pb.Upload_Dependencies{Edits: []uint32{0}, Sequences: []uint64{1}, Indexes: []uint32{0}}
	s.Submit(upload)
	upload.Unwritable = nil
	if again := s.Submit(upload)[0]; fmt.Sprint(listed(s)) != "[forbidden b]" || again.Error == nil {
		t.Errorf("the office has %q, and a wider token gets %v", listed(s), again)
	}
}

func TestAnItemOfAnEarlierFormatIsToldWhatItRepeats(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	s.Submit(unwritable(t, call(create("a", "1")), call(create("b", "1"), edit(pb.Edit_ADD, "b", "1"))))
	item, err := s.Replicas[0].RefusedItem(2)
	s.Check(err)
	want := item.Edits[1].Repeats
	item.Edits[0].Repeats, item.Edits[1].Repeats = 0, 0
	s.Check(decide.NameEdits(s.Replicas[0].Shard, 2, item))
	if got := item.Edits[1].Repeats; got != want || want == 0 {
		t.Errorf("it repeats %x, not %x", got, want)
	}
}

func TestAListedUploadWithoutAPredecessorDoesNotApplyUnderAWiderToken(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	upload := unwritable(t, call(create("a", "1")))
	upload.Upload.After = nil
	s.Submit(upload)
	upload.Unwritable = nil
	if again := s.Submit(upload)[0]; again.Error == nil {
		t.Errorf("the office has %q, and it has applied too", listed(s))
	}
}

func TestAnAddThatTwoCopiesOfAnOldStoreListIsInDoubtTheSecondTime(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	add := func(id string) *pb.Edit { return edit(pb.Edit_ADD, id, "1") }
	send := func(sequence uint64, calls []*pb.Call, edits ...*pb.Edit) {
		upload, _, err := wire.SealUpload(table.Region, 0, edits, calls...)
		s.Check(err)
		upload.Writer, upload.Sequence = 1<<63, sequence
		s.Submit(&pb.Submission{Device: "tablet", Upload: upload, Unwritable: []string{table.Type}})
	}
	first, atOnce := &pb.Call{Edits: 1, TimeMs: firstCallMS}, &pb.Call{Edits: 1}
	handIn := func(id uint64) []*pb.Call { return []*pb.Call{{Edits: 1, TimeMs: firstCallMS, Id: id, HandedIn: true}} }
	send(1, []*pb.Call{first, atOnce}, add("a"), add("a"))
	send(2, []*pb.Call{first, atOnce, atOnce, {Edits: 1, TimeMs: 1}}, add("a"), add("a"), add("b"), add("a"))
	send(3, handIn(10), add("b"))
	send(4, handIn(20), add("c"))
	send(5, handIn(30), add("c"))
	send(6, []*pb.Call{first}, add("c"))
	var got string
	s.Check(s.Replicas[0].Refused(0, func(_ uint64, r *pb.Refused) error {
		got += r.Edits[0].Id + map[bool]string{true: "?"}[r.MayHaveApplied] + " "
		return nil
	}))
	if want := "a a a? a? b a b? c c c? "; got != want {
		t.Errorf("the office has %q, want %q", got, want)
	}
}
