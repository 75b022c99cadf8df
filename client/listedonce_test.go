package client_test

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

var claimIfOpen = client.Patch(seventeen, client.Fields{"status": "claimed"}).If(client.Fields{"status": "open"})

// erased orders ana's tablet erased, and syncs it.
func (a *app) erased(t *testing.T, site *devicetest.Site) {
	t.Helper()
	command(t, site, "erase", "ana")
	if err := a.Sync(t.Context()); !errors.Is(err, client.ErrErased) {
		t.Fatal(err)
	}
}

// wantCalls checks the reason, the author and any other sender of each listed call.
func wantCalls(t *testing.T, site *devicetest.Site, want ...string) {
	t.Helper()
	var list struct {
		Refused []struct {
			Author, Sender string
			Reason         struct{ Code string }
		}
	}
	must(t, json.Unmarshal([]byte(site.Office("/v1/refused")), &list))
	var got []string
	for _, item := range list.Refused {
		got = append(got, strings.TrimSpace(item.Reason.Code+" "+item.Author+" "+item.Sender))
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Errorf("the office has %q, want %q", got, want)
	}
}

func TestListedCallsOutlastRestores(t *testing.T) {
	t.Parallel()
	for _, then := range []string{"sync", "resolve and sync", "nothing"} {
		t.Run(then, func(t *testing.T) {
			t.Parallel()
			site, ana, ben := pair(t, north)
			ana = ana.as(only(site, "ana", "north/*")).apply(client.Put(order("north", 18), client.Fields{})).sync()
			ana.apply(claimIfOpen).apply(addHours(3))
			ana.apply(client.Patch(order("north", 18), client.Fields{"n": 1})).apply(client.Put(order("west", 1), client.Fields{}))
			ben.sync().apply(client.Delete(order("north", 18))).sync()
			lacking := officeMoves(site, "north", "south").BackUp()
			ana.sync()
			wantCalls(t, site, "forbidden ana", "moved ana", "moved ana")
			wantReview(t, site, "north true", "north true", "west true")
			reviewed := site.BackUp()
			if then == "resolve and sync" {
				for _, p := range ana.problems() {
					must(t, ana.Resolve(p.ID))
				}
			}

			site = reviewed()
			ana = ana.as(only(site, "ana", "north/*")).sync()
			wantCalls(t, site)

			site = lacking()
			ana = ana.as(only(site, "ana", "north/*"))
			want := slices.Repeat([]string{"device_erased ana"}, 4)
			if then != "nothing" {
				want = []string{"aborted ana", "aborted ana", "forbidden ana", "moved ana"}
				ana.sync()
				wantCalls(t, site, want...)
			}
			ana.erased(t, site)
			wantCalls(t, site, want...)
			wantReview(t, site, "north true", "north true", "north false", "west true")
			newApp(t, only(site, "cy"), south).sync().want(inTheSouth, `synced p {"hours":3,"status":"claimed"}`)
		})
	}
}

func TestAnEraseHandsInAPutAsWhatItsAuthorChanged(t *testing.T) {
	t.Parallel()
	site, ana, ben := pair(t, north)
	ana.apply(client.Patch(seventeen, client.Fields{"crew": "a", "hazard": "wire"})).sync()
	ana.apply(claimIfOpen).apply(client.Put(seventeen, client.Fields{"status": "claimed", "hours": 3, "crew": "a"}))
	ben.sync().apply(client.Patch(seventeen, client.Fields{"status": "held", "crew": "b"})).sync()
	ana.sync().erased(t, site)
	wantReview(t, site, "north false", "north true")
	ben.sync().want(seventeen, `synced p {"crew":"b","hours":3,"status":"held"}`)
}

func TestAnEraseListsAnotherUsersCallsOnceAndUnderTheirName(t *testing.T) {
	t.Parallel()
	for name, want := range map[string][]string{
		"never sent":       {"device_erased ben ana", "device_erased ben ana", "device_erased ben ana", "moved ana"},
		"without receipts": {"aborted ben", "device_erased ben ana", "forbidden ben", "moved ana"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site, van, _ := pair(t, north)
			ana, ben := only(site, "ana", "north/*"), only(site, "ben", "north/*")
			van = van.as(ana).apply(claimIfOpen).as(ben).apply(addHours(3)).apply(client.Put(order("west", 1), client.Fields{}))
			officeMoves(site, "north", "south")
			van = van.as(ana)
			must(t, van.Sync(t.Context()))
			if s := van.status(); s.Unsaved != 1 || s.Waiting["ben"] != 2 {
				t.Errorf("the put and the failed add should wait for ben: %+v", s)
			}
			if name == "without receipts" {
				proxy, cut := site.NewProxy(), ben
				cut.Dial, cut.TLS = proxy.Dial, proxy.TLS()
				van = van.as(cut)
				van.loseReceiptAt(proxy)
			}
			van.as(ben).apply(client.Put(order("north", 18), client.Fields{})).as(ana).erased(t, site)
			wantCalls(t, site, want...)
		})
	}
}

func TestAnEraseAfterARestoreListsAFollowedCallOnce(t *testing.T) {
	t.Parallel()
	site, _, _ := pair(t, north)
	var tablets []*app
	for range 10 { // either of two receipts may come first
		tablets = append(tablets, newApp(t, only(site, "ana"), north).sync().apply(addHours(3)))
	}
	restore := officeMoves(site, "north", "south").BackUp()
	for _, a := range tablets {
		a.sync()
	}
	site = restore()
	for _, a := range tablets {
		a.as(only(site, "ana")).erased(t, site)
	}
	wantReview(t, site, slices.Repeat([]string{"south true"}, len(tablets))...)
	newApp(t, only(site, "cy"), south).sync().want(inTheSouth, `synced p {"hours":30,"status":"open"}`)
}

func TestAnEraseListsNoCallThatTheBackupHoldsFromAnotherUpload(t *testing.T) {
	t.Parallel()
	for _, scope := range []string{"*/*", "north/*"} { // the call follows its record, or is listed
		t.Run(scope, func(t *testing.T) {
			t.Parallel()
			site, ana, _ := pair(t, north)
			lacking := site.BackUp()
			ana.apply(addHours(3)).sync()
			holding := site.BackUp()
			site = officeMoves(lacking(), "north", "south")
			ana = ana.as(only(site, "ana", scope)).sync()
			site = holding()
			ana.as(only(site, "ana", scope)).erased(t, site)
			wantCalls(t, site)
		})
	}
}
