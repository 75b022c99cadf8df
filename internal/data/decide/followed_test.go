package decide_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

func addFromWest(id string) *pb.Edit {
	e := edit(pb.Edit_ADD, id, "1")
	e.Followed = &pb.Followed{Origin: "west", From: "west", Position: 100}
	return e
}

// commitAstray commits calls whose leader has found that the trail of the record "lost" does not lead here. Then meanwhile happens.
func commitAstray(t *testing.T, s *decidetest.Shard, meanwhile func(), calls ...[]*pb.Edit) string {
	u := decide.Decode(called(t, table.Region, calls...))
	receipts, err := s.CommitAfter(t.Context(), []*decide.Upload{u}, (*decide.Batch).Upload, func() error {
		u.SendBack(record.Table{Region: "west", Type: table.Type}, []string{"lost"})
		meanwhile()
		return nil
	})
	s.Check(err)
	return outcomes(receipts[0])
}

func TestAnEditIsNotSentBackIfItsRecordMovesOnAsItsTrailIsRead(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	if got := commitAstray(t, s, func() { redirect(t, s, "lost", "south") }, call(addFromWest("lost"))); got != "0 moved south" {
		t.Errorf("got %q", got)
	}
}

func TestEditsGoBackBehindTheCallThatIsSentBack(t *testing.T) {
	s := decidetest.New(t, 1, 64<<20)
	s.Edit(table.Region, edit(pb.Edit_PUT, "filler", "0"))
	arrive(t, s, "lost")
	arrive(t, s, "beside")
	const fill = 20_000 // so that the last call is in a later entry
	got := commitAstray(t, s, func() {}, slices.Concat(
		[][]*pb.Edit{call(addFromWest("beside")), call(addFromWest("lost"), addFromWest("beside")), call(addFromWest("beside"))},
		slices.Repeat([][]*pb.Edit{call(edit(pb.Edit_ADD, "filler", "1"))}, fill),
		[][]*pb.Edit{call(addFromWest("beside"))},
	)...)
	want := fmt.Sprintf("1 moved west, 2 moved west, 3 moved west, %d moved west", fill+4)
	if left := values(s, "lost", "beside"); got != want || left != "lost=1 beside=2" {
		t.Errorf("got %s, with %s", got, left)
	}
}
