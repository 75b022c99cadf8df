package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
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
