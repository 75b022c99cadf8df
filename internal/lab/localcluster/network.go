package localcluster

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"
)

// spareRoutes is how many nodes can be added before the running ones need a restart to be cut off from them.
const spareRoutes = 8

// link is one direction between two nodes, by id.
type link struct{ from, to int }

// network carries the connections between nodes. A cut link delivers nothing, not even a close, and
// after Heal the bytes that are still wanted arrive late: just what TCP makes of lost packets.
type network struct {
	address func(id int) (string, error)
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	proxies map[link]string
	cut     map[link]bool
	slow    map[link]*throttle
	far     map[int]time.Duration // by node
	healed  chan struct{}
}

// throttle is the rate that all connections on a slow link share.
type throttle struct {
	rate float64 // bytes a second
	free time.Time
}

func newNetwork(address func(id int) (string, error)) *network {
	n := &network{address: address, proxies: map[link]string{}, cut: map[link]bool{}, slow: map[link]*throttle{}, far: map[int]time.Duration{}, healed: make(chan struct{})}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	return n
}

func (n *network) close() {
	n.cancel()
	n.running.Wait()
}

// routes returns a node's --via flag: a proxy for each peer that there is or may be.
func (n *network) routes(from, lastID int) (string, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	var routes []string
	for to := 1; to <= lastID+spareRoutes; to++ {
		l := link{from, to}
		if n.proxies[l] == "" {
			listener, err := net.Listen("tcp", loopback(0))
			if err != nil {
				return "", err
			}
			n.proxies[l] = listener.Addr().String()
			context.AfterFunc(n.ctx, func() { _ = listener.Close() })
			n.running.Go(func() { n.accept(listener, l) })
		}
		routes = append(routes, fmt.Sprint(to, "=", n.proxies[l]))
	}
	return strings.Join(routes, ","), nil
}

func (n *network) accept(listener net.Listener, l link) {
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		n.running.Go(func() { n.carry(near, l) })
	}
}

func (n *network) carry(near net.Conn, l link) {
	ctx, hangUp := context.WithCancel(n.ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = near.Close() })
	back := link{l.to, l.from}
	// Opening a connection takes a packet each way.
	if !n.await(ctx, l) || !n.await(ctx, back) {
		return
	}
	address, err := n.address(l.to)
	if err != nil {
		return
	}
	far, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = far.Close() })
	n.running.Go(func() {
		defer hangUp()
		n.pump(ctx, near, far, back)
	})
	n.pump(ctx, far, near, l)
}

func (n *network) pump(ctx context.Context, dst, src net.Conn, l link) {
	buffer := make([]byte, 64<<10)
	for {
		size, readErr := src.Read(buffer)
		time.Sleep(n.delay(l)) // what comes meanwhile waits its turn, so it takes up to twice as long
		if !n.await(ctx, l) {
			return
		}
		if err := n.write(ctx, dst, buffer[:size], l); err != nil {
			n.await(ctx, link{l.to, l.from}) // news of the failure has to travel back
			return
		}
		if readErr != nil {
			return
		}
	}
}

// write sends bytes no faster than the link allows.
func (n *network) write(ctx context.Context, dst net.Conn, data []byte, l link) error {
	const packet = 256
	for len(data) > 0 {
		size, wait := len(data), time.Duration(0)
		n.mu.Lock()
		healed := n.healed
		if t := n.slow[l]; t != nil {
			size = min(size, packet)
			wait = max(0, time.Until(t.free)) + time.Duration(float64(size)/t.rate*float64(time.Second))
			t.free = time.Now().Add(wait)
		}
		n.mu.Unlock()
		if wait > 0 {
			select {
			case <-time.After(wait):
			case <-healed:
			case <-ctx.Done():
			}
		}
		if _, err := dst.Write(data[:size]); err != nil {
			return err
		}
		data = data[size:]
	}
	return nil
}

// await reports whether the link was open before ctx ended.
func (n *network) await(ctx context.Context, l link) bool {
	for {
		n.mu.Lock()
		cut, healed := n.cut[l], n.healed
		n.mu.Unlock()
		if !cut {
			return true
		}
		select {
		case <-ctx.Done():
			return false
		case <-healed:
		}
	}
}

func (n *network) Cut(from, to int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut[link{from, to}] = true
}

func (n *network) Slow(from, to int, bytesPerSecond float64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.slow[link{from, to}] = &throttle{rate: bytesPerSecond}
}

func (n *network) Distance(id int, oneWay time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.far[id] = oneWay
}

func (n *network) delay(l link) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.far[l.from] + n.far[l.to]
}

func (n *network) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.cut)
	clear(n.slow)
	close(n.healed)
	n.healed = make(chan struct{})
}
