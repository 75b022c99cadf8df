package link

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// mute has the kernel discard all that comes for a socket, so that the other end gets no acknowledgement either.
func mute(socket net.Conn) {
	tcp, ok := socket.(syscall.Conn)
	if !ok {
		return
	}
	keepNothing := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	if raw, err := tcp.SyscallConn(); err == nil {
		// These fail only once the socket is closed.
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &keepNothing)
		})
	}
}
