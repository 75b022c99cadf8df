package backup

import (
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/backup/mend"
	"github.com/grouplog/grouplog/proto/pb"
)

// Losses says what a cluster that is formed from survivors may lack.
type Losses struct {
	Shards []DoubtfulShard
	mend.Report
	// Unread says why the continuous backup, if there is one, could not be read in full.
	Unread error
}

// DoubtfulShard may lack the writes after its last.
type DoubtfulShard struct {
	ID        replica.ShardID
	LastWrite time.Time // zero if its log has been trimmed since
	Regions   []string
}

func (l *Losses) addShard(shard *store.Shard) error {
	found := DoubtfulShard{ID: replica.ShardID(shard.ID())}
	last, err := shard.LastEntry(shard.Counters().Position)
	if err != nil {
		return err
	}
	err = shard.History(max(last, 1)-1, last, func(_ record.Position, h *pb.History) error {
		found.LastWrite = time.UnixMilli(h.TimeMs).UTC()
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
	l.Shards = append(l.Shards, found)
	return err
}
