package peer

import (
	"cmp"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
)

const (
	// A node keeps this many idle stream connections, shared out among its peers, but between these bounds for each.
	// They and the peers' own take files from the node's reserve.
	idleStreamsInAll = 512
	minIdleStreams   = 4
	maxIdleStreams   = 64
	// Any more are kept for surplusLife. On a busy node streams end and begin in crowds, and each new connection costs a handshake
	// at both ends. They take no more files than those streams did.
	surplusLife = 3 * time.Second
)

type idleConn struct {
	*conn
	since time.Time
}

func (s *session) idleStream() *conn {
	s.state.Lock()
	defer s.state.Unlock()
	if len(s.idle) == 0 {
		return nil
	}
	c := s.idle[len(s.idle)-1]
	s.idle = slices.Delete(s.idle, len(s.idle)-1, len(s.idle))
	return c.conn
}

func (s *session) keepIdle(c *conn) {
	s.state.Lock()
	defer s.state.Unlock()
	s.idle = append(s.idle, idleConn{c, clock.Now()})
}

func (s *session) closeSurplus(now time.Time) {
	t := s.link.t
	inAll := min(cmp.Or(t.cfg.IdleStreams, idleStreamsInAll), idleStreamsInAll)
	kept := min(max(inAll/int(t.linkCount.Load()), minIdleStreams), maxIdleStreams)
	s.state.Lock()
	defer s.state.Unlock()
	surplus := 0
	for ; surplus < len(s.idle)-kept && now.Sub(s.idle[surplus].since) > surplusLife; surplus++ {
		s.idle[surplus].close(errAbandoned)
	}
	s.idle = slices.Delete(s.idle, 0, surplus)
}
