//go:build !linux

package wakeups

import (
	"io"
	"net"
	"time"
)

// Socket reads a connection in the ordinary way.
type Socket struct{ io.Reader }

// NewSocket takes any connection.
func NewSocket(conn net.Conn) *Socket { return &Socket{conn} }

// Poll does nothing.
func (*Socket) Poll(time.Duration) {}

// TryWrite returns 0.
func (*Socket) TryWrite([]byte) int { return 0 }
