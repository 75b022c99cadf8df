package device_test

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// threeGroups writes a group for each of the places a, b and c. Each has a record that stays, and one named after its place.
func threeGroups(t *testing.T) *devicetest.Site {
	site := devicetest.NewSite(t, 1)
	for _, place := range []string{"a", "b", "c"} {
		site.Write(orders.Region, edit(pb.Edit_PUT, orders.Type, place, place, "n", "1"), devicetest.Noise(orders.Type, "stays in "+place, place, 300))
	}
	if !site.Split(orders, "a") || !site.Split(orders, "b") {
		t.Fatal("cannot split the table")
	}
	return site
}

func replace(id, place string) *pb.Edit { return edit(pb.Edit_PATCH, orders.Type, id, place) }

func TestACutReplyHidesNoRecordThatChangedGroups(t *testing.T) {
	t.Parallel()
	for _, sent := range []string{"logs", "snapshots"} {
		t.Run(sent, func(t *testing.T) {
			t.Parallel()
			site := threeGroups(t)
			tab := newTablet(t, site.Config("ana"), orders)
			tab.sync(site.Ctx)
			groups, copyOfTablet := len(tab.Groups(orders)), tab.backUp()
			site.Write(orders.Region, replace("a", "c"), replace("c", "a"))
			if sent == "snapshots" {
				site.Trim()
			}
			proxy, config, stop := site.NewProxy(), site.Config("ana"), new(stopper)
			config.Dial, config.TLS, config.Observer.Failure = proxy.Dial, proxy.TLS(), stop.failure
			var reply []byte
			var recorded sync.Once
			proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
				recorded.Do(func() { reply = forward() })
				_, _ = w.Write(reply)
			})
			whole := open(t, copyOfTablet(), config).sync(site.Ctx)
			recorded.Do(func() {})
			if groups != 3 || (whole.Snapshots > 0) != (sent == "snapshots") {
				t.Fatalf("%d groups, and %d snapshots", groups, whole.Snapshots)
			}
			points, _ := cutPoints(t, reply)
			for _, point := range points {
				proxy.Handle(func(w http.ResponseWriter, _ func() []byte) { devicetest.Cut(w, reply[:point]) })
				tab := open(t, copyOfTablet(), config)
				stop.attempt(site.Ctx, tab)
				if shown := len(tab.shown(orders)); shown != 6 {
					t.Fatalf("cut at %d of %d: %d of 6 records are shown", point, len(reply), shown)
				}
				proxy.Pass()
				if received := tab.Status().PartBytes + tab.sync(site.Ctx).PartBytes; received > whole.PartBytes {
					t.Errorf("cut at %d: %d bytes of parts in place of %d", point, received, whole.PartBytes)
				}
				must(t, tab.store.Close())
			}
		})
	}
}

// The first group is settled when the link drops. A record then goes there from the last, whose part is still to come.
func TestASyncThatReconnectsHidesNoRecordThatChangedGroups(t *testing.T) {
	t.Parallel()
	for _, goals := range []bool{false, true} {
		t.Run(fmt.Sprint("goals=", goals), func(t *testing.T) {
			t.Parallel()
			moveBehindADrop(t, goals)
		})
	}
}

// moveBehindADrop has the first reply list its goals, or else leave them out as a node of 0.6.0 does.
func moveBehindADrop(t *testing.T, goals bool) {
	site := threeGroups(t)
	proxy, config := site.NewProxy(), site.Config("ana")
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	tab := newTablet(t, config, orders)
	tab.sync(site.Ctx)
	site.Write(orders.Region, edit(pb.Edit_PATCH, orders.Type, "a", "", "n", "2"), devicetest.Noise(orders.Type, "large", "b", 100_000))
	before := newTablet(t, site.Config("ben"), orders)
	before.sync(site.Ctx)
	var requests atomic.Int64
	proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
		reply := forward()
		if requests.Add(1) == 1 {
			site.Write(orders.Region, replace("c", "a"))
			if !goals {
				reply = withStart(t, reply, func(start *pb.TableStart) { start.Goals, start.AllGoals = nil, false })
			}
			devicetest.Cut(w, reply[:len(reply)/2])
		}
		_, _ = w.Write(reply)
	})
	tab.sync(site.Ctx)
	if tab.field(orders, "c", "n") != "1" || tab.field(orders, "a", "n") != "2" {
		t.Errorf("after %d requests the tablet shows %d records of 7", requests.Load(), len(tab.shown(orders)))
	}
	if goals {
		if !maps.Equal(tab.shown(orders), before.shown(orders)) || !maps.Equal(tab.copyOf(orders, record.Range{}), before.shown(orders)) {
			t.Error("the table is not as it was when the sync began")
		}
		tab.sync(site.Ctx)
	}
	tab.sameAsFresh(site, orders)
}

// A cut leaves a record's old row in the last group. The record then leaves the first group too, for one that comes later in the reply.
func TestARecordThatChangesGroupsTwiceNeverShowsItsOlderCopy(t *testing.T) {
	t.Parallel()
	site, stop := threeGroups(t), new(stopper)
	proxy, config := site.NewProxy(), site.Config("ana")
	config.Dial, config.TLS, config.Observer.Failure = proxy.Dial, proxy.TLS(), stop.failure
	var tab *tablet
	var shown []string
	config.Observer.Commit = func(*device.Commit) { shown = append(shown, tab.field(orders, "c", "n")) }
	tab = newTablet(t, config, orders)
	tab.sync(site.Ctx)
	site.Write(orders.Region, edit(pb.Edit_PATCH, orders.Type, "c", "a", "n", "2"), devicetest.Noise(orders.Type, "large", "b", 100_000))
	proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
		reply := forward()
		devicetest.Cut(w, reply[:len(reply)/2])
	})
	shown = nil
	stop.attempt(site.Ctx, tab)
	site.Write(orders.Region, edit(pb.Edit_PATCH, orders.Type, "c", "b", "n", "3"))
	proxy.Pass()
	tab.sync(site.Ctx)
	if !slices.Equal(slices.Compact(slices.Clone(shown)), []string{"2", "3"}) {
		t.Errorf("after each commit the record showed %q", shown)
	}
}

func TestAnEditThatACloneSendsDuringLiveShowsOnce(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 1)
	original := newTablet(t, site.Config("ana"), orders)
	var live sync.WaitGroup
	ctx, stop := context.WithCancel(site.Ctx)
	defer live.Wait()
	defer stop()
	live.Go(func() { _ = original.Live(ctx) }) // it ends with its context
	site.Eventually("it is live", func() bool { return original.Status().Phase == device.UpToDate })
	before := slices.Clone(original.Groups(orders))

	original.add(orders, 10) // as in the moment before the engine hears of an edit
	open(t, original.copyOpen(), site.Config("ana")).sync(site.Ctx)
	site.Eventually("the clone's upload has arrived", func() bool { return original.Groups(orders)[0].Version > before[0].Version })
	original.wantTally(orders, 10)
}
