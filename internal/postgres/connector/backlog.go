package connector

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/base/loops"
)

// The feed gives a backlog shard by shard, and a listing region by region. It may be long, so it is put in order in a temporary table.

const createBacklog = `CREATE TEMPORARY TABLE backlog (verdict_id text COLLATE "C" PRIMARY KEY, sender text COLLATE "C", refused boolean, turn bigint,
  arrived timestamptz, request json, listed bigint GENERATED ALWAYS AS IDENTITY)`

func addToBacklog(ctx context.Context, conn *pgx.Conn, submissions []submission) error {
	const add = "INSERT INTO pg_temp.backlog VALUES ($1, $2, $3, nullif($4::bigint, 0), $5, $6) ON CONFLICT DO NOTHING"
	var batch pgx.Batch
	for _, r := range submissions {
		batch.Queue(add, r.VerdictID, r.Sender, r.Code != "", r.Turn, r.arrived, r)
	}
	return conn.SendBatch(ctx, &batch).Close()
}

// sortByArrival is orderBacklog for one page of new requests.
func sortByArrival(submissions []submission) {
	latest := map[string]time.Time{}
	for i, r := range submissions {
		if r.arrived.After(latest[r.Sender]) {
			latest[r.Sender] = r.arrived
		}
		submissions[i].arrived = latest[r.Sender]
	}
	slices.SortStableFunc(submissions, func(a, b submission) int { return a.arrived.Compare(b.arrived) })
}

// workOff decides a page along with the next ones, up to the feed's end. It does not wait long for a shard that is silent.
func (s *session) workOff(ctx context.Context, p page, next <-chan page) (cursor string, _ error) {
	own, err := s.connect(ctx)
	if err != nil {
		return "", err
	}
	defer own.close()
	_, err = own.conn.Exec(ctx, createBacklog)
	for err == nil {
		s.noteQueued(p.submissions)
		cursor, err = cmp.Or(p.cursor, cursor), addToBacklog(ctx, own.conn, p.submissions)
		if err == nil && !p.more {
			return cursor, s.decideBacklog(ctx, own.conn)
		}
		select {
		case p = <-next:
		case <-time.After(idleTimeout):
			p = page{}
		}
	}
	return "", err
}

// orderBacklog puts refusals first, since they change nothing, and the others in their turns. One without a verdict must still come
// before its sender's next. Where turns do not tell, the time of arrival does, which must not go back within a sender either.
const orderBacklog = `
SELECT setval('grouplog.turn', greatest(max(turn), nextval('grouplog.turn'))) FROM pg_temp.backlog;
CREATE TEMPORARY TABLE replay AS
SELECT row_number() OVER (ORDER BY NOT refused, turn, arrived, listed) AS n, verdict_id, turn FROM (
  SELECT verdict_id, refused, listed, coalesce(turn, min(turn) OVER (PARTITION BY sender ORDER BY listed DESC)) AS turn,
    max(arrived) OVER (PARTITION BY sender ORDER BY listed) AS arrived FROM pg_temp.backlog) f;
CREATE INDEX ON pg_temp.replay (n)`

// decideBacklog decides the requests that have been gathered on a connection.
func (s *session) decideBacklog(ctx context.Context, conn *pgx.Conn) error {
	if _, err := conn.Exec(ctx, orderBacklog); err != nil {
		return err
	}
	strict, err := s.openDecider(ctx, true)
	if err != nil {
		return err
	}
	defer strict.close()
	usual, err := s.openDecider(ctx, false)
	if err != nil {
		return err
	}
	defer usual.close()
	strict.lockWait = longestLockWait
	const next = "SELECT request, coalesce(r.turn, 0) FROM pg_temp.replay r JOIN pg_temp.backlog USING (verdict_id) WHERE n > $1 AND n <= $2 ORDER BY n"
	for done := 0; ; done += perFlush {
		rows, _ := conn.Query(ctx, next, done, done+perFlush)
		batch, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (r submission, err error) {
			err = row.Scan(&r, &r.Turn)
			return r, err
		})
		if err != nil || len(batch) == 0 {
			return err
		}
		old := 0
		for old < len(batch) && (batch[old].Turn != 0 || batch[old].Code != "") {
			old++
		}
		if err := strict.decideInTurn(ctx, batch[:old]); err != nil {
			return err
		}
		if err := usual.decide(ctx, batch[old:], ""); err != nil {
			return err
		}
	}
}

// decideInTurn lets no request pass one that has to wait, whoever sent it.
func (d *decider) decideInTurn(ctx context.Context, left []submission) error {
	reported := false
	for began := time.Now(); len(left) > 0; {
		d.metrics.oldestQueued.set(left[0].Came)
		decided, err := d.callAlone(ctx, left[0], len(left) == 1)
		if err != nil && codeOf(err) != queryCanceled && !contended(codeOf(err)) {
			return err
		}
		if decided {
			left = left[1:]
			continue
		}
		if !reported && time.Since(began) > longWait {
			reported = true
			d.log.Warn("a request waits, and so do all later ones: grouplog.waiting says why", "request", left[0].ID, "author", left[0].Author)
		}
		pause := retryPeriod
		if d.fault != "" {
			pause = faultPause
		}
		loops.Sleep(ctx, pause)
		if err := d.renewIfOutdated(ctx); err != nil {
			return err
		}
		left, err = undecided(ctx, d.conn, left)
		if err != nil {
			return err
		}
	}
	return nil
}
