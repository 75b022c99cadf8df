package client_test

import (
	"errors"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

const failedAdd = `rejected precondition_failed {"hours":5} null`

func officeSetsHours(site *devicetest.Site, hours string) {
	site.Write("north", devicetest.Edit(pb.Edit_PATCH, "order", "17", "", "hours", hours))
}

// failedBeforeRestore returns a restored site with 10 hours, and a tablet on which an add of Ben's has failed since the backup.
func failedBeforeRestore(t *testing.T) (*devicetest.Site, *app) {
	site := siteWithHours(t)
	restore := site.BackUp()
	tablet := newApp(t, configFor(site, "ben"), north, south).sync().apply(addHours(5).If(client.Fields{"hours": 10}))
	officeSetsHours(site, "11")
	tablet.sync()
	return restore(), tablet
}

func (a *app) retryAdd() *app {
	a.t.Helper()
	must(a.t, a.Resolve(a.wantProblems(failedAdd)[0].ID, addHours(5)))
	return a
}

func TestRetryOfAnAddThatNeverAppliedCountsOnTopOfANewTotal(t *testing.T) {
	t.Parallel()
	for name, restores := range map[string]int{"one restore": 1, "two": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site, tablet := failedBeforeRestore(t)
			for range restores - 1 {
				restore := site.BackUp()
				tablet, site = tablet.returnsTo(site, "ben"), restore()
			}
			tablet = tablet.returnsTo(site, "ben").retryAdd()
			officeSetsHours(site, "12")
			tablet.sync().wantProblems()
			wantHours(t, site, "17")
		})
	}
}

func TestRetryThatACopyHadSavedIsHeldAgainstANewTotal(t *testing.T) {
	t.Parallel()
	site, original, clone, restore := twins(t, addHours(5).If(client.Fields{"hours": 10}))
	officeSetsHours(site, "11")
	clone.sync()
	site = restore()
	clone = clone.returnsTo(site, "ben").retryAdd()
	restore = site.BackUp()
	original.returnsTo(site, "ana")
	clone = clone.returnsTo(site, "ana")
	wantHours(t, site, "15")

	site = restore()
	officeSetsHours(site, "15")
	clone.returnsTo(site, "ana").returnsTo(site, "ben")
	wantHours(t, site, "15")
}

func TestRetryOfAnotherUsersAddCanBeWithdrawnAfterARestore(t *testing.T) {
	t.Parallel()
	site, tablet := failedBeforeRestore(t)
	tablet = tablet.returnsTo(site, "ana").retryAdd().apply(addHours(1))
	calls, err := tablet.Unsaved()
	must(t, err)
	if len(calls) != 2 || calls[0].Sent {
		t.Fatalf("the unsaved calls are %+v", calls)
	}
	must(t, tablet.Withdraw(calls[0].ID))
	tablet.sync().want(seventeen, `synced p {"hours":11}`)

	tablet.as(only(site, "ben")).sync().wantProblems()
	wantHours(t, site, "11")
}

// The restore has also lost Ben's other calls: one before the failed one, one in its upload, and one after it.
func TestRetryOfAnotherUsersAddDoesNotWaitForThatUserAfterARestore(t *testing.T) {
	t.Parallel()
	site, log := siteWithHours(t), order("north", "log")
	tablet := newApp(t, configFor(site, "ben"), north).apply(client.Put(log, client.Fields{})).sync()
	early := site.BackUp()
	tablet.apply(step(log, "a")).sync().apply(addHours(5).If(client.Fields{"hours": 10})).apply(step(log, "b"))
	officeSetsHours(site, "11")
	tablet.sync().apply(step(log, "c")).sync()
	late := site.BackUp()

	site = early()
	tablet = tablet.returnsTo(site, "ana").retryAdd().apply(addHours(1))
	must(t, tablet.Sync(t.Context()))
	wantHours(t, site, "16")
	tablet.want(log, `pending  {"steps":["a","b","c"]}`)
	for _, want := range []struct {
		restore func() *devicetest.Site
		hours   string
	}{{func() *devicetest.Site { return site }, "16"}, {late, "17"}, {early, "16"}} {
		site = want.restore()
		tablet = tablet.returnsTo(site, "ben").returnsTo(site, "ana").returnsTo(site, "ben").sync()
		tablet.wantProblems()
		tablet.want(log, `synced  {"steps":["a","b","c"]}`)
		wantHours(t, site, want.hours)
	}
}

func TestRetryThatHasBeenSentCannotBeWithdrawnAfterARestore(t *testing.T) {
	t.Parallel()
	site, tablet := failedBeforeRestore(t)
	restore := site.BackUp()
	tablet = tablet.returnsTo(site, "ben").as(only(site, "ana")).retryAdd().sync().returnsTo(restore(), "cy")
	calls, err := tablet.Unsaved()
	must(t, err)
	tablet = tablet.as(only(site, "ana")).apply(client.Put(order("north", "by ana"), client.Fields{}))
	if len(calls) != 1 || !errors.Is(tablet.Withdraw(calls[0].ID), client.ErrSent) {
		t.Fatalf("withdrew one of %+v", calls)
	}
	// Nor does it vanish while its author is absent.
	tablet = tablet.as(only(site, "cy")).apply(client.Put(order("north", "by cy"), client.Fields{}))
	must(t, tablet.Withdraw(calls[0].ID))
	tablet.wantProblems(`rejected lost_by_restore {"hours":5} null`)
}

func TestRetryOfAnotherUsersAddIsNotDoubledByACopyThatComesLater(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	office := newApp(t, configFor(site, "office"), north).sync().apply(client.Patch(seventeen, client.Fields{"job": 1})).sync()
	config := configFor(site, "ana")
	original := newApp(t, config, north).sync().apply(addHours(5).If(client.Fields{"job": 1}))
	clone := original.clone(config)
	original = reopen(t, original.path, config)
	restore := site.BackUp()
	office.apply(client.Patch(seventeen, client.Fields{"job": 2})).sync()
	clone.sync()
	site = restore()
	clone = clone.returnsTo(site, "ben").retryAdd().returnsTo(site, "ben")
	original.returnsTo(site, "ana")
	clone.returnsTo(site, "ana").returnsTo(site, "ben")
	newApp(t, configFor(site, "cy"), north).sync().want(seventeen, `synced p {"hours":15,"job":1}`)
}

func TestRetryCountsOnceIfARestoreHasAlreadyBroughtTheFirstBack(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	early := site.BackUp()
	ana := newApp(t, configFor(site, "ana"), north).sync().apply(addHours(5).If(client.Fields{"hours": 10})).sync()
	late := site.BackUp()
	site = early()
	officeSetsHours(site, "11")
	ana = ana.returnsTo(site, "ana").returnsTo(late(), "ana")
	must(t, ana.Resolve(ana.wantParked(`{"hours":5}`)[0].ID, addHours(5)))
	ana.want(seventeen, `synced p {"hours":15}`)
	for _, restore := range []func() *devicetest.Site{late, early, late} {
		site = restore()
		ana = ana.returnsTo(site, "ana")
		wantHours(t, site, "15")
	}
}
