// Package peek looks at what the kernel holds for a connection, without reading it and without waiting.
package peek

import (
	"net"
	"syscall"
)

// State is what a read would find.
type State int

// A connection that has no descriptor is always Empty.
const (
	Empty State = iota
	Unread
	Closed
)

// At returns the state of c.
func At(c net.Conn) State {
	socket, ok := c.(syscall.Conn)
	if !ok {
		return Empty
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return Closed
	}
	state := Closed // Control fails only if it is
	_ = raw.Control(func(fd uintptr) {
		n, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
		switch {
		case n > 0:
			state = Unread
		case err == syscall.EAGAIN || err == syscall.EINTR:
			state = Empty
		}
	})
	return state
}
