package gateway

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// A node that has not confirmed its settings lately cannot tell who has been revoked. Its live replies then pause: they keep their
// heartbeats, and neither send nor accept data. An overloaded node would otherwise turn all its devices into handshakes.

const (
	// After pausedChecks in a row the live replies move, if another node can take them. After longestPause they end in any case,
	// so that the devices learn that they are not up to date.
	pausedChecks, longestPause = 5, 30
	// pausedSpread is the time over which they then leave.
	pausedSpread = 3 * time.Second
)

var errOutOfTouch = wire.Refuse(wire.CodeUnavailable, "this node has lost touch with the cluster")

func (g *Gateway) paused() bool { return !g.cluster.Verifier().Current() }

// allowed waits out a pause, and says whether the device may still be served.
func (s *session) allowed(ctx context.Context) error {
	if err := s.cluster.Verifier().Await(ctx, s.grant); err != nil {
		return TokenRefusal(err)
	}
	return nil
}

// checkToken comes before each read and each commit.
func (s *session) checkToken(ctx context.Context) error {
	if s.reply.allowed != nil {
		if err := s.allowed(ctx); err != nil {
			return err
		}
	}
	return s.grant.CheckExpiry()
}

// takeSendable is takeQueue, but in a pause it leaves the updates until that is over. The caller holds writing.
func (l *liveReply) takeSendable() outgoing {
	if !l.paused() {
		return l.takeQueue()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	bare := outgoing{due: l.queue.referral != nil || clock.Until(l.heartbeatAt) < heartbeatGrid, putsOff: true, referral: l.queue.referral}
	l.queue.due, l.queue.referral = false, nil
	if len(l.queue.deliveries) > 0 && !l.resuming.Swap(true) {
		go func() {
			_ = l.allowed(l.ctx) // the reply has ended if it fails
			l.resuming.Store(false)
			l.mu.Lock()
			l.queue.due = true
			l.mu.Unlock()
			l.crowd.senders.wake(l)
		}()
	}
	return bare
}

// sitOutPause is for a holder of writing, whose heartbeats the senders cannot send. The first is due after so long.
func (l *liveReply) sitOutPause(first, period time.Duration) error {
	if !l.paused() {
		return nil
	}
	l.openReply(period)
	l.reply.heartbeat.Reset(first)
	if err := l.allowed(l.ctx); err != nil {
		return err
	}
	l.closeReply()
	l.reply = nil
	return nil
}

// endLongPause sends the live replies away if the pause has lasted for so many checks. Those that have not left by its end stay.
func (g *Gateway) endLongPause(checks int) {
	if checks < pausedChecks || checks < longestPause && !slices.ContainsFunc(g.cluster.View().Nodes, g.hasRoom) {
		return
	}
	for _, l := range g.crowd.all() {
		if l.leaving.Swap(true) {
			continue
		}
		time.AfterFunc(rand.N(pausedSpread), func() {
			if g.paused() {
				l.sendAway(l.referralTo(g.hasRoom), errOutOfTouch)
			} else {
				l.leaving.Store(false)
			}
		})
	}
}
