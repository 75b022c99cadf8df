package client_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

// cloneOpen opens a copy of a store that stays open.
func (a *app) cloneOpen(config client.Config) *app {
	a.t.Helper()
	dir := filepath.Join(a.t.TempDir(), "clone")
	must(a.t, os.CopyFS(dir, os.DirFS(filepath.Dir(a.path))))
	return reopen(a.t, filepath.Join(dir, filepath.Base(a.path)), config)
}

func wantHours(t *testing.T, site *devicetest.Site, hours string) {
	t.Helper()
	newApp(t, configFor(site, "cy"), north).sync().want(seventeen, `synced p {"hours":`+hours+`}`)
}

// following is the configuration of an app that stays open across a restore, and talks to whichever site is current.
func following(site **devicetest.Site, name string) client.Config {
	config := configFor(*site, name)
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) { return (*site).Dial(ctx, address) }
	return config
}

func TestEditThatACopyHasSentAppliesOnceAfterARestore(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	restore, config := site.BackUp(), following(&site, "ana")
	original := newApp(t, config, north).sync().apply(addHours(5))
	copied := original.cloneOpen(config).sync()
	original.apply(addHours(100))

	site = restore()
	copied.sync().wantProblems()
	original.sync().wantProblems(`parked sequence_reused {"hours":5} null`, `parked sequence_reused {"hours":100} null`)
	wantHours(t, site, "15")
}

// A third copy has taken the chain, so the original sends its add under a new writer. That copy never returns.
func TestEditUnderANewWriterAppliesOnceAfterARestore(t *testing.T) {
	t.Parallel()
	for _, first := range []string{"original", "copy"} {
		t.Run(first, func(t *testing.T) {
			t.Parallel()
			site := siteWithHours(t)
			restore, config := site.BackUp(), following(&site, "ana")
			original := newApp(t, config, north).sync()
			original.clone(config).notes(1, 2, 1).sync()
			original = reopen(t, original.path, config).apply(addHours(5))
			copied := original.cloneOpen(config)
			original.sync().apply(addHours(100)).sync().wantProblems()

			site = restore()
			winner, loser := original, copied
			if first == "copy" {
				winner, loser = copied, original
			}
			winner.sync().wantProblems()
			loser.sync().wantProblems(`parked sequence_reused {"hours":5} null`)
			loser.apply(addHours(1000)).sync()
			wantHours(t, site, "1115")
		})
	}
}

func TestTwoCopiesOfAnOpenStoreParkNothingThatTheySendAlike(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	config := configFor(site, "ana")
	original := newApp(t, config, north).sync().apply(addHours(5))
	for range 2 {
		original.cloneOpen(config).sync().wantProblems()
	}
	wantHours(t, site, "15")
}

// The original learns that Ana's call has failed, and so Ben's is a problem there. The clone learns only that hers may have been sent.
func TestCloneParksACallThatDependsOnAParkedOne(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	ana, ben := configFor(site, "ana"), configFor(site, "ben")
	original := newApp(t, ana, north).sync().apply(addHours(1).If(client.Fields{"hours": 10})).as(ben).apply(addHours(5))
	spare := original.clone(ana)
	officeAdds(site, "100")
	original = reopen(t, original.path, ana).sync().notes(1, 2, 1).sync()
	original.wantProblems(`rejected precondition_failed {"hours":1} null`, `rejected aborted {"hours":5} null`)

	must(t, spare.Sync(t.Context()))
	spare = spare.as(ben).sync()
	wantHours(t, site, "110")
	spare.wantProblems(`parked below_mark {"hours":1} null`, `parked below_mark {"hours":5} null`)
}

func TestOriginalParksANewCallThatItsOpenCopyHasSeenFail(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	ana, user := configFor(site, "ana"), "ben"
	shared := ana
	shared.Token = func(context.Context, bool) (string, error) { return site.Token(user), nil }
	original := newApp(t, ana, north).sync().apply(addHours(1).If(client.Fields{"hours": 10})).as(shared).apply(addHours(5))
	officeAdds(site, "100")
	copied := original.cloneOpen(ana).sync().notes(1, 2, 1).sync()
	copied.wantProblems(`rejected precondition_failed {"hours":1} null`, `rejected aborted {"hours":5} null`)

	for _, user = range []string{"ana", "ben"} {
		must(t, original.Sync(t.Context()))
	}
	wantHours(t, site, "110")
	original.wantProblems(`parked below_mark {"hours":1} null`, `parked sequence_reused {"hours":5} null`)
}

// The link breaks between the answer that parks Ana's call and that to the store's claim. The app dismisses the problem, and Ben syncs first.
func TestACallThatDependsOnAParkedOneWaitsForTheClaim(t *testing.T) {
	t.Parallel()
	for _, open := range []bool{true, false} {
		site := siteWithHours(t)
		ana, user := configFor(site, "ana"), "ben"
		proxy, shared := site.NewProxy(), ana
		shared.Dial, shared.TLS = proxy.Dial, proxy.TLS()
		shared.Token = func(context.Context, bool) (string, error) { return site.Token(user), nil }
		original := newApp(t, ana, north).sync().apply(addHours(1).If(client.Fields{"hours": 10}))
		copied := original.clone(ana)
		original = reopen(t, original.path, shared).apply(addHours(5))
		if open {
			copied = original.cloneOpen(ana)
		}
		officeAdds(site, "100")
		copied.sync().notes(1, 2, 1).sync()

		ctx, cancel := context.WithCancel(t.Context())
		var requests atomic.Int32
		proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
			if requests.Add(1) > 1 {
				cancel()
				devicetest.Cut(w, nil)
			}
			_, _ = w.Write(forward())
		})
		user = "ana"
		if original.Sync(ctx) == nil {
			t.Fatal("the claim was answered")
		}
		must(t, original.Resolve(original.wantProblems(`parked below_mark {"hours":1} null`)[0].ID))
		cancel()
		proxy.Pass()
		for _, user = range []string{"ben", "ana", "ben"} {
			if err := original.Sync(t.Context()); !errors.Is(err, client.ErrEditsWait) {
				must(t, err)
			}
		}
		if open {
			wantHours(t, site, "110")
			original.wantProblems(`parked sequence_reused {"hours":5} null`)
		} else {
			wantHours(t, site, "115")
			original.wantProblems()
		}
	}
}
