package connector

import (
	"cmp"
	"context"
	"fmt"
	"time"
)

// These are keys of advisory locks, which belong to one database. They spell "grouplo" and a digit.
const (
	publishingLock = 0x67726f75706c6f31
	decidingLock   = 0x67726f75706c6f32 // and the next, for the requests that wait
)

// idleTimeout is how long PostgreSQL lets a silent connector keep the lock, as when it is paused or its machine has gone.
const idleTimeout = 10 * time.Second

// pingPeriod is the longest that a working connector is silent.
const pingPeriod = time.Second

func (s *session) awaitLock(ctx context.Context) error {
	if err := s.await(ctx, "standing by: another connector is at work", "SELECT pg_try_advisory_lock($1)", publishingLock); err != nil {
		return err
	}
	return s.limitSilence(ctx)
}

// seizeLock ends the session of the connector that is at work, which then stands by.
func (s *session) seizeLock(ctx context.Context) error {
	const seize = `
SELECT pg_try_advisory_lock($1) FROM (
  SELECT count(pg_terminate_backend(pid, 1000)) FROM pg_locks
  WHERE locktype = 'advisory' AND objsubid = 1 AND (classid::int8 << 32 | objid::int8) = $1 AND pid <> pg_backend_pid()
    AND database = (SELECT oid FROM pg_database WHERE datname = current_database()) OFFSET 0) ended`
	if err := s.await(ctx, "waiting for the running connector to step aside", seize, publishingLock); err != nil {
		return err
	}
	return s.limitSilence(ctx)
}

func (s *session) limitSilence(ctx context.Context) error {
	_, err := s.conn.Exec(ctx, fmt.Sprintf("SET idle_session_timeout = %d; SET idle_in_transaction_session_timeout = %[1]d; SET tcp_user_timeout = %[1]d",
		idleTimeout.Milliseconds()))
	return err
}

// keepingLock runs work that may be slow and does not use the session's connection. It ends the work if the connection fails.
func (s *session) keepingLock(ctx context.Context, work func(context.Context) error) error {
	working, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- work(working) }()
	for {
		select {
		case err := <-done:
			return err
		case <-time.After(pingPeriod):
		}
		if err := s.conn.Ping(ctx); err != nil {
			cancel()
			if s.publisher != nil {
				s.outlet.stop(err)
			}
			return cmp.Or(err, <-done)
		}
	}
}

// freeSlot ends the stream of a connector that has lost the lock and not noticed.
func (s *session) freeSlot(ctx context.Context) error {
	const free = "SELECT count(pg_terminate_backend(active_pid, 1000)) = 0 FROM pg_replication_slots WHERE slot_name = " + slotName
	return s.await(ctx, "waiting for the last reader of the replication slot to leave", free)
}
