package connector

import (
	"context"
	"slices"
	"sync"

	"github.com/grouplog/grouplog/internal/postgres/source"
)

// Reading takes most of a copy's time, and one connection reads on one core. So a first init and resync, which apply no requests while they copy,
// give those connections to readers. See journal/postgres-bulk.md.
//
// A page that was read ahead may be older than what the session has read since. Its rows of that kind are read again.

const readers = 4

// readAhead is the pages that readers have been given.
type readAhead struct {
	work  chan *aheadPage // nil without readers
	pages []*aheadPage    // oldest first
}

type aheadPage struct {
	refs    []source.Ref
	parts   chan []source.Row // closed after the last, once err is set
	err     error
	fresher [][]source.Ref // what the session has read since
	then    []func()       // for afterFlights, once it has been shipped
}

// withReaders runs work, during which copies read ahead.
func (f *follower) withReaders(ctx context.Context, work func() error) error {
	ctx, stop := context.WithCancel(ctx)
	var reading sync.WaitGroup
	defer reading.Wait()
	defer stop()
	pages := make(chan *aheadPage, 2*readers)
	defer close(pages)
	for range readers {
		own, err := f.connect(ctx)
		if err != nil {
			return err
		}
		_, err = own.conn.Exec(ctx, "SELECT set_config('search_path', $1, false)", f.path)
		if err != nil {
			own.close()
			return err
		}
		reading.Go(func() {
			defer own.close()
			for p := range pages {
				p.err = f.plan.Read(ctx, own.conn, p.refs, source.Values, func(rows []source.Row) error {
					select {
					case p.parts <- rows:
						return nil
					case <-ctx.Done():
						return ctx.Err()
					}
				})
				close(p.parts)
			}
		})
	}
	f.ahead.work = pages
	return work()
}

// noteRead is told of all that the session reads.
func (a *readAhead) noteRead(refs []source.Ref) {
	for _, p := range a.pages {
		p.fresher = append(p.fresher, slices.Clone(refs))
	}
}

// publishAhead is publish for a page of a copy. With readers, it ships an earlier page in its place.
func (f *follower) publishAhead(ctx context.Context, refs []source.Ref) error {
	if f.ahead.work == nil {
		return f.publish(ctx, refs)
	}
	p := &aheadPage{refs: refs, parts: make(chan []source.Row, 1)}
	f.ahead.work <- p
	f.ahead.pages = append(f.ahead.pages, p)
	return f.shipAhead(ctx, readers)
}

// shipAhead ships pages until only so many are left.
func (f *follower) shipAhead(ctx context.Context, left int) error {
	for len(f.ahead.pages) > left {
		p := f.ahead.pages[0]
		for rows, more := []source.Row(nil), true; more; {
			err := f.keepingLock(ctx, func(context.Context) error { rows, more = <-p.parts; return nil })
			if err == nil && more {
				err = f.shipUnlessStale(ctx, p, rows)
			}
			if err != nil {
				return err
			}
		}
		f.ahead.pages = slices.Delete(f.ahead.pages, 0, 1)
		if p.err != nil { // the session meets the cause again, and knows what to do
			if err := f.publish(ctx, p.refs); err != nil {
				return err
			}
		}
		if err := f.flush(ctx); err != nil {
			return err
		}
		for _, then := range p.then {
			f.afterFlights(then)
		}
	}
	return nil
}

func (f *follower) shipUnlessStale(ctx context.Context, p *aheadPage, rows []source.Row) error {
	fresher := map[source.Ref]bool{}
	for _, ref := range slices.Concat(p.fresher...) {
		fresher[ref] = true
	}
	var stale []source.Ref
	rows = slices.DeleteFunc(rows, func(row source.Row) bool {
		if fresher[row.Ref] {
			stale = append(stale, row.Ref)
		}
		return fresher[row.Ref]
	})
	if err := f.launch(ctx, rows); err != nil {
		return err
	}
	return f.publish(ctx, stale)
}

// afterPages is afterFlights that also waits for the pages that are read ahead.
func (f *follower) afterPages(then func()) {
	if n := len(f.ahead.pages); n > 0 {
		f.ahead.pages[n-1].then = append(f.ahead.pages[n-1].then, then)
	} else {
		f.afterFlights(then)
	}
}
