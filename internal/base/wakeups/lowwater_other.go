//go:build !linux

package wakeups

import "syscall"

// SetLowWater does nothing.
func SetLowWater(syscall.RawConn, int) {}

// Unread returns 0.
func Unread(syscall.RawConn) int { return 0 }
