package client_test

import (
	"errors"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestEditsThatARestoreLostWaitInViewForTheirAuthor(t *testing.T) {
	t.Parallel()
	site, tablet, _ := pair(t, north, south)
	held, moved := order("north", "held"), order("north", "moved")
	tablet.apply(client.Put(held, client.Fields{"status": "started"}), client.Put(moved, client.Fields{"n": 1})).sync()
	site.Write("north", devicetest.Edit(pb.Edit_PATCH, "order", "held", "", "status", `"closed"`))
	restore := site.BackUp()
	tablet.apply(client.Patch(seventeen, client.Fields{"status": "done"}), client.Add(seventeen, client.Fields{"hours": 8})).sync()
	tablet.apply(client.Move(moved, "south")).sync()

	restored := restore()
	for range 2 {
		tablet = tablet.as(only(restored, "ben"))
		must(t, tablet.Sync(t.Context()))
		tablet.want(seventeen, `pending p {"hours":8,"status":"done"}`)
		tablet.want(order("south", "moved"), `pending  {"n":1}`)
		tablet.want(moved, "none")
		tablet.want(held, `synced  {"status":"closed"}`)
		calls, err := tablet.Unsaved()
		if s := tablet.status(); err != nil || len(calls) != 2 || calls[0].Author != "ana" || s.Unsaved != 3 || s.Waiting["ana"] != 3 {
			t.Fatalf("%+v, %+v, %v", s, calls, err)
		}
	}
	// What the backup holds keeps nobody waiting, and what it lacks is not sent in another's name.
	must(t, tablet.apply(client.Patch(held, client.Fields{"by": "ben"})).Sync(t.Context()))
	if err := tablet.apply(client.Patch(seventeen, client.Fields{"status": "checked"})).Sync(t.Context()); !errors.Is(err, client.ErrEditsWait) {
		t.Errorf("an edit behind a lost one: %v", err)
	}
	other := newApp(t, configFor(restored, "cy"), north, south).sync()
	other.want(held, `synced  {"by":"ben","status":"closed"}`)
	other.want(seventeen, `synced p {"status":"open"}`)

	tablet = tablet.as(only(restored, "ana"))
	must(t, tablet.Sync(t.Context()))
	tablet = tablet.as(only(restored, "ben")).sync()
	tablet.wantProblems()
	for _, a := range []*app{tablet, other.sync()} {
		a.want(seventeen, `synced p {"hours":8,"status":"checked"}`)
		a.want(order("south", "moved"), `synced  {"n":1}`)
		a.want(moved, "none")
	}
}

func TestUsersEditsKeepTheirOrderAfterARestore(t *testing.T) {
	t.Parallel()
	site, tablet, _ := pair(t, north)
	restore := site.BackUp()
	mistake := order("north", "mistake")
	tablet.apply(client.Put(mistake, client.Fields{}))
	for i, user := range []string{"ana", "ben", "ana", "ben"} {
		tablet = tablet.as(configFor(site, user)).apply(client.Append(seventeen, client.Fields{"log": i}), client.Patch(seventeen, client.Fields{"status": i})).sync()
	}
	tablet.apply(client.Delete(mistake)).sync()

	for range 2 { // the second time, the uploads have been lost and offered before
		restored := restore()
		for _, user := range []string{"ben", "ana", "ben", "ana"} {
			tablet = tablet.as(only(restored, user))
			if err := tablet.Sync(t.Context()); err != nil && !errors.Is(err, client.ErrEditsWait) {
				t.Fatal(err)
			}
			tablet.want(seventeen, `pending p {"log":[0,1,2,3],"status":3}`)
		}
		tablet = tablet.as(only(restored, "ben")).sync()
		tablet.wantProblems()
		tablet.want(seventeen, `synced p {"log":[0,1,2,3],"status":3}`)
		tablet.want(mistake, "none")
	}
}

func TestEditBehindALostCreateThatFailsIsAProblem(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	restore := site.BackUp()
	tablet := newApp(t, configFor(site, "ana"), north).apply(client.Put(seventeen, client.Fields{"kind": "tree"}).IfNew()).sync()
	tablet = tablet.as(configFor(site, "ben")).apply(client.Patch(seventeen, client.Fields{"species": "oak"})).sync()
	restored := restore()
	restored.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "17", "", "kind", `"pole"`))
	tablet = tablet.as(only(restored, "ben"))
	if err := tablet.Sync(t.Context()); !errors.Is(err, client.ErrEditsWait) {
		t.Fatal(err)
	}
	tablet = tablet.as(only(restored, "ana")).sync().as(only(restored, "ben")).sync()
	tablet.wantProblems(`rejected precondition_failed {"kind":"tree"} null`, `rejected aborted {"species":"oak"} null`)
	tablet.want(seventeen, `problem  {"kind":"pole"}`)
}
