package client_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

func TestACallInEscrowThatHasWaitedForAnotherUsersIsListedWithItsValues(t *testing.T) {
	t.Parallel()
	site, tablet, _ := pair(t, north)
	restore := site.BackUp()
	for _, user := range []string{"ana", "ben"} {
		tablet = tablet.shifts(site, user).apply(client.Append(seventeen, client.Fields{"log": "note of " + user})).sync()
	}
	tablet = tablet.withoutTheNorth(site, "ben")
	must(t, tablet.SetNeeds())
	site = restore()
	for _, user := range []string{"ben", "ana", "ben"} {
		scope := map[string]string{"ana": "*/*", "ben": "east/*"}[user]
		tablet = tablet.as(only(site, user, scope))
		if err := tablet.Sync(t.Context()); !errors.Is(err, client.ErrEditsWait) {
			must(t, err)
		}
	}
	wantReview(t, site, "north true")
	newApp(t, configFor(site, "cy"), north).sync().want(seventeen, `synced p {"log":["note of ana","note of ben"],"status":"open"}`)
}

// reviewByRegion goes through the regions' lists in turn, until they are empty.
func reviewByRegion(t *testing.T, site *devicetest.Site, regions ...string) {
	t.Helper()
	for range 4 {
		for _, region := range regions {
			var list struct{ Refused []struct{ ID string } }
			must(t, json.Unmarshal([]byte(site.Office("/v1/refused?region="+region)), &list))
			for _, item := range list.Refused {
				_, _ = site.TryOffice(http.MethodPost, "/v1/refused/"+region+"/"+item.ID+"/apply") // it may have to wait
			}
		}
	}
	if left := site.Office("/v1/refused"); !strings.Contains(left, `"refused":[]`) {
		t.Error("the list still has ", left)
	}
}

func TestAListedCallWaitsForItsTabletsListedMoveIntoItsRegion(t *testing.T) {
	t.Parallel()
	status := func(ref client.Ref, to string) client.Edit { return client.Patch(ref, client.Fields{"status": to}) }
	away, back := client.Move(seventeen, "south"), client.Move(inTheSouth, "north")
	for name, c := range map[string]struct {
		edits   []client.Edit
		regions []string
		left    string
	}{
		"deleted there": {[]client.Edit{away, client.Delete(inTheSouth)}, []string{"south", "north"}, ""},
		"returned":      {[]client.Edit{away, status(inTheSouth, "onsite"), back, status(seventeen, "done")}, []string{"north", "south"}, `synced p {"status":"done"}`},
		"id used again": {
			[]client.Edit{away, client.Delete(inTheSouth), client.Put(seventeen, client.Fields{"status": "new"}).At("p")}, []string{"north", "south"}, `synced p {"status":"new"}`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site, ana, _ := pair(t, north, south)
			restore := site.BackUp()
			for _, e := range c.edits {
				ana.apply(e).sync()
			}
			site = restore()
			ana.as(only(site, "ana")).erased(t, site)
			reviewByRegion(t, site, c.regions...)
			cy := newApp(t, configFor(site, "cy"), north, south).sync()
			if c.left != "" {
				cy.want(seventeen, c.left)
			}
			if n := cy.count("SELECT count(*) FROM records"); (n == 1) != (c.left != "") || n > 1 {
				t.Errorf("%d records are left", n)
			}
		})
	}
}

func TestAnEraseHandsInAParkedRequestAsARequest(t *testing.T) {
	j, a := newJudge(t)
	a.apply(addHours(5))
	copied := a.clone(j.user("ana"))
	a = reopen(t, a.path, j.user("ana"))
	calls, err := a.Unsaved()
	must(t, err)
	must(t, a.Withdraw(calls[0].ID))
	a.apply(addHours(100)).sync().apply(addHours(100)).sync()
	if problems, err := copied.sync().Problems(); err != nil || len(problems) != 1 || problems[0].Kind != "parked" {
		t.Fatal(problems, err)
	}
	copied.erased(t, j.Site)
	var list struct {
		Refused []struct {
			Edits   []struct{ Type string }
			InDoubt bool `json:"may_have_applied"`
		}
	}
	must(t, json.Unmarshal([]byte(j.Office("/v1/refused")), &list))
	if items := list.Refused; len(items) != 1 || items[0].Edits[0].Type != request.Type || !items[0].InDoubt {
		t.Errorf("the office has %+v", items)
	}
}

func TestAListedCallWaitsForAnotherDevicesListedMoveIntoItsRegion(t *testing.T) {
	t.Parallel()
	site, ana, ben := pair(t, north, south)
	restore := site.BackUp()
	ben.apply(client.Move(seventeen, "south")).sync()
	ana.sync().apply(client.Delete(inTheSouth)).sync()
	ana, ben = ana.withoutTheNorth(site, "ana"), ben.withoutTheNorth(site, "ben")
	site = restore()
	ana.withoutTheNorth(site, "ana")
	ben.withoutTheNorth(site, "ben")
	reviewByRegion(t, site, "south", "north")
	if n := newApp(t, configFor(site, "cy"), north, south).sync().count("SELECT count(*) FROM records"); n != 0 {
		t.Error("the deleted order is back")
	}
}

func TestAListedDeleteWaitsForTheMoveOfTheSameApply(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north, south)
	must(t, ana.Apply(client.Move(seventeen, "south"), client.Delete(inTheSouth)))
	ana.erased(t, site)
	reviewByRegion(t, site, "south", "north")
	if n := newApp(t, configFor(site, "cy"), north, south).sync().count("SELECT count(*) FROM records"); n != 0 {
		t.Error("the deleted order is still there")
	}
}
