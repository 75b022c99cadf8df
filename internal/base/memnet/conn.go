package memnet

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// pipeBuffer stands for the kernels' socket buffers.
const pipeBuffer = 256 << 10

// pipe is one direction of a connection.
type pipe struct {
	link
	changed                     *sync.Cond
	packets                     []packet
	held                        int // the bytes of packets
	readerGone, writerGone      bool
	readDeadline, writeDeadline time.Time
}

type packet struct {
	data    []byte
	arrives time.Time
}

func (n *Network) newPipe(l link) *pipe {
	p := &pipe{link: l, changed: sync.NewCond(&n.mu)}
	n.pipes[p] = true
	return p
}

// take copies out what has arrived.
func (p *pipe) take(b []byte) (size int) {
	for now := time.Now(); size < len(b) && len(p.packets) > 0 && !p.packets[0].arrives.After(now); {
		first := &p.packets[0]
		copied := copy(b[size:], first.data)
		size, first.data = size+copied, first.data[copied:]
		if len(first.data) == 0 {
			p.packets = p.packets[1:]
		}
	}
	p.held -= size
	p.changed.Broadcast()
	return size
}

type conn struct {
	host          *Host
	in, out       *pipe
	local, remote address
}

func (c *conn) Read(b []byte) (int, error) {
	size, rate, err := c.receive(b)
	if rate > 0 {
		time.Sleep(time.Duration(size) * time.Second / time.Duration(rate))
	}
	return size, err
}

// receive waits for bytes, and returns them with the link's rate, if it has one.
func (c *conn) receive(b []byte) (size, rate int, _ error) {
	p, n := c.in, c.host.network
	n.mu.Lock()
	defer n.mu.Unlock()
	for {
		wake := p.readDeadline
		switch {
		case p.readerGone:
			return 0, 0, net.ErrClosed
		case expired(p.readDeadline):
			return 0, 0, os.ErrDeadlineExceeded
		case n.cut[p.link]:
		case len(p.packets) == 0 && p.writerGone:
			return 0, 0, io.EOF
		case len(p.packets) == 0:
		case expired(p.packets[0].arrives):
			rate = n.rates[p.link]
			if rate > 0 {
				b = b[:min(len(b), rate/50+1)]
			}
			return p.take(b), rate, nil
		case wake.IsZero() || p.packets[0].arrives.Before(wake):
			wake = p.packets[0].arrives
		}
		waitUntil(p.changed, wake)
	}
}

func (c *conn) Write(b []byte) (written int, _ error) {
	p, n := c.out, c.host.network
	n.mu.Lock()
	defer n.mu.Unlock()
	for written < len(b) {
		size := min(len(b)-written, pipeBuffer-p.held)
		switch {
		case p.writerGone:
			return written, net.ErrClosed
		case p.readerGone && !n.cut[c.in.link]:
			return written, &net.OpError{Op: "write", Net: networkName, Addr: c.remote, Err: syscall.EPIPE}
		case expired(p.writeDeadline):
			return written, os.ErrDeadlineExceeded
		case size == 0:
			waitUntil(p.changed, p.writeDeadline)
		default:
			p.packets = append(p.packets, packet{append([]byte(nil), b[written:written+size]...), time.Now().Add(n.delay(p.link))})
			p.held, written = p.held+size, written+size
			p.changed.Broadcast()
		}
	}
	return written, nil
}

func (c *conn) Close() error {
	c.host.network.mu.Lock()
	defer c.host.network.mu.Unlock()
	c.closeLocked()
	return nil
}

func (c *conn) closeLocked() {
	c.in.readerGone, c.out.writerGone = true, true
	delete(c.host.sockets, c)
	for _, p := range []*pipe{c.in, c.out} {
		p.changed.Broadcast()
		if p.readerGone && p.writerGone {
			delete(c.host.network.pipes, p)
		}
	}
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }

func (c *conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *conn) SetReadDeadline(t time.Time) error  { return c.in.setDeadline(&c.in.readDeadline, t) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.out.setDeadline(&c.out.writeDeadline, t) }

func (p *pipe) setDeadline(deadline *time.Time, t time.Time) error {
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	*deadline = t
	p.changed.Broadcast()
	return nil
}
