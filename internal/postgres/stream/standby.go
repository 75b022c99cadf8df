package stream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/grouplog/grouplog/internal/base/loops"
)

// A stream whose name matches synchronous_standby_names, as any does "*", may become the synchronous standby. It would then confirm
// commits that no standby has, and hold up for ever those that it waits to see. PostgreSQL passes over a stream that reports no
// flushed position. So such a stream reports none, and moves its slot with SQL instead, which takes closing it for a moment.

// advancePeriod is the shortest time between two of those.
const advancePeriod = 2 * time.Second

var errReopen = errors.New("the stream must be opened again")

// advance is how far SQL has moved the slot, and when it may do so again.
type advance struct {
	to   LSN
	next time.Time
}

func (a advance) due(confirmed LSN) bool { return confirmed > a.to && time.Now().After(a.next) }

// countsAsStandby fails if PostgreSQL has ended the stream, since a link that has died says nothing.
func (s *Stream) countsAsStandby(ctx context.Context) (bool, error) {
	const query = "SELECT current_setting('synchronous_standby_names') FROM pg_replication_slots WHERE active_pid = $1"
	result := s.side.ExecParams(ctx, query, [][]byte{fmt.Append(nil, s.conn.PID())}, nil, nil, nil).Read()
	if result.Err != nil {
		return false, fmt.Errorf("ask about the replication stream: %w", result.Err)
	}
	if len(result.Rows) == 0 {
		return false, errEnded
	}
	return namesStandby(string(result.Rows[0][0]), s.side.ParameterStatus("application_name")), nil
}

// namesStandby may also take a part of a quoted name for a match, which is safe.
func namesStandby(setting, name string) bool {
	words := strings.FieldsFunc(setting, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`,()"`, r) })
	return slices.ContainsFunc(words, func(word string) bool { return word == "*" || strings.EqualFold(word, name) })
}

// reopen moves the slot of a closed stream, and starts again after the last transaction that it has read whole.
func (s *Stream) reopen(ctx context.Context) error {
	const (
		move  = "SELECT pg_replication_slot_advance(slot_name, $2) FROM pg_replication_slots WHERE slot_name = $1 AND confirmed_flush_lsn < $2"
		inUse = "55006" // until the old connection's process has ended
	)
	began, to := time.Now(), LSN(s.confirmed.Load())
	for {
		err := s.side.ExecParams(ctx, move, [][]byte{[]byte(s.options.Slot), []byte(to.String())}, nil, nil, nil).Read().Err
		if err == nil {
			break
		}
		failure, ok := errors.AsType[*pgconn.PgError](err)
		if !ok || failure.Code != inUse || time.Since(began) > 10*time.Second || !loops.Sleep(ctx, 5*time.Millisecond) {
			return err
		}
	}
	// Both the move and the start decode the WAL since the oldest open transaction. They get a small share of the time.
	s.advanced = advance{to, time.Now().Add(max(advancePeriod, 20*time.Since(began)))}
	s.mu.Lock()
	s.decoder.forgetOpen()
	from := s.decoder.through
	s.mu.Unlock()
	return s.start(ctx, from)
}
