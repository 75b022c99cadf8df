package device_test

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// loadOrders gives each of the places p1 to p9 a ninth of assetBytes.
func (s *slowTablet) loadOrders() {
	var edits []*pb.Edit
	for i := range 400 {
		edits = append(edits, devicetest.Noise(orders.Type, fmt.Sprint("bulk", i), fmt.Sprint("p", 1+i%9), assetBytes/400))
	}
	s.site.Write(orders.Region, edits...)
}

func TestAChangeOvertakesTheDownloadOfItsOwnTable(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(s *slowTablet){
		"Sync":                 func(s *slowTablet) { s.loadOrders(); s.startSync() },
		"Live":                 func(s *slowTablet) { s.loadOrders(); s.goLive() },
		"Live behind a proxy":  func(s *slowTablet) { s.loadOrders(); s.goLive() },
		"an import under Live": func(s *slowTablet) { s.goLive(); s.settle(s.site); s.loadOrders() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSlowTablet(t, name == "Live behind a proxy")
			s.site.Write(orders.Region, edit(pb.Edit_PUT, orders.Type, "last", "z", "n", "0"))
			tenGroups(s.site, orders)
			start(s)
			s.awaitBulk()
			s.site.Write(orders.Region, devicetest.Noise(orders.Type, "beside", "z", 100))
			for _, step := range [][2]string{{"p0", "1"}, {"z", "2"}, {"z", "3"}, {"p0", "4"}} { // the first group to come, and the last
				s.site.Write(orders.Region, edit(pb.Edit_PUT, orders.Type, "urgent", step[0], "n", step[1]))
				s.site.Eventually("the order has come", func() bool { return s.field(orders, "urgent", "n") == step[1] })
			}
			if s.link.Down.Load() > assetBytes/2 {
				t.Errorf("they have waited for %d bytes", s.link.Down.Load())
			}
			s.link.Rate.Store(0)
			if s.synced != nil {
				must(t, <-s.synced)
			} else {
				s.site.Write(orders.Region, edit(pb.Edit_PUT, orders.Type, "urgent", "p5", "n", "5"))
				s.site.Eventually("Live goes on", func() bool { return s.field(orders, "urgent", "n") == "5" })
				s.settle(s.site)
			}
			if bytes := s.link.Down.Load() + s.link.Up.Load(); bytes > assetBytes*11/10 {
				t.Errorf("it has all taken %d bytes", bytes)
			}
			s.sameAsFresh(s.site, orders)
		})
	}
}

// The tablet has the table, and downloads much more of it. Meanwhile records change groups, groups are split and merged, and the link drops.
func TestRecordsThatOvertakeTheirTableNeverVanishOrGoBack(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			r, link := newRoamers(t, seed), new(devicetest.Link)
			config := r.site.Config("ana")
			var tab *tablet
			var watching atomic.Bool
			var least [len(r.moves)]int
			config.Dial = link.Dial
			config.Observer.Repair = func(_ record.Table, cause error) { t.Errorf("a repair: %v", cause) }
			config.Observer.Commit = func(*device.Commit) {
				for i := 0; i < len(least) && watching.Load(); i++ {
					n, err := strconv.Atoi(tab.field(orders, fmt.Sprint("roamer", i), "n"))
					if err != nil || n < least[i] {
						t.Errorf("roamer %d has gone from move %d to %d: %v", i, least[i], n, err)
					}
					least[i] = n
				}
			}
			tab = newTablet(t, config, orders)
			tab.sync(r.site.Ctx)
			watching.Store(true)
			add(r.site, orders, "bulk", 2000)
			link.Rate.Store(4 * slowRate)
			link.Allow = func(string) (int, int, error) { return 30_000 + rand.N(1_500_000), 0, nil }
			s := &slowTablet{tablet: tab, site: r.site}
			[]func(){s.startSync, s.goLive}[seed%2]()
			for i := 1; i <= 20; i++ {
				time.Sleep(rand.N(800 * time.Millisecond))
				r.stir(0)
				if place := r.place(); i%3 == 0 && !r.site.Merge(orders, place) || i%3 == 1 {
					r.site.Split(orders, place)
				}
				tab.save(orders.Region, edit(pb.Edit_ADD, orders.Type, "roamer0", "", "own", "1"))
				if got := tab.field(orders, "roamer0", "own"); got != fmt.Sprint(i) {
					t.Fatalf("%d adds show as %s", i, got)
				}
			}
			link.Rate.Store(0)
			if s.synced != nil {
				must(t, <-s.synced)
				if got := len(tab.shown(orders)); got != 2200+len(least) {
					t.Errorf("the sync has ended with %d records", got)
				}
			}
			tab.sync(r.site.Ctx)
			tab.sameAsFresh(r.site, orders)
		})
	}
}

func TestAnOvertakenTableIsReadyBeforeTheNextOneHasCome(t *testing.T) {
	t.Parallel()
	for name, last := range map[string]int{"the side reply lasts": 100, "a large change ends it": 150_000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSlowTablet(t, false)
			s.link.Rate.Store(4 * slowRate)
			tenGroups(s.site, orders)
			s.loadOrders()
			s.load(1, assets)
			s.startSync()
			s.awaitBulk()
			s.site.Write(orders.Region, edit(pb.Edit_PUT, orders.Type, "urgent", "p0", "n", "1"))
			s.site.Eventually("the order has come", func() bool { return s.field(orders, "urgent", "n") == "1" })
			for i := range 4 {
				s.site.Write(orders.Region, devicetest.Noise(orders.Type, fmt.Sprint("more", i), "p0", last))
			}
			before := s.link.Down.Load()
			s.site.Eventually("the download goes on", func() bool { return s.link.Down.Load() > before+8*slowRate })
			s.link.Rate.Store(40 * slowRate)
			s.site.Eventually("half the assets have come", func() bool { return s.Download(assets).Bytes > assetBytes/2 })
			if !s.Ready(device.Need{Table: orders}) {
				t.Error("the orders wait for the assets")
			}
			s.link.Rate.Store(0)
			must(t, <-s.synced)
		})
	}
}
