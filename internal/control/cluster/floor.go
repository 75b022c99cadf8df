package cluster

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Floor is a number in the meta shard that only rises. It is no setting: it changes far too often to wake those who watch them,
// and raising it needs no condition.
type Floor struct {
	cluster *Cluster

	turn   *semaphore.Weighted // callers that wait for it share the next proposal
	raised uint64              // guarded by turn

	mu     sync.Mutex
	wanted uint64
}

// NewFloor returns a handle on the cluster's floor.
func NewFloor(c *Cluster) *Floor { return &Floor{cluster: c, turn: semaphore.NewWeighted(1)} }

// want notes a value, and returns the highest so far.
func (f *Floor) want(value uint64) uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.wanted = max(f.wanted, value)
	return f.wanted
}

// Raise returns once the floor is at least this.
func (f *Floor) Raise(ctx context.Context, to uint64) error {
	ctx, cancel := f.cluster.bounded(ctx)
	defer cancel()
	f.want(to)
	if err := f.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.turn.Release(1)
	if f.raised >= to {
		return nil
	}
	to = f.want(to)
	_, err := f.cluster.propose(ctx, change{Floor: to})
	if err == nil {
		f.raised = to
	}
	return err
}

// Get returns at least what any node had raised the floor to before the call.
func (f *Floor) Get(ctx context.Context) (uint64, error) {
	c := f.cluster
	ctx, cancel := c.bounded(ctx)
	defer cancel()
	err := c.Refresh(ctx)
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	return c.mirror.table.Floor, err
}
