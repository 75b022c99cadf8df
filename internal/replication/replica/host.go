package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/replication/replica/wal"
)

// tickInterval is how often timeouts are looked at. No timeout decides correctness.
const tickInterval = 100 * time.Millisecond

// Host runs this node's replicas.
type Host struct {
	lifetimeLimit atomic.Int64 // see LimitEntryLifetime
	noRoom        sync.Map     // by shard; see checkRoom

	retryingDownload atomic.Bool // one of those shards has its turn

	cfg    Config
	self   NodeID
	logger *slog.Logger
	wal    *wal.Log
	mark   *markFile // nil if there is nowhere to keep one

	generation uint64 // Config.Generation at the start

	ctx    context.Context // ends, with the reason, when the host fails or is closed
	stop   context.CancelCauseFunc
	failed atomic.Bool
	wg     sync.WaitGroup
	closed func() error

	routing       atomic.Pointer[routing]
	snapshotRate  *rate.Limiter
	snapshotSlots chan struct{}

	machinesMu sync.Mutex
	machines   map[ShardID]*machine

	mu            sync.Mutex // guards the fields below, and every raftGroup and remote
	now           time.Time  // when mu was taken
	started       time.Time
	rand          *rand.Rand
	identity      identity
	raftGroups    map[ShardID]*raftGroup
	ordered       []*raftGroup // by shard
	tombstones    map[ShardID]*tombstone
	remotes       map[NodeID]*remote
	peers         []*remote          // in the order in which barriers prefer them
	unread        map[*pb.Entry]slot // entries that Raft has been given in this step without their data
	touched       []*raftGroup       // Raft may have work for these
	asking        []*raftGroup       // these have a barrier round to start
	rounds        uint64             // barrier rounds begun
	ringAt        time.Time          // when peers was last put in order
	deprioritized []NodeID           // these come last in peers
	routingStale  bool
	health        health
	starved       bool // this node is short of CPU
	draining      bool
	stopping      bool   // HandOver is waiting
	unfit         string // see SetUnfit
	elections     uint64
	handovers     uint64
	snapshots     uint64
	// updates counts the changes that peers should hear of in time, but not at once.
	updates         uint64
	writer          writer
	groupCommit     groupCommit
	appliers        appliers
	unflushed       unflushed
	compacting      bool
	expiredAt       time.Time // when old segments were last found
	absences        absences
	keptAfter       map[ShardID]uint64 // see KeepEntries
	inquiring       bool
	absent          []NodeID // as the operator has declared
	reportedWaiting []NodeID // as last logged
	forks           []Fork
}

// Close stops the host at once. Call HandOver first for a graceful stop. Afterwards no state machine is in use.
func (h *Host) Close() error { return h.closed() }

func (h *Host) close() error {
	h.stop(ErrStopped)
	h.mu.Lock() // whoever is inside may still start a goroutine
	h.groupCommit.timer.Stop()
	h.mu.Unlock()
	h.wg.Wait()
	err := h.wal.Close()
	if h.mark != nil {
		err = errors.Join(err, h.mark.Close())
	}
	return err
}

// Done is closed when the host has failed or was closed.
func (h *Host) Done() <-chan struct{} { return h.ctx.Done() }

// Err returns why Done is closed. It always matches ErrStopped, and is exactly that after a plain Close.
func (h *Host) Err() error { return context.Cause(h.ctx) }

// fail stops the host for good: nothing more is acknowledged, sent or answered.
func (h *Host) fail(err error) {
	if h.ctx.Err() == nil {
		h.logger.Error("replication stops on this node", "error", err)
		h.failed.Store(true)
		h.stop(fmt.Errorf("%w: %w", ErrStopped, err))
	}
}

// fatal carries a disk error out through Raft, which has no way to return one.
type fatal struct{ error }

// locked runs f under the lock, and then does all that follows from it. If the host has stopped it returns why.
func (h *Host) locked(f func()) error {
	due, err := h.run(f)
	if due {
		h.send()
	}
	return err
}

func (h *Host) run(f func()) (due bool, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.checkGeneration()
	if h.ctx.Err() != nil {
		return false, h.Err()
	}
	defer func() {
		if r := recover(); r != nil {
			diskErr, ok := r.(fatal)
			if !ok {
				panic(r)
			}
			h.fail(diskErr.error)
			err = h.Err()
		}
	}()
	h.now = clock.Now()
	f()
	h.advance()
	if len(h.unread) > 0 {
		h.unread = map[*pb.Entry]slot{}
	}
	h.startAppliers()
	if h.routingStale {
		h.publishRouting()
	}
	if h.cfg.afterStep != nil {
		h.cfg.afterStep(h)
	}
	return h.schedule(), nil
}

// try is locked for a function that can fail.
func (h *Host) try(f func() error) (err error) {
	if stopped := h.locked(func() { err = f() }); stopped != nil {
		return stopped
	}
	return err
}

// advance handles everything that Raft has ready.
func (h *Host) advance() {
	for i := 0; i < len(h.touched); i++ {
		g := h.touched[i]
		g.advance()
		g.touched = false
	}
	clear(h.touched)
	h.touched = h.touched[:0]
}

// enter lets a handler use the state machines until it calls leave. Its context also ends with the host.
func (h *Host) enter(ctx context.Context) (_ context.Context, leave func(), _ error) {
	if err := h.locked(func() { h.wg.Add(1) }); err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	unwatch := context.AfterFunc(h.ctx, cancel)
	return ctx, func() {
		unwatch()
		cancel()
		h.wg.Done()
	}, nil
}

// wait receives from c, unless ctx or the host ends first.
func wait[T any](ctx context.Context, h *Host, c <-chan T) (v T, err error) {
	select {
	case v = <-c:
	case <-ctx.Done():
		err = ctx.Err()
	case <-h.ctx.Done():
		err = h.Err()
	}
	return v, err
}

func (h *Host) addRaftGroup(g *raftGroup) {
	h.raftGroups[g.shard] = g
	h.ordered = append(slices.Clone(h.ordered), g)
	slices.SortFunc(h.ordered, func(a, b *raftGroup) int { return int(a.shard) - int(b.shard) })
}

func (h *Host) removeRaftGroup(g *raftGroup) {
	delete(h.raftGroups, g.shard)
	h.ordered = slices.DeleteFunc(slices.Clone(h.ordered), func(other *raftGroup) bool { return other == g })
}

func (h *Host) runTicks() {
	ticker := time.NewTicker(tickInterval) // not a loops.Ticker: voters that tick together stand together
	defer ticker.Stop()
	for h.locked(h.tick) == nil {
		select {
		case <-ticker.C:
		case <-h.ctx.Done():
		}
	}
	if h.failed.Load() {
		h.withdrawLeaderships()
	}
}

func (h *Host) tick() {
	h.tickStarved()
	h.tickHealth()
	h.tickRoundTrips()
	for _, g := range h.ordered {
		if g.lead != nil {
			g.tickLeader()
		} else {
			g.tickFollower()
		}
		if g.download != nil {
			g.tickDownload()
		}
		g.tickReach()
		g.tickBarrier()
	}
	h.writer.tick(h.now)
	h.tickCatchUps()
	h.tickExpiry()
	if h.now.Sub(h.ringAt) > ringLife {
		h.preferNeighbours()
	}
	h.shedLeaders()
	h.startInquiry()
	h.sendUpdates()
}
