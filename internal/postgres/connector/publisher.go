package connector

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/postgres/source"
	"github.com/grouplog/grouplog/proto/pb"
)

// publisher reads one batch of rows while the one before is in flight.
type publisher struct {
	outlet  *outlet
	waiting []source.Ref
	listed  map[source.Ref]bool // those of waiting
	flight  *flight             // or nil
	badRows int
	puts    int64
}

// flight is a batch that has been sent, or is being sent, and has not been settled in PostgreSQL.
type flight struct {
	rows     []source.Ref
	problems map[source.Ref]string
	// leaving is the placements that are to go. Until then, grouplog.placement does not tell whether they hold records.
	leaving map[source.Ref][]placement
	then    []func() // called once it is settled

	done     chan struct{} // closed when these are set
	rejected []rejection
	err      error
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
	err := s.plan.Read(ctx, s.conn, refs, false, func(rows []source.Row) error {
		placements, err := s.placementsOf(ctx, rows)
		for _, row := range rows {
			if row.Problem != "" || s.badRows > 0 && len(row.Records) == 0 || s.isLeaving(row.Ref) || !placedAs(placements[row.Ref], row.Records) {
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

func (p *publisher) isLeaving(ref source.Ref) bool {
	return p.flight != nil && p.flight.leaving[ref] != nil
}

// flush puts the waiting rows in flight.
func (s *session) flush(ctx context.Context) error {
	refs := s.waiting
	s.waiting, s.listed = nil, nil
	if slices.ContainsFunc(refs, s.isLeaving) {
		if err := s.settle(ctx); err != nil {
			return err
		}
	}
	return s.plan.Read(ctx, s.conn, refs, true, func(rows []source.Row) error { return s.launch(ctx, rows) })
}

// launch notes where rows are going, waits for the batch before, and starts to send them.
func (s *session) launch(ctx context.Context, rows []source.Row) error {
	placements, err := s.placementsOf(ctx, rows)
	if err != nil {
		return err
	}
	f := &flight{problems: map[source.Ref]string{}, leaving: map[source.Ref][]placement{}, done: make(chan struct{})}
	var edits []edit
	var added, restamped placementList
	for i := range rows {
		row, had := &rows[i], placements[rows[i].Ref]
		f.rows = append(f.rows, row.Ref)
		if row.Problem != "" {
			f.problems[row.Ref] = row.Problem
		}
		for j := range row.Records {
			r := &row.Records[j]
			edits = append(edits, edit{Edit: row.Put(r), region: r.Region, size: r.Size()})
			at := slices.IndexFunc(had, func(p placement) bool { return p.region == r.Region })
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
			edits, f.leaving[row.Ref] = append(edits, deletion(row.Type, row.ID, p.region)), had
		}
	}
	var number int64
	if len(edits) > 0 {
		var batch pgx.Batch
		added.queue(&batch, insertPlacements)
		restamped.queue(&batch, restampPlacements)
		batch.Queue("UPDATE grouplog.progress SET batches = batches + 1 RETURNING batches").QueryRow(func(row pgx.Row) error { return row.Scan(&number) })
		if err := s.conn.SendBatch(ctx, &batch).Close(); err != nil {
			return err
		}
	}
	if err := s.settle(ctx); err != nil {
		return err
	}
	s.flight = f
	go func() {
		defer close(f.done)
		if len(edits) > 0 {
			f.rejected, f.err = s.outlet.send(number, edits)
		}
		if f.err == nil {
			s.countSent(edits)
		}
	}()
	return nil
}

func (s *session) countSent(edits []edit) {
	puts := 0
	for _, e := range edits {
		if e.Op == pb.Edit_PUT {
			puts++
		}
	}
	s.puts += int64(puts)
	s.metrics.records.WithLabelValues("put").Add(float64(puts))
	s.metrics.records.WithLabelValues("delete").Add(float64(len(edits) - puts))
}

// afterFlight calls then once all that has been flushed is settled.
func (p *publisher) afterFlight(then func()) {
	if p.flight == nil {
		then()
	} else {
		p.flight.then = append(p.flight.then, then)
	}
}

// landed returns a channel that is closed when settle need not wait, or nil if there is nothing to settle.
func (p *publisher) landed() <-chan struct{} {
	if p.flight == nil {
		return nil
	}
	return p.flight.done
}

// settle waits for the batch in flight, and notes its outcome.
func (s *session) settle(ctx context.Context) error {
	f := s.flight
	if f == nil {
		return nil
	}
	if err := s.keepingLock(ctx, func(context.Context) error { <-f.done; return f.err }); err != nil {
		return err
	}
	s.flight = nil
	for _, r := range f.rejected {
		ref := source.Ref{Type: r.Type, ID: r.Id}
		f.problems[ref] = r.message
		if r.Op == pb.Edit_DELETE {
			f.leaving[ref] = slices.DeleteFunc(f.leaving[ref], func(p placement) bool { return p.region == r.region })
		}
	}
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
	s.metrics.badRows.Set(float64(s.badRows))
	for _, then := range f.then {
		then()
	}
	return nil
}

// drain returns when every row that has been given to publish is settled.
func (s *session) drain(ctx context.Context) error {
	if err := s.flush(ctx); err != nil {
		return err
	}
	return s.settle(ctx)
}

func (p *publisher) close() {
	p.outlet.stop()
	if p.flight != nil {
		<-p.flight.done
	}
	p.outlet.close()
}
