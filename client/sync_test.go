package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// pair returns two tablets that hold order 17.
func pair(t *testing.T, needs ...client.Need) (site *devicetest.Site, ana, ben *app) {
	site = devicetest.NewSite(t, 1)
	ana = newApp(t, configFor(site, "ana"), needs...).apply(client.Put(seventeen, client.Fields{"status": "open"}).At("p")).sync()
	return site, ana, newApp(t, configFor(site, "ben"), needs...).sync()
}

func TestConflictsAndRejectionsReachTheApp(t *testing.T) {
	t.Parallel()
	_, ana, ben := pair(t, north)
	ana.apply(client.Patch(seventeen, client.Fields{"status": "done", "by": "ana"}), client.Add(seventeen, client.Fields{"hours": 1})).sync()
	ben.apply(client.Patch(seventeen, client.Fields{"status": "blocked"}))
	ben.apply(client.Add(seventeen, client.Fields{"hours": 2, "by": 1}))
	ben.apply(client.Add(seventeen, client.Fields{"hours": 2}))
	ben.apply(client.Patch(seventeen, client.Fields{"claimed": true}).If(client.Fields{"hours": 4})).sync()
	ben.want(seventeen, `problem p {"by":"ana","hours":3,"status":"blocked"}`)
	problems := ben.wantProblems(
		`conflict overwrote {"status":"blocked"} {"status":"done"}`,
		`rejected wrong_kind {"by":1,"hours":2} null`,
		`rejected precondition_failed {"claimed":true} null`,
	)
	if err := ben.Resolve(problems[2].ID, problems[2].Edit); client.Code(err) != "precondition_failed" {
		t.Errorf("resolving with an edit that cannot apply: %v", err)
	}
	must(t, errors.Join(ben.Resolve(problems[0].ID, client.Patch(seventeen, problems[0].Lost)), ben.Resolve(problems[1].ID), ben.Resolve(problems[2].ID)))
	if err := ben.Resolve(problems[0].ID); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("resolving twice: %v", err)
	}
	ben.sync().wantProblems()
	ana.sync().want(seventeen, `synced p {"by":"ana","hours":3,"status":"done"}`)

	ana.applyAsShown(client.Delete(seventeen)).sync()
	ben.apply(client.Patch(seventeen, client.Fields{"note": "late"})).sync().want(seventeen, "none")
	ben.wantProblems(`conflict deleted {"note":"late"} {"note":"late"}`)
}

func TestPolicyThatKeepsTheServersValue(t *testing.T) {
	t.Parallel()
	site, ana, ben := pair(t, north)
	must(t, site.Admin().Call(site.Ctx, http.MethodPost, office.PolicyPath, office.Rule{Type: "order", Field: "status", Winner: office.WinnerServer}, nil))
	ana.apply(client.Patch(seventeen, client.Fields{"status": "cancelled"})).sync()
	ben.apply(client.Patch(seventeen, client.Fields{"status": "done", "hours": 2})).sync()
	ben.want(seventeen, `problem p {"hours":2,"status":"cancelled"}`)
	ben.wantProblems(`conflict kept_server {"hours":2,"status":"done"} {"status":"done"}`)
}

func TestOneBadEditDoesNotBlockThreeWeeksOfOthers(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	_, ana, ben := pair(t, north)
	// Each edit is fine on ben's copy, and cannot apply to the server's.
	ana.apply(client.Patch(seventeen, client.Fields{"hours": "many", "scan": make([]byte, 3<<20)})).sync()
	for i := range 210 {
		ben.apply(client.Put(client.Ref{Region: "north", Type: "order", ID: fmt.Sprint("new", i)}, client.Fields{"photo": devicetest.Noise("", "", "", 60_000).Fields[0].Value}))
		switch i {
		case 50:
			ben.apply(client.Add(seventeen, client.Fields{"hours": 1}))
		case 150:
			ben.apply(client.Patch(seventeen, client.Fields{"photo": make([]byte, 3<<20)}))
		}
	}
	problems, err := ben.sync().Problems()
	if err != nil || len(problems) != 2 || problems[0].Code != "wrong_kind" || problems[1].Code != "too_large" || len(problems[1].Edit.Fields["photo"].([]byte)) != 3<<20 {
		t.Errorf("%d problems, %v", len(problems), err)
	}
	if got := ana.sync().count("SELECT count(*) FROM records"); got != 211 {
		t.Errorf("%d records arrived", got)
	}
}

func TestChangingNeeds(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	for i := range 40 {
		site.Write([]string{"north", "south"}[i%2], devicetest.Noise("order", fmt.Sprint(i), fmt.Sprint("p", i/10), 100))
	}
	site.Split(record.Table{Region: "north", Type: "order"}, "p1")
	some := client.Need{Region: "north", Type: "order", From: "p0", To: "p0"}
	a := newApp(t, configFor(site, "ana"), some)
	check := func(records int, ready bool, need client.Need) {
		t.Helper()
		if got := a.count("SELECT count(*) FROM records"); got != records || a.Ready(need) != ready {
			t.Errorf("%d records, not %d; ready is %v", got, records, a.Ready(need))
		}
	}
	check(0, false, some)
	a.sync()
	check(5, true, some)
	check(5, false, north)
	must(t, a.SetNeeds(north))
	check(10, false, north)
	a.sync()
	check(20, true, north)

	// Reassigned, with work still queued for the old region.
	zero := client.Ref{Region: "north", Type: "order", ID: "0"}
	a.apply(client.Patch(zero, client.Fields{"noise": client.Absent, "status": "done"}))
	must(t, a.SetNeeds(south))
	check(1, false, south)
	a.sync()
	check(20, true, south)
	must(t, a.SetNeeds(north))
	check(0, false, north)
	a.sync().want(zero, `synced p0 {"status":"done"}`)
}

func TestLostAccessPurgesAndKeepsPendingEdits(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north, south)
	site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "18", "", "gate code", `"for the north only"`))
	ana.apply(client.Put(inTheSouth, client.Fields{}), client.Put(order("north", 19), client.Fields{"own": "saved for the north only"})).sync().apply(client.Patch(seventeen, client.Fields{"status": "done"}))
	must(t, ana.Close())
	ana = reopen(t, ana.path, configFor(site, "ana", "south/*"))
	if err := ana.Sync(t.Context()); client.Code(err) != "forbidden" || !strings.Contains(err.Error(), "north/order") {
		t.Errorf("%v", err)
	}
	ana.want(seventeen, "none")
	if ana.filesHold("for the north only") {
		t.Error("the store still holds a purged record, or the tablet's own saved edit")
	}
	ana.want(inTheSouth, "synced  {}")
	ana.wantProblems(`rejected forbidden {"status":"done"} null`)
	if needs := ana.status().Needs; needs[0].Ready || client.Code(needs[0].Err) != "forbidden" || !needs[1].Ready || needs[1].Err != nil {
		t.Errorf("%+v", needs)
	}

	must(t, site.Admin().Revoke(site.Ctx, "ana"))
	ana.apply(client.Patch(inTheSouth, client.Fields{"kept": true}))
	if err := ana.Sync(t.Context()); client.Code(err) != "revoked" {
		t.Errorf("%v", err)
	}
	ana.want(inTheSouth, `pending  {"kept":true}`)
}

func TestExpiredTokenIsRefreshedOnce(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	expired, err := site.IssueToken(auth.Claims{Device: "ana", Lifetime: -21 * 24 * time.Hour})
	must(t, err)
	offline := errors.New("the identity provider is out of reach")
	var refresh func() (string, error)
	config, refreshes := configFor(site, "ana"), 0
	config.Token = func(_ context.Context, stale bool) (string, error) {
		if !stale {
			return expired, nil
		}
		refreshes++
		return refresh()
	}
	a := newApp(t, config, north).apply(client.Put(seventeen, client.Fields{}))

	refresh = func() (string, error) { return "", offline }
	if err := a.Sync(t.Context()); !errors.Is(err, offline) || refreshes != 1 {
		t.Errorf("%d refreshes, %v", refreshes, err)
	}
	refresh = func() (string, error) { return expired, nil }
	if err := a.Sync(t.Context()); client.Code(err) != "token_expired" || refreshes != 2 || a.status().Unsaved != 1 {
		t.Errorf("%d refreshes, %v", refreshes, err)
	}
	refresh = func() (string, error) { return site.Token("ana"), nil }
	a.sync().want(seventeen, "synced  {}")
	if refreshes != 3 {
		t.Errorf("%d refreshes", refreshes)
	}
}

func TestTokenThatExpiresMidSnapshot(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	site.Write("north", devicetest.Noise("order", "17", "", 300_000))
	const lifetime = 3 * time.Second
	config, refreshes := configFor(site, "ana"), 0
	var expiry time.Time
	config.Token = func(_ context.Context, stale bool) (string, error) {
		if stale {
			refreshes++
			return site.Token("ana"), nil
		}
		expiry = time.Now().Add(lifetime + time.Second)
		return site.IssueToken(auth.Claims{Device: "ana", Read: []string{auth.Everything}, Lifetime: lifetime})
	}
	link := new(devicetest.Link)
	link.Allow = func(string) (int, int, error) {
		if link.Dials.Load() == 0 {
			return 200_000, 0, nil
		} else if time.Now().Before(expiry) {
			return 0, 0, errors.New("no signal")
		}
		return 0, 0, nil
	}
	config.Dial = link.Dial
	if s := newApp(t, config, north).sync().status(); refreshes != 1 || s.Downloaded > 301_000 || !s.Needs[0].Ready {
		t.Errorf("%d refreshes, %+v", refreshes, s)
	}
}

func TestProgressAndPriorities(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	notes := client.Need{Region: "north", Type: "note"}
	site.Write("north", devicetest.Noise("note", "1", "", 200_000), devicetest.Noise("order", "1", "", 200_000))
	var a *app
	var last client.Progress
	var readiness []string
	config := configFor(site, "ana")
	config.Progress = func(p client.Progress) {
		if p.Downloaded < last.Downloaded || p.Downloaded > p.DownloadTotal || p.Uploaded > p.UploadTotal {
			t.Errorf("%+v after %+v", p, last)
		}
		last, readiness = p, append(readiness, fmt.Sprint(a.Ready(north), a.Ready(notes)))
	}
	a = newApp(t, config, north, notes)
	a.apply(client.Put(seventeen, client.Fields{})).sync()
	if got := fmt.Sprint(slices.Compact(readiness)); got != "[false false true false true true]" {
		t.Errorf("readiness went %s", got)
	}
	if last.Activity != client.Idle || last.Downloaded < 400_000 || last.Downloaded != last.DownloadTotal || last.Uploaded == 0 || last.Uploaded != last.UploadTotal {
		t.Errorf("%+v", last)
	}
}

func TestStatusNamesTheWaitAndCloseEndsIt(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	config, noSignal := configFor(site, "ana"), errors.New("no signal")
	config.Dial = func(context.Context, string) (net.Conn, error) { return nil, noSignal }
	a, ended := newApp(t, config, north), make(chan error)
	go func() { ended <- a.Sync(t.Context()) }()
	site.Eventually("the status names the wait", func() bool {
		s := a.status()
		return s.Activity == client.WaitingForLink && errors.Is(s.Err, noSignal) && !s.RetryAt.IsZero()
	})
	must(t, a.Close())
	if err := <-ended; !errors.Is(err, client.ErrClosed) {
		t.Errorf("%v", err)
	}

	config.Patience = 200 * time.Millisecond
	if err := newApp(t, config, north).Sync(t.Context()); !errors.Is(err, noSignal) {
		t.Errorf("%v", err)
	}
	config.Dial, config.TLS, config.Patience = nil, new(tls.Config), 2*time.Second
	if _, ok := errors.AsType[*tls.CertificateVerificationError](newApp(t, config, north).Sync(site.Ctx)); !ok {
		t.Error("a cluster with an unknown authority was not refused by name")
	}
}

func TestLive(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 3)
	ana, ben := newApp(t, configFor(site, "ana"), north), newApp(t, configFor(site, "ben"), north)
	anaEnded, benEnded := make(chan error, 1), make(chan error, 1)
	ctx, stop := context.WithCancel(site.Ctx)
	defer stop()
	go func() { anaEnded <- ana.Live(ctx) }()
	go func() { benEnded <- ben.Live(ctx) }()
	converge := func(ref client.Ref, want string, apps ...*app) {
		t.Helper()
		for _, a := range apps {
			site.Eventually(want, func() bool { return a.sees(ref) == want && a.status().Activity == client.UpToDate })
		}
	}
	ana.apply(client.Put(seventeen, client.Fields{"n": 0}).At("p"))
	converge(seventeen, `synced p {"n":0}`, ana, ben)

	requests, changes := ben.status().Requests, ben.Watch(ctx)
	site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "18", "z"))
	<-changes
	site.Split(record.Table{Region: "north", Type: "order"}, "p")
	site.Write("north", devicetest.Edit(pb.Edit_PATCH, "order", "17", "zz"))
	converge(seventeen, `synced zz {"n":0}`, ben)
	if ben.status().Requests != requests {
		t.Errorf("changes took new requests: %+v", ben.status())
	}
	converge(seventeen, `synced zz {"n":0}`, ana) // until both groups have arrived, it may be in neither

	for i := range 20 {
		if i == 10 {
			must(t, site.Kill(slices.Index(site.Addrs(), ben.status().Server)))
		}
		ana.apply(client.Add(seventeen, client.Fields{"n": 1}))
		ben.apply(client.Add(seventeen, client.Fields{"n": 100}))
	}
	converge(seventeen, `synced zz {"n":2020}`, ana, ben)
	ana.apply(client.Add(seventeen, client.Fields{"n": 0})).sync()
	must(t, ben.SetNeeds(south))
	must(t, ana.Move(seventeen, "south", "q"))
	converge(inTheSouth, `synced q {"n":2020}`, ben)
	converge(seventeen, "none", ana, ben)

	must(t, site.Admin().Revoke(site.Ctx, "ben"))
	if err := <-benEnded; client.Code(err) != "revoked" {
		t.Errorf("%v", err)
	}
	stop()
	if !errors.Is(<-anaEnded, context.Canceled) || ana.status().Repairs+ben.status().Repairs > 0 {
		t.Errorf("%+v, %+v", ana.status(), ben.status())
	}
}
