package connector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/proto/pb"
)

// expiryPeriod is how often old requests are looked for.
const expiryPeriod = time.Minute

// expireRequests runs until ctx ends. It may wait for a shard, and so is apart from deciding.
func (s *session) expireRequests(ctx context.Context) {
	for pause := time.Duration(0); loops.Sleep(ctx, pause); pause = expiryPeriod {
		own, err := s.connect(ctx)
		for more := true; more && err == nil; {
			more, err = s.expire(ctx, own.conn)
		}
		if own != nil {
			own.close()
		}
		if err != nil && ctx.Err() == nil {
			s.log.Warn("old requests cannot be removed for now", "cause", err)
		}
	}
}

// expire takes a batch of old requests out of the cluster. Their verdicts and marks then leave as any rows do.
func (s *session) expire(ctx context.Context, conn *pgx.Conn) (more bool, err error) {
	const batch = 2000
	type old struct {
		VerdictID, Region, ID string
		Applied               int64 // its turn, or 0
	}
	const query = `SELECT verdict_id, region, id, coalesce(CASE WHEN code IS NULL THEN turn END, 0)
FROM grouplog.request WHERE kept_until < now() ORDER BY kept_until LIMIT $1`
	rows, _ := conn.Query(ctx, query, batch)
	expired, err := pgx.CollectRows(rows, pgx.RowToStructByPos[old])
	if err != nil || len(expired) == 0 {
		return false, err
	}
	var names []string
	var news cluster.Testimony
	byRegion := map[string][]*pb.Edit{}
	for _, r := range expired {
		names, byRegion[r.Region] = append(names, r.VerdictID), append(byRegion[r.Region], deletion(request.Type, r.ID, r.Region).Edit)
		news.Expired = max(news.Expired, r.Applied)
	}
	if _, err := s.testify(ctx, news); err != nil {
		return false, err
	}
	deleter := sender.New(ctx, sender.Options{Options: s.cluster, Unsequenced: true})
	for region, edits := range byRegion {
		err = cmp.Or(err, deleter.Send(region, edits, nil))
	}
	if err := errors.Join(err, s.expireTurns(ctx, deleter, news.Expired), deleter.Close()); err != nil {
		return false, err
	}
	const forget = `
WITH gone AS (UPDATE grouplog.request SET kept_until = NULL WHERE verdict_id = ANY ($1) RETURNING marker, number, edits, code)
DELETE FROM grouplog.mark m USING gone, jsonb_array_elements(CASE WHEN gone.code IS NULL THEN gone.edits END) e
WHERE (m.id, m.type, m.number) = (e->>'id', e->>'type', gone.number) AND (m.marker = gone.marker OR starts_with(m.marker, '` + request.OriginPrefix + "'))"
	_, err = conn.Exec(ctx, forget, names)
	return len(expired) == batch, err
}

// askIfExpired stops for a restored database that lacks applied requests which can no longer be replayed.
func (s *session) askIfExpired(ctx context.Context, conn *pgx.Conn) error {
	var last int64
	const query = "SELECT greatest(last_value, (SELECT max(turn) FROM grouplog.request)) FROM grouplog.turn"
	if err := conn.QueryRow(ctx, query).Scan(&last); err != nil || last >= s.witnessed.Expired {
		return err
	}
	if !s.AcceptLostRequests {
		return stopError{fmt.Errorf("this database lacks requests that applied up to %s, and the cluster has them no longer (keep_days). "+
			"Restore a later backup, or make their changes again: the cluster still has the rows as they were published. "+
			"Then run `grouplog postgres resync --accept-lost-requests`", time.UnixMicro(s.witnessed.Expired).UTC().Format(time.RFC3339))}
	}
	_, err := conn.Exec(ctx, "SELECT setval('grouplog.turn', $1)", s.witnessed.Expired)
	return err
}
