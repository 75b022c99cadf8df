package replica

import (
	"context"
	"slices"
	"time"
)

const quickDisk = 4 * time.Millisecond

// fault is something that the explorer does to a node. It runs under the world's lock.
type fault struct {
	name string
	do   func(w *world, n *simNode)
}

// strike does the fault to a leader or to any node.
func (f fault) strike(w *world) {
	n := pick(w, w.leaderLocked(w.anyShardLocked()), pick(w, w.nodes...))
	w.traceLocked("%s: node %d", f.name, n.id)
	f.do(w, n)
}

// blows are the faults that a trap can also deal, in the middle of a node's work.
var blows = []fault{
	{"crash", (*world).killLocked},
	{"power cut", (*world).cutPowerLocked},
	{"crash and restart", func(w *world, n *simNode) { w.killLocked(n); w.startLocked(n) }},
	{"crash and restart with a quick disk", func(w *world, n *simNode) { n.fsync = quickDisk; w.killLocked(n); w.startLocked(n) }},
	{"reboot", func(w *world, n *simNode) { w.cutPowerLocked(n); w.startLocked(n) }},
	{"slow disk", func(w *world, n *simNode) { n.fsync = pick(w, 100*time.Millisecond, time.Second, 8*time.Second) }},
	{"isolate", func(w *world, n *simNode) { w.cutLocked(n, len(w.nodes), true, true) }},
	{"cut some links", func(w *world, n *simNode) { w.cutLocked(n, 1+w.rng.IntN(len(w.nodes)), true, true) }},
	{"cut outwards", func(w *world, n *simNode) { w.cutLocked(n, 1+w.rng.IntN(len(w.nodes)), true, false) }},
	{"cut inwards", func(w *world, n *simNode) { w.cutLocked(n, 1+w.rng.IntN(len(w.nodes)), false, true) }},
	{"spoil an unreliable disk", (*world).spoilLocked},
}

var otherFaults = []fault{
	{"restart some", func(w *world, _ *simNode) {
		stop := pick(w, w.killLocked, w.cutPowerLocked)
		for _, n := range w.shuffledLocked()[w.rng.IntN(len(w.nodes)):] {
			stop(n)
			w.startLocked(n)
		}
	}},
	{"back up the unreliable disks", func(w *world, _ *simNode) { w.backUpLocked() }},
	{"declare absent", func(w *world, n *simNode) {
		for _, other := range w.nodes {
			if len(w.unreliable) < 2 {
				w.askLocked(other, func(_ context.Context, h *Host) error { h.DeclareAbsent(n.id); return nil })
			}
		}
	}},
	{"hand over", func(w *world, n *simNode) {
		shard, to := w.anyShardLocked(), pick(w, w.nodes...).id
		w.askLocked(n, func(ctx context.Context, h *Host) error { return h.TransferLeader(ctx, shard, to) })
	}},
	{"add a replica", func(w *world, n *simNode) {
		shard, to := w.anyShardLocked(), pick(w, w.nodes...).id
		w.askLocked(n, func(ctx context.Context, h *Host) error { return h.AddReplica(ctx, shard, to) })
	}},
	{"remove a replica", (*world).removeLocked},
}

var repairs = []fault{
	{"start all", func(w *world, _ *simNode) { w.startAllLocked() }},
	{"start one", func(w *world, _ *simNode) { w.startLocked(pick(w, w.nodes...)) }},
	{"heal the links", func(w *world, _ *simNode) { clear(w.cut) }},
	{"heal all", func(w *world, _ *simNode) { w.healLocked() }},
}

// chooseFaultsLocked gives each seed a mix of its own. Rare interleavings need a few kinds of fault often, and others not at all.
func (w *world) chooseFaultsLocked() []fault {
	w.backUpLocked()
	some := func(from []fault) (chosen []fault) {
		for _, f := range from {
			chosen = append(chosen, slices.Repeat([]fault{f}, pick(w, 0, 0, 1, 3))...)
		}
		return append(chosen, pick(w, from...))
	}
	chosenBlows := some(blows)
	setTrap := fault{"set a trap", func(w *world, _ *simNode) {
		t := &trap{on: event(w.rng.IntN(int(events))), blow: pick(w, chosenBlows...)}
		t.stepsLater = pick(w, 0, 0, 1+w.rng.IntN(5))
		for range pick(w, 1, 1, 4) {
			t.left += pick(w, 1, 1, 1+w.rng.IntN(10))
			w.traps = append(w.traps, new(*t))
		}
	}}
	return slices.Concat(chosenBlows, some(otherFaults), repairs, some(repairs), slices.Repeat([]fault{setTrap}, pick(w, 2, 6, 12)))
}

// event is a moment in a node's work at which a trap can spring.
type event int

const (
	eventStep event = iota
	eventDiskWrite
	eventAppended
	eventCommitted
	eventCandidate
	eventElected
	eventMembersChanged
	events
)

// trap deals a blow to the node on which an event happens for the left'th time, at once or some of its steps later.
type trap struct {
	on               event
	left, stepsLater int
	blow             fault
	only             *simNode
}

func (w *world) happenLocked(n *simNode, e event) {
	var sprung []*trap
	w.traps = slices.DeleteFunc(w.traps, func(t *trap) bool {
		if t.on != e || t.only != nil && t.only != n {
			return false
		}
		t.left--
		if t.left == 0 && t.stepsLater > 0 {
			*t = trap{on: eventStep, left: t.stepsLater, blow: t.blow, only: n}
		}
		if t.left == 0 {
			sprung = append(sprung, t)
		}
		return t.left == 0
	})
	for _, t := range sprung {
		if w.violation == "" {
			w.counts["traps sprung"]++
			w.traceLocked("trap, %s: node %d", t.blow.name, n.id)
			t.blow.do(w, n)
		}
	}
}

func (w *world) cutLocked(n *simNode, count int, outwards, inwards bool) {
	for _, other := range w.shuffledLocked()[:count] {
		out, in := direction{n.id, other.id}, direction{other.id, n.id}
		w.cut[out], w.cut[in] = w.cut[out] || outwards, w.cut[in] || inwards
	}
}

func (w *world) startAllLocked() {
	for _, n := range w.nodes {
		w.startLocked(n)
	}
}

func (w *world) healLocked() {
	clear(w.cut)
	for _, n := range w.nodes {
		n.fsync = quickDisk
	}
}

func (w *world) backUpLocked() {
	for _, n := range w.unreliable {
		n.backups = append(n.backups, n.disk.afterPowerCut())
	}
}

// spoilLocked restarts an unreliable node on an empty disk, or on any earlier copy.
func (w *world) spoilLocked(n *simNode) {
	if len(w.unreliable) == 0 {
		return
	}
	if !slices.Contains(w.unreliable, n) {
		n = pick(w, w.unreliable...)
	}
	w.killLocked(n)
	kind, last := "old disk", n.backups[len(n.backups)-1]
	n.replaceDisk = pick(w, last, pick(w, n.backups...)).afterPowerCut
	if w.rng.IntN(4) == 0 {
		kind, n.replaceDisk = "empty disk", newSimDisk
	}
	w.counts[kind]++
	w.traceLocked("%s: node %d", kind, n.id)
	w.startLocked(n)
}

func (w *world) removeLocked(through *simNode) {
	shard := w.anyShardLocked()
	s := w.shards[shard]
	staying := slices.DeleteFunc(slices.Clone(s.members.voters), func(id replicaID) bool { return slices.Contains(s.leaving, id.node()) })
	if len(staying)-int(bit(s.members.swapping())) <= 2*len(w.unreliable)+1 {
		return
	}
	node := pick(w, s.members.all()...).node()
	s.leaving = append(s.leaving, node)
	w.askLocked(through, func(ctx context.Context, h *Host) error { return h.RemoveReplica(ctx, shard, node) })
}

// askLocked makes an operator's request of a node, in the background.
func (w *world) askLocked(n *simNode, request func(context.Context, *Host) error) {
	p, delay := n.running, w.drawLocked(time.Millisecond)
	if p == nil {
		return
	}
	w.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(p.ctx, 3*time.Second)
		defer cancel()
		time.Sleep(delay)
		_ = request(ctx, p.host) // faults make many fail
	})
}
