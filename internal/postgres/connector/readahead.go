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
//
// Placements take most of what is left. So in a type's first copy the readers also insert those, for the rows that have none.

const readers = 4

// readAhead is the pages that readers have been given.
type readAhead struct {
	work  chan *aheadPage // nil without readers
	pages []*aheadPage    // oldest first
	// placing is held from looking up placements until the missing ones are inserted. Readers share it, since their pages seldom share a row.
	placing sync.RWMutex
}

// aheadPart is rows that a reader has read.
type aheadPart struct {
	rows   []source.Row
	placed map[source.Ref][]placement // on a first page: what it has inserted, for each row that had none
}

type aheadPage struct {
	refs    []source.Ref
	first   bool           // see copying.first
	parts   chan aheadPart // closed after the last, once err is set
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
				p.err = f.plan.Read(ctx, own.conn, p.refs, source.Values, func(rows []source.Row) (err error) {
					part := aheadPart{rows: rows}
					if p.first {
						part.placed, err = f.placeAhead(ctx, own, rows)
						if err != nil {
							return err
						}
					}
					select {
					case p.parts <- part:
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

// placeAhead inserts the placements of the rows that have none, on a reader's connection. Unlike the session's, that outlasts the term.
func (f *follower) placeAhead(ctx context.Context, own *session, rows []source.Row) (map[source.Ref][]placement, error) {
	f.ahead.placing.RLock()
	defer f.ahead.placing.RUnlock()
	had, err := own.placementsOf(ctx, rows)
	if err != nil {
		return nil, err
	}
	var added placementList
	placed := make(map[source.Ref][]placement, len(rows))
	for _, row := range rows {
		if had[row.Ref] != nil {
			continue
		}
		list := make([]placement, len(row.Records))
		for i, r := range row.Records {
			list[i] = placement{r.Region, r.Stamp}
			added.add(row.Ref, list[i])
		}
		placed[row.Ref] = list
	}
	const insert = insertPlacements + " WHERE (SELECT term FROM grouplog.progress) = $5"
	tag, err := own.conn.Exec(ctx, insert, added.ids, added.types, added.regions, added.stamps, f.outlet.term)
	if err == nil && int(tag.RowsAffected()) < len(added.ids) {
		err = errReplaced
	}
	return placed, err
}

// noteRead is told of all that the session reads.
func (a *readAhead) noteRead(refs []source.Ref) {
	for _, p := range a.pages {
		p.fresher = append(p.fresher, slices.Clone(refs))
	}
}

// publishAhead is publish for a page of a copy. With readers, it ships an earlier page in its place.
func (f *follower) publishAhead(ctx context.Context, refs []source.Ref, first bool) error {
	if f.ahead.work == nil {
		return f.publish(ctx, refs)
	}
	p := &aheadPage{refs: refs, first: first, parts: make(chan aheadPart, 1)}
	f.ahead.work <- p
	f.ahead.pages = append(f.ahead.pages, p)
	return f.shipAhead(ctx, readers)
}

// shipAhead ships pages until only so many are left.
func (f *follower) shipAhead(ctx context.Context, left int) error {
	for len(f.ahead.pages) > left {
		p := f.ahead.pages[0]
		for part, more := (aheadPart{}), true; more; {
			err := f.keepingLock(ctx, func(context.Context) error { part, more = <-p.parts; return nil })
			if err == nil && more {
				err = f.shipUnlessStale(ctx, p, part)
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

func (f *follower) shipUnlessStale(ctx context.Context, p *aheadPage, part aheadPart) error {
	fresher := map[source.Ref]bool{}
	for _, ref := range slices.Concat(p.fresher...) {
		fresher[ref] = true
	}
	var stale []source.Ref
	rows := slices.DeleteFunc(part.rows, func(row source.Row) bool {
		if _, placed := part.placed[row.Ref]; !fresher[row.Ref] && (placed || !p.first) {
			return false
		}
		stale = append(stale, row.Ref)
		return true
	})
	err := f.awaitRoom(ctx)
	if err == nil && p.first {
		err = f.shipFrom(ctx, rows, part.placed)
	} else if err == nil {
		err = f.ship(ctx, rows)
	}
	if err != nil {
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
