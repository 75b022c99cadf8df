package admission

import (
	"context"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
)

const (
	// Shedding starts, with the newest devices, once a leader's queued uploads would take it slowCommit. At twice that, all are shed.
	// That outlasts an election, and is far from any time limit.
	slowCommit = 3 * time.Second
	// heldCommit is the same for a device that can be held. It would wait for that leader wherever it went.
	heldCommit = 15 * time.Second
	// A leader is assumed to commit at least this many of this node's uploads a second, for each core. It gets only a part of them.
	leastCommitsPerCore = 10
	// Large calls cost more to copy, so a call weighs one more for each callBytes of its size, up to largestCall.
	callBytes, largestCall = 64 << 10, 8
)

// A bulkhead limits this node's calls to one other leader to half of a pool's slots.
type bulkhead struct {
	calls   Budget
	waiting int // for the budget or for the leader
	retries retries
}

func (t *Ticket) bulkheadLocked(node uint64) *bulkhead {
	c, bulkheads := t.control, t.pool().bulkheads
	if bulkheads[node] == nil {
		bulkheads[node] = &bulkhead{calls: newBudget(int64(c.slots+1) / 2), retries: retries{leastRate: float64(leastCommitsPerCore * c.cores)}}
	}
	return bulkheads[node]
}

// ShedForLeader refuses a request with uploads for a leader that is far behind, before any work has been done for it.
func (t *Ticket) ShedForLeader(node uint64, waited time.Duration) error {
	c := t.control
	c.mu.Lock()
	defer c.mu.Unlock()
	now, b := clock.Now(), t.bulkheadLocked(node)
	slow := slowCommit
	if t.canWait && c.buffers < c.maxBuffers/2 {
		slow = heldCommit
	}
	pressure := float64(b.waiting)/b.retries.rate(now, 3)/slow.Seconds() - 1
	older := b.retries.arrive(waited)
	if !admits(older, pressure) {
		return b.retries.refuse(now, older, "the region's leader has more uploads than it can take")
	}
	return nil
}

// Forward waits until uploads of this size may be passed to another node. The caller must call done once the call has ended.
func (t *Ticket) Forward(ctx context.Context, node uint64, bytes int) (done func(), err error) {
	c := t.control
	c.mu.Lock()
	b := t.bulkheadLocked(node)
	b.waiting++
	c.mu.Unlock()
	leave := func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		b.waiting--
		b.retries.served.add(clock.Now())
	}
	defer t.Queue()()
	release, err := b.calls.Take(ctx, min(1+int64(bytes)/callBytes, largestCall, b.calls.size))
	if err != nil {
		leave()
		return nil, err
	}
	return func() {
		release()
		leave()
	}, nil
}
