package admission

import (
	"context"
	"time"

	"grouplog/internal/cores"
)

const (
	// commitsPerCore calls may wait for one leader before the youngest are sent away, and twice that before all are.
	commitsPerCore = 96
	// A call that takes longer than this is waiting for an election, not working, and gives up its share of the bytes.
	longestCall = 500 * time.Millisecond
)

// leader is this node's uploads to the shards that one node leads. Each has its own, so that a slow one holds up no other.
type leader struct {
	calls   Budget
	waiting int
	line    line
}

// Commit waits until an upload of this size may be passed to the node that leads its shard, or refuses it if too many wait
// for that node. Uploads to shards without a leader, for which node is 0, queue for no work and are never refused.
// The caller must call done once the call has ended.
func (c *Control) Commit(ctx context.Context, node uint64, bytes int64, waited time.Duration) (done func(), err error) {
	l, err := c.joinLeader(node, waited)
	if err != nil {
		return nil, err
	}
	leave := func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		l.waiting--
		l.line.served.add(time.Now())
	}
	release, err := l.calls.Take(ctx, bytes)
	if err != nil {
		leave()
		return nil, err
	}
	overdue := time.AfterFunc(longestCall, release)
	return func() {
		overdue.Stop()
		release()
		leave()
	}, nil
}

func (c *Control) joinLeader(node uint64, waited time.Duration) (*leader, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.leaders[node]
	if l == nil {
		l = &leader{calls: newBudget(int64(cores.All)<<21, 256<<10)}
		c.leaders[node] = l
	}
	pressure := float64(l.waiting)/float64(commitsPerCore*cores.All) - 1
	if ahead := l.line.arrive(waited); node != 0 && !admits(ahead, pressure) {
		return nil, l.line.sendAway(time.Now(), ahead, "the region's leader has more uploads than it can take")
	}
	l.waiting++
	return l, nil
}
