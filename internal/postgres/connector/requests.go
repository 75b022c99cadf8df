package connector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/proto/pb"
)

// inbox reads tablets' requests from the cluster, and has PostgreSQL decide them. It has a connection of its own.
type inbox struct {
	*Connector
	session *session // only for its client of the cluster
	decider *decider
	cursor  string // of the feed: every request before it has been decided
}

func (s *session) openInbox(ctx context.Context) (*inbox, error) {
	d, err := s.openDecider(ctx, &s.state.Mapping)
	if err != nil {
		return nil, err
	}
	in := &inbox{Connector: s.Connector, session: s, decider: d}
	if err := d.conn.QueryRow(ctx, "SELECT cursor FROM grouplog.feed").Scan(&in.cursor); err != nil {
		disconnect(d.conn)
		return nil, err
	}
	return in, nil
}

// applyWaitingRequests decides the requests that the cluster has now.
func (s *session) applyWaitingRequests(ctx context.Context) error {
	in, err := s.openInbox(ctx)
	if err != nil {
		return err
	}
	defer disconnect(in.decider.conn)
	for more := true; more && err == nil; {
		more, err = in.takePage(ctx, 0)
	}
	return err
}

// applyRequests decides requests as they come, and expires old ones, until ctx ends. Its failures do not hold up the rows.
func (s *session) applyRequests(ctx context.Context) error {
	for reported := ""; ; {
		err := s.serveInbox(ctx)
		if !loops.Sleep(ctx, time.Second) {
			return ctx.Err()
		}
		s.metrics.failures.Inc()
		if err.Error() != reported {
			reported = err.Error()
			s.log.Warn("requests are not being applied, and the connector keeps trying", "cause", err)
		}
	}
}

func (s *session) serveInbox(ctx context.Context) error {
	in, err := s.openInbox(ctx)
	if err != nil {
		return err
	}
	defer disconnect(in.decider.conn)
	for expired := (time.Time{}); err == nil; {
		_, err = in.takePage(ctx, 1)
		if err == nil && time.Since(expired) > min(time.Minute, in.decider.keep) {
			var more bool
			more, err = in.expire(ctx)
			if !more {
				expired = time.Now()
			}
		}
	}
	return err
}

// takePage decides a page of the feed, for which it waits so many seconds.
func (in *inbox) takePage(ctx context.Context, wait int) (more bool, err error) {
	if in.cursor == "" {
		return true, in.takeRecords(ctx)
	}
	page, err := in.readFeed(ctx, in.cursor, wait)
	lost := []string{wire.CodeCursorExpired, wire.CodeEpochChanged, wire.CodeCursorAhead, wire.CodeMalformed} // the last is another cluster's
	if err != nil && slices.Contains(lost, wire.RefusalFor(err).Code) {
		return true, in.takeRecords(ctx)
	}
	if err != nil {
		return false, err
	}
	var submissions []submission
	for _, c := range page.Changes {
		if c.Op == "put" {
			submissions = append(submissions, readSubmission(c.Region, c.ID, c.Author, c.Fields))
		}
	}
	if len(submissions) > 0 { // an idle connector writes nothing, and a stored cursor that is old only repeats some reading
		if err := in.decider.decide(ctx, submissions, page.Cursor); err != nil {
			return false, err
		}
	}
	in.cursor = page.Cursor
	return page.More, nil
}

func (in *inbox) readFeed(ctx context.Context, cursor string, wait int) (page office.Feed, err error) {
	query := map[string]string{"type": request.Type, "cursor": cursor, "wait": fmt.Sprint(wait), "limit": "3000"}
	err = in.session.office.Do(ctx, office.Call{Path: []string{"feed"}, Query: query}, &page)
	return page, err
}

// takeRecords decides every request that the cluster keeps, for when the feed cannot say which are new.
// A table lists each stream's in order, and the feed then repeats those that come meanwhile.
func (in *inbox) takeRecords(ctx context.Context) error {
	now, err := in.readFeed(ctx, office.FromNow, 0)
	if err != nil {
		return err
	}
	tables, err := in.session.office.Tables(ctx, office.Filter{Type: request.Type})
	for i := 0; i < len(tables) && err == nil; i++ {
		err = in.session.eachPage(ctx, tables[i], func(records []office.Record) error {
			submissions := make([]submission, len(records))
			for j, r := range records {
				submissions[j] = readSubmission(tables[i].Region, r.ID, "", r.Fields)
			}
			return in.decider.decide(ctx, submissions, "")
		})
	}
	if err != nil {
		return err
	}
	in.cursor = now.Cursor
	return in.decider.decide(ctx, nil, in.cursor)
}

// expire takes a batch of old requests out of the cluster. Their verdicts and marks then leave as any rows do.
func (in *inbox) expire(ctx context.Context) (more bool, err error) {
	const batch = 2000
	type old struct{ VerdictID, Region, ID string }
	rows, _ := in.decider.conn.Query(ctx, "SELECT verdict_id, region, id FROM grouplog.request WHERE kept_until < now() ORDER BY kept_until LIMIT $1", batch)
	expired, err := pgx.CollectRows(rows, pgx.RowToStructByPos[old])
	if err != nil || len(expired) == 0 {
		return false, err
	}
	var names []string
	byRegion := map[string][]*pb.Edit{}
	for _, r := range expired {
		names, byRegion[r.Region] = append(names, r.VerdictID), append(byRegion[r.Region], deletion(request.Type, r.ID, r.Region).Edit)
	}
	deleter := sender.New(ctx, sender.Options{Options: in.cluster, Unsequenced: true})
	for region, edits := range byRegion {
		err = cmp.Or(err, deleter.Send(region, edits, nil))
	}
	if err := errors.Join(err, deleter.Close()); err != nil {
		return false, err
	}
	const forget = `
WITH gone AS (UPDATE grouplog.request SET kept_until = NULL WHERE verdict_id = ANY ($1) RETURNING sender, number, edits, code)
DELETE FROM grouplog.mark m USING gone, jsonb_array_elements(CASE WHEN gone.code IS NULL THEN gone.edits END) e
WHERE (m.id, m.type, m.sender, m.number) = (e->>'id', e->>'type', gone.sender, gone.number)`
	_, err = in.decider.conn.Exec(ctx, forget, names)
	return len(expired) == batch, err
}
