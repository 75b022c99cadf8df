package peer

import (
	"net"

	"github.com/grouplog/grouplog/internal/base/peek"
)

// hasUnread reports whether the kernel holds bytes that the connection's reader has not taken yet.
func hasUnread(c net.Conn) bool {
	if inner, ok := c.(tunnel); ok {
		return !inner.outer.sock.awaitsNetwork()
	}
	return peek.At(c) == peek.Unread
}
