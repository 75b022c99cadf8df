package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/proto/pb"
)

func numberedIDs(prefix string, count int) (ids []string) {
	for i := range count {
		ids = append(ids, fmt.Sprint(i, prefix))
	}
	return ids
}

func create(s *decidetest.Shard, ids []string) {
	var edits []*pb.Edit
	for _, id := range ids {
		edits = append(edits, &pb.Edit{Type: assets.Type, Id: id})
	}
	s.Edit(assets.Region, edits...)
}

// wantLocated looks for the ids one by one, and then together and among others that do not exist.
func wantLocated(t *testing.T, r decidetest.Replica, ids []string) {
	t.Helper()
	for _, id := range ids {
		if where, err := r.Locate(assets, id); err != nil || !where.Exists {
			t.Fatalf("%s is not found: %v", id, err)
		}
	}
	if found, err := r.Locations(assets, append(numberedIDs("absent", 3000), ids...)); err != nil || len(found) != len(ids) {
		t.Fatalf("%d of %d ids are found: %v", len(found), len(ids), err)
	}
}

func wantFiltered(t *testing.T, r decidetest.Replica) {
	t.Helper()
	passed := 0
	for _, id := range numberedIDs("absent", 10_000) {
		if r.PassesFilter(assets, id) {
			passed++
		}
	}
	if passed > 1500 {
		t.Errorf("%d of 10,000 absent ids pass the filter", passed)
	}
}

func TestKeyFiltersMissNoRowThatIsWrittenWhileTheyFill(t *testing.T) {
	s := decidetest.New(t, 2, 32<<20)
	leader := s.Replicas[0]
	var filling sync.WaitGroup
	var done atomic.Bool
	filling.Go(func() {
		for !done.Load() {
			if err := leader.Store.Maintain(t.Context()); err != nil {
				t.Error(err)
			}
		}
	})
	ids := numberedIDs("a", 40_000)
	for i := 0; i < len(ids); i += 200 {
		create(s, ids[i:i+200])
	}
	done.Store(true)
	filling.Wait()
	s.Check(leader.RefillFilter(func() { create(s, []string{"late"}) }))
	s.Check(s.Replicas[1].Flush())
	s.Crash(1)
	for _, r := range s.Replicas {
		s.Check(r.Store.Maintain(t.Context()))
		wantLocated(t, r, append(ids, "late"))
		wantFiltered(t, r)
	}
}

func TestKeyFiltersMissNoRowOfARaftSnapshot(t *testing.T) {
	source, ids := decidetest.New(t, 1, 32<<20), numberedIDs("a", 100)
	create(source, ids)
	var sent bytes.Buffer
	snapshot, err := source.Replicas[0].RaftSnapshot()
	source.Check(err)
	_, err = snapshot.WriteTo(&sent)
	source.Check(errors.Join(err, snapshot.Close()))
	for _, whileFilling := range []bool{false, true} {
		s := decidetest.New(t, 1, 32<<20)
		r := s.Replicas[0]
		restore := func() { s.Check(r.Restore(0, bytes.NewReader(sent.Bytes()))) }
		s.Check(r.Store.Maintain(t.Context()))
		if whileFilling {
			s.Check(r.RefillFilter(restore))
		} else {
			restore()
		}
		wantLocated(t, r, ids)
		s.Check(r.Store.Maintain(t.Context()))
		wantLocated(t, r, ids)
		wantFiltered(t, r)
	}
}

func TestKeyFiltersFollowIDsThatAreDeletedAndUsedAgain(t *testing.T) {
	s, random, ids := decidetest.New(t, 1, 32<<20), rand.New(rand.NewPCG(1, 2)), numberedIDs("a", 6)
	r, exists, spared := s.Replicas[0], map[string]bool{}, 0
	s.Check(r.Store.Maintain(t.Context()))
	for round := range 300 {
		s.Check(s.Do(t.Context(), decide.Job{Decide: func(b *decide.Batch) error {
			for range 4 {
				id := ids[random.IntN(len(ids))]
				exists[id] = random.IntN(2) == 0
				b.Entry.SetLocation(assets, id, store.Location{Exists: exists[id]})
			}
			return nil
		}}))
		for _, id := range ids {
			if where, err := r.Locate(assets, id); err != nil || where.Exists != exists[id] {
				t.Fatalf("in round %d, %s is at %v: %v", round, id, where, err)
			}
			if !r.PassesFilter(assets, id) {
				spared++
			}
		}
		if round%20 == 0 {
			s.Check(r.RefillFilter(func() {}))
		}
	}
	if spared < 600 {
		t.Errorf("the filter spared only %d of about 900 lookups", spared)
	}
}

func BenchmarkFillFilter(b *testing.B) {
	const keys, atOnce = 1_600_000, 10_000
	s := decidetest.New(b, 1, 1<<30)
	for ids := range slices.Chunk(numberedIDs("a", keys), atOnce) {
		s.Check(s.Do(b.Context(), decide.Job{Decide: func(batch *decide.Batch) error {
			for _, id := range ids {
				batch.Entry.SetLocation(assets, id, store.Location{Exists: true})
			}
			return nil
		}}))
	}
	s.Check(s.Replicas[0].Flush())
	for b.Loop() {
		s.Check(s.Replicas[0].RefillFilter(func() {}))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/keys, "ns/key")
}
