package device_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// betweenCuts is what 50 kbit/s carries in 20 seconds.
const betweenCuts = 50_000 / 8 * 20

func load(site *devicetest.Site, table record.Table, records, size int) {
	var edits []*pb.Edit
	for i := range records {
		edits = append(edits, devicetest.Noise(table.Type, fmt.Sprint("r", i), fmt.Sprint("p", i%10), size))
		if len(edits) == 500 || i == records-1 {
			site.Write(table.Region, edits...)
			edits = nil
		}
	}
}

// rotating refuses all nodes but one, and moves on to the next after each connection.
func rotating(site *devicetest.Site, limits func() (down, up int)) *devicetest.Link {
	link := new(devicetest.Link)
	link.Allow = func(address string) (int, int, error) {
		if address != site.Addrs()[int(link.Dials.Load())%site.Size()] {
			return 0, 0, errors.New("refused by the test")
		}
		down, up := limits()
		return down, up, nil
	}
	return link
}

func checkRepeats(t *testing.T, cut, whole int64) {
	t.Helper()
	repeated := 100 * float64(cut-whole) / float64(whole)
	t.Logf("%d bytes with cuts and %d without: %.1f%% more", cut, whole, repeated)
	if repeated >= 15 {
		t.Error("15% or more was repeated")
	}
}

// A new call of Sync must fetch what was written before it began, so with several groups, a kill and then a trim to the present
// rightly cost a finished group's snapshot again. With both and ten groups, snapshots fall due four times as fast as the link
// carries them, so no sync can complete. The tablet must still get every group once, within the same bytes.
func TestFirstSyncOverCutsAndServerChanges(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, c := range []struct {
		groups       int
		trims, kills bool
		endless      bool
	}{{1, true, true, false}, {10, true, false, false}, {10, false, true, false}, {10, true, true, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			site := devicetest.NewSite(t, 3)
			load(site, orders, 5000, 1000)
			for i := 1; i < c.groups; i++ {
				site.Split(orders, fmt.Sprint("p", i))
			}
			site.Trim()
			steady, config := new(devicetest.Link), site.Config("ana")
			config.Dial = steady.Dial
			newTablet(t, config, orders).sync(site.Ctx)

			stop, cuts := new(stopper), 0
			link := rotating(site, func() (int, int) { return betweenCuts, 0 })
			config.Dial = link.Dial
			config.Observer.Failure = func(address string, cause error) {
				cuts++
				if cuts > 100 {
					t.Fatalf("not finished after %d bytes", link.Down.Load())
				}
				site.Write(orders.Region, edit(pb.Edit_PATCH, orders.Type, fmt.Sprint("r", cuts), "", "cut", "true"))
				if c.trims && cuts%4 == 0 {
					site.Trim()
				}
				if c.kills {
					stop.failure(address, cause)
				}
			}
			tab := newTablet(t, config, orders)
			for !stop.attempt(site.Ctx, tab) && (!c.endless || !tab.Groups(orders).Cover(device.Need{})) {
				must(t, tab.store.Close())
				tab = open(t, tab.path, config)
			}
			checkRepeats(t, link.Down.Load(), steady.Down.Load())
			must(t, tab.store.Close())
			tab = open(t, tab.path, site.Config("ana"))
			tab.sync(site.Ctx)
			tab.sameAsFresh(site, orders)
		})
	}
}

func TestLongQueueOverCuts(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	site := devicetest.NewSite(t, 3)
	site.Write(orders.Region, edit(pb.Edit_PUT, orders.Type, tally, "", "n", "0"))
	const days, perDay = 21, 100
	upload := func(name string, link *devicetest.Link) *tablet {
		config := site.Config(name)
		config.Dial = link.Dial
		tab := newTablet(t, config, orders)
		for day := range days {
			edits := []*pb.Edit{edit(pb.Edit_ADD, orders.Type, tally, "", "n", "1")}
			for i := range perDay {
				edits = append(edits, devicetest.Noise(orders.Type, fmt.Sprint(name, day, "-", i), "p", 600))
			}
			_, err := tab.store.Enqueue(orders.Region, edits...)
			must(t, err)
		}
		tab.sync(site.Ctx)
		return tab
	}
	// The cuts wander by a few seconds, so that they do not keep step with the uploads' size.
	random := rand.New(rand.NewPCG(1, 0))
	steady, cut := new(devicetest.Link), rotating(site, func() (int, int) { return 0, betweenCuts*7/8 + random.IntN(betweenCuts/4) })
	upload("ana", steady)
	tab := upload("ben", cut)
	checkRepeats(t, cut.Up.Load(), steady.Up.Load())
	if got := tab.field(orders, tally, "n"); got != fmt.Sprint(2*days) {
		t.Errorf("%d adds came to %s", 2*days, got)
	}
	tab.sameAsFresh(site, orders)
}

func TestGroupThatOutrunsTheLink(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	load(site, orders, 600, 1000)
	site.Split(orders, "p5")
	config, link := site.Config("ana"), new(devicetest.Link)
	// For each byte that the link carries, the office rewrites two.
	link.Allow = func(string) (int, int, error) {
		if link.Dials.Load() > 40 {
			t.Error("the sync is chasing the head")
			return 0, 0, nil
		}
		var edits []*pb.Edit
		for range 2 * betweenCuts / 1000 {
			i := rand.IntN(600)
			edits = append(edits, devicetest.Noise(orders.Type, fmt.Sprint("r", i), fmt.Sprint("p", i%10), 1000))
		}
		_, err := site.TryWrite(orders.Region, edits...)
		return betweenCuts, 0, err
	}
	config.Dial = link.Dial
	tab := newTablet(t, config, orders)
	for range 3 { // a first sync, then catching up
		result := tab.sync(site.Ctx)
		t.Logf("%+v", result)
		link.Dials.Store(0)
	}
	if held := tab.copyOf(orders, record.Range{}); len(held) != 600 {
		t.Errorf("it holds %d records", len(held))
	}
}

// busyHistory leaves a tablet behind a reply with a bit of everything: receipts, dictionaries, logs, a snapshot, a split and a merge.
func busyHistory(t *testing.T, site *devicetest.Site, tables []record.Table) (copyOfTablet func() string) {
	for _, table := range tables {
		load(site, table, 40, 60)
		site.Split(table, "p5")
	}
	tab := newTablet(t, site.Config("ana"), tables...)
	tab.sync(site.Ctx)
	load(site, tables[0], 30, 60)
	site.Trim()
	for _, table := range tables {
		site.Write(table.Region, edit(pb.Edit_PATCH, table.Type, "r1", "p9", "moved", "true"), edit(pb.Edit_DELETE, table.Type, "r2", ""))
	}
	site.Split(tables[1], "p1")
	site.Merge(tables[2], "p1")
	for _, table := range tables {
		site.Write(table.Region, edit(pb.Edit_PATCH, table.Type, "r3", "", "late", "true"))
		_, err := tab.store.Enqueue(table.Region, edit(pb.Edit_ADD, table.Type, "r4", "", "n", "5"))
		must(t, err)
	}
	return tab.backUp()
}

// checkWhole fails unless each group's records match its digest, and the tablet shows its own add exactly once.
func (tab *tablet) checkWhole(tables []record.Table) {
	tab.t.Helper()
	for _, table := range tables {
		for _, g := range tab.Groups(table) {
			var digest uint64
			for key, body := range tab.copyOf(table, g.Range) {
				digest += record.Record{Key: key, Body: record.Body(body)}.Hash()
			}
			if digest != g.Digest {
				tab.t.Fatalf("%s: the records of %+v are of no one version", table, g)
			}
		}
		if !tab.Groups(table).Cover(device.Need{}) {
			tab.t.Fatalf("%s: the old copy is no longer whole", table)
		}
		if got := tab.field(table, "r4", "n"); got != "5" {
			tab.t.Fatalf("%s: an add of 5 shows as %q", table, got)
		}
	}
}

// cutPoints returns the offsets at, just inside, in the middle of and just short of each frame and each part's bytes.
func cutPoints(t *testing.T, reply []byte) (points []int, kinds map[wire.Kind]bool) {
	source := bytes.NewReader(reply)
	r, kinds := bufio.NewReader(source), map[wire.Kind]bool{}
	at := func() int { return len(reply) - source.Len() - r.Buffered() }
	mark := func(start int) { points = append(points, start, start+1, (start+at())/2, at()-1) }
	for start := 0; start < len(reply); start = at() {
		kind, payload, err := wire.ReadFrame(r)
		must(t, err)
		mark(start)
		kinds[kind], start = true, at()
		if kind == wire.Part {
			var part pb.Part
			must(t, proto.Unmarshal(payload, &part))
			_, err := r.Discard(int(part.Snapshot.GetSize() + part.LogSize))
			must(t, err)
			mark(start)
		}
	}
	slices.Sort(points)
	return slices.Compact(points), kinds
}

var threeTables = []record.Table{orders, {Region: "north", Type: "note"}, {Region: "south", Type: "order"}}

func TestReplyCutAnywhere(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	copyOfTablet := busyHistory(t, site, threeTables)
	proxy, config, stop := site.NewProxy(), site.Config("ana"), new(stopper)
	config.Dial, config.TLS, config.Observer.Failure = proxy.Dial, proxy.TLS(), stop.failure

	// Every copy sends the same uploads, so one recorded reply answers them all.
	var reply []byte
	var recorded sync.Once
	proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
		recorded.Do(func() { reply = forward() })
		_, _ = w.Write(reply)
	})
	whole := open(t, copyOfTablet(), config)
	whole.sync(site.Ctx)
	recorded.Do(func() {})
	points, kinds := cutPoints(t, reply)
	if !kinds[wire.Receipt] || !kinds[wire.Commit] || whole.Status().Snapshots == 0 {
		t.Fatalf("the reply lacks what the test is about: %v", kinds)
	}
	t.Logf("%d cuts in %d bytes", len(points), len(reply))

	for _, point := range points {
		proxy.Handle(func(w http.ResponseWriter, _ func() []byte) { devicetest.Cut(w, reply[:point]) })
		tab := open(t, copyOfTablet(), config)
		complete := stop.attempt(site.Ctx, tab)
		current := maps.EqualFunc(tab.Tables(), whole.Tables(), slices.Equal)
		const endFrame = 2
		if complete && !current || complete != (point >= len(reply)-endFrame) || complete != (tab.Status().Cause == nil) {
			t.Fatalf("cut at %d: the sync says %v and its status %v, but up to date is %v", point, complete, tab.Status().Cause, current)
		}
		received := tab.Status().PartBytes
		must(t, tab.store.Close())
		tab = open(t, tab.path, config)
		tab.checkWhole(threeTables)

		proxy.Pass()
		received += tab.sync(site.Ctx).PartBytes
		if received > whole.Status().PartBytes {
			t.Errorf("cut at %d: %d bytes of parts in place of %d", point, received, whole.Status().PartBytes)
		}
		for _, table := range threeTables {
			if !maps.Equal(tab.shown(table), whole.shown(table)) {
				t.Fatalf("cut at %d: %s ends differently", point, table)
			}
		}
		must(t, tab.store.Close())
	}
}

// sameButNoLater compares a group with one from a later sync. The server trains models in the background, which may take a position between the two.
func sameButNoLater(a, b device.Group) bool {
	inOrder := 0 < a.Position && a.Position <= b.Position
	a.Position = b.Position
	return inOrder && a == b
}

func TestAnyOlderVersionEndsLikeAFreshSnapshot(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	m := &model{t: t, site: site, random: rand.New(rand.NewPCG(7, 0)), saved: map[record.Position][]*pb.Edit{}}
	tab := newTablet(t, site.Config("ana"), orders)
	var past []func() string
	for version := range 40 {
		tab.sync(site.Ctx)
		past = append(past, tab.backUp())
		tab = open(t, tab.path, site.Config("ana"))
		m.officeWrites(m.edit(), m.edit(), m.edit(), m.edit(), m.edit())
		switch {
		case version == 12:
			site.Trim()
		case version%5 == 4:
			site.Split(orders, m.place())
		case version%11 == 10:
			site.Merge(orders, m.place())
		}
	}
	tab.sync(site.Ctx)
	tab.sameAsFresh(site, orders)
	byLog := 0
	for version, restore := range past {
		old := open(t, restore(), site.Config("ana"))
		if old.sync(site.Ctx).Snapshots == 0 {
			byLog++
		}
		if !maps.Equal(old.copyOf(orders, record.Range{}), tab.copyOf(orders, record.Range{})) || !slices.EqualFunc(tab.Groups(orders), old.Groups(orders), sameButNoLater) {
			t.Errorf("a sync from version %d ends differently", version)
		}
		must(t, old.store.Close())
	}
	if byLog == 0 || byLog == len(past) {
		t.Errorf("%d of %d syncs took no snapshot; the test needs both kinds", byLog, len(past))
	}
}

func TestLightStoreFollowsTheSameGroups(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	load(site, orders, 400, 500)
	config, store := site.Config("ana"), device.NewLight()
	config.Dial = (&devicetest.Link{Allow: func(string) (int, int, error) { return 40_000, 0, nil }}).Dial
	light, err := device.New(store, config)
	must(t, err)
	must(t, light.SetNeeds(whole(orders)))
	full := newTablet(t, site.Config("ben"), orders)
	for round, sync := range []func(context.Context) (device.Result, error){light.SyncHeads, light.Sync, light.Sync} {
		store.Enqueue(orders.Region, edit(pb.Edit_ADD, orders.Type, "r1", "", "n", "1"))
		result, err := sync(site.Ctx)
		must(t, err)
		full.sync(site.Ctx)
		if !slices.EqualFunc(light.Groups(orders), full.Groups(orders), sameButNoLater) || result.Repairs > 0 || (result.PartBytes == 0) != (round == 0) {
			t.Fatalf("round %d: %+v left %+v, not %+v", round, result, light.Groups(orders), full.Groups(orders))
		}
		load(site, orders, 150, 500)
		site.Split(orders, "p1")
		if round == 1 {
			site.Trim()
		}
	}
	if got := full.field(orders, "r1", "n"); got != "1" {
		t.Errorf("the last add left %q", got)
	}
}
