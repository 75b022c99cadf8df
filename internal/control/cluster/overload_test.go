package cluster

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/peer"
)

// overloadSurvivors takes four of ten nodes down, and has the others report as saturated servers did on separate machines:
// their queues come and go, and one report in twenty is late. Each has a factor on its waits for a core.
func overloadSurvivors(slowness map[peer.NodeID]float64) *storm {
	s := newStorm(10, 0.5)
	s.demand, s.pace = 3, busyEvery+busyPeriod
	s.Down[7], s.Down[8], s.Down[9], s.Down[10] = true, true, true, true
	busy := map[peer.NodeID]float64{}
	s.shake = func(id peer.NodeID, r *report) bool {
		if busy[id] == 0 || s.random.IntN(4) == 0 {
			busy[id] = 0.6 + 1.9*s.random.Float64()
		}
		r.Busy = busy[id]
		r.CoreWait = time.Duration(max(slowness[id], 1) * math.Exp(s.random.Float64()-0.5) * float64(40*time.Millisecond))
		return s.random.IntN(20) > 0
	}
	return s
}

func TestLeadersStayEvenAndStillAmongOverloadedSurvivors(t *testing.T) {
	s := overloadSurvivors(nil)
	s.play(15 * time.Second)
	mean := float64(len(s.leaders)-1) / 6
	moved, most := 0, 0
	for range 200 {
		moved += s.play(s.pace)
		for id := range peer.NodeID(6) {
			most = max(most, s.leads(id+1))
		}
	}
	t.Logf("%d leaders moved, and a node led up to %d shards, where the mean is %.1f", moved, most, mean)
	if moved > int(mean) || float64(most) > 1.25*mean {
		t.Fail()
	}
}

func TestASlowMachineLosesItsShardsAmongOverloadedSurvivors(t *testing.T) {
	s := overloadSurvivors(map[peer.NodeID]float64{2: 5})
	s.play(15 * time.Second)
	for range 200 {
		s.play(s.pace)
		if led := s.leads(2); led > 2 {
			t.Fatalf("it leads %d shards", led)
		}
	}
}

func TestLeadersReturnToTheirUsualNodesOnceAllAreSaturated(t *testing.T) {
	s := newStorm(10, 0.5)
	s.pace = busyEvery + busyPeriod
	s.reads = map[peer.NodeID]float64{1: 2, 2: 2} // a storm reaches these first
	s.play(5 * time.Second)
	if s.leads(1)+s.leads(2) > 0 {
		t.Fatal("they have kept their shards while the others had room")
	}
	for _, n := range s.View.Nodes {
		s.reads[n.ID] = 2
	}
	s.play(30 * time.Second)
	if !slices.Equal(s.leaders, placement.UsualLeaders(s.View)) {
		t.Errorf("they lead %d and %d shards", s.leads(1), s.leads(2))
	}
}

func TestTheCollectorsBurstsMoveNoLeader(t *testing.T) {
	const every, lasts = 15 * time.Second, 1500 * time.Millisecond
	s := newStorm(10, 0.5)
	s.pace = busyEvery + busyPeriod
	began := s.now
	s.shake = func(id peer.NodeID, r *report) bool {
		if (s.now.Sub(began)+time.Duration(id)*time.Second)%every < lasts && id <= 5 {
			r.Busy = 0.85
		}
		return true
	}
	if moved := s.play(3 * time.Minute); moved > 0 {
		t.Errorf("%d leaders moved", moved)
	}
}
