package client_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// After a restore a call applies in place, or is parked and reaches the office.

// wantParked wants just the edits with these fields as problems, parked by a restore.
func (a *app) wantParked(fields ...string) []client.Problem {
	a.t.Helper()
	var want []string
	for _, f := range fields {
		want = append(want, "parked outcome_unknown "+f+" null")
	}
	return a.wantProblems(want...)
}

type listedCall struct {
	Region, ID     string
	Made           time.Time
	MayHaveApplied bool `json:"may_have_applied"`
	Edits          []struct{ Fields map[string]json.RawMessage }
}

// wantInDoubt wants so many calls on the office's list, each marked as one that may have applied. It returns them, oldest first.
func wantInDoubt(t testing.TB, site *devicetest.Site, calls int) []listedCall {
	t.Helper()
	listed := listedCalls(t, site)
	if len(listed) != calls || slices.ContainsFunc(listed, func(c listedCall) bool { return !c.MayHaveApplied }) {
		t.Fatalf("the office has %+v, not %d calls in doubt", listed, calls)
	}
	return listed
}

func listedCalls(t testing.TB, site *devicetest.Site) []listedCall {
	t.Helper()
	var list struct{ Refused []listedCall }
	must(t, json.Unmarshal([]byte(site.Office("/v1/refused")), &list))
	slices.SortStableFunc(list.Refused, func(a, b listedCall) int { return a.Made.Compare(b.Made) })
	return list.Refused
}

func (c listedCall) force(site *devicetest.Site) error {
	_, err := site.TryOffice(http.MethodPost, "/v1/refused/"+c.Region+"/"+c.ID+"/apply?force=1")
	return err
}

// reviewByForce is wantInDoubt, and has the office apply them all.
func reviewByForce(t testing.TB, site *devicetest.Site, calls int) {
	t.Helper()
	for _, c := range wantInDoubt(t, site, calls) {
		must(t, c.force(site))
	}
}

// unansweredAdd returns a tablet whose add of 5 to 10 hours has applied in the north and got no receipt, and two backups with the record
// in the south. Monday's lacks the add, which can follow the record there since that move is in the backup. Tuesday's holds it.
func unansweredAdd(t *testing.T) (ana *app, monday, tuesday func() *devicetest.Site) {
	site := siteWithHours(t)
	ana = newApp(t, configFor(site, "ana"), north, south).sync().apply(addHours(5))
	monday = officeMoves(site, "north", "south").BackUp()
	ana = ana.loseReceipts(officeMoves(site, "south", "north"), "ana")
	return ana, monday, officeMoves(site, "north", "south").BackUp()
}

func TestCallsOnARecordThatMovedBeforeTheBackupApplyByThemselves(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	tablet := func() *app { return newApp(t, configFor(site, "ana"), north, south).sync() }
	unsent, followed := tablet().apply(addHours(1)), tablet().apply(addHours(2))
	restore := officeMoves(site, "north", "south").BackUp()
	tablets := []*app{unsent, followed.sync(), tablet().apply(client.Add(inTheSouth, client.Fields{"hours": 4})).sync()}
	for range 2 {
		site = restore()
		for i, a := range tablets {
			tablets[i] = a.returnsTo(site, "ana")
			tablets[i].wantProblems()
		}
		tablets[2].want(inTheSouth, `synced p {"hours":17}`)
		wantInDoubt(t, site, 0)
	}
}

func TestEditOfALostRecordDoesNotReachAStrangerThatMovesAfterTheRestore(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		before, lost, after func(*devicetest.Site)
		stranger            client.Ref
	}{
		"in": {
			func(site *devicetest.Site) { officeCreates(site, "south") }, func(site *devicetest.Site) { officeCreates(site, "north") },
			func(site *devicetest.Site) { officeMoves(site, "south", "north") }, seventeen,
		},
		"out": {
			func(site *devicetest.Site) { officeCreates(site, "north") }, func(site *devicetest.Site) { officeDeletes(site); officeCreates(site, "north") },
			func(site *devicetest.Site) { officeMoves(site, "north", "south") }, inTheSouth,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := devicetest.NewSite(t, 1)
			c.before(site)
			restore := site.BackUp()
			c.lost(site)
			tablet := func() *app { return newApp(t, configFor(site, "ana"), north).sync().apply(addHours(1)) }
			tablets := []*app{tablet(), tablet().sync()}
			site = restore()
			c.after(site)
			for _, a := range tablets {
				a.returnsTo(site, "ana").wantParked(`{"hours":1}`)
			}
			newApp(t, configFor(site, "cy"), north, south).sync().want(c.stranger, `synced p {"hours":10}`)
			wantInDoubt(t, site, 2)
		})
	}
}

func TestEditOfALostRecordReachesOneThatTheOfficeHasCreatedSinceOnlyByReview(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	restore := site.BackUp()
	officeCreates(site, "north")
	tablet := func() *app { return newApp(t, configFor(site, "ana"), north).sync().apply(addHours(1)) }
	tablets := []*app{tablet(), tablet().sync()}
	idle := newApp(t, configFor(site, "ana"), north).sync()
	site = restore()
	officeCreates(site, "north")
	for _, a := range tablets {
		a.returnsTo(site, "ana").wantParked(`{"hours":1}`)
	}
	wantHours(t, site, "10")
	// This one keeps its group, which still matches, and has then seen the new record.
	idle.returnsTo(site, "ana").apply(addHours(100)).sync().wantProblems()
	reviewByForce(t, site, 2)
	wantHours(t, site, "112")
}

func TestEditOfARecordFromBetweenTwoRestoresDoesNotReachOneThatHasMovedInALaterBackup(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	officeCreates(site, "south")
	monday := site.BackUp()
	tuesday := officeMoves(site, "south", "north").BackUp()
	site = monday()
	officeCreates(site, "north")
	ana := newApp(t, only(site, "ana"), north).sync().apply(addHours(1)).sync()
	site = tuesday()
	ana.returnsTo(site, "ana").wantParked(`{"hours":1}`)
	wantHours(t, site, "10")
	wantInDoubt(t, site, 1)
}

func officeCreates(site *devicetest.Site, region string) {
	site.Write(region, devicetest.Edit(pb.Edit_PUT, "order", "17", "p", "hours", "10"))
}

func TestEditBehindAMoveThatARestoreUndoesNeitherMakesARecordNorPassesForSaved(t *testing.T) {
	t.Parallel()
	for fields, e := range map[string]client.Edit{`{"hours":1}`: client.Put(inTheSouth, client.Fields{"hours": 1}).Overwriting(), "null": client.Delete(inTheSouth)} {
		site := siteWithHours(t)
		restore := site.BackUp()
		ana := newApp(t, configFor(officeMoves(site, "north", "south"), "ana"), north, south).sync().apply(e)
		site = restore()
		ana = ana.returnsTo(site, "ana")
		ana.wantParked(fields)
		ana.want(inTheSouth, "none")
		ana.want(seventeen, `synced p {"hours":10}`)
		wantInDoubt(t, site, 1)
	}
}

func TestMoveIsNotOfferedAgainToARecordThatHasReplacedItsOwn(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	restore := site.BackUp()
	ana := newApp(t, configFor(site, "ana"), north).sync().apply(client.Move(seventeen, "south")).sync()
	site = restore()
	officeDeletes(site)
	officeCreates(site, "north")
	ana.returnsTo(site, "ana").wantParked("null")
	wantHours(t, site, "10")
}

func TestAbsentUsersEditIsParkedOnceItsRecordShowsElsewhereWithoutIt(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	restore := site.BackUp()
	tablet := newApp(t, configFor(officeMoves(site, "north", "south"), "ben"), north, south).sync().apply(client.Add(inTheSouth, client.Fields{"hours": 5}))
	site = restore()
	tablet = tablet.as(only(site, "ana")).sync()
	tablet.wantParked(`{"hours":5}`)
	tablet.want(seventeen, `synced p {"hours":10}`)
	tablet.as(only(site, "ben")).sync()
	wantInDoubt(t, site, 1)
}

func TestParkedCallReachesTheOfficeAfterEachRestoreThatLacksIt(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	monday := site.BackUp()
	ana := newApp(t, configFor(site, "ana"), north).sync().apply(addHours(5).If(client.Fields{"hours": 10})).sync()
	tuesday := site.BackUp()
	site = monday()
	officeSetsHours(site, "11")
	for _, c := range []struct {
		site   *devicetest.Site
		listed int
		hours  string
	}{{site, 1, "11"}, {tuesday(), 0, "15"}, {monday(), 1, "10"}} {
		ana = ana.returnsTo(c.site, "ana")
		ana.wantParked(`{"hours":5}`)
		wantInDoubt(t, c.site, c.listed)
		wantHours(t, c.site, c.hours)
	}
}

func TestWorkOfOneCopyReachesTheOfficeIfTheOtherIsBackFirstAfterARestore(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	config, restore := configFor(site, "ana"), site.BackUp()
	original := newApp(t, config, north).sync()
	clone := original.clone(config)
	original = reopen(t, original.path, config).apply(addHours(5)).sync()
	site = restore()
	clone.apply(client.Put(order("north", 18), client.Fields{})).returnsTo(site, "ana")
	original.returnsTo(site, "ana")
	reviewByForce(t, site, 1)
	wantHours(t, site, "15")
}

func TestReviewKeepsTheOrderOfASharedTabletsCallsThroughASecondRestore(t *testing.T) {
	t.Parallel()
	site, tablet, _ := pair(t, north)
	restore := site.BackUp("ana", "ben")
	tablet.apply(client.Patch(seventeen, client.Fields{"status": "started"})).sync()
	tablet = tablet.as(configFor(site, "ben")).apply(client.Patch(seventeen, client.Fields{"status": "done"})).sync()
	tablet = tablet.returnsTo(restore(), "ana")
	site = restore()
	tablet = tablet.returnsTo(site, "ben").returnsTo(site, "ana").returnsTo(site, "ben")
	wantReview(t, site, "north true", "north true")
	tablet.sync().want(seventeen, `problem p {"status":"done"}`)
}
