package connector

import (
	"context"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/grouplog/grouplog/internal/postgres/source"
)

// loggedPerBatch keeps a table full of bad rows from filling the log. grouplog.bad_row has them all.
const loggedPerBatch = 10

func (s *session) countBadRows(ctx context.Context) error {
	err := s.conn.QueryRow(ctx, "SELECT count(*) FROM grouplog.bad_row").Scan(&s.badRows)
	s.metrics.badRows.Store(int64(s.badRows))
	return err
}

// noteProblems replaces what grouplog.bad_row says of a batch's rows.
func (s *session) noteProblems(batch *pgx.Batch, f *flight) {
	if s.badRows > 0 {
		types, ids := columnsOf(f.rows)
		const mended = "DELETE FROM grouplog.bad_row b USING unnest($1::text[], $2::text[]) r(type, id) WHERE (b.type, b.id) = (r.type, r.id)"
		batch.Queue(mended, types, ids).Exec(func(tag pgconn.CommandTag) error {
			s.badRows -= int(tag.RowsAffected())
			return nil
		})
	}
	if len(f.problems) == 0 {
		return
	}
	var types, ids, messages []string
	for ref, message := range f.problems {
		types, ids, messages = append(types, ref.Type), append(ids, ref.ID), append(messages, message)
		if len(ids) <= loggedPerBatch {
			s.log.Warn("a row cannot be published", "type", ref.Type, "id", ref.ID, "cause", message)
		}
	}
	batch.Queue("INSERT INTO grouplog.bad_row SELECT * FROM unnest($1::text[], $2::text[], $3::text[])", types, ids, messages)
	s.badRows += len(ids)
}

// badAmong returns those of these rows that grouplog.bad_row names.
func (s *session) badAmong(ctx context.Context, refs []source.Ref) (map[source.Ref]bool, error) {
	bad := map[source.Ref]bool{}
	if s.badRows == 0 {
		return bad, nil
	}
	types, ids := columnsOf(refs)
	rows, _ := s.conn.Query(ctx, "SELECT type, id FROM unnest($1::text[], $2::text[]) r(type, id) JOIN grouplog.bad_row USING (type, id)", types, ids)
	var ref source.Ref
	_, err := pgx.ForEachRow(rows, []any{&ref.Type, &ref.ID}, func() error { bad[ref] = true; return nil })
	return bad, err
}

func columnsOf(refs []source.Ref) (types, ids []string) {
	for _, ref := range refs {
		types, ids = append(types, ref.Type), append(ids, ref.ID)
	}
	return types, ids
}

// eachBadRow visits the rows of a type that could not be published.
func (s *session) eachBadRow(ctx context.Context, typ string, visit func([]source.Ref) error) error {
	return source.EachID(ctx, s.conn, typ, "SELECT id FROM grouplog.bad_row WHERE type = ($1::text[])[1]", visit)
}
