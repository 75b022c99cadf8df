package sockets

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/grouplog/grouplog/internal/base/clock"
)

// probePeriod is how often blocked writes are tried again. The kernel tells of room only when much of its buffer is free,
// and until then the node would take a slow link for a stalled one.
const probePeriod = 250 * time.Millisecond

// nodeLink is the descriptor on which a worker reaches its node.
const nodeLink = 0

// A heldConn is a connection in the worker.
type heldConn struct {
	fd         int
	number     uint32
	mayReceive int
	uncredited int    // bytes that the kernel has taken
	unsent     []byte // those that it has not
	ended      bool
	broken     bool
}

// holder is the worker's one loop. It waits for nothing but its node.
type holder struct {
	poller     int
	pollerFile *os.File
	waiter     syscall.RawConn // of that
	events     []unix.EpollEvent
	probeAt    time.Time // the file's deadline

	byNumber map[uint32]*heldConn
	byFile   map[int32]*heldConn
	blocked  map[*heldConn]bool // those with unsent bytes
	arrived  []int              // descriptors that have yet to be adopted
	in       *frameBuffer
	rights   []byte
	scratch  []byte
	out      []byte
}

// Serve is a worker's whole life. It returns when the node on its standard input has stopped, or died.
func Serve() error {
	// A service manager or a terminal signals the node's children too, and the node still has last words for its tablets.
	signal.Ignore(os.Interrupt, unix.SIGTERM, unix.SIGHUP, unix.SIGPIPE)
	runtime.GOMAXPROCS(1)
	h := &holder{
		byNumber: map[uint32]*heldConn{}, byFile: map[int32]*heldConn{}, blocked: map[*heldConn]bool{}, events: make([]unix.EpollEvent, 256),
		in: newFrameBuffer(), rights: make([]byte, unix.CmsgSpace(4*filesPerMessage)), scratch: make([]byte, receiveWindow),
	}
	h.out = frame{kind: ready}.appendTo(nil)
	err := cmp.Or(h.openPoller(), h.tellNode())
	for err == nil {
		err = h.turn()
	}
	if err == io.EOF || err == unix.EPIPE || err == unix.ECONNRESET {
		return nil
	}
	return fmt.Errorf("socket worker: %w", err)
}

// openPoller puts the worker's own poller inside Go's, so that a connection needs no goroutine.
func (h *holder) openPoller() (err error) {
	h.poller, err = unix.EpollCreate1(0)
	if err != nil {
		return err
	}
	failure := errors.Join(unix.SetNonblock(h.poller, true), unix.EpollCtl(h.poller, unix.EPOLL_CTL_ADD, nodeLink, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: nodeLink}))
	h.pollerFile = os.NewFile(uintptr(h.poller), "poller")
	h.waiter, err = h.pollerFile.SyscallConn()
	return errors.Join(failure, err)
}

func (h *holder) turn() (err error) {
	var n int
	waited := h.waiter.Read(func(uintptr) bool {
		n, err = rawPoll(h.poller, h.events)
		return n > 0 || err != nil
	})
	if errors.Is(waited, os.ErrDeadlineExceeded) {
		waited = nil
	}
	for _, event := range h.events[:n] {
		if event.Fd == nodeLink {
			err = h.hearNode()
		} else if c := h.byFile[event.Fd]; c != nil { // the node may just have closed it
			h.unblock(c)
			if event.Events != unix.EPOLLOUT {
				h.receive(c)
			}
		}
	}
	return cmp.Or(waited, err, h.probe(), h.tellNode())
}

// probe tries the blocked writes if that is due, and sees to it that the loop wakes for the next time.
func (h *holder) probe() error {
	due := passed(h.probeAt)
	if due {
		for c := range h.blocked {
			h.unblock(c)
		}
	}
	switch {
	case len(h.blocked) > 0 && (due || h.probeAt.IsZero()):
		h.probeAt = clock.Now().Add(probePeriod)
	case due:
		h.probeAt = time.Time{}
	default:
		return nil
	}
	return h.pollerFile.SetReadDeadline(h.probeAt)
}

func (h *holder) hearNode() error {
	n, fds, err := rawReceive(nodeLink, h.in.space(), h.rights)
	if n == 0 || err != nil {
		return cmp.Or(err, io.EOF)
	}
	h.arrived = append(h.arrived, fds...)
	h.in.take(n, h.obey)
	return nil
}

func (h *holder) tellNode() error {
	for rest := h.out; len(rest) > 0; {
		n, err := rawWrite(nodeLink, rest)
		if err != nil {
			return err
		}
		rest = rest[n:]
	}
	h.out = h.out[:0]
	return nil
}

func (h *holder) obey(f frame, payload []byte) {
	switch c := h.byNumber[f.conn]; f.kind {
	case adopt:
		h.adopt(f.conn)
	case data:
		h.send(c, payload)
	case credit:
		starved := c.mayReceive == 0
		c.mayReceive += f.count
		if starved {
			h.receive(c)
		}
	case aborted:
		_ = unix.SetsockoptLinger(c.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}) // it is closed either way
		h.close(c)
	case closed:
		h.unblock(c) // what still does not fit is lost, as it is when a blocked write is cut off
		h.close(c)
	}
}

func (h *holder) adopt(number uint32) {
	c := &heldConn{fd: h.arrived[0], number: number, mayReceive: receiveWindow}
	h.arrived, h.byNumber[number], h.byFile[int32(c.fd)] = h.arrived[1:], c, c
	if unix.EpollCtl(h.poller, unix.EPOLL_CTL_ADD, c.fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLET, Fd: int32(c.fd)}) != nil {
		h.fail(c)
	}
}

func (h *holder) close(c *heldConn) {
	// Closing alone would leave it in the poller while the node still has its copy.
	_ = unix.EpollCtl(h.poller, unix.EPOLL_CTL_DEL, c.fd, nil) // it may never have got in
	_ = unix.Close(c.fd)                                       // it is open
	delete(h.byNumber, c.number)
	delete(h.byFile, int32(c.fd))
	delete(h.blocked, c)
	h.tell(closed, c, 0)
}

func (h *holder) tell(k kind, c *heldConn, count int) {
	h.out = frame{k, c.number, count}.appendTo(h.out)
}

func (h *holder) fail(c *heldConn) {
	c.broken, c.unsent = true, nil
	delete(h.blocked, c)
	h.tell(broken, c, 0)
}

func (h *holder) send(c *heldConn, p []byte) {
	if len(c.unsent) == 0 && !c.broken {
		p = p[h.write(c, p, creditStep):]
	}
	if len(p) > 0 && !c.broken {
		c.unsent, h.blocked[c] = append(c.unsent, p...), true
	}
}

// unblock credits every byte, since the node goes by those to tell whether a link moves.
func (h *holder) unblock(c *heldConn) {
	if len(c.unsent) == 0 {
		return
	}
	if n := h.write(c, c.unsent, 1); n < len(c.unsent) {
		c.unsent = c.unsent[n:]
	} else {
		c.unsent = nil
		delete(h.blocked, c)
	}
}

// write returns how much the kernel has taken, and credits that once it comes to step.
func (h *holder) write(c *heldConn, p []byte, step int) int {
	n, err := rawWrite(c.fd, p)
	if err != nil {
		if err != unix.EAGAIN {
			h.fail(c)
		}
		return 0
	}
	c.uncredited += n
	if c.uncredited >= step {
		h.tell(credit, c, c.uncredited)
		c.uncredited = 0
	}
	return n
}

// receive reads until the kernel has no more or the window is full, since the poller reports only what is new.
func (h *holder) receive(c *heldConn) {
	for c.mayReceive > 0 && !c.ended && !c.broken {
		switch n, err := rawRead(c.fd, h.scratch[:c.mayReceive]); {
		case err == unix.EAGAIN:
			return
		case err != nil:
			h.fail(c)
		case n == 0:
			c.ended = true
			h.tell(ended, c, 0)
		default:
			c.mayReceive -= n
			h.out = appendData(h.out, c.number, h.scratch[:n])
		}
	}
}
