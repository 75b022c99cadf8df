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
	tablet.wantParked(`{"kind":"tree"}`, `{"species":"oak"}`)
	wantInDoubt(t, restored, 2)
	tablet.want(seventeen, `problem  {"kind":"pole"}`)
}

func TestAbsentUserHoldsUpOnlyTheirRecordsAfterARestore(t *testing.T) {
	t.Parallel()
	site, tablet, _ := pair(t, north, south)
	own, moved := order("north", "own"), order("north", "moved")
	tablet.apply(client.Put(own, client.Fields{}), client.Put(moved, client.Fields{})).sync()
	restore := site.BackUp()
	note := func(r client.Ref, n int) client.Edit { return client.Append(r, client.Fields{"log": n}) }
	tablet.apply(note(seventeen, 0), note(moved, 0)).sync()
	tablet = tablet.as(configFor(site, "ben"))
	for _, e := range []client.Edit{note(seventeen, 1), client.Move(moved, "south"), note(own, 1), note(own, 2), note(seventeen, 2)} {
		tablet.apply(e).sync()
	}
	syncWhatCan := func(site *devicetest.Site, log string) {
		t.Helper()
		tablet = tablet.as(only(site, "ben"))
		if err := tablet.Sync(t.Context()); !errors.Is(err, client.ErrEditsWait) {
			t.Fatal(err)
		}
		other := newApp(t, configFor(site, "cy"), north).sync()
		other.want(own, `synced  {"log":`+log+`}`)
		other.want(seventeen, `synced p {"status":"open"}`)
		other.want(moved, `synced  {}`)
	}
	finish := func(site *devicetest.Site) {
		t.Helper()
		tablet = tablet.as(only(site, "ana"))
		must(t, tablet.Sync(t.Context()))
		tablet = tablet.as(only(site, "ben")).sync()
		tablet.wantProblems()
		other := newApp(t, configFor(site, "cy"), north, south).sync()
		other.want(own, `synced  {"log":[1,2,3,4]}`)
		other.want(seventeen, `synced p {"log":[0,1,2,3],"status":"open"}`)
		other.want(order("south", "moved"), `synced  {"log":[0]}`)
	}

	restored := restore()
	syncWhatCan(restored, "[1,2]")
	tablet.apply(note(seventeen, 3)).apply(note(own, 3))
	syncWhatCan(restored, "[1,2,3]")
	restoreWithGaps := restored.BackUp()
	tablet.apply(note(own, 4))
	syncWhatCan(restored, "[1,2,3,4]")
	finish(restored)

	// This backup has later uploads of Ben's, and lacks earlier ones.
	restored = restoreWithGaps()
	syncWhatCan(restored, "[1,2,3,4]")
	finish(restored)
}

func TestCreateStaysBehindTheDeleteThatFreesItsIDAfterARestore(t *testing.T) {
	t.Parallel()
	for _, creator := range []string{"ana", "ben"} {
		t.Run(creator, func(t *testing.T) {
			t.Parallel()
			site, tablet, _ := pair(t, north, south)
			tablet.apply(client.Move(seventeen, "south")).sync()
			restore := site.BackUp()
			tablet.apply(client.Put(order("south", "other"), client.Fields{})).sync().apply(client.Delete(inTheSouth)).sync()
			tablet = tablet.as(configFor(site, creator)).apply(client.Put(seventeen, client.Fields{"new": true})).sync()
			restored := restore()
			for _, user := range []string{creator, "ana", creator} {
				tablet = tablet.as(only(restored, user))
				if err := tablet.Sync(t.Context()); err != nil && !errors.Is(err, client.ErrEditsWait) {
					t.Fatal(err)
				}
			}
			tablet.wantProblems()
			tablet.want(seventeen, `synced  {"new":true}`)
			tablet.want(inTheSouth, "none")
		})
	}
}
