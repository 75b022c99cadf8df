package connector

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/postgres/source"
	"github.com/grouplog/grouplog/proto/pb"
)

const (
	maxFlights = 16
	// maxUnpacked bounds the batches that wait for the sender, by source.Record.Size. The sender packs them, and has a bound of its own.
	maxUnpacked = 24 << 20
)

// publisher reads rows in batches, while earlier ones are in flight.
type publisher struct {
	outlet  *outlet
	waiting []source.Ref
	listed  map[source.Ref]bool // those of waiting
	notes   []edit              // see turns.go
	flights []*flight           // oldest first
	copies  map[string]*copying // by type
	stalls  map[string]stall
	ahead   readAhead
	badRows int
	puts    int64
	shipped int // batches that had edits
	// uncounted is set if rows have been read, or something has been stored as owed, since the last batch was counted.
	uncounted bool
}

// flight is a batch that has been shipped, and has not been settled in PostgreSQL.
type flight struct {
	*shipment
	rows     []source.Ref
	problems map[source.Ref]string
	// leaving is the placements that are to go. Until then, grouplog.placement does not tell whether they hold records.
	leaving             map[source.Ref][]placement
	puts, deletes, size int
	then                []func() // called once it is settled
}

// publish has rows published as they are now or later. They may wait for flush.
func (s *session) publish(ctx context.Context, refs []source.Ref) error {
	for _, ref := range refs {
		if s.listed == nil {
			s.listed = map[source.Ref]bool{}
		}
		if !s.listed[ref] {
			s.listed[ref], s.waiting = true, append(s.waiting, ref)
		}
	}
	if len(s.waiting) < source.PageRows {
		return nil
	}
	return s.flush(ctx)
}

// publishMoved is publish for rows whose own values are as published. It leaves out those whose records are where they belong.
// That is sound only if every batch that has touched them is known to have been sent.
func (s *session) publishMoved(ctx context.Context, refs []source.Ref) error {
	seen := map[source.Ref]bool{}
	refs = slices.DeleteFunc(refs, func(ref source.Ref) bool {
		repeated := seen[ref] || s.listed[ref]
		seen[ref] = true
		return repeated
	})
	var moved []source.Ref
	s.uncounted = true
	err := s.read(ctx, refs, source.Places, func(rows []source.Row) error {
		bad, err := s.badAmong(ctx, refs)
		if err != nil {
			return err
		}
		placements, err := s.placementsOf(ctx, rows)
		for _, row := range rows {
			if row.Problem != "" || bad[row.Ref] || s.isUnsettled(row.Ref) || !placedAs(placements[row.Ref], row.Records) {
				moved = append(moved, row.Ref)
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	return s.publish(ctx, moved)
}

func placedAs(placements []placement, records []source.Record) bool {
	return len(placements) == len(records) && !slices.ContainsFunc(records, func(r source.Record) bool {
		return !slices.Contains(placements, placement{r.Region, r.Stamp})
	})
}

func (p *publisher) isUnsettled(ref source.Ref) bool {
	return slices.ContainsFunc(p.flights, func(f *flight) bool { return f.leaving[ref] != nil || f.problems[ref] != "" })
}

// flush puts the waiting rows in flight.
func (s *session) flush(ctx context.Context) error {
	refs := s.waiting
	if len(refs) == 0 {
		return nil
	}
	s.waiting, s.listed = nil, nil
	return s.read(ctx, refs, source.Values, func(rows []source.Row) error { return s.launch(ctx, rows) })
}

// launch waits until there is room for another batch, and ships these rows.
func (s *session) launch(ctx context.Context, rows []source.Row) error {
	if err := s.awaitRoom(ctx); err != nil {
		return err
	}
	return s.ship(ctx, rows)
}

func (s *session) awaitRoom(ctx context.Context) (err error) {
	for err == nil && s.full() {
		err = s.settle(ctx)
	}
	return err
}

func (p *publisher) full() bool {
	size := 0
	for _, f := range p.flights {
		select {
		case <-f.queued:
		default:
			size += f.size
		}
	}
	return len(p.flights) >= maxFlights || size > maxUnpacked
}

// ship notes where rows are going, and starts to send them.
func (s *session) ship(ctx context.Context, rows []source.Row) error {
	if s.ahead.work != nil {
		err := s.keepingLock(ctx, func(context.Context) error { s.ahead.placing.Lock(); return nil })
		defer s.ahead.placing.Unlock()
		if err != nil {
			return err
		}
	}
	placements, err := s.placementsOf(ctx, rows)
	if err != nil {
		return err
	}
	return s.shipFrom(ctx, rows, placements)
}

// shipFrom is ship for rows whose placements are known.
func (s *session) shipFrom(ctx context.Context, rows []source.Row, placements map[source.Ref][]placement) (err error) {
	f := &flight{problems: map[source.Ref]string{}, leaving: map[source.Ref][]placement{}}
	var edits []edit
	var added, restamped placementList
	for i := range rows {
		row, had := &rows[i], placements[rows[i].Ref]
		f.rows = append(f.rows, row.Ref)
		if row.Problem != "" {
			f.problems[row.Ref] = row.Problem
		}
		for _, earlier := range s.flights {
			delete(earlier.leaving, row.Ref) // the row may have come back, so this batch decides
		}
		for j := range row.Records {
			r := &row.Records[j]
			at := slices.IndexFunc(had, func(p placement) bool { return p.region == r.Region })
			if at >= 0 {
				r.StayAt(had[at].stamp)
			}
			put := edit{Edit: row.Put(r), region: r.Region, size: r.Size()}
			edits, f.puts, f.size = append(edits, put), f.puts+1, f.size+put.size
			if at < 0 {
				added.add(row.Ref, placement{r.Region, r.Stamp})
				continue
			}
			if had[at].stamp != r.Stamp {
				restamped.add(row.Ref, placement{r.Region, r.Stamp})
			}
			had = slices.Delete(had, at, at+1)
		}
		for _, p := range had {
			edits, f.deletes, f.leaving[row.Ref] = append(edits, deletion(row.Type, row.ID, p.region)), f.deletes+1, had
		}
	}
	var number int64
	s.uncounted = len(edits) == 0
	if len(edits) > 0 {
		s.shipped++
		var batch pgx.Batch
		edits, err = s.holdBack(ctx, &batch, f, edits)
		if err != nil {
			return err
		}
		added.queue(&batch, insertPlacements)
		restamped.queue(&batch, restampPlacements)
		batch.Queue(countBatch).QueryRow(func(row pgx.Row) error { return row.Scan(&number) })
		if err := s.conn.SendBatch(ctx, &batch).Close(); err != nil {
			return err
		}
		edits, s.notes = append(edits, s.notes...), nil
	}
	f.shipment, s.flights = s.outlet.ship(number, edits), append(s.flights, f)
	return nil
}

const countBatch = "UPDATE grouplog.progress SET batches = batches + 1 RETURNING batches"

// vouch flushes, and must precede moving the slot. If that sends nothing, it may be on the word of a commit that a crash or a failover can undo:
// an asynchronous one that it has read, or its own note of what is owed. So it counts an empty batch, whose loss the witnesses would tell of.
func (s *session) vouch(ctx context.Context) error {
	err := s.flush(ctx)
	for err == nil && s.uncounted && s.full() {
		err = s.settle(ctx)
	}
	if err != nil || !s.uncounted {
		return err
	}
	var number int64
	if err := s.conn.QueryRow(ctx, countBatch).Scan(&number); err != nil {
		return err
	}
	s.flights = append(s.flights, &flight{shipment: s.outlet.ship(number, s.notes)})
	s.uncounted, s.notes = false, nil
	return nil
}

// afterFlights calls then once all that has been flushed is settled.
func (p *publisher) afterFlights(then func()) {
	if len(p.flights) == 0 {
		then()
		return
	}
	last := p.flights[len(p.flights)-1]
	last.then = append(last.then, then)
}

// landed returns a channel that is closed when settle need not wait, or nil if there is nothing to settle.
func (p *publisher) landed() <-chan struct{} {
	if len(p.flights) == 0 {
		return nil
	}
	return p.flights[0].done
}

// settle waits for the oldest batch in flight, and notes its outcome.
func (s *session) settle(ctx context.Context) error {
	f := s.flights[0]
	if err := s.keepingLock(ctx, func(context.Context) error { <-f.done; return f.err }); err != nil {
		return err
	}
	s.flights = slices.Delete(s.flights, 0, 1)
	withdrawn := s.noteRejections(f)
	var batch pgx.Batch
	var left placementList
	for ref, placements := range f.leaving {
		for _, p := range placements {
			left.add(ref, p)
		}
	}
	left.queue(&batch, deletePlacements)
	s.noteProblems(&batch, f)
	if batch.Len() > 0 {
		if err := s.conn.SendBatch(ctx, &batch).Close(); err != nil {
			return err
		}
	}
	s.puts += int64(f.puts - len(withdrawn))
	s.verdictsOwed.settle(f.rows, time.Now())
	s.metrics.badRows.Store(int64(s.badRows))
	s.metrics.records.WithLabelValues("put").Add(float64(f.puts))
	s.metrics.records.WithLabelValues("delete").Add(float64(f.deletes))
	if len(withdrawn) > 0 {
		// The slot must not move on before they are gone, whichever batch was to move it.
		for _, later := range s.flights {
			f.then, later.then = append(f.then, later.then...), nil
		}
		err := s.ship(ctx, withdrawn)
		if err == nil {
			s.flights[len(s.flights)-1].then = f.then
		}
		return err
	}
	for _, then := range f.then {
		then()
	}
	return nil
}

// noteRejections takes account of the edits that the cluster has refused. It returns the rows whose records must be deleted, so that no tablet
// shows them out of date. A later batch that has the row will see to that itself.
func (s *session) noteRejections(f *flight) (withdrawn []source.Row) {
	if len(f.rejected) == 0 {
		return nil
	}
	handled := map[source.Ref]bool{}
	for _, later := range s.flights {
		for _, ref := range later.rows {
			handled[ref] = true
		}
	}
	for _, r := range f.rejected {
		if r.op == pb.Edit_DELETE {
			f.problems[r.Ref] = r.message
			f.leaving[r.Ref] = slices.DeleteFunc(f.leaving[r.Ref], func(p placement) bool { return p.region == r.region })
		} else if !handled[r.Ref] {
			handled[r.Ref], withdrawn = true, append(withdrawn, source.Row{Ref: r.Ref, Problem: r.message})
		}
	}
	return withdrawn
}

// drain returns when every row that has been given to publish is settled.
func (s *session) drain(ctx context.Context) error {
	err := s.flush(ctx)
	for err == nil && len(s.flights) > 0 {
		err = s.settle(ctx)
	}
	return err
}
