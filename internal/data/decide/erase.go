package decide

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/grouplog/grouplog/internal/data/merge"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/erasure"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/proto/pb"
)

// This file is a leader's part in an erasure: it takes the values out of the shard's present, and then orders a redaction of its past.
// Every step can be repeated, since no edit brings values while the erasure is under way.

// erasedRows say, by an erasure's name, that the shard has carried it out, with the epoch and the position.
const erasedRows = "erased/"

// Eraser is the writer of an erasure's changes, as the feed names it.
const Eraser = "grouplog-erase"

// erasedAtOnce bounds the records that one entry changes.
const erasedAtOnce = 100

// Erase carries out those erasures that the shard has not, in the regions that it holds. For each it returns when it did so.
func (d *Decider) Erase(ctx context.Context, orders []*pb.Erasure, holds func(region string) bool) (done []*pb.End, _ error) {
	var due []*pb.Erasure
	tables := map[record.Table][]string{} // and their ids
	for _, order := range orders {
		var noted pb.Erasure
		found, err := d.shard.Row(erasedRows+order.Name, &noted)
		if err != nil {
			return nil, err
		}
		regions := slices.DeleteFunc(slices.Collect(maps.Keys(order.Positions)), func(region string) bool { return !holds(region) })
		// A restore may have taken its record back to a region that it did not list then.
		if found && noted.Epoch <= d.leader.epoch() && !slices.ContainsFunc(regions, func(region string) bool { return noted.Positions[region] == 0 }) {
			done = append(done, &pb.End{Position: noted.Number, Epoch: noted.Epoch})
			continue
		}
		due, done = append(due, order), append(done, nil)
		for _, region := range regions {
			name := record.Table{Region: region, Type: order.Type}
			tables[name] = append(tables[name], order.Id)
		}
	}
	if len(due) == 0 {
		return done, nil
	}
	now, err := d.eraseDue(ctx, due, tables, holds)
	for i := range done {
		done[i] = cmp.Or(done[i], now)
	}
	return done, err
}

func (d *Decider) eraseDue(ctx context.Context, due []*pb.Erasure, tables map[record.Table][]string, holds func(string) bool) (now *pb.End, _ error) {
	erased := erasure.NewSet(due...)
	alone := func(decide func(*Batch) error) error { return d.Do(ctx, Job{Alone: true, Decide: decide}) }
	for name, ids := range tables {
		for some := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(ids))), erasedAtOnce) {
			if err := d.editAll(ctx, func(b *Batch) (bool, error) { return b.eraseRecords(erased, name, some) }); err != nil {
				return nil, err
			}
		}
	}
	redacted := slices.Collect(maps.Keys(tables))
	if err := alone(func(b *Batch) error { return b.eraseListed(erased, redacted) }); err != nil {
		return nil, err
	}
	requests, verdicts, err := d.eraseRequests(ctx, erased)
	if err != nil {
		return nil, err
	}
	redacted = append(redacted, requests...)
	for _, name := range redacted {
		if err := d.reviewAgain(ctx, name, auditNow); err != nil {
			return nil, err
		}
	}
	for _, v := range verdicts {
		if name := (record.Table{Region: v.Region, Type: v.Type}); !slices.Contains(redacted, name) {
			redacted = append(redacted, name)
		}
	}
	err = alone(func(b *Batch) error {
		if err := b.Entry.Redact(slices.Concat(due, verdicts), redacted); err != nil {
			return err
		}
		now = &pb.End{Position: uint64(b.Entry.Position), Epoch: b.leader.epoch()}
		for _, order := range due {
			noted := &pb.Erasure{Number: now.Position, Epoch: now.Epoch}
			for region := range order.Positions {
				if holds(region) {
					put(&noted.Positions, region, now.Position)
				}
			}
			b.Entry.SetRow(erasedRows+order.Name, noted)
		}
		return nil
	})
	return now, err
}

// editAll commits entries until one has had room for all of its edits.
func (d *Decider) editAll(ctx context.Context, decide func(*Batch) (all bool, err error)) (err error) {
	for all := false; !all && err == nil; {
		err = d.Do(ctx, Job{Alone: true, Decide: func(b *Batch) (err error) {
			all, err = decide(b)
			return err
		}})
	}
	return err
}

// eraserUpload returns edits that no rule refuses, and whose history keeps no previous values.
func (b *Batch) eraserUpload(name record.Table, edits []*pb.Edit) (*Upload, error) {
	t, err := b.table(name)
	if err != nil {
		return nil, err
	}
	t.keepPrevious = false
	u := newUpload(&pb.Submission{Device: Eraser, Upload: &pb.Upload{Region: name.Region}}, edits, nil)
	u.Promised, u.Reviewed = true, true
	return u, nil
}

func (b *Batch) applyAsEraser(name record.Table, edits []*pb.Edit) (all bool, _ error) {
	u, err := b.eraserUpload(name, edits)
	if err != nil || len(edits) == 0 {
		return true, err
	}
	_, err = b.applyEdits(u, nil)
	return u.reached == nil, err
}

func (b *Batch) eraseRecords(erased *erasure.Set, name record.Table, ids []string) (all bool, _ error) {
	locks, locksErr := b.Shard.Locks()
	imprints, imprintsErr := b.Shard.Imprints(name, slices.Clone(ids))
	if err := cmp.Or(locksErr, imprintsErr, b.loadMoves()); err != nil {
		return false, err
	}
	locked := lockedIn(locks, name.Region, 0)
	if slices.ContainsFunc(ids, func(id string) bool {
		return locked[recordName{name.Type, id}] || b.moveOf(name.Region, recordName{name.Type, id}) != nil
	}) {
		return false, errMoving
	}
	var edits []*pb.Edit
	for _, id := range ids {
		scope := erased.In(name, id)
		current, _, err := b.Shard.Get(name, id)
		if err != nil {
			return false, err
		}
		e := &pb.Edit{Op: pb.Edit_PATCH, Type: name.Type, Id: id}
		for f := range current.Body.Fields() {
			if !scope.Whole && scope.Takes(string(f.Name), f.Kind, f.Value) {
				e.Fields = append(e.Fields, &pb.Field{Name: string(f.Name), Kind: pb.Field_ABSENT})
			}
		}
		if scope.Whole {
			e.Op = pb.Edit_DELETE
		}
		if scope.Whole && current.Exists() || len(e.Fields) > 0 {
			edits = append(edits, e)
		}
		if err := b.eraseImprint(scope, imprintName{name, id}, imprints[id]); err != nil {
			return false, err
		}
	}
	return b.applyAsEraser(name, edits)
}

// eraseImprint drops the fingerprints of imported values, from which a short one could be guessed.
func (b *Batch) eraseImprint(scope erasure.Scope, name imprintName, stored []byte) error {
	imprint, err := merge.ParseImprint(stored, name.table.Region)
	switch {
	case imprint == nil || err != nil:
	case scope.Whole:
		b.Entry.DeleteImprint(name.table, name.id)
		put(&b.imprints, name, nil)
	default:
		imprint.Forget(scope.Fields)
		b.setImprint(name, imprint.Encode())
	}
	return err
}

// eraseListed erases in these tables' conflicts, and in the calls that await review.
func (b *Batch) eraseListed(erased *erasure.Set, tables []record.Table) error {
	regions := map[string]bool{}
	for _, name := range tables {
		regions[name.Region] = true
	}
	for region := range regions {
		err := b.Shard.Conflicts(region, store.ConflictID{}, true, func(_ string, c *pb.Conflict) error {
			scope := erased.In(record.Table{Region: region, Type: c.Type}, c.Record)
			id, _ := store.ParseConflictID(c.Id) // the server has written it
			if found := scope.Conflict(c); scope.Whole || found && len(c.Lost) == 0 && c.LostPlace == nil {
				b.Entry.DeleteConflict(region, id)
			} else if found {
				b.Entry.SetConflict(region, id, c)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return b.Shard.Refused(0, func(number uint64, item *pb.Refused) error {
		if !erased.Refused(item) {
			return nil
		}
		before, err := b.Shard.RefusedItem(number)
		if before == nil {
			return cmp.Or(err, ErrOvertaken)
		}
		if err := b.countRefused(before, false); err != nil {
			return err
		}
		if !slices.ContainsFunc(item.Edits, func(e *pb.Edit) bool { return e.Op != pb.Edit_SKIP }) {
			b.Entry.DeleteRefused(number, item)
			return nil
		}
		b.Entry.SetRefused(number, item)
		return b.countRefused(item, true)
	})
}

// EndErasures comes once the nodes have redacted their history, from which a trim may have kept copies of moved records until then.
// Its job must be alone.
func (b *Batch) EndErasures(erased *erasure.Set) error {
	const pageBytes = 1 << 20
	changes := map[string]*pb.Arrival{}
	for after := ""; ; {
		page, err := b.Shard.KeptDepartures(after, pageBytes)
		if err != nil {
			return err
		}
		if len(page) == 0 {
			break
		}
		for _, kept := range page {
			if erased.Arrival(kept.Copy) {
				changes[kept.Name] = kept.Copy
			}
		}
		after = page[len(page)-1].Name
	}
	version, err := b.Shard.KeptDeparturesVersion()
	if len(changes) > 0 {
		b.Entry.KeepDepartures(version+1, changes)
	}
	b.Entry.ReportRedactions()
	return err
}

// eraseRequests erases in the shard's requests to PostgreSQL. It returns their tables, and erasures of their verdicts' past.
func (d *Decider) eraseRequests(ctx context.Context, erased *erasure.Set) (tables []record.Table, verdicts []*pb.Erasure, err error) {
	if !erased.Published() {
		return nil, nil, nil
	}
	tables, err = d.shard.Tables()
	tables = slices.DeleteFunc(tables, func(t record.Table) bool { return !erased.HoldsRequests(t) })
	for i := 0; i < len(tables) && err == nil; i++ {
		var found []record.Record
		found, err = RequestsWith(ctx, d.shard, tables[i], erased)
		for some := range slices.Chunk(found, erasedAtOnce) {
			var sealed []*pb.Erasure
			if err == nil {
				sealed, err = d.eraseVerdicts(ctx, tables[i].Region, some)
			}
			if err == nil {
				err = d.editAll(ctx, func(b *Batch) (bool, error) { return b.eraseInRequests(erased, tables[i], some) })
			}
			verdicts = append(verdicts, sealed...)
		}
	}
	return tables, verdicts, err
}

// RequestsWith returns a table's requests that name erased records.
func RequestsWith(ctx context.Context, shard *store.Shard, name record.Table, erased *erasure.Set) (found []record.Record, _ error) {
	t, _, err := shard.Table(name)
	if err != nil {
		return nil, err
	}
	for _, g := range t.Live(record.Range{}) {
		err := shard.Scan(t, g, g.Range, func(r record.Record) error {
			if erased.NamedBy(r.Body.Get(request.EditsField).Value) {
				found = append(found, r)
			}
			return ctx.Err()
		})
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

func (b *Batch) eraseInRequests(erased *erasure.Set, name record.Table, requests []record.Record) (all bool, _ error) {
	var edits []*pb.Edit
	for _, r := range requests {
		current, _, err := b.Shard.Get(name, r.Key.ID())
		if err != nil {
			return false, err
		}
		if body, found := erased.Request(current.Body, erasure.Every); found {
			edits = append(edits, &pb.Edit{Op: pb.Edit_PATCH, Type: name.Type, Id: r.Key.ID(), Fields: changedFields(current.Body, body)})
		}
	}
	return b.applyAsEraser(name, edits)
}

func changedFields(before, after record.Body) (fields []*pb.Field) {
	for f := range after.Fields() {
		if !slices.Equal(f.Value, before.Get(string(f.Name)).Value) {
			fields = append(fields, f.Proto())
		}
	}
	return fields
}

// eraseVerdicts takes PostgreSQL's messages out of the refusals of requests, since a message may quote a value.
func (d *Decider) eraseVerdicts(ctx context.Context, region string, requests []record.Record) (past []*pb.Erasure, _ error) {
	name := record.Table{Region: region, Type: request.VerdictType}
	err := d.editAll(ctx, func(b *Batch) (bool, error) {
		var edits []*pb.Edit
		past = nil
		for _, r := range requests {
			asked := request.Of(&pb.Edit{Fields: fieldsOf(new(pb.Edit), r.Body)})
			id := request.VerdictID(request.Sender(asked.Stream), r.Key.ID())
			current, _, err := b.Shard.Get(name, id)
			if err != nil {
				return false, err
			}
			verdict, err := request.OpenVerdict(asked.Key, current.Body.Get(request.SealedField).Value)
			if err != nil || !erasure.QuotesValues(verdict.Code) {
				continue
			}
			verdict.Message = erasure.Message
			sealed := &pb.Field{Name: request.SealedField, Kind: pb.Field_BYTES, Value: verdict.Seal(asked.Key)}
			edits = append(edits, &pb.Edit{Op: pb.Edit_PATCH, Type: name.Type, Id: id, Fields: []*pb.Field{sealed}})
			past = append(past, &pb.Erasure{Region: region, Type: name.Type, Id: id, Fields: []string{sealed.Name}, Positions: map[string]uint64{region: 0}})
		}
		return b.applyAsEraser(name, edits)
	})
	return past, err
}
