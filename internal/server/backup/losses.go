package backup

import (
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
				if err := s.checkMove(change.Region, r); err != nil {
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
		found.Regions = append(found.Regions, table.Region)
	}
	found.Regions = slices.Compact(found.Regions)
	s.Shards = append(s.Shards, found)
	return err
}

func (s *survey) checkMove(region string, r *pb.History_Record) error {
	switch {
	case r.MovedFrom != "":
		return s.checkArrival(region, r)
	case r.MovedTo != "":
		return s.checkDeparture(region, r)
	}
	return nil
}

// checkArrival finds a record that has come from a region which does not know that it has left.
func (s *survey) checkArrival(region string, r *pb.History_Record) error {
	source := s.shardOf(r.MovedFrom)
	verdict, err := s.shardOf(region).Verdict(&pb.Move{Type: r.Type, Id: r.Id, Submission: &pb.Submission{Upload: &pb.Upload{Region: r.MovedFrom}}})
	if begun := record.Position(verdict.GetMove()); err == nil && begun > source.Counters().Position {
		s.unbegun[source] = max(s.unbegun[source], begun)
		s.TornMoves = append(s.TornMoves, fmt.Sprintf("The record %q of type %q has moved from %q to %q, and may be in both. If so, delete it from the first.", r.Id, r.Type, r.MovedFrom, region))
	}
	return err
}

// checkDeparture finds a record whose redirects lead neither to it nor to its delete.
func (s *survey) checkDeparture(region string, r *pb.History_Record) error {
	var route []string
	for !slices.Contains(route, region) {
		shard, table := s.shardOf(region), record.Table{Region: region, Type: r.Type}
		where, err := shard.Locate(table, r.Id)
		if err != nil || where.Exists {
			return err
		}
		if where.MovedTo == "" {
			deleted, err := wasDeleted(shard, table, r.Id)
			if err != nil || deleted || route == nil {
				return err
			}
			break
		}
		route, region = append(route, region), where.MovedTo
	}
	s.TornMoves = append(s.TornMoves, fmt.Sprintf("The record %q of type %q has left %q for %q, and is in neither. Take it from a backup.", r.Id, r.Type, route[len(route)-1], region))
	return nil
}

func wasDeleted(shard *store.Shard, table record.Table, id string) (bool, error) {
	if end, err := shard.End(table, id); err != nil || end != 0 {
		return true, err
	}
	found, err := shard.Tombstones(table, store.HashIDs(id))
	return len(found) > 0, err
}
