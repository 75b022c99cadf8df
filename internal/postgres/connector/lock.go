package connector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/loops"
)

// These are keys of advisory locks, which belong to one database. They spell "grouplo" and a digit.
const (
	publishingLock = 0x67726f75706c6f31
	decidingLock   = 0x67726f75706c6f32 // shared by the requests that run together
	turnLock       = 0x67726f75706c6f33 // see validator.go
)

// idleTimeout is how long PostgreSQL lets a silent connector keep the lock, as when it is paused or its machine has gone.
const idleTimeout = 10 * time.Second

// pingPeriod is the longest that a working connector is silent.
const pingPeriod = time.Second

// standbyName is the application_name of a connector that stands by, while it reaches the cluster.
const standbyName = Name + " standby"

// otherHolders is the other sessions that have the lock $1.
const otherHolders = `pg_locks WHERE locktype = 'advisory' AND objsubid = 1 AND (classid::int8 << 32 | objid::int8) = $1 AND pid <> pg_backend_pid()
  AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`

// awaitLock takes the lock only while the cluster can be reached.
func (s *session) awaitLock(ctx context.Context) error {
	if _, err := s.askHealth(ctx, nil); err != nil {
		return err
	}
	beating, stop := context.WithCancel(ctx)
	var heart sync.WaitGroup
	defer heart.Wait()
	defer stop()
	heart.Go(func() {
		for loops.Sleep(beating, heartbeatPeriod) {
			_, _ = s.askHealth(beating, nil) // only a success counts
		}
	})
	// No timeout of PostgreSQL's ends a holder that has fallen silent between the messages of a query.
	const try = `SELECT pg_try_advisory_lock($1) FROM (SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
  WHERE wait_event = 'ClientRead' AND state_change < now() - $2::interval AND pid IN (SELECT pid FROM ` + otherHolders + `) OFFSET 0) ended`
	offered := false
	err := s.poll(ctx, "standing by: another connector is at work", func() (locked bool, err error) {
		ready := s.unreachedFor() < idleTimeout
		if ready {
			err = s.conn.QueryRow(ctx, try, publishingLock, idleTimeout).Scan(&locked)
		}
		if ready && !locked {
			s.forgetWaits()
		}
		if offer := ready && !locked; err == nil && offer != offered {
			offered = offer
			_, err = s.conn.Exec(ctx, "SELECT set_config('application_name', CASE WHEN $1 THEN $2 ELSE $3 END, false)", offer, standbyName, Name)
		}
		return locked, err
	})
	if err != nil {
		return err
	}
	return s.limitSilence(ctx)
}

func (s *session) unreachedFor() time.Duration { return time.Since(*s.reached.Load()) }

// giveWay fails once the session has lost the cluster, while a connector that has not stands by.
func (s *session) giveWay(ctx context.Context) error {
	for loops.Sleep(ctx, heartbeatPeriod) {
		if s.unreachedFor() < idleTimeout+heartbeatPeriod { // by then a standby has noticed an outage of the cluster itself
			continue
		}
		own, err := s.connect(ctx)
		if err != nil {
			return err
		}
		var standby bool
		err = own.conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = $1 AND datname = current_database())", standbyName).Scan(&standby)
		own.close()
		if err != nil || standby {
			return cmp.Or(err, errors.New("it cannot reach the cluster, and gives way to a connector that can"))
		}
	}
	return ctx.Err()
}

// seizeLock ends the session of the connector that is at work, which then stands by.
func (s *session) seizeLock(ctx context.Context) error {
	const seize = `
SELECT pg_try_advisory_lock($1) FROM (
  SELECT count(pg_terminate_backend(pid, 1000)) FROM ` + otherHolders + ` OFFSET 0) ended`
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
