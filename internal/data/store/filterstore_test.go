package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/store"
)

// place writes only the ids' places, in one entry.
func place(t testing.TB, s *decidetest.Shard, ids []string) []string {
	s.Check(s.Do(t.Context(), decide.Job{Decide: func(b *decide.Batch) error {
		for _, id := range ids {
			b.Entry.SetLocation(assets, id, store.Location{Exists: true})
		}
		return nil
	}}))
	return ids
}

// copyShard sends the leader's Raft snapshot to a replica.
func copyShard(from *decidetest.Shard, to decidetest.Replica) {
	var sent bytes.Buffer
	snapshot, err := from.Replicas[0].RaftSnapshot()
	from.Check(err)
	_, err = snapshot.WriteTo(&sent)
	from.Check(errors.Join(err, snapshot.Close(), to.Restore(0, &sent)))
}

func wantPassing(t *testing.T, r decidetest.Replica, ids []string) {
	t.Helper()
	if i := slices.IndexFunc(ids, func(id string) bool { return !r.PassesFilter(assets, id) }); i >= 0 {
		t.Fatalf("the filter lacks %s", ids[i])
	}
}

func TestAKeyFilterIsReadyAtAStart(t *testing.T) {
	s := decidetest.New(t, 2, 32<<20)
	ids := place(t, s, numberedIDs("a", 50_000))
	s.Check(s.Replicas[1].Store.Maintain(t.Context()))
	for round := range 20 {
		ids = append(ids, place(t, s, numberedIDs(fmt.Sprint("b", round), 2000))...)
		s.Check(s.Replicas[1].Flush())
		s.Crash(1)
		wantFiltered(t, s.Replicas[1])
		wantPassing(t, s.Replicas[1], ids)
		s.Check(s.Replicas[1].Store.Maintain(t.Context()))
		if size, err := s.Replicas[1].StoredFilterHashes(); err != nil || size > 100_000 {
			t.Fatalf("%d bytes of hashes are stored: %v", size, err)
		}
	}
}

func TestAStoredKeyFilterLacksNoKeyAfterAnyCrash(t *testing.T) {
	s := decidetest.New(t, 2, 8<<20)
	crashes, follower := s.RecordCrashes(1), s.Replicas[1]
	var ids []string
	for round := range 5 { // the filter is outgrown, and stored again in between
		ids = append(ids, place(t, s, numberedIDs(fmt.Sprint("a", round), 1700))...)
		s.Check(follower.Flush())
		s.Check(follower.Store.FillFiltersFlushing())
		ids = append(ids, place(t, s, numberedIDs(fmt.Sprint("b", round), 200))...)
		s.Check(follower.Flush())
	}
	for _, disk := range crashes() {
		s.Recover(1, disk)
		wantPassing(t, s.Replicas[1], ids)
	}
}

func TestAKeyFilterKeepsWhatItGainsWhileItIsStored(t *testing.T) {
	s := decidetest.New(t, 2, 64<<20)
	follower := s.Replicas[1]
	s.Check(follower.Store.Maintain(t.Context()))
	ids := place(t, s, numberedIDs("early", 100))
	s.Check(follower.RewriteFilter(func() {
		ids = append(ids, place(t, s, numberedIDs("late", 100))...)
		s.Check(follower.Flush())
	}))
	place(t, s, []string{"last"})
	s.Check(follower.Flush())
	s.Crash(1)
	wantFiltered(t, s.Replicas[1])
	wantPassing(t, s.Replicas[1], append(ids, "0late"))
}

func TestAStoredKeyFilterIsVoidOnceTheRowsHaveChangedWithoutIt(t *testing.T) {
	for name, change := range map[string]func(s *decidetest.Shard) []string{
		"an earlier release has run": func(s *decidetest.Shard) []string {
			s.Replicas[1].ForgetFilter()
			return place(t, s, numberedIDs("b", 100))
		},
		"another history has come, as long as this one": func(s *decidetest.Shard) []string {
			other := decidetest.New(t, 1, 32<<20)
			ids := place(t, other, numberedIDs("b", 100))
			copyShard(other, s.Replicas[1])
			return ids
		},
	} {
		s := decidetest.New(t, 2, 32<<20)
		s.Check(s.Replicas[1].Store.Maintain(t.Context()))
		place(t, s, numberedIDs("a", 100))
		s.Check(s.Replicas[1].Flush())
		ids := change(s)
		s.Check(s.Replicas[1].Flush())
		s.Crash(1)
		t.Run(name, func(t *testing.T) { wantLocated(t, s.Replicas[1], ids) })
	}
}

func BenchmarkLoadFilter(b *testing.B) {
	const keys, atOnce = 1_600_000, 10_000
	s := decidetest.New(b, 2, 1<<30)
	for ids := range slices.Chunk(numberedIDs("a", keys), atOnce) {
		place(b, s, ids)
	}
	s.Check(errors.Join(s.Replicas[1].Flush(), s.Replicas[1].Store.Maintain(b.Context())))
	place(b, s, []string{"last"})
	s.Check(s.Replicas[1].Flush())
	for b.Loop() {
		s.Check(s.Replicas[1].LoadFilter())
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/keys, "ns/key")
}
