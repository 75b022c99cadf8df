package client_test

import (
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
