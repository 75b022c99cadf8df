package decide_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// arrive has a move from the west bring a record whose n is 1.
func arrive(t *testing.T, s *decidetest.Shard, id string) {
	move := &pb.Move{Position: 100, Type: table.Type, Id: id, Target: table.Region, Submission: &pb.Submission{Upload: &pb.Upload{Region: "west"}}}
	body := record.MakeBody(edit(pb.Edit_PUT, id, "1").Fields)
	_, _, err := s.Arrive(t.Context(), &pb.Arrival{Move: move, Key: []byte(record.MakeKey("", id)), Body: body}, decide.Trail{})
	s.Check(err)
}

func behind(s *pb.Submission, edits ...uint32) *pb.Submission {
	s.Upload.Behind = edits
	return s
}

func TestACallThatIsBehindWaitsOnlyOnARecordThatHasArrived(t *testing.T) {
	s := decidetest.New(t, 2, 32<<20)
	add := func(id string) *pb.Edit { return edit(pb.Edit_ADD, id, "1") }
	s.Edit(table.Region, edit(pb.Edit_PUT, "native", "1"), edit(pb.Edit_PUT, "stock", "1"), edit(pb.Edit_PUT, "other", "1"))
	arrive(t, s, "moved")
	arrive(t, s, "again")
	s.Edit(table.Region, &pb.Edit{Op: pb.Edit_DELETE, Type: table.Type, Id: "again"})
	s.Edit(table.Region, edit(pb.Edit_PUT, "again", "1"))

	got := outcomes(s.Submit(behind(called(t, table.Region,
		call(add("moved")), call(add("native"), add("again")), call(add("stock"), requiring(add("moved"), "2"), create("new", "1")),
		call(add("new"), add("native")), call(add("native")), call(add("other")),
	), 1, 2, 4))[0])
	const want = "3 out_of_turn, 4 out_of_turn, 5 out_of_turn, 6 out_of_turn, 7 out_of_turn, 8 out_of_turn"
	if left := values(s, "moved", "native", "again", "stock", "new", "other"); got != want || left != "moved=2 native=2 again=2 stock=1 new= other=2" || listed(s) != nil {
		t.Errorf("got %s, with %s and the list %q", got, left, listed(s))
	}

	s.Leader.ArrivalsNoted = func() bool { return false }
	if got := outcomes(s.Submit(behind(called(t, table.Region, call(add("native"))), 0))[0]); got != "0 out_of_turn" {
		t.Errorf("before the moves of earlier releases are known, got %q", got)
	}
	for _, edits := range [][]uint32{{2}, {1, 0}} {
		if got := outcomes(s.Submit(behind(called(t, table.Region, call(add("other"), add("other"))), edits...))[0]); got != wire.CodeMalformed {
			t.Errorf("behind %v got %q", edits, got)
		}
	}
}

func TestWhatFailedInAnEarlierEntryStillCounts(t *testing.T) {
	s := decidetest.New(t, 1, 64<<20)
	s.Edit(table.Region, edit(pb.Edit_PUT, "stock", "1"), edit(pb.Edit_PUT, "filler", "0"))
	arrive(t, s, "moved")
	redirect(t, s, "gone", "south")
	const fill = 20_000
	entries := countEntries(s)
	got := outcomes(s.Commit(behind(called(t, table.Region, slices.Concat(
		[][]*pb.Edit{call(edit(pb.Edit_ADD, "moved", "1"), edit(pb.Edit_ADD, "stock", "1")), call(edit(pb.Edit_ADD, "gone", "1"), create("sheet", "1"))},
		slices.Repeat([][]*pb.Edit{call(edit(pb.Edit_ADD, "filler", "1"))}, fill),
		[][]*pb.Edit{call(edit(pb.Edit_ADD, "stock", "1")), call(edit(pb.Edit_ADD, "sheet", "1"))},
	)...), 0)))
	want := fmt.Sprintf("0 out_of_turn, 1 out_of_turn, 2 moved south, 3 aborted, %d out_of_turn, %d aborted", fill+4, fill+5)
	if list := strings.Join(listed(s), "; "); got != want || list != "moved gone sheet; moved sheet" || entries() < 2 {
		t.Errorf("in %d entries got %s, and the list %s", entries(), got, list)
	}
}
