package placement

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"

	"github.com/grouplog/grouplog/internal/replication/peer"
)

const (
	// movesPerNode bounds how many replicas one node receives at a time.
	movesPerNode = 8
	// quietRate, in bytes a second, is the mean load of a shard below which load hardly counts.
	quietRate = 32 << 10
	// slack is the share of a node's measured load that a move must gain, so that noise moves nothing.
	slack = 0.25
	// fullest is the most replicas that load may put on a node, as a multiple of the mean. Idle shards take disk too.
	fullest = 1.25
)

// weigh turns shards' rates into weights: one for existing, and up to twice that, on average, for load.
// It also returns the part of the total that is due to load.
func weigh(rates []float64) (weights []float64, measured float64) {
	var total float64
	for _, rate := range rates {
		total += rate
	}
	scale := 2 / max(total/float64(len(rates)), quietRate)
	for _, rate := range rates {
		weights = append(weights, 1+rate*scale)
	}
	return weights, total * scale
}

// planner decides which replicas move. It changes only the Target of shards in its view.
type planner struct {
	view    *View
	up      func(peer.NodeID) bool // answers now
	dead    func(peer.NodeID) bool // has been silent for DeadAfter
	weights []float64
	margin  float64
	copies  int
	// zones has the nodes of each zone that can receive replicas.
	zones map[string][]peer.NodeID

	nodes          map[peer.NodeID]Node
	load           map[peer.NodeID]float64
	held, incoming map[peer.NodeID]int
}

func newPlanner(view *View, rates []float64, up, dead func(peer.NodeID) bool) *planner {
	p := &planner{view: view, up: up, dead: dead, copies: view.Copies(), zones: map[string][]peer.NodeID{}, nodes: map[peer.NodeID]Node{}}
	for _, n := range view.Nodes {
		if n.TieBreaker && p.copies < 3 {
			n.State = Draining // there is no tie to break
		}
		p.nodes[n.ID] = n
		if p.receives(n.ID) {
			p.zones[n.Zone] = append(p.zones[n.Zone], n.ID)
		}
	}
	weights, measured := weigh(rates)
	p.weights = weights
	p.margin = slack * measured * float64(p.copies) / float64(max(1, Count(view.Nodes, Node.TakesReplicas)))
	p.tally()
	return p
}

func (p *planner) tally() {
	p.load, p.held, p.incoming = map[peer.NodeID]float64{}, map[peer.NodeID]int{}, map[peer.NodeID]int{}
	for shard, placement := range p.view.Placement {
		for _, id := range placement.Wanted() {
			p.load[id] += p.weights[shard]
			p.held[id]++
			if !slices.Contains(placement.Holders, id) {
				p.incoming[id]++
			}
		}
	}
}

// PlaceAll gives a new cluster's shards their holders.
func PlaceAll(view *View) {
	p := newPlanner(view, make([]float64, len(view.Placement)), func(peer.NodeID) bool { return true }, nil)
	for shard := range view.Placement {
		holders := &view.Placement[shard].Holders
		for range p.copies {
			id, _ := p.bestAddition(shard, *holders)
			*holders = append(*holders, id)
			p.load[id]++
		}
	}
}

// MovesDue reports whether the next round will start a move, whatever the load turns out to be.
func MovesDue(view *View, up func(peer.NodeID) bool) bool {
	p := newPlanner(view, make([]float64, len(view.Placement)), up, func(peer.NodeID) bool { return false })
	for shard := range view.Placement {
		if p.movable(shard) && p.repaired(shard) != nil {
			return true
		}
	}
	trial := *view
	trial.Placement = slices.Clone(view.Placement)
	p.view = &trial
	return !p.someoneAway() && slices.ContainsFunc(view.Nodes, func(n Node) bool { return n.TakesReplicas() && p.load[n.ID] == 0 }) && p.balanceOne()
}

// PlanReplicas sets the Target of the shards that should move now: repairs first, and balance only when none is needed.
// rates are the shards' bytes a second. A node is up if it answers now, and dead once it has been silent for DeadAfter.
func PlanReplicas(view *View, rates []float64, up, dead func(peer.NodeID) bool) {
	p := newPlanner(view, rates, up, dead)
	for shard, placement := range p.view.Placement {
		if slices.ContainsFunc(placement.Target, func(id peer.NodeID) bool { return !slices.Contains(placement.Holders, id) && !p.receives(id) }) {
			p.start(shard, nil)
		}
	}
	repairing := false
	for shard := range p.view.Placement {
		if p.movable(shard) {
			if target := p.repaired(shard); target != nil {
				p.start(shard, target)
				repairing = true
			}
		}
	}
	for !repairing && !p.someoneAway() && p.balanceOne() {
	}
}

// someoneAway holds balancing back: while a node is briefly down, spare failures are scarce.
func (p *planner) someoneAway() bool {
	return slices.ContainsFunc(p.view.Nodes, func(n Node) bool { return n.TakesReplicas() && !p.up(n.ID) && !p.dead(n.ID) })
}

func (p *planner) receives(id peer.NodeID) bool { return p.nodes[id].TakesReplicas() && p.up(id) }

// fits reports whether a node may hold a shard beside these. With one tie-breaker at most, every majority has a node that can lead.
func (p *planner) fits(holders []peer.NodeID, id peer.NodeID) bool {
	breaksTies := func(id peer.NodeID) bool { return p.nodes[id].TieBreaker }
	return !slices.Contains(holders, id) && (!breaksTies(id) || !slices.ContainsFunc(holders, breaksTies))
}

func (p *planner) movable(shard int) bool {
	placement := p.view.Placement[shard]
	return placement.Target == nil && Count(placement.Holders, p.up) >= Majority(len(placement.Holders))
}

// start sets a shard's target, unless that would overload a receiver.
func (p *planner) start(shard int, target []peer.NodeID) bool {
	for _, id := range target {
		if !slices.Contains(p.view.Placement[shard].Holders, id) && p.incoming[id] >= movesPerNode {
			return false
		}
	}
	p.view.Placement[shard].Target = target
	p.tally()
	return true
}

// crowding counts the other holders that may fail together with a node.
func (p *planner) crowding(holders []peer.NodeID, id peer.NodeID) (c Crowding) {
	for _, other := range holders {
		if other != id {
			c = c.With(p.nodes[id], p.nodes[other])
		}
	}
	return c
}

// spreads is positive if moving a replica leaves its shard better spread, and negative if worse.
func (p *planner) spreads(holders []peer.NodeID, from, to peer.NodeID) int {
	rest := without(holders, from)
	return p.crowding(rest, from).Compare(p.crowding(rest, to))
}

// bestAddition picks the node for one more replica: in the emptiest site and zone, then the least loaded.
func (p *planner) bestAddition(shard int, holders []peer.NodeID) (peer.NodeID, bool) {
	candidates := slices.DeleteFunc(slices.Clone(p.view.Nodes), func(n Node) bool { return !p.receives(n.ID) || !p.fits(holders, n.ID) })
	// Ties go a different way for each shard, so that many nodes share the work of a failed one.
	rand.New(rand.NewPCG(uint64(shard), 0)).Shuffle(len(candidates), reflect.Swapper(candidates))
	if len(candidates) == 0 {
		return 0, false
	}
	return slices.MinFunc(candidates, func(a, b Node) int {
		return cmp.Or(p.crowding(holders, a.ID).Compare(p.crowding(holders, b.ID)), cmp.Compare(p.load[a.ID], p.load[b.ID]))
	}).ID, true
}

// worstHolder picks the replica to give up: draining, dead, down, in the fullest site and zone, most loaded.
func (p *planner) worstHolder(holders []peer.NodeID) peer.NodeID {
	unfit := func(id peer.NodeID) int {
		return slices.Index([]bool{!p.nodes[id].TakesReplicas(), p.dead(id), !p.up(id), true}, true)
	}
	return slices.MaxFunc(holders, func(a, b peer.NodeID) int {
		return cmp.Or(
			cmp.Compare(unfit(b), unfit(a)),
			p.crowding(holders, a).Compare(p.crowding(holders, b)),
			cmp.Compare(p.load[a], p.load[b]),
		)
	})
}

func without(holders []peer.NodeID, id peer.NodeID) []peer.NodeID {
	return slices.DeleteFunc(slices.Clone(holders), func(holder peer.NodeID) bool { return holder == id })
}

// repaired returns holders that are one step nearer to the right number, on the right nodes, in as
// many sites and zones as can be. It returns nil if there is no such step.
func (p *planner) repaired(shard int) []peer.NodeID {
	holders := p.view.Placement[shard].Holders
	worst := p.worstHolder(holders)
	rest := without(holders, worst)
	if len(holders) > p.copies {
		for len(rest) > p.copies {
			rest = without(rest, p.worstHolder(rest))
		}
		if Count(rest, p.up) >= Majority(len(rest)) {
			return rest
		}
		// Too few of those that would stay are up. One that is down goes instead, to make room for a spare.
		if at := slices.IndexFunc(holders, func(id peer.NodeID) bool { return !p.up(id) }); at >= 0 {
			return without(holders, holders[at])
		}
		return nil
	}
	if len(holders) < p.copies {
		if id, ok := p.bestAddition(shard, holders); ok {
			return append(slices.Clone(holders), id)
		}
		return nil
	}
	leaving := worst
	if p.nodes[worst].TakesReplicas() && !p.dead(worst) {
		crowded := slices.DeleteFunc(slices.Clone(holders), func(id peer.NodeID) bool { return !p.crowded(holders, id) })
		if len(crowded) == 0 || !p.up(worst) {
			return nil
		}
		leaving = p.worstHolder(crowded)
	}
	rest = without(holders, leaving)
	if id, ok := p.bestAddition(shard, rest); ok && id != leaving && !p.waitsForSite(holders, leaving, id) {
		return append(rest, id)
	}
	return nil
}

// waitsForSite reports whether a replica stays on a working node for now, since the nodes that are down would leave its shard
// with a majority in a site that may be lost. A shard that has lost a copy cannot wait.
func (p *planner) waitsForSite(holders []peer.NodeID, from, to peer.NodeID) bool {
	majority := Majority(len(holders))
	lost := func(id peer.NodeID) bool { return p.dead(id) || !p.up(id) && !p.nodes[id].TakesReplicas() }
	inMajority := func(id peer.NodeID) bool { return p.crowding(holders, id).inSite+1 >= majority }
	if p.crowding(without(holders, from), to).inSite+1 < majority || slices.ContainsFunc(holders, lost) || slices.ContainsFunc(holders, inMajority) {
		return false
	}
	mayLose, _ := p.view.Sites()
	return slices.Contains(mayLose, p.nodes[to].Site())
}

// crowded reports whether a holder's replica would be safer in another zone.
func (p *planner) crowded(holders []peer.NodeID, id peer.NodeID) bool {
	if p.crowding(holders, id) == (Crowding{}) {
		return false
	}
	for _, nodes := range p.zones {
		at := slices.IndexFunc(nodes, func(to peer.NodeID) bool { return to != id && p.fits(without(holders, id), to) })
		if at >= 0 && p.spreads(holders, id, nodes[at]) > 0 {
			return true
		}
	}
	return false
}

// balanceOne starts the move that evens out load most, and reports whether there was one.
func (p *planner) balanceOne() bool {
	var best struct {
		gain     float64
		shard    int
		from, to peer.NodeID
	}
	receivers := Count(p.view.Nodes, func(n Node) bool { return p.receives(n.ID) })
	most := fullest * float64(len(p.view.Placement)*p.copies) / float64(max(receivers, 1))
	for shard, placement := range p.view.Placement {
		if !p.movable(shard) {
			continue
		}
		for _, to := range p.view.Nodes {
			if !p.receives(to.ID) || placement.Includes(to.ID) || p.incoming[to.ID] >= movesPerNode || float64(p.held[to.ID]) >= most {
				continue
			}
			for _, from := range placement.Holders {
				gain := evening(p.load[from], p.load[to.ID], p.weights[shard], p.margin)
				if gain > best.gain && p.up(from) && p.fits(without(placement.Holders, from), to.ID) && p.spreads(placement.Holders, from, to.ID) >= 0 {
					best.gain, best.shard, best.from, best.to = gain, shard, from, to.ID
				}
			}
		}
	}
	return best.gain > 0 && p.start(best.shard, append(without(p.view.Placement[best.shard].Holders, best.from), best.to))
}

// evening is how much moving a weight lowers the sum of two squared loads, less a margin. Since
// that sum falls with every move, a steady load cannot keep replicas or leaders moving.
func evening(from, to, weight, margin float64) float64 {
	const rounding = 0.5
	return weight * (from - to - weight - max(margin, rounding))
}

// CheckDrain says why the shards on a node cannot move off it. v already shows the node as draining.
func CheckDrain(v *View, id peer.NodeID, up func(peer.NodeID) bool) error {
	if v.Copies() == 0 {
		return errors.New("it is the last storage node")
	}
	// Play the moves through on a copy.
	trial := *v
	trial.Placement = slices.Clone(v.Placement)
	planner := newPlanner(&trial, make([]float64, len(v.Placement)), up, func(peer.NodeID) bool { return false })
	for shard, p := range v.Placement {
		if !p.Includes(id) {
			continue
		}
		if working := Count(p.Holders, up); working < Majority(len(p.Holders)) {
			return fmt.Errorf("shard %d has no quorum: only %d of its %d nodes are up", shard, working, len(p.Holders))
		}
		for holders := p.Holders; slices.Contains(holders, id); {
			trial.Placement[shard] = Replicas{Holders: holders}
			holders = planner.repaired(shard)
			if holders == nil {
				return fmt.Errorf("too few other nodes are up to take over shard %d and keep its quorum, also if a site is lost: bring back or remove those that are down, or add one", shard)
			}
		}
	}
	return nil
}
