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

func verdictIDs(submissions []submission) (ids []string) {
	for _, s := range submissions {
		ids = append(ids, s.VerdictID)
	}
	return ids
}
