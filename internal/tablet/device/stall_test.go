package device_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
	"github.com/grouplog/grouplog/proto/pb"
)

// A move whose target cannot be reached is told to retry, for as long as that lasts.
func TestStalledMoveHoldsUpOnlyWhatDependsOnIt(t *testing.T) {
	t.Parallel()
	site, south := siteWithTally(t, 1), record.Table{Region: "south", Type: orders.Type}
	site.Write(orders.Region, edit(pb.Edit_PUT, orders.Type, "moving", "p", "n", "0"))
	var stalled, moving atomic.Bool
	stalled.Store(true)
	config, proxy := site.Config("ana"), site.NewFilter(func(*http.Request) *wire.Refusal {
		if moving.Load() && stalled.Load() {
			return wire.Refuse(wire.CodeUnavailable, "the move has not ended")
		}
		return nil
	})
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	meanwhile := func() {}
	config.Observer.Request = func(_ string, _ *pb.SyncRequest, uploads []*device.Upload) {
		meanwhile()
		moving.Store(slices.ContainsFunc(uploads, func(u *device.Upload) bool { return u.Moves }))
	}
	tab := newTablet(t, config, orders, south)
	tab.sync(site.Ctx)
	must(t, tab.store.Apply("", []sqlstore.Edit{{Region: orders.Region, Edit: &pb.Edit{Op: pb.Edit_MOVE, Type: orders.Type, Id: "moving", MovedTo: south.Region}}}))
	_, err := tab.store.Enqueue(south.Region, edit(pb.Edit_ADD, south.Type, "moving", "", "n", "1"))
	must(t, err)

	ctx, stop := context.WithCancel(site.Ctx)
	var live sync.WaitGroup
	defer live.Wait()
	defer stop()
	meanwhile = sync.OnceFunc(func() { tab.add(orders, 0) }) // so that it shares the move's first request
	live.Go(func() { _ = tab.Live(ctx) })
	unsaved := func() int {
		summary, err := tab.store.Summary()
		must(t, err)
		return summary.Unsaved["ana"]
	}
	for _, want := range []string{"11", "22", "33"} {
		tab.add(orders, 1)
		tab.Edited()
		site.Eventually("the other edit is saved", func() bool { return unsaved() == 2 })
		site.Write(orders.Region, edit(pb.Edit_ADD, orders.Type, tally, "", "n", "10"))
		site.Eventually("the office's edit has arrived", func() bool { return tab.field(orders, tally, "n") == want })
	}
	stalled.Store(false)
	site.Eventually("the move has ended", func() bool { return unsaved() == 0 })
	if got := tab.field(south, "moving", "n"); got != "1" || len(tab.problems()) > 0 {
		t.Errorf("%q, %+v", got, tab.problems())
	}
}

func TestSyncThatWaitsForALargeUploadLetsAnotherGoFirst(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 1)
	var stalled, asked atomic.Bool
	stalled.Store(true)
	config, proxy := site.Config("ana"), site.NewFilter(func(r *http.Request) *wire.Refusal {
		if strings.HasPrefix(r.URL.Path, wire.FilesPath) && stalled.Load() {
			asked.Store(true)
			return wire.Refuse(wire.CodeUnavailable, "no room for files")
		}
		return nil
	})
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	tab, ended := newTablet(t, config, orders), make(chan error, 2)
	_, err := tab.store.Enqueue(orders.Region, devicetest.Noise(orders.Type, "photo", "p", 500_000))
	must(t, err)
	sync := func() {
		_, err := tab.Sync(site.Ctx)
		ended <- err
	}
	go sync()
	site.Eventually("the content is on its way", asked.Load)
	site.Write(orders.Region, edit(pb.Edit_ADD, orders.Type, tally, "", "n", "10"))
	tab.add(orders, 1)
	go sync()
	site.Eventually("the second sync has done the rest", func() bool { return tab.field(orders, tally, "n") == "11" })
	stalled.Store(false)
	must(t, errors.Join(<-ended, <-ended))
	tab.sameAsFresh(site, orders)
}

func TestLargeUploadThatCannotLeaveIsWithdrawnOrFailsLast(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	for _, code := range []string{wire.CodeUnavailable, wire.CodeTooLarge} {
		var asked atomic.Bool
		config, proxy := site.Config("ana"), site.NewFilter(func(r *http.Request) *wire.Refusal {
			if !strings.HasPrefix(r.URL.Path, wire.FilesPath) {
				return nil
			}
			asked.Store(true)
			return wire.Refuse(code, "no room for files")
		})
		config.Dial, config.TLS = proxy.Dial, proxy.TLS()
		tab, ended := newTablet(t, config, orders), make(chan error)
		photo, err := tab.store.Enqueue(orders.Region, devicetest.Noise(orders.Type, "photo", "p", 500_000))
		for i := 0; i < 100 && err == nil; i++ {
			_, err = tab.store.Enqueue(orders.Region, devicetest.Noise(orders.Type, fmt.Sprint(i), "p", 10_000))
		}
		must(t, err)
		go func() {
			_, err := tab.Sync(site.Ctx)
			ended <- err
		}()
		site.Eventually("the content is on its way", asked.Load)
		left := 1
		if code == wire.CodeUnavailable {
			must(t, tab.Withdraw(func() error { return tab.store.Withdraw(photo) }))
			left = 0
		}
		failure := <-ended
		if summary, err := tab.store.Summary(); err != nil || summary.Unsaved["ana"] != left || (failure != nil) != (left > 0) {
			t.Errorf("%s: %v, leaving %+v, %v", code, failure, summary, err)
		}
	}
}
