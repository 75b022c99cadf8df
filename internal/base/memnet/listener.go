package memnet

import (
	"net"
	"os"
	"sync"
	"time"
)

type listener struct {
	host     *Host
	address  address
	changed  *sync.Cond
	backlog  []*conn
	deadline time.Time
	closed   bool
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for {
		switch {
		case l.closed:
			return nil, net.ErrClosed
		case expired(l.deadline):
			return nil, os.ErrDeadlineExceeded
		case len(l.backlog) > 0:
			c := l.backlog[0]
			l.backlog = l.backlog[1:]
			return c, nil
		}
		waitUntil(l.changed, l.deadline)
	}
}

// SetDeadline is that of net.TCPListener.
func (l *listener) SetDeadline(t time.Time) error {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	l.deadline = t
	l.changed.Broadcast()
	return nil
}

func (l *listener) Close() error {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	l.closeLocked()
	return nil
}

func (l *listener) closeLocked() {
	for _, c := range l.backlog {
		c.closeLocked()
	}
	l.closed, l.backlog = true, nil
	delete(l.host.sockets, l)
	l.changed.Broadcast()
}
