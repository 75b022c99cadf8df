package connector

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/postgres/source"
)

// placement is a row of grouplog.placement, without its row's name.
type placement struct {
	region string
	stamp  int64
}

// placementList is rows of grouplog.placement, by column.
type placementList struct {
	ids, types, regions []string
	stamps              []int64
}

func (l *placementList) add(ref source.Ref, p placement) {
	l.ids, l.types, l.regions, l.stamps = append(l.ids, ref.ID), append(l.types, ref.Type), append(l.regions, p.region), append(l.stamps, p.stamp)
}

// The statements that take a placementList.
const (
	listed            = "unnest($1::text[], $2::text[], $3::text[], $4::int8[]) l(id, type, region, stamp)"
	matching          = " WHERE (p.id, p.type, p.region) = (l.id, l.type, l.region)"
	insertPlacements  = "INSERT INTO grouplog.placement SELECT * FROM " + listed
	ensurePlacements  = insertPlacements + " ON CONFLICT DO NOTHING"
	restampPlacements = "UPDATE grouplog.placement p SET stamp = l.stamp FROM " + listed + matching
	deletePlacements  = "DELETE FROM grouplog.placement p USING " + listed + matching
)

func (l *placementList) queue(batch *pgx.Batch, statement string) {
	if len(l.ids) > 0 {
		batch.Queue(statement, l.ids, l.types, l.regions, l.stamps)
	}
}

// placementsOf returns where these rows' records may be.
func (s *session) placementsOf(ctx context.Context, rows []source.Row) (map[source.Ref][]placement, error) {
	ids := map[string][]string{}
	for _, row := range rows {
		ids[row.Type] = append(ids[row.Type], row.ID)
	}
	found := make(map[source.Ref][]placement, len(rows))
	var batch pgx.Batch
	for typ, ids := range ids {
		batch.Queue("SELECT id, region, stamp FROM grouplog.placement WHERE id = ANY ($1) AND type = $2", ids, typ).Query(func(result pgx.Rows) error {
			ref, p := source.Ref{Type: typ}, placement{}
			_, err := pgx.ForEachRow(result, []any{&ref.ID, &p.region, &p.stamp}, func() error {
				found[ref] = append(found[ref], p)
				return nil
			})
			return err
		})
	}
	return found, s.conn.SendBatch(ctx, &batch).Close()
}

// eachPlaced visits, in order, up to so many of a type's rows that may have records, and whose ids come after this one.
func (s *session) eachPlaced(ctx context.Context, typ, after string, limit int, visit func([]source.Ref) error) error {
	const query = "SELECT DISTINCT id FROM grouplog.placement WHERE type = ($1::text[])[1] AND id > ($1::text[])[2] ORDER BY id LIMIT "
	return source.EachID(ctx, s.conn, typ, fmt.Sprint(query, limit), visit, after)
}
