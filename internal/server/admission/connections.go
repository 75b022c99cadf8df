package admission

import (
	"context"
	"syscall"
	"time"

	"github.com/grouplog/grouplog/internal/server/sockets"
)

// peerFiles are kept from connections, for the peers, the Raft log and attachments.
const peerFiles = 2000

// OpenFiles returns the process's limit.
func OpenFiles() int64 {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it fails only on bad arguments
	return int64(min(limit.Cur, 1<<30))
}

// connectionBudget allows as many connections as the process has files to spare.
func connectionBudget() Budget { return connectionsFor(OpenFiles()) }

// PeerStreams returns how many streams of tables a node may have open to its peers, and they to it. Each takes a file,
// and about a request's memory, on both.
func PeerStreams(memory int64) int {
	files := OpenFiles()
	return int(min(max(min(files/16, peerFiles*3/8), files/32), memory/8/requestBytes))
}

// StoreFiles returns how many of a process's files the store may keep open. With 2,000, it reopens none before it holds 32 GB of segments.
func StoreFiles(files int64) int64 { return min(files/4, max(files/10, 2000), 4000) }

// connectionsFor leaves a reserve, since a store that cannot open a file stops the node.
func connectionsFor(files int64) Budget {
	return newBudget(files - StoreFiles(files) - min(files/4, peerFiles))
}

const (
	// spareConnections are kept from requests with a token, so that operators and probes get in.
	spareConnections = 64
	// lobbyGrace is how long a connection without a request keeps its file from a new one. Any less, and a storm's handshakes would end each other.
	lobbyGrace = 3 * time.Second
)

// TakeConnection waits for room for one more connection, and makes it at the cost of those that linger in the lobby.
func (c *Control) TakeConnection(ctx context.Context) (release func(), err error) {
	for ctx.Err() == nil {
		if c.Connections.used.Load() >= c.Connections.size {
			c.Lobby.evictOlderThan(lobbyGrace)
		}
		brief, cancel := context.WithTimeout(ctx, lobbyGrace/10)
		release, err := c.Connections.Take(brief, 1)
		cancel()
		if err == nil {
			return release, nil
		}
	}
	return nil, ctx.Err()
}

// SpareConnections refuses a request with a token that would take one of the last connections.
func (c *Control) SpareConnections() error {
	over := c.Connections.used.Load() + spareConnections - c.Connections.size
	if over > 0 && over > c.Lobby.count() {
		return overloaded(cheapRetry, "this node has all the connections that it can hold")
	}
	return nil
}

// Crowded reports whether a device that is shed should lose its connection too. Keeping it saves a handshake, but a
// whole fleet that is waiting would not fit.
func (c *Control) Crowded() bool {
	return c.Connections.used.Load() > min(c.Connections.size/2, c.maxBuffers/requestBytes/4)
}

// SpareFile moves a live reply's connection to a worker, unless the node has few. That leaves most of its own files to a storm of reconnects.
// release is the one from TakeConnection.
func (c *Control) SpareFile(conn *sockets.Conn, release func()) {
	if c.Connections.used.Load() > c.ownConnections {
		c.Workers.Take(conn, release)
	}
}

// LiveRoom returns how many live replies the node has, and how many it could hold if the others were small.
func (c *Control) LiveRoom() (held, most int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.liveReplies, min(c.liveReplies+c.maxLive-c.live, c.maxLiveReplies())
}
