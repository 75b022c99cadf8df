package localcluster

import (
	"context"
	"net"
	"os"
	"time"

	"github.com/grouplog/grouplog/internal/control/pki"
)

// Machines run a cluster's nodes in place of this machine's processes, ports and disks. Package memcluster has such.
type Machines interface {
	Links
	// Addresses returns where the node with this id listens, for tablets and for peers, and where it may for operators.
	Addresses(id int) (address, peerAddress, operatorAddress string)
	Launch(Launch) (Process, error)
	// Dial connects as a tablet or an operator does.
	Dial(ctx context.Context, address string) (net.Conn, error)
	// Wipe empties what a stopped node keeps outside its data folder.
	Wipe(dataDir string)
}

// Links are the ways between nodes, by id and in one direction.
type Links interface {
	Cut(from, to int)
	Slow(from, to int, bytesPerSecond float64)
	Heal()
	// Distance delays all of a node's links. Heal does not end it.
	Distance(id int, oneWay time.Duration)
}

// Launch describes one start of a node.
type Launch struct {
	Member                              pki.Member
	Identity, DataDir, MarkDir, LogPath string
	Memory                              string
	Env                                 []string
}

// Process is a node that Machines have started.
type Process interface {
	Signal(os.Signal) error
	// Wait returns when the node has ended, with the error that ended it.
	Wait() error
}

func (c *Cluster) launchOnMachines(i int, options NodeOptions) (*run, error) {
	m := c.node(i).member
	process, err := c.options.Machines.Launch(Launch{m, c.authority.IdentityPath(m.Name), c.DataDir(i), c.MarkDir(i), c.LogPath(i), c.options.Memory, options.Env})
	if err != nil {
		return nil, err
	}
	r := &run{signal: process.Signal, done: make(chan struct{})}
	go func() {
		defer close(r.done)
		r.err = process.Wait()
	}()
	return r, nil
}
