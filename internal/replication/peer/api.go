// Package peer carries messages, calls and byte streams between nodes over mutual TLS.
//
// Two nodes keep one connection between them for messages and calls. Within one connection nothing is lost
// or reordered, and watchers are told whenever it is replaced. Keepalives on it decide whether a peer is
// alive and its link quick enough (health.go, capacity.go). A link that is cut or stalled goes through a third node (detour.go).
// Streams use connections of their own, so that bulk bytes never delay a small message.
package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"strconv"
)

// NodeID names a node. Zero names none.
type NodeID uint64

func (id NodeID) String() string { return strconv.FormatUint(uint64(id), 10) }

// MaxMessage is the largest message, request or reply.
const MaxMessage = 96 << 20

var (
	// ErrUnreachable means that nothing was sent, so a retry is always safe.
	ErrUnreachable = errors.New("peer is unreachable")
	// ErrBroken means that the connection failed after sending: the peer may have acted.
	ErrBroken = errors.New("connection to peer broke")
	// ErrTooLarge refuses a message above MaxMessage.
	ErrTooLarge = errors.New("message is too large")
)

// RemoteError is a handler's error as the caller sees it. Only its text travels.
type RemoteError struct{ Message string }

func (e *RemoteError) Error() string { return e.Message }

// Config describes one node's end of the network.
type Config struct {
	Self NodeID
	// TLS serves both ends: it needs Certificates, RootCAs, ClientCAs and ServerName (or its own
	// verification). A client certificate is always required.
	TLS *tls.Config
	// Listener accepts plain TCP connections. The transport closes it.
	Listener net.Listener
	// Address returns a node's host:port. It must not block. If it returns "", the address that the node gave
	// when it last dialed in is used.
	Address func(NodeID) string
	// Verify, if set, refuses a peer whose certificate may not act as the node that it claims to be.
	Verify func(claimed NodeID, state tls.ConnectionState) error
	// Dial, if set, replaces the TCP dialer. Tests cut links with it.
	Dial func(ctx context.Context, to NodeID, address string) (net.Conn, error)
	// Overloaded, if set, reports whether a node is so short of CPU that it may be late without having failed. It must not block.
	Overloaded func(NodeID) bool
	// Backlog bounds the bytes that wait for the network, over all peers, beyond one frame for each. The default is 64 MiB.
	Backlog int64
	// NoDetours leaves a cut link cut. Tests of the layers above use it to keep two nodes apart.
	NoDetours bool
	Logger    *slog.Logger
	// IdleStreams, if set, lowers the number of stream connections that are kept though long unused.
	IdleStreams int
}

// Handler answers a call, on a goroutine of its own. It may keep req.
type Handler func(ctx context.Context, from NodeID, req []byte) ([]byte, error)

// StreamHandler writes a stream. Its error reaches the reader.
type StreamHandler func(ctx context.Context, from NodeID, req []byte, w io.Writer) error

// MessageHandler receives a one-way message, on the connection's own goroutine, so it must be quick.
// It may keep msg.
type MessageHandler func(from NodeID, msg []byte)

// Watcher is told when a connection to a node comes up or goes down. The calls for one node are in order
// with its messages.
type Watcher func(node NodeID, up bool)
