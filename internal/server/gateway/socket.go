package gateway

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/server/admission"
	"github.com/grouplog/grouplog/internal/server/sockets"
)

// probePeriod is how often a blocked write tries again. The kernel would wake it only when much of its buffer is free,
// and until then a slow link would look like a stalled one.
const probePeriod = 500 * time.Millisecond

// heartbeatBytes is more than a heartbeat takes, with its HTTP chunk and its TLS record.
const heartbeatBytes = 128

// socket is the connection beneath a device's TLS. It is an admission.Link.
type socket struct {
	*sockets.Conn
	budgets  *admission.Control
	visitor  *admission.Visitor
	release  func()       // gives its place to another connection
	hinted   atomic.Bool  // its handshake had an admission hint, so the tablet library itself is at the other end
	holdable atomic.Bool  // that library waits in a queue for as long as it is told to
	admitted atomic.Bool  // it was let in before its handshake, and has not made its first request yet
	silenced atomic.Bool  // TLS may add nothing: it was shed before its handshake, a write has failed, or the device has gone
	queued   atomic.Int64 // nanoseconds that the handshake waited

	moved         atomic.Int64 // bytes, either way
	writing       atomic.Int32
	reading       atomic.Int32                       // a request's body
	writeDeadline atomic.Int64                       // the caller's, in Unix nanoseconds; 0 for none
	onBreak       atomic.Pointer[context.CancelFunc] // called when it is closed or reset, or a write fails
	onClose       atomic.Pointer[func()]

	peeked []byte // the next Read returns it

	mu           sync.Mutex
	endHandshake func()
	gathered     *[]byte // nil unless writes are being gathered
}

// takeQueueTime returns the handshake's wait to the connection's first sync.
func (s *socket) takeQueueTime() time.Duration { return time.Duration(s.queued.Swap(0)) }

func (s *socket) Progress() (bytes int64, waiting bool) {
	return s.moved.Load(), s.writing.Load() > 0 || s.reading.Load() > 0
}

// Abort resets the connection, which also frees what the kernel holds for it.
func (s *socket) Abort() {
	s.Conn.Abort()
	s.broke()
}

// hangUp closes the connection, but lets the kernel deliver what it has: a connection is idle as soon as its reply's end is in there.
func (s *socket) hangUp() {
	_ = s.Conn.Close()
	s.broke()
}

func (s *socket) broke() {
	if cancel := s.onBreak.Load(); cancel != nil {
		(*cancel)()
	}
}

// peek waits for input, and leaves it for Read.
func (s *socket) peek() error {
	buffer := make([]byte, 32) // a device's request for a turn fits
	n, err := s.Read(buffer)
	s.peeked = append(buffer[:n], s.peeked...)
	return err
}

func (s *socket) Read(p []byte) (int, error) {
	if n := copy(p, s.peeked); n > 0 {
		s.peeked = s.peeked[n:]
		return n, nil
	}
	n, err := s.Conn.Read(p)
	s.moved.Add(int64(n))
	s.visitor.Received(n)
	if errors.Is(err, syscall.ECONNRESET) {
		s.broke()
	}
	if err == io.EOF && s.hinted.Load() {
		s.silenced.Store(true) // the tablet library never half-closes, so TLS's closing alert would only draw a reset
	}
	return n, err
}

func (s *socket) SetDeadline(t time.Time) error {
	return errors.Join(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}

// SetWriteDeadline stores the deadline for send to enforce. One in the past interrupts a blocked write at once.
func (s *socket) SetWriteDeadline(t time.Time) error {
	var deadline int64
	if !t.IsZero() {
		deadline = t.UnixNano()
	}
	s.writeDeadline.Store(deadline)
	return s.scheduleProbe()
}

func (s *socket) scheduleProbe() error {
	next := clock.Now().Add(probePeriod)
	if deadline := s.writeDeadline.Load(); deadline != 0 && deadline < next.UnixNano() {
		next = time.Unix(0, deadline)
	}
	return s.Conn.SetWriteDeadline(next)
}

func (s *socket) send(p []byte) (written int, failure error) {
	defer func() {
		if failure != nil {
			s.silenced.Store(true) // TLS does not hear of gathered records that were lost, and any later one would read as forged
			s.broke()
		}
	}()
	if s.silenced.Load() {
		return 0, net.ErrClosed
	}
	s.writing.Add(1)
	defer s.writing.Add(-1)
	for {
		if err := s.scheduleProbe(); err != nil {
			return written, err
		}
		n, err := s.Conn.Write(p[written:])
		written += n
		// The kernel takes heartbeats for hours whether or not anybody reads, so they must not hide a body that has stopped.
		if len(p) > heartbeatBytes || s.reading.Load() == 0 {
			s.moved.Add(int64(n))
		}
		deadline := s.writeDeadline.Load()
		if !errors.Is(err, os.ErrDeadlineExceeded) || deadline != 0 && deadline <= clock.Now().UnixNano() {
			return written, err
		}
	}
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.endHandshake != nil {
		s.visitor.Forget()
	}
	s.endHandshakeLocked()
	if s.gathered == nil {
		return s.send(p)
	}
	*s.gathered = append(*s.gathered, p...)
	return len(p), nil
}

// Close also ends a handshake that failed without a word.
func (s *socket) Close() error {
	err := s.Conn.Close()
	s.broke()
	s.release()
	s.visitor.Close()
	if closed := s.onClose.Swap(nil); closed != nil {
		(*closed)()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.endHandshakeLocked()
	return err
}

func (s *socket) endHandshakeLocked() {
	if s.endHandshake != nil {
		s.endHandshake()
		s.endHandshake = nil
	}
}

var gatherBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, maxWrite+8<<10)) }}

// gather sends in one piece all that write writes.
func (s *socket) gather(write func() error) error {
	return s.collect(write, func(p []byte) error {
		_, err := s.send(p)
		return err
	})
}

// offer is gather that never waits. It returns what the kernel has no room for, which must be sent before anything else.
func (s *socket) offer(write func() error) (rest []byte, _ error) {
	err := s.collect(write, func(p []byte) error {
		taken := 0
		if !s.silenced.Load() {
			taken = s.Offer(p)
		}
		if taken < len(p) {
			rest = slices.Clone(p[taken:])
		}
		return nil
	})
	return rest, err
}

func (s *socket) collect(write func() error, send func([]byte) error) error {
	buffer := gatherBuffers.Get().(*[]byte)
	defer gatherBuffers.Put(buffer)
	s.mu.Lock()
	s.gathered, *buffer = buffer, (*buffer)[:0]
	s.mu.Unlock()

	err := write()

	s.mu.Lock()
	defer s.mu.Unlock()
	s.gathered = nil
	if err == nil && len(*buffer) > 0 {
		err = send(*buffer)
	}
	return err
}
