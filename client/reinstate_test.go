package client_test

import (
	"context"
	"encoding/binary"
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
			ana.apply(client.Patch(seventeen, client.Fields{"status": "open"}).From(ana.open(seventeen)), client.Put(order("north", 18), client.Fields{})).sync()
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

// erasedInALongQueue has ana send a queue of several uploads, which count on a first edit that fails. Only the first upload arrives,
// its receipt is lost, and she is ordered erased. The second request hears that, and handIn answers the third, or its first upload alone.
func erasedInALongQueue(t *testing.T, first client.Edit, whole bool, handIn func(site *devicetest.Site, w http.ResponseWriter)) (_ *devicetest.Site, ana, ben *app) {
	site, ana, ben := pair(t, north)
	ana.apply(first, client.Put(order("north", "sheet"), client.Fields{"scan": noise(17_000)}))
	for step := range 4 {
		ana.apply(client.Append(seventeen, client.Fields{"log": "step"}))
		ana.apply(client.Put(order("north", step), client.Fields{"scan": noise(9_000)}))
	}
	ben.apply(client.Patch(seventeen, client.Fields{"hours": "none", "status": "held"})).sync()

	proxy, config := site.NewProxy(), configFor(site, "ana")
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	var requests atomic.Int32
	proxy.Rewrite = func(body []byte) []byte {
		if request := requests.Add(1); request == 1 || request == 3 && !whole {
			return firstFrames(body, 2)
		}
		return body
	}
	proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
		reply := forward()
		switch requests.Load() {
		case 1:
			command(t, site, "erase", "ana")
			devicetest.Cut(w, nil)
		case 3:
			handIn(site, w)
		}
		_, _ = w.Write(reply)
	})
	return site, ana.as(config), ben
}

func TestALongQueueIsHandedInWholeBehindAFailedCall(t *testing.T) {
	t.Parallel()
	site, ana, ben := erasedInALongQueue(t, client.Add(seventeen, client.Fields{"hours": 1}), true, func(*devicetest.Site, http.ResponseWriter) {})
	if err := ana.Sync(t.Context()); !errors.Is(err, client.ErrErased) {
		t.Fatal(err)
	}
	ben.sync().want(seventeen, `synced p {"hours":"none","status":"held"}`)
	wantListed(t, site, map[string]int{`"step"`: 4})
}

func TestALongQueueThatWasBeingHandedInIsNotAlsoSaved(t *testing.T) {
	t.Parallel()
	site, ana, _ := erasedInALongQueue(t, client.Add(seventeen, client.Fields{"hours": 1}), true, func(site *devicetest.Site, w http.ResponseWriter) {
		command(t, site, "reinstate", "ana")
		devicetest.Cut(w, nil)
	})
	ana.sync().want(seventeen, `problem p {"hours":"none","log":["step","step","step","step"],"status":"held"}`)
	wantListed(t, site, map[string]int{`"step"`: 0})
}

func TestALongQueueFailsWithAConditionWhoseReceiptCameInAHandIn(t *testing.T) {
	t.Parallel()
	claim := client.Patch(seventeen, client.Fields{"status": "mine"}).If(client.Fields{"status": "open"})
	_, ana, _ := erasedInALongQueue(t, claim, false, func(site *devicetest.Site, _ http.ResponseWriter) { command(t, site, "reinstate", "ana") })
	ana.sync().want(seventeen, `problem p {"hours":"none","status":"held"}`)
}

func firstFrames(body []byte, frames int) []byte {
	end := 0
	for range frames {
		size, n := binary.Uvarint(body[end+1:])
		end += 1 + n + int(size)
	}
	return body[:end]
}

func TestWhatWasHandedInForAWithdrawnOrderIsListedAgainAfterARestore(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north)
	restore := site.BackUp()
	ana.apply(client.Patch(seventeen, client.Fields{"note": "marker"}))
	command(t, site, "erase", "ana")
	ana = ana.through(site.NewProxy(), configFor(site, "ana"), func(request int32) {
		if request == 3 { // the second has handed it in
			command(t, site, "reinstate", "ana")
		}
	})
	must(t, ana.Resolve(ana.sync().wantProblems(`parked device_erased {"note":"marker"} null`)[0].ID))
	withTheCall := site.BackUp()
	for _, restore := range []func() *devicetest.Site{restore, withTheCall} {
		site := restore()
		ana = ana.returnsTo(site, "ana")
		wantListed(t, site, map[string]int{"marker": 1})
	}
}
