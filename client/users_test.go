package client_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

// signedIn is the token that an app has at the moment.
type signedIn struct{ atomic.Value }

func (s *signedIn) token(context.Context, bool) (string, error) { return s.Load().(string), nil }

func TestEditsWaitForTheirAuthor(t *testing.T) {
	t.Parallel()
	site, tablet, office := pair(t, north)
	own := order("north", "ben's own")
	tablet = tablet.apply(client.Add(seventeen, client.Fields{"n": 1})).loseReceipts(site, "ana")
	tablet.apply(client.Add(seventeen, client.Fields{"n": 10}))
	office.apply(client.Put(order("north", "urgent"), client.Fields{})).sync()

	tablet = tablet.as(configFor(site, "ben")).apply(client.Put(own, client.Fields{}))
	must(t, tablet.Sync(t.Context()))
	tablet.want(own, "synced  {}")
	tablet.want(order("north", "urgent"), "synced  {}")
	tablet.want(seventeen, `pending p {"n":11,"status":"open"}`)
	if s := tablet.status(); s.User != "ben" || s.Unsaved != 1 || s.Waiting["ana"] != 1 { // his sync has fetched the lost receipt
		t.Errorf("%+v", s)
	}
	if err := tablet.apply(client.Add(seventeen, client.Fields{"n": 100})).Sync(t.Context()); !errors.Is(err, client.ErrEditsWait) {
		t.Errorf("an edit behind another user's: %v", err)
	}
	office.sync().want(seventeen, `synced p {"n":1,"status":"open"}`)

	for _, user := range []string{"ana", "ben"} {
		tablet = tablet.as(configFor(site, user))
		must(t, tablet.Sync(t.Context()))
	}
	tablet.sync().want(seventeen, `synced p {"n":111,"status":"open"}`)
	tablet.wantProblems()
}

func TestUsersOfOneDeviceTakeTurnsWhileLive(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	config, user := configFor(site, "unused"), new(signedIn)
	config.Token = user.token
	signIn := func(name string) {
		token, err := site.IssueToken(auth.Claims{Device: "truck 7", User: name, Read: []string{auth.Everything}, Write: []string{auth.Everything}})
		must(t, err)
		user.Store(token)
	}
	signIn("ana")
	a := newApp(t, config, north).apply(client.Put(seventeen, client.Fields{}))
	defer a.live()() //nolint:errcheck // it ends with its context
	for i, name := range []string{"ana", "ben", "ana", "ben"} {
		signIn(name)
		a.apply(client.Append(seventeen, client.Fields{"log": i}))
		site.Eventually("the edit is saved", func() bool { return a.status().Unsaved == 0 })
	}
	site.Eventually("all have arrived", func() bool { return a.sees(seventeen) == `synced  {"log":[0,1,2,3]}` })
	a.wantProblems()
}

func TestTokenOfAnotherUserThanTheAppNamesIsAnError(t *testing.T) {
	t.Parallel()
	config := configFor(devicetest.NewSite(t, 1), "ana")
	config.User = "Ana Smith"
	if err := newApp(t, config).apply(client.Put(seventeen, client.Fields{})).Sync(t.Context()); !errors.Is(err, client.ErrEditsWait) {
		t.Errorf("%v", err)
	}
}

func TestApplyDoesNotWaitForASlowToken(t *testing.T) {
	t.Parallel()
	never, asked := make(chan struct{}), new(atomic.Int64)
	defer close(never)
	a := newApp(t, client.Config{Token: func(context.Context, bool) (string, error) {
		asked.Add(1)
		<-never
		return "", errNoSignal
	}})
	for i := range 3 {
		a.apply(client.Put(order("north", i), client.Fields{}))
	}
	if asked.Load() > 1 {
		t.Errorf("it asked %d times", asked.Load())
	}
}

func TestAnEditBelongsToTheUserThatASlowTokenNames(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	config, user, slow := configFor(site, "unused"), new(signedIn), new(sync.RWMutex)
	config.Token = func(ctx context.Context, expired bool) (string, error) {
		slow.RLock()
		defer slow.RUnlock()
		return user.token(ctx, expired)
	}
	user.Store(site.Token("ana"))
	a := newApp(t, config, north).apply(client.Put(seventeen, client.Fields{})).sync()

	user.Store(site.Token("ben"))
	slow.Lock()
	a.apply(client.Patch(seventeen, client.Fields{"by": "ben"}))
	_, err := a.Attach(seventeen, "photo", "", strings.NewReader("ben's photo"))
	must(t, err)
	slow.Unlock()
	site.Eventually("the answer has come", func() bool { return a.status().User == "ben" })

	user.Store(site.Token("ana"))
	must(t, a.Sync(t.Context()))
	if s := a.status(); s.Waiting["ben"] != 2 || s.UnsentFiles != 1 {
		t.Errorf("after the previous user's sync: %+v", s)
	}
	user.Store(site.Token("ben"))
	a.sync()
	if feed := site.Office("/v1/feed?cursor=oldest"); strings.Count(feed, `"author":"ben"`) != 2 || strings.Count(feed, `"author":"ana"`) != 1 {
		t.Errorf("the feed has %s", feed)
	}
}

func TestLiveTakesTheAppsNewerToken(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	site.Write("east", devicetest.Noise("order", "1", "", 1))
	config, user := configFor(site, "unused"), new(signedIn)
	config.Token, config.LiveSilence = user.token, 1 // the least
	user.Store(site.Token("ana", "north/*"))
	a := newApp(t, config, north, east)
	defer a.live()() //nolint:errcheck // it ends with its context
	site.Eventually("it is live", func() bool { return a.status().Activity == client.UpToDate })

	user.Store(site.Token("ana", "north/*", "south/*"))
	a.apply(client.Put(inTheSouth, client.Fields{}))
	site.Eventually("the edit is answered", func() bool { return a.status().Unsaved == 0 })
	a.wantProblems()

	user.Store(site.Token("ana"))
	site.Eventually("the need that was refused is ready", func() bool { return a.Ready(east) })
}

func TestAnEditWhoseAuthorCannotBeKnownIsAProblem(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	failing := func(context.Context, bool) (string, error) { return "", errNoSignal }
	hanging := func(ctx context.Context, _ bool) (string, error) { <-ctx.Done(); return "", ctx.Err() }
	for name, c := range map[string]struct {
		before []string // the store's users so far
		token  func(context.Context, bool) (string, error)
		next   string
		saved  bool
	}{
		"the callback fails, and a second user syncs":    {[]string{"ana"}, failing, "ben", false},
		"the callback fails on a shared store":           {[]string{"ben", "ana"}, failing, "ana", false},
		"the app closes first, and a second user syncs":  {[]string{"ana"}, hanging, "ben", false},
		"the callback fails, and its only user syncs":    {[]string{"ana"}, failing, "ana", false},
		"the app closes first, and its only user syncs":  {[]string{"ana"}, hanging, "ana", false},
		"the callback fails before anyone has signed in": {nil, failing, "ben", true},
	} {
		a := newApp(t, client.Config{}, north)
		for _, user := range c.before {
			a = a.as(configFor(site, user)).sync()
		}
		a = a.as(client.Config{Token: c.token}).apply(client.Put(order("north", name), client.Fields{"n": 1})).as(configFor(site, c.next))
		must(t, a.Sync(t.Context()))
		problems := a.problems()
		if c.saved != strings.HasPrefix(a.sees(order("north", name)), "synced") || c.saved != (len(problems) == 0) {
			t.Fatalf("%s: the record is %s, with problems %+v", name, a.sees(order("north", name)), problems)
		}
		if !c.saved {
			p := a.wantProblems(`parked author_unknown {"n":1} null`)[0]
			must(t, a.Resolve(p.ID, p.Edit))
			a.sync().want(order("north", name), `synced  {"n":1}`)
		}
	}
}

func TestLiveListsAnEditOnceTheTokenCallbackWorksAgain(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	config, failing := configFor(site, "ana"), new(atomic.Bool)
	working := config.Token
	config.Token = func(ctx context.Context, expired bool) (string, error) {
		if failing.Load() {
			return "", errNoSignal
		}
		return working(ctx, expired)
	}
	a := newApp(t, config, north)
	defer a.live()() //nolint:errcheck // it ends with its context
	site.Eventually("it is live", func() bool { return a.Ready(north) })
	failing.Store(true)
	a.apply(client.Put(seventeen, client.Fields{}))
	failing.Store(false)
	site.Eventually("the edit is a problem", func() bool { return a.status().Problems == 1 })
	p := a.wantProblems("parked author_unknown {} null")[0]
	must(t, a.Resolve(p.ID, p.Edit))
	site.Eventually("it is saved", func() bool { return a.sees(seventeen) == "synced  {}" })
}

func TestAnEditDuringTheSecondQuestionIsNotTheLastUsers(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	asked, answers := make(chan struct{}, 10), make(chan string)
	a := newApp(t, configFor(site, "ben"), north).sync().as(configFor(site, "ana")).sync()
	a = a.as(client.Config{Token: func(ctx context.Context, _ bool) (string, error) {
		asked <- struct{}{}
		select {
		case token := <-answers:
			return token, nil
		case <-ctx.Done():
			return "", ctx.Err()
		}
	}})
	a.notes(0, 2, 1)
	<-asked
	answers <- site.Token("ana")
	<-asked
	a.notes(2, 3, 1) // Ben's
	answers <- site.Token("ana")
	go func() {
		for ben := site.Token("ben"); t.Context().Err() == nil; {
			select {
			case answers <- ben:
			case <-asked:
			case <-t.Context().Done():
			}
		}
	}()
	site.Eventually("the edits are problems", func() bool { return len(a.problems()) == 3 })
}
