package planner_test

import (
	"context"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/longtest"
)

func TestStoredBytesLevelOffUnderSteadyWrites(t *testing.T) {
	longtest.Only(t)
	s, rng := decidetest.New(t, 1, 32<<20), rand.New(rand.NewPCG(1, 1))
	var sizes []int64
	for round := range 30 {
		horizon := s.Replicas[0].Counters().Position
		for range 70 {
			fill(s, rng, 10)
		}
		if cut := []record.Key{"05"}; round%2 == 0 {
			s.Regroup(table, cut, nil)
		} else {
			s.Regroup(table, nil, cut)
		}
		s.SetHorizon(horizon)
		s.Check(s.Replicas[0].Store.Maintain(context.Background()))
		whole, err := s.Replicas[0].RaftSnapshot()
		s.Check(err)
		size, err := whole.WriteTo(io.Discard)
		s.Check(err)
		s.Check(whole.Close())
		sizes = append(sizes, size)
	}
	if early, late := sizes[5], sizes[29]; late > early+early/10 {
		t.Errorf("the shard's rows grew: %v", sizes)
	}
}
