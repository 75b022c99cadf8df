package connector

import (
	"cmp"
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/proto/pb"
)

// expire takes a batch of old requests out of the cluster. Their verdicts and marks then leave as any rows do.
func (d *decider) expire(ctx context.Context) (more bool, err error) {
	const batch = 2000
	type old struct{ VerdictID, Region, ID string }
	rows, _ := d.conn.Query(ctx, "SELECT verdict_id, region, id FROM grouplog.request WHERE kept_until < now() ORDER BY kept_until LIMIT $1", batch)
	expired, err := pgx.CollectRows(rows, pgx.RowToStructByPos[old])
	if err != nil || len(expired) == 0 {
		return false, err
	}
	var names []string
	byRegion := map[string][]*pb.Edit{}
	for _, r := range expired {
		names, byRegion[r.Region] = append(names, r.VerdictID), append(byRegion[r.Region], deletion(request.Type, r.ID, r.Region).Edit)
	}
	deleter := sender.New(ctx, sender.Options{Options: d.cluster, Unsequenced: true})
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
	_, err = d.conn.Exec(ctx, forget, names)
	return len(expired) == batch, err
}
