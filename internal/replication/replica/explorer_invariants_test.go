package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/grouplog/grouplog/internal/replication/replica/wal"
)

// history is all that any replica of one shard has ever believed.
type history struct {
	leaders map[uint64]*leadership
	entries map[entryID]entryContent
	// committed holds each committed index's term. latest is the last of them, and latestIn the term of the first to know.
	committed map[uint64]uint64
	latest    entryID
	latestIn  uint64
	configs   map[uint64]members
	members   members
	// hashes holds the state after each index, from 1.
	hashes           []uint64
	applied, refused map[uint64]bool
	// leaving are the nodes whose removal has been asked for, and may yet happen.
	leaving []NodeID
}

type entryContent struct {
	sum          uint32
	previousTerm uint64
}

func newHistory() *history {
	return &history{
		leaders: map[uint64]*leadership{}, entries: map[entryID]entryContent{}, committed: map[uint64]uint64{},
		configs: map[uint64]members{}, applied: map[uint64]bool{}, refused: map[uint64]bool{},
	}
}

// groupCheck is how far a replica has been checked.
type groupCheck struct {
	last    entryID
	commit  uint64
	members uint64
	role    raft.StateType
	lead    *leadership
}

// checkStep runs under the host's lock, after each of its steps and before it sends anything.
func (p *process) checkStep(h *Host) {
	w := p.world
	w.mu.Lock()
	defer w.mu.Unlock()
	if p.dead {
		return
	}
	w.steps++
	for _, g := range h.ordered {
		seen := p.checked[g]
		if seen == nil {
			seen = new(groupCheck)
			p.checked[g] = seen
		}
		w.expectLocked(!g.forked && len(h.forks) == 0, "node %d takes shard %d for forked, or knows of the forks %v", h.self, g.shard, h.forks)
		w.checkLogLocked(g, seen)
		w.checkCommitLocked(g, seen)
		w.checkLeaderLocked(g, seen)
		if g.members.index != seen.members {
			w.checkMembersLocked(g)
			w.happenLocked(p.node, eventMembersChanged)
		}
		if g.role == raft.StateCandidate && seen.role != g.role {
			w.happenLocked(p.node, eventCandidate)
		}
		*seen = groupCheck{g.last(), g.commit, g.members.index, g.role, g.lead}
	}
	w.happenLocked(p.node, eventStep)
}

// checkLogLocked holds log matching: a term and an index name one entry, with one predecessor.
func (w *world) checkLogLocked(g *raftGroup, seen *groupCheck) {
	if g.last() == seen.last {
		return
	}
	entries := w.shards[g.shard].entries
	for index := max(g.log.first, seen.commit+1); index < g.log.next(); index++ {
		s := g.log.slot(index)
		content := entryContent{sum: s.sum}
		if s.entry != nil {
			content.sum = wal.Checksum(s.entry.GetData())
		}
		content.previousTerm, _ = g.termAt(index - 1)
		id := entryID{s.term, index}
		first, known := entries[id]
		w.expectLocked(!known || first == content, "log matching: shard %d has two entries %d of term %d", g.shard, index, s.term)
		entries[id] = content
	}
	w.happenLocked(w.nodes[g.h.self-1], eventAppended)
}

// checkCommitLocked holds that one entry is committed at each index.
func (w *world) checkCommitLocked(g *raftGroup, seen *groupCheck) {
	s := w.shards[g.shard]
	for index := max(g.base.index, seen.commit+1); index <= g.commit; index++ {
		term, _ := g.termAt(index)
		first, known := s.committed[index]
		w.expectLocked(!known || first == term, "shard %d has committed entry %d in terms %d and %d", g.shard, index, first, term)
		s.committed[index] = term
		if index > s.latest.index {
			s.latest, s.latestIn = entryID{term, index}, g.term
			w.happenLocked(w.nodes[g.h.self-1], eventCommitted)
		}
	}
}

// checkLeaderLocked holds election safety and leader completeness.
func (w *world) checkLeaderLocked(g *raftGroup, seen *groupCheck) {
	if g.lead == nil || g.lead == seen.lead {
		return
	}
	s := w.shards[g.shard]
	w.expectLocked(s.leaders[g.term] == nil, "election safety: term %d of shard %d is won twice", g.term, g.shard)
	w.expectLocked(g.term <= s.latestIn || s.latest.index < g.base.index || g.contains(s.latest),
		"leader completeness: node %d leads shard %d in term %d without entry %v", g.h.self, g.shard, g.term, s.latest)
	s.leaders[g.term] = g.lead
	w.counts["elections"]++
	w.traceLocked("node %d leads shard %d in term %d", g.h.self, g.shard, g.term)
	w.happenLocked(w.nodes[g.h.self-1], eventElected)
}

func (w *world) checkMembersLocked(g *raftGroup) {
	s := w.shards[g.shard]
	first, known := s.configs[g.members.index]
	same := slices.Equal(first.voters, g.members.voters) && slices.Equal(first.learners, g.members.learners) && first.swap == g.members.swap
	w.expectLocked(!known || same, "shard %d has two configurations at entry %d", g.shard, g.members.index)
	s.configs[g.members.index] = g.members
	if g.members.index > s.members.index {
		if s.members.swapping() {
			w.counts["swaps undone"] += int(bit(g.members.has(s.members.swap.leaving)))
			w.counts["swaps done"] += int(bit(g.members.has(s.members.swap.joining)))
		}
		s.members = g.members
		s.leaving = slices.DeleteFunc(s.leaving, func(node NodeID) bool { return len(g.members.on(node)) == 0 })
		w.counts["changes of members"]++
		w.traceLocked("shard %d has the members %x", g.shard, g.members)
	}
}

// checkAppliedLocked holds state machine safety, and that a proposal applies once and only if it was not refused.
func (w *world) checkAppliedLocked(shard ShardID, state chain, item uint64) {
	s := w.shards[shard]
	if state.Length <= uint64(len(s.hashes)) {
		w.expectLocked(s.hashes[state.Length-1] == state.Hash, "the replicas of shard %d differ at entry %d", shard, state.Length)
		return
	}
	w.expectLocked(item == 0 || !s.applied[item] && !s.refused[item], "proposal %d applies twice, or after its refusal", item)
	s.hashes, s.applied[item] = append(s.hashes, state.Hash), true
}

// propose reports whether a proposal through p was acknowledged, and holds its answer true.
func (p *process) propose(shard ShardID) bool {
	w, s := p.world, p.world.shards[shard]
	ctx, cancel := context.WithTimeout(p.ctx, time.Second)
	defer cancel()
	item := w.items.Add(1)
	accepted, err := p.host.Propose(ctx, shard, binary.AppendUvarint(nil, item))
	w.locked(func() {
		s.refused[item] = !accepted && !errors.Is(err, ErrUnknownOutcome)
		w.expectLocked(accepted == s.applied[item] || errors.Is(err, ErrUnknownOutcome), "proposal %d was answered wrongly: %v", item, err)
		w.counts["writes"] += int(bit(accepted))
	})
	return accepted
}

// read reports whether a barrier on p passed, and holds that p then has all that any node had applied before it.
func (p *process) read(shard ShardID) bool {
	w := p.world
	ctx, cancel := context.WithTimeout(p.ctx, time.Second)
	defer cancel()
	var before uint64
	w.locked(func() { before = uint64(len(w.shards[shard].hashes)) })
	if p.host.Barrier(ctx, shard) != nil {
		return false
	}
	w.locked(func() {
		has := p.machines[shard].state.Length // zero if the replica has been removed since
		w.expectLocked(has >= before || has == 0, "after a barrier node %d has %d entries of shard %d, not %d", p.node.id, has, shard, before)
		w.counts["reads"]++
	})
	return true
}
