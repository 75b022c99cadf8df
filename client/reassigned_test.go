package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/data/rules"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/rulebook"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// wantListed checks how often each text is in the office's list of refused calls.
func wantListed(t *testing.T, site *devicetest.Site, counts map[string]int) {
	t.Helper()
	listed := site.Office("/v1/refused")
	for text, want := range counts {
		if got := strings.Count(listed, text); got != want {
			t.Errorf("the office's list has %s %d times, not %d: %.2000s", text, got, want, listed)
		}
	}
}

func TestACallOnAMovedOrderAndItsTimesheetReachesTheOffice(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north, south)
	sheet := order("north", "sheet")
	ana.apply(client.Patch(seventeen, client.Fields{"status": "closed"}), client.Put(sheet, client.Fields{"work": "pole-9"}))
	ana.apply(client.Add(sheet, client.Fields{"hours": 3}))
	officeMoves(site, "north", "south")
	ana.sync().want(inTheSouth, `synced p {"status":"open"}`)
	wantListed(t, site, map[string]int{"closed": 1, "pole-9": 1, "hours": 1, `"code":"moved"`: 2, `"author":"ana"`: 2})
}

// A large call shares no upload, so it is still unsent when the one that it depends on fails.
func TestAnUnsentCallReachesTheOfficeWithTheOneThatItDependsOn(t *testing.T) {
	t.Parallel()
	for _, erased := range []bool{false, true} {
		site, ana, _ := pair(t, north, south)
		sheet, other := order("north", "sheet"), order("north", "other")
		large := func(ref client.Ref, marker string) client.Edit {
			return client.Patch(ref, client.Fields{"note": marker, "sketch": strings.Repeat("x", 70_000)})
		}
		ana.apply(client.Put(other, client.Fields{"n": 1})).sync()
		ana.apply(client.Patch(seventeen, client.Fields{"status": "closed"}), client.Put(sheet, client.Fields{})).apply(large(sheet, "marker-sheet"))
		ana.apply(client.Patch(other, client.Fields{"n": 3}).If(client.Fields{"n": 1})).apply(large(other, "marker-claim"))
		site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "other", "", "n", "2"))
		officeMoves(site, "north", "south")
		// The first copy to sync loses the link once it has the problems, and they are dismissed.
		ctx, cancel := context.WithCancel(t.Context())
		var requests atomic.Int32
		proxy, config := site.NewFilter(func(*http.Request) *wire.Refusal {
			if requests.Add(1) == 1 {
				return nil
			}
			cancel()
			return wire.Refuse(wire.CodeUnavailable, "away")
		}), configFor(site, "ana")
		config.Dial, config.TLS = proxy.Dial, proxy.TLS()
		ana = ana.as(config)
		if err := ana.Sync(ctx); err == nil || ana.status().Problems != 5 {
			t.Fatalf("the sync ended with %v, and %d problems", err, ana.status().Problems)
		}
		cancel()
		problems, err := ana.Problems()
		must(t, err)
		for _, p := range problems {
			must(t, ana.Resolve(p.ID))
		}
		ana = ana.as(configFor(site, "ana"))
		if erased {
			must(t, site.Admin().Call(site.Ctx, http.MethodPost, "/admin/v1/devices/erase", []string{"ana"}, nil))
			if err := ana.Sync(t.Context()); !errors.Is(err, client.ErrErased) {
				t.Fatal(err)
			}
		} else {
			clone := ana.clone(configFor(site, "ana"))
			clone.sync()
			reopen(t, ana.path, configFor(site, "ana")).sync().want(sheet, "none")
		}
		wantListed(t, site, map[string]int{"closed": 1, "marker-sheet": 1, "marker-claim": 0})
	}
}

func TestEveryEditOfAReassignedOrderReachesTheOffice(t *testing.T) {
	t.Parallel()
	const orders = 150 // more than a stranger has room for
	for name, scope := range map[string]string{"the orders have moved": "north/*", "the access has ended": "east/*"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := devicetest.NewSite(t, 1)
			var puts []*pb.Edit
			for i := range orders {
				puts = append(puts, devicetest.Edit(pb.Edit_PUT, "order", fmt.Sprint(i), "p"))
			}
			site.Write("north", puts...)
			ana := newApp(t, configFor(site, "ana", "north/*"), north).sync()
			for i := range orders {
				ana.apply(client.Patch(order("north", i), client.Fields{"marker": strings.Repeat("x", 400)}))
				if scope == "north/*" {
					site.Write("north", &pb.Edit{Op: pb.Edit_MOVE, Type: "order", Id: fmt.Sprint(i), MovedTo: "south"})
				}
			}
			ana = ana.as(configFor(site, "ana", scope))
			if err := ana.Sync(t.Context()); ana.status().Problems != orders {
				t.Errorf("the sync ended with %v, and %d problems", err, ana.status().Problems)
			}
			wantListed(t, site, map[string]int{"marker": orders, "left_out": 0})
		})
	}
}

func TestAnEraseListsNoCallAgain(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north)
	rule := rules.Rule{Type: "order", Name: "r", Check: `region != "vault" && (new == null || !("banned" in new))`, Message: "No."}
	must(t, site.Admin().Call(site.Ctx, http.MethodPost, rulebook.Path, rule, nil))
	ana = ana.as(configFor(site, "ana", "north/*", "vault/*"))
	ana.apply(client.Put(order("north", 4), client.Fields{})).sync().apply(client.Move(order("north", 4), "vault"))
	ana.apply(client.Patch(order("vault", 4), client.Fields{"note": "marker-dependent"}))
	ana.apply(client.Put(order("north", 1), client.Fields{"banned": "marker-rule"}), client.Put(order("north", 2), client.Fields{"note": "marker-beside"}))
	ana.apply(client.Put(order("west", 1), client.Fields{"note": "marker-forbidden"}))
	ana.apply(client.Patch(seventeen, client.Fields{"note": "marker-moved"}), client.Put(order("north", 3), client.Fields{}))
	officeMoves(site, "north", "south")
	ana.sync()
	must(t, site.Admin().Call(site.Ctx, http.MethodPost, "/admin/v1/devices/erase", []string{"ana"}, nil))
	if err := ana.Sync(t.Context()); !errors.Is(err, client.ErrErased) {
		t.Fatal(err)
	}
	wantListed(t, site, map[string]int{"marker-rule": 1, "marker-beside": 1, "marker-forbidden": 1, "marker-moved": 1, "marker-dependent": 1, "device_erased": 0})
}
