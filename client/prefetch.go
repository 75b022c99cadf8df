package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/attach"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
	"github.com/grouplog/grouplog/internal/tablet/transfer"
)

// Prefetch has syncs download the files of a need's records, as far as they fit in the cache. Other files come only on Fetch.
type Prefetch struct {
	Need
	MaxBytes int64 `json:"max_bytes,omitempty"` // leaves out larger files; 0 is no limit
}

const prefetchSetting = "prefetch"

// SetPrefetch replaces the policies, most wanted first. The device remembers them.
func (c *Client) SetPrefetch(policies ...Prefetch) error {
	for _, p := range policies {
		if _, err := p.encode(); err != nil {
			return err
		}
		if err := errors.Join(record.CheckName("region", p.Region), record.CheckName("type", p.Type)); err != nil {
			return err
		}
	}
	text, err := json.Marshal(policies)
	if err != nil {
		return err
	}
	return c.use(func(o *opening) error {
		if err := o.files.SetSetting(prefetchSetting, string(text)); err != nil {
			return err
		}
		_, err := o.store.Mirror(prefetchSetting, string(text))
		return err
	})
}

// Prefetches returns the policies.
func (c *Client) Prefetches() (policies []Prefetch, err error) {
	err = c.use(func(o *opening) error {
		text, err := o.files.Setting(prefetchSetting)
		if err == nil {
			text, err = o.store.Mirror(prefetchSetting, text)
		}
		if text == "" {
			return err
		}
		return json.Unmarshal([]byte(text), &policies)
	})
	return policies, err
}

// prefetched is where the last prefetch that ended has left off.
type prefetched struct {
	attach.Prefetched
	basis prefetchBasis
}

// prefetchBasis is what decides which files are wanted.
type prefetchBasis struct {
	Policies []Prefetch
	Records  sqlstore.FileMark
}

func (o *opening) lastPrefetch() *prefetched {
	if last := o.prefetched.Load(); last != nil {
		return last
	}
	var basis prefetchBasis
	if left, found := o.files.LoadPrefetched(&basis); found {
		return &prefetched{left, basis}
	}
	return new(prefetched)
}

// prefetch looks only at the records that have changed since the last one, and at those whose files it missed, if that is enough.
func (c *Client) prefetch(ctx context.Context, o *opening, session *attach.Session, live bool, skip func(hash string) bool) (missed []transfer.Source, err error) {
	next := new(prefetched)
	next.basis.Policies, err = c.Prefetches()
	if err != nil || len(next.basis.Policies) == 0 {
		return nil, err
	}
	run := func(from *attach.Prefetched, records func(visit func(record.Table, record.Record)) error) error {
		wanted, err := wantedFiles(next.basis.Policies, records)
		if err == nil {
			next.Prefetched, err = session.Prefetch(ctx, from, wanted, live, skip)
		}
		return err
	}
	last := o.lastPrefetch()
	changed, now, known := o.store.FileChanges(last.basis.Records)
	tables := map[Table]bool{}
	for _, p := range next.basis.Policies {
		tables[Table{p.Region, p.Type}] = true
	}
	changed = slices.DeleteFunc(changed, func(name device.RecordName) bool { return !tables[Table(name.Table)] })
	next.basis.Records, err = now, attach.ErrListAll
	if known && slices.Equal(last.basis.Policies, next.basis.Policies) && (len(changed) == 0 || !last.Crowded()) {
		err = run(&last.Prefetched, func(visit func(record.Table, record.Record)) error {
			return o.store.RecordsNamed(withRecordsOf(changed, last.Missed), visit)
		})
	}
	if errors.Is(err, attach.ErrListAll) {
		err = run(nil, func(visit func(record.Table, record.Record)) error { return o.store.RecordsWithFiles(ctx, visit) })
	}
	if err == nil {
		o.prefetched.Store(next)
		o.files.SavePrefetched(next.Prefetched, next.basis)
	}
	return next.Missed, err
}

// wantedFiles returns the files that the policies want of some records, by policy and then by key.
func wantedFiles(policies []Prefetch, records func(visit func(record.Table, record.Record)) error) ([]attach.Wanted, error) {
	type ranked struct {
		attach.Wanted
		policy int
		key    record.Key
	}
	needs, ofTable := make([]device.Need, len(policies)), map[record.Table][]int{}
	for i, p := range policies {
		needs[i], _ = p.encode() // it was accepted
		ofTable[needs[i].Table] = append(ofTable[needs[i].Table], i)
	}
	var found []ranked
	err := records(func(table record.Table, r record.Record) {
		for _, i := range ofTable[table] {
			if !needs[i].Contains(r.Key) {
				continue
			}
			for field := range r.Body.Fields() {
				for _, file := range filesIn(field.Kind, field.Value) {
					source := transfer.Source{Table: table, ID: r.Key.ID(), Hash: file.Hash}
					found = append(found, ranked{attach.Wanted{Source: source, Size: file.Size, MaxSize: cmp.Or(policies[i].MaxBytes, MaxFileSize)}, i, r.Key})
				}
			}
		}
	})
	slices.SortStableFunc(found, func(a, b ranked) int { return cmp.Or(a.policy-b.policy, cmp.Compare(a.key, b.key)) })
	wanted := make([]attach.Wanted, len(found))
	for i := range found {
		wanted[i] = found[i].Wanted
	}
	return wanted, err
}

// syncFiles uploads the device's files, and then prefetches those that skip does not name. It returns those, and the ones that could not be had yet.
func (c *Client) syncFiles(ctx context.Context, o *opening, live bool, skip func(hash string) bool) (missed map[string]bool, err error) {
	missed = map[string]bool{}
	session := o.files.Session()
	defer session.Close()
	user := o.device.User()
	for _, author := range slices.Compact([]string{user.ID, user.Subject}) {
		if err := o.files.Renew(author); err != nil {
			return nil, err
		}
	}
	finishSweep, err := o.beginSweep(ctx)
	if err != nil {
		return nil, err
	}
	// This may read every record that names a file, so it runs beside the uploads. In short syncs, whichever came first would starve the other.
	dropping := make(chan error, 1)
	go func() { dropping <- finishSweep() }()
	dropped := sync.OnceValue(func() error { return <-dropping })
	for {
		unsent := session.Send(ctx)
		if _, some := errors.AsType[*attach.FileError](unsent); dropped() != nil || unsent != nil && !some {
			return missed, cmp.Or(unsent, dropped())
		}
		more, err := c.prefetch(ctx, o, session, live, func(hash string) bool { return missed[hash] || skip(hash) })
		for _, file := range more {
			missed[file.Hash] = true
		}
		if !errors.Is(err, attach.ErrUploadsWait) {
			return missed, errors.Join(unsent, err)
		}
	}
}

// followFiles is syncFiles for Live. Failures show in each file's status, and are tried again at growing intervals.
func (c *Client) followFiles(ctx context.Context, o *opening) {
	const gather, firstRetry, longestRetry = time.Second, 5 * time.Second, 5 * time.Minute
	type miss struct{ first, last time.Time }
	misses := map[string]miss{}
	retryAt := func(m miss) time.Time { return m.last.Add(min(max(m.last.Sub(m.first), firstRetry), longestRetry)) }
	var failing miss
	var start headStart
	for records := c.Watch(ctx); ctx.Err() == nil; {
		began, changed, waiting := time.Now(), o.files.Changed(), map[string]miss{}
		var missed map[string]bool
		var err error
		if start.due(o.device.Status(), began) {
			missed, err = c.syncFiles(ctx, o, true, func(hash string) bool {
				m := misses[hash]
				if time.Now().After(retryAt(m)) {
					return false
				}
				waiting[hash] = m
				return true
			})
			for hash := range missed {
				if _, skipped := waiting[hash]; !skipped {
					waiting[hash] = miss{cmp.Or(misses[hash].first, began), time.Now()}
				}
			}
			misses = waiting
		} else {
			changed = closed
		}
		// Looking through the records may take a fifth of the time at most.
		rest := min(max(4*time.Since(began), gather), firstRetry)
		failing.last = time.Now()
		if err == nil {
			failing.first = failing.last
		} else {
			failing.first = cmp.Or(failing.first, began)
			rest, changed = min(time.Until(retryAt(failing)), time.Minute), closed
		}
		var retry <-chan time.Time
		if len(misses) > 0 {
			soonest := longestRetry
			for _, m := range misses {
				soonest = min(soonest, time.Until(retryAt(m)))
			}
			retry = time.After(soonest)
		}
		select {
		case <-time.After(rest):
		case <-ctx.Done():
		}
		select {
		case <-changed:
		case <-records:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// headStart lets the records of a live sync go before its files, but only for a while:
// an app that keeps editing, or a shard that is down, keeps them from ever being up to date.
type headStart struct {
	asked  time.Time
	waited time.Duration // with a link, since the records were last up to date
}

// due reports whether files may go now.
func (h *headStart) due(s device.Status, now time.Time) bool {
	const brief, long, bulk = time.Second, 30 * time.Second, 64 << 10
	since := now.Sub(cmp.Or(h.asked, now))
	h.asked = now
	switch s.Phase {
	case device.UpToDate:
		*h = headStart{}
		return true
	case device.NoLink, device.NeedsToken:
		return false
	}
	h.waited += since
	busy := s.UploadTotal-s.UploadBytes+s.PartEstimate-s.PartBytes > bulk
	return h.waited >= long || h.waited >= brief && !busy
}

var closed = func() <-chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}()
