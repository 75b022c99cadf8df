package device_test

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

// goLive runs Live until the test ends.
func (tab *tablet) goLive() {
	ctx, cancel := context.WithCancel(tab.t.Context())
	var live sync.WaitGroup
	live.Go(func() {
		if err := tab.Live(ctx); ctx.Err() == nil {
			tab.t.Errorf("Live has ended: %v", err)
		}
	})
	tab.t.Cleanup(func() { cancel(); live.Wait() })
}

func (tab *tablet) save(region string, e *pb.Edit) {
	tab.t.Helper()
	_, err := tab.store.Enqueue(region, e)
	must(tab.t, err)
	tab.Edited()
}

// settle waits until Live has its needs, and lays no edit over its copy.
func (tab *tablet) settle(site *devicetest.Site) {
	tab.t.Helper()
	site.Eventually("Live is up to date", func() bool {
		summary, err := tab.store.Summary()
		must(tab.t, err)
		for _, n := range tab.Needs() {
			if !tab.Ready(n) {
				return false
			}
		}
		return len(summary.Unsaved) == 0 && tab.Status().Phase == device.UpToDate && len(tab.Tables()) == len(tab.Needs())
	})
}

// manyNeeds has 300 tables, and 2,000 ranges of orders.
func manyNeeds() []device.Need {
	needs := []device.Need{{Table: orders}}
	for i := range 2000 {
		needs[0].Ranges = append(needs[0].Ranges, record.Places(fmt.Sprint("p", i), fmt.Sprint("p", i)))
	}
	for i := range 300 {
		needs = append(needs, device.Need{Table: record.Table{Region: "north", Type: fmt.Sprint("type", i)}})
	}
	return needs
}

func TestUnderLiveEditsAndNeedsCostTheirOwnBytes(t *testing.T) {
	t.Parallel()
	site, link := devicetest.NewSite(t, 1), new(devicetest.Link)
	notes := record.Table{Region: "south", Type: "order"}
	site.Write("north", edit(pb.Edit_PUT, "order", "1", "p1", "n", "0"), edit(pb.Edit_PUT, "order", "2", "z", "n", "0"))
	site.Write("south", edit(pb.Edit_PUT, "order", "3", "p1", "n", "0"))
	site.Split(orders, "z")
	config := site.Config("ana")
	config.Dial = link.Dial
	tab, needs := newTablet(t, config), manyNeeds()
	must(t, tab.SetNeeds(needs))
	tab.goLive()
	tab.settle(site)
	dials := link.Dials.Load()
	cheaply := func(what string, do func()) {
		t.Helper()
		before := link.Up.Load() + link.Down.Load()
		do()
		tab.settle(site)
		// On a loaded machine a probe may cost a handshake, which is still far less than the needs.
		if probes, bytes := link.Dials.Load()-dials, link.Up.Load()+link.Down.Load()-before; bytes > 1500+probes*8000 {
			t.Errorf("%s took %d bytes and %d connections", what, bytes, probes)
		}
		dials = link.Dials.Load()
	}
	cheaply("an add", func() { tab.save("north", edit(pb.Edit_ADD, "order", "1", "", "n", "1")) })
	cheaply("another range", func() {
		needs[0].Ranges = append(needs[0].Ranges[1:], record.Places("z", "z"))
		must(t, tab.SetNeeds(needs))
	})
	cheaply("another table", func() { must(t, tab.SetNeeds(append(needs[:299], device.Need{Table: notes}))) })
	cheaply("a move", func() {
		tab.save("north", &pb.Edit{Op: pb.Edit_MOVE, Type: "order", Id: "1", MovedTo: "south", Place: new("p1")})
	})
	if got := tab.field(notes, "1", "n"); got != "1" {
		t.Errorf("the record that has moved has %q", got)
	}
	tab.sameAsFresh(site, orders)
	tab.sameAsFresh(site, notes)
}

func TestBehindAProxyALiveEditSendsNoCursors(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	site.Write("north", edit(pb.Edit_PUT, "order", "1", "p1", "n", "0"))
	proxy, config := site.NewFilter(func(*http.Request) *wire.Refusal { return nil }), site.Config("ana")
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	var tables, position atomic.Uint64
	config.Observer.Request = func(_ string, r *pb.SyncRequest, _ []*device.Upload) { tables.Add(uint64(len(r.Tables))) }
	config.Observer.Receipt = func(_ *device.Upload, r *pb.Receipt) { position.Store(r.Position) }
	tab := newTablet(t, config)
	must(t, tab.SetNeeds(manyNeeds()))
	tab.goLive()
	tab.settle(site)
	tables.Store(0)
	for _, value := range []string{"1", "2", "2"} { // the last changes nothing, so only its table's position tells that the copy has it
		tab.save("north", edit(pb.Edit_PATCH, "order", "1", "", "n", value))
		tab.settle(site)
		site.Eventually("the copy has reached the receipt", func() bool { return uint64(tab.Groups(orders)[0].Position) >= position.Load() })
	}
	if tables.Load() > 1 {
		t.Errorf("the edits have named %d tables", tables.Load())
	}
	tab.sameAsFresh(site, orders)
}

func TestAmendmentsRaceWithChangesAndRegrouping(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	place := func() string { return fmt.Sprint("p", rand.N(10)) }
	change := func() *pb.Edit {
		return edit(pb.Edit_PUT, "order", fmt.Sprint(rand.N(40)), place(), "n", fmt.Sprint(rand.Int()))
	}
	config := site.Config("ana")
	config.Token = exchange.FixedToken(site.Token("ana", "north/*"))
	config.Observer.Repair = func(_ record.Table, cause error) { t.Errorf("a repair: %v", cause) }
	config.Observer.Failure = func(_ string, cause error) {
		if strings.Contains(cause.Error(), "unanswered") { // a loaded machine may cause other faults
			t.Errorf("a round before the turn was taken for an answer: %v", cause)
		}
	}
	var stalled sync.Mutex
	var slow atomic.Bool
	var slowCommits atomic.Int32
	config.Observer.Commit = func(*device.Commit) {
		stalled.Lock()
		defer stalled.Unlock()
		if slow.Load() {
			slowCommits.Add(1)
			time.Sleep(300 * time.Millisecond)
		}
	}
	config.Observer.Receipt = func(*device.Upload, *pb.Receipt) { slow.Store(false) }
	tab := newTablet(t, config, orders)
	tab.goLive()
	tab.settle(site)

	// A slow tablet has many rounds to read before its turn comes. Its edit waits for three seconds' worth of them.
	stalled.Lock()
	for range 60 {
		site.Write("north", change())
		time.Sleep(50 * time.Millisecond) // so that each is a round of its own
	}
	slow.Store(true)
	tab.save("north", change())
	stalled.Unlock()
	tab.settle(site)
	if n := slowCommits.Load(); n > 20 {
		t.Errorf("an edit has waited for %d earlier rounds", n)
	}

	ctx, stop := context.WithCancel(site.Ctx)
	var office sync.WaitGroup
	defer office.Wait()
	defer stop()
	office.Go(func() {
		for ctx.Err() == nil {
			if _, err := site.TryWrite("north", change()); err != nil {
				t.Error(err)
			}
		}
	})
	for i := range 100 {
		a, b := place(), place()
		needs := []device.Need{{Table: orders, Ranges: []record.Range{record.Places(a, a), record.Places(b, b)}[:rand.N(3)]}}
		must(t, tab.SetNeeds(append(needs[:min(rand.N(5), 1)], whole(record.Table{Region: "north", Type: place()})...)))
		tab.save("north", change())
		if i%3 == 0 {
			site.Merge(orders, place())
		} else {
			site.Split(orders, place())
		}
		tab.settle(site)
	}
	stop()
	office.Wait()
	secret := record.Table{Region: "south", Type: "order"}
	site.Write("south", change())
	must(t, tab.SetNeeds(whole(orders, secret)))
	site.Eventually("the other region is refused", func() bool { return wire.RefusalFor(cmp.Or(tab.Status().Cause, errStopped)).Code == wire.CodeForbidden })
	last := site.Write("north", edit(pb.Edit_PUT, "order", "last", "p0"))
	site.Eventually("the last change has come", func() bool {
		return uint64(tab.Groups(orders)[0].Position) >= last.Position && tab.Groups(orders).Whole()
	})
	tab.sameAsFresh(site, orders)
	if len(tab.shown(secret)) > 0 {
		t.Error("the tablet has a table that its token may not read")
	}
}
