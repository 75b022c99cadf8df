package client_test

import (
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// twins returns a closed store's two copies, each with an add queued, and a backup that has neither.
func twins(t *testing.T, add client.Edit) (site *devicetest.Site, original, clone *app, restore func() *devicetest.Site) {
	site = siteWithHours(t)
	config := configFor(site, "ana")
	original = newApp(t, config, north, south).sync().apply(add)
	clone = original.clone(config)
	return site, reopen(t, original.path, config), clone, site.BackUp()
}

func TestCloneDoublesNoEditThatHadFollowedItsRecord(t *testing.T) {
	t.Parallel()
	const parked = `parked sequence_reused {"hours":5} null`
	for name, play := range map[string]func(site *devicetest.Site, original, clone *app){
		"the original is back first": func(site *devicetest.Site, original, clone *app) {
			original.returnsTo(site, "ana").wantProblems()
			clone.returnsTo(officeMoves(site, "north", "south"), "ana").wantProblems()
		},
		"nobody repeats the move": func(site *devicetest.Site, original, clone *app) {
			original.returnsTo(site, "ana").wantProblems()
			clone.returnsTo(site, "ana").wantProblems()
			officeMoves(site, "north", "south")
		},
		"the original sends more with it": func(site *devicetest.Site, original, clone *app) {
			original.apply(client.Put(order("north", 18), client.Fields{})).returnsTo(site, "ana").wantProblems()
			clone.returnsTo(officeMoves(site, "north", "south"), "ana").wantProblems(parked)
		},
		"the clone is back first": func(site *devicetest.Site, original, clone *app) {
			clone.returnsTo(officeMoves(site, "north", "south"), "ana").wantParked(`{"hours":5}`)
			original.returnsTo(site, "ana").wantProblems(parked)
			reviewByForce(clone.t, site, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site, original, clone, restore := twins(t, addHours(5))
			officeMoves(site, "north", "south")
			clone.sync()
			site = restore()
			play(site, original, clone)
			newApp(t, configFor(site, "cy"), south).sync().want(inTheSouth, `synced p {"hours":15}`)
		})
	}
}

func TestEditThatFailedOnOneCopyIsParkedOnceARestoreInvolvesTheOther(t *testing.T) {
	t.Parallel()
	for _, first := range []string{"original", "clone"} {
		t.Run(first, func(t *testing.T) {
			t.Parallel()
			site, original, clone, restore := twins(t, addHours(5).If(client.Fields{"hours": 10}))
			site.Write("north", devicetest.Edit(pb.Edit_PATCH, "order", "17", "", "hours", "11"))
			clone.sync().wantProblems(`rejected precondition_failed {"hours":5} null`)
			site = restore()
			winner, loser := original, clone
			if first == "clone" {
				winner, loser = clone, original
			}
			winner.returnsTo(site, "ana")
			loser.returnsTo(site, "ana").wantProblems(`parked sequence_reused {"hours":5} null`)
		})
	}
}

func TestCopyParksACallThatTheOtherHasVacated(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	restore := site.BackUp()
	tablet := newApp(t, configFor(site, "ana"), north).sync().apply(addHours(1)).sync().as(configFor(site, "ben"))
	tablet.apply(addHours(5), client.Put(order("north", 18), client.Fields{"n": 1})).sync()
	clone := tablet.clone(configFor(site, "ben"))

	site = restore()
	reopen(t, tablet.path, only(site, "ben")).returnsTo(site, "ben").returnsTo(site, "ana").returnsTo(site, "ben").wantProblems()
	clone = clone.returnsTo(site, "ben").returnsTo(site, "ana").returnsTo(site, "ben")
	clone.wantProblems(`parked sequence_reused {"hours":5} null`, `parked sequence_reused {"n":1} null`)
	wantHours(t, site, "16")
}

// uploadTwice sends two uploads, so that the second releases the receipt of the first.
func (a *app) uploadTwice() *app {
	a.t.Helper()
	return a.apply(client.Put(order("north", 18), client.Fields{})).sync().apply(client.Put(order("north", 19), client.Fields{})).sync()
}

func TestCloneParksASavedEditWhoseNumberTheOtherCopyHasReleased(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(site *devicetest.Site, clone *app) *app{
		"offered": func(site *devicetest.Site, clone *app) *app { return clone.returnsTo(site, "ana") },
		"probed": func(site *devicetest.Site, clone *app) *app {
			return clone.returnsTo(site, "ben").returnsTo(site, "ana")
		},
		"after one more restore": func(site *devicetest.Site, clone *app) *app {
			return clone.returnsTo(site.BackUp()(), "ana")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := siteWithHours(t)
			config := configFor(site, "ana")
			// The backup holds these two, and neither may be parked.
			original := newApp(t, config, north).sync().apply(addHours(1)).sync().apply(addHours(2)).sync()
			clone, restore := original.clone(config), site.BackUp()
			clone.apply(addHours(5)).sync()

			site = restore()
			reopen(t, original.path, only(site, "ana")).uploadTwice()
			play(site, clone).wantProblems(`parked below_mark {"hours":5} null`)
		})
	}
}

func TestOldStoreParksASavedEditWhoseNumberAnotherHistoryHasReleased(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	config := configFor(site, "ana")
	tablet := newApp(t, config, north).sync().apply(addHours(1)).sync()
	old, monday := tablet.clone(config), site.BackUp()
	reopen(t, tablet.path, config).uploadTwice()
	tuesday := site.BackUp()

	old = old.returnsTo(monday(), "ana").apply(addHours(5)).sync()
	old.returnsTo(tuesday(), "ana").wantProblems(`parked below_mark {"hours":5} null`)
}

// The upload applies in the first epoch, but the tablet first has its receipt in the second.
func TestReleasedUploadIsHeldThoughItsFirstReceiptWasLost(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	ana := newApp(t, configFor(site, "ana"), north).sync().apply(addHours(5)).loseReceipts(site, "ana")
	for range 2 {
		site = site.BackUp()()
		ana = ana.returnsTo(site, "ana").uploadTwice()
		ana.wantProblems()
	}
	wantHours(t, site, "15")
}

func TestCloneSavesANewEditThatFollowsItsRecord(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	config := configFor(site, "ana")
	original := newApp(t, config, north, south).sync()
	clone := original.clone(config).apply(addHours(5))
	officeMoves(site, "north", "south")
	reopen(t, original.path, config).sync().apply(client.Add(inTheSouth, client.Fields{"hours": 100})).sync()
	clone.sync().wantProblems()
	clone.want(inTheSouth, `synced p {"hours":115}`)
}
