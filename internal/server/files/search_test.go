package files

import (
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestARecordThatHasComeBackIsFoundByTheHashOfItsID(t *testing.T) {
	s := decidetest.New(t, 1, 64<<20)
	s.Edit("north", &pb.Edit{Type: "orders", Id: "back"}, &pb.Edit{Type: "orders", Id: "gone"}, &pb.Edit{Type: "plans", Id: "gone"})
	s.Edit("north", &pb.Edit{Op: pb.Edit_DELETE, Type: "orders", Id: "gone"})
	uses := []*pb.FileUse{{Region: "north", Type: "orders", Id: decide.HashedID("back")}, {Region: "north", Type: "orders", Id: decide.HashedID("gone")}}
	s.Check(searchIDs(t.Context(), s.Replicas[0].Shard, uses))
	if uses[0].Id != "back" || !decide.IsHashedID(uses[1].Id) {
		t.Errorf("the search gave %v", uses)
	}
}
