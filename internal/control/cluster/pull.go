package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/loops"
)

const (
	pullEvery = 500 * time.Millisecond
	// pullTimeout is nearly all the time for which tokens are trusted. Were a slow pull given up sooner, a busy node would never finish
	// any, and would refuse every token.
	pullTimeout = 4 * time.Second
	// mostPulls are under way at once. Trust counts from a pull's start, so one that waited for the last to end would leave each only
	// half of that time. A later pull also goes around a node that has fallen silent.
	mostPulls  = 4
	retryEvery = 50 * time.Millisecond
)

// puller keeps asking for the changes of the settings.
type puller struct {
	wake chan struct{} // asks for a pull now

	mu   sync.Mutex
	next *pull // has not begun yet
}

// pull is one attempt to bring the mirror up to date.
type pull struct {
	done chan struct{}
	err  error // set before done is closed

	began  time.Time
	cancel context.CancelFunc
}

func newPuller() *puller { return &puller{wake: make(chan struct{}, 1), next: newPull()} }

func newPull() *pull { return &pull{done: make(chan struct{})} }

func (p *pull) end(err error) {
	p.cancel()
	p.err = err
	close(p.done)
}

func (c *Cluster) pullSoon() { loops.Signal(c.puller.wake) }

// Refresh returns once this node's reads show every change that was committed before the call.
// Concurrent calls share the work.
func (c *Cluster) Refresh(ctx context.Context) error { return c.puller.refresh(ctx) }

func (p *puller) refresh(ctx context.Context) error {
	for last := errors.New("no answer"); last != nil; {
		p.mu.Lock()
		next := p.next
		p.mu.Unlock()
		loops.Signal(p.wake)
		select {
		case <-ctx.Done():
			return fmt.Errorf("cannot reach a majority of the nodes that hold the cluster's settings (%v): %w", last, ctx.Err())
		case <-next.done:
			last = next.err
		}
	}
	return nil
}

// pullSource is what a puller works on. Only fetch is called on other goroutines than run's.
type pullSource struct {
	// timeout is the next pull's, given how the last one ended.
	timeout func(last error) time.Duration
	fetch   func(context.Context) (update, error)
	// take gets what was current at some moment after began. Its first error fails the pull, and its second ends run.
	take func(u update, began time.Time) (failed, fatal error)
}

func (p *puller) run(ctx context.Context, source pullSource) error {
	type result struct {
		*pull
		update
		err error
	}
	var fetching sync.WaitGroup
	defer fetching.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	results, due := make(chan result), time.NewTimer(0)
	defer due.Stop()
	var underWay []*pull // oldest first
	timeout, wake := source.timeout(nil), p.wake
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-wake:
			due.Reset(0)
		case <-due.C:
			this := p.begin()
			var pulling context.Context
			pulling, this.cancel = context.WithTimeout(ctx, timeout)
			fetching.Go(func() {
				u, err := source.fetch(pulling)
				select {
				case results <- result{this, u, err}:
				case <-ctx.Done():
				}
			})
			underWay, wake = append(underWay, this), nil
			due.Reset(timeout / mostPulls)
		case r := <-results:
			at := slices.Index(underWay, r.pull)
			if at < 0 {
				continue // a later one has done its work
			}
			if r.err == nil {
				var fatal error
				r.err, fatal = source.take(r.update, r.began)
				if fatal != nil {
					return fatal
				}
			}
			from := at
			if r.err == nil {
				from = 0
			}
			for _, ended := range underWay[from : at+1] {
				ended.end(r.err)
			}
			underWay, timeout = slices.Delete(underWay, from, at+1), source.timeout(r.err)
			switch {
			case len(underWay) > 0:
			case r.err != nil:
				due.Reset(retryEvery)
			default:
				wake = p.wake
				due.Reset(loops.OnGrid(pullEvery - clock.Since(r.began)))
			}
		}
	}
}

func (p *puller) begin() *pull {
	select {
	case <-p.wake: // this pull answers it
	default:
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	this := p.next
	p.next, this.began = newPull(), clock.Now()
	return this
}
