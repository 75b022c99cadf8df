package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func (a *app) withdrawFirst() *app {
	a.t.Helper()
	calls, err := a.Unsaved()
	must(a.t, err)
	must(a.t, a.Withdraw(calls[0].ID))
	return a
}

// The server's value wins every conflict, so a false one would show in the record too.
func TestPutKeepsItsFieldsWhateverBecomesOfEarlierEdits(t *testing.T) {
	// Not parallel, or its subtests would queue behind other tests while the site's time runs out.
	site := devicetest.NewSite(t, 1)
	must(t, site.Admin().Call(site.Ctx, http.MethodPost, office.PolicyPath, office.Rule{Type: "order", Winner: office.WinnerServer}, nil))
	earlier := map[string]func(client.Ref) client.Edit{
		"put": func(r client.Ref) client.Edit { return client.Put(r, client.Fields{"status": "done", "hours": 2}) },
		"patch": func(r client.Ref) client.Edit {
			return client.Patch(r, client.Fields{"status": "done", "hours": 2, "old": client.Absent})
		},
		"add":    func(r client.Ref) client.Edit { return client.Add(r, client.Fields{"hours": 1}) },
		"delete": client.Delete,
	}
	for name, edit := range earlier {
		for _, end := range []string{"withdrawn", "aborted", "aborted in an earlier upload", "aborted before a move", "withdrawn before a move"} {
			moves := strings.HasSuffix(end, "move")
			if moves && name == "delete" {
				continue
			}
			t.Run(name+" "+end, func(t *testing.T) {
				t.Parallel()
				region := name + " " + end
				form, other := order(region, "form"), order(region, "other")
				site.Write(region, devicetest.Edit(pb.Edit_PUT, "order", "form", "p", "status", `"open"`, "hours", "1", "old", "1"), devicetest.Edit(pb.Edit_PUT, "order", "other", "p"))
				a := newApp(t, configFor(site, "ana"), client.Need{Region: region, Type: "order"}, client.Need{Region: region + " too", Type: "order"}).sync()
				site.Write(region, devicetest.Edit(pb.Edit_DELETE, "order", "other", ""), devicetest.Edit(pb.Edit_PATCH, "order", "form", "", "rival", "1"))
				if name == "delete" {
					a.apply(edit(form))
				} else {
					a.apply(edit(form), client.Patch(other, client.Fields{"n": 1}))
				}
				if strings.HasSuffix(end, "upload") {
					a.apply(client.Put(order(region, "filler"), client.Fields{"noise": noise(40_000)}))
				}
				if moves {
					a.apply(client.Move(form, region+" too"))
					form.Region += " too"
				}
				a.apply(client.Put(form, client.Fields{"status": "done", "hours": 2, "new": 1}))
				if strings.HasPrefix(end, "withdrawn") {
					a.withdrawFirst().want(form, `pending p {"hours":2,"new":1,"status":"done"}`)
				}
				problems, err := a.sync().Problems()
				must(t, err)
				for _, p := range problems {
					if _, last := p.Edit.Fields["new"]; last {
						t.Errorf("the put met %+v", p)
					}
				}
				if got := a.sees(form); !strings.HasSuffix(got, ` p {"hours":2,"new":1,"rival":1,"status":"done"}`) {
					t.Errorf("the record is %s", got)
				}
			})
		}
	}
}

func TestPutRepeatsNoEarlierEditThatWasSaved(t *testing.T) {
	t.Parallel()
	site, ana, ben := pair(t, north)
	ana = ana.apply(client.Patch(seventeen, client.Fields{"status": "started"})).loseReceipts(site, "ana")
	ben.sync().apply(client.Patch(seventeen, client.Fields{"status": "held"}), client.Add(seventeen, client.Fields{"hours": 10})).sync()
	ana.apply(client.Add(seventeen, client.Fields{"hours": 1}))
	ana.apply(client.Put(seventeen, client.Fields{"status": "started", "hours": 1, "note": 1})).sync().wantProblems()
	ana.want(seventeen, `synced p {"hours":11,"note":1,"status":"held"}`)
}

func TestManySavesOfAFormShareRequests(t *testing.T) {
	t.Parallel()
	_, ana, _ := pair(t, north)
	form := client.Fields{}
	for i := range 200 {
		form[fmt.Sprint("field", i%10)] = i
		ana.apply(client.Put(seventeen, form))
	}
	if requests := ana.sync().status().Requests; requests > 10 {
		t.Errorf("%d requests", requests)
	}
	ana.wantProblems()
	ana.want(seventeen, "synced p "+jsonOf(t, form))
}

func TestWithdrawalShowsADeleteNoUnseenChange(t *testing.T) {
	t.Parallel()
	site, ana, ben := pair(t, north)
	ana.apply(client.Patch(seventeen, client.Fields{"status": "done"})).apply(client.Delete(seventeen))
	ben.apply(client.Patch(seventeen, client.Fields{"status": "urgent"})).sync()
	ana = ana.as(configFor(site, "cy"))
	must(t, ana.Sync(t.Context()))
	ana.withdrawFirst().as(configFor(site, "ana")).sync().wantProblems("conflict changed null null")
}

// Release 0.3.0 made the fixture, with a need of the places under "near". All records had a status and a warning.
// It has a put and a delete of records at "far", and a put of "form" after one that was withdrawn.
func TestUnsentEditsOfFormat2AreMended(t *testing.T) {
	t.Parallel()
	site, path := restoredFor(t, "testdata/format-2-edits.db.gz")
	for id, place := range map[string]string{"put": "far", "deleted": "far", "form": "near"} {
		site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", id, place, "status", `"open"`, "warning", `"live"`))
	}
	a := reopen(t, path, only(site, "ana"))
	a.want(order("north", "form"), `pending near {"hours":2,"status":"open","warning":"live"}`)
	a.sync().wantProblems(
		`conflict kept_server {"hours":2,"status":"done","warning":"live"} {"status":"done"}`,
		`conflict overwrote {"status":"done"} {"status":"open","warning":"live"}`,
		"conflict changed null null",
	)
}

// A table that is no longer needed keeps its copy, hidden, until the next sync.
func TestUnsentEditsOfFormat2InADroppedTableAreMended(t *testing.T) {
	t.Parallel()
	site, path := restoredFor(t, "testdata/format-2-edits.db.gz")
	conn, err := sqlite3.Open(path)
	must(t, err)
	must(t, errors.Join(conn.Exec("DELETE FROM edits WHERE id = 'form'; DELETE FROM needs; DELETE FROM needed"), conn.Close()))
	for _, id := range []string{"put", "deleted"} {
		site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", id, "far", "status", `"open"`, "warning", `"live"`))
	}
	reopen(t, path, only(site, "ana")).sync().wantProblems(
		`conflict overwrote {"status":"done"} {"status":"open","warning":"live"}`,
		"conflict changed null null",
	)
}

// That fixture is also what a sync that was cut leaves, if it has brought a rival's value of a field that the put did not change.
func TestUpgradeMakesNoPutOverwriteARivalsValue(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change   string
		problems []string
	}{
		"no edit has left the queue": {"UPDATE edits SET number = 1, call = 1; UPDATE edit_values SET number = 1", nil},
		"one has":                    {"", []string{`conflict kept_server {"hours":2,"status":"done","warning":"live"} {"status":"done"}`}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site, path := restoredFor(t, "testdata/format-2-edits.db.gz")
			conn, err := sqlite3.Open(path)
			must(t, err)
			must(t, errors.Join(conn.Exec("DELETE FROM edits WHERE id != 'form';"+c.change), conn.Close()))
			site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "form", "near", "status", `"open"`, "warning", `"live"`))
			reopen(t, path, only(site, "ana")).sync().wantProblems(c.problems...)
			newApp(t, configFor(site, "ben"), north).sync().want(order("north", "form"), `synced near {"hours":2,"status":"open","warning":"live"}`)
		})
	}
}

func TestPutKeepsAFieldThatItsOwnCallAddsTo(t *testing.T) {
	t.Parallel()
	site, ana, ben := pair(t, north)
	other := order("north", "other")
	ana.apply(client.Put(other, client.Fields{})).sync()
	site.Write("north", devicetest.Edit(pb.Edit_DELETE, "order", "other", ""))
	ana.apply(client.Patch(other, client.Fields{"n": 1}), client.Patch(seventeen, client.Fields{"hours": 5}))
	ana.apply(client.Add(seventeen, client.Fields{"hours": 1}), client.Put(seventeen, client.Fields{"hours": 6})).sync()
	ana.wantProblems(`conflict deleted {"n":1} {"n":1}`, `rejected aborted {"hours":5} null`)
	ben.sync().want(seventeen, `synced p {"hours":6}`)
}

// The edit that the put has counted on fails when it is offered again.
func TestPutIsParkedWithAnEarlierEditThatFailsAfterARestore(t *testing.T) {
	t.Parallel()
	for _, earlier := range []client.Edit{client.Patch(seventeen, client.Fields{"hours": 5}), addHours(5), client.Put(seventeen, client.Fields{"status": "open", "hours": 5})} {
		for _, state := range []string{"unsent", "sealed", "settled", "settled behind a move"} {
			t.Run(fmt.Sprint(earlier.Op, " ", state), func(t *testing.T) {
				t.Parallel()
				site, ana, _ := pair(t, north, south)
				other, form := order("north", "other"), seventeen
				ana.apply(client.Put(other, client.Fields{})).sync()
				restore := site.BackUp()
				ana.apply(client.Patch(other, client.Fields{"n": 1}), earlier).sync()
				if strings.HasSuffix(state, "move") {
					form = inTheSouth
					ana.apply(client.Move(seventeen, "south")).sync()
				}
				ana.apply(client.Put(form, client.Fields{"hours": 5}))
				if state == "sealed" {
					ana = ana.loseReceipts(site, "ana")
				} else if state != "unsent" {
					ana.sync()
				}
				site = restore()
				site.Write("north", devicetest.Edit(pb.Edit_DELETE, "order", "other", ""))
				ana = ana.as(only(site, "ana")).sync()
				calls := map[int64]bool{}
				for _, p := range ana.problems() {
					if calls[int64(p.Call)] = true; p.Code != "outcome_unknown" {
						t.Errorf("a problem is %+v", p)
					}
				}
				newApp(t, only(site, "ben"), north, south).sync().want(form, `synced p {"status":"open"}`)
				listed := listedCalls(t, site)
				if len(listed) != len(calls) || len(calls) < 2 {
					t.Fatalf("of %d parked calls the office has %+v", len(calls), listed)
				}
				site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "other", ""))
				for _, c := range listed {
					must(t, c.force(site))
				}
				newApp(t, only(site, "ben"), north, south).sync().want(form, `synced p {"hours":5}`)
			})
		}
	}
}

// Release 0.3.0 did not say whether the delete was made before its table was dropped, and so whether its author saw the record.
func TestPutOfFormat2FailsWithADeleteInADroppedTable(t *testing.T) {
	t.Parallel()
	site, ana, ben := pair(t, north)
	ana.apply(client.Delete(seventeen)).apply(client.Put(seventeen, client.Fields{"new": true}))
	must(t, errors.Join(ana.SetNeeds(south), ana.Close()))
	asFormat2(t, ana.path)
	reopen(t, ana.path, configFor(site, "ana")).sync().wantProblems("conflict changed null null", `rejected aborted {"new":true} null`)
	ben.sync().want(seventeen, `synced p {"status":"open"}`)
}

func TestPutRemovesNoFieldOfAHiddenRecordThatTheAppHasNotBeenShown(t *testing.T) {
	t.Parallel()
	site, ana, ben := pair(t, north)
	must(t, ana.SetNeeds(client.Need{Region: "north", Type: "order", Under: "q"}))
	ana = ana.apply(client.Put(seventeen, client.Fields{"a": 1})).as(configFor(site, "ana"))
	form, err := ana.Get(t.Context(), seventeen)
	must(t, err)
	form.Fields["b"] = 2
	ana.apply(client.Put(seventeen, form.Fields)).sync().wantProblems()
	ben.sync().want(seventeen, `synced p {"a":1,"b":2,"status":"open"}`)
}
