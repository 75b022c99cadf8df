package upgrade

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// At each step, a tablet of either release makes a call that follows its record and one that cannot, and loses the first reply.
func TestTabletsOfBothReleasesThroughARollingUpgrade(t *testing.T) {
	t.Parallel()
	const nodes = 3
	var upgraded atomic.Int32
	released, built := localcluster.ReleasedBinary(t, "0.6.0"), buildApps(t, "0.6.0")
	site := devicetest.SiteOf(t, localcluster.ForTest(t, localcluster.Options{Nodes: nodes, Shards: 4, Node: func(i int) localcluster.NodeOptions {
		if i < int(upgraded.Load()) {
			return localcluster.NodeOptions{}
		}
		return localcluster.NodeOptions{Binary: released}
	}}))
	old := newApp(t, site, built, "")
	current := &app{apps: built, t: t, site: site, program: built.current, path: filepath.Join(t.TempDir(), "tablet.db"), user: "ben"}
	current.start().do(order{Do: "needs", Needs: bothNeeds})

	at, steps := pump, 0
	step := func() {
		stays := client.Ref{Region: at.Region, Type: "order", ID: "note"}
		for _, a := range []*app{old, current} {
			a.sync().apply(client.Add(at, client.Fields{"hours": 1}))
			a.apply(client.Add(at, client.Fields{"hours": 100}), client.Put(stays, client.Fields{"step": steps}))
		}
		from := at.Region
		at, steps = []client.Ref{movedPump, pump}[steps%2], steps+1
		site.Write(from, &pb.Edit{Op: pb.Edit_MOVE, Type: "order", Id: "pump", MovedTo: at.Region})
		for _, a := range []*app{old, current} {
			a.node = steps % nodes
			a.cutSync(1, replyLost).sync()
		}
	}
	step()
	for i := range nodes {
		upgraded.Add(1)
		must(t, site.Stop(i))
		must(t, site.Start(i))
		must(t, site.WaitSettled(site.Ctx))
		step()
	}
	site.Eventually("the upgrade is complete", func() bool {
		status, err := site.Status(site.Ctx)
		return err == nil && status.Upgraded
	})
	step()

	want := fmt.Sprintf("%s; south/pump problem hours=%d power=off", openValve, 10+2*steps) + strings.Repeat("; add pump is moved; put note is aborted", steps)
	for _, a := range []*app{old.sync().upgrade("problems"), current} {
		if got := a.sync().last.Shown; got != want {
			t.Errorf("%s sees\n%s\nand not\n%s", a.user, got, want)
		}
	}
	var page struct {
		Refused []struct {
			Author string
			Edits  []struct{ Fields struct{ Step int } }
		}
	}
	must(t, json.Unmarshal([]byte(site.Office("/v1/refused")), &page))
	listed := map[string]int{}
	for _, call := range page.Refused {
		listed[fmt.Sprint(call.Author, " ", call.Edits[1].Fields.Step)]++
	}
	for step := range steps {
		if ana, ben := listed[fmt.Sprint("ana ", step)], listed[fmt.Sprint("ben ", step)]; ben != 1 || ana != 1 {
			t.Errorf("the office has ana's call of step %d %d times, and ben's %d times", step, ana, ben)
		}
	}
}
