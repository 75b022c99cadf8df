package client_test

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

func TestFailedCallsStayProblemsIfTheOrderToEraseIsWithdrawn(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		replies  int32 // to requests that hand edits in
		problems []string
	}{
		"nothing has arrived": {0, []string{`rejected precondition_failed {"note":"mine"} null`}},
		"some has":            {1, []string{`parked device_erased {"note":"mine"} null`}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site, ana, ben := pair(t, north)
			ana.apply(client.Patch(seventeen, client.Fields{"note": "mine"}).If(client.Fields{"status": "open"}))
			ben.apply(client.Patch(seventeen, client.Fields{"status": "held"})).sync()
			ana.sync()
			// The call would now apply. The move goes in a request of its own.
			ana.apply(client.Patch(seventeen, client.Fields{"status": "open"}), client.Put(order("north", 18), client.Fields{})).sync()
			ana.apply(client.Move(order("north", 18), "south")).apply(client.Put(order("south", 18), client.Fields{"moved": true}))
			must(t, site.Admin().Call(site.Ctx, http.MethodPost, "/admin/v1/devices/erase", []string{"ana"}, nil))

			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			proxy, config := site.NewProxy(), configFor(site, "ana")
			config.Dial, config.TLS = proxy.Dial, proxy.TLS()
			var requests atomic.Int32
			proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
				if requests.Add(1) <= 1+c.replies {
					_, _ = w.Write(forward())
					return
				}
				cancel()
				devicetest.Cut(w, nil)
			})
			ana = ana.as(config)
			if err := ana.Sync(ctx); !errors.Is(err, context.Canceled) {
				t.Fatal(err)
			}

			must(t, site.Admin().Call(site.Ctx, http.MethodPost, "/admin/v1/devices/reinstate", []string{"ana"}, nil))
			ana = ana.as(configFor(site, "ana")).sync()
			ana.wantProblems(c.problems...)
			ana.want(seventeen, `problem p {"status":"open"}`)
		})
	}
}

// Release 0.4.0 made the fixture in the story above, where nothing has arrived. It had queued the failed call again, and sealed it.
func TestAFailedCallThatAnEarlierReleaseWasHandingInNeverApplies(t *testing.T) {
	t.Parallel()
	site, path := restoredFor(t, "testdata/format-3-handing-in.db.gz")
	const failed = `rejected precondition_failed {"note":"mine"} null`
	ana := reopen(t, path, only(site, "ana"))
	ana.wantProblems(failed)
	ana.want(seventeen, `problem p {"status":"open"}`)
	ana.sync().wantProblems(failed)
	ana.want(seventeen, `problem p {"status":"open"}`)
}
