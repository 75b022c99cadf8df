package peertest

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/base/memnet"
	"github.com/grouplog/grouplog/internal/replication/peer"
)

// Network hands out transport configurations and controls the links between them.
type Network struct {
	tls   *tls.Config
	links *memnet.Network
}

// NewNetwork returns a network with every link up.
func NewNetwork() *Network { return NewDistantNetwork(0) }

// NewDistantNetwork returns one on which each write takes from half of the latency to all of it.
func NewDistantNetwork(latency time.Duration) *Network {
	return &Network{TLS(rand.Text()), memnet.New(latency)}
}

func host(node peer.NodeID) string    { return fmt.Sprint("node", uint64(node)) }
func address(node peer.NodeID) string { return host(node) + ":1" }

// Config returns a node's configuration, with a fresh listener that takes the place of its last.
func (n *Network) Config(t testing.TB, self peer.NodeID) peer.Config {
	sockets := n.links.Host(host(self))
	listener, _ := sockets.Listen(address(self)) // only a closed host refuses
	return peer.Config{
		Self:     self,
		TLS:      n.tls,
		Listener: listener,
		Address:  address,
		Logger:   slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", self),
		Dial: func(ctx context.Context, to peer.NodeID, _ string) (net.Conn, error) {
			return sockets.Dial(ctx, address(to))
		},
	}
}

// CutOneWay silently holds up all that one node sends to another.
func (n *Network) CutOneWay(from, to peer.NodeID) { n.links.Cut(host(from), host(to)) }

// Cut silently holds up everything between node and each of others.
func (n *Network) Cut(node peer.NodeID, others ...peer.NodeID) {
	for _, other := range others {
		n.CutOneWay(node, other)
		n.CutOneWay(other, node)
	}
}

// Slow limits each connection between node and each of others to so many bytes a second, each way.
func (n *Network) Slow(rate int, node peer.NodeID, others ...peer.NodeID) {
	for _, other := range others {
		n.links.Slow(host(node), host(other), rate)
		n.links.Slow(host(other), host(node), rate)
	}
}

// Distance adds to the latency of all that a node sends or gets.
func (n *Network) Distance(node peer.NodeID, oneWay time.Duration) {
	n.links.Distance(host(node), oneWay)
}

// Heal ends every cut and limit.
func (n *Network) Heal() { n.links.Heal() }
