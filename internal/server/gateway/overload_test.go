package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/base/cores"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/check/hooks"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// lapse keeps a node from trusting its settings for so long, as if it were too busy to confirm them. It still hears of every write.
func (f *fleet) lapse(node int, d time.Duration) {
	verifier := f.machines.Node(f.cluster.DataDir(node)).Cluster.Verifier()
	verifier.Lapse()
	f.running.Go(func() {
		for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(400 * time.Microsecond) { // less than a pull takes
			verifier.Lapse()
		}
	})
}

func TestLiveRepliesPauseWhileTheirNodeCannotTellWhoIsRevoked(t *testing.T) {
	withFleet(t, localcluster.Options{Shards: 2}, func(f *fleet) {
		f.goLive(0, "small")
		f.goLive(0, "large") // which needs a round of its own
		writer, d := f.engine(0, "own")
		f.running.Go(func() { _ = d.Live(f.Context()) }) // its end would show as a failure
		revoked, lost := f.engine(0, "small", "large")
		ended := make(chan error, 1)
		go func() { ended <- lost.Live(f.Context()) }()
		time.Sleep(5 * time.Second)
		f.forget()

		f.lapse(0, 4*time.Second)
		small := f.write("small")
		large := record.Position(must(f.office.Do("large", []*pb.Edit{{Type: "order", Id: "a", Fields: []*pb.Field{{Name: "photo", Value: random(100_000), Kind: pb.Field_BYTES}}}})).Position)
		time.Sleep(1500 * time.Millisecond) // a device waits 3 s for its turn
		writer.store.Enqueue("own", order("a")...)
		d.Edited()
		time.Sleep(time.Second)
		_ = must(0, f.cluster.Admin().At(f.cluster.Addrs()[1]).Revoke(f.Context(), "tablet4"))
		if n := f.count(func(t *tablet) bool { return t.commits > 0 }); n > 0 {
			f.Errorf("%d tablets have had data in the pause", n)
		}
		time.Sleep(4 * time.Second)

		if err := <-ended; wire.RefusalFor(err).Code != wire.CodeRevoked || revoked.commits > 0 {
			f.Errorf("the revoked tablet has ended with %v, after %d commits", err, revoked.commits)
		}
		current := f.count(func(t *tablet) bool {
			return t.positions["small"] >= small || t.positions["large"] >= large || t == writer && t.commits > 0
		})
		met := sum(f.forget()[:3])
		f.noFailure(met)
		if current != 3 || len(met.dials) > 0 || f.liveOn(0) != 3 {
			f.Errorf("%d of the others have their writes, after %d dials", current, len(met.dials))
		}
	})
}

func TestLiveTabletsLeaveANodeThatStaysOutOfTouch(t *testing.T) {
	for name, c := range map[string]struct {
		fault  func(*fleet)
		within time.Duration
		fails  bool
	}{
		"cut off": {func(f *fleet) { _ = must(0, f.cluster.Partition([]int{1, 2}, []int{0})) }, 7 * time.Second, true},
		"starved": {func(f *fleet) { f.lapse(0, 10*time.Second) }, 9 * time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			withFleet(t, localcluster.Options{Shards: 2}, func(f *fleet) {
				for range 5 {
					f.goLive(0, "r")
				}
				time.Sleep(5 * time.Second)
				f.forget()
				c.fault(f)
				time.Sleep(c.within)
				if met := sum(f.forget()); f.liveOn(1, 2) != 5 || len(met.failures) > 0 && !c.fails {
					f.Errorf("%d have moved, after %v", f.liveOn(1, 2), met.failures)
				}
				f.cluster.Heal()
			})
		})
	}
}

func TestLiveTabletsStayWhileAllNodesArePausedButNotForEver(t *testing.T) {
	withFleet(t, localcluster.Options{Shards: 2}, func(f *fleet) {
		f.populate(6, 2)
		for node := range 3 {
			f.lapse(node, 40*time.Second)
		}
		time.Sleep(25 * time.Second)
		if met := sum(f.forget()); len(met.dials)+len(met.failures) > 0 {
			f.Errorf("%d dials, and %v", len(met.dials), met.failures)
		}
		time.Sleep(10 * time.Second)
		if n := f.liveOn(0, 1, 2); n > 0 {
			f.Errorf("%d tablets still take themselves to be up to date", n)
		}
		time.Sleep(5 * time.Second)
	})
}

// smallNode is overloaded by a few tablets.
var smallNode = localcluster.Options{Nodes: 1, Shards: 2, Node: func(int) localcluster.NodeOptions {
	return localcluster.NodeOptions{Env: []string{hooks.SettingsVariable + `={"Admission": {"SlotsPerCore": 1, "ShortQueue": 1, "LongQueue": 2}}`}}
}}

func TestOverloadKeepsLiveTabletsAndServesEveryReconnect(t *testing.T) {
	withFleet(t, smallNode, func(f *fleet) {
		const live, reconnects = 10, 200
		var stores []*device.Light
		var engines []*device.Device
		for range live {
			t, d := f.engine(0, "r")
			stores, engines = append(stores, t.store), append(engines, d)
			f.running.Go(func() { _ = d.Live(f.Context()) }) // its end would show as a failure
		}
		time.Sleep(5 * time.Second)
		f.forget()

		_ = must(0, f.machines.Impose(f.cluster.DataDir(0), hooks.Conditions{SyncTime: 300 * time.Millisecond}))
		var storm sync.WaitGroup
		failures := make([]error, reconnects)
		for i := range reconnects {
			t, d := f.engine(0, "other")
			t.store.Enqueue("other", order(fmt.Sprint(i))...)
			storm.Go(func() { _, failures[i] = d.Sync(f.Context()) })
		}
		time.Sleep(500 * time.Millisecond)
		for i, d := range engines {
			stores[i].Enqueue("r", order(fmt.Sprint(i))...)
			d.Edited()
		}
		storm.Wait()
		_ = must(0, f.machines.Impose(f.cluster.DataDir(0), hooks.Conditions{}))
		time.Sleep(time.Second)

		all := f.forget()
		f.noFailure(sum(all))
		if err := errors.Join(failures...); err != nil || len(sum(all[:live]).dials) > 0 || len(sum(all[live:]).dials) != reconnects || f.liveOn(0) < live {
			f.Errorf("the live tablets have dialled %d times, and the others %d: %v", len(sum(all[:live]).dials), len(sum(all[live:]).dials), err)
		}
	})
}

func TestARequestInALongQueueGetsFewHeartbeatsAndKeepsItsPlace(t *testing.T) {
	withFleet(t, localcluster.Options{Nodes: 1, Shards: 2}, func(f *fleet) {
		const queue = time.Minute
		taken := must(f.machines.Node(f.cluster.DataDir(0)).Budgets.LargeCommits.Take(f.Context(), 8*int64(cores.All)))
		time.AfterFunc(queue, taken)
		returning, d := f.engine(0, "r")
		for i := range 20 {
			returning.store.Enqueue("r", &pb.Edit{Type: "order", Id: fmt.Sprint(i), Fields: []*pb.Field{{Name: "photo", Value: random(1000), Kind: pb.Field_BYTES}}})
		}
		began := time.Now()
		must(d.Sync(f.Context()))
		met := f.forget()[0]
		f.noFailure(met)
		if time.Since(began) < queue || len(met.dials) != 1 {
			f.Errorf("it took %v and %d dials", time.Since(began), len(met.dials))
		}
		if reads := len(met.heard); reads > 2*int(queue/wire.HoldPeriod) {
			f.Errorf("it heard from the node %d times", reads)
		}
	})
}

func TestAFirstDownloadGivesWayToHeldTabletsButNotForEver(t *testing.T) {
	withFleet(t, smallNode, func(f *fleet) {
		for i := range 30 {
			must(f.office.Do("large", []*pb.Edit{{Type: "order", Id: fmt.Sprint(i), Fields: []*pb.Field{{Name: "photo", Value: random(10_000), Kind: pb.Field_BYTES}}}}))
		}
		budgets := f.machines.Node(f.cluster.DataDir(0)).Budgets
		for _, c := range []struct{ storm, takes time.Duration }{{0, 0}, {20 * time.Second, 20 * time.Second}, {time.Minute, 45 * time.Second}} {
			storm, end := context.WithTimeout(f.Context(), c.storm)
			var crowd sync.WaitGroup
			_, d := f.engine(0, "large")
			for range 25 * cores.All {
				crowd.Go(func() {
					for ; storm.Err() == nil; time.Sleep(10 * time.Millisecond) {
						_ = budgets.Hold(storm, time.Millisecond, func() bool { return true }, func() error { return nil })
					}
				})
			}
			time.Sleep(time.Second)
			began := time.Now()
			must(d.Sync(f.Context()))
			if took := time.Since(began); took < c.takes-2*time.Second || took > c.takes+5*time.Second {
				f.Errorf("beside a storm of %v it took %v", c.storm, took)
			}
			end()
			crowd.Wait()
			time.Sleep(5 * time.Second)
		}
	})
}

func TestUpdatesThatAPauseHasKeptBackGoBeforeTheRoundThatEndsIt(t *testing.T) {
	withFleet(t, localcluster.Options{Shards: 2}, func(f *fleet) {
		for range 30 {
			f.goLive(0, "small", "large")
		}
		time.Sleep(5 * time.Second)
		f.lapse(0, 2*time.Second)
		small := f.write("small")
		time.Sleep(500 * time.Millisecond)
		must(f.office.Do("large", []*pb.Edit{{Type: "order", Id: "a", Fields: []*pb.Field{{Name: "photo", Value: random(100_000), Kind: pb.Field_BYTES}}}}))
		time.Sleep(3 * time.Second)
		if n := f.count(func(t *tablet) bool { return t.positions["small"] < small }); n > 0 {
			f.Errorf("%d tablets lack the update", n)
		}
	})
}
