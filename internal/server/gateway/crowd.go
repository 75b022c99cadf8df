package gateway

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/cores"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

const (
	checkPeriod = time.Second
	// cutOffChecks in a row without a quorum end the live replies. Fewer may be connections that are being replaced.
	cutOffChecks = 4
	// renewalSpread keeps the live replies that a change of roster ends from all coming back at once. A large crowd takes longer, at movesPerCore.
	renewalSpread = 16 * time.Second
)

// Only a reply's start can tell a device of new CAs and addresses, and one that never reconnected would be shut out by them.
var errRosterChanged = wire.Refuse(wire.CodeUnavailable, "the cluster's addresses or keys have changed: connect again to learn them")

var errSuperseded = &wire.Refusal{Code: wire.CodeOverloaded, Message: "this device has too many newer live replies on the node", RetryAfterMS: 10_000}

// crowd is a node's live replies, and what serves them.
type crowd struct {
	life    context.Context
	end     context.CancelFunc
	running sync.WaitGroup
	feeds   map[replica.ShardID]*feed
	gate    cores.Gate // for the feeds, which need not queue behind new requests
	senders senders

	mu      sync.Mutex
	replies map[*liveReply]struct{}
}

func newCrowd(g *Gateway) *crowd {
	c := &crowd{feeds: map[replica.ShardID]*feed{}, gate: cores.NewGate(), senders: senders{work: make(chan struct{}, 1)}, replies: map[*liveReply]struct{}{}}
	c.life, c.end = context.WithCancel(context.Background())
	for _, id := range g.router.Shards() {
		c.feeds[id] = &feed{Gateway: g, shard: id, audiences: newAudiences(), paces: paces{}}
	}
	return c
}

// add starts a reply's goroutine, unless the node has stopped.
func (c *crowd) add(l *liveReply, early []byte) (added bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.life.Err() != nil {
		return false
	}
	c.replies[l] = struct{}{}
	c.running.Go(func() {
		l.listen(early)
		l.close()
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.replies, l)
	})
	return true
}

func (c *crowd) all() []*liveReply {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Keys(c.replies))
}

func (c *crowd) size() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.replies)
}

// endOldest ends a device's oldest live reply. One whose link has dropped stays open until a heartbeat fails, and many would lock it out.
func (c *crowd) endOldest(device string) {
	own := slices.DeleteFunc(c.all(), func(l *liveReply) bool { return l.grant.Device != device || l.ctx.Err() != nil })
	if len(own) > 1 {
		slices.MinFunc(own, func(a, b *liveReply) int { return a.began.Compare(b.began) }).end(errSuperseded)
	}
}

// Run serves the live replies until ctx ends, and then closes them.
func (g *Gateway) Run(ctx context.Context) {
	c := g.crowd
	for range cores.All {
		c.running.Go(func() { c.senders.run(ctx) })
	}
	c.running.Go(func() { loops.Every(ctx, checkPeriod, nil, g.surveyIfDue) })
	c.running.Go(func() { loops.Every(ctx, spreadPeriod, nil, g.spread) })
	cutOff, paused, known := 0, 0, roster{}
	loops.Every(ctx, checkPeriod, nil, func(context.Context) {
		for _, f := range c.feeds {
			f.check()
		}
		cutOff++
		if HasQuorum(g.cluster, g.transport) {
			cutOff = 0
		} else if cutOff >= cutOffChecks {
			for _, l := range c.all() {
				l.end(errCutOff)
			}
		}
		paused++
		if !g.paused() {
			paused = 0
		}
		g.endLongPause(paused)
		if now := rosterOf(g.cluster); now != known {
			known = now
			for _, l := range c.all() {
				l.checkRoster(now)
			}
		}
	})
	c.mu.Lock()
	c.end()
	c.mu.Unlock()
	c.running.Wait()
}

// checkRoster has the device connect again soon, if it must learn of a change.
func (l *liveReply) checkRoster(now roster) {
	l.checkErasures(now.erased)
	if !l.told.servesFor(now) && !l.renewing.Swap(true) {
		spread := max(renewalSpread, time.Duration(l.crowd.size())*time.Second/time.Duration(movesPerCore*cores.All))
		time.AfterFunc(rand.N(spread), func() { l.end(errRosterChanged) })
	}
}
