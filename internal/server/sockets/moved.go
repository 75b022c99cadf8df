package sockets

import (
	"cmp"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
)

// A movedConn is the node's end of a connection that a worker holds. The worker's mutex guards it.
type movedConn struct {
	worker  *worker
	number  uint32
	changed sync.Cond

	maySend    int
	received   []byte
	uncredited int   // bytes that have been read
	ended      bool  // nothing follows received
	failure    error // it is closed or broken

	readDeadline, writeDeadline time.Time
}

func (m *movedConn) Read(p []byte) (int, error) {
	m.worker.mu.Lock()
	defer m.worker.mu.Unlock()
	for {
		switch {
		case passed(m.readDeadline):
			return 0, os.ErrDeadlineExceeded
		case len(m.received) > 0:
			return m.readLocked(p), nil
		case m.failure != nil || m.ended:
			return 0, cmp.Or(m.failure, io.EOF)
		}
		m.waitLocked(m.readDeadline)
	}
}

func (m *movedConn) readLocked(p []byte) int {
	n := copy(p, m.received)
	m.received, m.uncredited = m.received[n:], m.uncredited+n
	if len(m.received) == 0 {
		m.received = nil
	}
	if m.uncredited >= creditStep && m.failure == nil {
		m.worker.queueLocked(frame{credit, m.number, m.uncredited}, nil)
		m.uncredited = 0
	}
	return n
}

func (m *movedConn) Write(p []byte) (written int, _ error) {
	m.worker.mu.Lock()
	defer m.worker.mu.Unlock()
	for written < len(p) {
		switch {
		case m.failure != nil:
			return written, m.failure
		case passed(m.writeDeadline):
			return written, os.ErrDeadlineExceeded
		case m.maySend == 0:
			m.waitLocked(m.writeDeadline)
		default:
			written += m.offerLocked(p[written:])
		}
	}
	return written, nil
}

func (m *movedConn) offer(p []byte) int {
	m.worker.mu.Lock()
	defer m.worker.mu.Unlock()
	return m.offerLocked(p)
}

func (m *movedConn) offerLocked(p []byte) int {
	m.worker.awaitRoomLocked()
	n := min(len(p), m.maySend)
	if n == 0 || m.failure != nil {
		return 0
	}
	m.maySend -= n
	m.worker.queueLocked(frame{data, m.number, n}, p[:n])
	return n
}

func passed(deadline time.Time) bool { return !deadline.IsZero() && clock.Until(deadline) <= 0 }

// waitLocked returns at the deadline, or when anything has changed.
func (m *movedConn) waitLocked(deadline time.Time) {
	if !deadline.IsZero() {
		defer time.AfterFunc(clock.Until(deadline), func() { m.change(func() {}) }).Stop()
	}
	m.changed.Wait()
}

func (m *movedConn) change(do func()) {
	m.worker.mu.Lock()
	defer m.worker.mu.Unlock()
	do()
	m.changed.Broadcast()
}

func (m *movedConn) SetReadDeadline(t time.Time) error {
	m.change(func() { m.readDeadline = t })
	return nil
}

func (m *movedConn) SetWriteDeadline(t time.Time) error {
	m.change(func() { m.writeDeadline = t })
	return nil
}

func (m *movedConn) Close() error { return m.end(closed) }

func (m *movedConn) end(how kind) (err error) {
	m.change(func() {
		if m.failure == net.ErrClosed {
			err = net.ErrClosed
			return
		}
		m.failure, m.received = net.ErrClosed, nil
		m.worker.queueLocked(frame{how, m.number, 0}, nil)
	})
	return err
}

// hearLocked takes a frame from the worker.
func (m *movedConn) hearLocked(f frame, payload []byte) {
	switch {
	case m.failure != nil:
		return
	case f.kind == data:
		m.received = append(m.received, payload...)
	case f.kind == credit:
		m.maySend += f.count
	case f.kind == ended:
		m.ended = true
	case f.kind == broken:
		m.failure = syscall.ECONNRESET
	}
	m.changed.Broadcast()
}
