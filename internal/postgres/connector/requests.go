package connector

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/office"
)

const requestsPerPage = 2000

// page is some requests, and a cursor of the feed before which there are no others to decide. That may be empty.
type page struct {
	submissions []submission
	cursor      string
	more        bool // the cluster has further ones already
}

// applyRequests decides requests as they come, until ctx ends. Its failures do not hold up the rows.
func (s *session) applyRequests(ctx context.Context) {
	defer s.metrics.forgetRequests()
	for reported := ""; ; {
		err := s.decideRequests(ctx, true)
		s.metrics.oldestQueued.lower(time.Now()) // nobody reads the feed, so one may come at any moment
		if !loops.Sleep(ctx, time.Second) {
			return
		}
		s.metrics.noteWait(allRequests, err.Error())
		s.metrics.failures.Inc()
		if err.Error() != reported {
			reported = err.Error()
			s.log.Warn("requests are not being applied, and the connector keeps trying", "cause", err)
		}
	}
}

// decideRequests decides the requests that the cluster has, and with follow those that come later. It has connections to PostgreSQL of its own.
func (s *session) decideRequests(ctx context.Context, follow bool) error {
	a, err := s.openApplier(ctx)
	if err != nil {
		return err
	}
	defer a.close()
	var cursor string
	if err := a.lookout.conn.QueryRow(ctx, "SELECT cursor FROM grouplog.feed").Scan(&cursor); err != nil {
		return err
	}
	patient := a.newDecider(true)
	defer patient.close()
	if err := patient.renew(ctx); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	deciding, end := context.WithCancel(ctx)
	defer end()
	pages := make(chan page)
	group.Go(func() error { return a.validator.maintain(deciding) })
	group.Go(func() error { return s.sendPages(ctx, cursor, follow, pages) })
	if follow {
		group.Go(func() error { return patient.retryWaiting(ctx, func(bool) bool { return false }) })
	}
	group.Go(func() error {
		if err := a.dispatch(ctx, pages, follow); err != nil {
			return err
		}
		deadline := time.Now().Add(idleTimeout)
		err := patient.retryWaiting(ctx, func(idle bool) bool { return idle || time.Now().After(deadline) })
		if err == nil {
			end()
		}
		return err
	})
	return group.Wait()
}

// feedSpacing lets requests that come close together share a page.
const feedSpacing = 20 * time.Millisecond

// sendPages closes the channel if it comes to the end. The feed gives what has piled up shard by shard, so that goes as one page,
// which the queue puts in order. It does not wait long for a shard that is silent.
func (s *session) sendPages(ctx context.Context, cursor string, follow bool, pages chan<- page) error {
	var held page
	heldBytes, piled, grown := 0, len(s.health.Unavailable) == 0, time.Now()
	err := s.readRequests(ctx, cursor, follow, func(p page) error {
		held.submissions, held.cursor = append(held.submissions, p.submissions...), cmp.Or(p.cursor, held.cursor)
		for i := 0; piled && i < len(p.submissions); i++ {
			heldBytes, grown = heldBytes+p.submissions[i].size(), time.Now()
			s.metrics.oldestQueued.lower(p.submissions[i].Came)
		}
		piled = piled && p.more && heldBytes < queueBytes && time.Since(grown) < idleTimeout
		if piled {
			return nil
		}
		select {
		case pages <- held:
		case <-ctx.Done():
			return ctx.Err()
		}
		held = page{}
		if follow && !p.more {
			loops.Sleep(ctx, feedSpacing)
		}
		return nil
	})
	if err == nil {
		close(pages)
	}
	return err
}

// lostCursor is the refusals of a cursor that leads nowhere. Another cluster's is malformed, and that of a narrower token impossible.
var lostCursor = []string{wire.CodeCursorExpired, wire.CodeEpochChanged, wire.CodeCursorAhead, wire.CodeMalformed, wire.CodeImpossible}

// readRequests visits the requests after a cursor. With follow it never runs out, and visits a page about each second at least.
func (s *session) readRequests(ctx context.Context, cursor string, follow bool, visit func(page) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	var reading errgroup.Group
	defer func() { cancel(); _ = reading.Wait() }() // a page that has been read ahead is of no use then
	var next office.Feed
	readNext := func() { reading.Go(func() (err error) { next, err = s.readFeed(ctx, cursor, follow); return err }) }
	for more, ahead := true, false; more || follow; {
		if cursor != "" && !ahead {
			readNext()
		}
		err = reading.Wait()
		feed := next
		reading = errgroup.Group{}
		if cursor == "" || err != nil && slices.Contains(lostCursor, wire.RefusalFor(err).Code) {
			feed = office.Feed{More: true}
			feed.Cursor, err = s.listRequests(ctx, visit)
		}
		if err != nil {
			return err
		}
		cursor, more, ahead = feed.Cursor, feed.More, feed.More
		if ahead {
			readNext()
		}
		if err := visit(pageOf(feed)); err != nil {
			return err
		}
	}
	return nil
}

// pageOf reads the requests on several cores, since none of a backlog is decided before all of it has been read.
func pageOf(feed office.Feed) page {
	p := page{more: feed.More}
	if len(feed.Changes) > 0 || feed.More { // an idle connector writes nothing, and a stored cursor that is old only repeats some reading
		p.cursor = feed.Cursor
	}
	puts := slices.DeleteFunc(feed.Changes, func(c office.FeedChange) bool { return c.Op != "put" || !request.InRegion(c.Region) })
	p.submissions = make([]submission, len(puts))
	const share = requestsPerPage / 4
	var readers sync.WaitGroup
	for first := 0; first < len(puts); first += share {
		readers.Go(func() {
			for i := first; i < min(first+share, len(puts)); i++ {
				c, next := &puts[i], &p.submissions[i]
				*next = readSubmission(c.Region, c.ID, c.Author, c.Fields)
				next.arrived, next.Came = c.Time, c.Time
			}
		})
	}
	readers.Wait()
	return p
}

func (s *session) readFeed(ctx context.Context, cursor string, wait bool) (feed office.Feed, err error) {
	query := map[string]string{"type": request.Type, "cursor": cursor, "limit": fmt.Sprint(requestsPerPage)}
	if wait {
		query["wait"] = "1"
	}
	err = s.office.Do(ctx, office.Call{Path: []string{"feed"}, Query: query}, &feed)
	return feed, err
}

// listRequests visits every request that the cluster keeps, for when the feed cannot say which are new. A table lists each stream's in order.
// From the cursor that it returns, the feed repeats those that have come meanwhile.
func (s *session) listRequests(ctx context.Context, visit func(page) error) (cursor string, err error) {
	now, err := s.readFeed(ctx, office.FromNow, false)
	if err != nil {
		return "", err
	}
	tables, err := s.office.Tables(ctx, office.Filter{Type: request.Type})
	tables = slices.DeleteFunc(tables, func(t record.Table) bool { return !request.InRegion(t.Region) })
	for i := 0; i < len(tables) && err == nil; i++ {
		err = s.eachPage(ctx, tables[i], func(records []office.Record) error {
			p := page{more: true}
			for _, r := range records {
				p.submissions = append(p.submissions, readSubmission(tables[i].Region, r.ID, "", r.Fields))
			}
			return visit(p)
		})
	}
	return now.Cursor, err
}
