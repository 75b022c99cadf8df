package wakeups

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// SetLowWater has a socket wake its reader only once so many bytes wait, or the stream has ended. Lowering it wakes the reader if they do.
func SetLowWater(socket syscall.RawConn, bytes int) {
	// Both fail only once the socket is closed, which its reader hears.
	_ = socket.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, bytes) })
}

// Unread returns how many bytes wait in a socket.
func Unread(socket syscall.RawConn) (bytes int) {
	_ = socket.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) }) // none once it is closed
	return bytes
}
