package wire

import (
	"testing"

	"github.com/grouplog/grouplog/proto/pb"
)

// Two copies of a store can edit one record in one millisecond, and neither may take the other's edit for its own.
func TestAnAddsMarkTellsItFromOthersOfTheSameMoment(t *testing.T) {
	mark := func(op pb.Edit_Op, name, value string, seen uint64) uint64 {
		return AddMark(&pb.Edit{Op: op, Type: "job", Id: "7", Fields: []*pb.Field{{Name: name, Value: []byte(value), Seen: &seen}}}, 1000)
	}
	own := mark(pb.Edit_ADD, "count", "1", 1)
	for i, other := range []uint64{mark(pb.Edit_APPEND, "count", "1", 1), mark(pb.Edit_ADD, "hours", "1", 1), mark(pb.Edit_ADD, "count", "2", 1)} {
		if other == own {
			t.Errorf("edit %d has the add's mark", i)
		}
	}
	if mark(pb.Edit_ADD, "count", "1", 2) != own {
		t.Error("the mark depends on what its author saw, which copies may draft differently")
	}
}
