package wakeups

import (
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Socket reads and writes a connection without telling the scheduler. Its descriptor never blocks, so there is nothing to tell.
// An ordinary system call wakes the runtime's monitor thread, which then polls every 20 µs.
// One goroutine at a time may read, and one may write.
type Socket struct {
	conn    net.Conn
	raw     syscall.RawConn // nil if it has no descriptor
	in, out transfer
	poll    atomic.Int64 // a time.Duration
}

// transfer is one direction's call. It is kept, so that no call allocates.
type transfer struct {
	buffer []byte
	done   int
	errno  syscall.Errno
	try    func(fd uintptr) (finished bool)
}

func (t *transfer) call(trap, fd uintptr) {
	n, _, errno := unix.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&t.buffer[0])), uintptr(len(t.buffer)))
	t.done, t.errno = int(n), errno
}

// NewSocket takes any connection, but gains only on one that is TCP itself.
func NewSocket(conn net.Conn) *Socket {
	s := &Socket{conn: conn}
	if tcp, ok := conn.(*net.TCPConn); ok {
		s.raw, _ = tcp.SyscallConn() // it fails only for a nil connection
	}
	s.in.try = func(fd uintptr) bool {
		s.in.call(unix.SYS_READ, fd)
		return s.in.errno != unix.EAGAIN || s.poll.Load() > 0 // a call that does not wait is not interrupted
	}
	s.out.try = func(fd uintptr) bool {
		s.out.call(unix.SYS_WRITE, fd)
		return true
	}
	return s
}

// Poll has Read look for bytes at this interval, or with zero wait for them again. The runtime puts a goroutine whose bytes have come
// behind all that are ready, and one whose timer has run out before them.
func (s *Socket) Poll(interval time.Duration) { s.poll.Store(int64(interval)) }

func (s *Socket) Read(p []byte) (int, error) {
	if s.raw == nil || len(p) == 0 {
		return s.conn.Read(p)
	}
	s.in.buffer = p
	err := s.raw.Read(s.in.try)
	for err == nil && s.in.errno == unix.EAGAIN {
		time.Sleep(time.Duration(s.poll.Load()))
		err = s.raw.Read(s.in.try)
	}
	s.in.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case s.in.errno != 0:
		return 0, os.NewSyscallError("read", s.in.errno)
	case s.in.done == 0:
		return 0, io.EOF
	}
	return s.in.done, nil
}

// TryWrite returns how much of p the kernel has taken at once. An ordinary write of the rest reports any failure.
// No such write may be under way.
func (s *Socket) TryWrite(p []byte) int {
	if s.raw == nil || len(p) == 0 {
		return 0
	}
	s.out.buffer = p
	err := s.raw.Write(s.out.try)
	s.out.buffer = nil
	if err != nil || s.out.errno != 0 {
		return 0
	}
	return s.out.done
}
