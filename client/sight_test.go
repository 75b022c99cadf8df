package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/lab/bubble"
	"github.com/grouplog/grouplog/internal/lab/localprovider"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
	"github.com/grouplog/grouplog/proto/pb"
)

var (
	payroll = client.Need{Region: "north", Type: "payroll"}
	wage    = client.Ref{Region: "north", Type: "payroll", ID: "1"}
)

func siteWithPayroll(t *testing.T) *devicetest.Site {
	site := siteWithHours(t)
	site.Write("north", devicetest.Edit(pb.Edit_PUT, "payroll", "1", "", "text", `"private"`))
	return site
}

// wantPayroll tries each kind of read. Everybody may read the order.
func (a *app) wantPayroll(shown bool) *app {
	a.t.Helper()
	found, err := a.Search(a.t.Context(), client.Search{Text: "private"})
	must(a.t, err)
	got := []bool{
		len(found) == 1, a.sees(wage) != "none", a.Ready(payroll), a.status().Needs[0].Ready, a.count("SELECT count(*) FROM records") == 2,
		a.count("SELECT count(*) FROM records a JOIN records b ON field(b.fields, 'text') = 'private' WHERE a.id = '17'") == 1,
	}
	if slices.Contains(got, !shown) || a.sees(seventeen) == "none" {
		a.t.Fatalf("whether reads show the payroll: %v, not %v. The order is %s", got, shown, a.sees(seventeen))
	}
	return a
}

func payrollApp(t *testing.T, config client.Config) *app {
	a := newApp(t, config, payroll, north).sync()
	must(t, errors.Join(a.IndexText("payroll", "text"), a.Index("text")))
	return a.wantPayroll(true)
}

func TestReadsShowOnlyWhatTheSignedInUsersTokenCovers(t *testing.T) {
	t.Parallel()
	site, provider := siteWithPayroll(t), localprovider.Start(t)
	trust := func(roles ...auth.Role) {
		config := auth.ProviderConfig{Issuer: provider.URL, Audience: localprovider.Audience, URL: provider.URL + "/keys", CA: provider.CA, Mapping: auth.Mapping{Roles: roles}}
		must(t, site.Admin().Call(site.Ctx, http.MethodPost, "/admin/v1/provider", config, nil))
	}
	trust(auth.Role{Name: "clerk", Read: []string{"*/*"}}, auth.Role{Name: "crew-{}", Read: []string{"{}/order"}})
	clerk, crew := provider.Token(jwt.MapClaims{"sub": "ana", "roles": "clerk"}), provider.Token(jwt.MapClaims{"sub": "ben", "groups": "crew-north"})
	config, user := configFor(site, "unused"), new(signedIn)
	config.Token = user.token
	var a *app
	for _, c := range []struct{ ana, ben string }{{site.Token("ana"), site.Token("ben", "north/order")}, {site.Token("ana"), crew}, {clerk, crew}} {
		user.Store(c.ana)
		a = payrollApp(t, config)
		changes := a.Watch(t.Context())
		user.Store(c.ben)
		a.SetUser("ben")
		a.wantPayroll(false)
		if tables := <-changes; !slices.Contains(tables, client.Table{Region: "north", Type: "payroll"}) {
			t.Errorf("the watch names %v", tables)
		}
		a = a.as(client.Config{User: "ana"}).wantPayroll(true).as(client.Config{User: "ben"}).wantPayroll(false).as(client.Config{})
		a.want(wage, "none")
		a = a.as(config)
		for _, token := range []string{c.ana, c.ben} { // the app names nobody
			user.Store(token)
			site.Eventually("reads follow the token", func() bool { return a.Ready(payroll) == (token == c.ana) })
			a.wantPayroll(token == c.ana)
		}
	}
	trust(auth.Role{Name: "crew-{}", Read: []string{"{}/*"}})
	a.sync().wantPayroll(true)
}

func TestAnotherUsersWorkOutsideTheScopesIsHiddenAndKept(t *testing.T) {
	t.Parallel()
	site := siteWithPayroll(t)
	bonus := client.Ref{Region: "north", Type: "payroll", ID: "2"}
	a := payrollApp(t, configFor(site, "ana")).apply(client.Patch(wage, client.Fields{"text": "hers"}))
	site.Write("north", devicetest.Edit(pb.Edit_PATCH, "payroll", "1", "", "text", `"rival"`))
	a.sync().apply(client.Put(bonus, client.Fields{"n": 1}))
	state := func() string {
		calls, err := a.Unsaved()
		must(t, err)
		return fmt.Sprint(a.sees(bonus), "; ", len(calls), len(a.problems()), a.status().Problems, a.count("SELECT count(*) FROM records WHERE state = 'pending'"))
	}
	ben := configFor(site, "ben", "north/order")
	ben.User = "ben"
	a = a.as(ben)
	for range 2 {
		if got := state(); got != "none; 0 0 0 0" {
			t.Errorf("ben reads %s", got)
		}
		if err := a.Sync(t.Context()); client.Code(err) != "forbidden" {
			t.Fatal(err)
		}
	}
	a = a.as(client.Config{User: "ana"})
	if got := state(); got != `pending  {"n":1}; 1 1 1 1` {
		t.Errorf("ana reads %s", got)
	}
}

func TestAnEditHasNotSeenARecordOutsideItsAuthorsScopes(t *testing.T) {
	t.Parallel()
	site := siteWithPayroll(t)
	token, err := site.IssueToken(auth.Claims{Device: "ben", Read: []string{"north/order"}, Write: []string{auth.Everything}})
	must(t, err)
	ben, own := configFor(site, "unused"), client.Ref{Region: "north", Type: "payroll", ID: "his"}
	ben.User, ben.Token = "ben", client.FixedToken(token)
	a := payrollApp(t, configFor(site, "ana")).as(ben)
	for _, edit := range []client.Edit{client.Move(wage, "south"), client.Patch(wage, client.Fields{"n": 1}).If(client.Fields{"text": "private"})} {
		if err := a.Apply(edit); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("a %s gave %v", edit.Op, err)
		}
	}
	a.apply(client.Put(wage, client.Fields{"n": 1})).want(wage, "none")
	a.apply(client.Put(own, client.Fields{"n": 1})).apply(client.Add(own, client.Fields{"n": 1})).want(own, `pending  {"n":2}`)
	if err := a.Sync(t.Context()); client.Code(err) != "forbidden" {
		t.Fatal(err)
	}
	a.as(configFor(site, "ana")).sync().want(wage, `synced  {"n":1,"text":"private"}`)
}

func TestReadsGoOnIfTheTokenCallbackHangsOrReads(t *testing.T) {
	t.Parallel()
	var a *app
	a = newApp(t, client.Config{Token: func(ctx context.Context, _ bool) (string, error) {
		_, err := a.Get(ctx, seventeen)
		<-ctx.Done()
		return "", err
	}})
	for range 1000 { // which would take minutes if each waited
		a.want(seventeen, "none")
	}
}

func TestAUserWhoHasNeverHadATokenReadsOnlyHisOwnWork(t *testing.T) {
	t.Parallel()
	site := siteWithPayroll(t)
	failing := func(context.Context, bool) (string, error) { return "", errors.New("offline") }
	a := payrollApp(t, configFor(site, "ana")).as(client.Config{User: "ana", Token: failing}).wantPayroll(true)
	anasToken, his := configFor(site, "ana"), order("north", "his")
	anasToken.User = "ben"
	a = a.as(anasToken).apply(client.Put(his, client.Fields{"n": 1}))
	if err := a.Sync(t.Context()); !errors.Is(err, client.ErrEditsWait) {
		t.Fatal(err)
	}
	for _, config := range []client.Config{anasToken, {User: "ben"}, {User: "ben", Token: failing}} {
		a = a.as(config)
		a.want(wage, "none")
		a.want(seventeen, "none")
		a.want(his, `pending  {"n":1}`)
	}
	a = a.as(client.Config{})
	if n := a.count("SELECT count(*) FROM records"); n > 0 {
		t.Errorf("a reader without a name sees %d records", n)
	}
	a.as(client.Config{User: "ana", Token: failing}).want(wage, `synced  {"text":"private"}`)
}

func TestAReadWaitsForTheSlowTokenOfAnAppThatNamesNobody(t *testing.T) {
	t.Parallel()
	site := siteWithPayroll(t)
	a, ben := payrollApp(t, configFor(site, "ana")), site.Token("ben", "north/order")
	must(t, a.Close())
	bubble.Test(t, func(t *testing.T) {
		reopen(t, a.path, client.Config{Token: func(context.Context, bool) (string, error) {
			time.Sleep(time.Second)
			return ben, nil
		}}).wantPayroll(false)
	})
}

func TestATokenThatLeavesItsGroupsOutKeepsItsUsersLastScopes(t *testing.T) {
	t.Parallel()
	site, provider := siteWithPayroll(t), localprovider.Start(t)
	roles := auth.Mapping{Roles: []auth.Role{{Name: "clerks", Read: []string{"*/*"}}}}
	trusted := auth.ProviderConfig{Issuer: provider.URL, Audience: localprovider.Audience, URL: provider.URL + "/keys", CA: provider.CA, Mapping: roles}
	must(t, site.Admin().Call(site.Ctx, http.MethodPost, "/admin/v1/provider", trusted, nil))
	with := func(claims jwt.MapClaims) client.Config {
		config := configFor(site, "unused")
		config.Token = client.FixedToken(provider.Token(claims))
		return config
	}
	a := payrollApp(t, configFor(site, "ben")).as(with(jwt.MapClaims{"sub": "ana", "groups": "clerks"})).sync()
	a = a.as(with(jwt.MapClaims{"sub": "ana", "hasgroups": true})).wantPayroll(true).as(client.Config{User: "ana"}).wantPayroll(true)
	a = a.as(with(jwt.MapClaims{"sub": "cy", "hasgroups": true}))
	a.want(wage, "none") // he has had no scopes
	must(t, a.Close())
	store, err := sqlstore.Open(a.path)
	must(t, err)
	reading, err := store.ReadAs("cy", "")
	if must(t, errors.Join(err, store.Close())); reading.Known {
		t.Error("he is one of those whose scopes are known")
	}
}

func TestNoQueryPassesByTheUsersSight(t *testing.T) {
	t.Parallel()
	site := siteWithPayroll(t)
	a := payrollApp(t, configFor(site, "ana")).as(configFor(site, "ben", "north/order"))
	for _, query := range []string{
		"SELECT id FROM main.records", "SELECT count(*) FROM main.records", "SELECT count(*) FROM Stored", "SELECT count(*) FROM main.stored",
		"WITH records AS (SELECT * FROM main.records) SELECT fields FROM records", "WITH records AS (SELECT body FROM stored) SELECT * FROM records",
		"WITH unsynced AS (SELECT body FROM stored) SELECT * FROM unsynced, records r WHERE r.state = 'pending'",
		"SELECT count(*) FROM stored JOIN (SELECT 'north' AS region) USING (region)", "SELECT count(*) FROM (SELECT '1' AS id) NATURAL JOIN 'STORED'; ",
		"SELECT count(*) FROM [Main]./**/'stored' JOIN (SELECT 'north' AS region) USING (region)", "SELECT count(*) FROM edits -- of all users",
		"SELECT (WITH stored AS (SELECT 1) SELECT count(*) FROM stored), count(*) FROM stored",
	} {
		rows, err := a.Query(t.Context(), query)
		if err == nil {
			t.Errorf("%s is not refused (%v)", query, errors.Join(rows.Err(), rows.Close()))
		}
	}
	for _, query := range []string{
		"WITH problems AS (SELECT DISTINCT type FROM records) SELECT count(*) FROM problems", "SELECT count(*) FROM records, json_each('[1]')",
		"WITH stored AS (SELECT DISTINCT type FROM records) SELECT count(*) FROM stored", `WITH "Stored"(n) AS MATERIALIZED (SELECT 1) SELECT count(*) FROM stored`,
		"WITH records AS (SELECT * FROM temp.records) SELECT count(*) FROM records", "SELECT 1 + count(*) FROM records WHERE state = 'pending'",
		"SELECT count(main.id) AS stored FROM records main WHERE 'edits' != '' ORDER BY stored;", "SELECT count(*) AS late FROM records /* open",
	} {
		if n := a.count(query); n != 1 {
			t.Errorf("%s gives %d", query, n)
		}
	}
}

func TestASignInAfterASignOutWakesWatches(t *testing.T) {
	t.Parallel()
	a := payrollApp(t, configFor(siteWithPayroll(t), "ana")).as(client.Config{}).wantPayroll(true)
	changes := a.Watch(t.Context())
	a.SetUser("ana")
	if len(changes) > 0 {
		t.Errorf("her own sign-in names %v", <-changes)
	}
	a.SetUser("")
	a.wantPayroll(true)
	<-changes
	a.SetUser("ben")
	if len(changes) == 0 {
		t.Error("his sign-in wakes no watch")
	}
}

func TestASlowFailureOfTheCallbackDoesNotKeepTheLastUsersSight(t *testing.T) {
	t.Parallel()
	site := siteWithPayroll(t)
	a, ben := payrollApp(t, configFor(site, "ana")), site.Token("ben", "north/order")
	must(t, a.Close())
	bubble.Test(t, func(t *testing.T) {
		var signedIn atomic.Bool
		a := reopen(t, a.path, client.Config{Token: func(context.Context, bool) (string, error) {
			if signedIn.Load() {
				return ben, nil
			}
			time.Sleep(1500 * time.Millisecond)
			return "", errors.New("offline")
		}})
		a.Ready(payroll)
		began := time.Now()
		for range 100 {
			a.Ready(payroll)
		}
		if took := time.Since(began); took > 100*time.Millisecond {
			t.Errorf("the reads took %v", took)
		}
		time.Sleep(2 * time.Second)
		signedIn.Store(true)
		a.wantPayroll(false)
	})
}

func TestOnASharedStoreAnEditThatNamesNobodyIsParked(t *testing.T) {
	t.Parallel()
	site := siteWithPayroll(t)
	ana, ben := offline(configFor(site, "ana")), offline(configFor(site, "ben", "north/order"))
	a := payrollApp(t, configFor(site, "ana")).as(ben).wantPayroll(false).as(client.Config{})
	if err := a.Apply(addHours(1)); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("an add to a record that it cannot read gave %v", err)
	}
	note := order("north", "note")
	a.apply(client.Put(note, client.Fields{"n": 1})).want(note, `pending  {"n":1}`)
	a.as(ana).apply(addHours(2)).wantPayroll(true).wantProblems(`parked author_unknown {"n":1} null`)
}

func TestAQueryMayNameTheViewInCapitals(t *testing.T) {
	t.Parallel()
	site := siteWithPayroll(t)
	const query = "SELECT count(*) FROM RECORDS WHERE type = 'order'"
	a := payrollApp(t, configFor(site, "ana"))
	if alone, shared := a.count(query), a.as(configFor(site, "ben", "north/order")).count(query); alone != 1 || shared != 1 {
		t.Errorf("it counts %d, and on a shared store %d", alone, shared)
	}
}
