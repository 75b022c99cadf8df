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
			clone.returnsTo(officeMoves(site, "north", "south"), "ana").wantProblems()
			original.returnsTo(site, "ana").wantProblems(parked)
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
