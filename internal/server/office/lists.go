package office

import (
	"context"
	"encoding/base64"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// Shards are read in turn, so that only a page is in memory. With many distant ones that outlasts a client's patience. So after
// probeAfter the rest are asked together whether they have anything, and after pageTime a page ends with what it has.
const probeAfter, pageTime = time.Second, 3 * time.Second

// shardedList is a list of which each shard has a part.
type shardedList[Item any] struct {
	limit int
	// read returns up to limit of a shard's items, and their size. For a probe only the size counts, which is 0 if there are none.
	read func(ctx context.Context, shard replica.ShardID, limit int, probe bool) (items []Item, size int, err error)
	name func(Item) string
}

// page makes next from its last item, so that it names nothing which the token may not read.
func (l shardedList[Item]) page(ctx context.Context, shards []replica.ShardID) (items []Item, next string, _ error) {
	start, size, probed := clock.Now(), 0, false
	for len(shards) > 0 {
		found, bytes, err := l.read(ctx, shards[0], l.limit-len(items), false)
		if err != nil {
			return nil, "", err
		}
		items, size, shards = append(items, found...), size+bytes, shards[1:]
		if !probed && clock.Since(start) > probeAfter {
			shards, probed = l.withItems(ctx, shards), true
		}
		late := len(items) > 0 && len(shards) > 0 && clock.Since(start) > pageTime
		if len(items) == l.limit || size >= pageBytes || late {
			return items, base64.RawURLEncoding.EncodeToString([]byte(l.name(items[len(items)-1]))), nil
		}
	}
	return items, "", nil
}

// withItems leaves out the shards that are known to have none. One that does not answer fails the page when its turn comes.
func (l shardedList[Item]) withItems(ctx context.Context, shards []replica.ShardID) (kept []replica.ShardID) {
	ctx, cancel := context.WithTimeout(ctx, shardTimeout)
	defer cancel()
	empty := make([]bool, len(shards))
	var probes sync.WaitGroup
	for i, shard := range shards {
		probes.Go(func() {
			_, size, err := l.read(ctx, shard, 1, true)
			empty[i] = size == 0 && err == nil
		})
	}
	probes.Wait()
	for i, shard := range shards {
		if !empty[i] {
			kept = append(kept, shard)
		}
	}
	return kept
}
