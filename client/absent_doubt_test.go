package client_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func officeAdds(site *devicetest.Site, hours string) {
	site.Write("north", devicetest.Edit(pb.Edit_ADD, "order", "17", "", "hours", hours))
}

// readerOf is the configuration of a user who may write nothing.
func readerOf(t *testing.T, site *devicetest.Site, name string) client.Config {
	token, err := site.IssueToken(auth.Claims{Device: name, Read: []string{auth.Everything}})
	must(t, err)
	return client.Config{Servers: site.Addrs(), TLS: site.TLS(), Token: client.FixedToken(token)}
}

func (a *app) download(need client.Need) *app {
	a.t.Helper()
	must(a.t, a.SetNeeds(need))
	must(a.t, a.Sync(a.t.Context()))
	return a
}

func TestAbsentUsersAddThatACopyHasSentShowsOnce(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	ana := configFor(site, "ana")
	original := newApp(t, ana, north).sync().apply(addHours(5))
	spare := original.clone(readerOf(t, site, "ben")).download(north)
	reopen(t, original.path, ana).sync()
	for range 2 {
		spare.download(north).want(seventeen, `pending p {"hours":15}`)
	}
	spare.download(south).download(north).want(seventeen, `pending p {"hours":15}`)
	spare.as(ana).sync().want(seventeen, `synced p {"hours":15}`)
}

// Only the copy's guard tells the original that an add which it has made since it was opened may be in its download.
func TestAddThatAnOpenCopyMayHaveSentIsParkedOnceItsReceiptIsReleased(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	ana, ben, config := configFor(site, "ana"), configFor(site, "ben"), configFor(site, "ana")
	var signedIn atomic.Pointer[client.Config]
	signedIn.Store(&ana)
	config.Token = func(ctx context.Context, expired bool) (string, error) { return signedIn.Load().Token(ctx, expired) }
	original := newApp(t, config, north).sync().apply(addHours(5))
	original.cloneOpen(ana).sync().apply(addHours(100)).sync()
	signedIn.Store(&ben)
	original.download(north).want(seventeen, `problem p {"hours":115}`)
	original.wantProblems(`parked below_mark {"hours":5} null`)
}

func TestAbsentUsersUnsentAddsHideNoChange(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	tablet := newApp(t, configFor(site, "ana"), north).sync().apply(addHours(1)).sync().apply(addHours(4))
	tablet = tablet.as(configFor(site, "cy")).apply(addHours(20)).as(readerOf(t, site, "ben"))
	officeAdds(site, "100")
	tablet.download(north).want(seventeen, `pending p {"hours":135}`)
	tablet.download(south).download(north).want(seventeen, `pending p {"hours":135}`)

	stop := tablet.live()
	for _, want := range []string{"1135", "2135"} {
		officeAdds(site, "1000")
		site.Eventually("the office's add shows", func() bool { return tablet.sees(seventeen) == `pending p {"hours":`+want+`}` })
	}
	_ = stop()
	tablet.as(configFor(site, "ana")).download(north).as(configFor(site, "cy")).sync().wantProblems()
	wantHours(t, site, "2135")
}

// loseRequest has one request sealed, and lost on its way.
func (a *app) loseRequest(site *devicetest.Site, name string) *app {
	a.t.Helper()
	ctx, cancel := context.WithCancel(a.t.Context())
	defer cancel()
	proxy, config := site.NewProxy(), configFor(site, name)
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	proxy.Handle(func(w http.ResponseWriter, _ func() []byte) {
		cancel()
		devicetest.Cut(w, nil)
	})
	a = a.as(config)
	if a.Sync(ctx) == nil {
		a.t.Fatal("it synced without a reply")
	}
	return a
}

// The add waits for a delete's receipt, so the spare seals a newer call under the number that the original gives to the add.
func TestAbsentUsersAddShowsOnceBehindUploadsWithoutAnAnswer(t *testing.T) {
	t.Parallel()
	for _, story := range []string{"the original sends it", "the request is lost", "the receipts are lost"} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			site := siteWithHours(t)
			ana, scan := configFor(site, "ana"), order("north", "scan")
			original := newApp(t, ana, north).sync().apply(client.Delete(scan))
			spare := original.apply(client.Put(scan, client.Fields{"read": true}), addHours(5)).clone(ana).notes(1, 2, 1)
			if story == "the receipts are lost" {
				spare = spare.loseReceipts(site, "ana")
			} else {
				spare = spare.loseRequest(site, "ana")
			}
			if story == "the original sends it" {
				reopen(t, original.path, ana).sync()
			}
			officeAdds(site, "100")
			spare.as(readerOf(t, site, "ben")).download(north).want(seventeen, `pending p {"hours":115}`)
		})
	}
}

func TestAnAddThatWaitsForAnotherUserShowsOnceWhenItsRecordReturns(t *testing.T) {
	t.Parallel()
	for _, sentByCopy := range []bool{true, false} {
		site := siteWithHours(t)
		original := newApp(t, configFor(site, "ben"), north).sync().apply(client.Patch(seventeen, client.Fields{"status": "open"}))
		original = original.as(configFor(site, "ana")).apply(addHours(5))
		must(t, original.SetNeeds(south))
		original = original.returnsTo(site, "ana")
		spare := original.clone(configFor(site, "ana"))
		if sentByCopy {
			reopen(t, original.path, configFor(site, "ben")).returnsTo(site, "ben").returnsTo(site, "ana")
		}
		must(t, spare.SetNeeds(north))
		for range 2 {
			spare = spare.returnsTo(site, "ana")
			spare.want(seventeen, `pending p {"hours":15,"status":"open"}`)
		}
		spare = spare.returnsTo(site, "ben").as(configFor(site, "ana")).sync()
		spare.wantProblems()
		spare.want(seventeen, `synced p {"hours":15,"status":"open"}`)
	}
}

func TestAnAddThatWaitsByWayOfAnotherRecordShowsOnceWhenItsRecordReturns(t *testing.T) {
	t.Parallel()
	site, other := siteWithHours(t), order("north", "other")
	original := newApp(t, configFor(site, "ben"), north).apply(client.Put(other, client.Fields{})).sync().apply(client.Patch(other, client.Fields{"n": 1}))
	original = original.as(configFor(site, "ana")).apply(client.Patch(other, client.Fields{"n": 2}), addHours(5))
	must(t, original.SetNeeds(south))
	original = original.returnsTo(site, "ana")
	spare := original.clone(configFor(site, "ana"))
	reopen(t, original.path, configFor(site, "ben")).returnsTo(site, "ben").returnsTo(site, "ana")
	must(t, spare.SetNeeds(north))
	spare.returnsTo(site, "ana").want(seventeen, `pending p {"hours":15}`)
}

func TestAWaitingEditShowsWhereverOthersMoveItsRecord(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	tablet := newApp(t, configFor(site, "ana"), north, east).sync().apply(addHours(5))
	officeMoves(officeMoves(site, "north", "south"), "south", "east")
	tablet = tablet.returnsTo(site, "ben")
	tablet.want(seventeen, "none")
	tablet.want(inTheEast, `pending p {"hours":15}`)

	tablet = tablet.apply(client.Patch(inTheEast, client.Fields{"hours": 16})).returnsTo(officeMoves(site, "east", "north"), "ben")
	tablet.want(seventeen, `pending p {"hours":16}`)
	tablet.returnsTo(site, "ana").returnsTo(site, "ben").sync().wantProblems()
	wantHours(t, site, "16")
}

// The add waits for the receipt of the call before it, which is to another record.
func TestACutSyncShowsAWaitingEditOnItsMovedRecord(t *testing.T) {
	t.Parallel()
	site, other := siteWithHours(t), order("north", "other")
	tablet := newApp(t, configFor(site, "ana"), north, south).apply(client.Put(other, client.Fields{})).sync()
	tablet.apply(client.Delete(other)).apply(client.Put(other, client.Fields{"n": 1}), addHours(5))
	tablet.syncOneReply(officeMoves(site, "north", "south"), "ana").want(inTheSouth, `pending p {"hours":15}`)
}
