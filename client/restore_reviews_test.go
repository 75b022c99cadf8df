package client_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/grouplog/grouplog/client"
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
