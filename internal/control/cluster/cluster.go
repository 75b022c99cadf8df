// Package cluster keeps the meta shard, and from it gives every node a current view of the cluster's
// nodes, placement, settings and keys. It also moves replicas and leaders, and reports on health.
//
// The meta shard is one replicated map. Each node, whether or not it has a replica, reads from its
// own mirror of that map, which it brings up to date twice a second after a barrier.
package cluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// Config describes this node's part in the cluster.
type Config struct {
	Dir        string // holds the meta shard and the mirror
	AccessPath string // where to keep the AccessFile
	Keyring    *pki.Keyring
	Relay      bool
	Version    string // of this program, for status
	// IgnoredEpoch is that of the last rehearsal which has passed for a real restore.
	IgnoredEpoch uint64
	// Probation keeps leaders off a node that has just come back, and may be crashing in a loop. The default is 10 s.
	Probation time.Duration
	// Busy, if set, returns the share of this node's CPU that has been taken since the last call, and more if requests queue for it.
	Busy func() float64
	// CoreWait, if set, returns how long the node's goroutines have lately waited for a core, on average.
	CoreWait func() time.Duration
	// Disk measures the data folder's file system.
	Disk func() (Disk, error)
	// PublicExpires, if set, says when the certificate from a public CA runs out.
	PublicExpires func() time.Time
}

// Cluster is one node's access to the cluster. Open it, give Address and VerifyPeer to the transport
// and Machines to the host, Attach both, and Run it.
type Cluster struct {
	// Files, if set before the transport starts, says how attachments stand in the shards that these replicas lead.
	Files func(replica.Status) FileHealth
	// Scrubbed, likewise, says whether the stored data has been read through since the start.
	Scrubbed func() bool
	// ScrubSince, likewise, says whether that has been done after a moment, and sees to it if not.
	ScrubSince func(time.Time) bool
	// Syncs, likewise, says how the node has answered tablets lately.
	Syncs func() RecentSyncs
	// LiveRoom, likewise, says how many live replies it has, and can hold in all.
	LiveRoom func() (held, room int64)
	// Trial, likewise, says how long a trial write to the disk has been waiting. With start, it begins one if none is under way.
	Trial func(start bool) time.Duration
	// Backups, likewise, are asked for their status, and must have a withdrawal of access before it is reported done.
	Backups ContinuousBackups

	config     Config
	self       peer.NodeID
	started    time.Time
	machine    *machine
	transport  *peer.Transport
	host       *replica.Host
	verifier   *auth.Verifier
	applied    []atomic.Uint64 // bytes so far, by shard
	served     []atomic.Uint64
	stopping   atomic.Bool
	busy       sync.Map // of peer.NodeID to busyNote
	strained   atomic.Pointer[[]peer.NodeID]
	formats    sync.Map // of peer.NodeID to the format in its last handshake
	conditions sync.Map // of peer.NodeID to conditionNote
	clocks     clocks
	past       pastTime
	disk       atomic.Pointer[Disk]
	notSpared  time.Time   // belongs to watchDisk
	diskFull   atomic.Bool // this node has left replication for want of space
	diskSpent  atomic.Bool // see the condition
	recall     recall

	mirror mirror
	view   atomic.Pointer[placement.View]
	usual  atomic.Pointer[func() (usual, successors []peer.NodeID)] // worked out when first needed
	puller *puller

	isolated  atomic.Bool // see succession.go
	ended     chan Ended
	proof     atomic.Pointer[func() uint64] // see Proof. It is worked out when first needed after a change of settings
	tellEnded func(context.Context, Ended) (map[string]bool, map[string]error)

	access        access
	met           sync.Map      // the ids of the peers that have been connected
	accessChanges atomic.Uint64 // counts the pulls that changed who has access
	erasures      atomic.Pointer[erasures]
	askSightings  func(context.Context, []string) (map[string][]auth.Sighting, map[string]error)
}

// Open reads what this node last knew.
func Open(config Config) (*Cluster, error) {
	if err := jsonfile.MakeDir(config.Dir); err != nil {
		return nil, err
	}
	config.Probation = cmp.Or(config.Probation, defaultProbation)
	id := config.Keyring.Identity()
	c := &Cluster{config: config, self: id.Node.ID, started: clock.Now(), ended: make(chan Ended, 1), puller: newPuller()}
	c.applied = make([]atomic.Uint64, int(placement.FirstRegionShard)+id.Cluster.Shards)
	c.served = make([]atomic.Uint64, len(c.applied))
	c.disk.Store(new(Disk))
	c.forgetProof()
	c.clocks.readings = map[peer.NodeID]time.Time{}
	c.past.open(config.Dir)
	c.verifier = auth.NewFollower(c.Refresh)
	c.verifier.Time = c.AwaitTime
	config.Keyring.DateBy(c.reachedTime)
	c.machine = &machine{path: metaPath(config.Dir), applied: c.pullSoon}
	c.mirror.changed = make(chan struct{})
	var err error
	c.verifier.Directory, err = auth.OpenDirectory(filepath.Join(config.Dir, "users.jsonl"))
	if err != nil {
		slog.Warn("cannot read the names that this node has seen, so it learns them anew", "error", err)
	}
	c.machine.table, err = readTable(c.machine.path)
	if err != nil {
		return nil, err
	}
	c.machine.saved = c.machine.table.Index
	c.mirror.table, err = readTable(mirrorPath(config.Dir))
	if err != nil {
		return nil, err
	}
	if err := c.loadView(); err != nil {
		return nil, err
	}
	return c, c.checkOwnRole()
}

// Attach registers this package's calls between nodes. Call it before the transport starts.
func (c *Cluster) Attach(transport *peer.Transport, host *replica.Host) {
	c.transport, c.host = transport, host
	c.lapseWithLinks()
	c.serveTrust()
	transport.HandleMessage(methodBusy, c.receiveBusy)
	transport.HandleMessage(methodCondition, c.hearCondition)
	c.askSightings = Broadcast(c, methodSightings, checksummed, c.serveSightings)
	c.tellEnded = Broadcast(c, methodEnded, checksummed, c.hearEnded)
	handle(c, methodClock, serveClock)
	handle(c, methodTimeline, func(context.Context, struct{}) (pastRecord, error) { return c.pastNow(), nil })
	handle(c, methodPull, c.readReplica)
	handle(c, methodPropose, c.servePropose)
	handle(c, methodReport, func(context.Context, struct{}) (report, error) { return c.report(), nil })
}

// Run keeps the mirror current and does this node's share of placement, until ctx ends. It fails
// if this node must stop.
func (c *Cluster) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.follow(ctx) })
	group.Go(func() error { return c.stopOnceEnded(ctx) })
	group.Go(func() error { c.reconcile(ctx); return nil })
	group.Go(func() error { c.balance(ctx); return nil })
	group.Go(func() error { c.completeUpgrade(ctx); c.makeEscrowSecret(ctx); return nil })
	group.Go(func() error { c.announceMove(ctx); return nil })
	group.Go(func() error { c.saveAccess(ctx); return nil })
	group.Go(func() error { c.keepDirectory(ctx); return nil })
	group.Go(func() error { c.shareTrust(ctx); return nil })
	group.Go(func() error { c.watchClocks(ctx); return nil })
	group.Go(func() error { c.keepTimeline(ctx); return nil })
	group.Go(func() error { c.watchDisk(ctx); return nil })
	group.Go(func() error { c.reportForks(ctx); return nil })
	group.Go(func() error { c.repeatCondition(ctx); return nil })
	if c.config.Busy != nil {
		group.Go(func() error { c.announceBusy(ctx); return nil })
	}
	err := group.Wait()
	c.access.stopProvider()
	return err
}

// HandOver gives this node's leaderships away, ahead of a stop.
func (c *Cluster) HandOver(ctx context.Context) error {
	c.stopping.Store(true)
	return c.host.HandOver(ctx)
}

// Self describes this node.
func (c *Cluster) Self() pki.Member { return c.config.Keyring.Identity().Node }

// Identity returns this node's present keys.
func (c *Cluster) Identity() *pki.Identity { return c.config.Keyring.Identity() }

// Charter returns the cluster's id, epoch and shard count. It is known from the start.
func (c *Cluster) Charter() pki.Charter { return c.config.Keyring.Identity().Cluster }

// View returns the latest nodes and placement. It costs one atomic load, and is never nil.
func (c *Cluster) View() *placement.View { return c.view.Load() }

// Holders lists the nodes with a replica of the shard. The caller must not change the list.
func (c *Cluster) Holders(shard replica.ShardID) []peer.NodeID { return c.View().Holders(shard) }

// StorageNodes is that of the latest view.
func (c *Cluster) StorageNodes() []peer.NodeID { return c.View().StorageNodes() }

// Site returns the site that a node is in, which may be "", and whether the node is known.
func (c *Cluster) Site(id peer.NodeID) (string, bool) {
	n, known := c.View().Node(id)
	return n.Site(), known
}

// InThisSite reports whether a node and this one are in the same named site.
func (c *Cluster) InThisSite(id peer.NodeID) bool {
	site, _ := c.Site(id)
	return site != "" && site == c.Self().Site()
}

// Leader returns the shard's likely leader.
func (c *Cluster) Leader(shard replica.ShardID) (peer.NodeID, bool) { return c.host.Leader(shard) }

// PreferredLeaders returns the node that leads a shard while all is well, and its successor. Both are 0 until this node has joined.
func (c *Cluster) PreferredLeaders(shard replica.ShardID) (usual, successor peer.NodeID) {
	if usual, successors := (*c.usual.Load())(); int(shard) < len(usual) {
		return usual[shard], successors[shard]
	}
	return 0, 0
}

// Verifier checks device tokens against the cluster's keys and revocations.
func (c *Cluster) Verifier() *auth.Verifier { return c.verifier }

// VerifyPeer refuses a connection from an impostor, from a node that was removed, and from a release that is too old for the cluster.
func (c *Cluster) VerifyPeer(claimed peer.NodeID, state tls.ConnectionState) error {
	if slices.Contains(c.View().Removed, claimed) {
		return fmt.Errorf("node %d was removed from the cluster", claimed)
	}
	if err := cmp.Or(c.checkSuccession(state), pki.VerifyPeer(claimed, state)); err != nil {
		return err
	}
	if c.diskFull.Load() {
		c.recall.handshakes.Store(claimed, clock.Now())
		return fmt.Errorf("the disk of node %s is full", c.Self().Name)
	}
	format := pki.PeerFormat(state)
	if format < OldestFormat {
		return fmt.Errorf("node %d runs a release before 0.6.0, which cannot work beside this one: stop it, and start it with %s", claimed, c.config.Version)
	}
	// A refused one is not noted, since it may be a clone, and the node itself would then be dropped.
	if format >= peerFormat(c.View()) {
		c.formats.Store(claimed, format)
	}
	switch view := c.View(); { // read again, as adoptView may have missed the note
	case format >= peerFormat(view):
		return nil
	case view.Format < OldestFormat:
		return fmt.Errorf("node %d runs release 0.6.0, but the upgrade to that was never completed: stop every earlier node, and start it with %s", claimed, c.config.Version)
	}
	return fmt.Errorf("node %d runs an earlier release of grouplog, and the cluster has been upgraded: start it with %s", claimed, c.config.Version)
}

// checkOwnRole fails if the view says that this process should not be running.
func (c *Cluster) checkOwnRole() error {
	view := c.View()
	if slices.Contains(view.Removed, c.self) {
		return fmt.Errorf("node %s was removed from the cluster: add the machine again with `grouplog node add` and an empty data folder", c.Self().Name)
	}
	if n, ok := view.Node(c.self); ok && n.State != placement.Joining && !n.Relay && c.config.Relay {
		return fmt.Errorf("node %s is a storage node: start it without --relay", n.Name)
	}
	if n, ok := view.Node(c.self); ok && n.TieBreaker != c.Self().TieBreaker { // an earlier release drops that field
		return fmt.Errorf("the cluster and the identity file disagree on whether %s is a tie-breaker: remove it, and add it again with this release", n.Name)
	}
	return nil
}

// await returns after d, or soon after the view is replaced or replicas is closed. It reports
// whether ctx is still running. Nodes are idle most of the day, and every wake-up costs CPU.
func (c *Cluster) await(ctx context.Context, view *placement.View, replicas <-chan struct{}, d time.Duration) bool {
	timeout := time.After(loops.OnGrid(d))
	for changed := c.Changed(); view == c.View(); changed = c.Changed() {
		select {
		case <-ctx.Done():
			return false
		case <-timeout:
			return true
		case <-replicas:
			return loops.Sleep(ctx, retryEvery) // such changes come in bursts
		case <-changed:
		}
	}
	return ctx.Err() == nil
}
