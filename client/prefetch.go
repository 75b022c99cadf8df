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
	return c.use(func(o *opening) error { return o.files.SetSetting(prefetchSetting, string(text)) })
}

// Prefetches returns the policies.
func (c *Client) Prefetches() (policies []Prefetch, err error) {
	err = c.use(func(o *opening) error {
		text, err := o.files.Setting(prefetchSetting)
		if text == "" {
			return err
		}
		return json.Unmarshal([]byte(text), &policies)
	})
	return policies, err
}

// mayNameFiles is an SQL condition that few other records meet.
const mayNameFiles = `instr(fields, CAST('"$file"' AS BLOB))`

func (c *Client) wantedFiles(ctx context.Context) (wanted []attach.Wanted, _ error) {
	policies, err := c.Prefetches()
	if err != nil {
		return nil, err
	}
	for _, p := range policies {
		need, _ := p.encode() // it was accepted
		for r, err := range c.Select(ctx, "region = ? AND type = ? AND "+mayNameFiles, p.Region, p.Type) {
			if err != nil {
				return nil, err
			}
			if !need.Contains(record.MakeKey(r.Place, r.ID)) {
				continue
			}
			for _, file := range r.Fields.Files() {
				wanted = append(wanted, attach.Wanted{Source: sourceOf(r.Ref, file.Hash), Size: file.Size, MaxSize: cmp.Or(p.MaxBytes, MaxFileSize)})
			}
		}
	}
	return wanted, nil
}

// dropUnnamedFiles deletes those of the held files that no record on the device names any longer, so that they leave with their records.
// The device's own stay while an edit or a problem names them.
func (c *Client) dropUnnamedFiles(ctx context.Context, o *opening, held []transfer.Source) (err error) {
	unnamed := map[string]bool{}
	for _, source := range held {
		r, err := c.Get(ctx, Ref{source.Table.Region, source.Table.Type, source.ID})
		if err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
		if !slices.ContainsFunc(r.Fields.Files(), func(f File) bool { return f.Hash == source.Hash }) {
			unnamed[source.Hash] = true
		}
	}
	if len(unnamed) == 0 {
		return nil
	}
	for r, err := range c.Select(ctx, mayNameFiles) {
		for _, file := range r.Fields.Files() {
			if err == nil && unnamed[file.Hash] {
				delete(unnamed, file.Hash)
				err = o.files.NamedBy(sourceOf(r.Ref, file.Hash))
			}
		}
		if err != nil {
			return err
		}
	}
	if len(unnamed) > 0 {
		if err := o.files.SpareNamed(unnamed); err != nil {
			return err
		}
	}
	for hash := range unnamed {
		err = errors.Join(err, o.files.Evict(hash))
	}
	return errors.Join(err, o.files.Scrub())
}

// syncFiles uploads the device's files, and then prefetches those that skip does not name. It returns those that could not be had yet.
func (c *Client) syncFiles(ctx context.Context, o *opening, live bool, skip func(hash string) bool) (missed []string, err error) {
	session := o.files.Session()
	defer session.Close()
	user := o.device.User()
	for _, author := range slices.Compact([]string{user.ID, user.Subject}) {
		if err := o.files.Renew(author); err != nil {
			return nil, err
		}
	}
	held, err := o.files.Evictable()
	if err != nil {
		return nil, err
	}
	// This may read every record, so it runs beside the uploads. In short syncs, whichever came first would starve the other.
	dropping := make(chan error, 1)
	go func() { dropping <- c.dropUnnamedFiles(ctx, o, held) }()
	dropped := sync.OnceValue(func() error { return <-dropping })
	for {
		unsent := session.Send(ctx)
		if _, some := errors.AsType[*attach.FileError](unsent); dropped() != nil || unsent != nil && !some {
			return missed, cmp.Or(unsent, dropped())
		}
		wanted, err := c.wantedFiles(ctx)
		if err == nil {
			var more []string
			more, err = session.Prefetch(ctx, wanted, live, func(hash string) bool { return slices.Contains(missed, hash) || skip(hash) })
			missed = append(missed, more...)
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
		var missed []string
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
			for _, hash := range missed {
				waiting[hash] = miss{cmp.Or(misses[hash].first, began), time.Now()}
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
			retry = time.After(firstRetry)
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
