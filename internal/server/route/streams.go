package route

import (
	"sync"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/peer"
)

// Downloads must not starve reconnects. So an answer over smallAnswer leaves roomForLarge of the streams to others.
// A bulk download leaves roomForBulk, since it keeps its stream while it waits for the holder's cores.
const (
	smallAnswer               = 32 << 10
	roomForLarge, roomForBulk = 1.0 / 4, 3.0 / 4
)

var (
	errNoStream = &wire.Refusal{Code: wire.CodeOverloaded, Message: "this node is passing on all the requests that it can", RetryAfterMS: 1000}
	// errNoLargeStream is not tried again within its request, since each try has the holder plan the answer.
	errNoLargeStream = &wire.Refusal{Code: wire.CodeOverloaded, Message: "this node is passing on all the downloads that it can", RetryAfterMS: 2000}
)

// streamCount bounds the answers that are open from each peer. One stays open, on both nodes, until its device has read it.
// Each pair of nodes that are up gets an equal share, so the holder's are bounded too.
type streamCount struct {
	size int

	mu   sync.Mutex
	open map[peer.NodeID]int
}

// take counts a stream until release is first called, and returns the part of the peer's streams that is then left. release is nil if there is no room.
func (s *streamCount) take(node peer.NodeID, nodes int) (release func(), room float64) {
	share := max(s.size/max(nodes-1, 1), 16)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open[node] >= share {
		return nil, 0
	}
	s.open[node]++
	return sync.OnceFunc(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.open[node]--
	}), float64(share-s.open[node]) / float64(share)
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
