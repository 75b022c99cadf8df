package client_test

import (
	"errors"
	"net/http"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestRestoreBringsBackNothingThatFailed(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north)
	must(t, site.Admin().Call(site.Ctx, http.MethodPost, office.PolicyPath, office.Rule{Type: "order", Field: "crew", Winner: office.WinnerServer}, nil))
	restores := map[string]func() *devicetest.Site{`"status":"open"`: site.BackUp()}
	site.Write("north", devicetest.Edit(pb.Edit_PATCH, "order", "17", "", "status", `"closed"`, "crew", `"office"`))
	ana.apply(client.Patch(seventeen, client.Fields{"crew": "ana", "a": 1}))
	ana.apply(client.Add(seventeen, client.Fields{"hours": 8}).If(client.Fields{"status": "open"}))
	ana.apply(client.Put(order("north", 18), client.Fields{})).sync()
	problems := ana.wantProblems(`conflict kept_server {"a":1,"crew":"ana"} {"crew":"ana"}`, `rejected precondition_failed {"hours":8} null`)
	restores[`"status":"closed"`] = site.BackUp() // this one holds the upload as it was first sent
	must(t, errors.Join(ana.Resolve(problems[0].ID), ana.Resolve(problems[1].ID, client.Add(seventeen, client.Fields{"hours": 8}))))
	ana.sync()

	for status, restore := range restores {
		crew := map[bool]string{true: `"crew":"office",`}[status == `"status":"closed"`]
		again := ana.clone(only(restore(), "ana")).sync()
		again.wantProblems()
		again.want(seventeen, `synced p {"a":1,`+crew+`"hours":8,`+status+`}`)
		again.want(order("north", 18), "synced  {}")
	}
}

func TestMovesAreOfferedAgainInOrder(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north, south)
	restore := site.BackUp()
	ana.apply(client.Append(seventeen, client.Fields{"log": 1})).apply(client.Move(seventeen, "south")).apply(client.Append(inTheSouth, client.Fields{"log": 2})).sync()
	ana.apply(client.Move(inTheSouth, "north")).apply(client.Append(seventeen, client.Fields{"log": 3})).sync()

	again := ana.clone(only(restore(), "ana")).sync()
	again.wantProblems()
	again.want(seventeen, `synced p {"log":[1,2,3],"status":"open"}`)
	again.want(inTheSouth, "none")

	// With a token that has lost the target, the record stays where it was, and what depended on the move is a problem.
	again = ana.clone(only(restore(), "ana", "north/*"))
	must(t, again.SetNeeds(north))
	again.sync().want(seventeen, `problem p {"log":[1],"status":"open"}`)
	again.wantProblems("rejected forbidden null null", `rejected aborted {"log":2} null`, "rejected aborted null null", `rejected aborted {"log":3} null`)
}

func TestEditsAfterACreateThatFailsOnARestoredClusterBecomeProblems(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	restore := site.BackUp()
	ana := newApp(t, configFor(site, "ana"), north).apply(client.Put(seventeen, client.Fields{"kind": "tree"}).IfNew()).sync()
	ana.apply(client.Patch(seventeen, client.Fields{"species": "oak"})).sync()
	restored := restore()
	restored.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "17", "", "kind", `"pole"`))
	ana = ana.as(only(restored, "ana")).sync()
	ana.wantParked(`{"kind":"tree"}`, `{"species":"oak"}`)
	wantInDoubt(t, restored, 2)
	ana.want(seventeen, `problem  {"kind":"pole"}`)
}

func TestStoreBelongsToOneClusterAndItsRestores(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	restore := site.BackUp()
	ana := newApp(t, configFor(site, "ana"), north).apply(client.Put(seventeen, client.Fields{})).sync().apply(client.Put(order("north", 18), client.Fields{}))
	unrelated := devicetest.NewSite(t, 1)
	for _, other := range []*devicetest.Site{unrelated, unrelated.BackUp()()} {
		ana = ana.as(only(other, "ana"))
		if err := ana.Sync(t.Context()); client.Code(err) != "other_cluster" || ana.status().Unsaved != 1 {
			t.Errorf("%v", err)
		}
		if got := newApp(t, configFor(other, "ben"), north).sync().count("SELECT count(*) FROM records"); got != 0 {
			t.Errorf("the other cluster got %d records", got)
		}
	}
	for _, own := range []*devicetest.Site{site, restore()} {
		ana = ana.as(only(own, "ana")).sync()
		if ana.count("SELECT count(*) FROM records WHERE state = 'synced'") != 2 {
			t.Errorf("%+v", ana.status())
		}
	}
}

func TestTabletKeepsOnlyItsOwnEditsOfADeletedRecord(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "17", "p", "phone", `"617-555-0001"`))
	a := newApp(t, configFor(site, "ana"), north, south).sync()
	r, err := a.Get(t.Context(), seventeen)
	must(t, err)
	r.Fields["status"] = "done"
	a.apply(client.Put(seventeen, r.Fields).At("q")).apply(client.Move(seventeen, "south")).sync()
	site.Write("south", devicetest.Edit(pb.Edit_DELETE, "order", "17", ""))
	if a.sync().filesHold("617-555") {
		t.Error("the store holds a deleted value that it never wrote")
	}
}

// The edit is already in an upload when the tablet hears of the restore.
func TestAnEditOnItsWayAtARestoreIsNotSentOnceItIsAProblem(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	restore := site.BackUp()
	ana := newApp(t, configFor(site, "ana"), north).apply(client.Put(seventeen, client.Fields{"kind": "tree"}).IfNew()).sync()
	ana.apply(client.Patch(seventeen, client.Fields{"species": "oak"}))
	restored := restore()
	restored.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "17", "", "kind", `"pole"`))
	ana = ana.as(only(restored, "ana")).sync()
	ana.wantParked(`{"kind":"tree"}`, `{"species":"oak"}`)
	wantInDoubt(t, restored, 2)
	ana.want(seventeen, `problem  {"kind":"pole"}`)
}
