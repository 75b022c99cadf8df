package decide_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// An add is evaluated ahead. Other entries then commit, the last of them while the add waits for its turn.
func TestASpeculationCountsOnlyIfItsRecordIsUnchanged(t *testing.T) {
	moved := edit(pb.Edit_ADD, "a", "10")
	moved.Place = new("far")
	a, b := edit(pb.Edit_ADD, "a", "10"), edit(pb.Edit_ADD, "b", "10")
	for name, c := range map[string]struct {
		between []*pb.Edit // an entry each; nil splits the table
		want    string
	}{
		"another record changed": {[]*pb.Edit{b}, "1"},
		"it changed":             {[]*pb.Edit{a}, "11"},
		"it, then another":       {[]*pb.Edit{a, b}, "11"},
		"it moved":               {[]*pb.Edit{moved}, "11"},
		"it was deleted":         {[]*pb.Edit{{Op: pb.Edit_DELETE, Type: table.Type, Id: "a"}}, ""},
		"a split":                {[]*pb.Edit{nil}, "1"},
		"a split, then it":       {[]*pb.Edit{nil, a}, "11"},
		"it, then a split":       {[]*pb.Edit{a, nil}, "11"},
	} {
		t.Run(name, func(t *testing.T) {
			s := decidetest.New(t, 2, 16<<20)
			committing := func() {}
			s.Decider = decide.NewLeader().Decider(s.Replicas[0].Shard, func(entry []byte) (bool, error) {
				committing()
				return s.Apply(entry)
			})
			s.Edit(table.Region, edit(pb.Edit_PUT, "a", "0"), edit(pb.Edit_PUT, "b", "0"))
			sealed, _ := s.Seal(table.Region, edit(pb.Edit_ADD, "a", "1"))
			add := decide.Decode(&pb.Submission{Upload: sealed})
			s.Prefetch([]*decide.Upload{add})

			var adding sync.WaitGroup
			for i, e := range c.between {
				if i == len(c.between)-1 {
					committing = sync.OnceFunc(func() {
						adding.Go(func() {
							s.Check(s.Do(t.Context(), decide.Job{Decide: func(b *decide.Batch) error { _, err := b.Upload(add); return err }}))
						})
						time.Sleep(20 * time.Millisecond)
					})
				}
				if e == nil {
					s.Regroup(table, []record.Key{"e"}, nil)
				} else {
					s.Edit(table.Region, e)
				}
			}
			adding.Wait()
			if value(s, "a") != c.want {
				t.Errorf("got %q, want %q", value(s, "a"), c.want)
			}
			digest(s)
		})
	}
}

// digest has the follower compact every group, which checks its records against what the leader has summed.
func digest(s *decidetest.Shard) (sum uint64) {
	follower := s.Replicas[1]
	stored, _, err := follower.Table(table)
	s.Check(err)
	for _, g := range stored.Live(record.Range{}) {
		_, err := follower.Compact(stored, g, g.Version, 0)
		s.Check(err)
		sum += g.Digest
	}
	return sum
}

// Edits of every kind, with hints that are often wrong, meet groups that splits and merges have just made.
func TestNewGroupsAreEditedWithoutBeingCompacted(t *testing.T) {
	const records = 400
	for seed := range uint64(20) {
		s, random, model := decidetest.New(t, 2, 16<<20), rand.New(rand.NewPCG(seed, 1)), map[string]record.Record{}
		place := func() *string { return new(fmt.Sprint(random.IntN(8))) }
		write := func(count int, ops ...pb.Edit_Op) {
			edits := make([]*pb.Edit, count)
			for i := range edits {
				e := edit(ops[random.IntN(len(ops))], fmt.Sprint(random.IntN(records)), fmt.Sprint(random.IntN(100)))
				e.SeenPlace = new(model[e.Id].Key.Place())
				if random.IntN(4) == 0 {
					e.SeenPlace = place()
				}
				if e.Op == pb.Edit_PUT || random.IntN(8) == 0 {
					e.Place = place()
				}
				if e.Op == pb.Edit_PUT {
					e.Fields = append(e.Fields, &pb.Field{Name: "note", Value: fmt.Appendf(nil, "%q", strings.Repeat("x", 50))})
				}
				edits[i], model[e.Id] = e, record.Evaluate(model[e.Id], e, nil).Record
			}
			s.Edit(table.Region, edits...)
		}
		live := func() []*store.Group {
			stored, _, err := s.Replicas[0].Table(table)
			s.Check(err)
			return stored.Live(record.Range{})
		}
		all := []pb.Edit_Op{pb.Edit_PUT, pb.Edit_PUT, pb.Edit_PATCH, pb.Edit_ADD, pb.Edit_DELETE}
		write(records, pb.Edit_PUT)
		if seed%2 == 0 {
			s.SetHorizon(s.Replicas[0].Counters().Position)
			s.Check(s.Replicas[0].Store.Maintain(t.Context()))
		}
		write(50, all[:2+seed%4]...)
		s.Regroup(table, []record.Key{"2", "4", "6"}, nil)
		write(100, all[:2+seed%3]...)
		s.Regroup(table, nil, []record.Key{"4"})
		for range 4 {
			write(50, all...)
		}
		for _, g := range live() {
			if g.Snapshot(g.Version) != nil {
				t.Errorf("seed %d: group %d was folded", seed, g.ID)
			}
		}

		s.Check(s.Replicas[0].Store.Maintain(t.Context()))
		for range 4 {
			write(50, all...)
		}
		var want uint64
		for _, r := range model {
			want += r.Hash()
		}
		if got := digest(s); got != want {
			t.Errorf("seed %d: the digest is %x, and the model's %x", seed, got, want)
		}
	}
}

// The snapshot has the record with its photo, and a patch has since made it small.
func TestARecordThatWasLargeIsNotReadAheadOrKeptAtItsOldSize(t *testing.T) {
	s, photo := decidetest.New(t, 1, 64<<20), make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(photo)
	find := func() (*store.Table, *store.Group) {
		stored, _, err := s.Replicas[0].Table(table)
		s.Check(err)
		return stored, stored.GroupAt(record.MakeKey("", "a"))
	}
	s.Edit(table.Region, &pb.Edit{Type: table.Type, Id: "a", Fields: []*pb.Field{{Name: "photo", Kind: pb.Field_BYTES, Value: photo}}})
	stored, g := find()
	_, err := s.Replicas[0].Compact(stored, g, g.Version, 0)
	s.Check(err)
	patch := &pb.Edit{Op: pb.Edit_PATCH, Type: table.Type, Id: "a", Fields: []*pb.Field{{Name: "photo", Value: []byte("1")}}}
	s.Edit(table.Region, patch)

	sealed, _ := s.Seal(table.Region, patch)
	var uploads []*decide.Upload
	for range 50 {
		uploads = append(uploads, decide.Decode(&pb.Submission{Upload: sealed}))
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	s.Prefetch(uploads)
	runtime.ReadMemStats(&after)
	if mebibytes := (after.TotalAlloc - before.TotalAlloc) >> 20; mebibytes > 20 {
		t.Errorf("reading ahead took %d MiB", mebibytes)
	}
	stored, g = find()
	found, err := s.Replicas[0].Find(stored, g, record.MakeKey("", "a"), nil)
	if err != nil || !found.Exists() || cap(found.Body) > 1<<10 {
		t.Errorf("a record of %d bytes keeps %d (%v)", len(found.Body), cap(found.Body), err)
	}
}
