package client_test

import (
	"context"
	"encoding/json"
	"net/http"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

func TestPhotoOfAUserWhoMayNoLongerWriteReturnsOnceItsRecordNamesIt(t *testing.T) {
	t.Parallel()
	site, photo := devicetest.NewSite(t, 1), noise(3000)
	restore := site.BackUp()
	ana := newCamera(t, configFor(site, "ana"))
	ana.take("1", photo)
	must(t, ana.Sync(site.Ctx))

	site = restore()
	token, err := site.IssueToken(auth.Claims{Device: "ana", Read: []string{auth.Everything}})
	must(t, err)
	ana.config = only(site, "ana")
	ana.config.Token = func(context.Context, bool) (string, error) { return token, nil }
	ana.restart()
	if err := ana.Sync(site.Ctx); client.Code(err) != "forbidden" {
		t.Fatalf("the sync of a file that only a listed call names: %v", err)
	}
	var list struct{ Refused []struct{ Region, ID string } }
	must(t, json.Unmarshal([]byte(site.Office("/v1/refused")), &list))
	for _, item := range list.Refused {
		_, err := site.TryOffice(http.MethodPost, "/v1/refused/"+item.Region+"/"+item.ID+"/apply")
		must(t, err)
	}
	must(t, ana.Sync(site.Ctx))
	ben := newCamera(t, only(site, "ben"))
	must(t, ben.Sync(site.Ctx))
	ben.wantPhoto(site.Ctx, "1", photo)
}
