package office

import (
	"context"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestAReplyKeepsNoMoreThanItIsChargedFor(t *testing.T) {
	line, err := Marshal(Feed{Changes: []FeedChange{{Update: Update{Content: Content{Bytes: map[string][]byte{"mask": make([]byte, 3<<20)}}}}}})
	if err != nil || cap(line) > len(line)*9/8 {
		t.Errorf("a reply of %d bytes keeps %d: %v", len(line), cap(line), err)
	}
}

func TestAReadOfALargeRecordIsChargedForIt(t *testing.T) {
	shard, table := decidetest.New(t, 1, 32<<20), record.Table{Region: "north", Type: "asset"}
	for id, size := range map[string]int{"small": 100, "large": 3 << 20} {
		shard.Edit(table.Region, &pb.Edit{Type: table.Type, Id: id, Fields: []*pb.Field{{Name: "mask", Kind: pb.Field_BYTES, Value: make([]byte, size)}}})
	}
	s := &Server{busy: newBudget(256 << 20)}
	s.record = func(_ context.Context, _ replica.ShardID, q recordQuery) (Record, error) {
		return recordOn(shard.Replicas[0].Shard, q)
	}
	read := func(id string) (Record, error) { // and never finish
		return s.readRecord(t.Context(), &request{release: func() {}}, 0, recordQuery{Table: table, ID: id, Small: true})
	}
	for range 4 {
		if found, err := read("large"); err != nil || len(found.Bytes["mask"]) != 3<<20 {
			t.Fatalf("the large record has %d bytes: %v", len(found.Bytes["mask"]), err)
		}
	}
	if _, err := read("large"); err == nil || wire.RefusalFor(err).Code != wire.CodeOverloaded {
		t.Errorf("a read past the budget gave %v", err)
	}
	if _, err := read("small"); err != nil {
		t.Errorf("a small record needed more of the budget: %v", err)
	}
}
