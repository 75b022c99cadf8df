package placement_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/control/placement/placementtest"
	"github.com/grouplog/grouplog/internal/replication/peer"
)

func worldIn(shards int, zones ...string) *placementtest.World {
	w := placementtest.NewWorld(0, 1, placement.DefaultCopies, shards)
	for _, zone := range zones {
		w.Add(zone)
	}
	placement.PlaceAll(w.View)
	return w
}

func setSite(w *placementtest.World, site string, lost bool) {
	for _, n := range w.View.Nodes {
		if n.Site() == site {
			w.Down[n.ID], w.Dead[n.ID] = lost, lost
		}
	}
}

func TestAnyOneOfThreeOrMoreSitesMayBeLost(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		site := rapid.SampledFrom([]string{"a", "a", "b", "c", "d"})
		zone := rapid.Custom(func(t *rapid.T) string {
			return fmt.Sprint(site.Draw(t, "site"), "/", rapid.IntRange(1, 4).Draw(t, "zone"))
		})
		w := worldIn(12, rapid.SliceOfN(zone, 1, 10).Draw(t, "founders")...)
		for _, added := range rapid.SliceOfN(zone, 0, 4).Draw(t, "added") {
			w.Add(added)
			w.Settle(t)
		}
		away := site.Draw(t, "away")
		for _, lost := range []bool{true, false} {
			setSite(w, away, lost)
			w.Settle(t)
		}
		mayLose, cannotLose := w.View.Sites()
		if len(mayLose)+len(cannotLose) >= 3 && len(cannotLose) > 0 {
			t.Fatalf("%v cannot be lost", cannotLose)
		}
		for _, site := range mayLose {
			for shard, p := range w.View.Placement {
				if left := placement.Count(p.Holders, func(id peer.NodeID) bool { return w.View.Nodes[id-1].Site() != site }); left < placement.Majority(len(p.Holders)) {
					t.Fatalf("shard %d is on %v, and needs site %s", shard, p.Holders, site)
				}
			}
		}
	})
}

func TestTheSurvivorsOfASiteShareItsLoad(t *testing.T) {
	for _, zones := range []string{"a/0 a/1 b/2 b/3 c/4 a/0 a/1 b/2 b/3 c/4", "a/1 a/2 a/3 a/4 b/1 b/2 b/3 b/4 c/1 c/2"} {
		w := worldIn(82, strings.Fields(zones)...)
		if moves := w.Settle(t); moves > 1 || placementtest.Spread(w.Replicas()) > 1 {
			t.Errorf("%s: %d moves gave %v", zones, moves, w.Replicas())
		}
		for _, site := range []string{"a", "b", "c"} {
			setSite(w, site, true)
			leaders, led := placement.UsualLeaders(w.View), map[peer.NodeID]int{}
			for shard, p := range w.View.Placement {
				if w.Down[leaders[shard]] {
					leaders[shard] = p.Holders[slices.IndexFunc(p.Holders, w.Up)]
				}
			}
			for shard, to := range placement.PlanLeaders(w.View, w.Rates, nil, leaders, func(_ int, id peer.NodeID) bool { return w.Up(id) }) {
				leaders[shard] = to
			}
			for _, id := range leaders[placement.FleetShard:] {
				led[id]++
			}
			if placementtest.Spread(led) > 2 {
				t.Errorf("%s: without site %s, the nodes lead %v", zones, site, led)
			}
			setSite(w, site, false)
		}
	}
}

func TestLeadersSitWhereAMajorityIsNearest(t *testing.T) {
	w := worldIn(66, "a/1", "a/2", "b/1", "b/2", "c/1")
	for _, step := range []struct {
		toC int
		far bool
	}{{30, false}, {40, false}, {60, true}, {40, true}, {30, false}} {
		w.View.FarSites = placement.FarSites(w.View, func(from, to string) time.Duration {
			switch {
			case from == to:
				return 0
			case from == "c" || to == "c":
				return time.Duration(step.toC) * time.Millisecond
			}
			return 20 * time.Millisecond
		})
		led := map[peer.NodeID]int{}
		for _, id := range placement.UsualLeaders(w.View)[placement.FleetShard:] {
			led[id]++
		}
		if (led[5] == 0) != step.far || placementtest.Spread(led) > 1 {
			t.Errorf("with site c %d ms away, the nodes lead %v", step.toC, led)
		}
	}
}

func TestTieBreakersLetEitherOfTwoSitesBeLost(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := placementtest.NewWorld(0, 1, placement.DefaultCopies, 12)
		add := func(sites ...string) {
			for _, site := range sites {
				w.Add(fmt.Sprint(site, "/", len(w.View.Nodes)))
				w.View.Nodes[len(w.View.Nodes)-1].TieBreaker = site > "b"
			}
		}
		sites := rapid.SliceOfN(rapid.SampledFrom([]string{"a", "a", "b", "b", "c", "d"}), 0, 6)
		add(append(sites.Draw(t, "founders"), "a", "b")...)
		placement.PlaceAll(w.View)
		add(append(sites.Draw(t, "added"), "c")...)
		w.View.MaxCopies = rapid.SampledFrom([]int{1, 3, 5, 7}).Draw(t, "copies")
		away := rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "away")
		for _, lost := range []bool{false, true, false} {
			setSite(w, away, lost)
			w.Settle(t)
		}
		copies := w.View.Copies()
		if _, cannotLose := w.View.Sites(); w.View.MaxCopies > 1 && len(cannotLose) > 0 {
			t.Fatalf("%v cannot be lost", cannotLose)
		}
		if usual := placement.UsualLeaders(w.View)[placement.FleetShard:]; slices.ContainsFunc(usual, w.View.BreaksTies) || slices.Contains(usual, 0) {
			t.Fatalf("the usual leaders are %v", usual)
		}
		for shard, p := range w.View.Placement {
			if len(p.Holders) != copies || placement.Count(p.Holders, w.View.BreaksTies) > min(copies/2, 1) {
				t.Fatalf("shard %d is on %v", shard, p.Holders)
			}
			for _, site := range []string{"a", "b"} {
				if copies > 1 && placement.Count(p.Holders, func(id peer.NodeID) bool { return w.View.Nodes[id-1].Site() == site }) > copies/2 {
					t.Fatalf("shard %d is on %v, and needs site %s", shard, p.Holders, site)
				}
			}
		}
	})
}

func TestSuccessorsOutliveTheirLeadersSiteAndNeedNoBalancing(t *testing.T) {
	w := worldIn(82, strings.Fields("a/0 a/1 b/2 b/3 c/4 a/0 a/1 b/2 b/3 c/4")...)
	w.Settle(t)
	usual := placement.UsualLeaders(w.View)
	successors := placement.Successors(w.View, usual)
	for _, site := range []string{"a", "b", "c"} {
		setSite(w, site, true)
		leaders, led, up := slices.Clone(usual), map[peer.NodeID]int{}, map[peer.NodeID]float64{}
		for shard := int(placement.FleetShard); shard < len(usual); shard++ {
			if w.Down[usual[shard]] {
				leaders[shard] = successors[shard]
			}
			if !w.Up(leaders[shard]) || !slices.Contains(w.View.Placement[shard].Holders, leaders[shard]) {
				t.Fatalf("without site %s, shard %d goes to node %d", site, shard, leaders[shard])
			}
			led[leaders[shard]]++
			up[leaders[shard]] = 0
		}
		moves := placement.PlanLeaders(w.View, w.Rates, up, leaders, func(_ int, id peer.NodeID) bool { return w.Up(id) })
		if placementtest.Spread(led) > 1 || len(moves) > 0 {
			t.Errorf("without site %s, the nodes lead %v, and hand over %v", site, led, moves)
		}
		setSite(w, site, false)
	}
}

func TestADrainWaitsForANodeThatIsDownRatherThanDependOnASite(t *testing.T) {
	const b1, b2, b3 = 4, 5, 7
	start := func() *placementtest.World {
		w := worldIn(12, "a/1", "a/2", "a/3", "b/1", "b/2", "c/1")
		w.Add("b/1")
		w.View.Nodes[b1-1].State, w.Down[b3] = placement.Draining, true
		return w
	}
	for _, dead := range []bool{false, true} {
		w := start()
		w.Dead[b3] = dead
		if err := placement.CheckDrain(w.View, b1, w.Up); err == nil {
			t.Error("the drain was accepted")
		}
		w.Settle(t)
		for shard, p := range w.View.Placement {
			if placement.Count(p.Holders, func(id peer.NodeID) bool { return id < b1 }) > 2 {
				t.Fatalf("shard %d is on %v, and needs site a", shard, p.Holders)
			}
		}
	}
	for name, change := range map[string]func(*placementtest.World){
		"the new node is back":   func(w *placementtest.World) { w.Down[b3] = false },
		"it is given up":         func(w *placementtest.World) { w.View.Nodes[b3-1].State = placement.Draining },
		"the old one is down":    func(w *placementtest.World) { w.Down[b1] = true },
		"another holder is dead": func(w *placementtest.World) { w.Down[b2], w.Dead[b2] = true, true },
	} {
		w := start()
		change(w)
		w.Settle(t)
		if held := w.Replicas()[b1]; held > 0 {
			t.Errorf("%s, and the draining node keeps %d replicas", name, held)
		}
	}
}
