package sockets

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Conn is a connection that works the same before and after Pool.Take has moved it to a worker.
type Conn struct {
	// Accepted is the connection as it came. It is closed by the move.
	Accepted net.Conn

	moving sync.Mutex // keeps a close from falling in the middle of the move
	moved  atomic.Pointer[movedConn]
}

// stream is the part of a net.Conn that moves.
type stream interface {
	Read([]byte) (int, error)
	Write([]byte) (int, error)
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
	Close() error
}

func (c *Conn) stream() stream {
	if m := c.moved.Load(); m != nil {
		return m
	}
	return c.Accepted
}

func (c *Conn) Read(p []byte) (int, error)  { return c.stream().Read(p) }
func (c *Conn) Write(p []byte) (int, error) { return c.stream().Write(p) }

// LocalAddr is as in net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.Accepted.LocalAddr() }

// RemoteAddr is as in net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.Accepted.RemoteAddr() }

// SetReadDeadline is as in net.Conn.
func (c *Conn) SetReadDeadline(t time.Time) error { return c.stream().SetReadDeadline(t) }

// SetWriteDeadline is as in net.Conn.
func (c *Conn) SetWriteDeadline(t time.Time) error { return c.stream().SetWriteDeadline(t) }

// SetDeadline is as in net.Conn.
func (c *Conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

// Close lets the kernel deliver what it has.
func (c *Conn) Close() error {
	c.moving.Lock()
	defer c.moving.Unlock()
	return c.stream().Close()
}

// Abort closes with a reset, which frees what the kernel holds.
func (c *Conn) Abort() {
	c.moving.Lock()
	defer c.moving.Unlock()
	if m := c.moved.Load(); m != nil {
		_ = m.end(aborted) // each of these fails only once it is closed
	} else if tcp, ok := c.Accepted.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0)
	}
	_ = c.Accepted.Close()
}

// Offer writes as much as it can without waiting for the link, and returns how much that was. It leaves errors for the next Write.
func (c *Conn) Offer(p []byte) (taken int) {
	if m := c.moved.Load(); m != nil {
		return m.offer(p)
	}
	if raw := c.Raw(); raw != nil {
		_ = raw.Control(func(fd uintptr) { taken, _ = syscall.Write(int(fd), p) })
	}
	return max(taken, 0)
}

// Raw returns the system's socket, or nil if there is none. It is closed by the move.
func (c *Conn) Raw() syscall.RawConn {
	if conn, ok := c.Accepted.(syscall.Conn); ok {
		raw, _ := conn.SyscallConn() // nil after a failure
		return raw
	}
	return nil
}
