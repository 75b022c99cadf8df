package client_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func logs(r client.Ref, n int) client.Edit { return client.Append(r, client.Fields{"log": n}) }

func officeMoves(site *devicetest.Site, from, to string) *devicetest.Site {
	site.Write(from, &pb.Edit{Op: pb.Edit_MOVE, Type: "order", Id: "17", MovedTo: to})
	return site
}

// returnsTo syncs with a restored cluster as a user, who need not be the author of all that waits.
func (a *app) returnsTo(site *devicetest.Site, user string) *app {
	a.t.Helper()
	a = a.as(only(site, user))
	if err := a.Sync(a.t.Context()); err != nil && !errors.Is(err, client.ErrEditsWait) {
		a.t.Fatal(err)
	}
	return a
}

func TestEditsOfARecordThatOthersMoveKeepTheirOrderAfterRestores(t *testing.T) {
	t.Parallel()
	for _, second := range []string{"ana", "ben"} {
		t.Run(second, func(t *testing.T) {
			t.Parallel()
			site, tablet, _ := pair(t, north, south)
			other := order("south", "other")
			tablet.apply(client.Put(other, client.Fields{})).sync()
			monday := site.BackUp()
			tablet.apply(client.Patch(seventeen, client.Fields{"status": "started"})).apply(logs(seventeen, 1)).sync()
			tuesday := officeMoves(site, "north", "south").BackUp()
			tablet = tablet.as(configFor(site, second)).sync()
			tablet.apply(client.Patch(inTheSouth, client.Fields{"status": "done"})).apply(logs(other, 1)).apply(logs(inTheSouth, 2)).sync()
			wednesday := site.BackUp()
			tablet.apply(logs(inTheSouth, 3))

			check := func(site *devicetest.Site, parked int) *devicetest.Site {
				t.Helper()
				tablet = tablet.returnsTo(site, second).returnsTo(site, "ana").returnsTo(site, second).sync()
				if parked == 0 {
					tablet.wantProblems()
					tablet.want(inTheSouth, `synced p {"log":[1,2,3],"status":"done"}`)
				} else if codes := tablet.problemCodes(); strings.Count(codes, ":outcome_unknown") != 5 || len(tablet.problems()) != 5 {
					t.Fatalf("the problems are %s", codes)
				}
				tablet.want(other, `synced  {"log":[1]}`)
				reviewByForce(t, site, parked)
				fresh := newApp(t, configFor(site, "cy"), north, south).sync()
				fresh.want(inTheSouth, `synced p {"log":[1,2,3],"status":"done"}`)
				fresh.want(other, `synced  {"log":[1]}`)
				return site
			}
			thursday := check(tuesday(), 0).BackUp()
			friday := check(wednesday(), 0).BackUp()
			check(thursday(), 0)
			check(tuesday(), 0)
			check(friday(), 0)
			// The record has moved since this backup.
			check(officeMoves(monday(), "north", "south"), 5)
			check(wednesday(), 1)
		})
	}
}

func TestAnEditThatFollowsItsRecordAfterOneRestoreIsNotDoubledByTheNext(t *testing.T) {
	t.Parallel()
	ana, monday, tuesday := unansweredAdd(t)
	check := func(site *devicetest.Site) *devicetest.Site {
		t.Helper()
		ana = ana.as(only(site, "ana")).sync()
		ana.apply(client.Put(order("north", 19), client.Fields{})).sync() // which would release the receipts before it
		ana.wantProblems()
		ana.want(inTheSouth, `synced p {"hours":15}`)
		return site
	}
	wednesday := check(monday()).BackUp()
	check(tuesday())
	check(wednesday())
	check(monday())
}

func TestAnEditThatOneRestoreHasParkedIsNotDoubledByTheNext(t *testing.T) {
	t.Parallel()
	for name, send := range map[string]func(*app, *devicetest.Site) *app{
		"acknowledged": func(a *app, _ *devicetest.Site) *app { return a.sync() },
		"receipt lost": func(a *app, site *devicetest.Site) *app { return a.loseReceipts(site, "ana") },
		"receipt released": func(a *app, _ *devicetest.Site) *app {
			return a.sync().apply(client.Put(order("north", 18), client.Fields{})).sync()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site, _, _ := pair(t)
			ana, monday := newApp(t, configFor(site, "ana"), north, south).sync(), site.BackUp()
			ana = send(ana.apply(client.Add(seventeen, client.Fields{"hours": 8})), site)
			tuesday := officeMoves(site, "north", "south").BackUp()
			check := func(site *devicetest.Site, listed int) *devicetest.Site {
				t.Helper()
				ana = ana.as(only(site, "ana")).sync()
				ana.apply(client.Put(order("north", 19), client.Fields{})).sync() // which would release the receipts before it
				ana.wantParked(`{"hours":8}`)
				reviewByForce(t, site, listed)
				newApp(t, configFor(site, "cy"), south).sync().want(inTheSouth, `synced p {"hours":8,"status":"open"}`)
				return site
			}
			wednesday := check(officeMoves(monday(), "north", "south"), 1).BackUp()
			check(tuesday(), 0)
			check(wednesday(), 0)
			check(officeMoves(monday(), "north", "south"), 1)
		})
	}
}

func TestAParkedProblemStaysTrueIfTheNextRestoreHoldsItsEdit(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north)
	monday := site.BackUp()
	ana.apply(client.Add(seventeen, client.Fields{"hours": 8}).If(client.Fields{"status": "open"})).sync()
	tuesday, restored := site.BackUp(), monday()
	restored.Write("north", devicetest.Edit(pb.Edit_PATCH, "order", "17", "", "status", `"closed"`))
	for _, site := range []*devicetest.Site{restored, monday()} {
		ana = ana.as(only(site, "ana")).sync()
		ana.wantParked(`{"hours":8}`)
	}
	ana = ana.as(only(tuesday(), "ana")).sync()
	ana.wantParked(`{"hours":8}`)
	ana.want(seventeen, `problem p {"hours":8,"status":"open"}`)
}

func TestAbsentUserHoldsUpNoOtherCallOfAnUpload(t *testing.T) {
	t.Parallel()
	site, tablet, _ := pair(t, north)
	own := order("north", "own")
	tablet.apply(client.Put(own, client.Fields{})).sync()
	monday := site.BackUp()
	tablet.apply(logs(seventeen, 1)).sync()
	tablet = tablet.as(configFor(site, "ben")).apply(logs(seventeen, 2)).apply(logs(own, 1)).sync()
	tuesday := site.BackUp()
	withoutAna := func(site *devicetest.Site) *devicetest.Site {
		t.Helper()
		tablet = tablet.returnsTo(site, "ben")
		tablet.want(seventeen, `pending p {"log":[1,2],"status":"open"}`)
		other := newApp(t, configFor(site, "cy"), north).sync()
		other.want(own, `synced  {"log":[1]}`)
		other.want(seventeen, `synced p {"status":"open"}`)
		return site
	}
	finished := func() {
		t.Helper()
		tablet.sync().wantProblems()
		tablet.want(seventeen, `synced p {"log":[1,2],"status":"open"}`)
		tablet.want(own, `synced  {"log":[1]}`)
	}

	wednesday := withoutAna(monday()).BackUp()
	tablet = tablet.returnsTo(tuesday(), "ben") // which holds the call that is waiting
	finished()
	restored := withoutAna(wednesday())
	tablet = tablet.returnsTo(restored, "ana").returnsTo(restored, "ben")
	finished()
	tablet = tablet.returnsTo(tuesday(), "ana")
	finished()
}

func TestACallWithAnEditOfALostTableComesBackWholeOrAsAProblem(t *testing.T) {
	t.Parallel()
	permits, permit := client.Need{Region: "north", Type: "permit"}, client.Ref{Region: "north", Type: "permit", ID: "17"}
	site, ana, _ := pair(t, north, permits)
	without := site.BackUp()
	ana.apply(client.Patch(seventeen, client.Fields{"status": "done"}), client.Put(permit, client.Fields{"holder": "Ms Secret"})).sync()
	ana.apply(client.Patch(permit, client.Fields{"holder": "Mr Secret"})).sync()
	with := site.BackUp()
	ana = ana.as(configFor(site, "ana", "north/order"))
	if err := ana.Sync(t.Context()); client.Code(err) != "forbidden" || ana.filesHold("Secret") {
		t.Fatalf("the values are kept: %v", err)
	}
	must(t, ana.SetNeeds(north))

	ana = ana.as(only(with(), "ana", "north/order")).sync()
	ana.wantProblems()
	ana = ana.as(only(without(), "ana")).sync()
	ana.wantProblems(`rejected aborted {"status":"done"} null`, "rejected forbidden null null", "rejected aborted null null")
	ana.want(seventeen, `problem p {"status":"open"}`)
}

func TestAnEditOfALostTableIsListedWithTheRestOfItsCall(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north, client.Need{Region: "north", Type: "permit"})
	restore := site.BackUp()
	ana.apply(addHours(1), client.Put(client.Ref{Region: "north", Type: "permit", ID: "17"}, client.Fields{})).sync()
	ana = ana.as(configFor(site, "ana", "north/order"))
	if err := ana.Sync(t.Context()); client.Code(err) != "forbidden" {
		t.Fatal(err)
	}
	site = restore()
	ana.as(only(site, "ana")).sync().erased(t, site)
	wantListed(t, site, map[string]int{`"-2"`: 0, `"hours"`: 1})
	wantReview(t, site, "north true")
}

func TestAConflictOverOtherValuesAfterARestoreIsAnotherProblem(t *testing.T) {
	t.Parallel()
	for winner, want := range map[string][]string{
		"server": {`conflict kept_server {"crew":"ana","reading":42} {"crew":"ana"}`, `conflict kept_server {"reading":42} {"reading":42}`},
		"":       {`conflict overwrote {"crew":"ana","reading":42} {"crew":"office"}`, `conflict overwrote {"crew":"ana","reading":42} {"crew":"office","reading":7}`},
	} {
		site, ana, _ := pair(t, north)
		if winner != "" {
			must(t, site.Admin().Call(site.Ctx, http.MethodPost, office.PolicyPath, office.Rule{Type: "order", Winner: office.WinnerServer}, nil))
		}
		site.Write("north", devicetest.Edit(pb.Edit_PATCH, "order", "17", "", "crew", `"office"`))
		restore := site.BackUp()
		ana.apply(client.Patch(seventeen, client.Fields{"crew": "ana", "reading": 42})).sync()
		ana = ana.as(only(restore(), "ana")).sync()
		ana.wantProblems(want[0])
		restored := restore()
		restored.Write("north", devicetest.Edit(pb.Edit_PATCH, "order", "17", "", "reading", "7"))
		ana.as(only(restored, "ana")).sync().wantProblems(want...)
	}
}

func TestALargeCallThatHasLeftARegionAndComeBackIsOfferedAgain(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north, south)
	ana.apply(client.Patch(seventeen, client.Fields{"sketch": noise(80_000)}), client.Add(seventeen, client.Fields{"hours": 8}))
	officeMoves(site, "north", "south")
	var restore func() *devicetest.Site
	ana = ana.syncAround(site, "ana", 2, func() { restore = officeMoves(site, "south", "north").BackUp() })
	for range 3 {
		ana = ana.as(only(restore(), "ana")).sync()
		ana.wantProblems()
		r, err := ana.Get(t.Context(), seventeen)
		if err != nil || jsonOf(t, r.Fields["hours"]) != "8" || r.Fields["sketch"] == nil {
			t.Fatalf("%v hours, %v", r.Fields["hours"], err)
		}
	}
}

func TestARetriedAddIsNotDoubledIfTheNextRestoreHoldsTheFirst(t *testing.T) {
	t.Parallel()
	for _, saved := range []bool{true, false} {
		site, ana, _ := pair(t, north)
		monday := site.BackUp()
		ana.apply(client.Add(seventeen, client.Fields{"hours": 8}).If(client.Fields{"status": "open"})).sync()
		tuesday, restored := site.BackUp(), monday()
		restored.Write("north", devicetest.Edit(pb.Edit_PATCH, "order", "17", "", "status", `"closed"`))
		ana = ana.as(only(restored, "ana")).sync()
		failed := ana.wantParked(`{"hours":8}`)[0]
		must(t, ana.Resolve(failed.ID, client.Add(seventeen, failed.Edit.Fields)))
		if saved {
			ana.sync()
		}
		wednesday := restored.BackUp()
		for i, restore := range []func() *devicetest.Site{tuesday, wednesday, monday, tuesday} {
			site := restore()
			ana = ana.as(only(site, "ana")).sync()
			ana.wantProblems()
			for _, a := range []*app{ana, newApp(t, configFor(site, "cy"), north).sync()} {
				if hours := a.count("SELECT field(fields, 'hours') FROM records"); hours != 8 {
					t.Fatalf("saved %v: %d hours after restore %d", saved, hours, i)
				}
			}
		}
	}
}

// asFormat2 makes of a closed store what release 0.3.0 would have left.
func asFormat2(t *testing.T, path string) {
	t.Helper()
	conn, err := sqlite3.Open(path)
	must(t, err)
	must(t, conn.CreateFunction("without_redirect", 1, 0, func(ctx sqlite3.Context, args ...sqlite3.Value) {
		e := new(pb.Edit)
		must(t, proto.Unmarshal(args[0].RawBlob(), e))
		e.Followed = nil
		encoded, err := proto.Marshal(e)
		must(t, err)
		ctx.ResultBlob(encoded)
	}))
	must(t, conn.Exec("UPDATE edit_values SET edit = without_redirect(edit) WHERE number IN (SELECT number FROM edits WHERE origin IS NOT NULL)"))
	must(t, errors.Join(conn.Exec(`DROP TRIGGER bases_follow_deletes; DROP TRIGGER bases_follow_updates; DROP INDEX edits_by_base; DROP INDEX edits_drafted; DROP INDEX edits_travelling;
		DROP TABLE departed; DROP TABLE vacated; DROP TABLE late; DROP TABLE bases; DROP TABLE hand_ins; DROP TRIGGER failed_drafts_follow; DROP TABLE failed_drafts;
		DROP TABLE requests; DROP TABLE requested;
		ALTER TABLE edits DROP base; ALTER TABLE edits DROP held_in; ALTER TABLE edits DROP contested; ALTER TABLE edits DROP applied_in; ALTER TABLE edits DROP applied_at; ALTER TABLE edits DROP pinned;
		DROP INDEX stored_with_files; ALTER TABLE stored DROP with_files; DROP VIEW unsynced; DROP TABLE search_indexes; DROP TABLE search_progress; DROP TABLE search_terms;
		ALTER TABLE edit_values DROP tail; ALTER TABLE edit_values DROP moving_through; ALTER TABLE problems DROP tail;
		ALTER TABLE problems ADD moving BLOB; CREATE INDEX problems_moving ON problems (region, type) WHERE moving IS NOT NULL; PRAGMA user_version = 2`), conn.Close()))
}

func TestAnEditThatFollowedItsRecordBeforeTheUpgradeIsNotDoubledByTheNextRestore(t *testing.T) {
	t.Parallel()
	ana, monday, tuesday := unansweredAdd(t)
	ana = ana.returnsTo(monday(), "ana").returnsTo(monday(), "ana")
	must(t, ana.Close())
	asFormat2(t, ana.path)

	ana = reopen(t, ana.path, only(monday(), "ana")).sync()
	ana.want(inTheSouth, `synced p {"hours":15}`)
	ana = ana.as(only(tuesday(), "ana")).sync()
	ana.want(inTheSouth, `problem p {"hours":15}`)
	ana.wantParked(`{"hours":5}`)
}
