package node

import (
	"context"
	"net"
	"time"
)

// Network stands in for TCP, for a node that runs inside a test's process.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// interruptible is a listener whose Accept can be ended without closing it. Those of TCP are, and those of a Network must be.
type interruptible interface {
	net.Listener
	SetDeadline(time.Time) error
}

// listen opens the address given, or else the port of the advertised one.
func (n *Node) listen(config net.ListenConfig, address, advertised string) (net.Listener, error) {
	if n.Network != nil {
		return n.Network.Listen(advertised)
	}
	if address == "" {
		host, port, err := net.SplitHostPort(advertised)
		if err != nil {
			return nil, err
		}
		if host != "localhost" && !net.ParseIP(host).IsLoopback() {
			host = ""
		}
		address = net.JoinHostPort(host, port)
	}
	return config.Listen(context.Background(), "tcp", address)
}
