package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/base/cores"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/route"
)

const (
	// A change is sent at once. Those that follow it gather for leastPause, or for long enough that sending takes a fraction of the cores.
	leastPause, longestPause = 25 * time.Millisecond, time.Second
	pausePerReader           = 40 * time.Microsecond
	// pollPause bounds the polls of a shard that commits without rest, and failurePause the attempts on one that does not answer.
	pollPause, failurePause = 10 * time.Millisecond, 100 * time.Millisecond
	// feedPatience is how many checks may find that a feed has not heard from its leader, or has not finished planning.
	feedPatience = int(2 * route.QuietPeriod / checkPeriod)

	audiencesPerCall, callsAtOnce = 64, 4
)

// A feed follows one shard for all of a node's live replies, whether the node holds it or not. It runs only while it has an audience.
type feed struct {
	*Gateway
	shard replica.ShardID

	mu sync.Mutex // is taken before any reply's
	audiences
	applied uint64             // the Raft index up to which changes have marked their audiences
	stop    context.CancelFunc // nil unless it runs
	wake    chan struct{}
	// These count checks and not time, so that a node which was paused first gets its chance.
	unheard, unserved int
	serving           bool
}

// subscribe has a table sent whenever it changes. The device must have been brought to the table's head, after a barrier.
// A replica that is behind that then refuses its cursors, so no update can take it back.
func (f *feed) subscribe(s *subscription, table record.Table, at standpoint) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.stop == nil {
		ctx, stop := context.WithCancel(f.crowd.life)
		wake := make(chan struct{}, 1)
		f.stop, f.wake, f.applied, f.unheard, f.unserved, f.serving = stop, wake, 0, 0, 0, false
		f.crowd.running.Go(func() { f.listen(ctx) })
		f.crowd.running.Go(func() { f.serve(ctx, wake) })
	}
	f.join(s, table, at)
	f.wakeLocked()
}

// unsubscribe returns the standpoint of the audience that it has left, if any.
func (f *feed) unsubscribe(s *subscription) (at standpoint) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if s.audience != nil {
		at = s.audience.at
	}
	f.leave(s)
	return at
}

func (f *feed) wakeLocked() {
	if len(f.due) > 0 {
		loops.Signal(f.wake)
	}
}

// locked runs do, unless the run that ctx belongs to has been stopped.
func (f *feed) locked(ctx context.Context, do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if ctx.Err() == nil {
		do()
		f.wakeLocked()
	}
}

// check stops a feed that nobody needs, or that is stuck. Each reply then tries by itself, and tells its device if that fails too.
func (f *feed) check() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.unheard++
	if f.serving {
		f.unserved++
	}
	if f.stop == nil || len(f.byTable) > 0 && max(f.unheard, f.unserved) <= feedPatience {
		return
	}
	f.stop()
	f.stop = nil
	for _, table := range f.byTable {
		for _, a := range table {
			f.dismiss(a)
		}
	}
}

// listen marks the audiences whose tables change.
func (f *feed) listen(ctx context.Context) {
	for after, pause := uint64(0), time.Duration(0); loops.Sleep(ctx, pause); {
		changed, err := f.changes.Await(ctx, f.shard, after)
		if err != nil {
			after, pause = 0, failurePause // the shard may come back with another history
			continue
		}
		after, pause = changed.Applied, pollPause
		f.locked(ctx, func() {
			f.applied, f.unheard = changed.Applied, 0
			for _, table := range changed.Tables {
				f.markDue(table)
			}
			if changed.Unknown {
				for table := range f.byTable {
					f.markDue(table)
				}
			}
		})
	}
}

// serve brings the marked audiences up to date.
func (f *feed) serve(ctx context.Context, wake <-chan struct{}) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-wake:
		}
		p := pass{feed: f}
		p.run(ctx)
		f.crowd.senders.wake(p.readers...) // only now, so that an upload to several tables reaches a device in one packet
		if len(p.readers) > 0 {
			loops.Sleep(ctx, min(max(pausePerReader*time.Duration(len(p.readers)/cores.All), leastPause), longestPause))
		}
		if p.failed {
			loops.Sleep(ctx, failurePause)
		}
	}
}

// A pass plans once for each audience that is due. The feed's mutex guards it.
type pass struct {
	*feed
	index   uint64 // the feed's, when the pass began
	readers []*liveReply
	failed  bool
}

func (p *pass) run(ctx context.Context) {
	due := map[dialect][]*audience{}
	p.locked(ctx, func() {
		for a := range p.due {
			due[a.at.dialect] = append(due[a.at.dialect], a)
		}
		p.index, p.serving, p.due = p.applied, true, map[*audience]bool{}
	})
	var calls errgroup.Group
	calls.SetLimit(callsAtOnce)
	for _, alike := range due {
		for some := range slices.Chunk(alike, audiencesPerCall) {
			calls.Go(func() error { p.update(ctx, some); return nil })
		}
	}
	_ = calls.Wait() // they return nil
	p.locked(ctx, func() {
		if !p.failed {
			p.serving, p.unserved = false, 0
		}
	})
}

func (p *pass) update(ctx context.Context, some []*audience) {
	from := make([]standpoint, len(some))
	for i, a := range some {
		from[i] = a.at // which only this call moves
	}
	p.crowd.gate.Pass()
	updates, err := p.planUpdates(ctx, p.shard, p.index, from)
	if err == errTooMuchToShare && len(some) > 1 {
		p.update(ctx, some[:len(some)/2])
		p.update(ctx, some[len(some)/2:])
		return
	}
	p.metrics.livePlans.Add(float64(len(some)))
	p.locked(ctx, func() {
		for i, a := range some {
			switch {
			case len(a.members) == 0:
			case err == errTooMuchToShare || err == nil && updates[i] == nil:
				p.dismiss(a)
			case err != nil:
				p.due[a], p.failed = true, true
			default:
				p.readers = p.advance(a, updates[i], p.readers)
			}
		}
	})
}
