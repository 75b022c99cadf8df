package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/regroup"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestHeartbeatsKeepTheirPeriodAndTheirSpread(t *testing.T) {
	withFleet(t, localcluster.Options{Nodes: 1, Shards: 1}, func(f *fleet) {
		const tablets = 80
		f.write("_fleet")
		f.populate(tablets, 1, "_fleet")
		f.arrives("_fleet", 100*time.Millisecond)
		f.forget()
		time.Sleep(time.Minute)
		bySecond := map[int64]int{}
		for _, h := range f.forget() {
			heard := slices.CompactFunc(h.heard, time.Time.Equal)
			for i := 1; i < len(heard); i++ {
				if gap := heard[i].Sub(heard[i-1]); gap < 8*time.Second || gap > 8100*time.Millisecond {
					f.Fatalf("two heartbeats are %v apart", gap)
				}
			}
			bySecond[heard[len(heard)-1].Unix()]++
		}
		for _, n := range bySecond {
			if n > tablets/4 {
				f.Errorf("%d of %d heartbeats come in one second", n, tablets)
			}
		}
	})
}

func TestABusyRegionsChangesGatherAndHoldUpNoOther(t *testing.T) {
	withFleet(t, localcluster.Options{Nodes: 1, Shards: 1}, func(f *fleet) {
		f.goLive(0, "busy")
		f.goLive(0, "quiet")
		time.Sleep(time.Second)
		f.forget()
		began := time.Now()
		for i := range 500 {
			_ = must(0, f.office.Send("busy", order(fmt.Sprint(i)), func(*pb.Receipt) error { return nil }))
			time.Sleep(20 * time.Millisecond)
			if i%50 == 0 {
				f.arrives("quiet", 60*time.Millisecond)
			}
		}
		f.arrives("busy", 300*time.Millisecond)
		if commits, took := f.forget()[0].commits, time.Since(began); float64(commits) > 5*took.Seconds()+4 {
			f.Errorf("the reader has had %d updates in %v", commits, took)
		}
	})
}

func TestReadersOfDifferentPlacesSharePlansThroughSplits(t *testing.T) {
	withFleet(t, localcluster.Options{Nodes: 1, Relays: 1, Shards: 1}, func(f *fleet) {
		const places, tablets, passes = "abcdefgh", 56, 100
		writeSome := func(count int) {
			var edits []*pb.Edit
			for _, i := range rand.Perm(len(places) * 4)[:count] {
				edit := order(fmt.Sprint(i))[0]
				edit.Place, edits = new(places[i/4:][:1]), append(edits, edit)
			}
			must(f.office.Do("r", edits))
		}
		split := func(place int) {
			target := regroup.Target{Region: "r", Type: "order", Place: places[place:][:1]}
			must(regroup.Client{Admin: f.cluster.Admin()}.Split(f.Context(), regroup.Order{Target: target, Request: fmt.Sprint(rand.Uint64())}))
		}
		writeSome(len(places) * 4)
		for place := range 5 {
			split(place)
		}
		for i := range tablets {
			f.goLive(i%2, "r/"+places[i/2%8:][:1]+places[(i/2+1+i/16)%8:][:1])
		}
		time.Sleep(time.Second)
		f.forget()
		nodes := &node{T: f.T, cluster: f.cluster}
		before := nodes.metric(0, sharedPlans) + nodes.metric(1, sharedPlans)
		for i := range passes {
			writeSome(3)
			if i == 30 || i == 60 {
				split(i / 10)
			}
			time.Sleep(250 * time.Millisecond)
		}
		time.Sleep(time.Second)
		if plans := nodes.metric(0, sharedPlans) + nodes.metric(1, sharedPlans) - before; plans > 2*2*passes {
			f.Errorf("two nodes have made %v plans for %d writes", plans, passes)
		}
		if met := sum(f.forget()); len(met.dials)+len(met.failures) > 0 {
			f.Errorf("the tablets have dialled %d times, and met %v", len(met.dials), met.failures)
		}
		whole, d := f.engine(0, "r")
		must(d.Sync(f.Context()))
		if behind := f.count(func(t *tablet) bool {
			return slices.ContainsFunc(t.groups, func(g device.Group) bool {
				return !slices.ContainsFunc(whole.groups, func(head device.Group) bool { return g.ID == head.ID && g.Digest == head.Digest })
			})
		}); behind > 0 {
			f.Errorf("%d tablets are behind", behind)
		}
	})
}
