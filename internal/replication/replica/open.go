package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/replication/replica/wal"
)

const (
	defaultRetainBytes  = 512 << 20
	defaultBufferBytes  = 64 << 20
	defaultSnapshotRate = 100 << 20
	defaultLinger       = 40 * time.Millisecond
	maxSegmentSize      = 32 << 20
)

func checkNodeID(node NodeID) error {
	if node == 0 || node > MaxNodeID {
		return fmt.Errorf("node id %d is not between 1 and %d", node, MaxNodeID)
	}
	return nil
}

// Bootstrap founds a cluster: it writes the first log into dir, before Open. Either give every founding node
// the same placement, or found all shards on one node and use AddReplica. A nil fs is the operating system's.
//
// A shard in applied starts from a state machine at that index, which must be the same on all its founders. Its log begins
// after the index, so a later replica is sent a snapshot.
func Bootstrap(fs vfs.FS, dir string, self NodeID, placement map[ShardID][]NodeID, applied map[ShardID]uint64) error {
	id := identity{node: self}
	batch := id.append(append(make([]byte, wal.HeaderSize), recordIdentity))
	for shard, nodes := range placement {
		s := state{id: foundingID(self)}
		if index := applied[shard]; index != 0 {
			s.term, s.base, s.commit, s.scanned = 1, entryID{1, index}, index, index
		}
		for _, node := range slices.Compact(slices.Sorted(slices.Values(nodes))) {
			if err := checkNodeID(node); err != nil {
				return err
			}
			s.members.voters = append(s.members.voters, foundingID(node))
		}
		if s.members.isVoter(s.id) {
			batch = appendStateRecord(batch, shard, &s)
		}
	}
	log, err := wal.Open(cmp.Or(fs, vfs.Default), dir, 0, func(wal.Location, []byte) error { return ErrBootstrapped })
	if err != nil {
		return err
	}
	_, err = log.Append(batch)
	return errors.Join(err, log.Close())
}

// Open starts the replicas in cfg.Dir. With an empty directory the node holds nothing until a leader adds it;
// leaders do so by themselves for the shards that it held before.
func Open(cfg Config) (*Host, error) {
	cfg.FS = cmp.Or(cfg.FS, vfs.Default)
	cfg.MarkDir = cmp.Or(cfg.MarkDir, defaultMarkDir())
	cfg.RetainBytes = cmp.Or(cfg.RetainBytes, defaultRetainBytes)
	cfg.EntryLifetime = cmp.Or(cfg.EntryLifetime, DefaultEntryLifetime)
	cfg.BufferBytes = cmp.Or(cfg.BufferBytes, defaultBufferBytes)
	cfg.SnapshotRate = cmp.Or(cfg.SnapshotRate, defaultSnapshotRate)
	cfg.Linger = cmp.Or(cfg.Linger, defaultLinger)
	if cfg.Site == nil {
		cfg.Site = func(NodeID) (string, bool) { return "", true }
	}
	if cfg.Replaced == nil {
		cfg.Replaced = func(ShardID, NodeID) NodeID { return 0 }
	}
	if cfg.Nodes == nil {
		cfg.Nodes = func() []NodeID { return nil }
	}
	var generation uint64
	if cfg.Generation != nil {
		generation = cfg.Generation()
	}
	h := &Host{
		generation:    generation,
		cfg:           cfg,
		self:          cfg.Transport.Self(),
		logger:        cmp.Or(cfg.Logger, slog.Default()),
		snapshotRate:  rate.NewLimiter(rate.Limit(cfg.SnapshotRate), snapshotChunk),
		snapshotSlots: make(chan struct{}, parallelSnapshots),
		machines:      map[ShardID]*machine{},
		raftGroups:    map[ShardID]*raftGroup{},
		tombstones:    map[ShardID]*tombstone{},
		unread:        map[*pb.Entry]slot{},
		remotes:       map[NodeID]*remote{},
		started:       clock.Now(),
		rand:          rand.New(rand.NewPCG(cmp.Or(cfg.seed, rand.Uint64()), generation)), // two restores of one snapshot draw the same seed
		routingStale:  true,
	}
	if err := checkNodeID(h.self); err != nil {
		return nil, err
	}
	if cfg.EntryLifetime < time.Second {
		return nil, fmt.Errorf("the lifetime of Raft entries must be at least 1s, not %v", cfg.EntryLifetime)
	}
	found := newRecovered()
	var err error
	h.wal, err = wal.Open(cfg.FS, cfg.Dir, min(cfg.RetainBytes/16, maxSegmentSize), found.replay)
	if err != nil {
		return nil, adviseOn(err)
	}
	h.ctx, h.stop = context.WithCancelCause(context.Background())
	h.closed = sync.OnceValue(h.close)
	h.routing.Store(&routing{changed: make(chan struct{})})
	h.writer.init(h.wal.Last())
	h.groupCommit.init()
	h.appliers.workers = loops.NewWorkers(idleAppliers, &h.wg, h.ctx.Done())
	if err := h.recover(found); err != nil {
		return nil, errors.Join(adviseOn(err), h.Close())
	}

	t := cfg.Transport
	t.Watch(h.onLink)
	t.BeforeCall(h.piggyback)
	t.HandleMessage(methodFrame, h.onFrame)
	t.HandleMessage(methodWriteTime, h.onWriteTime)
	t.Handle(methodInquire, h.serveInquiry)
	t.Handle(methodPrepare, h.servePrepare)
	t.Handle(methodChange, h.serveChange)
	t.HandleStream(methodSnapshot, h.serveSnapshot)
	h.wg.Go(h.runWriter)
	h.wg.Go(h.runTicks)
	return h, nil
}

func adviseOn(err error) error {
	if errors.Is(err, ErrCorrupt) {
		return fmt.Errorf("%w; if other nodes hold its shards, remove the Raft log's directory and start again, and the node will be rebuilt from its peers; "+
			"if it has the only copy, keep the folder and restore a backup", err)
	}
	return err
}

// recover starts a new boot on what the log holds, and makes that durable.
func (h *Host) recover(found *recovered) error {
	if err := found.check(); err != nil {
		return fmt.Errorf("%s: %w", h.cfg.Dir, err)
	}
	if owner := found.identity.node; owner != 0 && owner != h.self {
		return fmt.Errorf("the Raft log in %s belongs to node %d, not to node %d", h.cfg.Dir, owner, h.self)
	}
	var err error
	h.mark, err = openMark(h.cfg.MarkDir, h.cfg.Dir, h.self)
	if err != nil {
		h.warnNoMark(err)
	} else if h.cfg.Generation != nil {
		h.mark.kernelBoot = appendUints(h.mark.kernelBoot, h.generation)
	}
	proven := h.mark != nil && h.mark.provesDisk(found.identity, h.wal.Last())
	if proven { // so that the log is never two batches ahead, however often a start fails
		if err := h.updateMark(logPosition{found.identity.boot, h.wal.Last()}); err != nil {
			return err
		}
	}

	var raftGroups []*raftGroup
	for _, shard := range slices.Sorted(maps.Keys(found.states)) {
		s := found.states[shard]
		m, err := h.machine(shard)
		if err != nil {
			return err
		}
		if s.id == tombstoneID(h.self) {
			h.tombstones[shard] = &tombstone{members: s.members}
			// The tombstone is made durable first, so a crash may have left the data.
			if err := m.empty(); err != nil {
				return fmt.Errorf("destroy shard %d: %w", shard, err)
			}
			continue
		}
		s.unverified = s.unverified || !proven && !h.cfg.JustFounded
		g := newRaftGroup(h, shard, m, s, found.log(shard))
		g.restoringLineage = found.lineages[shard].restoring
		g.resumeDepartures(found.departures[shard])
		if g.reconcile() {
			raftGroups = append(raftGroups, g)
		} else if err := g.abandon(); err != nil {
			return err
		}
	}
	_, err = h.run(func() {
		h.identity = found.identity
		h.identity.node = h.self
		h.reboot()
		for _, node := range slices.Sorted(maps.Keys(found.peers)) {
			h.remote(node).remembered = found.peers[node]
		}
		for _, g := range raftGroups {
			h.addRaftGroup(g)
			h.unflushed.bytes += g.log.bytesAfter(g.preapplied)
			g.restart()
		}
	})
	if err != nil {
		return err
	}
	return h.write()
}

// reconcile fits a recovered replica to its state machine, and reports whether they belong together.
//
// Commits are recorded lazily, so the machine may be ahead of the log's commit. That proves its own entries committed, but
// not the log's at those indexes, which a lost batch may have replaced. So they count as applied only once Raft commits them.
func (g *raftGroup) reconcile() bool {
	stored := g.machine.Applied()
	if stored != 0 && stored == g.restoring.index {
		g.adoptSnapshot(g.restoring)
	}
	applied := min(stored, g.commit)
	term, _ := g.termAt(applied)
	g.restoring, g.restoringLineage, g.applied, g.preapplied = entryID{}, nil, entryID{term, applied}, stored
	_, ok := g.termAt(stored)
	return ok
}

// abandon gives up a replica whose data and log do not fit, as if it had been lost. The data stays until a leader
// replaces it, which shows that a majority has better.
func (g *raftGroup) abandon() error {
	mismatch := fmt.Sprintf("shard %d's data is at entry %d, and its Raft log holds entries %d to %d",
		g.shard, g.machine.Applied(), g.log.first, g.last().index)
	if len(g.members.voters) == 1 && g.members.isVoter(g.id) {
		return fmt.Errorf("%s; there is no other copy, so restore a backup", mismatch)
	}
	g.h.logger.Warn(mismatch + "; it will be rebuilt from its peers")
	g.h.writer.add(logChange{shard: g.shard, drop: true})
	return nil
}
