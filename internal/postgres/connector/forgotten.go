package connector

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/grouplog/grouplog/internal/data/rules"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/server/office"
)

// The cluster may have requests that have been decided, and that grouplog.request lacks. If the database is an earlier state of the one
// that decided them, its rows lack them too, and they are replayed. If it has lost only its schema grouplog, or is another database,
// nothing tells whether its rows have them, so the operator must.
//
// grouplog.feed keeps what is to be done until it has been, so that whichever connector comes next does the same:
//
//   - forgotten is an OldRequests.
//   - may_refuse says that the operator accepts the refusal of requests that had applied.
//   - unvouched says that some came while no rule checked their authors.
//   - known_from stays. A request that was made earlier may have been decided elsewhere, and have left the cluster since.

// OldRequests says what becomes of the applied requests that the database has no record of.
type OldRequests string

// The two answers.
const (
	KeepOldRequests  OldRequests = "keep"  // the rows include them
	ApplyOldRequests OldRequests = "apply" // the rows lack them
)

// planRecovery stores what recoverRequests is to do, or asks the operator. rule is the cluster's rule of requests so far, if it has one.
func (s *session) planRecovery(ctx context.Context, rule *rules.Rule, resync bool) error {
	own, err := s.connect(ctx)
	if err != nil {
		return err
	}
	defer own.close()
	if err := s.askIfExpired(ctx, own.conn); err != nil {
		return err
	}
	var begun bool
	if err := own.conn.QueryRow(ctx, "SELECT cursor <> '' OR forgotten IS NOT NULL FROM grouplog.feed").Scan(&begun); err != nil {
		return err
	}
	if _, err := own.conn.Exec(ctx, "UPDATE grouplog.feed SET may_refuse = $1", s.AcceptRefusals); err != nil {
		return err
	}
	if begun && s.owns(rule) {
		_, err := own.conn.Exec(ctx, "UPDATE grouplog.feed SET forgotten = $1 WHERE forgotten IS NULL AND $2", ApplyOldRequests, resync)
		return err
	}
	count, _, err := own.gatherForgotten(ctx, "", func(*submission) {})
	if err != nil {
		return err
	}
	if count > 0 && s.OldRequests == "" {
		return stopError{fmt.Errorf("the cluster has requests that this database has no record of (%d), and they must not apply twice. "+
			"If its rows include them, as after the connector was removed, run `grouplog postgres resync --old-requests keep`. "+
			"If the rows are from before all of them, give `apply` in place of `keep`", count)}
	}
	answer := ApplyOldRequests // any that come meanwhile are new
	if count > 0 {
		answer = s.OldRequests
	}
	verdicts, err := own.office.Tables(ctx, office.Filter{Type: request.VerdictType})
	if err != nil {
		return err
	}
	const plan = `UPDATE grouplog.feed SET cursor = '', forgotten = $1, unvouched = unvouched OR $2,
  known_from = CASE WHEN $3 THEN now() - $4::interval ELSE known_from END`
	_, err = own.conn.Exec(ctx, plan, answer, count > 0 && rule == nil, len(verdicts) > 0 && (!begun || rule != nil), request.Patience)
	return err
}

// gatherForgotten fills pg_temp.backlog with the undecided requests that wait or come after a cursor, each with the verdict or the turn
// that the cluster has. amend may change them. It returns how many there are, and the cursor after them.
func (s *session) gatherForgotten(ctx context.Context, cursor string, amend func(*submission)) (count int64, _ string, _ error) {
	if _, err := s.conn.Exec(ctx, createBacklog); err != nil {
		return 0, "", err
	}
	if err := s.gatherTurns(ctx); err != nil {
		return 0, "", err
	}
	gather := func(p page) error {
		cursor = cmp.Or(p.cursor, cursor)
		lacked, err := undecided(ctx, s.conn, p.submissions)
		if err != nil {
			return err
		}
		if err := s.recallTurns(ctx, lacked); err != nil {
			return err
		}
		if err := inParallel(ctx, len(lacked), func(ctx context.Context, i int) error { return s.recallVerdict(ctx, &lacked[i]) }); err != nil {
			return err
		}
		for i := range lacked {
			amend(&lacked[i])
		}
		return addToBacklog(ctx, s.conn, lacked)
	}
	rows, _ := s.conn.Query(ctx, "SELECT request FROM grouplog.waiting ORDER BY turn")
	waiting, err := pgx.CollectRows(rows, pgx.RowTo[submission])
	if err == nil {
		err = gather(page{submissions: waiting})
	}
	if err == nil {
		err = s.readRequests(ctx, cursor, false, gather)
	}
	if err == nil {
		err = s.conn.QueryRow(ctx, "SELECT count(*) FROM pg_temp.backlog").Scan(&count)
	}
	return count, cursor, err
}

// undecided returns those that grouplog.request lacks, in their order.
func undecided(ctx context.Context, conn *pgx.Conn, submissions []submission) ([]submission, error) {
	rows, _ := conn.Query(ctx, "SELECT verdict_id FROM grouplog.request WHERE verdict_id = ANY ($1) ORDER BY verdict_id", verdictIDs(submissions))
	decided, err := pgx.CollectRows(rows, pgx.RowTo[string])
	return slices.DeleteFunc(submissions, func(s submission) bool { _, found := slices.BinarySearch(decided, s.VerdictID); return found }), err
}

// recallVerdict gives a request the refusal or the turn that the cluster has for it. A refusal must stand, since its author may have
// made the request again.
func (s *session) recallVerdict(ctx context.Context, r *submission) error {
	if r.Applied { // by its latest turn note, which no verdict passes
		return nil
	}
	found, err := s.getRecord(ctx, record.Table{Region: r.Region, Type: request.VerdictType}, r.VerdictID)
	if found == nil {
		return err
	}
	switch verdict, err := request.OpenVerdict(r.Key, found.Bytes[request.SealedField]); {
	case err != nil: // it is not a connector's
	case verdict.Code != "":
		r.Code, r.Message = verdict.Code, verdict.Message
	default:
		var fields map[string]int64
		_ = json.Unmarshal(found.Fields, &fields) // those of format 1 have none, and come before all others
		r.Turn, r.Applied = max(fields[request.TurnField], 1), true
	}
	return nil
}

// recoverRequests does what planRecovery has stored, if anything. It must end before a row is published, so that no tablet sees
// its requests undone, and before the verdicts are copied, which deletes those that the database lacks.
func (s *session) recoverRequests(ctx context.Context) error {
	if s.state.Mapping.Answered() == nil {
		return nil
	}
	own, err := s.connect(ctx)
	if err != nil {
		return err
	}
	defer own.close()
	var cursor string
	var answer OldRequests
	var mayRefuse, unvouched bool
	err = own.conn.QueryRow(ctx, "SELECT cursor, coalesce(forgotten, ''), may_refuse, unvouched FROM grouplog.feed").Scan(&cursor, &answer, &mayRefuse, &unvouched)
	if err != nil || answer == "" {
		return err
	}
	count, cursor, err := own.gatherForgotten(ctx, cursor, func(r *submission) {
		switch {
		case r.Code != "":
		case r.Applied:
			r.Included, r.MustApply = answer == KeepOldRequests, !mayRefuse
		case answer == KeepOldRequests:
			r.Code, r.Message = request.CodeUnknown, "The connector was removed before it answered, so this may have applied already."
		case unvouched:
			r.Code, r.Message = request.CodeForbidden, "It came while no database took requests, so its author is not known."
		}
	})
	if err == nil && count > 0 {
		s.log.Info("deciding the requests that the database has no record of", "requests", count)
		err = s.decideBacklog(ctx, own.conn)
	}
	if err == nil {
		_, err = own.conn.Exec(ctx, "UPDATE grouplog.feed SET cursor = $1, forgotten = NULL, may_refuse = false, unvouched = false", cursor)
	}
	return err
}

// askIfOverturned stops a replay at a request that would now be refused. Only the operator can bring back the rows that it needs,
// and its tablet may no longer have it.
func askIfOverturned(s submission, err error) error {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || failure.Code != overturned {
		return err
	}
	return stopError{fmt.Errorf("a request of %q had applied, and would now be refused: %q. Its edits are %.500s\n"+
		"Make the changes again that the database has lost: the cluster still has the rows as they were published. Then run `grouplog postgres resync`, "+
		"or add --accept-refusals to let such requests fail", s.Author, failure.Message, s.Edits)}
}
