// Package localcluster runs a cluster of real `grouplog serve` processes on loopback, and injects
// faults into it. Nodes are numbered from 0. They die with the process that started them.
// With Options.Machines, the same cluster runs inside a test's own process.
package localcluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/tablet/profile"
)

// Options describe a cluster.
type Options struct {
	Binary string // the grouplog executable; default: this process's own
	// Dir holds keys, data and logs. A cluster already there is started again, as it was, on the ports
	// that it had. The folder may have been copied or moved.
	Dir       string
	Nodes     int           // storage nodes; default 3
	Relays    int           // further nodes that hold no replicas, numbered after the storage nodes
	Shards    int           // shards that hold regions; default: as for grouplog init
	Copies    int           // default: five where there are five nodes, else three, else one
	DeadAfter time.Duration // silence after which a node's replicas move to spare nodes; default 5 minutes
	Epoch     uint64        // default 1
	// Backup, if set, is what a new cluster is restored from. It decides Shards and Epoch.
	Backup *backup.Backup
	// Rehearsal keeps that cluster out of the real one's backup.
	Rehearsal bool
	// HoldTablets has a restored cluster hold tablets off, as `restore` does.
	HoldTablets bool
	Memory      string // each node's --memory, such as "512MiB"
	// BasePort, if set, gives node i the ports BasePort+2i and BasePort+2i+1. Default: free ports.
	BasePort int
	// Ports, if set, hold the cluster's ports, also after Close, so that nobody takes one before it is started again.
	Ports *Ports
	// Relocate starts a cluster that is already in Dir on free ports, so that copies of one folder can run at once.
	// The nodes still name their old addresses in replies, so clients must dial by Routes.
	Relocate bool
	// Partitionable sends the traffic between nodes through proxies in this process, which
	// Partition, Cut, Slow and Heal need.
	Partitionable bool
	// OperatorPorts gives each new node a port for operators. It does not go with BasePort or Relocate.
	OperatorPorts bool
	// Machines, if set, replace real processes. Binary, BasePort, Relocate and Partitionable then do not apply.
	Machines Machines
	// Node, if set, is asked for node i's settings each time that it starts.
	Node func(i int) NodeOptions
}

// NodeOptions are one node's settings.
type NodeOptions struct {
	Binary string   // in place of the cluster's
	Env    []string // added to this process's environment
	Args   []string // added to the serve command
	CPUs   []int    // the cores that it may run on (Linux); default: all
	// Distance delays all that it sends to other nodes or gets from them. It needs Partitionable.
	Distance   time.Duration
	Zone       string // read once, when the node is created
	TieBreaker bool   // likewise
}

// Cluster is a running cluster. Its methods may be called concurrently.
type Cluster struct {
	options Options
	ports   Ports    // unless the options have some
	network *network // nil unless Partitionable
	links   Links    // the network or the Machines, if there are any
	key     auth.Key

	mu        sync.Mutex // guards the fields below
	authority *pki.Authority
	nodes     []*process
	closed    bool
}

// Start starts the nodes, forms the cluster if it is new, and waits until it is ready.
func Start(ctx context.Context, options Options) (_ *Cluster, err error) {
	if options.Binary == "" {
		options.Binary, err = os.Executable()
		if err != nil {
			return nil, err
		}
	}
	if options.Dir == "" || options.Nodes < 0 || options.Relays < 0 {
		return nil, errors.New("a local cluster needs a folder and a positive number of nodes")
	}
	if options.Node == nil {
		options.Node = func(int) NodeOptions { return NodeOptions{} }
	}
	c := &Cluster{options: options}
	c.options.Ports = cmp.Or(options.Ports, &c.ports)
	if options.Machines != nil {
		c.links = options.Machines
	} else if options.Partitionable {
		c.network = newNetwork(c.peerAddress)
		c.links = c.network
	}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) error {
	genesis, err := c.prepare()
	if err != nil {
		return err
	}
	if c.options.Machines != nil {
		c.authority.Dial = c.options.Machines.Dial
	}
	for _, m := range c.authority.Members {
		node := newProcess(m)
		if c.options.Relocate {
			if err := node.relocate(c.options.Ports); err != nil {
				return err
			}
		}
		c.nodes = append(c.nodes, node)
	}
	for i := range c.nodes {
		if err := c.Start(i); err != nil {
			return err
		}
	}
	restoring := !c.authority.Formed && c.options.Backup != nil
	waiting := func(pki.Member, error) error { return c.crashed() }
	if err := cluster.ResolveFounding(ctx, c.authority, waiting); err != nil {
		return err
	}
	if !c.authority.Formed {
		if from := c.options.Backup; from != nil {
			if err := from.Load(ctx, c.authority, genesis, waiting); err != nil {
				return err
			}
		}
		if err := cluster.Found(ctx, c.authority, genesis, waiting); err != nil {
			return err
		}
	}
	if err := c.WaitReady(ctx); err != nil {
		return err
	}
	if restoring {
		if _, err := c.options.Backup.LoadFiles(ctx, c.Admin()); err != nil {
			return err
		}
	}
	c.key, err = c.Admin().SigningKey(ctx)
	return err
}

// Add starts one more node, has it join, and returns its number. WaitSettled awaits its replicas.
func (c *Cluster) Add(ctx context.Context, relay bool) (int, error) {
	c.mu.Lock()
	i := len(c.nodes)
	m, err := c.enrol(i, relay)
	if err == nil {
		c.nodes = append(c.nodes, newProcess(m))
		err = c.authority.Save()
	}
	c.mu.Unlock()
	if err == nil {
		err = c.Start(i)
	}
	if err == nil {
		err = c.Admin().Call(ctx, http.MethodPost, "/admin/v1/nodes/add", m, nil)
	}
	if err != nil {
		return 0, err
	}
	return i, cluster.Await(ctx, c.Admin(), cluster.Joined(m.Name))
}

// Close kills every node. The folder stays.
func (c *Cluster) Close() error {
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()
	var err error
	for i := range c.Size() {
		err = errors.Join(err, c.Kill(i))
	}
	if c.network != nil {
		c.network.close()
	}
	c.ports.Release()
	return err
}

// Size is the number of nodes, relays included.
func (c *Cluster) Size() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.nodes)
}

func (c *Cluster) node(i int) *process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[i]
}

// Addrs lists each node's host:port for tablets, and for operators unless those have their own. They stay the same across restarts.
func (c *Cluster) Addrs() (addresses []string) {
	for i := range c.Size() {
		addresses = append(addresses, c.node(i).address)
	}
	return addresses
}

// PeerAddr is where node i listens for other nodes.
func (c *Cluster) PeerAddr(i int) string { return c.node(i).peerAddress }

// CAPool holds the cluster's certificate authority.
func (c *Cluster) CAPool() *x509.CertPool { return c.Profile().CAPool() }

// TLS returns a client configuration that trusts the cluster.
func (c *Cluster) TLS() *tls.Config { return c.Profile().TLS() }

// Profile returns the operator's connection profile.
func (c *Cluster) Profile() *profile.Profile {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.authority.Profile()
	for i, node := range c.nodes {
		p.Addresses[i] = cmp.Or(node.member.OperatorAddress, node.address)
	}
	return p
}

// Routes maps the address that each node names as its own to the one where it listens. See Options.Relocate.
func (c *Cluster) Routes() map[string]string {
	routes := map[string]string{}
	for i := range c.Size() {
		routes[c.node(i).member.Address] = c.node(i).address
	}
	return routes
}

// ProfilePath is the file that holds Profile, for a command's --profile.
func (c *Cluster) ProfilePath() string { return c.authority.ProfilePath() }

// CAPath is the file that holds the cluster's certificate authority, for curl.
func (c *Cluster) CAPath() string { return c.authority.CAPath() }

// Dir is the cluster's folder, for a command's --dir.
func (c *Cluster) Dir() string { return c.options.Dir }

// Admin returns the operator's client.
func (c *Cluster) Admin() *admin.Client {
	client, _ := admin.NewClient(c.Profile()) // fails only without the credential, which an authority has
	return client
}

// Status asks a node for the cluster's status.
func (c *Cluster) Status(ctx context.Context) (*cluster.Status, error) {
	return cluster.ReadStatus(ctx, c.Admin())
}

// IssueToken signs a device token in this process, in microseconds.
func (c *Cluster) IssueToken(claims auth.Claims) (string, error) { return c.key.Issue(claims) }

// Member describes node i to the cluster.
func (c *Cluster) Member(i int) pki.Member { return c.node(i).member }

// Name is node i's name in the cluster.
func (c *Cluster) Name(i int) string { return c.node(i).member.Name }

// DataDir is node i's data folder.
func (c *Cluster) DataDir(i int) string { return filepath.Join(c.options.Dir, c.Name(i), "data") }

// MarkDir stands in for the memory of node i's machine, where a mark proves after a crash that the
// disk is current. Empty it to play a reboot or a power loss.
func (c *Cluster) MarkDir(i int) string { return filepath.Join(c.options.Dir, c.Name(i), "mark") }

// LogPath is the file that collects node i's output over all its starts.
func (c *Cluster) LogPath(i int) string { return filepath.Join(c.options.Dir, c.Name(i), "log") }

func (c *Cluster) peerAddress(id int) (string, error) {
	for i := range c.Size() {
		if node := c.node(i); int(node.member.ID) == id {
			return node.peerAddress, nil
		}
	}
	return "", fmt.Errorf("there is no node with id %d", id)
}
