package replica

import (
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

func TestOnlyAHotShardSkipsTheLinger(t *testing.T) {
	h, now := new(Host), time.Now()
	h.groupCommit.init()
	hot, quiet := &raftGroup{h: h}, &raftGroup{h: h}
	skips := func(g *raftGroup, bytes int) bool {
		h.groupCommit.begin(now)
		h.groupCommit.countEntries(g, bytes, now)
		return h.groupCommit.hot
	}
	for range 10 {
		now = now.Add(loadWindow / 2)
		if skips(hot, hotBytes/4) {
			t.Fatal("a shard at half the rate is hot")
		}
	}
	if !skips(hot, hotBytes) || skips(quiet, 100) {
		t.Error("the wrong shard is hot")
	}
	now = now.Add(loadWindow * 3 / 2)
	if !skips(hot, 100) {
		t.Error("a hot shard's small entry waits, just after a new window has begun")
	}
	now = now.Add(loadWindow)
	if skips(hot, 100) {
		t.Error("the shard has not cooled")
	}
}

// In virtual time only lingering takes any, so this counts the batches that an election waits for.
func TestAnElectionDoesNotLinger(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 5, 5, 20, nil)
		c.spreadLeaders()
		c.startLoad(2, 100, 50*time.Millisecond)
		time.Sleep(2 * time.Second)
		if !c.node(2).Busy() {
			t.Fatal("the load is too light")
		}
		c.kill(1)
		time.Sleep(defaultLinger / 2)
		for _, shard := range c.shards {
			if len(c.leading(shard)) == 0 {
				t.Errorf("shard %d has no leader yet", shard)
			}
		}
		time.Sleep(2 * electionRush)
		if !c.node(2).Busy() {
			t.Error("the node has not gone back to group commit")
		}
	})
}
