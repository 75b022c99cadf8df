package connector

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/format/request"
)

// A request that meets a lock or a broken function, or is slow, must hold up only its own tablet's. So it is set aside in grouplog.waiting,
// and tried again on a connection that has more patience.

const (
	retryPeriod = 100 * time.Millisecond
	// longestLockWait gives way before PostgreSQL looks for a deadlock, which might fail a dispatcher.
	longestLockWait = 400 * time.Millisecond
	// roundOfLockWaits is shared by the senders that wait, so that one whose lock is free does not wait long for its turn.
	roundOfLockWaits = time.Second
	// longestTurn is when a sender's further requests give way to the other senders'.
	longestTurn = time.Second
	// longWait is when the log and the status tell of a request.
	longWait = 5 * time.Second
)

// retryWaiting tries the waiting requests until ctx ends, or until done says so after a round. That is told whether any was waiting.
func (d *decider) retryWaiting(ctx context.Context, done func(idle bool) bool) error {
	recurred := faults{}
	for reported := ""; ; {
		began := time.Now()
		const firsts = `SELECT * FROM (SELECT DISTINCT ON (sender) sender, id, author, cause, turn, since
FROM grouplog.waiting ORDER BY sender, turn) firsts ORDER BY turn`
		rows, _ := d.conn.Query(ctx, firsts)
		waiting, err := pgx.CollectRows(rows, pgx.RowToStructByPos[waiter])
		if err != nil {
			return err
		}
		if oldest := d.noteWaiting(waiting); oldest.isLong() && oldest.ID != reported {
			reported = oldest.ID
			d.log.Warn("a request waits, and so do its tablet's later ones", "request", oldest.ID, "author", oldest.Author, "cause", oldest.Cause)
		}
		if err := d.retryRound(ctx, waiting, recurred); err != nil || done(len(waiting) == 0) {
			return err
		}
		recurred.endRound(began)
		if !loops.Sleep(ctx, retryPeriod) {
			return ctx.Err()
		}
	}
}

// waiter is a sender's first waiting request.
type waiter struct {
	Sender, ID, Author, Cause string
	Turn                      int64
	Since                     time.Time
}

func (w waiter) isLong() bool { return w.ID != "" && time.Since(w.Since) > longWait }

// noteWaiting tells the metrics of the oldest, which it returns, and of the cause that holds up most tablets.
func (c *Connector) noteWaiting(waiting []waiter) (oldest waiter) {
	tablets, commonest := map[string]int{}, ""
	for _, w := range waiting {
		if oldest.ID == "" || w.Since.Before(oldest.Since) {
			oldest = w
		}
		if w.isLong() {
			tablets[w.Cause]++
		}
		if tablets[w.Cause] > tablets[commonest] {
			commonest = w.Cause
		}
	}
	c.metrics.oldestWaiting.set(oldest.Since)
	c.metrics.noteWait(someRequests, commonest)
	return oldest
}

func (d *decider) retryRound(ctx context.Context, waiting []waiter, recurred faults) error {
	d.lockWait = min(max(roundOfLockWaits/time.Duration(max(len(waiting), 1)), time.Millisecond), longestLockWait)
	compared := false
	for _, w := range waiting {
		if !recurred.allow(w.Cause, w.Turn) {
			continue
		}
		if !compared || d.fault != "" {
			compared = true
			if err := d.renewIfOutdated(ctx, time.Now()); err != nil {
				return err
			}
		}
		if err := d.retry(ctx, w.Sender); err != nil {
			return err
		}
		if d.fault != "" {
			recurred[w.Cause] = recurrence{time.Now(), w.Turn}
		}
		if d.unflushed {
			if err := d.flush(ctx, ""); err != nil {
				return err
			}
			d.unflushed = false
		}
	}
	return nil
}

// retry decides a sender's waiting requests, up to the first that has to go on waiting.
func (d *decider) retry(ctx context.Context, sender string) error {
	rows, _ := d.conn.Query(ctx, "SELECT verdict_id FROM grouplog.waiting WHERE sender = $1 ORDER BY turn LIMIT $2", sender, 10*longestRun)
	ids, err := pgx.CollectRows(rows, pgx.RowTo[string])
	began := time.Now()
	for i, decided := 0, true; i < len(ids) && decided && err == nil && time.Since(began) < longestTurn; i++ {
		var next []submission // none if another connector has just decided it
		rows, _ := d.conn.Query(ctx, "SELECT request FROM grouplog.waiting WHERE verdict_id = $1", ids[i])
		next, err = pgx.CollectRows(rows, pgx.RowTo[submission])
		if len(next) == 0 {
			break
		}
		decided, err = d.callPatiently(ctx, next[0], together)
		d.unflushed = d.unflushed || decided
	}
	if contended(codeOf(err)) {
		return nil
	}
	return err
}

// callPatiently refuses a request that takes too long, or has a condition on what is hidden. It reports whether that has got a new verdict.
func (d *decider) callPatiently(ctx context.Context, s submission, in company) (decided bool, _ error) {
	a := attempt{company: in}
	if allowed, err := d.mayRequire(ctx, s); err != nil && d.lookout.isLost() {
		return false, err
	} else if err != nil { // its type waits, and the status is to say so
		a.fault = err.Error()
	} else if !allowed {
		s.Code, s.Message = request.CodeForbidden, "A condition may name only the fields that its record has in that region now."
	}
	for conflicts := 0; ; {
		result, err := d.call(ctx, []submission{s}, a)
		switch {
		case codeOf(err) == queryCanceled && ctx.Err() == nil && s.Code != queryCanceled:
			s.Code, s.Message = queryCanceled, "applying the request took too long"
		case !result.conflicted():
			return result.decided, err
		default:
			conflicts = result.countConflict(conflicts)
		}
		if conflicts >= aloneAfter {
			a.company = alone
		}
	}
}
