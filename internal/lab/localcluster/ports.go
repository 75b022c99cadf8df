package localcluster

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
)

// Free ports are drawn from this range. It may overlap the system's range for outgoing connections.
const (
	firstPort = 10000
	lastPort  = 32000
)

// Ports reserves loopback ports for servers that stop and start again. A bound TCP socket keeps outgoing connections
// off each, and the UDP port of the same number keeps other reservations off it. The zero value is ready to use.
type Ports struct {
	mu   sync.Mutex
	held []io.Closer
}

func loopback(port int) string { return fmt.Sprint("127.0.0.1:", port) }

// Reserve reserves one address.
func (p *Ports) Reserve(address string) error {
	hold, err := net.ListenPacket("udp", address)
	if err != nil {
		return fmt.Errorf("%s is taken; is a local cluster already running there? %w", address, err)
	}
	bound, err := holdTCP(hold.LocalAddr().(*net.UDPAddr).AddrPort())
	if err != nil {
		return errors.Join(fmt.Errorf("reserve %s: %w", address, err), hold.Close())
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.held = append(p.held, hold, bound)
	return nil
}

// Pick reserves a free port, and returns its address.
func (p *Ports) Pick() (address string, err error) {
	for range 100 {
		address = loopback(firstPort + rand.N(lastPort-firstPort))
		err = p.Reserve(address)
		if err == nil {
			break
		}
	}
	return address, err
}

// Release gives up every port.
func (p *Ports) Release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, hold := range p.held {
		_ = hold.Close() // nothing was ever sent on it
	}
	p.held = nil
}
