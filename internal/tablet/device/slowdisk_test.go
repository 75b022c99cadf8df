package device_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/lab/check/hooks"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// The node's heartbeats would keep the tablet waiting for as long as the read takes.
func TestASyncLeavesANodeWhoseDiskHasStalled(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	site := devicetest.SiteOf(t, localcluster.ForTest(t, localcluster.Options{Nodes: 3, Shards: 2, Binary: localcluster.Binary(t, "testhooks")}))
	site.Write(orders.Region, edit(pb.Edit_PUT, orders.Type, "a", "", "n", "1"))
	config, failures := site.Config("ana"), make(chan error, 100)
	config.Addresses = config.Addresses[:1]     // its replies name the others
	newTablet(t, config, orders).sync(site.Ctx) // so the first node has applied it
	must(t, site.Stop(0))                       // which puts the log on disk, and empties the caches
	must(t, hooks.Conditions{ReadsHang: true}.Impose(site.DataDir(0)))
	must(t, site.Start(0))
	// The node cannot check its stored data while its reads hang, so the cluster settles in all but that.
	must(t, site.WaitReady(site.Ctx))
	must(t, cluster.Await(site.Ctx, site.Admin(), func(s *cluster.Status) string {
		pending := cluster.Unsettled(s)
		electing := slices.ContainsFunc(s.Shards, func(shard cluster.ShardStatus) bool {
			return shard.Leader == "" || shard.MovingTo != nil || shard.Lag > 0
		})
		if pending == "n1: checking its stored data for damage" && len(s.Nodes[0].Warnings) == 1 && !electing && !s.MovesDue {
			return ""
		}
		return pending
	}))
	config.Observer.Failure = func(_ string, err error) { failures <- err }
	tab := newTablet(t, config, orders)
	must(t, hooks.Conditions{SyncTime: 3 * time.Second, ReadsHang: true}.Impose(site.DataDir(0)))
	defer func() { must(t, hooks.Conditions{}.Impose(site.DataDir(0))) }()
	time.Sleep(100 * time.Millisecond)

	// A node judges its disk by its writes. This one comes once the sync is stuck.
	written := make(chan error, 1)
	time.AfterFunc(time.Second, func() {
		_, err := site.TryWrite(orders.Region, edit(pb.Edit_PUT, "note", "b", "", "n", "1"))
		written <- err
	})
	ctx, cancel := context.WithTimeout(site.Ctx, time.Minute)
	defer cancel()
	tab.sync(ctx)
	if shown := len(tab.shown(orders)); shown != 1 {
		t.Errorf("%d records", shown)
	}
	must(t, <-written)
	if len(failures) == 0 || !strings.Contains((<-failures).Error(), "disk has become slow") {
		t.Error("the tablet was not sent on by the slow node")
	}
}
