package devicetest

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Link counts a tablet's bytes, TLS included, and drops each connection after a set number of them.
// Counting bytes in place of seconds plays a slow link at any speed, and the same way on a loaded machine.
type Link struct {
	// Allow returns how many bytes the next connection may carry down and up. 0 is no limit. An error refuses the dial.
	Allow func(address string) (down, up int, err error)

	Down, Up, Dials atomic.Int64
	Rate            atomic.Int64 // bytes a second down, over all connections; 0 is no limit

	busy sync.Mutex
}

var errDropped = errors.New("the link dropped")

// Dial is a tablet's dial hook.
func (l *Link) Dial(ctx context.Context, address string) (net.Conn, error) {
	c := &linkConn{link: l}
	var err error
	if l.Allow != nil {
		c.downLimit, c.upLimit, err = l.Allow(address)
		if err != nil {
			return nil, err
		}
	}
	c.Conn, err = new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	l.Dials.Add(1)
	return c, nil
}

type linkConn struct {
	net.Conn
	link               *Link
	down, up           int
	downLimit, upLimit int
}

func (c *linkConn) Read(p []byte) (int, error) {
	if c.downLimit > 0 {
		p = p[:min(len(p), c.downLimit-c.down)]
		if len(p) == 0 {
			_ = c.Close()
			return 0, errDropped
		}
	}
	rate := c.link.Rate.Load()
	if rate > 0 {
		p = p[:min(len(p), 1400)]
	}
	n, err := c.Conn.Read(p)
	if rate > 0 {
		c.link.busy.Lock()
		time.Sleep(time.Duration(n) * time.Second / time.Duration(rate))
		c.link.busy.Unlock()
	}
	c.down += n
	c.link.Down.Add(int64(n))
	return n, err
}

func (c *linkConn) Write(p []byte) (int, error) {
	fits := len(p)
	if c.upLimit > 0 {
		fits = min(fits, c.upLimit-c.up)
	}
	n, err := c.Conn.Write(p[:fits])
	c.up += n
	c.link.Up.Add(int64(n))
	if err == nil && fits < len(p) {
		// On the slow link that this stands for, the server would have had seconds to answer the bytes before the last.
		time.AfterFunc(time.Second, func() { _ = c.Close() })
		err = errDropped
	}
	return n, err
}
