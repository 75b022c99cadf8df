package exporter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/format/record"
)

// Each table is copied at its own moment, so a record that moves meanwhile may be in several of the copies, or in none.
// Such a record is left out of them all, and read by itself. But records also move during those reads, so they go in rounds.
//
// No record is there twice. Two copies are of one record only if it has moved from the first to the second since the first one's round
// began. The export ends only when the feed, read after the last round, shows no such way between any two.
//
// No lasting record is left out. A copy is dropped only if the next round starts from a name that was on the way to it.

const (
	followedAtOnce = 16
	maxRounds      = 32
)

var errRestless = errors.New("they kept moving faster than they could be read: export again")

// find is a copy of a record that was read by itself.
type find struct {
	record.Record
	way   []name // that led to it, and last its own
	round int
}

// settlement replaces the copies of the records that have moved during an export.
type settlement struct {
	cluster Cluster
	stored  func(name) (bool, error) // whether the tables' copies, which are round 0, have a record
	starts  []start                  // of each round

	outdated map[name]bool   // in the tables' copies
	found    map[name][]find // in the end, those of one name can stand for each other
}

func newSettlement(cluster Cluster, began start, stored func(name) (bool, error)) *settlement {
	return &settlement{cluster: cluster, stored: stored, starts: []start{began}, outdated: map[name]bool{}, found: map[name][]find{}}
}

func (s *settlement) run(ctx context.Context) error {
	moved, err := s.starts[0].trails(ctx, s.cluster)
	var due []name
	for _, names := range moved {
		for _, n := range names {
			s.outdated[n], due = true, append(due, n)
		}
	}
	for len(due) > 0 && err == nil {
		if len(s.starts) > maxRounds {
			return errRestless
		}
		if err := s.readRound(ctx, due); err != nil {
			return err
		}
		due, err = s.dropDoubtful(ctx)
	}
	return err
}

// readRound follows each of these names to its record.
func (s *settlement) readRound(ctx context.Context, names []name) error {
	began, err := startNow(ctx, s.cluster)
	if err != nil {
		return err
	}
	round := len(s.starts)
	s.starts = append(s.starts, began)
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(followedAtOnce)
	for _, n := range names {
		group.Go(func() error {
			regions, r, err := s.cluster.Follow(ctx, n.Table, n.id)
			if err != nil {
				return fmt.Errorf("read %q, which has moved from or to %s: %w", n.id, n.Table, err)
			}
			if !r.Exists() {
				return nil
			}
			f := find{Record: r, round: round}
			for _, n.Region = range regions {
				f.way = append(f.way, n)
			}
			mu.Lock()
			defer mu.Unlock()
			// An older copy under this name is of the same record, or of one that has been deleted.
			s.outdated[n], s.found[n] = true, append(slices.DeleteFunc(s.found[n], func(old find) bool { return old.round < round }), f)
			return nil
		})
	}
	return group.Wait()
}

// dropDoubtful drops the copies that may be of one record, and returns the names from which to read them again.
func (s *settlement) dropDoubtful(ctx context.Context) (due []name, _ error) {
	for round, began := range s.starts {
		moved, err := began.trails(ctx, s.cluster)
		if err != nil {
			return nil, err
		}
		for _, names := range moved {
			copies, err := s.copiesSince(round, names)
			if err != nil {
				return nil, err
			}
			// Later copies alone are judged by their own round, so that two records which a deleted one had joined come apart.
			if len(copies) < 2 || !slices.ContainsFunc(copies, func(f find) bool { return f.round == round }) {
				continue
			}
			for _, f := range copies {
				n := f.way[len(f.way)-1]
				s.outdated[n] = true
				delete(s.found, n)
			}
			due = append(due, meetingPoints(copies)...)
		}
	}
	return due, nil
}

// copiesSince returns the copies under these names from a round on.
func (s *settlement) copiesSince(round int, names []name) (copies []find, _ error) {
	for _, n := range names {
		if finds := s.found[n]; len(finds) > 0 && finds[0].round >= round {
			copies = append(copies, finds...)
		}
		if round > 0 || s.outdated[n] {
			continue
		}
		stored, err := s.stored(n)
		if err != nil {
			return nil, err
		}
		if stored {
			copies = append(copies, find{way: []name{n}})
		}
	}
	return copies, nil
}

// meetingPoints returns a name from each copy's way, and few in all. So a record that never rests comes to be read only once.
func meetingPoints(copies []find) (points []name) {
	ways := map[name]int{}
	for _, f := range copies {
		for i, n := range f.way {
			if slices.Index(f.way, n) == i {
				ways[n]++
			}
		}
	}
	for _, f := range copies {
		if !slices.ContainsFunc(f.way, func(n name) bool { return slices.Contains(points, n) }) {
			points = append(points, slices.MaxFunc(f.way, func(a, b name) int { return ways[a] - ways[b] }))
		}
	}
	return points
}
