package client_test

import (
	"net/http"
	"sync"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

// syncAround syncs, and has something happen while the reply with this number is on its way.
func (a *app) syncAround(site *devicetest.Site, name string, reply int, meanwhile func()) *app {
	a.t.Helper()
	proxy, config := site.NewProxy(), configFor(site, name)
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	var mu sync.Mutex
	held, resume := make(chan struct{}), make(chan struct{})
	proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
		mu.Lock()
		defer mu.Unlock()
		body := forward()
		reply--
		if reply == 0 {
			close(held)
			<-resume
		}
		_, _ = w.Write(body) // the sync would fail
	})
	a, synced := a.as(config), make(chan error, 1)
	go func() { synced <- a.Sync(a.t.Context()) }()
	select {
	case <-held:
	case err := <-synced:
		a.t.Fatalf("the sync ended early: %v", err)
	}
	func() { defer close(resume); meanwhile() }()
	must(a.t, <-synced)
	return a
}

func TestACallThatFollowsItsRecordReachesNoOther(t *testing.T) {
	t.Parallel()
	stranger, patch := client.Fields{"kind": "steel"}, client.Patch(seventeen, client.Fields{"rotten": true})
	const untouched, deleted = `synced  {"kind":"steel"}`, `conflict deleted {"rotten":true} {"rotten":true}`
	for name, c := range map[string]struct {
		edits    []client.Edit
		problems []string
		atOrigin string
	}{
		"patch":              {[]client.Edit{patch}, []string{deleted}, "none"},
		"overwriting delete": {[]client.Edit{client.Delete(seventeen).Overwriting()}, nil, "none"},
		"overwriting put":    {[]client.Edit{client.Put(seventeen, client.Fields{"new": 1}).At("p").Overwriting()}, nil, `synced p {"new":1}`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site, ana, ben := pair(t, north, south)
			ben.apply(client.Move(seventeen, "south")).sync()
			ana = ana.apply(c.edits...).syncAround(site, "ana", 1, func() {
				ben.apply(client.Delete(inTheSouth)).sync().apply(client.Put(inTheSouth, stranger)).sync()
			})
			ana.wantProblems(c.problems...)
			ben.sync().want(inTheSouth, untouched)
			ben.want(seventeen, c.atOrigin)
			ana.sync().want(inTheSouth, untouched)
		})
	}
	t.Run("another record takes the last step", func(t *testing.T) {
		t.Parallel()
		site, ana, ben := pair(t, north, south, east)
		ben.apply(client.Move(seventeen, "south")).apply(client.Move(inTheSouth, "east")).sync()
		ana = ana.apply(patch).syncAround(site, "ana", 2, func() {
			ben.apply(client.Delete(order("east", 17))).sync().apply(client.Put(inTheSouth, stranger)).apply(client.Move(inTheSouth, "east")).sync()
		})
		ana.wantProblems(deleted)
		ben.sync().want(order("east", 17), untouched)
	})
	t.Run("the record makes a round trip to where its id has ended before", func(t *testing.T) {
		t.Parallel()
		site, ana, ben := pair(t, north, south)
		ben.apply(client.Put(inTheSouth, stranger)).sync().apply(client.Delete(inTheSouth)).sync()
		other := order("north", 18)
		ana.apply(client.Put(other, client.Fields{"n": 1})).sync()
		ben.sync().apply(client.Move(other, "south")).apply(client.Move(seventeen, "south")).sync()
		ana = ana.apply(client.Add(seventeen, client.Fields{"n": 1}), client.Patch(other, client.Fields{"seen": true}))
		ana = ana.syncAround(site, "ana", 1, func() {
			ben.apply(client.Move(inTheSouth, "north")).apply(client.Move(seventeen, "south")).sync()
		})
		ana.wantProblems()
		ben.sync().want(inTheSouth, `synced p {"n":1,"status":"open"}`)
	})
}

// The backup has the record where the call was made, and its redirects are gone.
func TestReviewFindsTheRecordThatACallHadFollowedBeforeARestore(t *testing.T) {
	t.Parallel()
	stranger := client.Fields{"kind": "steel"}
	inTheEast := order("east", 17)
	for name, c := range map[string]struct {
		before, after []client.Edit
		there         string
	}{
		"nothing has its id there": {nil, []client.Edit{client.Move(seventeen, "south")}, "none"},
		"another record has": {
			[]client.Edit{client.Put(inTheSouth, stranger)}, []client.Edit{client.Delete(inTheSouth), client.Move(seventeen, "south")},
			`synced  {"kind":"steel"}`,
		},
		"another has taken the last step": {
			[]client.Edit{client.Put(inTheEast, stranger), client.Move(inTheEast, "south")},
			[]client.Edit{client.Delete(inTheSouth), client.Move(seventeen, "east"), client.Move(inTheEast, "south")},
			`synced  {"kind":"steel"}`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site, ana, ben := pair(t, north, south, east)
			for _, e := range c.before {
				ben.apply(e).sync()
			}
			restore := site.BackUp()
			ana.apply(client.Add(seventeen, client.Fields{"n": 1}))
			for _, e := range c.after {
				ben.apply(e).sync()
			}
			ana.sync().want(inTheSouth, `synced p {"n":1,"status":"open"}`)

			restored := restore()
			config := configFor(restored, "ana")
			config.Dial = restored.Dial
			ana = ana.as(config).sync()
			ana.wantParked(`{"n":1}`)
			ana.want(seventeen, `problem p {"status":"open"}`)
			reviewByForce(t, restored, 1)
			ana.sync().want(seventeen, `problem p {"n":1,"status":"open"}`)
			ana.want(inTheSouth, c.there)
		})
	}
}

func TestACutSyncShowsAnEditOfARecordThatHasMovedTwice(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north, south)
	officeMoves(officeMoves(site, "north", "east"), "east", "south")
	ana.apply(addHours(3)).syncOneReply(site, "ana").want(inTheSouth, `pending p {"hours":3,"status":"open"}`)
}
