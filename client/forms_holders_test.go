package client_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// In these tests a form outlasts something other than a change of its record's values: the record itself, a need, a user or a problem.

func eachNaming(t *testing.T, test func(t *testing.T, from func(client.Edit, client.Record) client.Edit)) {
	t.Parallel()
	t.Run("named", func(t *testing.T) { test(t, client.Edit.From) })
	t.Run("unnamed", func(t *testing.T) { test(t, func(e client.Edit, _ client.Record) client.Edit { return e }) })
}

func anotherTakesTheID(site *devicetest.Site) {
	site.Write("south", devicetest.Edit(pb.Edit_PUT, "order", "17", "p", "customer", `"another"`))
	officeMoves(site, "south", "north")
}

func TestAFormDoesNotReachARecordThatHasTakenItsID(t *testing.T) {
	eachNaming(t, func(t *testing.T, from func(client.Edit, client.Record) client.Edit) {
		t.Parallel()
		for _, how := range []string{"in one download", "in two", "while not needed", "after the save"} {
			t.Run(how, func(t *testing.T) {
				site, a := withOrder(t)
				form := a.open(seventeen)
				if how == "while not needed" {
					must(t, a.SetNeeds(south))
					must(t, a.sync().SetNeeds(north, south))
				}
				edits := []client.Edit{from(addHours(3), form), client.Put(order("north", 18), onMyWay)}
				officeDeletes(site)
				if how == "in two" || how == "after the save" {
					a.sync()
				}
				anotherTakesTheID(site)
				want := "add:deleted put:aborted"
				if how == "after the save" {
					edits[0], want = from(saved(form, client.Fields{"hours": 3}), form), "put:deleted put:aborted"
				} else {
					a.sync().view()
				}
				a.apply(edits...).sync().want(seventeen, `problem p {"customer":"another"}`)
				if a.want(order("north", 18), "none"); a.problemCodes() != want {
					t.Fatalf("%+v", a.problems())
				}
				must(t, a.ResolveAll([]int64{a.problems()[0].ID, a.problems()[1].ID}))
				a.apply(from(addHours(1), a.open(seventeen))).sync().want(seventeen, `synced p {"customer":"another","hours":1}`)
			})
		}
	})
}

func TestAFormsPhotoDoesNotReachARecordThatHasTakenItsID(t *testing.T) {
	site, a := withOrder(t)
	a.open(seventeen)
	officeDeletes(site)
	anotherTakesTheID(site)
	_, err := a.sync().Attach(seventeen, "photo", "mine.jpg", strings.NewReader("mine"))
	must(t, err)
	a.sync().want(seventeen, `problem p {"customer":"another"}`)
}

func TestAFormOfTheNewHolderOfAnIDMeetsNoProblem(t *testing.T) {
	site, a := withOrder(t)
	a.open(seventeen)
	officeDeletes(site)
	anotherTakesTheID(site)
	form := a.sync().open(seventeen)
	officePatches(site, "", "customer", `"renamed"`)
	a.sync().apply(claim.From(form)).apply(addHours(1).From(form)).sync().apply(addHours(1).From(form)).sync()
	a.want(seventeen, `synced p {"customer":"renamed","hours":2,"status":"claimed"}`)
}

func TestAFormOfAFailedCreateDoesNotReachTheRecordThatWasThere(t *testing.T) {
	eachNaming(t, func(t *testing.T, from func(client.Edit, client.Record) client.Edit) {
		site, a := withOrder(t)
		eighteen := order("north", 18)
		form := a.apply(client.Put(eighteen, onMyWay).IfNew()).open(eighteen)
		site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "18", "p", "customer", `"another"`))
		a.sync().apply(from(client.Add(eighteen, client.Fields{"hours": 3}), form)).sync().want(eighteen, `problem p {"customer":"another"}`)
		if a.problemCodes() != "put:precondition_failed add:deleted" {
			t.Errorf("%+v", a.problems())
		}
	})
}

func TestAFormOutlastsTheNeedForItsRecord(t *testing.T) {
	t.Parallel()
	for _, dropped := range []bool{false, true} {
		t.Run(fmt.Sprint(dropped), func(t *testing.T) {
			site, a := withOrder(t)
			site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "18", "p"), devicetest.Edit(pb.Edit_PUT, "order", "19", "z"))
			site.Split(record.Table{Region: "north", Type: "order"}, "x")
			eighteen := order("north", 18)
			a.sync().view()
			must(t, a.SetNeeds(client.Need{Region: "north", Type: "order", Under: "z"}))
			if dropped {
				a.sync()
			}
			officePatches(site, "z", "status", `"cancelled"`)
			site.Write("north", devicetest.Edit(pb.Edit_DELETE, "order", "18", ""))
			if dropped {
				a.sync()
			}
			a.apply(client.Put(eighteen, onMyWay)).sync().apply(claim).sync()
			if a.problemCodes() != "put:deleted patch:overwrote" {
				t.Fatalf("%+v", a.problems())
			}
			problem := a.problems()[0]
			must(t, a.Resolve(problem.ID, problem.Edit.At("z")))
			a.sync().want(eighteen, `synced z {"note":"on my way"}`)
		})
	}
}

func TestAPutDoesNotSetBackWhatAnotherUserHasSaved(t *testing.T) {
	t.Parallel()
	for _, synced := range []bool{false, true} {
		t.Run(fmt.Sprint(synced), func(t *testing.T) {
			site, a := withOrder(t)
			form := a.open(seventeen)
			a = a.as(configFor(site, "ben")).apply(client.Patch(seventeen, client.Fields{"status": "cancelled", "hazard": "live wire"}))
			if synced {
				a.sync()
			}
			a = a.as(configFor(site, "ana"))
			a.view()
			problem := a.apply(saved(form, onMyWay)).wantProblems(unsure)[0]
			a.want(seventeen, "pending "+merged)
			must(t, a.Resolve(problem.ID))
			// She may mean it, or have saved the same form again.
			a.apply(saved(form, onMyWay)).wantProblems(`conflict overwrote {"note":"on my way","status":"open"} {"hazard":"live wire","status":"cancelled"}`)
		})
	}
}

func TestAValueIsKeptThatAFormReplacesAfterItsConflictWasDismissed(t *testing.T) {
	site, a := withOrder(t)
	must(t, site.Admin().Call(site.Ctx, http.MethodPost, office.PolicyPath, office.Rule{Type: "order", Winner: office.WinnerServer}, nil))
	a.open(seventeen)
	officeCancels(site)
	must(t, a.Resolve(a.sync().apply(claim).sync().wantProblems(`conflict kept_server {"status":"claimed"} {"status":"claimed"}`)[0].ID))
	a.apply(claim).sync().wantProblems(overwrote)
	a.want(seventeen, `problem p {"hazard":"live wire","note":"","status":"claimed"}`)
}

func TestAnAddFromAFormMeetsTheRemovalOfItsField(t *testing.T) {
	eachNaming(t, func(t *testing.T, from func(client.Edit, client.Record) client.Edit) {
		site, a := withOrder(t)
		officePatches(site, "", "hours", "5")
		form := a.sync().open(seventeen)
		site.Write("north", &pb.Edit{Op: pb.Edit_PATCH, Type: "order", Id: "17", Fields: []*pb.Field{{Name: "hours", Kind: pb.Field_ABSENT}}})
		problem := a.sync().apply(from(addHours(1), form)).sync().wantProblems(`conflict removed {"hours":1} {"hours":1}`)[0]
		must(t, a.Resolve(problem.ID))
		a.apply(from(addHours(2), a.open(seventeen))).sync().want(seventeen, `synced p {"hours":2,"note":"","status":"open"}`)
	})
}
