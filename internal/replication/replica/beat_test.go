package replica

import (
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

// In virtual time only lingering takes any. A proposal off the beat is what a leader with a wrong clock would make.
func TestACommitWaitsForNoBeatAndABarrierForOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 5, 5, 20, nil)
		c.spreadLeaders()
		c.startLoad(2, 100, 50*time.Millisecond)
		time.Sleep(2 * time.Second)
		shard := c.shards[0]
		leader := c.leading(shard)[0]
		for range 20 {
			time.Sleep(7 * time.Millisecond)
			began := time.Now()
			if wait := leader.UntilBeat(shard, began); wait <= 0 || wait > defaultLinger || leader.UntilBeat(shard, began.Add(-defaultLinger)) > 0 {
				t.Fatalf("new work waits %v, or old work waits again", wait)
			}
			if _, err := leader.Propose(t.Context(), shard, []byte("on time")); err != nil || time.Since(began) > beatWork {
				t.Errorf("a commit took %v: %v", time.Since(began), err)
			}
			began = time.Now()
			if err := leader.Barrier(t.Context(), shard); err != nil || time.Since(began) > defaultLinger+2*beatWork {
				t.Errorf("a barrier took %v: %v", time.Since(began), err)
			}
		}
	})
}
