package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/tablet/device"
)

// liveOn counts the tablets that are up to date on any of these nodes.
func (f *fleet) liveOn(nodes ...int) int {
	addresses := f.cluster.Addrs()
	return f.count(func(t *tablet) bool {
		return t.status.Phase == device.UpToDate && slices.Contains(nodes, slices.Index(addresses, t.status.Address))
	})
}

// sum joins histories.
func sum(all []history) (joined history) {
	for _, h := range all {
		joined.dials, joined.failures = append(joined.dials, h.dials...), append(joined.failures, h.failures...)
	}
	return joined
}

func (f *fleet) noFailure(h history) {
	f.Helper()
	if len(h.failures) > 0 {
		f.Errorf("the tablets have met %d failures, such as %v", len(h.failures), h.failures[0])
	}
}

func TestTabletsThatAFullNodeRefusesGoToOneWithRoom(t *testing.T) {
	longtest.Only(t)
	withFleet(t, localcluster.Options{Shards: 8, Memory: "64MiB"}, func(f *fleet) {
		const tablets = 1300
		for i := range tablets {
			f.goLive(0, fmt.Sprint("r", i%100))
			time.Sleep(3 * time.Millisecond)
		}
		time.Sleep(time.Second)
		if first, others := f.liveOn(0), f.liveOn(1, 2); first+others < tablets-tablets/100 || others < tablets/10 { // a few are always on their way
			f.Errorf("of %d tablets, %d are live on the full node and %d on the others", tablets, first, others)
		}
		f.noFailure(sum(f.forget()))
	})
}

func TestARollingRestartHandsTheTabletsOver(t *testing.T) {
	withFleet(t, localcluster.Options{Shards: 4}, func(f *fleet) {
		f.populate(30, 5, "all")
		for node := range 3 {
			had := f.liveOn(node)
			_ = must(0, f.cluster.Stop(node))
			f.arrives("all", 500*time.Millisecond)
			met := sum(f.forget())
			f.noFailure(met)
			if had == 0 || len(met.dials) > had+3 || f.liveOn((node+1)%3, (node+2)%3) != 30 {
				f.Errorf("node %d had %d tablets. After %d dials, %d are live elsewhere", node, had, len(met.dials), f.liveOn((node+1)%3, (node+2)%3))
			}
			_ = must(0, f.cluster.Start(node))
			_ = must(0, f.cluster.WaitSettled(f.Context()))
		}
	})
}

func TestLiveTabletsMoveToAnAddedNodeAndThenStay(t *testing.T) {
	longtest.Only(t)
	withFleet(t, localcluster.Options{Shards: 16}, func(f *fleet) {
		const tablets = 240
		f.populate(tablets, 80, "all")
		added := must(f.cluster.Add(f.Context(), false))
		_ = must(0, f.cluster.WaitSettled(f.Context()))
		time.Sleep(2 * time.Minute)
		f.noFailure(sum(f.forget()))
		if n := f.liveOn(added); n < tablets/8 || n > tablets/2 {
			f.Errorf("the fourth node has %d of %d tablets", n, tablets)
		}
		time.Sleep(2 * time.Minute)
		f.arrives("all", time.Second)
		if dials := sum(f.forget()).dials; len(dials) > 0 {
			f.Errorf("%d tablets have moved later", len(dials))
		}
	})
}

func TestTabletsLeaveASilentSiteOnceAndReturnSlowly(t *testing.T) {
	longtest.Only(t)
	zones := []string{"a/1", "a/2", "b/1", "b/2", "c/1"}
	withFleet(t, localcluster.Options{Nodes: 5, Shards: 8, Node: func(i int) localcluster.NodeOptions { return localcluster.NodeOptions{Zone: zones[i]} }}, func(f *fleet) {
		const tablets = 200
		f.populate(tablets, 40, "all")
		site := f.cluster.Addrs()[:2]
		silence := func(lasts time.Duration) {
			f.locked(func() { f.dark = site })
			_ = must(0, f.cluster.Partition([]int{0, 1}, []int{2, 3, 4}))
			time.Sleep(lasts)
		}
		comeBack := func() {
			f.locked(func() { f.dark = nil })
			f.cluster.Heal()
		}

		had, wasThere := f.liveOn(0, 1), map[*tablet]bool{}
		f.count(func(t *tablet) bool { wasThere[t] = slices.Contains(site, t.status.Address); return false })
		silence(time.Second)
		var dials []string // in that time another tablet may be referred to the site, since no node can know
		excused := map[int]bool{}
		for i, h := range f.forget() {
			excused[i] = !wasThere[f.tablets[i]] && len(h.dials) > 0
			if !excused[i] {
				dials = append(dials, h.dials...)
			}
		}
		time.Sleep(8 * time.Second)
		for i, h := range f.forget() {
			if !excused[i] {
				dials = append(dials, h.dials...)
			}
		}
		wasted := placement.Count(dials, func(address string) bool { return slices.Contains(site, address) })
		if had < tablets/5 || wasted > 0 || f.liveOn(2, 3, 4) != tablets {
			f.Errorf("the site had %d tablets. %d of %d dials went there, and %d tablets are live elsewhere", had, wasted, len(dials), f.liveOn(2, 3, 4))
		}
		for range 3 {
			comeBack()
			time.Sleep(40 * time.Second)
			silence(20 * time.Second)
		}
		comeBack()
		met := sum(f.forget())
		f.noFailure(met)
		if slices.ContainsFunc(met.dials, func(address string) bool { return slices.Contains(site, address) }) {
			f.Error("tablets have gone back to a site that flaps")
		}
		for range 60 {
			time.Sleep(5 * time.Second)
			met := sum(f.forget())
			f.noFailure(met)
			if len(met.dials) > tablets/10 {
				f.Errorf("%d tablets have moved at once", len(met.dials))
			}
		}
		if back := f.liveOn(0, 1); back < tablets/5 {
			f.Errorf("only %d tablets have returned", back)
		}
	})
}

func TestTabletsStayConnectedWhileOneOfTheirShardsIsDown(t *testing.T) {
	longtest.Only(t)
	withFleet(t, localcluster.Options{Nodes: 5, Copies: 3, Shards: 16}, func(f *fleet) {
		status := must(f.cluster.Status(f.Context()))
		var victims []string
		lost := func(s cluster.ShardStatus) bool {
			return placement.Count(s.Holders, func(name string) bool { return slices.Contains(victims, name) }) == 2
		}
		regionThat := func(is func(cluster.ShardStatus) bool) string {
			for i := 0; ; i++ {
				if region := fmt.Sprint("r", i); is(status.Shards[placement.ShardOf(region, 16)]) {
					return region
				}
			}
		}
		broken := regionThat(func(s cluster.ShardStatus) bool { victims = s.Holders[:2]; return !lost(status.Shards[0]) })
		working := regionThat(func(s cluster.ShardStatus) bool { return !lost(s) })
		var dead, alive []int
		for i := range 5 {
			f.goLive(i, working, broken)
			f.goLive(i, broken, working)
			f.goLive(i, broken)
			if slices.Contains(victims, f.cluster.Name(i)) {
				dead = append(dead, i)
			} else {
				alive = append(alive, i)
			}
		}
		time.Sleep(time.Minute)
		for _, i := range dead {
			_ = must(0, f.cluster.Kill(i))
		}
		time.Sleep(15 * time.Second)
		f.forget()
		for range 40 {
			f.arrives(working, 500*time.Millisecond)
			time.Sleep(time.Second)
		}
		if waiting := f.count(func(t *tablet) bool { return t.status.Phase == device.Waiting && t.status.Cause != nil }); waiting != 15 {
			f.Errorf("only %d tablets say that they lack a table", waiting)
		}
		for _, i := range dead {
			_ = must(0, f.cluster.Start(i))
		}
		_ = must(0, f.cluster.WaitReady(f.Context()))
		f.arrives(broken, 3*time.Second)
		if dials, live := sum(f.forget()).dials, f.liveOn(alive...); len(dials) > 0 || live != 15 {
			f.Errorf("after %d dials, %d tablets are up to date", len(dials), live)
		}
	})
}

func TestAHotRegionsTabletsDialAllItsFollowers(t *testing.T) {
	longtest.Only(t)
	withFleet(t, localcluster.Options{Nodes: 5, Shards: 8}, func(f *fleet) {
		firstDials := func(region string, tablets int) map[string]int {
			dials := map[string]int{}
			for i := range tablets {
				t, d := f.engine(i%5, region)
				must(d.Sync(f.Context()))
				f.forget()
				must(d.Sync(f.Context()))
				f.locked(func() { dials[t.dials[0]]++ })
			}
			return dials
		}
		firstDials("hot", 260)
		time.Sleep(10 * time.Second)
		hot, cold := firstDials("hot", 100), firstDials("cold", 20)
		for address, n := range hot {
			if len(hot) != 4 || n < 10 {
				f.Errorf("%d of 100 tablets dial %s first, which is one of %d", n, address, len(hot))
			}
		}
		if len(cold) != 1 {
			f.Errorf("another region's tablets dial %v", cold)
		}
	})
}
