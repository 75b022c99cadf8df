//go:build !linux

package link

import "net"

// mute needs Linux. Elsewhere the kernel goes on acknowledging until the socket's buffer is full.
func mute(net.Conn) {}
