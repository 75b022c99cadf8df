package cluster

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/control/placement/placementtest"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// storm plays the balancer's rounds on machines whose CPU follows what they lead.
type storm struct {
	*placementtest.World
	b       *balancer
	now     time.Time
	leaders []peer.NodeID
	work    []work
	started map[peer.NodeID]time.Time
	// A node with its usual leaders and a speed of 1 is this busy. Half of that stays when they go.
	demand float64
	speed  map[peer.NodeID]float64
	reads  map[peer.NodeID]float64 // in place of that
	pace   time.Duration
	// shake, if set, changes a node's report, and says whether it comes in time.
	shake  func(id peer.NodeID, r *report) bool
	random *rand.Rand
}

func newStorm(nodes int, demand float64) *storm {
	w := placementtest.NewWorld(nodes, 1, 5, int(placement.FirstRegionShard)+placement.ShardsFor(nodes))
	s := &storm{
		World: w, b: newBalancer(len(w.Rates), defaultProbation), now: time.Now(), leaders: placement.UsualLeaders(w.View), demand: demand, work: make([]work, len(w.Rates)),
		pace: balanceEvery, started: map[peer.NodeID]time.Time{}, speed: map[peer.NodeID]float64{}, random: rand.New(rand.NewPCG(1, 2)),
	}
	for _, n := range w.View.Nodes {
		s.speed[n.ID] = 1
	}
	s.play(time.Minute)
	return s
}

func (s *storm) leads(id peer.NodeID) int {
	return placement.Count(s.leaders, func(leader peer.NodeID) bool { return leader == id })
}

func (s *storm) busy(id peer.NodeID) float64 {
	usual := float64(len(s.leaders)-1) / float64(len(s.View.Nodes))
	return cmp.Or(s.reads[id], min(s.demand*(1+float64(s.leads(id))/usual)/2/s.speed[id], 1))
}

// play returns how many leaders moved.
func (s *storm) play(d time.Duration) (moved int) {
	for end := s.now.Add(d); s.now.Before(end); {
		s.now = s.now.Add(s.pace)
		for shard, id := range s.leaders {
			bytes := 400e3
			if s.demand > 1 { // each node does what it can
				bytes *= 13 / float64(s.leads(id)) * (0.5 + s.random.Float64())
			}
			s.work[shard].Applied += uint64(bytes)
		}
		seen, led := reports{}, make([]replica.ShardStatus, len(s.leaders))
		for _, n := range s.View.Nodes {
			if s.Up(n.ID) {
				noise := 0.1 * (s.random.Float64() - 0.5)
				r := report{Started: s.started[n.ID], Busy: s.busy(n.ID) + noise, Work: slices.Clone(s.work)}
				if s.shake == nil || s.shake(n.ID, &r) {
					seen[n.ID] = r
				}
			}
		}
		s.b.addLate(seen, s.Up, s.now)
		for shard := int(placement.FleetShard); shard < len(led); shard++ {
			holders := s.View.Placement[shard].Holders
			for !s.Up(s.leaders[shard]) {
				s.leaders[shard] = holders[s.random.IntN(len(holders))]
			}
			led[shard].Leader = s.leaders[shard]
		}
		s.b.observe(s.View, seen, led, s.now)
		for shard, to := range s.b.leaderMoves(s.View, seen, s.leaders, func(_ int, id peer.NodeID) bool { return seen.up(id) }) {
			s.leaders[shard], moved = to, moved+1
		}
	}
	return moved
}

func TestLeadersLeaveASlowMachineInSecondsAndStayAway(t *testing.T) {
	for _, nodes := range []int{5, 18, 50} {
		s := newStorm(nodes, 0.45)
		s.speed[2] = 0.5
		s.play(6 * time.Second)
		if s.busy(2) > shortFrom+0.05 {
			t.Errorf("%d nodes: the slow one is still %.2f busy, with %d leaders", nodes, s.busy(2), s.leads(2))
		}
		s.play(time.Minute)
		if moved := s.play(10 * time.Minute); moved > 2 {
			t.Errorf("%d nodes: a steady load moved %d leaders", nodes, moved)
		}
		led := s.leads(2)
		s.b = newBalancer(len(s.leaders), defaultProbation) // the meta shard has a new leader
		for range 10 {
			s.play(balanceEvery)
			if s.leads(2) > led+1 {
				t.Errorf("%d nodes: a new balancer took the slow node from %d leaders to %d", nodes, led, s.leads(2))
			}
		}
		s.speed[2] = 1
		s.play(time.Minute)
		if !slices.Equal(s.leaders, placement.UsualLeaders(s.View)) {
			t.Errorf("%d nodes: it has recovered, and leads %d shards", nodes, s.leads(2))
		}
	}
}

func TestLeadersKeepToTheirUsualNodesWhenEveryNodeIsSaturated(t *testing.T) {
	s := newStorm(5, 3)
	if moved := s.play(10 * time.Minute); moved > 0 {
		t.Errorf("%d leaders moved", moved)
	}
	s.Down[1] = true
	s.play(10 * time.Second)
	s.Down[1], s.started[1] = false, s.now
	s.play(40 * time.Second)
	if !slices.Equal(s.leaders, placement.UsualLeaders(s.View)) {
		t.Errorf("a node that came back leads %d shards", s.leads(1))
	}
}

func TestADeadNodesLeadersSpreadEvenlyAndReturnInSteps(t *testing.T) {
	for _, nodes := range []int{5, 18, 50} {
		s := newStorm(nodes, 0.4)
		usual, mean := slices.Clone(s.leaders), float64(len(s.leaders)-1)/float64(nodes-2)
		s.Down[1], s.Down[2] = true, true
		s.play(balanceEvery)
		for _, n := range s.View.Nodes {
			if led := s.leads(n.ID); float64(led) > 1.1*mean+1 {
				t.Errorf("%d nodes: %s leads %d shards, where the mean is %.1f", nodes, n.Name, led, mean)
			}
		}
		clear(s.Down)
		s.started[1], s.started[2] = s.now, s.now
		for range time.Minute / balanceEvery {
			before := s.leads(1)
			s.play(balanceEvery)
			if float64(s.leads(1)-before) > mean/3 {
				t.Errorf("%d nodes: a cold node went from %d leaders to %d at once", nodes, before, s.leads(1))
			}
		}
		if !slices.Equal(s.leaders, usual) {
			t.Errorf("%d nodes: the leaders are %v, and usually %v", nodes, s.leaders, usual)
		}
	}
}

func TestANewClusterOfAnySizeIsEvenInReplicasAndLeaders(t *testing.T) {
	for _, nodes := range []int{5, 6, 7, 10, 18, 33, 50, 64} {
		for _, zones := range []int{1, nodes/5 + 1} {
			w := placementtest.NewWorld(nodes, zones, 5, int(placement.FirstRegionShard)+placement.ShardsFor(nodes))
			led := map[peer.NodeID]int{}
			for _, id := range placement.UsualLeaders(w.View)[placement.FleetShard:] {
				led[id]++
			}
			if len(led) != nodes || slices.Max(slices.Collect(maps.Values(led))) > placement.ShardsFor(nodes)/nodes+1 || zones == 1 && placementtest.Spread(w.Replicas()) > 1 {
				t.Errorf("%d nodes in %d zones lead %v and hold %v", nodes, zones, led, w.Replicas())
			}
		}
	}
}

func TestSwampedSurvivorsGiveUpTheirLeadersInSeconds(t *testing.T) {
	s := newStorm(10, 0.5)
	s.Down[7], s.Down[8], s.Down[9], s.Down[10] = true, true, true, true
	s.play(balanceEvery)
	// The others are nearly as busy by their shares, but have no queue.
	s.reads = map[peer.NodeID]float64{1: 2, 2: 1.4, 3: 0.8, 4: 0.8, 5: 0.8, 6: 0.8}
	s.pace = busyEvery + busyPeriod
	before := s.leads(1) + s.leads(2)
	s.play(2 * s.pace)
	if led := s.leads(1) + s.leads(2); 2*led > before || s.b.pause() != busyPeriod {
		t.Errorf("after two rounds they lead %d of their %d shards, and the next is in %v", led, before, s.b.pause())
	}
	s.play(2 * s.pace)
	for shard, id := range s.leaders {
		if (id == 1 || id == 2) && slices.ContainsFunc(s.View.Placement[shard].Holders, func(id peer.NodeID) bool { return id > 2 && s.Up(id) }) {
			t.Errorf("node %d still leads shard %d", id, shard)
		}
	}
}

func TestUnevenQueuesOnEveryNodeMoveNoLeader(t *testing.T) {
	s := newStorm(5, 3)
	s.reads = map[peer.NodeID]float64{1: 2.2, 2: 1.8, 3: 1.5, 4: 1.3, 5: 1.2}
	if moved := s.play(time.Minute); moved > 0 {
		t.Errorf("%d leaders moved", moved)
	}
}
