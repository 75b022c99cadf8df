// Package memnet is a network in memory whose links a test can cut or slow. It works in the virtual time of testing/synctest.
//
// Its connections behave like TCP's: bytes arrive in order, and a cut link holds them up, and a close too, until it is healed.
package memnet

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"
)

// link is one direction between two hosts, by name.
type link struct{ from, to string }

// Network joins hosts.
type Network struct {
	latency time.Duration

	mu        sync.Mutex // guards the fields below, and every host, listener and pipe
	listeners map[address]*listener
	pipes     map[*pipe]bool
	cut       map[link]bool
	rates     map[link]int
	far       map[string]time.Duration // by host
}

// New returns a network with every link up. Each write takes from half of the latency to all of it.
func New(latency time.Duration) *Network {
	return &Network{latency: latency, listeners: map[address]*listener{}, pipes: map[*pipe]bool{}, cut: map[link]bool{}, rates: map[link]int{}, far: map[string]time.Duration{}}
}

func (n *Network) delay(l link) time.Duration {
	return n.latency - rand.N(n.latency/2+1) + n.far[l.from] + n.far[l.to]
}

func (n *Network) update(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
	for p := range n.pipes {
		p.changed.Broadcast()
	}
}

// Cut silently holds up all that one host sends to another.
func (n *Network) Cut(from, to string) { n.update(func() { n.cut[link{from, to}] = true }) }

// Slow limits each connection from one host to another to so many bytes a second.
func (n *Network) Slow(from, to string, rate int) {
	n.update(func() { n.rates[link{from, to}] = rate })
}

// Distance adds to the latency of all that a host sends or gets.
func (n *Network) Distance(host string, oneWay time.Duration) {
	n.update(func() { n.far[host] = oneWay })
}

// Heal ends every cut and limit.
func (n *Network) Heal() {
	n.update(func() {
		clear(n.cut)
		clear(n.rates)
	})
}

// Host is the sockets of one process. Several can have the same name.
type Host struct {
	network *Network
	name    string
	closed  bool
	sockets map[socket]bool
}

type socket interface{ closeLocked() }

// Host returns a process on the machine of this name.
func (n *Network) Host(name string) *Host {
	return &Host{network: n, name: name, sockets: map[socket]bool{}}
}

// Close closes all of the host's sockets and refuses new ones, as the end of a process does.
func (h *Host) Close() {
	h.network.update(func() {
		h.closed = true
		for s := range h.sockets {
			s.closeLocked()
		}
	})
}

// Listen takes the place of any other listener at the address.
func (h *Host) Listen(at string) (net.Listener, error) {
	n := h.network
	n.mu.Lock()
	defer n.mu.Unlock()
	if h.closed {
		return nil, net.ErrClosed
	}
	l := &listener{host: h, address: address(at), changed: sync.NewCond(&n.mu)}
	n.listeners[l.address], h.sockets[l] = l, true
	return l, nil
}

// Dial connects to a listener. It succeeds across a cut link, which then carries nothing.
func (h *Host) Dial(ctx context.Context, to string) (net.Conn, error) {
	n := h.network
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	l := n.listeners[address(to)]
	if l == nil || l.closed || h.closed {
		return nil, &net.OpError{Op: "dial", Net: networkName, Addr: address(to), Err: syscall.ECONNREFUSED}
	}
	out, in := n.newPipe(link{h.name, l.host.name}), n.newPipe(link{l.host.name, h.name})
	from := address(net.JoinHostPort(h.name, "0"))
	near, far := &conn{h, in, out, from, l.address}, &conn{l.host, out, in, l.address, from}
	h.sockets[near], l.host.sockets[far] = true, true
	l.backlog = append(l.backlog, far)
	l.changed.Broadcast()
	return near, nil
}

const networkName = "memory"

type address string

func (address) Network() string  { return networkName }
func (a address) String() string { return string(a) }

// waitUntil is changed.Wait, but returns by the given time, unless that is zero.
func waitUntil(changed *sync.Cond, until time.Time) {
	if !until.IsZero() {
		timer := time.AfterFunc(time.Until(until), func() {
			changed.L.Lock() // or it might come before the wait
			defer changed.L.Unlock()
			changed.Broadcast()
		})
		defer timer.Stop()
	}
	changed.Wait()
}

func expired(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }
