package store_test

import (
	"math/rand/v2"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestASnapshotThatWasSentBeforeARestartOutlivesItsReplacement(t *testing.T) {
	s := decidetest.New(t, 2, 32<<20)
	putLarge(s)
	compact := func() record.Version {
		s.SetHorizon(s.Replicas[0].Counters().Position)
		s.Check(s.Replicas[1].Store.Maintain(t.Context()))
		s.Check(s.Replicas[1].Flush())
		return view(s, 1).Group(1).Version
	}
	sent := compact()
	s.Crash(1)
	put(s, "a", "1")
	if latest, g := compact(), view(s, 1).Group(1); g.Snapshot(latest).Version != latest || g.Snapshot(sent) == nil || g.Snapshot(sent).Version != sent {
		t.Errorf("at version %d the snapshot is %+v", sent, g.Snapshot(sent))
	}
}

func putLarge(s *decidetest.Shard) {
	noise := make([]byte, 200<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	s.Edit(assets.Region, &pb.Edit{Type: assets.Type, Id: "large", Fields: []*pb.Field{{Name: "v", Kind: pb.Field_BYTES, Value: noise}}})
}

func TestAPurgeSparesOnlyWhatHoldsNoRemovedValue(t *testing.T) {
	set := func(op pb.Edit_Op, id, name, value string) *pb.Edit {
		return &pb.Edit{Op: op, Type: assets.Type, Id: id, Fields: []*pb.Field{{Name: name, Value: []byte(value)}}}
	}
	for name, edits := range map[string][]*pb.Edit{
		"spared":          {set(pb.Edit_PATCH, "large", "a", "1"), set(pb.Edit_PUT, "new", "a", "1"), set(pb.Edit_PATCH, "new", "b", "1")},
		"an old value":    {set(pb.Edit_PATCH, "large", "v", "1")},
		"a new value":     {set(pb.Edit_PATCH, "large", "a", "1"), set(pb.Edit_PATCH, "large", "a", "2")},
		"of a new record": {set(pb.Edit_PUT, "new", "a", "1"), set(pb.Edit_PUT, "new", "b", "1")},
		"a place":         {{Op: pb.Edit_PATCH, Type: assets.Type, Id: "large", Place: new("elsewhere")}},
		"a record":        {{Op: pb.Edit_DELETE, Type: assets.Type, Id: "large"}},
	} {
		s := decidetest.New(t, 1, 32<<20)
		putLarge(s)
		trim(t, s)
		table := view(s, 0)
		sent := table.Group(1).Snapshot(1)
		_, err := s.Replicas[0].Offer(table, table.Group(1), sent)
		s.Check(err)
		for _, e := range edits {
			s.Edit(assets.Region, e)
		}
		s.Check(s.Do(t.Context(), decide.Job{Decide: func(b *decide.Batch) error {
			b.Entry.Horizon = b.Entry.Position
			b.Entry.Purge()
			return nil
		}}))
		s.Check(s.Replicas[0].Store.Maintain(t.Context()))
		if kept := view(s, 0).Group(1).Snapshot(1); (kept != nil && kept.Sum == sent.Sum) != (name == "spared") {
			t.Errorf("%s: the snapshot is %+v", name, kept)
		}
	}
}
