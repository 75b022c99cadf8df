package client_test

import (
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestAnEditDoesNotReachTheEarlierHolderOfItsIDThatARestoreBringsBack(t *testing.T) {
	t.Parallel()
	site, _, _ := pair(t, north)
	byLog := newApp(t, configFor(site, "ana"), north).sync()
	before := site.BackUp()
	officeDeletes(site)
	strangerMovesIn(site)
	after := site.BackUp()
	byLog.sync()
	tablets := func() []*app {
		fresh := func() *app { return newApp(t, configFor(site, "ana"), north).sync() }
		return []*app{fresh().apply(addHours(1)), fresh().apply(addHours(1)).sync(), fresh().as(configFor(site, "ana")).sync().apply(addHours(1))}
	}
	refused, applied := append(tablets(), byLog.apply(addHours(1))), tablets()
	inEscrow := newApp(t, configFor(site, "ben"), north).sync().apply(addHours(1)).sync().withoutTheNorth(site, "ben")

	site = before()
	inEscrow.as(only(site, "ben")).sync()
	wantReview(t, site, "north false")
	for _, a := range refused {
		a = a.as(only(site, "ana")).sync()
		a.wantParked(`{"hours":1}`)
		a.want(seventeen, `problem p {"status":"open"}`)
	}
	for _, c := range listedCalls(t, site) {
		if c.force(site) == nil {
			t.Errorf("the office has given %+v to the earlier holder", c)
		}
	}
	site = after()
	for _, a := range applied {
		a.as(only(site, "ana")).sync().wantProblems()
	}
	wantHours(t, site, "13")
}

func TestAReviewFindsTheRecordThatTheOfficeHasCreatedAndAssignedAgain(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	restore := site.BackUp()
	strangerMovesIn(site)
	a := newApp(t, configFor(site, "ana"), north).sync().apply(addHours(1)).sync()
	site = restore()
	site.Write("east", devicetest.Edit(pb.Edit_PUT, "order", "17", "p", "hours", "10"))
	a.as(only(officeMoves(site, "east", "north"), "ana")).sync().wantParked(`{"hours":1}`)
	wantHours(t, site, "10")
	reviewByForce(t, site, 1)
	wantHours(t, site, "11")
}

func TestAReviewFollowsTheRecordThatAnotherTabletHasCreatedAgain(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	restore := site.BackUp()
	ana := newApp(t, configFor(site, "ana"), north).apply(client.Put(seventeen, client.Fields{"hours": 10}).At("p")).sync()
	ben := newApp(t, configFor(site, "ben"), north, south).sync().apply(addHours(1)).sync()
	site = restore()
	ana.as(only(site, "ana")).sync()
	ben.as(only(officeMoves(site, "north", "south"), "ben")).sync().wantReviewedInTheSouth(site)
}

func TestAReviewFollowsAReviewedMoveOfARecordThatTheOfficeHasPutAgain(t *testing.T) {
	t.Parallel()
	site, create := devicetest.NewSite(t, 1), devicetest.Edit(pb.Edit_PUT, "order", "17", "p", "hours", "10")
	restore := site.BackUp()
	site.Write("north", create)
	ben := newApp(t, configFor(site, "ben"), north, south).sync().apply(addHours(1)).sync()
	ana := newApp(t, configFor(site, "ana"), north).sync().apply(client.Move(seventeen, "south")).sync()
	site = restore()
	site.Write("north", create)
	ana.as(only(site, "ana")).sync().wantParked("null")
	reviewByForce(t, site, 1)
	ben.as(only(site, "ben")).sync().wantReviewedInTheSouth(site)
}

func TestAReviewFollowsTheRecordThatAReviewHasCreatedAgain(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	restore := site.BackUp()
	ana := newApp(t, configFor(site, "ana"), north).apply(client.Put(seventeen, client.Fields{"hours": 10}).At("p")).sync().withoutTheNorth(site, "ana")
	ben := newApp(t, configFor(site, "ben"), north, south).sync().apply(addHours(1)).sync()
	site = restore()
	ana.as(only(site, "ana")).sync()
	wantReview(t, site, "north true")
	ben.as(only(officeMoves(site, "north", "south"), "ben")).sync().wantReviewedInTheSouth(site)
}

// wantReviewedInTheSouth wants an add of 1 to 10 hours parked, and to count once the office has applied it.
func (a *app) wantReviewedInTheSouth(site *devicetest.Site) {
	a.t.Helper()
	a.wantParked(`{"hours":1}`)
	a.want(inTheSouth, `synced p {"hours":10}`)
	reviewByForce(a.t, site, 1)
	a.sync().want(inTheSouth, `synced p {"hours":11}`)
}

func TestAnEditIsParkedByARestoreIfItsTabletMayHaveMissedThatItsIDHasPassedOn(t *testing.T) {
	t.Parallel()
	site, _, _ := pair(t, north)
	a := newApp(t, configFor(site, "ana"), north).sync()
	other := func(op pb.Edit_Op, movedTo string) *pb.Edit {
		return &pb.Edit{Op: op, Type: "order", Id: "other", MovedTo: movedTo}
	}
	// An id that has had a move counts each time that it is used again.
	site.Write("south", other(pb.Edit_PUT, ""))
	site.Write("south", other(pb.Edit_MOVE, "north"))
	before := site.BackUp()
	officeDeletes(site)
	strangerMovesIn(site)
	for range wire.MaxSuccessors {
		site.Write("north", other(pb.Edit_DELETE, ""))
		site.Write("north", other(pb.Edit_PUT, ""))
	}
	a.sync().apply(addHours(1))
	a = a.as(only(before(), "ana")).sync()
	a.wantParked(`{"hours":1}`)
	a.want(seventeen, `problem p {"status":"open"}`)
}
