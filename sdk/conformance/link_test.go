package conformance

import (
	"errors"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// link stands between the apps and every node, as a radio does.
type link struct {
	addresses []string
	rate      atomic.Int64 // bytes a second, over all connections and both directions; 0 is no limit
	busy      sync.Mutex

	mu          sync.Mutex
	left        int64 // bytes until it drops; it is down at 0
	carried     int64
	connections []net.Conn
	alarmAt     int64
	alarm       func(node int)
}

func newLink(t testing.TB, nodes []string) *link {
	l := &link{left: math.MaxInt64}
	t.Cleanup(func() { l.allow(0) })
	for i, node := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		t.Cleanup(func() { listener.Close() })
		l.addresses = append(l.addresses, listener.Addr().String())
		go func() {
			for {
				near, err := listener.Accept()
				if err != nil {
					return
				}
				go l.carry(near, i, node)
			}
		}()
	}
	return l
}

func (l *link) carry(near net.Conn, node int, address string) {
	defer near.Close()
	far, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer far.Close()
	l.mu.Lock()
	l.connections = append(l.connections, near, far)
	l.mu.Unlock()
	go func() {
		defer far.Close()
		_, _ = io.Copy(metered{l, node, far}, near)
	}()
	_, _ = io.Copy(metered{l, node, near}, far)
}

// allow has the link drop after this many more bytes, in either direction.
func (l *link) allow(bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.left, l.carried = bytes, 0
	if bytes == 0 {
		for _, c := range l.connections {
			c.Close()
		}
		l.connections = nil
	}
}

// restoreUntil restores the link, and calls alarm with the node that is in use once it has carried so many bytes.
func (l *link) restoreUntil(bytes int64, alarm func(node int)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.left, l.carried, l.alarmAt, l.alarm = math.MaxInt64, 0, bytes, alarm
}

func (l *link) state() object {
	l.mu.Lock()
	defer l.mu.Unlock()
	return object{"up": l.left > 0, "carried": l.carried}
}

type metered struct {
	*link
	node int
	to   net.Conn
}

func (m metered) Write(data []byte) (written int, _ error) {
	const packet = 1400
	rate := m.rate.Load()
	if rate == 0 {
		return m.pass(data)
	}
	for piece := range slices.Chunk(data, packet) {
		m.busy.Lock()
		time.Sleep(time.Duration(len(piece)) * time.Second / time.Duration(rate))
		m.busy.Unlock()
		n, err := m.pass(piece)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

func (m metered) pass(data []byte) (int, error) {
	m.mu.Lock()
	passed := min(int64(len(data)), m.left)
	m.left -= passed
	m.carried += passed
	if m.alarm != nil && m.carried >= m.alarmAt {
		m.alarm(m.node)
		m.alarm = nil
	}
	m.mu.Unlock()
	n, err := m.to.Write(data[:passed])
	if err == nil && n < len(data) {
		err = errors.New("the link has dropped")
	}
	return n, err
}
