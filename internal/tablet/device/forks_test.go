package device_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func retaining(site *devicetest.Site) device.Config {
	config := site.Config("ana")
	config.Retain = time.Hour
	return config
}

// imageOf copies the disk of a site's only node. That node has no peer to tell it when the copy is put back, so its history forks.
func imageOf(t *testing.T, site *devicetest.Site) (putBack func()) {
	whileStopped := func(do func()) {
		must(t, site.Stop(0))
		do()
		must(t, site.Start(0))
		must(t, site.WaitReady(site.Ctx))
	}
	image := filepath.Join(t.TempDir(), "image")
	whileStopped(func() { must(t, os.CopyFS(image, os.DirFS(site.DataDir(0)))) })
	return func() {
		whileStopped(func() {
			must(t, site.Wipe(0))
			must(t, os.CopyFS(site.DataDir(0), os.DirFS(image)))
		})
	}
}

func TestATabletThatMeetsAForkOffersItsEditsAgain(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	others := func(table record.Table, n int) {
		for i := range n {
			site.Write(table.Region, edit(pb.Edit_PUT, table.Type, fmt.Sprint("other-", i), "p", "n", "1"))
		}
	}
	// Each case has a region to itself. It says what happens there in the second history, and what the tally then comes to.
	cases := map[string]struct {
		afterwards func(*tablet, record.Table)
		tally      int
	}{
		"behind the tablet":   {func(*tablet, record.Table) {}, 11},
		"at the same version": {func(_ *tablet, table record.Table) { others(table, 1) }, 11},
		"ahead by a log":      {func(_ *tablet, table record.Table) { others(table, 2) }, 11},
		"ahead by a snapshot": {func(_ *tablet, table record.Table) { others(table, 2); site.Trim() }, 11},
		"with a further edit": {func(tab *tablet, table record.Table) { others(table, 2); site.Trim(); tab.add(table, 100) }, 111},
	}
	tablets := map[string]*tablet{}
	for name := range cases {
		table := record.Table{Region: name, Type: "order"}
		site.Write(name, edit(pb.Edit_PUT, table.Type, tally, "p", "n", "0"), devicetest.Noise(table.Type, "ballast", "p", 5000))
		tablets[name] = newTablet(t, retaining(site), table)
		tablets[name].sync(site.Ctx)
		tablets[name].add(table, 1)
		tablets[name].sync(site.Ctx)
	}
	putBack := imageOf(t, site)
	for name, tab := range tablets {
		tab.add(record.Table{Region: name, Type: "order"}, 10)
		tab.sync(site.Ctx)
	}
	putBack()
	site = devicetest.SiteOf(t, site.Cluster)

	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			table, tab := record.Table{Region: name, Type: "order"}, tablets[name]
			tab.t = t
			c.afterwards(tab, table)
			_, err := tab.Sync(site.Ctx)
			must(t, err)
			tab.sameAsFresh(site, table)
			tab.wantTally(table, c.tally)
			if again := tab.sync(site.Ctx); again.Requests != 1 || again.Uploads > 0 || len(tab.problems()) > 0 {
				t.Errorf("the next sync is %+v, with the problems %+v", again, tab.problems())
			}
		})
	}
}

func TestATabletFollowsARestoreAfterAFork(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 1)
	restore, putBack := site.BackUp(), imageOf(t, site)
	tab := newTablet(t, retaining(site), orders)
	tab.sync(site.Ctx)
	tab.add(orders, 1)
	tab.sync(site.Ctx)
	putBack()
	tab.sync(site.Ctx)
	must(t, tab.store.Close())

	restored := restore()
	config := retaining(restored)
	config.Dial = restored.Dial
	tab = open(t, tab.path, config)
	tab.sync(site.Ctx)
	tab.sameAsFresh(restored, orders)
	tab.wantTally(orders, 1)
}

// Both histories give the halves the same numbers.
func TestATabletFollowsAForkInWhichItsTableWasSplitElsewhere(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 1)
	fill := func(place string, n int) {
		var edits []*pb.Edit
		for i := range n {
			edits = append(edits, devicetest.Noise(orders.Type, fmt.Sprint(place, i), fmt.Sprintf("%s%02d", place, i), 300))
		}
		site.Write(orders.Region, edits...)
	}
	split := func() {
		if !site.Split(orders, "m") {
			t.Fatal("nothing was split")
		}
	}
	fill("m", 20)
	tab := newTablet(t, retaining(site), orders)
	tab.sync(site.Ctx)
	putBack := imageOf(t, site)
	site = devicetest.SiteOf(t, site.Cluster)
	fill("c", 10)
	split()
	tab.add(orders, 1)
	tab.sync(site.Ctx)

	putBack()
	site = devicetest.SiteOf(t, site.Cluster)
	fill("x", 20)
	split()
	for _, place := range []string{"a", "b", "y", "z"} { // both halves pass the tablet's versions
		fill(place, 1)
	}
	_, err := tab.Sync(site.Ctx)
	must(t, err)
	tab.sameAsFresh(site, orders)
	tab.wantTally(orders, 1)
}
