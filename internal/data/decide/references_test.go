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

func TestDroppingARefusedEditIsNoted(t *testing.T) {
	s, hash := decidetest.New(t, 1, 64<<20), strings.Repeat("a", 64)
	forbidden := called(t, table.Region, call(&pb.Edit{Type: table.Type, Id: "1", Fields: []*pb.Field{{Name: "photo", Value: fmt.Appendf(nil, `{"$file":%q}`, hash)}}}))
	forbidden.Unwritable = forbidden.Upload.Types
	s.Commit(forbidden)
	s.Check(s.Do(t.Context(), decide.Job{Alone: true, Decide: func(b *decide.Batch) error { return b.Shard.Refused(0, b.DropRefused) }}))
	if ms, err := decide.LastDropped(s.Replicas[0].Shard, &pb.FileUse{Hash: hash, Region: table.Region, Type: table.Type, Id: "1"}); ms == 0 {
		t.Errorf("whoever reviewed the edit could not name its file again: %v, with %q listed", err, listed(s))
	}
}

func TestAnImportedReferenceIsNotedUnderBothSpellingsOfItsID(t *testing.T) {
	photo := &pb.Field{Name: "photo", Value: fmt.Appendf(nil, `{"$file":%q}`, strings.Repeat("a", 64))}
	row := &pb.Edit{Type: table.Type, Id: "e\u0301", Fields: []*pb.Field{photo}, Import: &pb.Import{ComposedId: "\u00e9"}}
	ids := map[string]bool{}
	for _, use := range decide.Decode(called(t, table.Region, call(row))).Files() {
		ids[use.Id] = true
	}
	if !ids[row.Id] || !ids[row.Import.ComposedId] {
		t.Errorf("it is noted under %+v", ids)
	}
}
