package check

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/client"
)

// technician is an app on the client library that works on through restores. It keeps its own account of its edits.
type technician struct {
	*Workload
	who    identity
	random *rand.Rand

	// users take turns on the tablet. Most tablets have one.
	users    []identity
	signedIn atomic.Pointer[identity]

	attached []client.Ref    // records that it has given a file, whose bytes are their id
	made     map[string]int  // the tags that the library accepted, each with its number in their order
	refused  map[string]bool // those that it has since shown as not applied
	parked   map[string]bool // those that a restore has left to the office, and that may have applied
}

func (w *Workload) newTechnician(who identity, random *rand.Rand) *technician {
	t := &technician{Workload: w, who: who, random: random, users: []identity{who}, made: map[string]int{}, refused: map[string]bool{}, parked: map[string]bool{}}
	t.signedIn.Store(&who)
	return t
}

// share gives the tablet a second user.
func (t *technician) share(ctx context.Context) error {
	other := t.who
	other.user = "second user of " + other.device
	err := t.issueToken(ctx, &other)
	t.users = append(t.users, other)
	return err
}

// signIn hands a shared tablet to one of its users.
func (t *technician) signIn(app *client.Client, user int) {
	if len(t.users) == 1 {
		return
	}
	if t.signedIn.Swap(&t.users[user]).user != t.users[user].user {
		t.Count("changes of user")
	}
	app.SetUser(t.users[user].user)
}

// session opens the store, which reaches only the given node if there is one.
func (t *technician) session(only string, use func(*client.Client) error) (err error) {
	app, err := client.Open(filepath.Join(t.Dir, t.who.device+".db"), client.Config{
		Servers: t.Addresses(), TLS: t.TLS,
		Token: func(context.Context, bool) (string, error) { return t.signedIn.Load().token, nil },
		// The addresses that it knows lead to whichever cluster is running, as names would.
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if now := t.Addresses(); only != "" {
				address = only
			} else if !slices.Contains(now, address) {
				address = now[xxhash.Sum64String(address)%uint64(len(now))]
			}
			return t.dial(ctx, address)
		},
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, app.Close()) }()
	var needs []client.Need
	for _, region := range t.who.regions {
		for _, typ := range []string{types[0], parcelType, photoType} {
			needs = append(needs, client.Need{Region: region, Type: typ})
		}
		if t.Postings {
			needs = append(needs, client.Need{Region: region, Type: postingType})
		}
	}
	if err := app.SetNeeds(needs...); err != nil {
		return err
	}
	return use(app)
}

func (t *technician) anchor(region string, i int) client.Ref {
	return client.Ref{Region: region, Type: types[0], ID: anchorName(i)}
}

func (t *technician) nextTag(kind string) string {
	return fmt.Sprint(kind, t.appEdits.Add(1))
}

// edit makes one call: a job, which appends to one record and counts in another; a job that holds only if a claim does;
// an append to a parcel; or a move.
func (t *technician) edit(app *client.Client) error {
	region := t.who.regions[t.random.IntN(len(t.who.regions))]
	job := func(tag string) []client.Edit {
		return []client.Edit{
			client.Append(t.anchor(region, t.random.IntN(anchors-1)), client.Fields{trailField: tag}),
			client.Add(t.anchor(region, t.random.IntN(anchors-1)), client.Fields{countField: 1}),
		}
	}
	if t.random.IntN(20) == 0 {
		return t.attach(app, region)
	}
	roll := t.random.IntN(4)
	if roll == 0 {
		tag := t.nextTag(jobTag)
		return t.apply(app, tag, job(tag)...)
	}
	shown, err := t.read(app)
	if err != nil {
		return err
	}
	if roll == 1 {
		tag, ref := t.nextTag(claimTag), t.anchor(region, anchors-1)
		claim := client.Patch(ref, client.Fields{statusField: tag}).If(client.Fields{statusField: shown[ref].Status})
		return t.apply(app, tag, append(job(tag), claim)...)
	}
	parcel := client.Ref{Region: region, Type: parcelType, ID: parcelName(t.random.IntN(parcels))}
	if _, here := shown[parcel]; !here {
		return nil
	}
	if roll == 2 {
		tag := t.nextTag(parcelTag)
		return t.apply(app, tag, client.Append(parcel, client.Fields{trailField: tag}))
	}
	t.Count("moves asked for")
	return app.Move(parcel, otherRegion(t.random, t.who.regions, region), placeName(t.random.IntN(places)))
}

func photoOf(ref client.Ref) []byte { return bytes.Repeat([]byte(ref.ID), 5000) }

// attach makes a record with a file.
func (t *technician) attach(app *client.Client, region string) error {
	ref := client.Ref{Region: region, Type: photoType, ID: t.nextTag(photoType)}
	file, err := app.AddFile(ref.ID, bytes.NewReader(photoOf(ref)))
	if err != nil {
		return err
	}
	t.attached = append(t.attached, ref)
	return app.Apply(client.Put(ref, client.Fields{photoField: file}))
}

// verifyFiles downloads the files that a technician has attached.
func (t *technician) verifyFiles(ctx context.Context, attached []client.Ref) error {
	return t.session("", func(app *client.Client) error {
		for _, ref := range attached {
			var got []byte
			r, err := app.Get(ctx, ref)
			for _, file := range r.Fields.Files() {
				var content io.ReadSeekCloser
				content, err = app.Fetch(ctx, ref, file)
				if err == nil {
					got, err = io.ReadAll(content)
					err = errors.Join(err, content.Close())
				}
			}
			t.Count("files compared")
			if !bytes.Equal(got, photoOf(ref)) && ctx.Err() == nil {
				t.Violate(NothingVanishes, "the file of %v does not read back (%v)", ref, err)
			}
		}
		return ctx.Err()
	})
}

func (t *technician) apply(app *client.Client, tag string, edits ...client.Edit) error {
	t.made[tag] = len(t.made) + 1
	return app.Apply(edits...)
}

// contents are the fields of a record that technicians write.
type contents struct {
	Trail  []string
	Count  int
	Status string
}

func (t *technician) read(app *client.Client) (map[client.Ref]contents, error) {
	shown := map[client.Ref]contents{}
	for _, need := range app.Needs() {
		for r, err := range app.List(context.Background(), need.Region, need.Type) {
			if err != nil {
				return nil, err
			}
			var c contents
			text, err := json.Marshal(r.Fields)
			if err := errors.Join(err, json.Unmarshal(text, &c)); err != nil {
				return nil, err
			}
			shown[r.Ref] = c
		}
	}
	return shown, nil
}

// dismissProblems takes note of the edits that did not apply. A user would now do that work again, so they must never apply.
// Those that a restore has parked are the office's to do.
func (t *technician) dismissProblems(app *client.Client) error {
	problems, err := app.Problems()
	for _, p := range problems {
		noted := t.refused
		if p.Kind == client.Parked {
			noted = t.parked
		}
		var tag string
		if text, ok := p.Edit.Fields[trailField].(json.RawMessage); ok && json.Unmarshal(text, &tag) == nil {
			noted[tag] = true
		}
		t.Count("problem: " + p.Code)
		if p.Kind == client.Parked && (!t.Restores || p.Code != "outcome_unknown" || p.Edit.Type == photoType) {
			t.Violate(NothingVanishes, "%s was never restored or cloned, yet gave up on %v as %s", t.who.device, p.Edit.Ref, p.Code)
		}
		err = errors.Join(err, app.Resolve(p.ID))
	}
	return err
}

func (t *technician) work(ctx context.Context) {
	for ctx.Err() == nil {
		err := t.session("", func(app *client.Client) (err error) {
			for syncs := 0; syncs < 10 && err == nil && sleep(ctx, between(t.random, 0, 4*t.Pause)); syncs++ {
				t.signIn(app, t.random.IntN(len(t.users)))
				for edits := t.random.IntN(4); edits > 0 && err == nil; edits-- {
					err = t.edit(app)
				}
				syncing, cancel := context.WithTimeout(ctx, between(t.random, 0, 2*time.Second))
				if failure := app.Sync(syncing); failure == nil {
					t.Count(Acknowledged)
				} else if client.Code(failure) != "" && !retryable(client.Code(failure)) {
					t.Violate(OnlyRetry, "a sync on %s ended with %v", t.who.device, failure)
				}
				cancel()
				err = errors.Join(err, t.dismissProblems(app))
			}
			return err
		})
		if err != nil {
			t.Violate(NothingVanishes, "the app on %s failed: %v", t.who.device, err)
			return
		}
		if t.random.IntN(4) == 0 {
			sleep(ctx, between(t.random, time.Second, 10*time.Second)) // it may miss a whole epoch
		}
	}
}

// sync completes a sync, and returns what the app then shows.
func (t *technician) sync(ctx context.Context, only string) (shown map[client.Ref]contents, err error) {
	err = t.session(only, func(app *client.Client) error {
		if err := t.syncInTurns(ctx, app); err != nil {
			return err
		}
		shown, err = t.read(app)
		return err
	})
	return shown, failed(t.who.device, err)
}

// syncInTurns has the users sync until each has done so in a row with no edit left waiting for another.
func (t *technician) syncInTurns(ctx context.Context, app *client.Client) error {
	for turn, done := 0, 0; done < len(t.users); turn++ {
		t.signIn(app, turn%len(t.users))
		err := app.Sync(ctx)
		done++
		if len(t.users) > 1 && errors.Is(err, client.ErrEditsWait) && ctx.Err() == nil {
			done, err = 0, nil
		}
		if err := errors.Join(err, t.dismissProblems(app)); err != nil {
			return err
		}
	}
	return nil
}

func (t *technician) finish(ctx context.Context) error {
	_, err := t.sync(ctx, "")
	return err
}

// verify has no use for the model, which holds only within an epoch. See finishRestores.
func (t *technician) verify(model, []*upload) {}
