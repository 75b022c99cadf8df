package upgrade

import (
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

func TestAnErasureAwaitsTheUpgradeAndHoldsAgainstATabletOf060(t *testing.T) {
	t.Parallel()
	var upgraded atomic.Bool
	released, built := localcluster.ReleasedBinary(t, "0.6.0"), buildApps(t, "0.6.0")
	site := devicetest.SiteOf(t, localcluster.ForTest(t, localcluster.Options{Nodes: 3, Shards: 2, Node: func(i int) localcluster.NodeOptions {
		if i < 2 || upgraded.Load() {
			return localcluster.NodeOptions{}
		}
		return localcluster.NodeOptions{Binary: released}
	}}))
	erase := func(args ...string) (string, error) {
		args = append([]string{"office", "--profile", site.ProfilePath(), "--server", site.Addrs()[0], "erase", "north", "order"}, args...)
		said, err := exec.CommandContext(site.Ctx, localcluster.Binary(t), args...).CombinedOutput()
		return string(said), err
	}
	old := newApp(t, site, built, "")
	old.apply(client.Patch(pump, client.Fields{"power": "on", "hours": 11})).apply(client.Put(valve, client.Fields{"flow": "shut"}))
	if said, err := erase("valve"); err == nil || !strings.Contains(said, "the new release") {
		t.Fatalf("beside a node of 0.6.0: %v\n%s", err, said)
	}

	upgraded.Store(true)
	must(t, site.Stop(2))
	must(t, site.Start(2))
	site.Eventually("the upgrade is complete", func() bool {
		status, err := site.Status(site.Ctx)
		return err == nil && status.Upgraded
	})
	for _, args := range [][]string{{"valve"}, {"pump", "--field", "power"}} {
		if said, err := erase(args...); err != nil {
			t.Fatalf("%v: %v\n%s", args, err, said)
		}
	}
	old.sync()
	feed := site.Office("/v1/feed?cursor=oldest") + site.Office("/v1/conflicts") + site.Office("/v1/refused")
	for value, stays := range map[string]bool{`"on"`: false, `"off"`: false, `"open"`: false, `"shut"`: false, `"hours":11`: true} {
		if strings.Contains(feed, value) != stays {
			t.Errorf("%s should stay: %v. The office reads %s", value, stays, feed)
		}
	}
	old.want("north/pump problem hours=11; patch pump is erased; put valve is erased")
}
