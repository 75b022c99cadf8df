package link

import (
	"bytes"
	"io"
	"math"
	"net"
	"os"
	"time"

	"github.com/grouplog/grouplog/internal/base/loops"
)

const (
	// A segment arrives all at once, and costs a timer. It holds a short time's worth of the link's rate at the start of
	// a burst, where the receiver may be waiting to answer, and grows while the burst lasts.
	shortSegment, longSegment = 25 * time.Millisecond, 200 * time.Millisecond
	minSegment, maxSegment    = 1400, 64 << 10

	tlsRecord    = 16 << 10 // its receiver can use none of it before it has all
	socketBuffer = 64 << 10 // how far a sender may be ahead of what is in flight
	idleBuffer   = 3 << 10  // all that a connection holds between bursts
)

// direction is one way of a link.
type direction struct {
	rate float64
	free time.Time // when everything queued so far has left
}

func (d *direction) bytesIn(period time.Duration, most int) int {
	return int(min(max(d.rate*period.Seconds(), minSegment), float64(most)))
}

type segment struct {
	data       []byte // nil ends the stream
	arrives    time.Time
	carried    time.Duration
	turnaround time.Duration // see Link.Turnaround
}

// stream is one way of a connection.
type stream struct {
	*direction
	segments []segment // on their way, or arrived and not yet taken
	room     int       // for further bytes
	burst    int       // the size of the last segment, if it was as large as it could be
	window   congestionWindow

	// The tablet's call waits for this timer alone, which is set anew at each change.
	wake     *time.Timer
	deadline time.Time
}

func (s *stream) pop() segment {
	first := s.segments[0]
	s.segments[0], s.segments = segment{}, s.segments[1:]
	return first
}

// wakeAt sets the timer to a moment or the deadline, whichever is sooner. A zero time is never.
func (s *stream) wakeAt(moment time.Time) {
	wait := time.Duration(math.MaxInt64)
	for _, t := range []time.Time{moment, s.deadline} {
		if !t.IsZero() {
			wait = min(wait, time.Until(t))
		}
	}
	s.wake.Reset(wait)
}

// conn is the tablet's end of a shaped connection. It takes one reader and one writer at a time. A fleet keeps hundreds
// of thousands open, so each has one goroutine, which reads the socket. The link's lock guards its fields.
type conn struct {
	net.Conn // the socket
	link     *Link
	path     Path

	up, down stream
	failure  error // of the tablet's calls, once it has closed the connection or a drop has broken it
	lost     bool  // nothing more travels
	sender   *time.Timer
	sending  bool
	sentAt   time.Time // when the server last got bytes
	drained  chan struct{}
}

// shape puts the link between a socket and the connection that it returns. The caller holds the lock.
func (l *Link) shape(socket net.Conn, path Path) *conn {
	if tcp, ok := socket.(*net.TCPConn); ok {
		// Left to itself the kernel would take in megabytes, and the server would never meet a slow reader.
		_ = tcp.SetReadBuffer(2 * socketBuffer)
	}
	c := &conn{Conn: socket, link: l, path: path, drained: make(chan struct{}, 1)}
	detour, _ := l.stateOf(path, time.Now())
	for s, d := range map[*stream]*direction{&c.up: &l.up, &c.down: &l.down} {
		*s = stream{direction: d, room: int(d.rate*(l.profile.RTT+detour.RTT).Seconds()) + socketBuffer, wake: time.NewTimer(math.MaxInt64)}
	}
	c.sender = time.AfterFunc(math.MaxInt64, c.send)
	l.conns = append(l.conns, c)
	l.running.Go(c.receive)
	return c
}

// nextSize is the most that a stream's next segment may hold.
func (c *conn) nextSize(s *stream) int {
	size := max(s.bytesIn(shortSegment, maxSegment), min(2*s.burst, s.bytesIn(longSegment, tlsRecord)))
	if c.link.profile.SlowStart {
		return min(size, s.window.size()/10)
	}
	return size
}

// queue puts a segment behind everything else that goes its way.
func (c *conn) queue(s *stream, data []byte, full bool) {
	s.room, s.burst = s.room-len(data), 0
	if full {
		s.burst = len(data)
	}
	if c.lost {
		return
	}
	l, now := c.link, time.Now()
	detour, _ := l.stateOf(c.path, now)
	s.free = later(s.free, now)
	if l.profile.SlowStart {
		s.free = s.window.admit(s.free, len(data), l.profile.RTT+detour.RTT)
	}
	s.free = s.free.Add(timeFor(int64(len(data)), s.rate))
	next := segment{data: data, arrives: s.free.Add(l.profile.RTT/2 + detour.oneWay()), turnaround: now.Sub(c.sentAt)}
	if data != nil {
		next.carried = l.carry(now, next.arrives)
	}
	// What a dark path loses, TCP sends again.
	_, dark := l.stateOf(c.path, next.arrives)
	next.arrives = next.arrives.Add(dark)
	s.segments = append(s.segments, next)
}

// receive moves what the server sends into the queue.
func (c *conn) receive() {
	l, idle := c.link, make([]byte, idleBuffer)
	l.mu.Lock()
	defer l.mu.Unlock()
	for err := error(nil); err == nil && !c.lost; {
		if c.down.room <= 0 {
			l.unlocked(func() { <-c.drained })
			continue
		}
		buffer, n := idle[:min(idleBuffer, c.nextSize(&c.down))], 0
		if c.down.burst > 0 {
			buffer = make([]byte, c.nextSize(&c.down))
		}
		l.unlocked(func() { n, err = io.ReadAtLeast(c.Conn, buffer, 1) })
		data := buffer[:n]
		if err != nil {
			data = nil
		} else if c.down.burst == 0 {
			data = bytes.Clone(data)
		}
		c.queue(&c.down, data, n == len(buffer))
		if len(c.down.segments) == 1 {
			c.rouse()
		}
	}
}

// rouse has the tablet's waiting calls look again when there is something new for them.
func (c *conn) rouse() {
	var readable, writable time.Time
	if c.failure != nil {
		readable = time.Now()
	} else if len(c.down.segments) > 0 {
		readable = c.down.segments[0].arrives
	}
	if c.failure != nil || c.up.room > 0 {
		writable = time.Now()
	}
	c.down.wakeAt(readable)
	c.up.wakeAt(writable)
}

// await waits until a call on a stream is ready or has failed, and reports whether it had to wait.
func (c *conn) await(s *stream, ready func() bool) (waited bool, err error) {
	for ; ; waited = true {
		switch {
		case c.failure != nil:
			return waited, c.failure
		case !s.deadline.IsZero() && time.Until(s.deadline) <= 0:
			return waited, os.ErrDeadlineExceeded
		case ready():
			return waited, nil
		}
		c.rouse()
		c.link.unlocked(func() { <-s.wake.C })
	}
}

func (s *stream) hasArrival() bool {
	return len(s.segments) > 0 && time.Until(s.segments[0].arrives) <= 0
}

func (c *conn) Read(to []byte) (int, error) {
	l := c.link
	l.mu.Lock()
	defer l.mu.Unlock()
	waited, err := c.await(&c.down, c.down.hasArrival)
	if err != nil {
		return 0, err
	}
	first := &c.down.segments[0]
	if first.data == nil {
		return 0, io.EOF
	}
	if waited { // otherwise the reader, not a timer, held the segment up
		l.stats.Late = max(l.stats.Late, time.Since(first.arrives))
	}
	n := copy(to, first.data)
	l.stats.DownBytes, l.lastCarried, l.turnaround = l.stats.DownBytes+int64(n), first.carried, first.turnaround
	first.data, c.down.room = first.data[n:], c.down.room+n
	if len(first.data) == 0 {
		c.down.pop()
	}
	loops.Signal(c.drained)
	return n, nil
}

func (c *conn) Write(data []byte) (written int, err error) {
	c.link.mu.Lock()
	defer c.link.mu.Unlock()
	for written < len(data) {
		if _, err := c.await(&c.up, func() bool { return c.up.room > 0 }); err != nil {
			return written, err
		}
		size := c.nextSize(&c.up)
		n := min(size, len(data)-written)
		c.queue(&c.up, bytes.Clone(data[written:written+n]), n == size)
		c.sendLater()
		written += n
	}
	return written, nil
}

func (c *conn) sendLater() {
	if !c.sending && len(c.up.segments) > 0 {
		c.sender.Reset(time.Until(c.up.segments[0].arrives))
	}
}

// send gives the server what has arrived.
func (c *conn) send() {
	l := c.link
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.sending || !c.up.hasArrival() {
		return
	}
	l.stats.Late = max(l.stats.Late, time.Since(c.up.segments[0].arrives))
	for c.sending = true; c.up.hasArrival(); {
		data := c.up.pop().data
		if data == nil {
			c.end(net.ErrClosed)
			return
		}
		l.stats.UpBytes, c.sentAt = l.stats.UpBytes+int64(len(data)), time.Now()
		// A write fails only if the server has closed, and that news comes after the bytes that are still on their way from it.
		l.unlocked(func() { _, _ = c.Conn.Write(data) })
		blocked := c.up.room <= 0
		c.up.room += len(data)
		if blocked {
			c.rouse()
		}
	}
	c.sending = false
	c.sendLater()
}

// Close reaches the server after the bytes before it.
func (c *conn) Close() error {
	c.link.mu.Lock()
	defer c.link.mu.Unlock()
	if c.failure == nil {
		c.failure = net.ErrClosed
		c.queue(&c.up, nil, false)
		c.sendLater()
		c.rouse()
	}
	return nil
}

// lose discards what is on its way, and all that follows.
func (c *conn) lose() {
	c.lost, c.up.segments, c.down.segments = true, nil, nil
	c.sender.Stop()
	loops.Signal(c.drained)
	c.link.forget(c)
}

// end breaks the connection at both ends.
func (c *conn) end(failure error) {
	c.lose()
	_ = c.Conn.Close() // only its peer cares
	if c.failure == nil {
		c.failure = failure
	}
	c.rouse()
}

// silence breaks the connection and tells neither end. It returns the socket, which has to stay open for that.
func (c *conn) silence() io.Closer {
	c.lose()
	mute(c.Conn)
	_ = c.Conn.SetDeadline(time.Now()) // which ends receive and send
	return c.Conn
}

func (c *conn) SetDeadline(t time.Time) error      { return c.setDeadline(t, &c.up, &c.down) }
func (c *conn) SetReadDeadline(t time.Time) error  { return c.setDeadline(t, &c.down) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.setDeadline(t, &c.up) }

func (c *conn) setDeadline(t time.Time, streams ...*stream) error {
	c.link.mu.Lock()
	defer c.link.mu.Unlock()
	for _, s := range streams {
		s.deadline = t
	}
	c.rouse()
	return nil
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
