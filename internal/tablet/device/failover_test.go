package device_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func (tab *tablet) add(table record.Table, n int) {
	tab.t.Helper()
	_, err := tab.store.Enqueue(table.Region, edit(pb.Edit_ADD, table.Type, tally, "", "n", fmt.Sprint(n)))
	must(tab.t, err)
}

func (tab *tablet) wantTally(table record.Table, n int) {
	tab.t.Helper()
	if got := tab.field(table, tally, "n"); got != fmt.Sprint(n) {
		tab.t.Fatalf("the tally shows %q, not %d", got, n)
	}
}

func siteWithTally(t *testing.T, nodes int) *devicetest.Site {
	site := devicetest.NewSite(t, nodes)
	site.Write(orders.Region, edit(pb.Edit_PUT, orders.Type, tally, "p", "n", "0"))
	return site
}

func TestDeadAndFrozenNodesCostNoSleep(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 5)
	addresses := site.Addrs()
	var mu sync.Mutex
	var dialled []string
	config, slept := site.Config("ana"), false
	config.OnlyAddresses = true
	config.Dial = (&devicetest.Link{Allow: func(address string) (int, int, error) {
		mu.Lock()
		defer mu.Unlock()
		dialled = append(dialled, address)
		return 0, 0, nil
	}}).Dial
	config.Observer.Status = func(s device.Status) { slept = slept || !s.Until.IsZero() }
	tab := newTablet(t, config, orders)

	must(t, site.Kill(0))
	must(t, site.Pause(1))
	site.Write(orders.Region, edit(pb.Edit_PUT, orders.Type, "elected", "p"))
	tab.add(orders, 1)
	tab.sync(site.Ctx)
	if slept || !slices.Equal(dialled[:3], addresses[:3]) {
		t.Errorf("slept: %v; dialled %v of %v", slept, dialled, addresses)
	}
	dialled = nil
	tab.add(orders, 1)
	tab.sync(site.Ctx)
	if dialled[0] == addresses[0] || dialled[0] == addresses[1] {
		t.Errorf("the next sync began at %s, which had just failed", dialled[0])
	}
	tab.wantTally(orders, 2)
}

func TestNodeThatFreezesMidReplyIsLeft(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 3)
	config, frozen := site.Config("ana"), false
	config.Addresses = config.Addresses[:1] // the others are learned
	config.Observer.Request = func(address string, _ *pb.SyncRequest, uploads []*device.Upload) {
		if len(uploads) > 0 && !frozen {
			frozen = true
			must(t, site.Pause(slices.Index(site.Addrs(), address)))
		}
	}
	tab := newTablet(t, config, orders)
	tab.sync(site.Ctx)
	must(t, tab.store.Close())
	tab = open(t, tab.path, config)
	tab.add(orders, 1)
	tab.sync(site.Ctx)
	// The frozen node still has the first request in its socket.
	for i := range site.Size() {
		must(t, site.Resume(i))
	}
	must(t, site.WaitReady(site.Ctx))
	tab.add(orders, 1)
	tab.sync(site.Ctx)
	tab.wantTally(orders, 2)
}

func TestEditsApplyOnceWhileNodesCrash(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 3)
	const tablets = 4
	var stop atomic.Bool
	var total atomic.Int64
	var fleet sync.WaitGroup
	for i := range tablets {
		name := fmt.Sprint("tablet", i)
		tab := newTablet(t, site.Config(name), orders)
		fleet.Go(func() {
			for own := 1; !stop.Load(); own++ {
				_, err := tab.store.Enqueue(orders.Region, edit(pb.Edit_ADD, orders.Type, tally, "", "n", "1", name, "1"))
				result, syncErr := tab.Sync(site.Ctx)
				if got := tab.field(orders, tally, name); errors.Join(err, syncErr) != nil || result.Repairs > 0 || got != fmt.Sprint(own) {
					t.Errorf("%s sees %q of its %d adds: %+v, %v, %v", name, got, own, result, err, syncErr)
					return
				}
				total.Add(1)
			}
		})
	}
	func() {
		defer fleet.Wait()
		defer stop.Store(true)
		busy := func() {
			goal := total.Load() + 20
			site.Eventually("the fleet has synced again", func() bool { return total.Load() >= goal || t.Failed() })
		}
		for i, fault := range []func(int) error{site.Kill, site.Kill, site.Wipe} {
			busy()
			must(t, fault(i))
			busy()
			must(t, site.Start(i))
			must(t, site.WaitSettled(site.Ctx))
		}
	}()
	last := newTablet(t, site.Config("last"), orders)
	last.sync(site.Ctx)
	last.wantTally(orders, int(total.Load()))
}

func TestLostAcknowledgementsAndEditsMidUpload(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 1)
	proxy, config, stop := site.NewProxy(), site.Config("ana"), new(stopper)
	config.Dial, config.TLS, config.Observer.Failure = proxy.Dial, proxy.TLS(), stop.failure
	tab := newTablet(t, config, orders)
	if result := tab.sync(site.Ctx); result.Requests != 1 {
		t.Errorf("a first sync took %d requests", result.Requests)
	}
	before := tab.Groups(orders)[0].Version

	proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
		forward()
		_, err := tab.store.Enqueue(orders.Region, edit(pb.Edit_ADD, orders.Type, tally, "", "n", "10"))
		if err != nil {
			t.Error(err)
		}
		devicetest.Cut(w, nil)
	})
	tab.add(orders, 1)
	for round := 1; round <= 3; round++ {
		if stop.attempt(site.Ctx, tab) {
			t.Fatal("a sync without a reply completed")
		}
		tab.wantTally(orders, 1+10*round)
	}
	site.Write(orders.Region, edit(pb.Edit_PUT, orders.Type, "other", "q"))
	site.Trim()
	proxy.Pass()
	// The later adds have waited for the first one's receipt, and then share an upload.
	if result := tab.sync(site.Ctx); result.Requests != 2 || result.Uploads != 2 {
		t.Errorf("%+v", result)
	}
	tab.wantTally(orders, 31)
	if versions := tab.Groups(orders)[0].Version - before; versions != 5 {
		t.Errorf("five calls made %d versions", versions)
	}
}

// Edits of different records do not wait for each other, so each request repeats one more upload that has applied.
func TestUploadsWhoseAcknowledgementsWereLostShareOneRequest(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	ids := []string{"a", "b", "c", "d"}
	for _, id := range ids {
		site.Write(orders.Region, edit(pb.Edit_PUT, orders.Type, id, "p", "n", "0"))
	}
	proxy, config, stop := site.NewProxy(), site.Config("ana"), new(stopper)
	config.Dial, config.TLS, config.Observer.Failure = proxy.Dial, proxy.TLS(), stop.failure
	tab := newTablet(t, config, orders)
	tab.sync(site.Ctx)
	before := tab.Groups(orders)[0].Version

	var made atomic.Int32
	addToNext := func() {
		if _, err := tab.store.Enqueue(orders.Region, edit(pb.Edit_ADD, orders.Type, ids[made.Add(1)-1], "", "n", "1")); err != nil {
			t.Error(err)
		}
	}
	wantOnce := func() {
		for _, id := range ids[:made.Load()] {
			if n := tab.field(orders, id, "n"); n != "1" {
				t.Errorf("%s shows %s", id, n)
			}
		}
	}
	proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
		forward()
		addToNext()
		devicetest.Cut(w, nil)
	})
	addToNext()
	for range 3 {
		if stop.attempt(site.Ctx, tab) {
			t.Fatal("a sync without a reply completed")
		}
		wantOnce()
	}
	site.Write(orders.Region, edit(pb.Edit_PUT, orders.Type, "other", "q"))
	site.Trim()
	proxy.Pass()
	if result := tab.sync(site.Ctx); result.Requests != 1 || result.Uploads != 4 {
		t.Errorf("%+v", result)
	}
	wantOnce()
	if versions := tab.Groups(orders)[0].Version - before; versions != 5 {
		t.Errorf("five uploads made %d versions", versions)
	}
}

func TestOwnEditSurvivesAPullFromALaggingNode(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 3)
	config, node := site.Config("ana"), new(atomic.Int64)
	config.Dial = func(ctx context.Context, _ string) (net.Conn, error) {
		return new(devicetest.Link).Dial(ctx, site.Addrs()[node.Load()])
	}
	tab := newTablet(t, config, orders)
	tab.add(orders, 1)
	must(t, site.Pause(2))
	tab.sync(site.Ctx)
	load(site, orders, 500, 1000)
	node.Store(2)
	must(t, site.Resume(2))
	tab.sync(site.Ctx)
	tab.wantTally(orders, 1)
	tab.sameAsFresh(site, orders)
}

func TestUploadRefusedWholeLetsTheRestThrough(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 1)
	tab := newTablet(t, site.Config("ana"), orders)
	huge := edit(pb.Edit_PUT, orders.Type, "scan", "p")
	huge.Fields = []*pb.Field{{Name: "blank", Kind: pb.Field_BYTES, Value: make([]byte, wire.MaxUploadSize/4)}}
	for round := range 2 { // with an upload behind it, and without
		tab.add(orders, 1)
		_, err := tab.store.EnqueueTogether(orders.Region, huge, huge, huge, huge, huge)
		must(t, err)
		if round == 0 {
			tab.add(orders, 10)
		}
		tab.sync(site.Ctx)
	}
	tab.add(orders, 100)
	tab.sync(site.Ctx)
	tab.wantTally(orders, 112)
	if problems := tab.problems(); len(problems) != 10 || problems[9].Parked || problems[9].Outcome.Rejection.Code != wire.CodeTooLarge {
		t.Errorf("%d problems", len(problems))
	}
}

func TestRetryAfterIsObeyedOnTheSameConnection(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 1)
	proxy, config := site.NewProxy(), site.Config("ana")
	const stayAway = 300 * time.Millisecond
	var dials atomic.Int64
	var asked []time.Time
	var tab *tablet
	config.Addresses, config.TLS = []string{"127.0.0.1:1", "127.0.0.1:2"}, proxy.TLS()
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		dials.Add(1)
		return proxy.Dial(ctx, address)
	}
	config.Observer.Request = func(string, *pb.SyncRequest, []*device.Upload) {
		asked = append(asked, time.Now())
		if len(asked) == 3 {
			proxy.Pass()
		}
	}
	config.Observer.Status = func(s device.Status) {
		if s.Phase == device.BackingOff {
			tab.LinkUp() // no excuse to come early
		}
	}
	proxy.Handle(func(w http.ResponseWriter, _ func() []byte) {
		(&wire.Refusal{Code: wire.CodeOverloaded, RetryAfterMS: uint32(stayAway.Milliseconds())}).Write(w)
	})
	tab = newTablet(t, config, orders)
	tab.sync(site.Ctx)
	if len(asked) != 3 || asked[1].Sub(asked[0]) < stayAway || asked[2].Sub(asked[1]) < stayAway || dials.Load() == 3 {
		t.Errorf("%d dials; asked at %v", dials.Load(), asked)
	}
}

func TestLinkUpEndsTheWait(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 1)
	var up atomic.Bool
	var tab *tablet
	var due time.Time
	config := site.Config("ana")
	config.Dial = (&devicetest.Link{Allow: func(string) (int, int, error) {
		if !up.Load() {
			return 0, 0, syscall.ECONNREFUSED // the pauses then grow; with no answer at all they stay short
		}
		return 0, 0, nil
	}}).Dial
	config.Observer.Status = func(s device.Status) {
		switch {
		case s.Phase == device.NoLink && time.Until(s.Until) > time.Second && !up.Swap(true):
			due = s.Until
			tab.LinkUp()
		case s.Phase == device.Connecting && up.Load() && s.Requests == 0 && time.Now().After(due):
			t.Error("it slept on after the link came back")
		}
	}
	tab = newTablet(t, config, orders)
	tab.sync(site.Ctx)
	tab.wantTally(orders, 0)
}

func TestDamageCostsExactlyOneRepair(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	load(site, orders, 100, 100)
	site.Split(orders, "p1")
	tab := newTablet(t, site.Config("ana"), orders)
	tab.sync(site.Ctx)
	tab = tab.damaged(site.Config("ana"), "UPDATE stored SET body = x'' WHERE id = 'r10'")
	site.Write(orders.Region, edit(pb.Edit_PATCH, orders.Type, "r0", "", "n", "1"), edit(pb.Edit_PATCH, orders.Type, "r9", "", "n", "1"))
	if result, err := tab.Sync(site.Ctx); err != nil || result.Repairs != 1 || result.Snapshots != 1 {
		t.Errorf("%+v, %v", result, err)
	}
	tab.sameAsFresh(site, orders)
}
