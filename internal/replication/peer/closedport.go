package peer

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/loops"
)

// Either end may dial a link, but only its reader dials a stream. So a node whose port takes no new connections stays linked, and
// cannot tell by itself that nobody can fetch a snapshot from it. A peer that finds that out tells it, for as long as it lasts.

const (
	methodPortClosed = "peer.port-closed"
	// portClosedLife outlasts the time between two such messages.
	portClosedLife = 3 * (probeEvery + handshakeTimeout)
)

var errPortClosed = errors.New("it is linked, but new connections to it fail")

// dialStream opens a connection for streams. It fails at once while those are known to fail, so that the caller can ask another node.
func (s *session) dialStream(ctx context.Context) (*conn, error) {
	if s.portClosed.Load() {
		return nil, errPortClosed
	}
	start := clock.Now()
	c, err := s.link.dial(ctx, s.ctx, purposeStream, s.via)
	if err != nil && (ctx.Err() == nil || clock.Since(start) > probeTimeout) && !s.probingPort.Swap(true) && !s.link.t.spawn(s.watchPort) {
		s.probingPort.Store(false)
	}
	return c, err
}

func (s *session) takesConnections() bool {
	c, err := s.link.dial(s.ctx, s.ctx, purposeStream, s.via)
	if err == nil {
		c.close(net.ErrClosed)
	}
	return err == nil
}

// watchPort dials until that works. It blames the peer only while this node can dial another, or has no other.
func (s *session) watchPort() {
	defer s.probingPort.Store(false)
	defer s.portClosed.Store(false)
	for !s.takesConnections() && s.ctx.Err() == nil {
		s.portClosed.Store(true)
		others := slices.DeleteFunc(s.link.t.sessions(), func(other *session) bool { return other == s })
		if len(others) == 0 || others[rand.N(len(others))].takesConnections() {
			_ = s.sendMessage(methodPortClosed, nil) // a failure ends the session
		}
		loops.Sleep(s.ctx, probeEvery)
	}
}

func (t *Transport) hearPortClosed(from NodeID, _ []byte) {
	if s := t.session(from); s != nil {
		s.toldPortClosed.Store(new(clock.Now()))
	}
}

// ShutOut returns the linked peers that have lately said that they cannot open a connection to this node.
func (t *Transport) ShutOut() []NodeID {
	return t.peersWith(func(s *session) bool {
		told := s.toldPortClosed.Load()
		return told != nil && clock.Since(*told) < portClosedLife
	})
}

// ClosedPorts returns the linked peers to which this node cannot open a connection.
func (t *Transport) ClosedPorts() []NodeID {
	return t.peersWith(func(s *session) bool { return s.portClosed.Load() })
}

func (t *Transport) peersWith(has func(*session) bool) (peers []NodeID) {
	for _, s := range t.sessions() {
		if has(s) {
			peers = append(peers, s.link.node)
		}
	}
	slices.Sort(peers)
	return peers
}
