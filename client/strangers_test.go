package client_test

import (
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func officeDeletes(site *devicetest.Site) {
	site.Write("north", &pb.Edit{Op: pb.Edit_DELETE, Type: "order", Id: "17"})
}

func strangerMovesIn(site *devicetest.Site) {
	site.Write("east", devicetest.Edit(pb.Edit_PUT, "order", "17", "p", "hours", "10"))
	officeMoves(site, "east", "north")
}

func TestAnEditOfADeletedRecordReachesNoOtherWithItsID(t *testing.T) {
	t.Parallel()
	for _, at := range []client.Ref{seventeen, inTheSouth} {
		site := siteWithHours(t)
		var tablets []*app
		for _, e := range []client.Edit{addHours(5), client.Put(seventeen, client.Fields{}).Overwriting(), client.Move(seventeen, "west"), client.Delete(seventeen)} {
			tablets = append(tablets, newApp(t, configFor(site, "ana"), north, south).sync().apply(e))
		}
		officeDeletes(site)
		strangerMovesIn(site)
		if at != seventeen {
			officeMoves(site, "north", "south")
		}
		for i, a := range tablets {
			if problems := a.sync().problems(); i < 3 && (len(problems) != 1 || problems[0].Code != "deleted") {
				t.Errorf("edit %d has the problems %+v", i, problems)
			}
		}
		tablets[3].want(at, `synced p {"hours":10}`)
	}
}

func TestAnEditReachesTheRecordThatHasTakenADeletedOnesPlace(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north, south)
	ana.apply(addHours(5))
	officeDeletes(site)
	site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "17", "p", "hours", "1"))
	ana.sync().want(seventeen, `synced p {"hours":6}`)

	ana.apply(client.Put(inTheSouth, client.Fields{}).At("p")).sync()
	ana.applyAsShown(client.Delete(seventeen)).apply(client.Move(inTheSouth, "north")).apply(addHours(2))
	ana.sync().apply(addHours(1)).sync().want(seventeen, `synced p {"hours":3}`)
}

func TestAReviewGivesTheRestOfACallToNoOtherRecord(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north)
	ana.apply(setHours(1), addHours(5))
	officeDeletes(site)
	ana.sync()
	strangerMovesIn(site)
	wantReview(t, site, "north false")
}

func TestAReviewGivesAnEditBehindAFailedMoveToNoOtherRecord(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north)
	ana.apply(client.Move(seventeen, "south")).apply(client.Add(inTheSouth, client.Fields{"hours": 5}))
	officeDeletes(site)
	strangerMovesIn(site)
	ana.sync()
	wantReview(t, site, "north false")
}

func TestAWaitingEditFollowsItsRecordOutOfARegionThatTheNextUserCannotRead(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north)
	ana.apply(addHours(5))
	officeMoves(site, "north", "south")
	ben := ana.as(configFor(site, "ben", "south/*"))
	must(t, ben.SetNeeds(south))
	must(t, ben.Sync(t.Context()))
	ben.want(inTheSouth, `pending p {"hours":5,"status":"open"}`)
}

func TestAWaitingEditFollowsItsRecordOutOfTheNeededPlaces(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "18", "y"))
	if !site.Split(record.Table{Region: "north", Type: "order"}, "y") {
		t.Fatal("no split")
	}
	tablet := newApp(t, configFor(site, "ana"), client.Need{Region: "north", Type: "order", Under: "p"}).sync().apply(addHours(5))
	site.Write("north", devicetest.Edit(pb.Edit_PATCH, "order", "17", "z", "hours", "20"))
	tablet = tablet.as(configFor(site, "ben"))
	must(t, tablet.Sync(t.Context()))
	tablet.want(seventeen, `pending z {"hours":25}`)
}

func TestAWaitingEditFollowsItsRecordFromPlaceToPlaceUnderLive(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	for _, place := range []string{"s", "y"} {
		site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", place, place))
		if !site.Split(record.Table{Region: "north", Type: "order"}, place) {
			t.Fatal("no split")
		}
	}
	tablet := newApp(t, configFor(site, "ana"), client.Need{Region: "north", Type: "order", Under: "p"}).sync().apply(addHours(5)).as(configFor(site, "ben"))
	stop := tablet.live()
	for _, place := range []string{"t", "z"} {
		site.Eventually("it is up to date", func() bool { return tablet.status().Activity == client.UpToDate })
		site.Write("north", devicetest.Edit(pb.Edit_PATCH, "order", "17", place, "hours", "20"))
		site.Eventually("the record is shown at "+place, func() bool { return tablet.sees(seventeen) == "pending "+place+` {"hours":25}` })
	}
	_ = stop()
}

func TestAReviewInAFailedMovesTargetGivesItsEditToNoOtherRecord(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north)
	ana.apply(client.Move(seventeen, "south")).apply(client.Add(inTheSouth, client.Fields{"hours": 5}), client.Put(order("south", 18), client.Fields{}))
	officeDeletes(site)
	ana.sync()
	strangerMovesIn(site)
	officeMoves(site, "north", "south")
	wantReview(t, site, "south false")
}
