package decide_test

import (
	"errors"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// The move that an arrival finds in its way may have begun in the same batch, so it counts only once that has committed.
func TestAnArrivalAwaitsNoMoveAfterAFailedCommit(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	s.Edit(table.Region, edit(pb.Edit_PUT, "a", "1"))
	s.Submit(called(t, table.Region, call(&pb.Edit{Op: pb.Edit_MOVE, Type: table.Type, Id: "a", MovedTo: "south"})))
	arrival := &pb.Arrival{Key: []byte(record.MakeKey("", "a")), Move: &pb.Move{
		Position: 100, Type: table.Type, Id: "a", Target: table.Region, Submission: &pb.Submission{Upload: &pb.Upload{Region: "west"}},
	}}
	if _, awaits, err := s.Arrive(t.Context(), arrival, decide.Trail{}); awaits == nil {
		t.Fatalf("the arrival does not wait: %v", err)
	}
	lost := errors.New("the shard has another leader")
	deposed := s.Leader.Decider(s.Replicas[0].Shard, func([]byte) (bool, error) { return false, lost })
	if _, awaits, err := deposed.Arrive(t.Context(), arrival, decide.Trail{}); awaits != nil || !errors.Is(err, lost) {
		t.Errorf("it awaits %v after %v", awaits, err)
	}
}
