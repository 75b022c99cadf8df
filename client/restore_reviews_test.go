package client_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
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
