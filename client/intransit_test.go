package client_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// watchingEdits opens the store again, and requires at each step of a sync that reads show at least so many records with the field "edited".
func (a *app) watchingEdits(site *devicetest.Site, name string, edited *atomic.Int64) *app {
	config := configFor(site, name)
	config.Progress = func(client.Progress) {
		want, shown := edited.Load(), map[string]bool{}
		for r, err := range a.Select(context.Background(), "field(fields, 'edited')") {
			if err != nil {
				return // the store has been closed
			}
			shown[r.ID] = true
		}
		if int64(len(shown)) < want {
			a.t.Errorf("reads show %d of %d edits", len(shown), want)
		}
	}
	a = a.as(config) // for the callback too
	return a
}

func TestAnEditStaysInViewWhileItsRecordMoves(t *testing.T) {
	t.Parallel()
	for _, needs := range [][]client.Need{{north, south}, {south, north}} {
		t.Run(fmt.Sprintf("%s first", needs[0].Region), func(t *testing.T) {
			t.Parallel()
			site, ana, ben := pair(t, needs...)
			var edited atomic.Int64
			ana = ana.watchingEdits(site, "ana", &edited)
			ben.apply(client.Move(seventeen, "south")).sync()
			ana.apply(client.Add(seventeen, client.Fields{"edited": 1}))
			edited.Add(1)
			ana.sync().want(seventeen, "none")

			const raced = 8
			for i := range raced {
				ben.apply(client.Put(order("north", i), client.Fields{"edited": 0}))
			}
			ben.sync()
			stop := ana.sync().live()
			defer func() { _ = stop() }()
			for i := range raced {
				ben.apply(client.Move(order("north", i), "south")).sync()
				if ana.Apply(client.Add(order("north", i), client.Fields{"edited": 1})) == nil { // otherwise the move has arrived first
					edited.Add(1)
				}
			}
			for ana.count("SELECT count(*) FROM records WHERE region = 'north' OR state != 'synced'") > 0 {
				must(t, site.Ctx.Err())
				time.Sleep(10 * time.Millisecond)
			}
			if sum := ana.count("SELECT sum(field(fields, 'edited')) FROM records"); int64(sum) != edited.Load() {
				t.Errorf("%d adds have counted, of %d", sum, edited.Load())
			}
		})
	}
}

func TestAnEditLeavesARowThatIsNoLongerNeeded(t *testing.T) {
	t.Parallel()
	site, other := siteWithHours(t), order("north", "other")
	tablet := newApp(t, configFor(site, "ana"), north).apply(client.Put(other, client.Fields{})).sync()
	tablet.apply(client.Delete(other)).apply(client.Put(other, client.Fields{"n": 1}), addHours(5)) // it waits for the delete's receipt
	must(t, tablet.SetNeeds(south))
	tablet = tablet.syncOneReply(officeMoves(site, "north", "south"), "ana")
	tablet.want(inTheSouth, `pending p {"hours":15}`)
	tablet.want(seventeen, "none")
}

func TestACutSyncShowsAnEditOfARecordThatHasPassedThroughItsRegionAgain(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north, south, client.Need{Region: "east", Type: "order"})
	ana = ana.apply(addHours(3)).syncOneReply(officeMoves(site, "north", "south"), "ana")
	officeMoves(officeMoves(site, "south", "north"), "north", "east")
	ana.syncOneReply(site, "ana").want(order("east", 17), `pending p {"hours":3,"status":"open"}`)
}

func TestACutSyncShowsAnEditThatWaitsBehindOneWhichHasFollowed(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north, south, client.Need{Region: "east", Type: "order"})
	ana = ana.apply(addHours(3)).syncOneReply(officeMoves(site, "north", "south"), "ana")
	ana.apply(client.Add(inTheSouth, client.Fields{"hours": 4}))
	officeMoves(site, "south", "east")
	config := configFor(site, "ana")
	var watched atomic.Pointer[app]
	config.Progress = func(client.Progress) {
		if a := watched.Load(); a != nil && a.count("SELECT count(*) FROM records WHERE id = '17' AND field(fields, 'hours') = 3") > 0 {
			t.Error("the record shows without its second edit")
		}
	}
	watched.Store(ana.as(config))
	must(t, watched.Load().SetNeeds(client.Need{Region: "east", Type: "order"}, north, south))
	watched.Load().sync().want(order("east", 17), `synced p {"hours":7,"status":"open"}`)
}

func TestAMoveOntoAnEditedRowHidesNoEdit(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north, south)
	site.Write("south", devicetest.Edit(pb.Edit_PUT, "order", "17", "p", "hours", "10"))
	ana.sync().apply(client.Add(inTheSouth, client.Fields{"hours": 4})).apply(addHours(3)).apply(client.Move(seventeen, "south"))
	ana.want(inTheSouth, `pending p {"hours":14}`)
	ana.want(seventeen, `pending p {"hours":3,"status":"open"}`)
	ana.sync().want(inTheSouth, `synced p {"hours":14}`)
	ana.want(seventeen, `problem p {"hours":3,"status":"open"}`)
}

func TestAFailedAddLeavesAWaitingMoveWhoseSourceIsForbidden(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	tablet := newApp(t, configFor(site, "ana"), north, south).sync().apply(addHours(5))
	tablet = tablet.as(configFor(site, "ben")).apply(client.Move(seventeen, "south")).as(configFor(site, "ana", "south/*"))
	if err := tablet.Sync(t.Context()); client.Code(err) != "forbidden" {
		t.Fatal(err)
	}
	tablet.wantProblems(`rejected forbidden {"hours":5} null`)
	if tablet.count("SELECT count(*) FROM records WHERE field(fields, 'hours') = 15") > 0 {
		t.Error("the failed add still shows")
	}
	tablet.as(configFor(site, "ben")).sync().want(inTheSouth, `synced p {"hours":10}`)
}

func TestAWaitingEditFollowsItsRecordToATableThatIsNotNeeded(t *testing.T) {
	t.Parallel()
	for scope, want := range map[string]string{"*/*": `pending p {"hours":25}`, "north/*": "none"} {
		site := siteWithHours(t)
		tablet := newApp(t, configFor(site, "ana"), north).sync().apply(addHours(5)).as(configFor(site, "ben", scope))
		officeMoves(site, "north", "south").Write("south", devicetest.Edit(pb.Edit_PATCH, "order", "17", "p", "hours", "20"), devicetest.Edit(pb.Edit_PUT, "order", "18", "p"))
		for range 2 {
			must(t, tablet.Sync(t.Context()))
			tablet.want(inTheSouth, want)
			tablet.want(seventeen, "none")
			tablet.want(order("south", 18), "none")
		}
		tablet.as(configFor(site, "ana")).sync().want(inTheSouth, "none")
	}
}

func TestAWaitingEditFollowsItsRecordToATableThatIsNotNeededUnderLive(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	tablet := newApp(t, configFor(site, "ana"), north).sync().apply(addHours(5)).as(configFor(site, "ben"))
	stop, from := tablet.live(), "north"
	for _, to := range []string{"south", "north", "east"} {
		site.Eventually("it is up to date", func() bool { return tablet.status().Activity == client.UpToDate })
		officeMoves(site, from, to)
		site.Eventually("the record is shown only in the "+to, func() bool {
			return tablet.sees(order(to, 17)) == `pending p {"hours":15}` && tablet.sees(order(from, 17)) == "none"
		})
		from = to
	}
	_ = stop()
}

func TestAWaitingEditStaysInViewBehindASavedMoveOrCreateOutsideTheNeeds(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]client.Edit{"move": client.Move(seventeen, "south"), "create": client.Put(inTheSouth, client.Fields{"hours": 10}).At("p")} {
		t.Run(name, func(t *testing.T) {
			site := siteWithHours(t)
			tablet := newApp(t, configFor(site, "ana"), north).sync().apply(first).as(configFor(site, "ben"))
			tablet = tablet.apply(client.Add(inTheSouth, client.Fields{"hours": 5})).as(configFor(site, "ana"))
			must(t, tablet.Sync(t.Context()))
			tablet.want(inTheSouth, `pending p {"hours":15}`)
			site.Write("south", devicetest.Edit(pb.Edit_PATCH, "order", "17", "p", "hours", "20"))
			must(t, tablet.Sync(t.Context()))
			tablet.want(inTheSouth, `pending p {"hours":25}`)
			tablet.as(configFor(site, "ben")).sync().want(inTheSouth, "none")
		})
	}
}

func TestAWaitingEditFollowsItsRecordBackToATableThatIsNoLongerNeeded(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	tablet := newApp(t, configFor(site, "ana"), north).sync().apply(addHours(5)).as(configFor(site, "ben"))
	officeMoves(site, "north", "south")
	must(t, tablet.Sync(t.Context()))
	officeMoves(site, "south", "north")
	must(t, tablet.SetNeeds(client.Need{Region: "east", Type: "order"}))
	must(t, tablet.Sync(t.Context()))
	tablet.want(seventeen, `pending p {"hours":15}`)
	tablet.want(inTheSouth, "none")
}

func TestAWaitingRequestKeepsItsReassignedRowOutsideTheNeeds(t *testing.T) {
	j, a := newJudge(t)
	a = a.as(j.user("ben")).apply(addHours(2)).as(j.user("ana"))
	j.publish(inTheSouth, "1")
	j.remove(seventeen)
	for _, need := range []client.Need{south, north} {
		must(t, a.SetNeeds(need))
		must(t, a.Sync(t.Context()))
		a.want(inTheSouth, `pending p {"hours":3}`)
	}
	a.want(seventeen, "none")
}
