package backup

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/proto/pb"
)

// Losses says what a cluster that is formed from survivors may lack.
type Losses struct {
	Shards []DoubtfulShard
	// TornMoves describes each move of which the survivors have a step without the one before.
	TornMoves []string
	// Unread says why the continuous backup, if there is one, could not be read in full.
	Unread error
}

// DoubtfulShard may lack the writes after its last.
type DoubtfulShard struct {
	ID        replica.ShardID
	LastWrite time.Time // zero if its log has been trimmed since
	Regions   []string
}

// survey is one run of findLosses.
type survey struct {
	Losses
	charter pki.Charter
	shards  map[replica.ShardID]*store.Shard
	// unbegun has the position of the latest move that a target has answered, and its source has no trace of.
	unbegun map[*store.Shard]record.Position
}

func findLosses(scratch *store.Store, charter pki.Charter) (_ *Losses, err error) {
	s := &survey{charter: charter, shards: map[replica.ShardID]*store.Shard{}, unbegun: map[*store.Shard]record.Position{}}
	var ids []replica.ShardID
	for id := placement.FleetShard; len(ids) < dataShards(charter); id++ {
		s.shards[id], err = scratch.Shard(uint16(id))
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	for _, id := range ids {
		if err := s.addShard(id); err != nil {
			return nil, fmt.Errorf("shard %d: %w", id, err)
		}
	}
	// A move is named by its position. A later one of the same record must not meet the answer to the lost one.
	for shard, position := range s.unbegun {
		entry := shard.NewEntry()
		entry.Position = position
		encoded, err := entry.Encode()
		if err == nil {
			_, err = shard.Apply(shard.Applied()+1, encoded)
		}
		if err != nil {
			return nil, err
		}
	}
	slices.Sort(s.TornMoves)
	s.TornMoves = slices.Compact(s.TornMoves)
	return &s.Losses, nil
}

func (s *survey) shardOf(region string) *store.Shard {
	return s.shards[placement.ShardOf(region, s.charter.Shards)]
}

func (s *survey) addShard(id replica.ShardID) error {
	shard, found := s.shards[id], DoubtfulShard{ID: id}
	err := shard.History(0, shard.Counters().Position, func(_ record.Position, h *pb.History) (err error) {
		for _, change := range h.Changes {
			found.LastWrite = time.UnixMilli(h.TimeMs).UTC()
			for _, r := range change.Records {
				if err := s.checkArrival(change.Region, r); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	tables, err := shard.Tables()
	for _, table := range tables {
		if err := s.checkDepartures(table); err != nil {
			return err
		}
		found.Regions = append(found.Regions, table.Region)
	}
	found.Regions = slices.Compact(found.Regions)
	s.Shards = append(s.Shards, found)
	return err
}

// checkArrival finds a record that has come from a region which does not know that it has left.
func (s *survey) checkArrival(region string, r *pb.History_Record) error {
	if r.MovedFrom == "" {
		return nil
	}
	source := s.shardOf(r.MovedFrom)
	verdict, err := s.shardOf(region).Verdict(&pb.Move{Type: r.Type, Id: r.Id, Submission: &pb.Submission{Upload: &pb.Upload{Region: r.MovedFrom}}})
	if begun := record.Position(verdict.GetMove()); err == nil && begun > source.Counters().Position {
		s.unbegun[source] = max(s.unbegun[source], begun)
		s.TornMoves = append(s.TornMoves, fmt.Sprintf("The record %q of type %q has moved from %q to %q, and may be in both. If so, delete it from the first.", r.Id, r.Type, r.MovedFrom, region))
	}
	return err
}

// checkDepartures goes by a table's redirects, which outlast its history.
func (s *survey) checkDepartures(table record.Table) error {
	const page = 1000
	for after := ""; ; {
		movedTo, last, err := s.shardOf(table.Region).Redirects(table, after, page)
		for id, target := range movedTo {
			err = cmp.Or(err, s.checkDeparture(table, id, target))
		}
		if err != nil || len(movedTo) < page {
			return err
		}
		after = last
	}
}

// checkDeparture finds a record whose redirects lead neither to it nor to its delete.
func (s *survey) checkDeparture(from record.Table, id, target string) error {
	for route := []string{from.Region}; !slices.Contains(route, target); {
		to := record.Table{Region: target, Type: from.Type}
		where, err := s.shardOf(target).Locate(to, id)
		if err != nil || where.Exists {
			return err
		}
		if where.MovedTo == "" {
			if deleted, err := s.deletedAfterMove(from, to, id); err != nil || deleted {
				return err
			}
			break
		}
		route, from, target = append(route, target), to, where.MovedTo
	}
	s.TornMoves = append(s.TornMoves, fmt.Sprintf("The record %q of type %q has left %q for %q, and is in neither. Take it from a backup.", id, from.Type, from.Region, target))
	return nil
}

// deletedAfterMove does not count the delete of an earlier record with the id, whether that had come the same way or not.
func (s *survey) deletedAfterMove(from, to record.Table, id string) (bool, error) {
	target := s.shardOf(to.Region)
	if deleted, err := target.EndedSinceArrival(to, id, from.Region); err != nil || !deleted {
		return false, err
	}
	departure, _, err := target.LastMove(to, id, from.Region)
	if err != nil {
		return false, err
	}
	freed, err := s.shardOf(from.Region).End(from, id)
	return departure > freed, err
}
