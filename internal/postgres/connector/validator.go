package connector

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/base/loops"
)

// Requests that run together are SERIALIZABLE. That alone gives them some serial order, but not one that can be recorded: a request that
// has read a row before another changed it comes first, even if it commits last.
//
// PostgreSQL fails such a late reader if a third transaction, still open, has read what it writes. The validator is that third one for every
// request: it keeps a transaction open that has read grouplog.request. So a request commits only if all that it has read is still
// current, and the order of the commits is a serial order. Each takes its turn under turnLock, which it holds until it has committed.
//
// An open transaction keeps PostgreSQL from cleaning up, so the validator often begins a new one, also under turnLock.
// A *phase* is an unbroken series of those. It has a random advisory lock, by which a request makes sure that it was validated,
// and it shares decidingLock, so that no request runs alone meanwhile. journal/postgres-parallel.md has the other options.

const validatorPeriod = 50 * time.Millisecond

// validator also keeps the requests that run alone apart from those that run together.
type validator struct {
	term    int64
	runs    sync.RWMutex // read-locked by each run in a phase, and locked by one that runs alone
	patient sync.RWMutex // locked while a waiting request runs, which may take long

	mu    sync.Mutex
	conn  *pgx.Conn
	phase int64 // 0 for none
	users int
	used  bool // since the last transaction began
}

// join returns the phase in which to run, until leave is called.
func (v *validator) join(ctx context.Context) (phase int64, leave func(), err error) {
	v.runs.RLock()
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.phase == 0 {
		if err := v.beginPhase(ctx); err != nil {
			v.runs.RUnlock()
			return 0, nil, err
		}
	}
	v.users, v.used = v.users+1, true
	return v.phase, func() {
		v.mu.Lock()
		v.users--
		v.mu.Unlock()
		v.runs.RUnlock()
	}, nil
}

// exclude waits for the runs under way to end. No other begins until leave is called.
func (v *validator) exclude(ctx context.Context) (leave func(), err error) {
	v.runs.Lock()
	v.mu.Lock()
	defer v.mu.Unlock()
	if err := v.endPhase(ctx); err != nil {
		v.runs.Unlock()
		return nil, err
	}
	return v.runs.Unlock, nil
}

// maintain renews the transaction of a phase that is in use, and ends one that is not, until ctx ends.
func (v *validator) maintain(ctx context.Context) (err error) {
	for err == nil && loops.Sleep(ctx, validatorPeriod) {
		v.mu.Lock()
		if v.phase != 0 && (v.used || v.users > 0) {
			v.used, err = false, v.beginTransaction(ctx, "")
		} else {
			err = v.endPhase(ctx)
		}
		v.mu.Unlock()
		if ctx.Err() != nil || codeOf(err) == lockNotAvailable {
			err = nil
		}
	}
	return err
}

func (v *validator) beginPhase(ctx context.Context) error {
	v.phase = 1<<62 + rand.Int64N(1<<61) // below the connector's other locks
	// A connector that has been replaced may still be at work.
	return v.beginTransaction(ctx, fmt.Sprintf("BEGIN; SELECT pg_advisory_xact_lock(%d), pg_advisory_lock_shared(%[1]d); COMMIT; BEGIN;", int64(decidingLock)))
}

var errReplaced = errors.New("another connector has taken over")

// beginTransaction ends the phase if it fails. A scan's predicate lock outlasts its savepoint, unlike the table's lock, which would hold up a migration.
func (v *validator) beginTransaction(ctx context.Context, first string) error {
	script := first + fmt.Sprintf(`SELECT pg_advisory_lock(%d); ROLLBACK; BEGIN ISOLATION LEVEL SERIALIZABLE READ WRITE; SAVEPOINT scan;
LOCK grouplog.request, grouplog.progress IN ACCESS SHARE MODE NOWAIT; SELECT FROM grouplog.request LIMIT 1;
SELECT 'replaced' FROM grouplog.progress WHERE term > %d; ROLLBACK TO scan; RELEASE scan;
SELECT pg_advisory_xact_lock(%d), pg_advisory_unlock(%[1]d)`, int64(turnLock), v.term, v.phase)
	results, err := v.conn.PgConn().Exec(ctx, script).ReadAll()
	if err == nil && len(results[len(results)-4].Rows) > 0 {
		err = errReplaced
	}
	if err != nil {
		_ = v.endPhase(ctx) // if this fails, so has the connection, and its locks with it
	}
	return err
}

func (v *validator) endPhase(ctx context.Context) error {
	if v.phase == 0 {
		return nil
	}
	v.phase = 0
	_, err := v.conn.Exec(ctx, "ROLLBACK; SELECT pg_advisory_unlock_all()")
	return err
}

// validatorSettings make the scan lock the whole table and end at once. A connector that is paused must not hold up its successor.
var validatorSettings = map[string]string{
	"enable_seqscan": "on", "enable_indexscan": "off", "enable_indexonlyscan": "off", "enable_bitmapscan": "off", "synchronize_seqscans": "off",
	"idle_in_transaction_session_timeout": fmt.Sprint(idleTimeout.Milliseconds()),
}
