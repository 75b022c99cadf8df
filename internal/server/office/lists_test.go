package office

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

func TestAListOverManyDistantShardsAnswersInTime(t *testing.T) {
	for _, every := range []replica.ShardID{1, 500} { // of the shards has an item
		bubble.Test(t, func(t *testing.T) {
			var shards []replica.ShardID
			for id := range replica.ShardID(1024) {
				shards = append(shards, id+1)
			}
			l := shardedList[replica.ShardID]{limit: maxLimit, name: func(id replica.ShardID) string { return fmt.Sprint(id) }}
			l.read = func(_ context.Context, id replica.ShardID, _ int, probe bool) ([]replica.ShardID, int, error) {
				time.Sleep(50 * time.Millisecond)
				if id%every != 0 {
					return nil, 0, nil
				} else if probe {
					return nil, 1, nil
				}
				return []replica.ShardID{id}, 1, nil
			}
			found := 0
			for more := true; more; {
				start := time.Now()
				items, next, err := l.page(t.Context(), shards)
				if err != nil || time.Since(start) > 5*time.Second {
					t.Fatalf("a page took %v: %v", time.Since(start), err)
				}
				found, more = found+len(items), next != ""
				if more {
					shards = shards[items[len(items)-1]-shards[0]+1:]
				}
			}
			if found != 1024/int(every) {
				t.Errorf("found %d", found)
			}
		})
	}
}
