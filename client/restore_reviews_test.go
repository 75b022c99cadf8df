package client_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestACallThatIsListedAheadOfAnotherUsersIsReviewedAfterIt(t *testing.T) {
	t.Parallel()
	for _, anaReturns := range []bool{true, false} {
		site, tablet, _ := pair(t, north)
		restore := site.BackUp()
		tablet.apply(client.Patch(seventeen, client.Fields{"status": "onsite"}))
		tablet = tablet.as(configFor(site, "ben")).apply(client.Patch(seventeen, client.Fields{"status": "done"}))
		must(t, tablet.SetNeeds())
		tablet = tablet.as(configFor(site, "ana", "east/*"))
		must(t, tablet.Sync(t.Context()))
		tablet = tablet.as(configFor(site, "ben", "east/*")).sync()

		site = restore()
		tablet = tablet.as(only(site, "ben", "east/*")).sync()
		wantReview(t, site, "north false")
		if anaReturns {
			tablet.as(only(site, "ana", "east/*")).sync()
			wantReview(t, site, "north false", "north true")
			wantReview(t, site, "north true")
		} else {
			var list struct{ Refused []struct{ ID string } }
			must(t, json.Unmarshal([]byte(site.Office("/v1/refused")), &list))
			for _, item := range list.Refused {
				_, err := site.TryOffice(http.MethodPost, "/v1/refused/north/"+item.ID+"/apply?force=1")
				must(t, err)
			}
		}
		newApp(t, configFor(site, "cy"), north).sync().want(seventeen, `synced p {"status":"done"}`)
	}
}

func TestACallIsReviewedAfterAnEarlierOneThatHasToWait(t *testing.T) {
	t.Parallel()
	site, tablet, _ := pair(t, north)
	restore := site.BackUp()
	shift := func(user string) {
		tablet = tablet.as(only(site, user, "east/*"))
		if err := tablet.Sync(t.Context()); !errors.Is(err, client.ErrEditsWait) {
			must(t, err)
		}
	}
	users := []string{"ben", "ana", "ben"}
	for i, user := range users {
		tablet = tablet.as(configFor(site, user)).apply(client.Patch(seventeen, client.Fields{"status": i}))
	}
	must(t, tablet.SetNeeds())
	for _, user := range users {
		shift(user)
	}
	site = restore()
	shift("ana")
	shift("ben")
	wantReview(t, site, "north false", "north true", "north false")
	wantReview(t, site, "north true", "north true")
	newApp(t, configFor(site, "cy"), north).sync().want(seventeen, `synced p {"status":2}`)
}

func TestADeleteInEscrowIsReviewedAfterTheMoveBeforeIt(t *testing.T) {
	t.Parallel()
	for _, scopeLeft := range []string{"east/*", "north/*"} {
		site := devicetest.NewSite(t, 1)
		ana := newApp(t, configFor(site, "ana"), north, south).apply(client.Put(inTheSouth, client.Fields{})).sync()
		restore := site.BackUp()
		ana = ana.apply(client.Move(inTheSouth, "north")).apply(client.Delete(seventeen)).sync().as(only(site, "ana", scopeLeft))
		if err := ana.Sync(t.Context()); client.Code(err) != "forbidden" {
			t.Fatal(err)
		}
		site = restore()
		ana.as(only(site, "ana")).sync()
		if scopeLeft == "north/*" { // the delete is in no escrow, and is listed behind the move
			wantReview(t, site, "south true", "south true")
		} else {
			wantReview(t, site, "north false", "south true")
			wantReview(t, site, "north true")
		}
		if left := newApp(t, configFor(site, "cy"), north, south).sync().count("SELECT count(*) FROM records"); left != 0 {
			t.Errorf("with %s the record lives", scopeLeft)
		}
	}
}

func TestNoLaterCallOfItsTabletPassesOneInEscrow(t *testing.T) {
	t.Parallel()
	done := client.Patch(seventeen, client.Fields{"status": "done"})
	for _, c := range []struct {
		user  string
		later []client.Edit
	}{
		{"ana", []client.Edit{done}},
		{"ben", []client.Edit{client.Delete(seventeen), client.Put(seventeen, client.Fields{"status": "done"}).At("p")}},
	} {
		site, tablet, _ := pair(t, north)
		restore := site.BackUp()
		tablet = tablet.apply(client.Patch(seventeen, client.Fields{"status": "onsite"})).sync().withoutTheNorth(site, "ana")
		tablet = tablet.as(only(site, c.user)).sync()
		tablet.applyAsShown(c.later...).apply(client.Put(order("north", 9), client.Fields{})).sync()
		site = restore()
		tablet.shifts(site, "ben", "ana", "ben")
		wantReview(t, site, slices.Repeat([]string{"north true"}, 1+len(c.later))...)
		newApp(t, configFor(site, "cy"), north).sync().want(seventeen, `synced p {"status":"done"}`)
	}
}

// shifts has each user sync in turn, though some edits may have to wait for the next.
func (a *app) shifts(site *devicetest.Site, users ...string) *app {
	for _, user := range users {
		a = a.as(only(site, user))
		if err := a.Sync(a.t.Context()); !errors.Is(err, client.ErrEditsWait) {
			must(a.t, err)
		}
	}
	return a
}

func TestACallIsReviewedAfterOneThatAnAbsentUserStillHasInEscrow(t *testing.T) {
	t.Parallel()
	site, tablet, _ := pair(t, north)
	restore := site.BackUp()
	for i, user := range []string{"ana", "ben"} {
		tablet = tablet.shifts(site, user).apply(client.Patch(seventeen, client.Fields{"status": i})).sync().withoutTheNorth(site, user)
	}
	tablet = tablet.shifts(site, "ana").apply(client.Patch(seventeen, client.Fields{"status": 2})).sync()
	site = restore()
	tablet = tablet.shifts(site, "ana")
	wantReview(t, site, "north true", "north false")
	tablet.shifts(site, "ben")
	wantReview(t, site, "north false", "north true")
	wantReview(t, site, "north true")
	newApp(t, configFor(site, "cy"), north).sync().want(seventeen, `synced p {"status":2}`)
}

func TestTheRestOfACallWaitsForItsConflictOnTheSameRecord(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north)
	ana.apply(client.Append(seventeen, client.Fields{"log": "fuse"}), addHours(2))
	officeDeletes(site)
	ana.sync()
	site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "17", "p", "hours", "10"))
	wantReview(t, site, "north false")
	var list struct{ Conflicts []struct{ ID string } }
	must(t, json.Unmarshal([]byte(site.Office("/v1/conflicts")), &list))
	must(t, site.Admin().Call(site.Ctx, http.MethodPost, "/admin/v1/conflicts/north/"+list.Conflicts[0].ID+"/resolve", map[string]string{"keep": "lost"}, nil))
	wantReview(t, site, "north true")
	newApp(t, configFor(site, "cy"), north).sync().want(seventeen, `synced p {"hours":12,"log":["fuse"]}`)
}

func TestATabletThatIsNamedForReviewSavesWhatItMakesBeforeItHearsOfTheRestore(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north)
	restore := site.BackUp("ana")
	ana.apply(addHours(100)).sync().apply(addHours(10))
	time.Sleep(2 * time.Millisecond) // calls and epochs are dated in those
	site = restore()
	ana.as(only(site, "ana")).apply(addHours(1)).sync()
	newApp(t, configFor(site, "cy"), north).sync().want(seventeen, `synced p {"hours":1,"status":"open"}`)
}

func TestAListedCallIsListedAgainBehindTheSavedOneBeforeIt(t *testing.T) {
	t.Parallel()
	for _, erased := range []bool{false, true} {
		site, ana, _ := pair(t, north)
		restore := site.BackUp()
		ana.apply(client.Patch(seventeen, client.Fields{"status": "onsite"})).sync()
		ana = ana.apply(client.Patch(seventeen, client.Fields{"status": "done"})).withoutTheNorth(site, "ana")
		site = restore()
		if erased {
			command(t, site, "erase", "ana")
			if err := ana.as(only(site, "ana", "east/*")).Sync(t.Context()); !errors.Is(err, client.ErrErased) {
				t.Fatal(err)
			}
		} else {
			ana.withoutTheNorth(site, "ana")
		}
		wantReview(t, site, "north true", "north true")
		newApp(t, configFor(site, "cy"), north).sync().want(seventeen, `synced p {"status":"done"}`)
	}
}

func TestAListedCallWaitsForAnAbsentUsersCallInEscrowOnlyIfThatIsLost(t *testing.T) {
	t.Parallel()
	site, tablet, _ := pair(t, north)
	without := site.BackUp()
	tablet.apply(client.Patch(seventeen, client.Fields{"status": "onsite"})).sync()
	with := site.BackUp()
	tablet = tablet.withoutTheNorth(site, "ana").shifts(site, "ben")
	tablet = tablet.apply(client.Patch(seventeen, client.Fields{"status": "done"})).withoutTheNorth(site, "ben")

	site = with()
	tablet = tablet.shifts(site, "ben")
	wantReview(t, site, "north true")

	site = without()
	tablet = tablet.shifts(site, "ben")
	wantReview(t, site, "north false")
	tablet.shifts(site, "ana")
	wantReview(t, site, "north false", "north true")
	wantReview(t, site, "north true")
	newApp(t, configFor(site, "cy"), north).sync().want(seventeen, `synced p {"status":"done"}`)
}
