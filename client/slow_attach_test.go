package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

// beginAttach returns once the copy is under way. The file's content is its name.
func (a *app) beginAttach(name string) (finish func() error) {
	a.t.Helper()
	return a.beginAttachTo(seventeen, name)
}

func (a *app) beginAttachTo(ref client.Ref, name string) (finish func() error) {
	a.t.Helper()
	content, feed := io.Pipe()
	ended := make(chan error, 1)
	go func() {
		_, err := a.Attach(ref, "photo", name, content)
		content.CloseWithError(err)
		ended <- err
	}()
	_, err := io.WriteString(feed, name)
	must(a.t, err)
	return func() error { return errors.Join(feed.Close(), <-ended) }
}

// undo withdraws the latest call of an operation.
func (a *app) undo(op client.Op) {
	a.t.Helper()
	calls, err := a.Unsaved()
	must(a.t, err)
	var id int64
	for _, call := range calls {
		if call.Edits[0].Op == op {
			id = call.ID
		}
	}
	must(a.t, a.Withdraw(id))
}

// photo describes the field wherever the record is, as "region value".
func (a *app) photo() string {
	a.t.Helper()
	var found []string
	for r, err := range a.Select(a.t.Context(), "id = '17'") {
		must(a.t, err)
		value := strings.Trim(jsonOf(a.t, r.Fields["photo"]), `"`)
		if files := r.Fields.Files(); len(files) > 0 {
			value = files[0].Name
		}
		found = append(found, fmt.Sprint(r.Region, " ", value))
	}
	return strings.Join(found, ", ")
}

func (a *app) problemCodes() (codes string) {
	a.t.Helper()
	problems, err := a.Problems()
	must(a.t, err)
	for _, p := range problems {
		codes += fmt.Sprint(p.Edit.Op, ":", p.Code, " ")
	}
	return strings.TrimSpace(codes)
}

// Each story is told with the copy ending after each of its steps, and must end as it does when the attach is awaited.
func TestASlowAttachEndsAsIfItWereAwaited(t *testing.T) {
	t.Parallel()
	type step func(ana, ben *app)
	own := func(e client.Edit) step { return func(ana, _ *app) { ana.apply(e) } }
	others := func(e client.Edit) step { return func(_, ben *app) { ben.apply(e).sync() } }
	undo := func(op client.Op) step { return func(ana, _ *app) { ana.undo(op) } }
	sync := func(ana, _ *app) { ana.sync() }
	set := func(ref client.Ref, field, value string) client.Edit {
		return client.Patch(ref, client.Fields{field: value})
	}
	remove, move, replace := client.Delete(seventeen), client.Move(seventeen, "south"), client.Put(seventeen, client.Fields{"photo": "none"})
	ifOpen := client.Fields{"status": "open"}
	urgent := others(set(seventeen, "status", "urgent"))
	for name, story := range map[string]struct {
		before, during  []step
		photo, problems string
	}{
		"delete":           {during: []step{own(remove), sync}},
		"withdrawn delete": {during: []step{own(remove), undo(client.OpDelete)}, photo: "north pole"},
		"refused delete":   {during: []step{urgent, own(remove), sync}, photo: "north pole", problems: "delete:changed"},
		"put":              {during: []step{own(replace), sync}, photo: "north none"},
		"withdrawn put":    {during: []step{own(replace), undo(client.OpPut)}, photo: "north pole"},
		"one of two withdrawn": {
			during: []step{own(remove), own(replace), undo(client.OpDelete), sync}, photo: "north none",
		},
		"refused patch": {
			during: []step{urgent, own(set(seventeen, "photo", "none").If(ifOpen)), sync}, photo: "north pole", problems: "patch:precondition_failed",
		},
		"refused patch of another field": {
			during: []step{urgent, own(set(seventeen, "status", "done").If(ifOpen)), sync}, photo: "north pole", problems: "patch:precondition_failed",
		},
		"move":           {during: []step{own(move), sync}, photo: "south pole"},
		"move and back":  {during: []step{own(move), sync, own(client.Move(inTheSouth, "north")), sync}, photo: "north pole"},
		"withdrawn move": {during: []step{own(move), undo(client.OpMove)}, photo: "north pole"},
		"move and patch": {during: []step{own(move), own(set(inTheSouth, "photo", "none")), sync}, photo: "south none"},
		"another's move": {during: []step{others(move), sync}, photo: "south pole"},
		"retake after another's move": {
			during: []step{others(move), sync, own(set(inTheSouth, "photo", "none")), sync}, photo: "south none",
		},
		"withdrawn retake after another's move": {
			during: []step{others(move), sync, own(set(inTheSouth, "photo", "none")), undo(client.OpPatch)}, photo: "south pole",
		},
		"delete after another's move": {during: []step{others(move), sync, own(client.Delete(inTheSouth)), sync}},
		"move back after another's":   {during: []step{others(move), sync, own(client.Move(inTheSouth, "north")), sync}, photo: "north pole"},
		"two moves of others": {
			during: []step{others(move), sync, others(client.Move(inTheSouth, "north")), sync}, photo: "north pole",
		},
		"namesake": {
			during: []step{others(remove), others(client.Put(inTheSouth, client.Fields{})), sync}, photo: "south null", problems: "patch:deleted",
		},
		"following patch": {during: []step{others(move), own(set(seventeen, "photo", "none")), sync}, photo: "south none"},
		"rival move":      {during: []step{others(move), own(move), own(set(inTheSouth, "photo", "none")), sync}, photo: "south none"},
		"another's photo": {during: []step{others(set(seventeen, "photo", "ben's")), sync}, photo: "north pole", problems: "patch:overwrote"},
		"another's delete": {
			during: []step{others(remove), sync}, problems: "patch:deleted",
		},
		"earlier condition fails after a move": {
			before: []step{urgent, others(move), own(set(seventeen, "status", "done").If(ifOpen))}, during: []step{sync},
			photo: "south null", problems: "patch:precondition_failed patch:aborted",
		},
		"earlier put withdrawn": {before: []step{own(replace)}, during: []step{undo(client.OpPut)}, photo: "north pole"},
		"earlier condition fails": {
			before: []step{urgent, own(set(seventeen, "status", "done").If(ifOpen))}, during: []step{sync},
			photo: "north null", problems: "patch:precondition_failed patch:aborted",
		},
	} {
		for end := range len(story.during) + 1 {
			t.Run(fmt.Sprint(name, " ", end), func(t *testing.T) {
				t.Parallel()
				site, ana, ben := pair(t, north, south)
				play := func(steps []step) {
					for _, s := range steps {
						s(ana, ben)
					}
				}
				play(story.before)
				finish := ana.beginAttach("pole")
				play(story.during[:end])
				must(t, finish())
				ana = ana.as(configFor(site, "ana"))
				play(story.during[end:])
				if story.problems == "" && ana.photo() != story.photo && ana.status().Unsaved > 0 {
					t.Errorf("before the sync, the photo is %q", ana.photo())
				}
				ana.sync()
				if got, problems := ben.sync().photo(), ana.problemCodes(); got != story.photo || ana.photo() != got || problems != story.problems {
					t.Fatalf("the photo is %q, and %q on its tablet, with the problems %q", got, ana.photo(), problems)
				}
				for r, err := range ben.Select(t.Context(), "id = '17'") {
					must(t, err)
					for _, file := range r.Fields.Files() {
						content, err := ben.Fetch(t.Context(), r.Ref, file)
						must(t, err)
						must(t, content.Close())
					}
				}
			})
		}
	}
}

func TestTheLaterOfTwoSlowAttachesWins(t *testing.T) {
	t.Parallel()
	for _, order := range [][2]int{{0, 1}, {1, 0}} {
		for _, between := range []string{"nothing", "sync", "delete and undo"} {
			_, ana, ben := pair(t, north)
			finish := []func() error{ana.beginAttach("first"), ana.beginAttach("retake")}
			if between == "delete and undo" {
				ana.apply(client.Delete(seventeen))
			}
			must(t, finish[order[0]]())
			if between == "sync" {
				ana.sync()
			}
			must(t, finish[order[1]]())
			if between == "delete and undo" {
				ana.undo(client.OpDelete)
			}
			ana.sync().wantProblems()
			if got := ben.sync().photo(); got != "north retake" {
				t.Errorf("in the order %v, with %s between them, the photo is %q", order, between, got)
			}
		}
	}
}

func TestASlowAttachKeepsTheUserWhomTheTokenNamed(t *testing.T) {
	t.Parallel()
	for _, slowToken := range []bool{false, true} {
		site, ana, _ := pair(t, north)
		config, token, answer := configFor(site, "ana"), site.Token("ana"), make(chan struct{})
		var slow atomic.Bool
		config.Token = func(context.Context, bool) (string, error) {
			if slow.Swap(false) {
				<-answer
			}
			return token, nil
		}
		for _, user := range []string{"ben", "ana"} { // he sees her call only if the store has known a token of his
			ana = ana.as(configFor(site, user))
			ana.Ready(north)
		}
		ana = ana.as(config)
		ana.Ready(north) // a reader without a token would not find the order
		slow.Store(slowToken)
		finish := ana.beginAttach("pole")
		close(answer)
		ana.SetUser("ben")
		ana.apply(client.Put(order("north", 18), client.Fields{}))
		must(t, finish())
		site.Eventually("the attach is Ana's", func() bool {
			calls, err := ana.Unsaved()
			return err == nil && len(calls) == 2 && calls[0].Author == "ben" && calls[1].Author == "ana"
		})
	}
}

func TestSuspendFailsASlowAttachAsSuspended(t *testing.T) {
	t.Parallel()
	_, ana, _ := pair(t, north)
	finish := ana.beginAttach("pole")
	must(t, errors.Join(ana.Suspend(), ana.Resume()))
	if err := finish(); !errors.Is(err, client.ErrSuspended) {
		t.Errorf("it ended with %v", err)
	}
	ana.sync().want(seventeen, `synced p {"status":"open"}`)
}

func TestAFormThatIsSavedDuringARetakeKeepsItWithoutAConflict(t *testing.T) {
	t.Parallel()
	_, ana, ben := pair(t, north)
	must(t, ana.beginAttach("first")())
	for _, synced := range []bool{false, true} {
		finish := ana.sync().beginAttach(fmt.Sprint(synced))
		ana.apply(client.Put(seventeen, client.Fields{"status": "done"}))
		if synced {
			ana.sync()
		}
		must(t, finish())
		ana.sync().wantProblems()
		if got := ben.sync().photo(); got != fmt.Sprint("north ", synced) {
			t.Errorf("the photo is %q", got)
		}
	}
}

func TestAFormThatCarriesTheOldPhotoKeepsTheRetake(t *testing.T) {
	t.Parallel()
	for _, story := range []string{"sync begin form", "sync begin form sync", "begin form undo", "sync begin ben sync form", "sync begin ben sync form sync"} {
		for _, overwrite := range []bool{false, true} {
			t.Run(fmt.Sprint(story, " ", overwrite), func(t *testing.T) {
				t.Parallel()
				_, ana, ben := pair(t, north)
				must(t, ana.beginAttach("first")())
				var finish func() error
				problems := ""
				for step := range strings.FieldsSeq(story) {
					switch step {
					case "sync":
						ana.sync()
					case "begin":
						finish = ana.beginAttach("retake")
					case "undo":
						calls, err := ana.Unsaved()
						must(t, err)
						must(t, ana.Withdraw(calls[0].ID))
					case "ben":
						must(t, ben.sync().beginAttach("ben's")())
						ben.sync()
						problems = "patch:overwrote"
					case "form":
						form, err := ana.Get(t.Context(), seventeen)
						must(t, err)
						form.Fields["status"] = "done"
						put := client.Put(seventeen, form.Fields)
						put.Overwrite = overwrite
						ana.apply(put)
					}
				}
				must(t, finish())
				if codes, got := ana.sync().problemCodes(), ben.sync().photo(); got != "north retake" || codes != problems {
					t.Errorf("the photo is %q, with the problems %q", got, codes)
				}
			})
		}
	}
}

func TestACopyParksAnAttachWithTheEditThatReplacedIt(t *testing.T) {
	t.Parallel()
	for _, ref := range []client.Ref{seventeen, inTheSouth} {
		site, ana, ben := pair(t, north, south)
		finish := ana.beginAttach("blurred")
		if ref != seventeen {
			ana.apply(client.Move(seventeen, "south"))
		}
		ana.apply(client.Patch(ref, client.Fields{"photo": "none"}))
		must(t, finish())
		config := configFor(site, "ana")
		clone := ana.clone(config)
		ana = reopen(t, ana.path, config).sync()
		for range 2 { // which releases the receipts
			ana.apply(client.Put(order("north", 18), client.Fields{}).Overwriting(), client.Put(order("south", 19), client.Fields{}).Overwriting()).sync()
		}
		ben.sync().apply(client.Patch(ref, client.Fields{"photo": "ben's"})).sync()
		codes := clone.sync().problemCodes()
		if got := ben.sync().photo(); got != ref.Region+" ben's" || strings.Count(codes, "patch:") != 2 {
			t.Errorf("the photo is %q, with the problems %q", got, codes)
		}
	}
}

func TestSlowAttachesOnEitherSideOfAMoveHaveNoConflict(t *testing.T) {
	t.Parallel()
	_, ana, ben := pair(t, north, south)
	first := ana.beginAttach("first")
	retake := ana.apply(client.Move(seventeen, "south")).beginAttachTo(inTheSouth, "retake")
	must(t, errors.Join(first(), retake()))
	ana.sync().wantProblems()
	if got := ben.sync().photo(); got != "south retake" {
		t.Errorf("the photo is %q", got)
	}
}

func TestASlowAttachOnAMovedRecordReachesNoOtherRecord(t *testing.T) {
	t.Parallel()
	_, ana, ben := pair(t, north, south)
	finish := ana.beginAttach("pole")
	ben.apply(client.Move(seventeen, "south")).sync()
	ana.sync()
	ben.apply(client.Delete(inTheSouth)).sync().apply(client.Put(inTheSouth, client.Fields{})).sync()
	must(t, finish())
	if codes, got := ana.sync().problemCodes(), ben.sync().photo(); got != "south null" || codes != "patch:deleted" {
		t.Errorf("the photo is %q, with the problems %q", got, codes)
	}
}

func TestASlowAttachFollowsTwoMovesThatALiveSyncBrings(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north, east)
	defer ana.live()() //nolint:errcheck // it is cancelled
	site.Eventually("the tablet is live", func() bool { return ana.status().Activity == client.UpToDate })
	finish, before := ana.beginAttach("pole"), ana.status().Requests
	officeMoves(officeMoves(site, "north", "south"), "south", "east")
	site.Eventually("it has asked, and is live again", func() bool {
		s := ana.status()
		return ana.photo() == "east null" && s.Requests > before && s.Activity == client.UpToDate
	})
	must(t, finish())
	if got := ana.photo(); got != "east pole" {
		t.Errorf("the photo is %q", got)
	}
}

// The link drops after the south, so the tablet shows the record in both regions, and has not asked where it is.
func TestASlowAttachGivesWayToARetakeOnEitherRowOfAMovedRecord(t *testing.T) {
	t.Parallel()
	for _, ref := range []client.Ref{seventeen, inTheSouth} {
		site, ana, ben := pair(t, south, north)
		proxy, config := site.NewProxy(), configFor(site, "ana")
		config.Dial, config.TLS = proxy.Dial, proxy.TLS()
		ana = ana.as(config)
		finish := ana.beginAttach("pole")
		officeMoves(site, "north", "south")
		ctx, cancel := context.WithCancel(t.Context())
		var requests atomic.Int32
		proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
			if requests.Add(1) > 1 {
				cancel()
				devicetest.Cut(w, nil)
			}
			devicetest.Cut(w, throughFirstTable(forward()))
		})
		if err := ana.Sync(ctx); err == nil {
			t.Fatal("the sync was not cut")
		}
		proxy.Pass()
		ana.apply(client.Patch(ref, client.Fields{"photo": "none"})).sync()
		must(t, finish())
		if codes, got := ana.sync().problemCodes(), ben.sync().photo(); got != "south none" || codes != "" {
			t.Errorf("after a retake in the %s the photo is %q, with the problems %q", ref.Region, got, codes)
		}
	}
}

func TestAnOverwritingFormKeepsTheRetakeThoughItsRecordChangesBeforeItIsSent(t *testing.T) {
	t.Parallel()
	site, ana, ben := pair(t, north)
	proxy, config := site.NewProxy(), configFor(site, "ana")
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	ana = ana.as(config)
	finish := ana.beginAttach("retake")
	ben.apply(client.Patch(seventeen, client.Fields{"photo": "ben's"})).sync()
	form, err := ana.sync().Get(t.Context(), seventeen)
	must(t, err)
	ben.apply(client.Patch(seventeen, client.Fields{"status": "urgent"})).sync()
	proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
		proxy.Pass()
		if err := ana.Apply(client.Put(seventeen, form.Fields).Overwriting()); err != nil {
			t.Error(err)
		}
		_, _ = w.Write(forward())
	})
	must(t, ana.Sync(t.Context()))
	must(t, finish())
	if codes, got := ana.sync().problemCodes(), ben.sync().photo(); got != "north retake" || codes != "patch:overwrote" {
		t.Errorf("the photo is %q, with the problems %q", got, codes)
	}
}

// In a story, "+a" begins to attach the file a, "-a" ends that, and "undo" withdraws the first unsaved call.
func TestOverlappingAttachesOfALoneWriter(t *testing.T) {
	t.Parallel()
	for story, want := range map[string]struct{ photo, problems string }{
		"+a +b -a +c -b sync -c":               {photo: "north c"},
		"+a +b -a +c -b sync +d -c sync -d":    {photo: "north d"},
		"+a +b -a +c -b -c":                    {photo: "north c"},
		"+a +b blank -a -b":                    {photo: "north b"},
		"+a +b blank -a sync -b":               {photo: "north b"},
		"+a +b -a blank -b":                    {photo: "north b"},
		"+a +b move -a undo -b":                {photo: "north b"},
		"+a +b move -a undo-last -b":           {photo: "south b"},
		"claim +a undo +b move -a -b":          {photo: "south b", problems: "patch:aborted"},
		"patch overwrite +a undo -a":           {photo: "north a"},
		"patch overwrite +a undo sync -a":      {photo: "north a"},
		"patch overwrite +a undo undo -a":      {photo: "north a"},
		"patch form +a undo -a":                {photo: "north a"},
		"patch +a +b -a overwrite undo-2nd -b": {photo: "north b"},
		"overwrite-new +a undo -a":             {photo: "north a"},
		"patch move +a undo -a":                {photo: "south a"},
		"patch overwrite move +a undo -a":      {photo: "south a"},
		"patch +a +b form undo -a -b":          {photo: "north b"},
		"patch +a +b form -a undo -b":          {photo: "north b"},
		"patch overwrite +a undo form undo -a": {photo: "north a"},
	} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			_, ana, ben := pair(t, north, south)
			ana.apply(client.Patch(seventeen, client.Fields{"photo": "old"})).sync()
			ref, finish := seventeen, map[string]func() error{}
			for i, step := range strings.Fields(story) {
				calls, err := ana.Unsaved()
				must(t, err)
				switch step {
				case "sync":
					ana.sync()
				case "undo":
					must(t, ana.Withdraw(calls[0].ID))
				case "undo-2nd":
					must(t, ana.Withdraw(calls[1].ID))
				case "undo-last":
					must(t, ana.Withdraw(calls[len(calls)-1].ID))
				case "claim":
					ana.apply(client.Patch(ref, client.Fields{"status": "claimed"}).If(client.Fields{"status": "open"}))
				case "patch":
					ana.apply(client.Patch(ref, client.Fields{"photo": "none"}))
				case "blank":
					ana.apply(client.Put(ref, client.Fields{"status": "done"}))
				case "overwrite-new":
					ana.apply(client.Put(ref, client.Fields{"photo": "new"}).Overwriting())
				case "move":
					ana.apply(client.Move(ref, "south"))
					ref = inTheSouth
				case "form", "overwrite":
					form, err := ana.Get(t.Context(), ref)
					must(t, err)
					form.Fields["status"] = i
					put := client.Put(ref, form.Fields)
					put.Overwrite = step == "overwrite"
					ana.apply(put)
				default:
					if name := step[1:]; step[0] == '+' {
						finish[name] = ana.beginAttachTo(ref, name)
					} else {
						must(t, finish[name]())
					}
				}
			}
			if codes, got := ana.sync().problemCodes(), ben.sync().photo(); got != want.photo || codes != want.problems {
				t.Errorf("the photo is %q, with the problems %q", got, codes)
			}
		})
	}
}

func TestASlowAttachDoesNotFollowAnotherRecordThatHasTakenItsID(t *testing.T) {
	t.Parallel()
	_, ana, ben := pair(t, north, south)
	finish := ana.beginAttach("pole")
	ben.apply(client.Move(seventeen, "south")).sync()
	ana.sync()
	ben.apply(client.Delete(inTheSouth)).sync()
	ana.sync().apply(client.Put(inTheSouth, client.Fields{})).apply(client.Move(inTheSouth, "east")).sync()
	must(t, finish())
	if codes := ana.sync().problemCodes(); codes != "patch:deleted" {
		t.Errorf("the problems are %q", codes)
	}
}

func TestARetakeWinsThoughAnotherUserMovesItsRecordTwice(t *testing.T) {
	t.Parallel()
	_, ana, ben := pair(t, north, south, east)
	first, retake := ana.beginAttach("first"), ana.beginAttach("retake")
	ben.apply(client.Move(seventeen, "south")).sync()
	ana.sync()
	must(t, errors.Join(retake(), first()))
	ben.apply(client.Move(inTheSouth, "east")).sync()
	if codes, got := ana.sync().problemCodes(), ben.sync().photo(); got != "east retake" || codes != "" {
		t.Errorf("the photo is %q, with the problems %q", got, codes)
	}
}

func TestSlowAttachesThatAreEachFollowedByAMoveHaveNoConflict(t *testing.T) {
	t.Parallel()
	_, ana, ben := pair(t, north, south, east)
	first := ana.beginAttach("first")
	retake := ana.apply(client.Move(seventeen, "south")).beginAttachTo(inTheSouth, "retake")
	ana.apply(client.Move(inTheSouth, "east"))
	must(t, errors.Join(first(), retake()))
	if codes, got := ana.sync().problemCodes(), ben.sync().photo(); got != "east retake" || codes != "" {
		t.Errorf("the photo is %q, with the problems %q", got, codes)
	}
}
