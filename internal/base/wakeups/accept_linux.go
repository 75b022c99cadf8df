package wakeups

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// DeferAccept is a net.ListenConfig.Control for servers whose clients speak first: a connection is accepted once it has bytes to read.
func DeferAccept(_, _ string, raw syscall.RawConn) error {
	const seconds = 3 // after which a silent one is accepted too
	return setTCPOption(raw, unix.TCP_DEFER_ACCEPT, seconds)
}

// DelayAcks has a listener's connections acknowledge a request with its answer. Linux starts each by acknowledging every segment in
// a packet of its own. Listening clears the option, so it cannot be set in a Control.
func DelayAcks(listener *net.TCPListener) error {
	raw, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	return setTCPOption(raw, unix.TCP_QUICKACK, 0)
}

func setTCPOption(raw syscall.RawConn, option, value int) (err error) {
	closed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, option, value) })
	return errors.Join(closed, err)
}
