package client_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

// oktaUser has a token in Okta's shape, with the login as its subject. It names no user to the library.
func oktaUser(t *testing.T, site *devicetest.Site, uid, login string) client.Config {
	key, err := site.Admin().SigningKey(site.Ctx)
	must(t, err)
	token := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"sub": login, "uid": uid, "exp": time.Now().Add(time.Hour).Unix(), "read": "*/*", "write": "*/*"})
	token.Header["kid"] = key.ID
	signed, err := token.SignedString(key.Secret)
	must(t, err)
	return client.Config{Servers: site.Addrs(), TLS: site.TLS(), Token: client.FixedToken(signed)}
}

func withFailingToken(config client.Config) (_ client.Config, failing *atomic.Bool) {
	working, failing := config.Token, new(atomic.Bool)
	config.Token = func(ctx context.Context, expired bool) (string, error) {
		if failing.Load() {
			return "", errNoSignal
		}
		return working(ctx, expired)
	}
	return config, failing
}

func TestEditsFollowTheirAuthorThroughARenameAndApplyOnce(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	a := newApp(t, oktaUser(t, site, "00u1", "lopez"), north).sync().apply(addHours(1))

	// The first add is saved under the old name, and its receipt is lost.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	proxy, cut := site.NewProxy(), oktaUser(t, site, "00u1", "lopez")
	cut.Dial, cut.TLS = proxy.Dial, proxy.TLS()
	proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
		forward()
		cancel()
		devicetest.Cut(w, nil)
	})
	a = a.as(cut)
	if a.Sync(ctx) == nil {
		t.Fatal("it synced without a reply")
	}
	a.apply(addHours(10))
	heir := a.clone(oktaUser(t, site, "00u2", "lopez"))
	must(t, heir.Sync(t.Context()))
	if s := heir.status(); s.Waiting["00u1"] != 1 {
		t.Errorf("after a sync by the next to have her name: %+v", s)
	}

	a.as(oktaUser(t, site, "00u1", "diaz")).sync().wantProblems()
	feed := site.Office("/v1/feed?cursor=oldest")
	if strings.Count(feed, `"author":"lopez"`) != 1 || strings.Count(feed, `"author":"diaz"`) != 1 {
		t.Errorf("the feed has %s", feed)
	}
	if record := site.Office("/v1/tables/north/order/records/17"); !strings.Contains(record, `"hours":21`) {
		t.Errorf("the server has %s", record)
	}
}

// Stores of earlier releases have such edits too.
func TestEditsUnderALoginGoWithThoseUnderItsID(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	byID := oktaUser(t, site, "00u1", "lopez")
	byLogin := byID
	byLogin.User = "lopez"
	a := newApp(t, byLogin, north).sync()
	for i, config := range []client.Config{byLogin, byID, byLogin, byID, byLogin} {
		a = a.as(config).apply(client.Append(seventeen, client.Fields{"log": i}))
	}
	if s := a.status(); s.Unsaved != 5 || len(s.Waiting) > 0 {
		t.Errorf("%+v", s)
	}
	a.sync().want(seventeen, `synced p {"hours":10,"log":[0,1,2,3,4]}`)
	// The store has still had only one user, from whom it hides nothing before a sync.
	a.as(configFor(site, "00u1", "south/*")).want(seventeen, `synced p {"hours":10,"log":[0,1,2,3,4]}`)
}

func TestAFileAndItsRecordMayGoUpOnEitherSideOfARename(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	before, after := oktaUser(t, site, "00u1", "lopez"), oktaUser(t, site, "00u1", "diaz")
	van, early, late := newCamera(t, before), noise(1000), noise(2000)
	uploaded, err := van.AddFile("early.jpg", strings.NewReader(string(early)))
	must(t, err)
	must(t, van.Sync(site.Ctx))
	van.wantStates([]client.File{uploaded}, client.FileCached)

	van.config.Files.MeteredBytes = 1
	van.restart()
	waiting := van.take("late", late)
	van.SetMetered(true)
	must(t, van.Sync(site.Ctx))
	van.wantStates([]client.File{waiting}, client.FileWaitsForWiFi)

	van.config = after
	van.restart()
	must(t, van.Apply(client.Put(photoRef("early"), client.Fields{"image": uploaded})))
	must(t, van.Sync(site.Ctx))
	officeSees(t, site, "early", early)
	officeSees(t, site, "late", late)
}

func TestClosingWaitsForTheAuthorOfAnEdit(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	for name, leave := range map[string]func(*client.Client) error{"close": (*client.Client).Close, "suspend": (*client.Client).Suspend} {
		answer, ben := make(chan struct{}), site.Token("ben")
		slow := client.Config{Token: func(ctx context.Context, _ bool) (string, error) {
			<-answer
			time.Sleep(50 * time.Millisecond)
			return ben, ctx.Err()
		}}
		a := newApp(t, configFor(site, "ana"), north).sync().as(slow).apply(client.Put(order("north", name), client.Fields{}))
		close(answer)
		must(t, leave(a.Client))
		a = a.as(configFor(site, "ana"))
		must(t, a.Sync(t.Context()))
		if s := a.status(); s.Waiting["ben"] != 1 {
			t.Errorf("%s: after the sync of the only other user: %+v", name, s)
		}
	}
}

func TestEditsUnderALoginDoNotGoOutAsItsNextHolders(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	byLogin := oktaUser(t, site, "00u1", "lopez")
	byLogin.User = "lopez"
	a := newApp(t, byLogin, north).sync().apply(addHours(1))

	// The first add is sent, and does not arrive.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	proxy, cut := site.NewProxy(), byLogin
	cut.Dial, cut.TLS = proxy.Dial, proxy.TLS()
	proxy.Handle(func(w http.ResponseWriter, _ func() []byte) {
		cancel()
		devicetest.Cut(w, nil)
	})
	a = a.as(cut)
	if a.Sync(ctx) == nil {
		t.Fatal("it synced without a reply")
	}
	a = a.apply(addHours(10)).as(oktaUser(t, site, "00u2", "lopez")).sync().apply(addHours(100)).sync()
	problems := a.wantProblems(`parked outcome_unknown {"hours":1} null`, `parked author_unknown {"hours":10} null`)
	wantHours(t, site, "110")
	a = a.as(oktaUser(t, site, "00u1", "diaz"))
	must(t, a.ResolveAll([]int64{problems[0].ID, problems[1].ID}, problems[0].Edit, problems[1].Edit))
	a.sync().wantProblems()
	wantHours(t, site, "121")
}

func TestAnEarlierReleasesEditsUnderALoginAreParked(t *testing.T) {
	t.Parallel()
	site, path := restoredFor(t, "testdata/format-3.db.gz")
	heir := oktaUser(t, site, "00u2", "ana")
	heir.Dial = site.Dial
	a := reopen(t, path, heir)
	waiting := a.status().Unsaved
	parked := 0
	for _, p := range a.sync().problems() {
		if p.Kind == client.Parked {
			parked++
		}
	}
	const lostByRestore = 1 // which the store had saved
	if waiting == 0 || parked != waiting+lostByRestore {
		t.Errorf("%d of %d edits are parked: %+v", parked, waiting+lostByRestore, a.problems())
	}
}

func TestEditsWithoutAnAuthorAreNotTheOnlyUsers(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	config, failing := withFailingToken(configFor(site, "ana"))
	a := newApp(t, config, north).sync()
	failing.Store(true)
	must(t, errors.Join(a.apply(addHours(1)).Suspend(), a.Resume()))
	failing.Store(false)
	first := a.sync().wantProblems(`parked author_unknown {"hours":1} null`)[0]
	wantHours(t, site, "10")
	must(t, a.Resolve(first.ID, first.Edit))
	a.sync().wantProblems()

	failing.Store(true)
	fresh := order("north", 18)
	a = a.apply(addHours(10)).apply(client.Put(fresh, client.Fields{"n": 1})).apply(client.Add(fresh, client.Fields{"n": 2})).as(config)
	failing.Store(false)
	var ids []int64
	var edits []client.Edit
	for _, p := range a.sync().wantProblems(`parked author_unknown {"hours":10} null`, `parked author_unknown {"n":1} null`, `parked author_unknown {"n":2} null`) {
		ids, edits = append(ids, p.ID), append(edits, p.Edit)
	}
	wantHours(t, site, "11")
	must(t, a.ResolveAll(ids, edits...))
	a.sync().want(fresh, `synced  {"n":3}`)
	wantHours(t, site, "21")
}
