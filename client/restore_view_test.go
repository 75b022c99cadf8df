package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// view lists all that the app sees, whatever its state.
func (a *app) view() (records []string) {
	for r, err := range a.Select(a.t.Context(), "1") {
		must(a.t, err)
		records = append(records, fmt.Sprint(r.Ref, " ", r.Place, " ", jsonOf(a.t, r.Fields)))
	}
	slices.Sort(records)
	return records
}

// syncsUnchanged syncs as a user, and wants the same view at each step of the sync as before it.
func (a *app) syncsUnchanged(site *devicetest.Site, user string, story []string) *app {
	a.t.Helper()
	want, config := a.view(), only(site, user)
	var wrong []string
	look := func() {
		if got := a.view(); wrong == nil && !slices.Equal(got, want) {
			wrong = append(got, "")
		}
	}
	config.Progress = func(client.Progress) { look() }
	a = a.as(config)
	if err := a.Sync(a.t.Context()); err != nil && !errors.Is(err, client.ErrEditsWait) {
		a.t.Fatal(err)
	}
	if look(); wrong != nil {
		a.t.Fatalf("%s's sync shows\n%q, not\n%q, after\n%q", user, wrong, want, story)
	}
	return a
}

// Nobody else writes, so whatever a restore loses, no sync may change what the two users of a tablet see.
func TestALoneTabletsViewOutlastsEveryRestore(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, regions, users := rand.New(rand.NewPCG(seed, 30)), []string{"north", "south", "east"}, []string{"ana", "ben"}
			site := devicetest.NewSite(t, 1)
			tablet := newApp(t, only(site, "ana"), north, south, client.Need{Region: "east", Type: "order"})
			var refs []client.Ref
			create := func(id int) client.Edit {
				refs = append(refs, order(regions[random.IntN(3)], id))
				return client.Put(refs[len(refs)-1], client.Fields{"log": []int{0}, "hours": 0})
			}
			tablet.apply(create(-1), create(-2), create(-3)).sync()
			restores := []func() *devicetest.Site{site.BackUp()}
			var story []string
			for step := 1; step <= 75; step++ {
				var edit client.Edit
				at, choice := random.IntN(len(refs)), random.IntN(40)
				switch ref, to := refs[at], regions[random.IntN(3)]; {
				case step%25 == 0:
					from := random.IntN(len(restores))
					site, story = restores[from](), append(story, fmt.Sprint("restore ", from))
					continue
				case choice < 1:
					restores, story = append(restores, site.BackUp()), append(story, "backup")
					continue
				case choice < 14:
					user := users[random.IntN(2)]
					tablet, story = tablet.syncsUnchanged(site, user, story), append(story, "sync "+user)
					continue
				case choice < 16:
					edit = create(step)
				case choice < 18 && len(refs) > 1:
					edit, refs = client.Delete(ref), slices.Delete(refs, at, at+1)
				case choice < 26 && to != ref.Region:
					edit, refs[at].Region = client.Move(ref, to), to
				case choice < 28:
					edit = client.Patch(ref, client.Fields{"hours": step}).At(fmt.Sprint("p", step))
				case choice < 32:
					edit = client.Patch(ref, client.Fields{"status": step})
				case choice < 36:
					edit = client.Add(ref, client.Fields{"hours": step})
				default:
					edit = logs(ref, step)
				}
				tablet.apply(edit)
				story = append(story, fmt.Sprint(edit.Op, " ", edit.Ref, " ", edit.To, edit.Fields))
			}
			for turn := 0; turn < 2 || tablet.status().Unsaved > 0 && turn < 150; turn++ {
				tablet, story = tablet.syncsUnchanged(site, users[turn%2], story), append(story, "sync "+users[turn%2])
			}
			tablet.sync().wantProblems()
			if n := tablet.count("SELECT count(*) FROM records WHERE state = 'synced'"); n != len(refs) {
				t.Errorf("%d of %d records are synced", n, len(refs))
			}
		})
	}
}

func TestALostMoveShowsItsRecordThoughTheTabletNoLongerHadIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		needs []client.Need
		since func(*devicetest.Site, *app)
		want  string
	}{
		"the target is not needed": {[]client.Need{north}, func(*devicetest.Site, *app) {}, `{"status":"open"}`},
		"the office moved it on":   {[]client.Need{north, south}, func(site *devicetest.Site, _ *app) { officeMoves(site, "south", "east") }, `{"status":"open"}`},
		"the office moved it back": {[]client.Need{north, south}, func(site *devicetest.Site, _ *app) { officeMoves(site, "south", "north") }, `{"status":"open"}`},
		"the office deleted it after an add": {[]client.Need{north, south}, func(site *devicetest.Site, tablet *app) {
			tablet.apply(client.Add(inTheSouth, client.Fields{"hours": 8})).sync()
			site.Write("south", devicetest.Edit(pb.Edit_DELETE, "order", "17", ""))
		}, `{"hours":8,"status":"open"}`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site, tablet, _ := pair(t, c.needs...)
			restore := site.BackUp()
			c.since(site, tablet.apply(client.Move(seventeen, "south").At("q")).sync())
			tablet.sync().want(inTheSouth, "none")
			site = restore()
			tablet = tablet.returnsTo(site, "ben")
			tablet.want(seventeen, "none")
			tablet.want(inTheSouth, "pending q "+c.want)
			tablet.returnsTo(site, "ana").sync().wantProblems()
			newApp(t, only(site, "cy"), south).sync().want(inTheSouth, "synced q "+c.want)
		})
	}
}

// Ana's calls leave their uploads to wait for Ben's after the first restore. The second holds them there, and the third does not.
func TestCallsThatHaveVacatedAnUploadStayInViewWhicheverBackupIsRestored(t *testing.T) {
	t.Parallel()
	for _, edit := range []client.Edit{client.Patch(seventeen, client.Fields{"status": "done"}), logs(seventeen, 2), client.Move(seventeen, "south")} {
		t.Run(fmt.Sprint(edit.Op), func(t *testing.T) {
			t.Parallel()
			site, tablet, _ := pair(t, north, south)
			early := site.BackUp()
			tablet = tablet.returnsTo(site, "ben").apply(logs(seventeen, 1)).sync()
			tablet = tablet.returnsTo(site, "ana").apply(edit).sync()
			late := site.BackUp()
			var story []string
			for _, round := range []struct {
				restore func() *devicetest.Site
				users   []string
			}{{early, []string{"ana", "ben"}}, {late, []string{"cy", "ben"}}, {early, []string{"cy", "ben", "ana", "ben", "ana"}}} {
				site, story = round.restore(), append(story, "restore")
				for _, user := range round.users {
					tablet, story = tablet.syncsUnchanged(site, user, story), append(story, user)
				}
			}
			tablet.sync().wantProblems()
			if got, want := newApp(t, only(site, "di"), north, south).sync().view(), tablet.view(); !slices.Equal(got, want) {
				t.Errorf("the cluster has %q, not %q", got, want)
			}
		})
	}
}

func TestALostMoveShowsTheLostAddBeforeIt(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	restore := site.BackUp()
	tablet := newApp(t, configFor(site, "ana"), north).sync().apply(addHours(5)).apply(client.Move(seventeen, "south")).sync()
	tablet.returnsTo(restore(), "ben").want(inTheSouth, `pending p {"hours":15}`)
}

// The record is away when the first upload is offered again, and back by the time that a second in the same request would arrive.
func TestCallsKeepTheirOrderWhenTheRecordMovesBackAfterARestore(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north, south)
	restore := site.BackUp()
	ana.apply(logs(seventeen, 1)).sync().apply(logs(seventeen, 2)).sync()
	site = officeMoves(restore(), "north", "south")
	proxy, config := site.NewProxy(), configFor(site, "ana")
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var offered atomic.Bool
	proxy.Rewrite = func(request []byte) []byte { // the link drops after the first upload
		end := 0
		for frames := 0; frames < 2 && end < len(request); frames++ {
			_, size := protowire.ConsumeBytes(request[end+1:])
			end += 1 + size
		}
		offered.Store(bytes.Contains(request[:end], []byte("log")))
		return request[:end]
	}
	proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
		if reply := forward(); !offered.Load() {
			_, _ = w.Write(reply)
			return
		}
		cancel()
		devicetest.Cut(w, nil)
	})
	ana = ana.as(config)
	if ana.Sync(ctx) == nil {
		t.Fatal("it synced without a reply")
	}
	ana = ana.as(only(officeMoves(site, "south", "north"), "ana")).sync()
	ana.wantParked(`{"log":1}`, `{"log":2}`)
	reviewByForce(t, site, 2)
	ana.sync().want(seventeen, `problem p {"log":[1,2],"status":"open"}`)
}
