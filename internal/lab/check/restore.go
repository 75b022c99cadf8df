package check

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/client"
)

// A restore starts another history, in which tablets offer their edits again in any order. So a load with Options.Restores is
// not replayed. Only its apps edit records, and leave tags. It is judged by where those have ended.

// The tags of a technician's calls start with one of these.
const jobTag, claimTag, parcelTag = "job", "claim", "parcel"

const technicians = 6

// prepareRestores creates the records with a device that then leaves for good, and makes the technicians, of whom half share their tablet.
func (w *Workload) prepareRestores(ctx context.Context, random *rand.Rand) error {
	ctx, cancel := context.WithTimeout(ctx, w.Deadline)
	defer cancel()
	enrol := func() (*technician, error) {
		who, err := w.enrol(ctx, "technician", w.allRegions...)
		return w.newTechnician(who, child(random)), err
	}
	var err error
	w.auditor, err = w.enrol(ctx, "auditor", w.allRegions...)
	if err != nil {
		return err
	}
	w.leaver, err = enrol()
	if err != nil {
		return err
	}
	err = w.leaver.session("", func(app *client.Client) (err error) {
		create := func(ref client.Ref) {
			err = errors.Join(err, app.Apply(client.Put(ref, client.Fields{trailField: []string{}, countField: 0, statusField: "new"})))
		}
		for i := range anchors * len(w.allRegions) {
			create(w.leaver.anchor(w.allRegions[i/anchors], i%anchors))
		}
		for i := range parcels {
			create(client.Ref{Region: w.allRegions[0], Type: parcelType, ID: parcelName(i)})
		}
		return errors.Join(err, app.Sync(ctx))
	})
	for i := 0; i < technicians && err == nil; i++ {
		var t *technician
		t, err = enrol()
		if err == nil && i%2 == 1 {
			err = t.share(ctx)
		}
		if err == nil {
			err = t.finish(ctx)
		}
		w.actors = append(w.actors, t)
	}
	if err != nil {
		return err
	}
	w.dispatcher = &dispatcher{Workload: w, random: child(random)}
	w.dispatcher.who, err = w.enrol(ctx, "dispatcher", w.allRegions...)
	if w.Postings {
		w.bookkeeper = &bookkeeper{Workload: w, who: w.dispatcher.who, random: child(random)}
	}
	return err
}

// BeforeBackup has a device save some edits that it will never offer again, so the backup must hold them.
func (w *Workload) BeforeBackup(ctx context.Context) error {
	err := w.leaver.session("", func(app *client.Client) (err error) {
		for range 20 {
			err = errors.Join(err, w.leaver.edit(app))
		}
		return err
	})
	return errors.Join(err, w.leaver.finish(ctx))
}

// ReadAt has a new device read every region at one node.
func (w *Workload) ReadAt(ctx context.Context, address string) error {
	reader := w.newTechnician(w.auditor, nil)
	reader.who.device += reader.nextTag(".reader")
	_, err := reader.sync(ctx, address)
	return err
}

// finishRestores compares what every app and every node shows, and looks for each edit in it.
func (w *Workload) finishRestores(ctx context.Context, addresses []string) error {
	var final map[client.Ref]contents
	var reader *technician
	for i, address := range addresses {
		reader = w.newTechnician(w.auditor, nil)
		reader.who.device += fmt.Sprint(".", i)
		shown, err := reader.sync(ctx, address)
		if err != nil {
			return err
		}
		if final != nil && !reflect.DeepEqual(shown, final) {
			w.Violate(Agree, "%s and %s give a new device different records", addresses[0], address)
		}
		final = shown
	}
	everyone := []*technician{w.leaver}
	for _, a := range w.actors {
		t := a.(*technician)
		shown, err := t.sync(ctx, "")
		if err != nil {
			return err
		}
		everyone = append(everyone, t)
		if !reflect.DeepEqual(shown, final) {
			w.Violate(Equal, "%s has synced, and shows other records than a new device", t.who.device)
		}
	}
	if w.Postings {
		w.bookkeeper.verify(final)
	}
	times := w.verifyRecords(final)
	listed, err := w.tagsWithOffice(ctx, addresses[0])
	if err != nil {
		return err
	}
	for _, t := range everyone {
		t.verifyTags(times, listed)
		t.verifyOrder(final)
		if err := reader.verifyFiles(ctx, t.attached); err != nil {
			return failed(reader.who.device, err)
		}
	}
	return nil
}

// verifyRecords checks the calls and the moves, and returns how often each tag has been appended.
func (w *Workload) verifyRecords(final map[client.Ref]contents) (times map[string]int) {
	times = map[string]int{}
	uncounted, regions := map[string]int{}, map[string]int{}
	for ref, c := range final {
		for _, tag := range c.Trail {
			times[tag]++
		}
		if ref.Type == parcelType {
			regions[ref.ID]++
		} else {
			uncounted[ref.Region] += len(c.Trail) - c.Count
		}
	}
	for region, n := range uncounted {
		if n != 0 {
			w.Violate(Atomic, "each job in %s appends once and counts once, but the two differ by %d", region, n)
		}
	}
	for i := range parcels {
		if n := regions[parcelName(i)]; n != 1 {
			w.Violate(Moves, "%s ends in %d regions", parcelName(i), n)
		}
	}
	return times
}

// tagsWithOffice returns how often each tag is among the refused calls and the conflicts.
func (w *Workload) tagsWithOffice(ctx context.Context, address string) (map[string]int, error) {
	type content struct{ Fields struct{ Trail any } }
	listed := map[string]int{}
	for _, path := range []string{"conflicts", "refused"} {
		for after, more := "", true; more; more = after != "" {
			var page struct {
				Conflicts []struct{ Lost content }
				Refused   []struct{ Edits []content }
				Next      string
			}
			if err := w.office(ctx, address, officeCall{who: w.auditor, method: http.MethodGet, path: path + "?after=" + url.QueryEscape(after), out: &page}); err != nil {
				return nil, err
			}
			for _, c := range page.Conflicts {
				listed[fmt.Sprint(c.Lost.Fields.Trail)]++
			}
			for _, call := range page.Refused {
				for _, e := range call.Edits {
					listed[fmt.Sprint(e.Fields.Trail)]++
				}
			}
			after = page.Next
		}
	}
	return listed, nil
}

func (t *technician) verifyTags(times, listed map[string]int) {
	t.Add("edits looked for", len(t.made))
	for _, tag := range slices.Sorted(maps.Keys(t.made)) {
		switch {
		case times[tag] > 1:
			t.Violate(Once, "the edit %s of %s applied %d times", tag, t.who.device, times[tag])
		case t.refused[tag] && times[tag] > 0:
			t.Violate(Once, "%s was told that its edit %s had not applied, and then it did", t.who.device, tag)
		case (t.refused[tag] || t.parked[tag]) && strings.HasPrefix(tag, jobTag):
			t.Violate(NothingVanishes, "%s shows its edit %s as a problem, which had no condition", t.who.device, tag)
		case t.parked[tag] && times[tag]+listed[tag] != 1:
			t.Violate(NothingVanishes, "%s has parked its edit %s, which applied %d times and is with the office %d times", t.who.device, tag, times[tag], listed[tag])
		case !t.refused[tag] && !t.parked[tag] && times[tag] == 0:
			t.Violate(Saved, "the edit %s of %s neither applied nor was among its problems", tag, t.who.device)
		}
	}
}

// verifyOrder checks that each record has a tablet's edits in the order in which its users made them.
func (t *technician) verifyOrder(final map[client.Ref]contents) {
	for ref, c := range final {
		last := ""
		for _, tag := range c.Trail {
			if t.made[tag] == 0 {
				continue
			}
			if t.made[tag] < t.made[last] {
				t.Violate(Order, "%s made the edit %s before %s, and %v has them the other way round", t.who.device, tag, last, ref)
			}
			last = tag
		}
	}
}
