package client_test

import (
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

// followedBeforeUpgrade returns a site with 10 hours in the north, restored from before the record moved south.
// The store is of format 2, and has saved a conditional add that followed the record there.
func followedBeforeUpgrade(t *testing.T) (_ *devicetest.Site, path string) {
	site := siteWithHours(t)
	restore := site.BackUp()
	ana := newApp(t, configFor(site, "ana"), north, south).sync().apply(addHours(1).If(client.Fields{"hours": 10}))
	officeMoves(site, "north", "south")
	ana.sync().want(inTheSouth, `synced p {"hours":11}`)
	must(t, ana.Close())
	asFormat2(t, ana.path)
	return restore(), ana.path
}

func TestReviewFindsTheRecordThatACallFollowedBeforeTheUpgradeAndARestore(t *testing.T) {
	t.Parallel()
	site, path := followedBeforeUpgrade(t)
	reopen(t, path, only(site, "ana")).sync().wantParked(`{"hours":1}`)
	reviewByForce(t, site, 1)
	wantHours(t, site, "11")
}

func TestDependentFailsWithACallThatFollowedItsRecordBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	site, path := followedBeforeUpgrade(t)
	officeSetsHours(site, "20")
	tablet := reopen(t, path, only(site, "ben")).returnsTo(site, "ben").apply(addHours(5))
	tablet = tablet.returnsTo(site, "ana").returnsTo(site, "ben")
	wantHours(t, site, "20")
	tablet.wantParked(`{"hours":1}`, `{"hours":5}`)
	wantInDoubt(t, site, 2)
}
