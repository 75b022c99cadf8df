package sockets

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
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
	poller   int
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
	poller, err := unix.EpollCreate1(0)
	if err == nil {
		err = unix.EpollCtl(poller, unix.EPOLL_CTL_ADD, nodeLink, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: nodeLink})
	}
	h := &holder{
		poller: poller, byNumber: map[uint32]*heldConn{}, byFile: map[int32]*heldConn{}, blocked: map[*heldConn]bool{},
		in: newFrameBuffer(), rights: make([]byte, unix.CmsgSpace(4*filesPerMessage)), scratch: make([]byte, receiveWindow),
	}
	for events, probed := make([]unix.EpollEvent, 256), clock.Now(); err == nil; {
		err = h.turn(events)
		if len(h.blocked) > 0 && clock.Since(probed) >= probePeriod {
			probed = clock.Now()
			for c := range h.blocked {
				h.unblock(c)
			}
		}
		if err == nil && len(h.out) > 0 {
			_, err = os.Stdin.Write(h.out)
			h.out = h.out[:0]
		}
	}
	if err == io.EOF || errors.Is(err, unix.EPIPE) || errors.Is(err, unix.ECONNRESET) {
		return nil
	}
	return fmt.Errorf("socket worker: %w", err)
}

func (h *holder) turn(events []unix.EpollEvent) error {
	timeout := -1
	if len(h.blocked) > 0 {
		timeout = int(probePeriod.Milliseconds())
	}
	n, err := unix.EpollWait(h.poller, events, timeout)
	for _, event := range events[:max(n, 0)] {
		if event.Fd == nodeLink {
			err = h.hearNode()
		} else if c := h.byFile[event.Fd]; c != nil { // the node may just have closed it
			h.unblock(c)
			if event.Events != unix.EPOLLOUT {
				h.receive(c)
			}
		}
	}
	if err == unix.EINTR {
		return nil
	}
	return err
}

func (h *holder) hearNode() error {
	n, rights, flags, _, err := unix.Recvmsg(nodeLink, h.in.space(), h.rights, 0)
	switch {
	case err != nil:
		return err
	case n == 0:
		return io.EOF
	case flags&unix.MSG_CTRUNC != 0:
		return unix.EMFILE
	case rights > 0:
		_, body, _, err := unix.ParseOneSocketControlMessage(h.rights[:rights])
		if err != nil {
			return err
		}
		fds, err := unix.ParseUnixRights(&unix.SocketControlMessage{Header: unix.Cmsghdr{Level: unix.SOL_SOCKET, Type: unix.SCM_RIGHTS}, Data: body})
		if err != nil {
			return err
		}
		h.arrived = append(h.arrived, fds...)
	}
	h.in.take(n, h.obey)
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
	n, err := unix.Write(c.fd, p)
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
		switch n, err := unix.Read(c.fd, h.scratch[:c.mayReceive]); {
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
