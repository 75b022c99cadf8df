package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/route"
)

const (
	// passPause lets the changes that follow a shard's pass gather. Each region also has a pace of its own (pace.go).
	passPause = 25 * time.Millisecond
	// The pause between polls bounds those of a shard that commits without rest. It grows as the node's cores fill.
	leastPollPause, longestPollPause = 10 * time.Millisecond, 200 * time.Millisecond
	// pollHold is added on a swamped node, where a call for each of a shard's changes costs more than planning them.
	pollHold = 300 * time.Millisecond
	// failurePause bounds the attempts on a shard that does not answer.
	failurePause = 100 * time.Millisecond
	// feedPatience is how many checks may find that a feed has not heard from its leader, or has not finished planning.
	feedPatience = int(2 * route.QuietPeriod / checkPeriod)
)

// A feed follows one shard for all of a node's live replies, whether the node holds it or not. It runs only while it has an audience.
type feed struct {
	*Gateway
	shard replica.ShardID

	mu sync.Mutex // is taken before any reply's
	audiences
	paces   paces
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
	if len(f.due)+len(f.changed) > 0 {
		loops.Signal(f.wake)
	}
}

// locked runs do, unless the run that ctx belongs to has been stopped.
func (f *feed) locked(ctx context.Context, do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if ctx.Err() == nil {
		do()
	}
}

// check stops a feed that nobody needs, or that is stuck. Each reply then tries by itself, and tells its device if that fails too.
func (f *feed) check() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.paces.forgetOld(clock.Now())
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
		for len(table.audiences) > 0 {
			f.dismiss(table.audiences[0])
		}
	}
	f.audiences = newAudiences()
}

// listen marks the audiences whose tables change.
func (f *feed) listen(ctx context.Context) {
	for after, pause := uint64(0), time.Duration(0); loops.Sleep(ctx, pause); {
		changed, err := f.changes.Await(ctx, f.shard, after)
		if err != nil {
			after, pause = 0, failurePause // the shard may come back with another history
			continue
		}
		after, pause = changed.Applied, f.pollPause()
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
			f.wakeLocked()
		})
	}
}

func (f *feed) pollPause() time.Duration {
	b := f.busyness()
	return b.gap(leastPollPause, longestPollPause) + b.hold(pollHold)
}

// serve brings the marked audiences up to date.
func (f *feed) serve(ctx context.Context, wake <-chan struct{}) {
	var gathered <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-wake:
		case <-gathered:
		}
		p := pass{feed: f, sent: map[string]volume{}}
		p.run(ctx)
		f.crowd.senders.wake(p.readers...) // only now, so that an upload to several tables reaches a device in one packet
		gathered = nil
		if p.gathering > 0 {
			gathered = time.After(max(p.gathering, f.pollPause())) // a busy node leaves most turns to the pass after the next poll
		}
		if len(p.readers) > 0 {
			loops.Sleep(ctx, passPause)
		}
		if p.failed {
			loops.Sleep(ctx, failurePause)
		}
	}
}
