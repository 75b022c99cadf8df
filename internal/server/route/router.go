// Package route runs each operation on a node that can do it: decisions on the shard's leader, and reads on any replica after a barrier.
// It is why any node accepts any request.
package route

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/grouplog/grouplog/internal/base/cores"
	"github.com/grouplog/grouplog/internal/base/priority"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/admission"
	"github.com/grouplog/grouplog/internal/server/replycache"
	"github.com/grouplog/grouplog/proto/pb"
)

// Config is what a router is made of.
type Config struct {
	Cluster   *cluster.Cluster
	Host      *replica.Host
	Transport *peer.Transport
	Store     *store.Store
	Leader    *decide.Leader
	Budgets   *admission.Control
	// Memory bounds the replies that are cached for shards which this node does not hold.
	Memory int64
	// NodeMemory is the whole budget, of which streams from peers and moving records each get a share.
	NodeMemory int64
	Metrics    prometheus.Registerer
}

// Router is one node's way to every shard.
type Router struct {
	// Observe, if set before the transport starts, is told of each table that a device asks this node's replicas for, but for retries and live rounds.
	Observe func(request *pb.TableRequest, bytesSent uint64)
	// Refer, likewise, is told of the references to attachments that are about to be written. Its error holds them back.
	Refer func(context.Context, *pb.FileUses) error
	// ReferAgain is Refer for a writer that may add nothing to the catalog.
	ReferAgain func(context.Context, *pb.FileUses) error
	// Reading, likewise, is told of each token that is served, since who could read a file may name it again.
	Reading func(*auth.Grant)
	// HasRead, likewise, reports whether one of a subject's tokens that were served could read in a region.
	HasRead func(ctx context.Context, subject, region string) (bool, error)
	// Staged, likewise, returns the content that a writer has sent ahead of an upload.
	Staged func(ctx context.Context, writer, hash string, size int64) ([]byte, error)
	// Scheduler orders the node's work for its cores.
	Scheduler *priority.Scheduler

	gate      cores.Gate // for peers' calls, which so need not queue behind requests that have yet to begin
	cluster   *cluster.Cluster
	host      *replica.Host
	transport *peer.Transport
	store     *store.Store
	leader    *decide.Leader
	budgets   *admission.Control

	builds    *semaphore.Weighted
	bulkPlans *priority.Turns
	staged    *semaphore.Weighted
	redeeming *semaphore.Weighted
	streams   streamCount
	carried   carriedRecords
	moves     mover
	floor     *cluster.Floor
	replies   *replycache.Cache
	upload    *Op[*pb.UploadCall, *pb.UploadReply]

	mu     sync.Mutex
	locals map[replica.ShardID]*Local
}

// Local is a shard's replica on this node.
type Local struct {
	*store.Shard
	*decide.Decider
	outwaited atomic.Uint64 // see awaitBothSites
	floorDue  atomic.Bool   // see catchUpFloor
	reserving atomic.Bool   // its upkeep is reserving revisions
}

// New returns a router. Call it before the transport starts.
func New(config Config) *Router {
	r := &Router{cluster: config.Cluster, host: config.Host, transport: config.Transport, store: config.Store, leader: config.Leader, budgets: config.Budgets, gate: cores.NewGate(), locals: map[replica.ShardID]*Local{}}
	r.Scheduler = priority.NewScheduler()
	// Twice the cores, since a plan also waits for the disk and for others' builds.
	r.Scheduler.Endless = r.budgets.HoldsOnlyOrdinary
	r.bulkPlans = priority.NewTurns(2 * r.store.Parallelism())
	// Compactions for other devices may use half the cores, so that those who only catch up never wait behind them.
	r.builds = semaphore.NewWeighted(int64(max(r.store.Parallelism()/2, 1)))
	r.upload = OnLeader(r, "upload", r.decideUploads)
	r.upload.Repeatable = sequenced
	r.Reading = func(*auth.Grant) {}
	r.staged, r.redeeming = semaphore.NewWeighted(MaxStaged), semaphore.NewWeighted(1)
	r.streams.size, r.streams.peers = admission.PeerStreams(config.NodeMemory), map[peer.NodeID]*peerStreams{}
	r.carried = newCarriedRecords(config.NodeMemory)
	r.floor = cluster.NewFloor(r.cluster)
	r.leader.Reserve = r.floor.Reserve
	r.registerMoves()
	r.replies = r.newReplyCache(config.Memory, config.Metrics)
	r.transport.HandleStream(tablesMethod, r.serveTablesToPeer)
	r.transport.Handle(shortTablesMethod, r.serveTablesInOneCall)
	return r
}

// ShardOf returns the shard that holds a region.
func (r *Router) ShardOf(region string) replica.ShardID {
	return placement.ShardOf(region, r.cluster.Charter().Shards)
}

// Shards lists the shards that hold records.
func (r *Router) Shards() []replica.ShardID {
	shards := make([]replica.ShardID, r.cluster.Charter().Shards+1)
	for i := range shards {
		shards[i] = placement.FleetShard + replica.ShardID(i)
	}
	return shards
}

// Local returns this node's replica of a shard. It says nothing of whether that is current.
func (r *Router) Local(id replica.ShardID) (*Local, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if local := r.locals[id]; local != nil {
		return local, nil
	}
	stored, err := r.store.Shard(uint16(id))
	if err != nil {
		return nil, err
	}
	r.locals[id] = &Local{Shard: stored, Decider: r.leader.Decider(stored, func(entry []byte) (bool, error) {
		// The entry is a whole batch's, so no one caller's context may end it.
		ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
		defer cancel()
		accepted, err := r.host.Propose(ctx, id, entry)
		if errors.Is(err, replica.ErrNoRoom) {
			err = &wire.Refusal{Code: wire.CodeOverloaded, Message: err.Error(), RetryAfterMS: 1000}
		}
		return accepted, err
	})}
	r.locals[id].Pace = func(since time.Time) time.Duration { return r.host.UntilBeat(id, since) }
	r.locals[id].CheckSpace = func() error { return r.cluster.CheckSpace(id) }
	return r.locals[id], nil
}
