package connector

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
)

// PostgreSQL's lock_timeout would raise an error inside the customer's function, whose WHEN OTHERS would make a verdict of it.
// That clause does not catch a cancellation. So another connection cancels a decider that has waited for a lock too long.

const (
	lookoutPeriod = 10 * time.Millisecond
	// peerLockWait is for a lock that only other requests hold, which will soon be over.
	peerLockWait = 200 * time.Millisecond
)

// lookout is the one connection on which all deciders ask what their own cannot.
type lookout struct {
	using   sync.Mutex
	conn    *pgx.Conn
	names   string // see namesSince
	namesAt time.Time

	mu     sync.Mutex
	calls  map[int32]watchedCall // by process
	looked time.Time
}

type watchedCall struct {
	began    time.Time
	lockWait time.Duration
}

func (l *lookout) use(do func(*pgx.Conn) error) error {
	l.using.Lock()
	defer l.using.Unlock()
	return do(l.conn)
}

func (l *lookout) isLost() bool {
	l.using.Lock()
	defer l.using.Unlock()
	return l.conn.IsClosed()
}

// watching runs a call on a decider's connection.
func (l *lookout) watching(ctx context.Context, conn *pgx.Conn, lockWait time.Duration, call func(context.Context) error) error {
	process := int32(conn.PgConn().PID())
	l.mu.Lock()
	l.calls[process] = watchedCall{time.Now(), lockWait}
	l.mu.Unlock()
	defer func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.calls, process)
	}()
	done := make(chan error, 1)
	calling, end := context.WithCancel(ctx)
	defer end()
	go func() { done <- call(calling) }()
	for {
		select {
		case err := <-done:
			return err
		case <-time.After(lookoutPeriod):
		}
		if err := l.look(ctx); err != nil {
			end()                                                                    // unwatched, a wait for a lock would pass for a slow request
			return cmp.Or(ctx.Err(), fmt.Errorf("watch for locks: %v", err), <-done) //nolint:errorlint // its code is not the request's
		}
	}
}

// look covers all calls, unless another has just done so. pg_locks comes last, since it lists every predicate lock too.
func (l *lookout) look(ctx context.Context) error {
	const cancel = `SELECT pg_cancel_backend(c.pid) FROM unnest($1::int[], $2::interval[], $3::boolean[]) c(pid, patience, young) JOIN pg_stat_get_activity(NULL) a USING (pid)
WHERE CASE WHEN wait_event_type IS DISTINCT FROM 'Lock' THEN false WHEN young AND pg_blocking_pids(c.pid) <@ $1 THEN false
  ELSE EXISTS (SELECT FROM pg_locks l WHERE l.pid = c.pid AND waitstart < clock_timestamp() -
    CASE WHEN pg_blocking_pids(c.pid) <@ $1 OR (classid::int8 << 32 | objid::int8) = $4 THEN greatest(patience, $5) ELSE patience END) END`
	var processes []int32
	var waits []time.Duration
	var young []bool
	l.mu.Lock()
	if time.Since(l.looked) >= lookoutPeriod {
		l.looked = time.Now()
		for process, c := range l.calls {
			processes, waits, young = append(processes, process), append(waits, c.lockWait), append(young, time.Since(c.began) < peerLockWait)
		}
	}
	l.mu.Unlock()
	if processes == nil {
		return nil
	}
	return l.use(func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, cancel, processes, waits, young, int64(turnLock), peerLockWait)
		return err
	})
}
