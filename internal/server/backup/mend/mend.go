// Package mend makes shards agree that have each lost the end of their history at another moment, as a lost quorum's survivors may have.
//
// A move, and a review of a record that has moved, take steps in two shards. Either may have kept its step while the other has lost
// the one before. A store cannot undo an entry, so the lost step of a move is taken again, from what the other side has noted.
// A review's item leaves the list or returns to it, by whether its edit is there.
package mend

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// Report has a sentence for each thing that the operator must know.
type Report struct {
	// Lost names the records that are in no region, since a trim has dropped their last copy.
	Lost []string
	// Unreviewed names those that lack the edit of a review, whose item a trim has dropped.
	Unreviewed []string
	// Doubts names what may be applied a second time, or is applied in part.
	Doubts []string
	// Redone counts the lost steps of moves that were taken again.
	Redone int
}

// shard is one that nothing else uses.
type shard struct {
	*store.Shard
	decider *decide.Decider
	// sure is a position up to which it has all that the cluster had, and found is its position before any mending.
	// In between it may have entries that were never committed, in place of some that were.
	sure, found uint64
}

// mender is one run of Shards.
type mender struct {
	Report
	shards  []*shard
	shardOf func(region string) *shard
	tables  []record.Table // before any mending

	steps     map[stepName]step
	namesakes map[slot][]record.Table // see oldmoves.go
	reviewed  []*pb.Reviewed          // whose attempts are not known to have succeeded
}

// Shards mends a cluster's shards. sure gives each a position that is known to have been committed.
func Shards(ctx context.Context, sure map[*store.Shard]record.Position, shardOf func(region string) *store.Shard, epoch uint64, format int) (Report, error) {
	m, err := newMender(sure, shardOf)
	if err != nil {
		return Report{}, err
	}
	leader := decide.NewLeader()
	var floor uint64
	for _, s := range m.shards {
		highest, err := s.HighestRevision()
		if err := cmp.Or(err, m.readHistory(s)); err != nil {
			return Report{}, err
		}
		floor = max(floor, highest)
		s.decider = leader.Decider(s.Shard, func(entry []byte) (bool, error) { return s.Apply(s.Applied()+1, entry) })
	}
	reserve := leader.Reserve
	leader.Reserve = func(ctx context.Context, above, count uint64) (uint64, error) {
		return reserve(ctx, max(above, floor), count)
	}
	leader.Epoch = func() uint64 { return epoch }
	leader.AtLeast = func(wanted int) bool { return format >= wanted }

	err = run(ctx, m.readArrivals, m.findOldDepartures, m.mendMoves, m.passLostPositions, m.endAnswered, m.mendReviews, m.reclaimLocks, m.findLostReviews, m.doubtHalves, m.doubtNamesakes, m.findLost)
	slices.Sort(m.Unreviewed)
	slices.Sort(m.Doubts)
	return m.Report, err
}

func newMender(sure map[*store.Shard]record.Position, shardOf func(region string) *store.Shard) (*mender, error) {
	byStore := map[*store.Shard]*shard{}
	m := &mender{steps: map[stepName]step{}, namesakes: map[slot][]record.Table{}, shardOf: func(region string) *shard { return byStore[shardOf(region)] }}
	for s, position := range sure {
		tables, err := s.Tables()
		if err != nil {
			return nil, err
		}
		byStore[s] = &shard{Shard: s, sure: uint64(position), found: uint64(s.Counters().Position)}
		m.shards, m.tables = append(m.shards, byStore[s]), append(m.tables, tables...)
	}
	return m, nil
}

func run(ctx context.Context, stages ...func(context.Context) error) (err error) {
	for i := 0; i < len(stages) && err == nil; i++ {
		err = stages[i](ctx)
	}
	return err
}

func (s *shard) do(ctx context.Context, work func(*decide.Batch) error) error {
	return s.decider.Do(ctx, decide.Job{Alone: true, Decide: work})
}

func (s *shard) skipTo(ctx context.Context, position record.Position) error {
	return s.decider.Do(ctx, decide.Job{After: position, Decide: func(*decide.Batch) error { return nil }})
}

// readHistory finds the records and items that have left a shard.
func (m *mender) readHistory(s *shard) error {
	kept, err := s.KeptDepartures("", math.MaxInt)
	if err != nil {
		return err
	}
	add := func(copies ...*pb.Arrival) {
		for _, a := range copies {
			m.addSteps(recordName{a.Move.Type, a.Move.Id}, a.Hops, a)
		}
	}
	for _, k := range kept {
		add(k.Copy)
	}
	return s.History(0, s.Counters().Position, func(_ record.Position, h *pb.History) error {
		for _, change := range h.Changes {
			copies, err := store.Departures(change)
			if err != nil {
				return err
			}
			add(copies...)
		}
		return m.addReviewed(h.Reviewed)
	})
}
