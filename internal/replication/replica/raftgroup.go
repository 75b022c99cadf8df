package replica

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/grouplog/grouplog/internal/base/clock"
)

const (
	maxMessageBytes  = 1 << 20
	maxInflightBytes = 4 << 20
	maxInflightCount = 1024
	// missedEntries is about what a busy shard commits in five seconds. They count as missed while the link to its leader is new.
	missedEntries, newLink = 128, 2 * time.Second
)

// raftGroup is this node's replica of one shard. The host's lock guards it.
//
// Its Raft node never ticks. Liveness comes from the connection to each peer, and the host starts elections
// and retransmissions itself, so a shard that nobody writes to costs nothing.
type raftGroup struct {
	h       *Host
	shard   ShardID
	machine *machine
	state
	log     *entryLog
	unsaved bool   // state goes into the next batch
	batch   uint64 // the last batch that this replica's promises depend on
	// restoringLineage is that of the snapshot in state.restoring. With lineageUnsaved, it and the log's go into the next batch.
	restoringLineage  lineage
	lineageUnsaved    bool
	departures        departures
	departuresUnsaved bool
	// preapplied is the last entry that the state machine held at the start, unless a snapshot has replaced it.
	preapplied uint64

	raft         *raft.RawNode // nil once the replica is destroyed
	touched      bool
	load         shardLoad
	leader       replicaID
	role         raft.StateType
	lead         *leadership // set while this replica leads
	lost         []replicaID // members whose nodes no longer have them
	election     election
	verification verification
	reads        reads
	// handedTerm is the last term that a leader told this replica to stand in.
	handedTerm uint64

	applied    entryID
	applicable uint64 // committed, and durable here
	applying   bool   // queued for an applier, or with one
	applyBegan time.Time
	applyTime  time.Duration // of the last run
	proposals  []proposal    // by index
	// caughtUp is set once applied has reached goal, the first commit heard of since the start, or since it missed many entries.
	caughtUp bool
	goal     uint64
	// download is set from a snapshot's offer, and replacing from when it has a slot, until it is restored or has failed.
	download  *download
	replacing bool
	// triedOwnSite is set from a download within the site until the replica has caught up.
	triedOwnSite bool
	// dropping is set once the replica is known to have been removed.
	dropping bool
	// forked is set once the replica's history is known to differ from its leader's.
	forked bool
	// overrun is set while so much log waits to be applied that no more is taken.
	overrun         bool
	ticksOutOfReach int       // in a row, without a majority of the voters
	addressed       time.Time // when a leader last showed that it wants this replica
}

func newRaftGroup(h *Host, shard ShardID, m *machine, s state, log *entryLog) *raftGroup {
	return &raftGroup{h: h, shard: shard, machine: m, state: s, log: log, addressed: clock.Now()}
}

// restart builds the Raft node from the replica's state, as a follower.
func (g *raftGroup) restart() {
	g.resign()
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(g.id),
		ElectionTick:              2,
		HeartbeatTick:             1,
		Storage:                   storage{g},
		Applied:                   g.scanned,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  maxInflightBytes,
		MaxInflightMsgs:           maxInflightCount,
		MaxInflightBytes:          uint64(min(max(g.h.cfg.BufferBytes/16, maxMessageBytes), maxInflightBytes)),
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger,
	})
	if err != nil {
		panic(fatal{err})
	}
	g.raft, g.leader, g.role = node, 0, raft.StateFollower
	g.scheduleCampaign(0)
	g.save()
	g.membersChanged()
	g.touch()
	g.allowApply(g.scanned)
}

// raftLogger drops Raft's commentary, which the host words better, and still panics on a broken invariant.
var raftLogger = &raft.DefaultLogger{Logger: slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug)}

// save has the state written before any later promise leaves.
func (g *raftGroup) save() {
	g.unsaved, g.batch = true, g.h.writer.need()
}

func (g *raftGroup) touch() {
	if !g.touched {
		g.touched = true
		g.h.touched = append(g.h.touched, g)
	}
}

func (g *raftGroup) step(m *pb.Message) {
	_ = g.raft.Step(m) // it only refuses responses from replicas that have been removed
	g.touch()
}

func (g *raftGroup) termAt(index uint64) (uint64, bool) {
	switch {
	case index == g.base.index:
		return g.base.term, true
	case index < g.base.index || index >= g.log.next():
		return 0, false
	}
	return g.log.slot(index).term, true
}

func (g *raftGroup) contains(e entryID) bool {
	term, ok := g.termAt(e.index)
	return ok && term == e.term
}

func (g *raftGroup) last() entryID {
	index := g.log.next() - 1
	term, _ := g.termAt(index)
	return entryID{term, index}
}

// alive reports whether a member can be reached.
func (g *raftGroup) alive(id replicaID) bool {
	return id == g.id || g.h.readyRemote(id.node()) != nil && !slices.Contains(g.lost, id)
}

func (g *raftGroup) liveVoters() []replicaID {
	return slices.DeleteFunc(slices.Clone(g.members.voters), func(id replicaID) bool { return !g.alive(id) })
}

// clearLog discards every entry, leaving a log that continues after the snapshot at base.
func (g *raftGroup) clearLog(base entryID) {
	g.base, g.log, g.lineageUnsaved = base, &entryLog{first: base.index + 1, past: g.restoringLineage}, true
	g.h.writer.add(logChange{shard: g.shard, drop: true})
	g.save()
}

// receive takes a Raft message from a peer.
func (g *raftGroup) receive(m *pb.Message) {
	if g.awaitsWitnesses() || g.forked {
		return
	}
	g.lost = slices.DeleteFunc(g.lost, func(id replicaID) bool { return id == replicaID(m.GetFrom()) })
	switch m.GetType() {
	case pb.MsgApp:
		g.addressed = g.h.now
		if g.appendShowsFork(m) {
			g.setAside(replicaID(m.GetFrom()).node())
		} else if g.replacesPreapplied(m) {
			g.startDestroy(g.members) // the store cannot be trusted, and the leader will add a new replica
		} else if !g.overrun && !g.h.overflowing() && !g.fillsFromOwnSite(m) && g.h.hasRoomFor(m) {
			g.step(m)
		}
	case pb.MsgAppResp:
		g.learnFence(m.GetTerm())
		g.receiveAck(m)
	case pb.MsgVoteResp, pb.MsgPreVoteResp:
		g.step(m)
	case pb.MsgVote, pb.MsgPreVote:
		g.receiveVoteRequest(m)
	case pb.MsgTimeoutNow:
		if !g.unverified && !g.replacing {
			g.handedTerm = m.GetTerm() + 1
			g.step(m)
		}
	case pb.MsgSnap:
		g.addressed = g.h.now
		g.receiveOffer(m)
	}
}

// receiveHeartbeat follows a leader, and its commit if the log holds that very entry.
func (g *raftGroup) receiveHeartbeat(c heartbeat) {
	if g.awaitsWitnesses() || g.forked {
		return
	}
	// A replica that was cut off for long is no better than one that was down: its barriers would wait until it has caught up.
	fellBehind := g.caughtUp && c.commit.index > g.applied.index+missedEntries && g.h.now.Sub(g.h.remote(c.replica.node()).readyAt) < newLink
	if (g.goal == 0 || fellBehind) && c.term >= g.term && c.commit.term == c.term {
		g.goal, g.caughtUp, g.h.routingStale = c.commit.index, g.caughtUp && !fellBehind, true
		g.checkCaughtUp()
	}
	var commit uint64
	if c.commit.index > g.commit && g.contains(c.commit) {
		commit = c.commit.index
	}
	if commit != 0 || c.term != g.term || c.replica != g.leader {
		g.step(heartbeatMessage(c.replica, g.id, c.term, commit))
	}
}

// advance does what Raft has ready.
func (g *raftGroup) advance() {
	for g.raft != nil && g.raft.HasReady() {
		rd := g.raft.Ready()
		if rd.HardState != nil {
			g.setHardState(rd.HardState)
		}
		if len(rd.Entries) > 0 {
			g.appendEntries(rd.Entries)
		}
		if rd.SoftState != nil {
			g.setRole(rd.RaftState, replicaID(rd.Lead))
		}
		for _, m := range rd.Messages {
			switch m.GetType() {
			case pb.MsgStorageAppend:
				g.respondWhenDurable(m.GetResponses())
			case pb.MsgStorageApply:
				g.scan(m.GetEntries())
				g.respond(m.GetResponses())
			case pb.MsgVote:
				// Raft would send it at once. The others' votes alone could then elect this replica in a term that a crash
				// erases, and it could win that term again with other entries.
				g.respondWhenDurable([]*pb.Message{m})
			case pb.MsgHeartbeatResp: // coalesced heartbeats need no reply
			default:
				if g.worthSending(m) {
					g.post(m)
				}
			}
		}
		if g.lead != nil {
			g.advanceLeader()
		}
	}
}

func (g *raftGroup) setHardState(hs *pb.HardState) {
	if hs.GetTerm() != g.term || hs.GetVote() != g.vote {
		g.term, g.vote = hs.GetTerm(), hs.GetVote()
		g.save()
		g.scheduleCampaign(g.electionTimeout())
	}
	if w := &g.h.writer; hs.GetCommit() != g.commit && w.commitAt.IsZero() {
		w.commitAt = g.h.now
	}
	g.commit, g.unsaved = hs.GetCommit(), true
}

func (g *raftGroup) appendEntries(entries []*pb.Entry) {
	slots, bytes := make([]*slot, len(entries)), 0
	for i, e := range entries {
		slots[i] = newSlot(e)
		bytes += int(slots[i].size)
	}
	first := entries[0].GetIndex()
	g.log.put(first, slots)
	g.h.writer.add(logChange{shard: g.shard, first: first, entries: entries, slots: slots})
	g.save()
	g.h.unflushed.bytes += int64(bytes)
	g.h.groupCommit.countEntries(g, bytes, g.h.now)
	g.checkVerified()
}

// respondWhenDurable holds back acknowledgements and votes until all that they promise is on disk.
func (g *raftGroup) respondWhenDurable(responses []*pb.Message) {
	if len(responses) == 0 {
		return
	}
	node := g.raft
	g.h.writer.after(g.batch, func() {
		if g.raft == node {
			g.respond(responses)
		}
	})
}

func (g *raftGroup) respond(responses []*pb.Message) {
	for _, m := range responses {
		if replicaID(m.GetTo()) == g.id {
			g.step(m)
		} else {
			g.post(m)
		}
	}
}

// scan carries out the configuration changes among newly committed entries. The state machine gets the entries
// later and at its own pace, so a slow one holds up neither replication nor elections.
func (g *raftGroup) scan(entries []*pb.Entry) {
	for _, e := range entries {
		if !changesMembers(e.GetType()) || e.GetIndex() <= g.members.index {
			continue
		}
		state, removed, err := g.applyChange(e)
		if err != nil {
			panic(fatal{fmt.Errorf("shard %d, entry %d: %w", g.shard, e.GetIndex(), err)})
		}
		g.members = membersOf(e.GetIndex(), state)
		g.save()
		g.membersChanged()
		if removed == g.id {
			g.startDestroy(g.members)
		}
	}
	g.scanned, g.unsaved = entries[len(entries)-1].GetIndex(), true
	g.allowApply(g.scanned)
}

func (g *raftGroup) membersChanged() {
	h := g.h
	h.routingStale = true
	if g.members.has(g.id) {
		g.formerID = 0
	}
	g.lost = slices.DeleteFunc(g.lost, func(id replicaID) bool { return !g.members.has(id) })
	for _, id := range g.members.all() {
		h.cfg.Transport.Connect(id.node())
	}
	if g.lead != nil {
		// Until the followers hear of this commit they count majorities among the old members.
		h.announce()
		h.groupCommit.flush = true
		g.endRun()
	}
	g.restartReads()
}

// storage shows a replica's log to Raft. It includes entries that are not yet durable, which is safe because
// respondWhenDurable and allowApply wait for them.
type storage struct{ g *raftGroup }

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	g := s.g
	return &pb.HardState{Term: new(g.term), Vote: new(g.vote), Commit: new(g.commit)}, g.members.confState(), nil
}

// Entries leaves the data of ordinary entries on the disk, since Raft looks only at its size. Host.unread says where it is,
// and whoever sends such an entry reads it outside the lock.
func (s storage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if lo < s.g.log.first {
		return nil, raft.ErrCompacted
	}
	h, slots := s.g.h, s.g.log.span(lo, hi, maxSize)
	entries := make([]*pb.Entry, len(slots))
	for i, slot := range slots {
		if slot.entry == nil && !changesMembers(slot.kind) {
			entries[i] = newEntry(slot.term, lo+uint64(i), slot.kind, make([]byte, slot.size))
			h.unread[entries[i]] = slot
		} else {
			entries[i] = s.g.mustLoad(slot, lo+uint64(i))
		}
	}
	return entries, nil
}

// mustLoad reads an entry under the lock, which is only for rare ones. A disk error stops the host.
func (g *raftGroup) mustLoad(s slot, index uint64) *pb.Entry {
	e, err := s.load(g.h.wal, index)
	if err != nil {
		panic(fatal{err})
	}
	return e
}

func (s storage) Term(index uint64) (uint64, error) {
	if term, ok := s.g.termAt(index); ok {
		return term, nil
	}
	if index < s.g.base.index {
		return 0, raft.ErrCompacted
	}
	return 0, raft.ErrUnavailable
}

func (s storage) FirstIndex() (uint64, error) { return s.g.log.first, nil }

func (s storage) LastIndex() (uint64, error) { return s.g.log.next() - 1, nil }

// Snapshot only names the start of the log. The follower that is offered it fetches a fresh one.
func (s storage) Snapshot() (*pb.Snapshot, error) {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(s.g.base.index), Term: new(s.g.base.term)}}, nil
}
