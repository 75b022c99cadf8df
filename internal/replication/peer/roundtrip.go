package peer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/loops"
)

const (
	methodPing = "peer.ping"
	// A link's round trip is the least of its last keptPings, which leaves out passing queues.
	pingEvery = 2 * time.Second
	keptPings = 4
)

func servePing(context.Context, NodeID, []byte) ([]byte, error) { return nil, nil }

// RoundTrip returns how far away a node is, or was when it was last connected. It is zero if that is not known.
func (t *Transport) RoundTrip(node NodeID) time.Duration {
	if l := lookup(t, t.links, node); l != nil {
		return time.Duration(l.roundTrip.Load())
	}
	return 0
}

// pingEach reports the round trip of one ping after another, until ctx or the session ends.
func (s *session) pingEach(ctx context.Context, pause time.Duration, report func(time.Duration)) {
	for {
		began := clock.Now()
		// The last release lacks the method, and its saying so takes as long.
		if _, err := s.call(ctx, methodPing, nil); err != nil && !errors.As(err, new(*RemoteError)) {
			return
		}
		report(clock.Since(began))
		if !loops.Sleep(ctx, pause) {
			return
		}
	}
}

func (s *session) measureRoundTrips() {
	var recent []time.Duration
	s.pingEach(s.ctx, pingEvery, func(roundTrip time.Duration) {
		recent = append(recent[max(len(recent)+1-keptPings, 0):], roundTrip)
		s.link.roundTrip.Store(int64(slices.Min(recent)))
	})
}
