package decide_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestEveryWayOfRemovingAReferenceIsNoted(t *testing.T) {
	s := decidetest.New(t, 2, 64<<20)
	removed, kept := strings.Repeat("a", 64), strings.Repeat("b", 64)
	set := func(id, field, value string) *pb.Edit {
		return &pb.Edit{Op: pb.Edit_PATCH, Type: table.Type, Id: id, Fields: []*pb.Field{{Name: field, Value: []byte(value)}}}
	}
	for id, calls := range map[string][][]*pb.Edit{
		"deleted": {call(&pb.Edit{Op: pb.Edit_DELETE, Type: table.Type, Id: "deleted"})},
		"patched": {call(set("patched", "photo", "null"))},
		"series":  {call(set("series", "n", "1")), call(set("series", "photo", "null")), call(set("series", "n", "2"))},
	} {
		s.Edit(table.Region, large(id, 100_000), set(id, "photo", fmt.Sprintf(`{"$file":%q}`, removed)), set(id, "plan", fmt.Sprintf(`{"$file":%q}`, kept)))
		if got := outcomes(s.Commit(called(t, table.Region, calls...))); got != "" {
			t.Fatalf("%s: %s", id, got)
		}
		for hash, want := range map[string]bool{removed: true, kept: id == "deleted"} {
			ms, err := decide.LastDropped(s.Replicas[1].Shard, &pb.FileUse{Hash: hash, Region: table.Region, Type: table.Type, Id: id})
			if err != nil || (ms != 0) != want {
				t.Errorf("%s: file %.1s was dropped at %d: %v", id, hash, ms, err)
			}
		}
	}
}
