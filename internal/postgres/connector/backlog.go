package connector

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/base/loops"
)

// The requests that a database has forgotten may be very many, so they are put in order in a temporary table. They then run one at a time.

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

// sortByArrival is orderBacklog for new requests.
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

// orderBacklog puts refusals first, since they change nothing, and the others in their turns. One without a turn, as from 0.6.0, must
// still come before its sender's next. Where turns do not tell, the time of arrival does, which must not go back within a sender either.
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
	a, err := s.openApplier(ctx)
	if err != nil {
		return err
	}
	defer a.close()
	strict, usual := a.newDecider(true), a.newDecider(false)
	defer strict.close()
	defer usual.close()
	if err := strict.renew(ctx); err != nil {
		return err
	}
	const next = "SELECT request, coalesce(r.turn, 0) FROM pg_temp.replay r JOIN pg_temp.backlog USING (verdict_id) WHERE n > $1 AND n <= $2 ORDER BY n"
	for done := 0; ; done += longestRun {
		rows, _ := conn.Query(ctx, next, done, done+longestRun)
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
		if err := usual.decideEach(ctx, batch[old:]); err != nil {
			return err
		}
	}
}

// firstRun returns the requests that may share a round trip. A condition is judged before that, and may rest on any earlier request.
func firstRun(left []submission) []submission {
	return left[:1+len(withoutConditions(left[1:]))]
}

// withoutConditions returns the requests before the first that mayRequire has to look at.
func withoutConditions(left []submission) []submission {
	at := slices.IndexFunc(left, func(s submission) bool { return len(s.conditions()) > 0 })
	if at < 0 {
		return left
	}
	return left[:at]
}

// decideEach decides new requests, or sets them aside.
func (d *decider) decideEach(ctx context.Context, left []submission) error {
	for len(left) > 0 {
		d.metrics.oldestQueued.set(left[0].Came)
		result, err := d.decide(ctx, firstRun(left), attempt{company: alone})
		if err != nil {
			return err
		}
		left = left[result.done:]
	}
	return nil
}

// replayRun returns how many of these it has decided in one round trip. Whatever has stopped the first, callPatiently meets it again.
func (d *decider) replayRun(ctx context.Context, run []submission) int {
	if len(run) < 2 {
		return 0
	}
	result, _ := d.call(ctx, run, attempt{company: alone})
	if result.done > 0 && !result.decided { // the last may wait
		return result.done - 1
	}
	return result.done
}

// decideInTurn lets no request pass one that has to wait, whoever sent it.
func (d *decider) decideInTurn(ctx context.Context, left []submission) error {
	reported := false
	for began := time.Now(); len(left) > 0; {
		d.metrics.oldestQueued.set(left[0].Came)
		if done := d.replayRun(ctx, withoutConditions(left)); done > 0 {
			left = left[done:]
			continue
		}
		decided, err := d.callPatiently(ctx, left[0], alone)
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
		if err := d.renewIfOutdated(ctx, time.Now()); err != nil {
			return err
		}
		left, err = undecided(ctx, d.conn, left)
		if err != nil {
			return err
		}
	}
	return nil
}
