package decide_test

import (
	"fmt"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// askToMove begins a move of the record a, and ends it with the target's rejection, which may be nil.
func askToMove(t *testing.T, s *decidetest.Shard, e *pb.Edit, rejection *pb.Error) (m *pb.Move, first, again *pb.Receipt) {
	e.Op, e.Type, e.Id, e.MovedTo = pb.Edit_MOVE, table.Type, "a", "south"
	submission := called(t, table.Region, call(e))
	submission.Upload.Sequence = 1
	s.Submit(submission)
	moves, err := s.Replicas[0].Moves()
	s.Check(err)
	s.Check(s.Do(t.Context(), decide.Job{Decide: func(b *decide.Batch) (err error) {
		first, err = b.EndMove(moves[0], &pb.Verdict{Rejection: rejection})
		return err
	}}))
	return moves[0], first, s.Submit(submission)[0]
}

func TestAMoveKeepsARivalsPlace(t *testing.T) {
	for _, c := range []struct {
		seen              string
		serverWins        bool
		place, code, lost string
	}{{"rival", false, "mine", "", ""}, {"old", false, "mine", "overwrote", "rival"}, {"old", true, "rival", "kept_server", "mine"}} {
		s := decidetest.New(t, 1, 32<<20)
		s.Leader.KeepServer = func(record.Table) record.KeepServer { return func(string) bool { return c.serverWins } }
		s.Edit(table.Region, &pb.Edit{Op: pb.Edit_PUT, Type: table.Type, Id: "a", Place: new("rival")})
		m, first, again := askToMove(t, s, &pb.Edit{Place: new("mine"), SeenPlace: &c.seen}, nil)
		for _, receipt := range []*pb.Receipt{first, again} {
			met := append(receipt.Outcomes, nil)[0].GetConflict()
			if m.Place != c.place || met.GetCode() != c.code || met.GetLostPlace() != c.lost || fmt.Sprint(openConflicts(s)) != "["+c.code+"]" {
				t.Errorf("%+v: it goes to %q, with %v and the conflicts %q", c, m.Place, receipt, openConflicts(s))
			}
		}
	}
}

func TestARefusedMoveIsListedAsItWasAsked(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	s.Edit(table.Region, edit(pb.Edit_PUT, "a", "1"))
	askToMove(t, s, requiring(&pb.Edit{}, "1"), &pb.Error{Code: record.CodeRule})
	item, err := s.Replicas[0].RefusedItem(1)
	s.Check(err)
	if e := item.Edits[0]; len(e.Require) != 1 || e.Place != nil {
		t.Errorf("the office sees %v", e)
	}
}
