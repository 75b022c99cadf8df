package route

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/peer"
)

// Downloads must not starve reconnects. So an answer over smallAnswer leaves roomForLarge of the streams to others.
// A bulk download leaves roomForBulk, since it keeps its stream while it waits for the holder's cores.
const (
	smallAnswer               = 32 << 10
	roomForLarge, roomForBulk = 1.0 / 4, 3.0 / 4
	// A download that finds no room waits for so long. Bulk ones get only what is left of the holder's cores, which may be little for a minute.
	largeStreamWait, bulkStreamWait = 10 * time.Second, 90 * time.Second
	// queuesBulk is the share of a node's CPU from which its bulk downloads wait.
	queuesBulk = 0.8
)

var (
	errNoStream = &wire.Refusal{Code: wire.CodeOverloaded, Message: "this node is passing on all the requests that it can", RetryAfterMS: 1000}
	// errNoLargeStream is not tried again within its request, since each try has the holder plan the answer.
	errNoLargeStream = &wire.Refusal{Code: wire.CodeOverloaded, Message: "this node is passing on all the downloads that it can", RetryAfterMS: 2000}
	errNoBulkStream  = errors.New("the answer is a bulk download, and has no stream")
)

// streamCount bounds the answers that are open from each peer. One stays open, on both nodes, until its device has read it.
// Each pair of nodes that are up gets an equal share, so the holder's are bounded too.
type streamCount struct {
	size int

	mu    sync.Mutex
	peers map[peer.NodeID]*peerStreams
}

type peerStreams struct {
	share, open, bulk int
	waiting           []*streamWaiter
}

type streamWaiter struct {
	bulk    bool
	granted chan func()
}

func (s *streamCount) ofLocked(node peer.NodeID, nodes int) *peerStreams {
	if s.peers[node] == nil {
		s.peers[node] = &peerStreams{}
	}
	p := s.peers[node]
	p.share = max(s.size/max(nodes-1, 1), 16)
	return p
}

// roomAfter returns the part of the streams that is left if so many are open.
func (p *peerStreams) roomAfter(open int) float64 { return float64(p.share-open) / float64(p.share) }

// take counts a stream until release is first called, and returns the part of the peer's streams that is then left. release is nil if there is no room.
func (s *streamCount) take(node peer.NodeID, nodes int) (release func(), room float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.ofLocked(node, nodes)
	if p.open >= p.share {
		return nil, 0
	}
	release = s.openLocked(p, 0)
	return release, p.roomAfter(p.open)
}

func (s *streamCount) openLocked(p *peerStreams, bulk int) (release func()) {
	p.open, p.bulk = p.open+1, p.bulk+bulk
	return sync.OnceFunc(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		p.open, p.bulk = p.open-1, p.bulk-bulk
		s.grantLocked(p)
	})
}

// await is take for a download, which waits for its room. Bulk ones come last. It returns nil if ctx ends first.
func (s *streamCount) await(ctx context.Context, node peer.NodeID, nodes int, bulk bool) (release func()) {
	s.mu.Lock()
	p, w := s.ofLocked(node, nodes), &streamWaiter{bulk, make(chan func(), 1)}
	at := len(p.waiting)
	for !bulk && at > 0 && p.waiting[at-1].bulk {
		at--
	}
	p.waiting = slices.Insert(p.waiting, at, w)
	s.grantLocked(p)
	s.mu.Unlock()
	select {
	case release := <-w.granted:
		return release
	case <-ctx.Done():
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	at = slices.Index(p.waiting, w)
	if at < 0 {
		return <-w.granted
	}
	p.waiting = slices.Delete(p.waiting, at, at+1)
	return nil
}

func (s *streamCount) grantLocked(p *peerStreams) {
	for len(p.waiting) > 0 && p.roomAfter(p.open+1) >= roomForLarge {
		w, bulk := p.waiting[0], 0
		if w.bulk {
			bulk = 1
		}
		if w.bulk && p.roomAfter(p.bulk+1) < roomForBulk {
			return
		}
		p.waiting = slices.Delete(p.waiting, 0, 1)
		w.granted <- s.openLocked(p, bulk)
	}
}

// nodesUp counts this node too. Those that are left after a fault take on the lost ones' devices, and need their streams.
func (r *Router) nodesUp() (up int) {
	for _, n := range r.cluster.View().Nodes {
		if n.ID == r.transport.Self() || r.transport.Alive(n.ID) {
			up++
		}
	}
	return up
}
