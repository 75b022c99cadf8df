package store_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"

	"grouplog/internal/record"
	"grouplog/internal/shard/shardtest"
	"grouplog/internal/store"
	"grouplog/proto/pb"
)

var table = record.Table{Region: "north", Type: "asset"}

// pagedShard is a table of four groups on two replicas. Only the second ever merges its pages.
type pagedShard struct {
	*shardtest.Shard
	t   *testing.T
	rng *rand.Rand
}

func newPagedShard(t *testing.T, memory int64) pagedShard {
	s := pagedShard{shardtest.New(t, 2, memory), t, rand.New(rand.NewPCG(1, 1))}
	s.write(8, 100)
	s.Regroup(table, []record.Key{"b", "c", "d"}, nil)
	return s
}

// write commits this many uploads. The last group gets few of them.
func (s pagedShard) write(uploads, size int) {
	for range uploads {
		value := make([]byte, 1+s.rng.IntN(size))
		for i := range value {
			value[i] = byte(s.rng.Uint32())
		}
		place := string("aaaaaaaabbbbccd"[s.rng.IntN(15)])
		s.Edit(table.Region, &pb.Edit{
			Op: pb.Edit_PUT, Type: table.Type, Id: fmt.Sprint(place, s.rng.IntN(1000)), Place: &place,
			Fields: []*pb.Field{{Name: "value", Value: value, Kind: pb.Field_BYTES}},
		})
	}
}

func (s pagedShard) merge() { s.Check(s.Replicas[1].Store.MergePages(func() bool { return true })) }

func (s pagedShard) view(replica int) *store.Table {
	t, _, err := s.Replicas[replica].Table(table)
	s.Check(err)
	return t
}

// compare reads stretches of log through a view of the second replica, and expects the bytes that the first has.
func (s pagedShard) compare(view *store.Table, rng *rand.Rand) {
	plain, _, _ := s.Replicas[0].Table(table)
	for _, g := range view.Live(record.Range{}) {
		from := g.Start + rng.Uint64N(g.Version-g.Start+1)
		for _, stretch := range [][2]uint64{{g.Start, g.Version}, {from, g.Version}, {from, from + rng.Uint64N(g.Version-from+1)}} {
			want, _ := s.Replicas[0].Log(plain, plain.Group(g.ID), stretch[0], stretch[1], math.MaxUint64)
			got, err := s.Replicas[1].Log(view, g, stretch[0], stretch[1], math.MaxUint64)
			if err != nil || !bytes.Equal(bytes.Join(got, nil), bytes.Join(want, nil)) {
				s.t.Errorf("versions %v of group %d are %d bytes (%v), not the %d that were written", stretch, g.ID, got.Size(), err, want.Size())
			}
		}
	}
}

func TestMergingLeavesFewerPagesWithTheSameLog(t *testing.T) {
	s := newPagedShard(t, 64<<20)
	for range 20 {
		s.write(15, 100)
		s.Check(s.Replicas[1].Flush())
	}
	pieces := func() int {
		view := s.view(1)
		g := view.GroupAt("a")
		log, err := s.Replicas[1].Log(view, g, g.Start, g.Version, math.MaxUint64)
		s.Check(err)
		return len(log)
	}
	before := pieces()
	s.merge()
	if after := pieces(); before != 20 || after != 1 {
		t.Errorf("a group's log was in %d pages and is now in %d, not 20 and 1", before, after)
	}
	s.compare(s.view(1), s.rng)
}

func TestOldViewsAndCrashesSurviveMerging(t *testing.T) {
	for _, memory := range []int64{192 << 10, 64 << 20} { // with the old pages in the cache, and without
		s := newPagedShard(t, memory)
		var views []*store.Table
		for range 100 {
			s.write(s.rng.IntN(12), []int{30, 300, 3000}[s.rng.IntN(3)])
			switch n := s.rng.IntN(20); {
			case n < 12:
				s.Check(s.Replicas[1].Flush())
			case n < 16:
				s.merge()
			case n < 17:
				s.merge()
				s.Check(s.Replicas[1].Store.FlushRows())
				fallthrough
			case n < 18:
				s.Crash(1)
				views = nil
			}
			views = append(views, s.view(1))
			s.compare(views[s.rng.IntN(len(views))], s.rng)
		}
	}
}

func TestReadersAndCheckpointsMayRaceWithMerging(t *testing.T) {
	s := newPagedShard(t, 64<<10)
	var workers sync.WaitGroup
	done := make(chan struct{})
	rng := rand.New(rand.NewPCG(2, 2))
	for _, step := range []func(){s.merge, func() { s.compare(s.view(1), rng) }} {
		workers.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
					step()
				}
			}
		})
	}
	for range 150 {
		s.write(6, 200)
		s.Check(s.Replicas[1].Flush())
	}
	close(done)
	workers.Wait()
	s.compare(s.view(1), s.rng)
}

func TestATrimFreesMergedPagesAndTheirSignposts(t *testing.T) {
	s := newPagedShard(t, 64<<20)
	for round := range 40 {
		s.write(15, 200)
		if s.Check(s.Replicas[1].Flush()); round%4 == 0 {
			s.merge()
		}
	}
	if s.Replicas[1].CountLogRows() == 0 {
		t.Fatal("there is nothing to free")
	}
	s.SetHorizon(s.Replicas[0].Counters().Position)
	s.Check(s.Replicas[1].Store.Tidy(t.Context()))
	if left := s.Replicas[1].CountLogRows(); left != 0 {
		t.Errorf("%d pages and signposts are left", left)
	}
}
