package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

var assets = record.Table{Region: "north", Type: "asset"}

func put(s *decidetest.Shard, place, id string) {
	s.Edit(assets.Region, &pb.Edit{Type: assets.Type, Id: id, Place: &place})
}

func view(s *decidetest.Shard, replica int) *store.Table {
	table, _, err := s.Replicas[replica].Table(assets)
	s.Check(err)
	return table
}

func trim(t *testing.T, s *decidetest.Shard) {
	s.SetHorizon(s.Replicas[0].Counters().Position)
	s.Check(s.Replicas[0].Store.Maintain(t.Context()))
}

// A group that is merged and split again has a descendant outside its own range, which is built through it.
func TestATrimKeepsTheLogThatADescendantIsStillBuiltFrom(t *testing.T) {
	s, boundary := decidetest.New(t, 1, 1<<20), []record.Key{"m"}
	replica := s.Replicas[0]
	put(s, "a", "1")
	put(s, "z", "2")
	trim(t, s)
	s.Regroup(assets, boundary, nil)
	put(s, "a", "3")
	s.Regroup(assets, nil, boundary)
	s.Regroup(assets, boundary, nil)
	s.SetHorizon(replica.Counters().Position)
	s.Check(replica.TrimAlone(t.Context()))
	runtime.GC() // a closed group's log is shared for as long as it is in memory

	table := view(s, 0)
	for _, g := range table.Live(record.Range{}) {
		if _, err := replica.Compact(table, g, g.Version, 0); err != nil {
			t.Fatalf("group %d cannot be compacted: %v", g.ID, err)
		}
	}
	s.Check(replica.Store.Maintain(t.Context()))
	table = view(s, 0)
	g := table.Group(2)
	if _, err := replica.Log(table, g, g.Start, g.Version, 1<<20); !errors.Is(err, store.ErrGone) {
		t.Errorf("once nothing needs it, reading the trimmed log gives %v", err)
	}
}

func TestAGroupThatClosesWhileItIsMaintainedStillLosesItsSnapshot(t *testing.T) {
	s := decidetest.New(t, 1, 1<<20)
	replica := s.Replicas[0]
	put(s, "a", "1")
	trim(t, s)
	table := view(s, 0)
	_, err := replica.Offer(table, table.Group(1), table.Group(1).Snapshot(1))
	s.Check(err)
	put(s, "z", "2")
	trim(t, s)

	s.Check(replica.DropReplaced(store.GroupKey{Table: assets, Group: 1}, func() { s.Regroup(assets, []record.Key{"m"}, nil) }))
	s.Edit(assets.Region, &pb.Edit{Type: assets.Type, Id: "1", Op: pb.Edit_DELETE})
	trim(t, s)
	s.Check(replica.Store.Erase(t.Context()))
	if closed := view(s, 0).Group(1); closed.Snapshot(closed.Version) != nil {
		t.Error("the closed group's snapshot stays, with the deleted record")
	}
}

// A device names the version of the snapshot that it has begun.
func TestACompactionPastItsReadersViewIsRefused(t *testing.T) {
	s := decidetest.New(t, 1, 1<<20)
	put(s, "a", "1")
	stale := view(s, 0)
	put(s, "a", "2")
	if _, err := s.Replicas[0].Compact(stale, stale.Group(1), 2, 0); !errors.Is(err, store.ErrGone) {
		t.Errorf("the compaction gave %v", err)
	}
}

// Replicas cut their logs into pages at different versions, and a reader's view may be older than a Raft snapshot.
func TestAReadersLogIsRightOrGoneAfterARaftSnapshot(t *testing.T) {
	s := decidetest.New(t, 2, 32<<20)
	source, follower := s.Replicas[0], s.Replicas[1]
	for version := 1; version <= 4; version++ {
		put(s, "a", fmt.Sprint(version))
		if version == 1 || version == 4 {
			s.Check(source.Flush())
		}
		if version%2 == 0 {
			s.Check(follower.Flush())
		}
		if table := view(s, 1); version == 2 {
			_, err := follower.Log(table, table.Group(1), 0, 2, 1<<20) // so that it is cached
			s.Check(err)
		}
	}
	stale := view(s, 1)
	snapshot, err := source.RaftSnapshot()
	s.Check(err)
	var sent bytes.Buffer
	_, err = snapshot.WriteTo(&sent)
	s.Check(errors.Join(err, snapshot.Close()))
	s.Check(follower.Restore(snapshot.Index(), &sent))

	ids := ""
	err = follower.Versions(stale, stale.Group(1), 0, 4, func(updates []record.Update) error {
		ids += updates[0].ID
		return nil
	})
	if ids != "1234" && !errors.Is(err, store.ErrGone) {
		t.Errorf("the log has the records %s, and the error %v", ids, err)
	}
}

func TestAReplicaNamesEveryChangedTableOrSaysThatItCannot(t *testing.T) {
	s := decidetest.New(t, 1, 1<<20)
	var indexes []uint64
	const writes = 1100
	for i := range writes {
		indexes = append(indexes, s.Replicas[0].Applied())
		put(s, "a", fmt.Sprint(i))
	}
	for i, index := range indexes {
		if changed, _ := s.Replicas[0].ChangedSince(index); changed.Unknown && i > writes-500 || !changed.Unknown && len(changed.Tables) < writes-i {
			t.Fatalf("since write %d it names %d changes; unknown: %v", i, len(changed.Tables), changed.Unknown)
		}
	}
	if changed, _ := s.Replicas[0].ChangedSince(s.Replicas[0].Applied() + 1); !changed.Unknown {
		t.Error("it vouches for entries that it lacks")
	}
}

func TestAWatcherHearsThatItsReplicaHasGone(t *testing.T) {
	s := decidetest.New(t, 1, 1<<20)
	put(s, "a", "1")
	_, next := s.Replicas[0].ChangedSince(0)
	s.Check(s.Replicas[0].Destroy())
	select {
	case <-next:
	default:
		t.Error("it was not woken")
	}
}
