package files

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/grouplog/grouplog/internal/base/clock"
)

// chores runs work on files, or on buckets, that outlives the requests which ask for it, a few at a time and once at a time for each.
type chores struct {
	ctx     context.Context
	cancel  context.CancelFunc
	slots   *semaphore.Weighted
	running sync.WaitGroup

	mu     sync.Mutex
	byHash map[string]*chore
}

type chore struct {
	began time.Time
	done  chan struct{}
	err   error // set before done is closed
}

func newChores(atOnce int64) *chores {
	c := &chores{slots: semaphore.NewWeighted(atOnce), byHash: map[string]*chore{}}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

// start returns the file's chore that is under way, or else a new one.
func (c *chores) start(hash string, do func(context.Context) error) *chore {
	c.mu.Lock()
	defer c.mu.Unlock()
	if started := c.byHash[hash]; started != nil {
		return started
	}
	job := &chore{began: clock.Now(), done: make(chan struct{}), err: c.ctx.Err()}
	if job.err != nil {
		close(job.done)
		return job
	}
	c.byHash[hash] = job
	c.running.Go(func() {
		job.err = c.slots.Acquire(c.ctx, 1)
		if job.err == nil {
			job.err = do(c.ctx)
			c.slots.Release(1)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.byHash, hash)
		close(job.done)
	})
	return job
}

func (c *chore) wait(ctx context.Context) error {
	select {
	case <-c.done:
		return c.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *chores) stop() {
	c.mu.Lock()
	c.cancel()
	c.mu.Unlock()
	c.running.Wait()
}
