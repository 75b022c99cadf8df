//go:build !linux

package wakeups

import (
	"net"
	"syscall"
)

// DeferAccept does nothing.
func DeferAccept(string, string, syscall.RawConn) error { return nil }

// DelayAcks does nothing.
func DelayAcks(*net.TCPListener) error { return nil }
