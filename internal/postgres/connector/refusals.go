package connector

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
)

// keepRefusals gives the requests whose verdicts a restored database has lost the refusals that the cluster still has.
// Their authors may have made them again, and would be counted twice if the first now applied too.
func (s *session) keepRefusals(ctx context.Context, conn *pgx.Conn, submissions []submission) error {
	const undecided = `SELECT n - 1 FROM unnest($1::text[]) WITH ORDINALITY given(id, n)
WHERE NOT EXISTS (SELECT FROM grouplog.request WHERE verdict_id = given.id)`
	rows, _ := conn.Query(ctx, undecided, verdictIDs(submissions))
	lost, err := pgx.CollectRows(rows, pgx.RowTo[int])
	if err != nil {
		return err
	}
	return inParallel(ctx, len(lost), func(ctx context.Context, i int) error {
		asked := &submissions[lost[i]]
		found, err := s.getRecord(ctx, record.Table{Region: asked.Region, Type: request.VerdictType}, asked.VerdictID)
		if found == nil {
			return err
		}
		if verdict, err := request.OpenVerdict(asked.Key, found.Bytes[request.SealedField]); err == nil && verdict.Code != "" {
			asked.Code, asked.Message = verdict.Code, verdict.Message
		}
		return nil
	})
}

// keepRefusalsOfWaiting does that for the requests that were waiting in the backup, whose cursor is past them.
func (s *session) keepRefusalsOfWaiting(ctx context.Context, conn *pgx.Conn) error {
	rows, _ := conn.Query(ctx, "SELECT json_build_object('verdict_id', verdict_id, 'region', request->'region', 'key', request->'key') FROM grouplog.waiting")
	waiting, err := pgx.CollectRows(rows, pgx.RowTo[submission])
	if err != nil || len(waiting) == 0 {
		return err
	}
	if err := s.keepRefusals(ctx, conn, waiting); err != nil {
		return err
	}
	const refuse = `UPDATE grouplog.waiting w SET request = (request::jsonb || to_jsonb(given))::json
FROM json_to_recordset($1) AS given(verdict_id text, code text, message text) WHERE w.verdict_id = given.verdict_id AND code IS NOT NULL`
	_, err = conn.Exec(ctx, refuse, waiting)
	return err
}

func verdictIDs(submissions []submission) (ids []string) {
	for _, s := range submissions {
		ids = append(ids, s.VerdictID)
	}
	return ids
}
