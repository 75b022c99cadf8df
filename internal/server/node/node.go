// Package node wires one server: its data folder, its connections, its replicas and its HTTP routes.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/base/cores"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/admission"
	"github.com/grouplog/grouplog/internal/server/gateway"
	"github.com/grouplog/grouplog/internal/server/origins"
	"github.com/grouplog/grouplog/internal/server/sockets"
)

const (
	handOverTimeout = 5 * time.Second
	// lateHandOverTimeout follows that, beside the tablets' hand-over. Among nodes that are short of CPU, a shard may need several tries.
	lateHandOverTimeout = 10 * time.Second
	// requestGrace is how long requests may run on after a stop begins. A tablet cut off then resumes elsewhere.
	requestGrace = 2 * time.Second
	stopTimeout  = 30 * time.Second
)

// Config describes a server. Identity, Dir and Memory are required.
type Config struct {
	Identity       string // the node's file from `grouplog init` or `grouplog node add`
	Dir            string
	Listen         string // default: the port in the identity, on every interface unless its host is loopback
	PeerListen     string // likewise
	OperatorListen string // likewise, if the identity has an address for operators
	// TLSCert and TLSKey, if set, are the files of a certificate from a public CA.
	TLSCert, TLSKey string
	Relay           bool
	// Memory is the whole process's budget in bytes. Caches should add up to under half of it, which
	// leaves the garbage collector room.
	Memory int64
	// MarkDir is replica.Config.MarkDir.
	MarkDir string
	// VMClock, if set, is the device in which the hypervisor counts this machine's restores.
	VMClock string
	// VMClockRequired keeps the node from starting if that device is missing or counts none.
	VMClockRequired bool
	// RaftEntryLifetime is replica.Config.EntryLifetime.
	RaftEntryLifetime time.Duration
	// These have no flags. Tests set small values, and zero means the default.
	RaftRetainBytes int64         // replica.Config.RetainBytes
	Probation       time.Duration // cluster.Config.Probation
	TrimPeriod      time.Duration // retention.Service.Period
	// Via replaces the addresses at which these peers are dialed.
	Via map[peer.NodeID]string
	// FS holds the Raft log and the store. The default is the operating system's.
	FS vfs.FS
	// Network, if set, replaces TCP.
	Network Network
	// Logger takes what the node, its transport and its replicas report. The default is slog's.
	Logger *slog.Logger
	// Busy, if set, replaces the measure of the CPU's load: cluster.Config.Busy.
	Busy func() float64
	// Admission replaces default limits, in tests.
	Admission admission.Limits
	// Started, if set, is called when the node begins to serve, in tests.
	Started func(*Node)
	// OwnsProcess lets the node choose how many cores and how much memory the whole process uses.
	OwnsProcess bool
	// WorkerArgs, if set, make this program a socket worker. Without those, the limit on open files bounds the live replies.
	WorkerArgs []string
	// Stuck, if set, is called when stopping takes too long, as it does on a hung disk.
	Stuck func(after time.Duration)
	// IgnoredEpoch is for cluster.Config.
	IgnoredEpoch uint64
}

// Node is a running server, as the services on it see it.
type Node struct {
	Config
	Cluster   *cluster.Cluster
	Transport *peer.Transport
	Host      *replica.Host
	Budgets   *admission.Control
	// Public takes the routes that check device tokens themselves.
	Public *http.ServeMux
	// Operator takes routes under /admin/ and /console/. They need the operator credential, and
	// all but GET requests go into the audit log.
	Operator *http.ServeMux

	// Metrics holds this node's metrics, apart from those of any other in the process.
	Metrics *prometheus.Registry

	keyring      *pki.Keyring
	public       *pki.PublicCertificate // nil without TLSCert
	syncMetrics  *gateway.Metrics
	storeMetrics *store.Metrics
	storeFiles   int
	generation   func() uint64 // nil without VMClock
	audit        *admin.Audit
	loops        []func(context.Context) error
	closers      []func() error
	// handOverTablets moves the live replies to other nodes.
	handOverTablets func(context.Context)
	// prepared is the epoch whose genesis this process has been handed, until it opens that cluster's log. A genesis that is
	// only found on disk proves less, since the disk may be an old copy.
	prepared *atomic.Uint64
	// scaleCaches, once set, bounds the services' caches to a share of their sizes.
	scaleCaches atomic.Pointer[func(share float64)]
}

// Go runs loop in the background once the node has started. Its context ends when the node stops,
// and it is awaited before anything is closed. An error before then stops the node.
func (n *Node) Go(loop func(ctx context.Context) error) { n.loops = append(n.loops, loop) }

// OnClose registers a function for when the node stops. They run in reverse order, after the last
// request and loop have returned.
func (n *Node) OnClose(closer func() error) { n.closers = append(n.closers, closer) }

// Run serves until ctx ends, then hands over leadership and stops. It returns early if the node fails.
func Run(ctx context.Context, config Config) error {
	prepared := new(atomic.Uint64)
	for {
		if err := run(ctx, config, prepared); !errors.Is(err, errSucceeded) && !errors.Is(err, replica.ErrMachineRestored) {
			return err
		}
	}
}

func run(ctx context.Context, config Config, prepared *atomic.Uint64) (err error) {
	if config.FS == nil {
		config.FS = vfs.Default
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	n := &Node{Config: config, prepared: prepared, Public: http.NewServeMux(), Operator: http.NewServeMux(), Budgets: admission.NewWithLimits(config.Memory, config.Admission), Metrics: prometheus.NewRegistry()}
	n.syncMetrics, n.storeMetrics = gateway.NewMetrics(n.Metrics), store.NewMetrics(n.Metrics)
	stuck := time.AfterFunc(math.MaxInt64, func() { config.Stuck(stopTimeout) })
	defer stuck.Stop()
	defer func() {
		for _, closer := range slices.Backward(n.closers) {
			err = errors.Join(err, closer())
		}
	}()
	n.keyring, err = pki.OpenKeyring(config.Identity)
	if err == nil {
		err = n.followSuccession()
	}
	if err != nil {
		return err
	}
	if n.TLSCert != "" {
		n.public, err = pki.OpenPublicCertificate(n.TLSCert, n.TLSKey)
		if err != nil {
			return err
		}
	}
	n.storeFiles, err = storeFiles()
	if err != nil {
		return err
	}
	n.generation, err = n.openGeneration()
	if err != nil {
		return err
	}
	self := n.keyring.Identity().Node
	n.Relay = n.Relay || self.Relay
	if n.Relay && self.TieBreaker {
		return fmt.Errorf("node %s is a tie-breaker: start it without --relay", self.Name)
	}
	n.audit = &admin.Audit{Path: filepath.Join(n.Dir, admin.AuditFile), Node: self.Name}
	if err := n.claimDir(); err != nil {
		return err
	}
	peers, err := n.listen(net.ListenConfig{}, n.PeerListen, self.PeerAddress)
	if err != nil {
		return err
	}
	defer func() { _ = peers.Close() }() // the transport, once there is one, has closed it

	// The loops outlive ctx, because handing over and the last requests still need them.
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	group, life := errgroup.WithContext(life)
	defer func() {
		end()
		err = errors.Join(group.Wait(), err)
	}()
	if n.OwnsProcess {
		group.Go(func() error { n.governMemory(life); return nil })
	}
	if n.WorkerArgs != nil {
		n.Budgets.Workers = sockets.NewPool(sockets.Config{Args: n.WorkerArgs, OpenFiles: int(admission.OpenFiles()), Logger: n.Logger, Metrics: n.Metrics})
		n.OnClose(n.Budgets.Workers.Close)
	}
	front, err := n.openFront(group)
	if err != nil {
		return err
	}
	defer front.close()
	group.Go(func() error { n.keyring.Follow(life); return nil })
	if n.public != nil {
		group.Go(func() error { n.public.Follow(life); return nil })
	}
	n.Logger.Info("starting", "version", Version(), "cluster", n.keyring.Identity().Cluster.ID, "address", self.Address, "data", n.Dir, "memory", n.Memory)

	err = n.awaitCluster(ctx, front, peers)
	if err != nil || ctx.Err() != nil {
		return err
	}
	if err := n.assemble(peers); err != nil {
		return err
	}
	front.guard.AskForRenewal = cluster.QuickBroadcast(n.Cluster, "console.renewal.v1", front.guard.GiveUpRenewal)
	n.prepareToSurvive(front)
	n.Transport.Start()
	for _, loop := range n.loops {
		group.Go(func() error {
			if err := loop(life); life.Err() == nil {
				return err
			}
			return nil
		})
	}
	front.route(origins.List{Settings: n.Cluster}.Guard(n.publicRoutes()), n.Cluster.GuardOperator(n.Operator), n.Cluster.Health)
	if n.Started != nil {
		n.Started(n)
	}

	select {
	case <-life.Done():
		if errors.Is(context.Cause(life), errSucceeded) {
			front.finish(requestGrace)
		} else {
			n.Logger.Error("stopping after a failure", "error", context.Cause(life))
		}
	case <-ctx.Done():
		n.handOver(life, front)
	}
	if config.Stuck != nil {
		stuck.Reset(stopTimeout)
	}
	return nil
}

func (n *Node) handOver(ctx context.Context, front *front) {
	n.Logger.Info("handing over leadership")
	handOverShards := func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return n.Cluster.HandOver(ctx)
	}
	var finished sync.WaitGroup
	if handOverShards(handOverTimeout) != nil {
		finished.Go(func() {
			if err := handOverShards(lateHandOverTimeout); err != nil {
				n.Logger.Warn("could not hand over every shard", "error", err)
			}
		})
	}
	finished.Go(func() { front.finish(requestGrace) })
	n.handOverTablets(ctx)
	finished.Wait()
	n.Logger.Info("stopping")
}

// assemble builds the layers, each on those before it.
func (n *Node) assemble(peers net.Listener) (err error) {
	config := cluster.Config{Dir: n.clusterDir(), AccessPath: filepath.Join(n.Dir, cluster.AccessFile), Keyring: n.keyring, Relay: n.Relay, Version: Version(), Disk: n.measureDisk}
	config.Probation, config.Busy = n.Probation, n.Busy
	if n.public != nil {
		config.PublicExpires = func() time.Time { return n.public.Certificate().Leaf.NotAfter }
	}
	if n.OwnsProcess && n.Busy == nil {
		config.Busy, config.CoreWait = newBusyMeter().read, cores.Wait
	}
	config.IgnoredEpoch = n.IgnoredEpoch
	n.Cluster, err = cluster.Open(config)
	if err != nil {
		return err
	}
	services, err := n.openServices()
	if err != nil {
		return err
	}
	n.Cluster.Scrubbed, n.Cluster.ScrubSince = services.store.Scrubbed, services.store.ScrubSince
	n.Cluster.Syncs, n.Cluster.LiveRoom = n.syncMetrics.RecentSyncs, n.Budgets.LiveRoom
	buffers := min(n.Memory/32, 64<<20) // for each of the peers' backlogs and the Raft log's entries
	transport := peer.Config{
		Self: n.Cluster.Self().ID, TLS: n.keyring.MemberTLS(n.Cluster.End), Listener: peers, Verify: n.Cluster.VerifyPeer, Overloaded: n.Cluster.Swamped,
		Backlog: buffers, Logger: n.Logger,
		Address: func(id peer.NodeID) string {
			if via, ok := n.Via[id]; ok {
				return via
			}
			return n.Cluster.Address(id)
		},
	}
	if n.Network != nil {
		transport.Dial = func(ctx context.Context, _ peer.NodeID, address string) (net.Conn, error) {
			return n.Network.Dial(ctx, address)
		}
	}
	transport.IdleStreams = admission.PeerStreams(n.Memory) / 2
	n.Transport = peer.New(transport)
	n.OnClose(n.Transport.Close)
	origin, err := n.readOrigin()
	if err != nil {
		return err
	}
	var awayBytes int64
	if n.RaftRetainBytes == 0 {
		awayBytes = min(n.Memory/2, 4<<30) // the index of so much log takes up to a fortieth of the memory
	}
	n.Host, err = replica.Open(replica.Config{
		Dir: n.raftDir(), FS: services.store.WatchReads(n.FS), MarkDir: n.MarkDir, EntryLifetime: n.RaftEntryLifetime, RetainBytes: n.RaftRetainBytes, BufferBytes: buffers,
		Transport: n.Transport, Logger: n.Logger, Room: n.Cluster.RoomForCopy, Copied: origin.Copied, TieBreaker: n.Cluster.Self().TieBreaker,
		Machine: n.Cluster.Machines(services.machine), Site: n.Cluster.Site, Nodes: n.Cluster.StorageNodes, PreferredLeaders: n.Cluster.PreferredLeaders,
		LowOnRoom:    func() bool { return n.Cluster.Disk().Low() },
		Disk:         n.Cluster.EntrySpace(),
		AwayBytes:    awayBytes,
		Generation:   n.generation,
		Replaced:     n.Cluster.Replaced,
		StoreOverdue: services.store.DiskOverdue,
		JustFounded:  n.prepared.Swap(0) == n.Cluster.Charter().Epoch,
	})
	if err != nil {
		return err
	}
	n.OnClose(n.Host.Close)
	n.Go(n.watchHost)
	n.Go(untilStopped(func(ctx context.Context) { n.renewOrigin(ctx, origin) }))

	n.Cluster.Attach(n.Transport, n.Host)
	n.Cluster.ShareAudit(n.audit)
	n.Cluster.Mount(n.Operator)
	n.Metrics.MustRegister(n.Cluster.Collector(), n.Budgets.Collector())
	if n.OwnsProcess { // only now, since libraries size themselves by the cores in use when they open
		n.Go(untilStopped(n.governCores))
	}
	return services.start(n)
}

func (n *Node) watchHost(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-n.Host.Done():
		return fmt.Errorf("replication failed: %w", n.Host.Err())
	}
}

func (n *Node) raftDir() string    { return filepath.Join(n.Dir, "raft") }
func (n *Node) clusterDir() string { return filepath.Join(n.Dir, "cluster") }
