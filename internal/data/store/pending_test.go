package store_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/bubble"
	"github.com/grouplog/grouplog/proto/pb"
)

// retaining is a follower that has just started, with a replaced snapshot of about 100 kB in each of some tables.
type retaining struct {
	*decidetest.Shard
	tables []record.Table
}

func newRetaining(t *testing.T, tables int) retaining {
	s, noise := retaining{Shard: decidetest.New(t, 2, 32<<20)}, rand.NewChaCha8([32]byte{})
	for i := range tables {
		s.tables = append(s.tables, record.Table{Region: assets.Region, Type: fmt.Sprint("type", i)})
	}
	for round, size := range []int{100 << 10, 1} {
		for _, table := range s.tables {
			value := make([]byte, size)
			_, _ = noise.Read(value)
			s.Edit(table.Region, &pb.Edit{Type: table.Type, Id: "a", Fields: []*pb.Field{{Name: "v", Kind: pb.Field_BYTES, Value: value}}})
		}
		s.SetHorizon(s.Replicas[0].Counters().Position)
		s.Check(s.Replicas[1].Store.Maintain(t.Context()))
		if round == 0 {
			s.Check(s.Replicas[1].Flush())
			s.Crash(1)
		}
	}
	return s
}

// want maintains the follower, and checks how many tables still have their replaced snapshot.
func (s retaining) want(t *testing.T, want int) {
	t.Helper()
	s.Check(s.Replicas[1].Store.Maintain(t.Context()))
	kept := 0
	for _, name := range s.tables {
		table, _, err := s.Replicas[1].Table(name)
		s.Check(err)
		if table.Group(1).Snapshot(1) != nil {
			kept++
		}
	}
	if kept != want {
		t.Fatalf("%d replaced snapshots are kept, want %d", kept, want)
	}
}

func TestAReplacedSnapshotIsLeftAloneUntilItExpires(t *testing.T) {
	bubble.Alone(t, func(t *testing.T) {
		s := newRetaining(t, 8)
		s.want(t, 8)
		before := s.Replicas[1].Store.PendingVisits()
		for range 9 {
			time.Sleep(time.Minute)
			s.want(t, 8)
		}
		if visits := s.Replicas[1].Store.PendingVisits() - before; visits > 0 {
			t.Errorf("%d visits came before anything was due", visits)
		}
		s.Replicas[1].NoteServed(s.tables[3], 1)
		time.Sleep(2 * time.Minute)
		s.want(t, 1)
		time.Sleep(9 * time.Minute)
		s.want(t, 0)
	})
}

func TestReplacedSnapshotsYieldToTheLimits(t *testing.T) {
	bubble.Alone(t, func(t *testing.T) {
		s := newRetaining(t, 8)
		s.want(t, 8)
		s.Replicas[1].Store.SetLimits(store.Limits{ShardLogBytes: 900 << 10})
		s.want(t, 8)
		for range 5 { // each of them keeps its group's log, while the shard's grows
			putLarge(s.Shard)
			s.Edit(assets.Region, &pb.Edit{Op: pb.Edit_DELETE, Type: assets.Type, Id: "large"})
		}
		s.want(t, 0)

		s = newRetaining(t, 8)
		s.Replicas[1].Store.SetLimits(store.Limits{ShardLogBytes: math.MaxUint64, ErasePeriod: 4 * time.Minute})
		s.want(t, 8)
		time.Sleep(2 * time.Minute)
		s.want(t, 0)
	})
}

func TestTheReplacedSnapshotThatWasSentLastIsTheLastToGo(t *testing.T) {
	bubble.Alone(t, func(t *testing.T) {
		s := newRetaining(t, 8)
		time.Sleep(time.Minute)
		s.Replicas[1].NoteServed(s.tables[7], 1)
		s.Replicas[1].Store.SetLimits(store.Limits{ShardLogBytes: 150 << 10})
		s.want(t, 1)
		s.tables = s.tables[7:]
		s.want(t, 1)
	})
}
