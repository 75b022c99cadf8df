// Package wan carries the TCP connections between servers through proxies, which give them the distance and the rate
// between their sites, and play the network's faults.
//
// A cut link delivers nothing, not even a close, and once it is whole the bytes arrive late, as TCP would resend them.
package wan

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
)

const (
	// SlowRate is what each link of a slow server carries, in bytes a second.
	SlowRate = 2000

	// A connection reserves a wire for about this long at a time, so that a bulk transfer holds up others only briefly.
	turn                 = 2 * time.Millisecond
	minPacket, maxPacket = 256, 64 << 10
	// A connection has at most this much on its way, like TCP with Linux's default buffers.
	windowBytes, windowPackets = 4 << 20, 1024
)

// Network is the links between a cluster's servers. Its methods may be called concurrently.
type Network struct {
	sites   scenario.Sites
	broke   func(error)
	links   [][]*oneWay // by sender and receiver
	between atomic.Int64
	late    [lateSteps]atomic.Int64

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// oneWay is one direction between two servers.
type oneWay struct {
	state  atomic.Pointer[state]
	shared *wire // between their sites; nil within one
	slow   wire
}

type state struct {
	scenario.ServerLink
	over chan struct{} // closed when another has replaced it
}

// wire is a rate that connections share.
type wire struct {
	rate float64 // bytes a second; 0 is no limit
	mu   sync.Mutex
	free time.Time
}

// reserve returns how many of some bytes go next, and when they will have left.
func (w *wire) reserve(bytes int) (int, time.Time) {
	now := time.Now()
	if w == nil || w.rate == 0 {
		return bytes, now
	}
	bytes = min(bytes, max(minPacket, int(w.rate*turn.Seconds())))
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.free.Before(now) {
		w.free = now
	}
	w.free = w.free.Add(time.Duration(float64(bytes) / w.rate * float64(time.Second)))
	return bytes, w.free
}

// New returns a network without faults. broke is told if it fails to carry a connection for a reason of its own. The caller must Close it.
func New(sites scenario.Sites, servers int, broke func(error)) *Network {
	n := &Network{sites: sites, broke: broke, links: make([][]*oneWay, servers)}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	wires := map[[2]string]*wire{}
	for from := range servers {
		for to := range servers {
			pair := [2]string{sites.Of(from), sites.Of(to)}
			if wires[pair] == nil && pair[0] != pair[1] {
				wires[pair] = &wire{rate: sites.Mbit * 1e6 / 8}
			}
			n.links[from] = append(n.links[from], &oneWay{shared: wires[pair], slow: wire{rate: SlowRate}})
		}
	}
	n.Impose(nil)
	return n
}

// Impose makes these the faults in force.
func (n *Network) Impose(faults []scenario.Event) {
	for from, links := range n.links {
		for to, l := range links {
			if old := l.state.Swap(&state{n.sites.LinkBetween(from, to, len(n.links), faults), make(chan struct{})}); old != nil {
				close(old.over)
			}
		}
	}
}

// Close ends every connection and listener.
func (n *Network) Close() {
	n.cancel()
	n.running.Wait()
}

// BetweenSites returns the bytes that have passed from one site to another so far.
func (n *Network) BetweenSites() int64 { return n.between.Load() }

// lateSteps is the milliseconds of lateness that are told apart.
const lateSteps = 2000

// TakeLateP99 returns how late the deliveries since its last call were, at the 99th percentile.
func (n *Network) TakeLateP99() time.Duration {
	var upTo [lateSteps]int64
	var total int64
	for i := range n.late {
		total += n.late[i].Swap(0)
		upTo[i] = total
	}
	step := 0
	for upTo[step]*100 < total*99 {
		step++
	}
	return time.Duration(step) * time.Millisecond
}

// Carry takes the connections that one server opens to another, and leads them to the other's address.
func (n *Network) Carry(listener net.Listener, from, to int, address string) {
	context.AfterFunc(n.ctx, func() { _ = listener.Close() })
	n.running.Go(func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				n.fail(from, to, err)
				return
			}
			n.running.Go(func() {
				n.join(near, from, to, func(ctx context.Context) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "tcp", address) })
			})
		}
	})
}

func (n *Network) fail(from, to int, err error) {
	if n.ctx.Err() == nil {
		n.broke(fmt.Errorf("carry the link from server %d to server %d: %w", from, to, err))
	}
}

func (n *Network) join(near net.Conn, from, to int, dial func(context.Context) (net.Conn, error)) {
	ctx, hangUp := context.WithCancel(n.ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = near.Close() })
	forth, back := n.links[from][to], n.links[to][from]
	// Opening a connection takes a packet each way.
	if !forth.awaitWhole(ctx) || !link.SleepUntil(ctx, time.Now().Add(forth.delay()+back.delay())) {
		return
	}
	far, err := dial(ctx)
	if link.Exhausted(err) {
		n.fail(from, to, err)
	}
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = far.Close() })
	n.running.Go(func() { defer hangUp(); n.pump(ctx, back, near, far) })
	n.pump(ctx, forth, far, near)
}

func (l *oneWay) delay() time.Duration {
	s := l.state.Load()
	return (s.RTT + rand.N(s.Jitter+1)) / 2
}

// awaitWhole reports whether the link was whole before ctx ended.
func (l *oneWay) awaitWhole(ctx context.Context) bool {
	for s := l.state.Load(); s.Cut && ctx.Err() == nil; s = l.state.Load() {
		select {
		case <-s.over:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

type packet struct {
	data    []byte // nil ends the stream
	arrives time.Time
}

// pump moves bytes one way, until the sender's close has arrived.
func (n *Network) pump(ctx context.Context, l *oneWay, to, from net.Conn) {
	queue, window := make(chan packet, windowPackets), semaphore.NewWeighted(windowBytes)
	n.running.Go(func() { l.take(ctx, from, queue, window) })
	for {
		var p packet
		select {
		case p = <-queue:
		case <-ctx.Done():
			return
		}
		if time.Until(p.arrives) > 0 { // otherwise the receiver or a cut has held it up
			link.SleepUntil(ctx, p.arrives)
			n.late[min(max(time.Since(p.arrives).Milliseconds(), 0), lateSteps-1)].Add(1)
		}
		if !l.awaitWhole(ctx) || p.data == nil {
			return
		}
		// A write fails only if that end has closed, and the other pump brings that news.
		written, _ := to.Write(p.data)
		window.Release(int64(len(p.data)))
		if l.shared != nil {
			n.between.Add(int64(written))
		}
	}
}

// take reads what a server sends, no faster than the link carries it, and stamps it with the time of its arrival.
func (l *oneWay) take(ctx context.Context, from net.Conn, queue chan<- packet, window *semaphore.Weighted) {
	send := func(data []byte, leaves time.Time) {
		select {
		case queue <- packet{data, leaves.Add(l.delay())}:
		case <-ctx.Done():
		}
	}
	buffer := make([]byte, maxPacket)
	for {
		size, err := from.Read(buffer)
		if window.Acquire(ctx, int64(size)) != nil {
			return
		}
		for data := bytes.Clone(buffer[:size]); len(data) > 0 && ctx.Err() == nil; {
			w := l.shared
			if l.state.Load().Slow {
				w = &l.slow
			}
			n, leaves := w.reserve(len(data))
			send(data[:n], leaves)
			data = data[n:]
			link.SleepUntil(ctx, leaves.Add(-turn))
		}
		if err != nil {
			send(nil, time.Now())
			return
		}
	}
}
