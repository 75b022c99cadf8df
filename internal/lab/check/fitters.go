package check

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/client"
)

// These count what the fitters' part of a run is worth.
const (
	CallsBehind   = "calls behind another user's, on a record that had moved unseen"
	CallsReviewed = "refused calls applied"
)

// fitters are two users of one tablet, whose parcels the office keeps moving. Some of their calls also fill in a timesheet, and so cannot
// follow a parcel. The office applies those from its list, through rival reviewers. A review is no upload that the model could replay,
// so the fitters have regions of their own, and are judged by where their tags have ended.
type fitters struct {
	*technician
	desk   identity
	filed  map[string]bool   // the tags that went in a timesheet too
	region map[string]string // where each parcel is
	final  map[client.Ref]contents
}

func (w *Workload) addFitters(ctx context.Context, random *rand.Rand) error {
	regions := []string{w.prefix + "crew-a", w.prefix + "crew-b", w.prefix + "crew-c"}
	who, err := w.enrol(ctx, "fitter", regions...)
	desk, deskErr := w.enrol(ctx, "desk", regions...)
	f := &fitters{technician: w.newTechnician(who, random), desk: desk, filed: map[string]bool{}, region: map[string]string{}}
	if err := errors.Join(err, deskErr, f.share(ctx)); err != nil {
		return err
	}
	w.actors = append(w.actors, f)
	return f.session("", func(app *client.Client) (err error) {
		empty := client.Fields{trailField: []string{}}
		for i, region := range regions {
			f.region[parcelName(i)] = region
			err = errors.Join(err, app.Apply(client.Put(f.anchor(region, 0), empty), client.Put(client.Ref{Region: region, Type: parcelType, ID: parcelName(i)}, empty)))
		}
		return errors.Join(err, f.syncInTurns(ctx, app))
	})
}

// note has a user append to a parcel as the tablet shows it. It returns the region, if the call can follow the parcel from there.
func (f *fitters) note(app *client.Client, user int, id string) (region string, _ error) {
	f.signIn(app, user)
	shown, err := f.read(app)
	for ref := range shown {
		if ref.ID != id {
			continue
		}
		tag := f.nextTag(parcelTag)
		edits := []client.Edit{client.Append(ref, client.Fields{trailField: tag})}
		if f.random.IntN(3) == 0 {
			f.filed[tag] = true
			return "", f.apply(app, tag, append(edits, client.Append(f.anchor(ref.Region, 0), client.Fields{trailField: tag}))...)
		}
		return ref.Region, f.apply(app, tag, edits...)
	}
	return "", err
}

// reassign has the office move a parcel, until it knows that it has.
func (f *fitters) reassign(ctx context.Context, id string) {
	from, to, key := f.region[id], otherRegion(f.random, f.who.regions, f.region[id]), f.nextTag("move")
	call := officeCall{
		who: f.desk, method: http.MethodPost, path: fmt.Sprint("tables/", table{from, parcelType}, "/records/", id, "/move"), key: key, in: map[string]string{"to": to},
	}
	if retry(ctx, func() error { return f.office(ctx, f.anyAddress(f.random), call) }) == nil {
		f.region[id] = to
	}
}

// noteUnseen has a user append to a parcel in its new region, before the tablet has heard of the move. It reports whether it could.
// Only that region's leader can then tell that the call must wait. After a sync the library knows that by itself.
func (f *fitters) noteUnseen(app *client.Client, user int, id string) (bool, error) {
	f.signIn(app, user)
	ref := client.Ref{Region: f.region[id], Type: parcelType, ID: id}
	shown, err := f.read(app)
	if _, seen := shown[ref]; seen || err != nil {
		return false, err
	}
	tag := f.nextTag(parcelTag)
	return true, f.apply(app, tag, client.Put(ref, client.Fields{}).FromVersion(client.NoRecord), client.Append(ref, client.Fields{trailField: tag})) // such a put merges
}

// shift has one user edit a parcel, the office move it, and the other user edit it there and sync first.
func (f *fitters) shift(ctx context.Context, app *client.Client) error {
	id, first := parcelName(f.random.IntN(len(f.region))), f.random.IntN(2)
	syncAs := func(user int) bool {
		f.signIn(app, user)
		syncing, cancel := context.WithTimeout(ctx, between(f.random, 0, 2*time.Second))
		defer cancel()
		err := app.Sync(syncing)
		return err == nil || errors.Is(err, client.ErrEditsWait)
	}
	before, err := f.note(app, first, id)
	f.reassign(ctx, id)
	var unseen bool
	var secondErr error
	if f.random.IntN(2) == 0 {
		unseen, secondErr = f.noteUnseen(app, 1-first, id)
	} else {
		syncAs(1 - first)
		_, secondErr = f.note(app, 1-first, id)
	}
	if f.random.IntN(3) == 0 {
		f.reassign(ctx, id)
		unseen = false
	}
	if syncAs(1-first) && before != "" && unseen {
		f.Count(CallsBehind)
	}
	syncAs(first)
	return errors.Join(err, secondErr, f.dismissProblems(app))
}

func (f *fitters) work(ctx context.Context) {
	var reviewers sync.WaitGroup
	defer reviewers.Wait()
	for range 2 {
		random := child(f.random)
		reviewers.Go(func() {
			for sleep(ctx, between(random, 0, 8*f.Pause)) {
				_, _ = f.review(ctx, random) // what is left stays listed
			}
		})
	}
	for sleep(ctx, between(f.random, 0, 2*f.Pause)) {
		if err := f.session("", func(app *client.Client) error { return f.shift(ctx, app) }); err != nil {
			f.Violate(NothingVanishes, "the app on %s failed: %v", f.who.device, err)
			return
		}
	}
}

// review applies the calls on the office's list, and returns how many there were.
func (f *fitters) review(ctx context.Context, random *rand.Rand) (listed int, _ error) {
	var list struct {
		Refused []struct{ ID, Region, Author string }
	}
	if err := f.office(ctx, f.anyAddress(random), officeCall{who: f.desk, method: http.MethodGet, path: "refused", out: &list}); err != nil {
		return 0, err
	}
	for _, item := range list.Refused {
		if !slices.ContainsFunc(f.users, func(who identity) bool { return who.user == item.Author }) {
			f.Violate(Review, "a call of %s is listed under %q", f.who.device, item.Author)
		}
		// A rival may have been first, or the parcel may have moved on just now.
		call := officeCall{who: f.desk, method: http.MethodPost, path: fmt.Sprint("refused/", item.Region, "/", item.ID, "/apply"), final: "not_found impossible"}
		if f.office(ctx, f.anyAddress(random), call) == nil {
			f.Count(CallsReviewed)
		}
	}
	return len(list.Refused), nil
}

func (f *fitters) finish(ctx context.Context) (err error) {
	if err := f.technician.finish(ctx); err != nil {
		return err
	}
	err = retry(ctx, func() error {
		listed, err := f.review(ctx, f.random)
		if listed > 0 {
			return fmt.Errorf("the office's list has %d calls of %s", listed, f.who.device)
		}
		return err
	})
	if err == nil {
		f.final, err = f.sync(ctx, "")
	}
	return err
}

func (f *fitters) verify(model, []*upload) {
	times := map[[2]string]int{} // by type and tag
	for ref, c := range f.final {
		for _, tag := range c.Trail {
			times[[2]string{ref.Type, tag}]++
		}
		// The office applies its calls when it likes.
		c.Trail = slices.DeleteFunc(c.Trail, func(tag string) bool { return f.refused[tag] })
		f.final[ref] = c
	}
	for _, tag := range slices.Sorted(maps.Keys(f.made)) {
		if inParcel, inSheet := times[[2]string{parcelType, tag}], times[[2]string{types[0], tag}]; inParcel != 1 || inSheet > 1 || (inSheet == 1) != f.filed[tag] {
			f.Violate(Review, "the call %s of %s has ended in its parcel %d times, and in a timesheet %d times", tag, f.who.device, inParcel, inSheet)
		}
	}
	f.verifyOrder(f.final)
}
