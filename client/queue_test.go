package client_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// The table is one group, which reaches past the need.
func TestEditsClaimNothingOfAHiddenRecord(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	for _, id := range []string{"put", "deleted"} {
		site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", id, "far", "status", `"urgent"`, "warning", `"live"`))
	}
	put, deleted := order("north", "put"), order("north", "deleted")
	a := newApp(t, configFor(site, "ana"), client.Need{Region: "north", Type: "order", Under: "near"}).sync()
	a.want(put, "none")
	for _, e := range []client.Edit{client.Patch(put, client.Fields{"status": "done"}), client.Move(put, "south")} {
		if err := a.Apply(e); !errors.Is(err, client.ErrNotFound) {
			t.Fatalf("%s: %v", e.Op, err)
		}
	}
	a.apply(client.Put(put, client.Fields{"status": "done"})).apply(client.Delete(deleted)).sync()
	a.wantProblems(`conflict overwrote {"status":"done"} {"status":"urgent"}`, "conflict changed null null")
	all := newApp(t, configFor(site, "ben"), north).sync()
	all.want(put, `synced far {"status":"done","warning":"live"}`)
	all.want(deleted, `synced far {"status":"urgent","warning":"live"}`)
}

func TestEraseHandsInWhatFailedBeforeTheOrder(t *testing.T) {
	t.Parallel()
	site, ana, ben := pair(t, north)
	claimed, stock := order("north", "claimed"), order("north", "stock")
	ana.apply(client.Put(claimed, client.Fields{"status": "open"}), client.Put(stock, client.Fields{"n": 10})).sync()
	ben.sync().apply(client.Move(seventeen, "south")).apply(client.Patch(claimed, client.Fields{"status": "held"})).sync()
	ana.apply(client.Patch(seventeen, client.Fields{"note": "marker-moved"}))
	ana.apply(client.Patch(claimed, client.Fields{"note": "marker-claim"}).If(client.Fields{"status": "open"}), client.Add(stock, client.Fields{"marker-stock": -1}))
	ana.apply(client.Patch(stock, client.Fields{"note": "marker-saved"}))
	ana = ana.loseReceipts(site, "ana")
	must(t, site.Admin().Call(site.Ctx, http.MethodPost, "/admin/v1/devices/erase", []string{"ana"}, nil))
	if err := ana.Sync(t.Context()); !errors.Is(err, client.ErrErased) {
		t.Fatal(err)
	}
	listed := site.Office("/v1/refused")
	for text, want := range map[string]int{"marker-moved": 1, "marker-claim": 1, "marker-stock": 1, "marker-saved": 0, "device_erased": 2} {
		if got := strings.Count(listed, text); got != want {
			t.Errorf("the office's list has %s %d times: %s", text, got, listed)
		}
	}
}

func TestRestoredStoreCarriesOnWhenEachEditIsSyncedInALaterOpening(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north)
	config := configFor(site, "ana")
	restored := ana.clone(config)
	reopen(t, ana.path, config).apply(client.Add(seventeen, client.Fields{"n": 1})).sync()
	for _, n := range []int{10, 100, 1000} {
		restored = restored.apply(client.Add(seventeen, client.Fields{"n": n})).as(config).sync()
	}
	parked := restored.wantProblems(`parked sequence_reused {"n":10} null`)[0]
	must(t, restored.Resolve(parked.ID, parked.Edit))
	restored.as(config).sync().want(seventeen, `synced p {"n":1111,"status":"open"}`)
}

func TestCallDoesNotFollowItsRecordPastAFailedCondition(t *testing.T) {
	t.Parallel()
	_, ana, ben := pair(t, north, south)
	stock := order("north", "stock")
	ana.apply(client.Put(stock, client.Fields{"n": 10})).sync()
	ana.apply(client.Patch(seventeen, client.Fields{"status": "ana"}).If(client.Fields{"status": "open"}), client.Add(stock, client.Fields{"n": -1}))
	ana.apply(client.Patch(seventeen, client.Fields{"closed": true}))
	ben.apply(client.Patch(seventeen, client.Fields{"status": "ben"})).apply(client.Move(seventeen, "south")).sync()
	ana.sync().wantProblems(`conflict moved {"status":"ana"} {"status":"ana"}`, `rejected aborted {"n":-1} null`, `rejected aborted {"closed":true} null`)
	ana.want(inTheSouth, `synced p {"status":"ben"}`)
}

// The dependent call is large, so it waits in the first region while the conditional one follows the record through two more.
func TestCallWaitsForAConditionThatFollowsItsRecordTwice(t *testing.T) {
	t.Parallel()
	_, ana, ben := pair(t, north, south, east)
	ana.apply(client.Patch(seventeen, client.Fields{"status": "ana"}).If(client.Fields{"status": "open"}))
	ana.apply(client.Patch(seventeen, client.Fields{"closed": strings.Repeat("x", 70_000)}))
	ben.apply(client.Patch(seventeen, client.Fields{"status": "ben"})).apply(client.Move(seventeen, "south")).apply(client.Move(inTheSouth, "east")).sync()
	if s := ana.sync().status(); s.Problems != 2 {
		t.Errorf("%d problems", s.Problems)
	}
	if got := ben.sync().sees(order("east", 17)); got != `synced p {"status":"ben"}` {
		t.Errorf("the record is %.80s", got)
	}
}

func TestCreateWaitsForTheDeleteThatFreesItsID(t *testing.T) {
	t.Parallel()
	remove, create := client.Delete(inTheSouth), client.Put(seventeen, client.Fields{"new": true})
	for name, play := range map[string]func(site *devicetest.Site, ana *app) *app{
		"offline":      func(_ *devicetest.Site, ana *app) *app { return ana.apply(remove).apply(create) },
		"in one apply": func(_ *devicetest.Site, ana *app) *app { return ana.sync().apply(remove, create) },
		"of another user": func(site *devicetest.Site, ana *app) *app {
			ana = ana.sync().as(configFor(site, "cy")).apply(remove).as(configFor(site, "ana")).apply(create)
			if err := ana.Sync(t.Context()); !errors.Is(err, client.ErrEditsWait) {
				t.Errorf("the create did not wait: %v", err)
			}
			ana = ana.as(configFor(site, "cy"))
			_ = ana.Sync(t.Context()) // the records show whether it has done its part
			return ana.as(configFor(site, "ana"))
		},
		"behind a large call": func(_ *devicetest.Site, ana *app) *app {
			return ana.apply(client.Patch(inTheSouth, client.Fields{"noise": noise(100_000)})).apply(remove).apply(create)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site, ana, ben := pair(t, north, south)
			play(site, ana.apply(client.Move(seventeen, "south"))).sync().wantProblems()
			ben.sync().want(seventeen, `synced  {"new":true}`)
			ben.want(inTheSouth, "none")
		})
	}
}
