package connector

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/format/erasure"
	"github.com/grouplog/grouplog/proto/pb"
)

// The cluster takes an erased row's values out of its requests, and out of those that come later. The connector does so in its own
// copies. grouplog.feed has the number that it has reached, so a restored database is gone over again.

// erasureRest is how many times as long as a pass over grouplog.request the next one waits. The erasures of a night so share a few.
const erasureRest = 10

// erasing is what heartbeats tell of erasures, and report.
type erasing struct {
	through  atomic.Uint64
	news     atomic.Pointer[health] // the last that had any
	caughtUp atomic.Bool            // one has had none
}

// hearErasures takes a heartbeat's answer.
func (s *session) hearErasures(now health) {
	if len(now.Erasures) > 0 && s.state.Mapping.Answered() != nil {
		s.erasures.news.Store(&now)
		return
	}
	if now.ErasedThrough != 0 {
		s.erasures.through.Store(now.ErasedThrough)
	}
	s.erasures.caughtUp.Store(true)
}

// applyAndErase is applyRequests, which it starts afresh for each pass. The requests in its memory may have been read before the erasure.
// It first catches up with the erasures, or a request that has waited would bring their values back.
func (s *session) applyAndErase(ctx context.Context) {
	var applying sync.WaitGroup
	defer applying.Wait()
	start := func() (stop func()) {
		ctx, cancel := context.WithCancel(ctx)
		applying.Go(func() { s.applyRequests(ctx) })
		return func() {
			cancel()
			applying.Wait()
		}
	}
	pass := func(news *health, waitingOnly bool, paused func(func() error) error) bool {
		err := s.erase(ctx, news, waitingOnly, paused)
		if err != nil && ctx.Err() == nil {
			s.log.Warn("erased values cannot be taken out of grouplog.request for now", "cause", err)
		}
		return err == nil
	}
	for !s.erasures.caughtUp.Load() {
		if news := s.erasures.news.Swap(nil); news != nil {
			pass(news, false, func(meanwhile func() error) error { return meanwhile() })
		}
		if !loops.Sleep(ctx, 20*time.Millisecond) {
			return
		}
	}
	stop := start()
	paused := func(meanwhile func() error) error {
		stop()
		defer func() { stop = start() }()
		return meanwhile()
	}
	var cleared uint64 // of grouplog.waiting, which gets no rest
	var restsUntil time.Time
	for loops.Sleep(ctx, time.Second/4) {
		news, began := s.erasures.news.Swap(nil), time.Now()
		resting := began.Before(restsUntil)
		if news == nil || resting && news.ErasedThrough <= cleared {
			continue
		}
		if pass(news, resting, paused) {
			cleared = news.ErasedThrough
		}
		if !resting {
			restsUntil = time.Now().Add(min(erasureRest*time.Since(began), 20*time.Minute))
		}
	}
}

// erase makes one pass. paused runs a function while no request is being decided.
func (s *session) erase(ctx context.Context, news *health, waitingOnly bool, paused func(func() error) error) error {
	own, err := s.connect(ctx)
	if err != nil {
		return err
	}
	defer own.close()
	var stored uint64
	if err := own.conn.QueryRow(ctx, "SELECT erased_through FROM grouplog.feed").Scan(&stored); err != nil {
		return err
	}
	erased := erasure.NewSet(slices.DeleteFunc(slices.Clone(news.Erasures), func(e *pb.Erasure) bool { return e.Number <= stored })...)
	if erased != nil {
		if err := paused(func() error { return eraseWaiting(ctx, own.conn, erased) }); err != nil || waitingOnly {
			return err
		}
		if err := eraseDecided(ctx, own.conn, erased); err != nil {
			return err
		}
	}
	through := max(stored, news.ErasedThrough)
	if _, err := own.conn.Exec(ctx, "UPDATE grouplog.feed SET erased_through = $1", through); err != nil {
		return err
	}
	s.erasures.through.Store(through)
	return nil
}

func eraseWaiting(ctx context.Context, conn *pgx.Conn, erased *erasure.Set) error {
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		// A decision may outlast its connection's end by a moment.
		if _, err := tx.Exec(ctx, "SELECT pg_advisory_xact_lock($1)", int64(decidingLock)); err != nil {
			return err
		}
		rows, _ := tx.Query(ctx, "SELECT request FROM grouplog.waiting")
		waiting, err := pgx.CollectRows(rows, pgx.RowTo[submission])
		batch := new(pgx.Batch)
		for _, w := range waiting {
			if !erased.NamedBy([]byte(w.Edits)) {
				continue
			}
			for _, list := range []*string{&w.Edits, &w.Fallbacks} {
				if without := erased.RequestList([]byte(*list), erasure.Every); without != nil {
					*list = string(without)
				}
			}
			w.noteErased()
			batch.Queue("UPDATE grouplog.waiting SET request = $2, cause = $3 WHERE verdict_id = $1", w.VerdictID, w, erasure.Message)
		}
		if err != nil {
			return err
		}
		return tx.SendBatch(ctx, batch).Close()
	})
}

func eraseDecided(ctx context.Context, conn *pgx.Conn, erased *erasure.Set) error {
	var types, ids []string
	for _, e := range erased.All() {
		types, ids = append(types, e.Type), append(ids, e.Id)
	}
	// An index on the edits would slow every request down, for the sake of a rare search.
	const query = `SELECT verdict_id, edits::text, coalesce(code, '') FROM grouplog.request WHERE verdict_id IN (
  SELECT verdict_id FROM grouplog.request, jsonb_array_elements(CASE jsonb_typeof(edits) WHEN 'array' THEN edits END) e
  WHERE (e->>'type', e->>'id') IN (SELECT * FROM unnest($1::text[], $2::text[])))`
	if _, err := conn.Exec(ctx, "SET enable_seqscan = on"); err != nil {
		return err
	}
	rows, _ := conn.Query(ctx, query, types, ids)
	found, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct{ VerdictID, Edits, Code string }])
	// Each commits by itself, so that no decider waits for long.
	for i := 0; i < len(found) && err == nil; i++ {
		const update = "UPDATE grouplog.request SET edits = coalesce($2::text::jsonb, edits), message = CASE WHEN $3 THEN $4 ELSE message END WHERE verdict_id = $1"
		var edits *string
		if without := erased.RequestList([]byte(found[i].Edits), erasure.Every); without != nil {
			edits = new(string(without))
		}
		if quotes := erasure.QuotesValues(found[i].Code); edits != nil || quotes {
			_, err = conn.Exec(ctx, update, found[i].VerdictID, edits, quotes, erasure.Message)
		}
	}
	return err
}

// noteErased has the function spared the edits that an erasure has left with nothing to do. A condition on such a row cannot hold.
func (s *submission) noteErased() {
	var edits []struct {
		Op      string
		Require map[string]json.RawMessage
	}
	_ = json.Unmarshal([]byte(s.Edits), &edits) // it reads each member that fits
	left := len(edits)
	for _, e := range edits {
		if e.Op != erasure.Op {
			continue
		}
		s.Erased, left = true, left-1
		if len(e.Require) > 0 && s.Code == "" {
			s.Code, s.Message = erasure.Code, "it has a condition on a row that has been erased"
		}
	}
	s.Included = s.Included || s.Erased && left == 0
}
