package client_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/lab/bubble"
)

func TestOnAStoreThatHasHadTwoUsersAnUnnamedReaderSeesNobodysTables(t *testing.T) {
	t.Parallel()
	site := siteWithPayroll(t)
	ana, ben := configFor(site, "ana"), configFor(site, "ben", "north/order")
	// Ben only reads, and Ana is the last to do so.
	a := payrollApp(t, ana).apply(addHours(1)).as(ben).wantPayroll(false).as(ana).wantPayroll(true)
	must(t, a.Close())
	for name, late := range map[string]func(context.Context, bool) (string, error){
		"fails": func(context.Context, bool) (string, error) { return "", errors.New("offline") },
		"is slow": func(ctx context.Context, _ bool) (string, error) {
			time.Sleep(time.Minute)
			return ben.Token(ctx, false)
		},
	} {
		for _, restarted := range []bool{true, false} {
			bubble.Test(t, func(t *testing.T) {
				var signedOut atomic.Bool
				signedOut.Store(restarted)
				a := reopen(t, a.path, client.Config{Token: func(ctx context.Context, expired bool) (string, error) {
					if signedOut.Load() {
						return late(ctx, expired)
					}
					return ana.Token(ctx, expired)
				}})
				if !restarted {
					a.wantPayroll(true)
					signedOut.Store(true)
				}
				calls, err := a.Unsaved()
				if must(t, err); len(calls) > 0 || a.count("SELECT count(*) FROM records") > 0 || a.Ready(north) {
					t.Errorf("while the callback %s, a reader sees %d calls and %s (restarted: %v)", name, len(calls), a.sees(wage), restarted)
				}
				time.Sleep(2 * time.Minute)
				changes := a.Watch(t.Context())
				a.SetUser("ana")
				if name == "fails" && !slices.Contains(<-changes, client.Table{Region: "north", Type: "payroll"}) {
					t.Error("her sign-in wakes no watch of the payroll")
				}
				signedOut.Store(false)
				a.wantPayroll(true)
			})
		}
	}
}

func TestAStoresOnlyUserReadsWithoutANameOrAToken(t *testing.T) {
	t.Parallel()
	failing := func(context.Context, bool) (string, error) { return "", errors.New("offline") }
	payrollApp(t, configFor(siteWithPayroll(t), "ana")).as(client.Config{Token: failing}).wantPayroll(true).as(client.Config{}).wantPayroll(true)
}
