package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/attach"
)

// Activity is what a sync is doing, or what it waits for.
type Activity string

// The activities.
const (
	Idle             = Activity("idle")
	Connecting       = Activity(device.Connecting)
	Uploading        = Activity(device.Uploading)
	Downloading      = Activity(device.Downloading)
	WaitingForServer = Activity(device.Waiting)
	WaitingForLink   = Activity(device.NoLink)
	WaitingForToken  = Activity(device.NeedsToken)
	BackingOff       = Activity(device.BackingOff)
	UpToDate         = Activity(device.UpToDate) // in Live
)

// Progress describes the running sync, or the last one.
type Progress struct {
	Activity Activity  `json:"activity"`
	Server   string    `json:"server,omitempty"`
	RetryAt  time.Time `json:"retry_at,omitzero"`
	Err      error     `json:"-"` // the latest failure, until a sync completes

	Uploaded      int64 `json:"uploaded_bytes"` // acknowledged
	UploadTotal   int64 `json:"upload_total_bytes"`
	Downloaded    int64 `json:"downloaded_bytes"`
	DownloadTotal int64 `json:"download_total_bytes"` // an estimate, which grows as each region and type begins
	Requests      int   `json:"requests"`
	Snapshots     int   `json:"snapshots"`
	Repairs       int   `json:"repairs"` // groups fetched again because the copy failed its digest: a damaged store, or a bug
}

func progressOf(s device.Status) Progress {
	return Progress{
		Activity: cmp.Or(Activity(s.Phase), Idle), Server: s.Address, RetryAt: s.Until, Err: s.Cause,
		Uploaded: s.UploadBytes, UploadTotal: s.UploadTotal, Downloaded: s.PartBytes, DownloadTotal: s.PartEstimate,
		Requests: s.Requests, Snapshots: s.Snapshots, Repairs: s.Repairs,
	}
}

// Sync uploads the signed-in user's edits queued so far and brings every need up to date, with all that was saved before it began.
// It rides out dropped links and failed servers until ctx ends, and a later call resumes where it stopped.
// If the server refuses some needs for good, Sync finishes the others and names those in its error.
// Edits that did not apply are no error: see Problems. Calls take turns, and Live steps aside for them.
// Then it uploads the user's files and prefetches others', as far as the link allows. That holds up no other call's records.
func (c *Client) Sync(ctx context.Context) error { return c.sync(ctx, device.SyncOptions{}, true) }

// SyncRecords is Sync without the files.
func (c *Client) SyncRecords(ctx context.Context) error {
	return c.sync(ctx, device.SyncOptions{}, false)
}

// SyncFirst starts a Sync, and returns as soon as these needs are up to date, or the sync has ended. The sync goes on until ctx ends,
// and the channel receives its result. Needs download in the order that SetNeeds was given, so name the first ones.
func (c *Client) SyncFirst(ctx context.Context, needs ...Need) (rest <-chan error, err error) {
	var awaited []device.Need
	for _, n := range needs {
		asked, err := n.encode()
		if err != nil {
			return nil, err
		}
		// A need without places stands for whatever is needed of its table.
		wanted := slices.ContainsFunc(c.current.Load().device.Needs(), func(held device.Need) bool { return held.Table == asked.Table })
		if !wanted || len(asked.Ranges) > 0 && !c.current.Load().device.Wants(asked) {
			return nil, fmt.Errorf("%s/%s is not among the device's needs, or not with those places", n.Region, n.Type)
		}
		awaited = append(awaited, asked)
	}
	// The office's records may change the needs at any point of the sync.
	arrived := device.Coverage{}
	isDue := func(n device.Need) bool {
		if len(n.Ranges) > 0 {
			return !arrived[n.Table].Cover(n)
		}
		return slices.ContainsFunc(c.current.Load().device.Needs(), func(now device.Need) bool { return now.Table == n.Table && !arrived[n.Table].Cover(now) })
	}
	first, ended := make(chan error, 1), make(chan error, 1)
	var once sync.Once
	go func() {
		err := c.sync(ctx, device.SyncOptions{First: awaited, Tell: func(n device.Need) {
			maps.Copy(arrived, device.CoverageOf([]device.Need{n}))
			if !slices.ContainsFunc(awaited, isDue) {
				once.Do(func() { first <- nil })
			}
		}}, true)
		once.Do(func() { first <- err })
		ended <- err
	}()
	return ended, <-first
}

func (c *Client) sync(ctx context.Context, options device.SyncOptions, withFiles bool) error {
	return c.run(ctx, func(ctx context.Context, o *opening) error {
		err := c.syncRecords(ctx, o, options)
		if _, someTables := errors.AsType[*device.TableError](err); err != nil && !someTables && !errors.Is(err, ErrEditsWait) {
			return err
		}
		handedIn := true // all that the servers will take
		if withFiles {
			if _, failed := c.syncFiles(ctx, o, false, func(string) bool { return false }); failed != nil {
				_, someFiles := errors.AsType[*attach.FileError](failed)
				err, handedIn = errors.Join(err, failed), someFiles
			}
		}
		if _, tooOld := c.minVersion.get(); tooOld != nil && handedIn {
			err = errors.Join(tooOld, err)
		}
		// The check of the store gets the time that is left. To run out of it is no failure, since the next sync goes on with it.
		if failed := o.store.Verify(ctx); errors.Is(failed, ErrDamaged) || failed != nil && ctx.Err() == nil && !errors.Is(failed, ErrClosed) {
			return errors.Join(err, failed)
		}
		return err
	})
}

func (c *Client) syncRecords(ctx context.Context, o *opening, options device.SyncOptions) error {
	defer o.files.Yield()()
	answers, due := c.users.answers.Load(), c.users.overdue.Load() > 0
	for again := false; ; again = true {
		if _, err := o.device.SyncWith(ctx, options); err != nil {
			return err
		}
		// An author may have been named too late for the run to send their edits. Any that is named after that is of newer ones.
		late, err := c.checkUserSince(ctx, o, answers, due)
		awaits, awaitsErr := o.store.AwaitsRecords()
		if !late && (!awaits || again) {
			return cmp.Or(err, awaitsErr, o.followOffice())
		}
		due = due && !late
	}
}

// Live syncs, and then stays connected: others' changes arrive as they are saved, and edits leave as they are made. Files follow.
// It returns when ctx ends, there is no token to be had, or the server refuses the device or the app's version.
func (c *Client) Live(ctx context.Context) error { return c.liveWhileCurrent(ctx) }

func (c *Client) live(ctx context.Context) error {
	return c.run(ctx, func(ctx context.Context, o *opening) error {
		ctx, stop := context.WithCancel(ctx)
		var checking sync.WaitGroup
		defer checking.Wait()
		defer stop()
		checking.Go(func() {
			for ctx.Err() == nil {
				_ = o.store.Verify(ctx) // damage ends the run by itself
				select {
				case <-time.After(time.Hour):
				case <-ctx.Done():
				}
			}
		})
		checking.Go(func() { c.followFiles(ctx, o) })
		return o.device.Live(ctx)
	})
}

// LinkUp tells a waiting sync that the network is back. Call it when the operating system says so.
func (c *Client) LinkUp() {
	o := c.current.Load()
	o.device.LinkUp()
	o.files.LinkUp()
}
