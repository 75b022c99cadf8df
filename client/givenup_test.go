package client_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// wantReview has the office apply the listed calls, and checks the region of each, and whether it has applied.
func wantReview(t *testing.T, site *devicetest.Site, want ...string) {
	t.Helper()
	var list struct{ Refused []struct{ Region, ID string } }
	must(t, json.Unmarshal([]byte(site.Office("/v1/refused")), &list))
	var got []string
	for _, region := range []string{"north", "east", "west", "south"} { // the order in which the calls were made
		for _, item := range list.Refused {
			if item.Region == region {
				_, err := site.TryOffice(http.MethodPost, "/v1/refused/"+region+"/"+item.ID+"/apply")
				got = append(got, fmt.Sprint(region, " ", err == nil))
			}
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("the review went %q, want %q", got, want)
	}
}

func TestAPutIsHandedInAsWhatItsAuthorChanged(t *testing.T) {
	t.Parallel()
	site, ana, ben := pair(t, north, south)
	ana.apply(client.Patch(seventeen, client.Fields{"crew": "a", "hazard": "wire"})).sync()
	ana.apply(client.Patch(seventeen, client.Fields{"status": "claimed"}).If(client.Fields{"status": "open"}), client.Put(order("north", "sheet"), client.Fields{}))
	ana.apply(client.Add(seventeen, client.Fields{"hours": 3})) // the put waits for its receipt
	ana.apply(client.Put(seventeen, client.Fields{"status": "done", "hours": 3, "crew": "a"}))
	ben.sync().apply(client.Patch(seventeen, client.Fields{"crew": "b"})).sync()
	officeMoves(site, "north", "south")
	ana.sync()
	wantReview(t, site, "north true", "north true", "north true")
	ben.sync().want(inTheSouth, `synced p {"crew":"b","hours":3,"status":"done"}`)
}

func TestTheCallsBehindARefusedMoveAreListedWhereTheRecordHasStayed(t *testing.T) {
	t.Parallel()
	site, ana, ben := pair(t, north, south)
	east, west := order("east", 17), order("west", 17)
	ana.apply(client.Patch(seventeen, client.Fields{"gate": "secret"})).sync()
	ana = ana.as(configFor(site, "ana", "north/*", "west/*", "south/*"))
	ana.apply(client.Move(seventeen, "east")).apply(client.Put(east, client.Fields{"status": "done", "gate": "secret"}))
	ana.apply(client.Move(east, "west")).apply(client.Add(west, client.Fields{"hours": 3})).apply(client.Move(west, "south"))
	ana.sync()
	ben.sync().want(seventeen, `synced p {"gate":"secret","status":"open"}`)
	wantListed(t, site, map[string]int{"secret": 0})
	wantReview(t, site, "north true", "north true", "north true", "north true", "north true")
	ben.sync().want(inTheSouth, `synced p {"gate":"secret","hours":3,"status":"done"}`)
}

func TestACallBehindAFailedMoveReachesNoOtherRecordWithTheID(t *testing.T) {
	t.Parallel()
	east, stranger := client.Need{Region: "east", Type: "order"}, order("east", 17)
	add, sheet := client.Add(stranger, client.Fields{"hours": 3}), client.Put(order("east", "sheet"), client.Fields{})
	for name, c := range map[string]struct {
		call        []client.Edit
		idIsTaken   bool
		review      []string
		east, south string
	}{
		"alone":                   {[]client.Edit{add}, true, []string{"north false", "north true"}, `synced q {}`, `synced p {"hours":3,"status":"open"}`},
		"with a record of there":  {[]client.Edit{add, sheet}, true, []string{"north false", "east false"}, `synced q {}`, `synced p {"status":"open"}`},
		"once the move has ended": {[]client.Edit{add, sheet}, false, []string{"north true", "east true"}, `synced p {"hours":3,"status":"open"}`, "none"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site, ana, ben := pair(t, north, south, east)
			ana.apply(client.Move(seventeen, "east")).apply(c.call...)
			officeMoves(site, "north", "south")
			if c.idIsTaken {
				site.Write("east", devicetest.Edit(pb.Edit_PUT, "order", "17", "q"))
			}
			ana.sync()
			wantReview(t, site, c.review...)
			ben.sync().want(stranger, c.east)
			ben.want(inTheSouth, c.south)
		})
	}
}

func TestAnEraseListsTheCallsBehindAFailedMoveInItsSource(t *testing.T) {
	t.Parallel()
	site, ana, ben := pair(t, north, south)
	ana.apply(client.Move(seventeen, "south")).apply(client.Put(inTheSouth, client.Fields{"status": "open", "n": 1}))
	ana.apply(client.Add(inTheSouth, client.Fields{"hours": 3}), client.Put(order("south", "sheet"), client.Fields{}))
	site.Write("south", devicetest.Edit(pb.Edit_PUT, "order", "17", "q"))
	ana.sync()
	command(t, site, "erase", "ana")
	if err := ana.Sync(t.Context()); !errors.Is(err, client.ErrErased) {
		t.Fatal(err)
	}
	wantReview(t, site, "north false", "north true", "south false")
	ben.sync().want(inTheSouth, `synced q {}`)
	ben.want(seventeen, `synced p {"n":1,"status":"open"}`)
}

func TestACallThatWasHandedInAndLeftOutSurvivesAnErase(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north)
	ana = ana.as(configFor(site, "ana", "north/*"))
	ana.apply(client.Move(seventeen, "east"))
	ana.apply(client.Patch(order("east", 17), client.Fields{"n": 1}), client.Put(order("east", "sheet"), client.Fields{"marker": noise(1_200_000)})).sync()
	wantListed(t, site, map[string]int{"marker": 0, `"code":"left_out"`: 1})
	command(t, site, "erase", "ana")
	if err := ana.Sync(t.Context()); !errors.Is(err, client.ErrErased) {
		t.Fatal(err)
	}
	wantListed(t, site, map[string]int{"marker": 1})
}

func TestACallOfOverHalfTheLimitIsHandedIn(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north, south)
	sheet := order("north", "sheet")
	ana.apply(client.Patch(seventeen, client.Fields{"status": "closed"}), client.Put(sheet, client.Fields{}))
	call := []client.Edit{client.Patch(sheet, client.Fields{"note": "marker"})}
	for i := range 3 {
		call = append(call, client.Put(order("north", i), client.Fields{"scan": strings.Repeat("x", 3_000_000)}))
	}
	ana.apply(call...)
	officeMoves(site, "north", "south")
	ana.sync()
	wantListed(t, site, map[string]int{"marker": 1})
}
