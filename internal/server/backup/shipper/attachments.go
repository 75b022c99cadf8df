package shipper

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/backup/chain"
	"github.com/grouplog/grouplog/internal/server/files"
)

const (
	filesAtOnce = 8
	// With mostLacking attachments waiting for another try, no base adds more.
	mostLacking = 100_000
)

// copier takes attachments to the repository, and remembers those that it has yet to.
type copier struct {
	*Service
	chain   *chain.Chain
	running *sync.WaitGroup
	slots   *semaphore.Weighted
	warning rate.Sometimes
	resumed bool // only increments use it

	mu      sync.Mutex
	lacking map[files.Entry]bool // whether each is being tried
}

func newCopier(s *Service, c *chain.Chain, running *sync.WaitGroup) *copier {
	return &copier{
		Service: s, chain: c, running: running, slots: semaphore.NewWeighted(filesAtOnce),
		warning: rate.Sometimes{Interval: time.Minute}, lacking: map[files.Entry]bool{},
	}
}

// copyEach tries each file once. It calls gone, under the lock, for one that the catalog does not have.
func (c *copier) copyEach(ctx context.Context, list []files.Entry, gone func(files.Entry)) {
	var copying sync.WaitGroup
	defer copying.Wait()
	for _, e := range list {
		if c.slots.Acquire(ctx, 1) != nil {
			return
		}
		copying.Go(func() {
			defer c.slots.Release(1)
			err := c.copy(ctx, e)
			c.mu.Lock()
			defer c.mu.Unlock()
			delete(c.lacking, e)
			if errors.Is(err, files.ErrNoFile) {
				gone(e)
			} else if err != nil && ctx.Err() == nil {
				c.lacking[e] = false
				c.warning.Do(func() { slog.Warn("cannot back up an attachment, and will try again", "file", e.Hash, "error", err) })
			}
		})
	}
}

func (c *copier) copy(ctx context.Context, e files.Entry) error {
	sent, err := c.chain.PutFile(ctx, e, func(ctx context.Context, to io.Writer) error { return c.files.Send(ctx, e.Hash, to) })
	if sent {
		c.sentBytes.WithLabelValues(sentAttachments).Add(float64(e.Size))
	}
	return err
}

// resume takes over, once, what the last point lacked.
func (c *copier) resume(ctx context.Context, lacking chain.Blob) error {
	if c.resumed {
		return nil
	}
	list, err := c.chain.List(ctx, lacking)
	if _, lost := errors.AsType[*chain.Fault](err); lost { // each shard's next base finds them
		list, err = nil, nil
	}
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range list {
		c.lacking[e] = false
	}
	c.resumed = true
	return nil
}

// copyWithin begins to copy these files and all that are lacking, and waits for at most so long.
// It returns them without those that the catalog turns out not to have, and all that are lacking then.
func (c *copier) copyWithin(ctx context.Context, patience time.Duration, added []files.Entry) (kept, lacking []files.Entry) {
	var todo []files.Entry
	c.mu.Lock()
	for _, e := range slices.AppendSeq(slices.Clone(added), maps.Keys(c.lacking)) {
		if !c.lacking[e] {
			c.lacking[e], todo = true, append(todo, e)
		}
	}
	c.mu.Unlock()
	gone := map[files.Entry]bool{}
	waiting, done := context.WithTimeout(ctx, patience)
	c.running.Go(func() {
		defer done()
		c.copyEach(ctx, todo, func(e files.Entry) { gone[e] = true })
	})
	<-waiting.Done()
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(added, func(e files.Entry) bool { return gone[e] }), slices.Collect(maps.Keys(c.lacking))
}

// copyCatalog copies the files in a shard's catalog, and stores their list. It follows a snapshot: the catalog may by then have
// more files than that, and has lost only those that the next point has lost too.
func (c *copier) copyCatalog(ctx context.Context, shard replica.ShardID, number uint64) (chain.Blob, error) {
	var all []files.Entry
	gone := map[files.Entry]bool{}
	for after := ""; ; after = all[len(all)-1].Hash {
		page, err := c.files.List(ctx, shard, after)
		if err != nil {
			return chain.Blob{}, err
		}
		if len(page) == 0 {
			return c.chain.PutList(ctx, number, slices.DeleteFunc(all, func(e files.Entry) bool { return gone[e] }))
		}
		c.mu.Lock()
		waiting := len(c.lacking)
		c.mu.Unlock()
		if waiting >= mostLacking {
			return chain.Blob{}, fmt.Errorf("%d attachments could not be copied", waiting)
		}
		c.copyEach(ctx, page, func(e files.Entry) { gone[e] = true })
		all = append(all, page...)
	}
}
