package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// In these tests something happens between a download and the form's save, after which the download must still be news to the form.

func TestADismissedProblemOfTheTabletsOwnStillLeavesAConflict(t *testing.T) {
	site, a := withOrder(t)
	form := a.open(seventeen)
	officePatches(site, "", "note", `"live wire"`)
	a.sync().view()
	problem := a.apply(saved(form, nil)).wantProblems(`conflict kept_server {"note":"","status":"open"} {"note":""}`)[0]
	must(t, a.Resolve(problem.ID))
	a.apply(saved(form, onMyWay)).sync().wantProblems(`conflict overwrote {"note":"on my way","status":"open"} {"note":"live wire"}`)
}

func TestAPutCanSetAValueBackWhereTheServerWins(t *testing.T) {
	site, a := withOrder(t)
	must(t, site.Admin().Call(site.Ctx, http.MethodPost, office.PolicyPath, office.Rule{Type: "order", Winner: office.WinnerServer}, nil))
	a.open(seventeen)
	officePatches(site, "", "status", `"cancelled"`)
	reopened := saved(a.sync().open(seventeen), client.Fields{"status": "open"})
	a.apply(reopened)
	for range 2 { // the tablet's problem, and then the server's
		problem := a.sync().wantProblems(`conflict kept_server {"note":"","status":"open"} {"status":"open"}`)[0]
		must(t, a.Resolve(problem.ID, reopened))
	}
	a.sync().want(seventeen, `synced p {"note":"","status":"open"}`)
}

func TestAnEditThatRepeatsADownloadedValueDoesNotMakeItTheTabletsOwn(t *testing.T) {
	t.Parallel()
	for _, synced := range []bool{false, true} {
		t.Run(fmt.Sprint(synced), func(t *testing.T) {
			site, a := withOrder(t)
			form := a.open(seventeen)
			officePatches(site, "q", "status", `"cancelled"`, "hazard", `"live wire"`)
			other := a.sync().open(seventeen)
			if a.apply(client.Patch(seventeen, saved(other, onMyWay).Fields).At(other.Place)); synced {
				a.sync()
			}
			a.apply(saved(form, onMyWay).At(form.Place)).sync().wantProblems(unsure)
			a.want(seventeen, "problem q"+merged[1:])
		})
	}
}

func TestThePutOfAnAppThatNeverReadsIsNotDropped(t *testing.T) {
	site, a := withOrder(t)
	put := client.Put(seventeen, client.Fields{"status": "free"})
	a.apply(put).sync()
	officePatches(site, "", "status", `"busy"`)
	a.sync().as(configFor(site, "ana")).apply(put).sync().wantProblems(`conflict kept_server {"status":"free"} {"status":"free"}`)
}

func TestANamedEditMeetsWhatChangedWhileItsRecordWasAway(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"need dropped", "moved"} {
		t.Run(how, func(t *testing.T) {
			site, a := withOrder(t)
			form := a.open(seventeen)
			if how == "moved" {
				officeMoves(site, "north", "south")
				a.sync()
				officeMoves(site, "south", "north")
			} else {
				must(t, a.SetNeeds(south))
				must(t, a.sync().SetNeeds(north))
			}
			officeCancels(site)
			a.sync().apply(addHours(1)).withdrawFirst().apply(claim.From(form)).sync().wantProblems(overwrote)
		})
	}
}

func TestAFormMeetsAChangeThatCameWithARivalsMove(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		edit     client.Edit
		problems string
	}{
		"patch":       {client.Patch(inTheSouth, claim.Fields), "patch:overwrote"},
		"other field": {client.Patch(inTheSouth, onMyWay), ""},
		"put":         {client.Put(inTheSouth, client.Fields{"status": "open", "note": ""}), "put:kept_server"},
		"delete":      {client.Delete(inTheSouth), "delete:changed"},
	} {
		t.Run(name, func(t *testing.T) {
			site, a := withOrder(t)
			a.open(seventeen)
			officeCancels(site)
			officeMoves(site, "north", "south")
			a.sync().open(inTheSouth)
			if got := a.apply(c.edit).sync().problemCodes(); got != c.problems {
				t.Fatalf("the problems are %q", got)
			}
			if c.edit.Op == client.Delete(inTheSouth).Op {
				must(t, a.Resolve(a.problems()[0].ID, c.edit))
				a.sync().want(inTheSouth, "none")
			}
		})
	}
}

func TestAFormDoesNotBringBackItsOwnRecordThatNoDownloadHasShown(t *testing.T) {
	site, a := withOrder(t)
	eighteen := order("north", 18)
	a = a.apply(client.Put(eighteen, onMyWay)).loseReceipts(site, "ana")
	site.Write("north", devicetest.Edit(pb.Edit_DELETE, "order", "18", ""))
	site.Trim()
	a.sync().apply(client.Put(eighteen, client.Fields{"note": "here"})).sync().want(eighteen, "none")
	if a.problemCodes() != "put:deleted" {
		t.Errorf("%+v", a.problems())
	}
}

func TestADraftIsSafeInAStoreThatHasStartedAgain(t *testing.T) {
	site, _ := withOrder(t)
	config := configFor(site, "ana")
	config.Key = aKey
	a := newApp(t, config, north).sync()
	a.open(seventeen)
	a = a.clone(config) // which has no copy of the list of tables
	must(t, errors.Join(a.Close(), os.Remove(a.path+"-schema")))
	flip(t, a.path, byteAt(0))
	officeCancels(site)
	a = reopen(t, a.path, config)
	must(t, a.SetNeeds(north))
	a.sync().apply(claim).sync().wantProblems("parked store_damaged null null", overwrote)
}

func TestAFormMeetsARecordThatHasComeAfterTheTabletRemovedItsOwn(t *testing.T) {
	t.Parallel()
	t.Run("moved back", func(t *testing.T) {
		site, a := withOrder(t)
		a.open(seventeen)
		must(t, a.SetNeeds(north))
		a.apply(client.Move(seventeen, "south")).sync()
		officeCancels(officeMoves(site, "south", "north"))
		a.sync().apply(claim).sync().wantProblems(overwrote)
	})
	t.Run("failed create", func(t *testing.T) {
		site, a := withOrder(t)
		eighteen := order("north", 18)
		a.apply(client.Put(eighteen, onMyWay).IfNew()).open(eighteen)
		site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "18", "p", "note", `"live wire"`))
		if a.sync().apply(client.Delete(eighteen)).sync(); a.problemCodes() != "put:precondition_failed delete:changed" {
			t.Errorf("%+v", a.problems())
		}
	})
}

func TestANamedPutDoesNotRepeatAnEditThatItsFormNeverHad(t *testing.T) {
	t.Parallel()
	for name, between := range map[string]client.Edit{
		"patch": claim, "add": addHours(3), "removal": client.Patch(seventeen, client.Fields{"status": client.Absent}),
		"one that the form has too": client.Patch(seventeen, client.Fields{"status": "claimed", "note": "on my way"}),
	} {
		t.Run(name, func(t *testing.T) {
			_, a := withOrder(t)
			form := a.open(seventeen)
			a.apply(between).apply(saved(form, onMyWay).From(form)).withdrawFirst().sync()
			a.want(seventeen, `synced p {"note":"on my way","status":"open"}`)
		})
	}
}

func TestANamedPutsRequestDoesNotFallBackOnAnEditThatItsFormNeverHad(t *testing.T) {
	j, a := newJudge(t)
	form := a.open(seventeen)
	a.apply(client.Patch(seventeen, client.Fields{"hours": 2})).apply(saved(form, onMyWay).From(form)).sync()
	sent := j.requests()
	if fallbacks := string(sent[1].Fields.Fallbacks); strings.Contains(fallbacks, "hours") {
		t.Errorf("the put falls back on %s", fallbacks)
	}
	j.decide(sent[0], "P0001")
	if got := a.sync().sees(seventeen); !strings.Contains(got, `{"hours":1,"note":"on my way"}`) {
		t.Errorf("it shows %s", got)
	}
}
