package connector

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/postgres/source"
	"github.com/grouplog/grouplog/internal/postgres/stream"
	"github.com/grouplog/grouplog/internal/server/office"
)

// A copy publishes every row of a type, and then sweeps away the records of those that are gone. A row that changes meanwhile is published
// again, from the stream. Copies go in short steps and take turns, so that neither a long one nor one that must wait holds up another.

// copying is how far a type's copy has come.
type copying struct {
	block    int64  // of the table, for the next step
	sweeping bool   // the rows are done
	swept    string // the last id that has been
	first    bool   // the type had no records, so there is nothing to sweep
	turn     int
}

// progressFormat is what state.Copied holds of a copy under way: the fingerprint, and the first three of those. The next session goes on from there.
const progressFormat = "%q %d %t %q"

// sweepRows is the most rows of one step of the sweep.
const sweepRows = 10 * source.PageRows

// fingerprint is empty for a type that is no longer published.
func (s *session) fingerprint(name string) string {
	if t := s.plan.Type(name); t != nil {
		return t.Fingerprint
	}
	return ""
}

// outdated lists the types whose records may have changed without a word in the stream, those that are no longer published first.
func (s *session) outdated() (types []string) {
	for _, name := range slices.Sorted(maps.Keys(s.state.Copied)) {
		if s.plan.Type(name) == nil {
			types = append(types, name)
		}
	}
	for _, t := range s.plan.Types {
		if copied, known := s.state.Copied[t.Name]; copied != t.Fingerprint || known && t.Trouble != nil {
			types = append(types, t.Name)
		}
	}
	return types
}

// markOutdated stores that these types must be copied from the start, even if their tables go back to how they were.
func (s *session) markOutdated(ctx context.Context, types []string) error {
	if len(types) == 0 {
		return nil
	}
	for _, name := range types {
		s.uncounted = s.uncounted || s.state.Copied[name] != ""
		s.state.Copied[name] = ""
		delete(s.copies, name)
	}
	return s.saveState(ctx)
}

// planCopies takes up the copies that are under way, and notes the others that are due. That must precede the first Confirm,
// since the stream's word of a type in trouble is lost.
func (f *follower) planCopies(ctx context.Context) error {
	var afresh []string
	for _, name := range f.outdated() {
		var c copying
		var of string
		_, err := fmt.Sscanf(f.state.Copied[name], progressFormat, &of, &c.block, &c.sweeping, &c.swept)
		if err == nil && of == f.fingerprint(name) && !f.state.Survey {
			f.copies[name] = &c
		} else {
			afresh = append(afresh, name)
		}
	}
	if err := f.markOutdated(ctx, afresh); err != nil || !f.state.Survey {
		return err
	}
	if err := f.keepingLock(ctx, f.fence); err != nil {
		return err
	}
	if f.state.Mapping.Answered() != nil {
		if err := f.noteAllTurns(ctx); err != nil {
			return err
		}
	}
	for _, name := range afresh {
		if err := f.survey(ctx, name); err != nil {
			return err
		}
	}
	f.state.Survey = false
	return f.saveState(ctx)
}

// nextCopy returns the type whose turn it is, if any can go on. Verdicts wait until no record is left over from before a restore,
// but not for a type that cannot be read, since holdBack keeps back those that name it.
func (f *follower) nextCopy() (next string) {
	outdated := f.outdated()
	rowsFirst := slices.ContainsFunc(outdated, func(name string) bool {
		return name != request.VerdictType && (f.whyUnread(name) == nil || !f.mayDefer)
	})
	for _, name := range outdated {
		if name == request.VerdictType && rowsFirst || f.whyNotCopied(name) != "" {
			continue
		}
		if f.copies[name] == nil {
			return name
		}
		if next == "" || f.copies[name].turn < f.copies[next].turn {
			next = name
		}
	}
	return next
}

// copyAll is all the work of a first init and of resync.
func (f *follower) copyAll(ctx context.Context) error {
	if err := f.planCopies(ctx); err != nil {
		return err
	}
	return f.withReaders(ctx, func() error { return f.copyOutdated(ctx, func() bool { return false }) })
}

// copyOutdated ends once no copy is due, and nothing else is busy. It waits for locks and writers, and fails for any other trouble.
func (f *follower) copyOutdated(ctx context.Context, busy func() bool) error {
	return f.poll(ctx, "", func() (bool, error) {
		for {
			if err := f.lookAtWaits(ctx); err != nil {
				return false, err
			}
			if err := cmp.Or(f.saveProgress(ctx), f.lastingTrouble()); err != nil {
				return false, err
			}
			name := f.nextCopy()
			if name == "" {
				if err := f.shipAhead(ctx, 0); err != nil || len(f.outdated())+len(f.stalls) == 0 && !busy() {
					return true, err
				}
				return false, f.catchUp(ctx)
			}
			if err := f.copyStep(ctx, name); err != nil {
				return false, err
			}
		}
	})
}

// catchUp publishes what the stream has now.
func (f *follower) catchUp(ctx context.Context) error {
	err := f.keepUp(ctx)
	for n := len(f.bulk.parts); n > 0 && err == nil; n-- {
		err = f.publishPart(ctx)
	}
	if err != nil {
		return err
	}
	return f.conn.Ping(ctx) // an idle session would lose the lock
}

// copyStep takes a type's copy a little further.
func (f *follower) copyStep(ctx context.Context, name string) (err error) {
	t, c := f.plan.Type(name), f.copies[name]
	if c == nil {
		if err := f.shipAhead(ctx, 0); err != nil { // they may be from a copy of this type that was given up, and must be swept
			return err
		}
		f.log.Info("copying", "type", name)
		c = &copying{sweeping: t == nil}
		f.copies[name] = c
		if err := f.conn.QueryRow(ctx, "SELECT NOT EXISTS (SELECT FROM grouplog.placement WHERE type = $1)", name).Scan(&c.first); err != nil {
			return err
		}
		if err := f.eachBadRow(ctx, name, f.paged(ctx, f.publish)); err != nil {
			return err
		}
	}
	f.turns++
	c.turn = f.turns
	var done bool
	if c.sweeping {
		done, err = f.sweepSome(ctx, name, c)
	} else {
		done, err = f.copySome(ctx, t, c)
	}
	if f.stalled(err) {
		return nil
	}
	if err != nil || f.copies[name] != c { // it may have been marked as outdated again
		return err
	}
	if !done {
		progress := fmt.Sprintf(progressFormat, f.fingerprint(name), c.block, c.sweeping, c.swept)
		f.afterPages(func() {
			if f.copies[name] == c {
				f.state.Copied[name], f.progressed = progress, true
			}
		})
		return nil
	}
	delete(f.copies, name)
	if t == nil {
		delete(f.state.Copied, name)
	} else {
		f.state.Copied[name] = t.Fingerprint
	}
	f.noteWaits()
	return f.saveState(ctx)
}

// saveProgress stores how far the copies have been acknowledged.
func (f *follower) saveProgress(ctx context.Context) error {
	if !f.progressed {
		return nil
	}
	f.progressed = false
	return f.saveState(ctx)
}

func (f *follower) copySome(ctx context.Context, t *source.Type, c *copying) (done bool, err error) {
	publish := func(ctx context.Context, refs []source.Ref) error { return f.publishAhead(ctx, refs, c.first) }
	if t.Name == request.VerdictType {
		publish = f.publishAfterStream
	}
	c.block, err = t.SomeRows(ctx, f.conn, c.block, f.paged(ctx, publish))
	if err != nil {
		return false, err
	}
	if c.block > 0 {
		return false, f.flush(ctx)
	}
	if err := f.shipAhead(ctx, 0); err != nil {
		return false, err
	}
	c.sweeping = true
	return c.first, f.drain(ctx)
}

func (f *follower) sweepSome(ctx context.Context, name string, c *copying) (done bool, err error) {
	swept, publish := 0, f.paged(ctx, f.publishMoved)
	err = f.eachPlaced(ctx, name, c.swept, sweepRows, func(refs []source.Ref) error {
		swept, c.swept = swept+len(refs), refs[len(refs)-1].ID
		return publish(refs)
	})
	if err != nil {
		return false, err
	}
	if swept == sweepRows {
		return false, f.flush(ctx)
	}
	if err := f.drain(ctx); err != nil {
		return false, err
	}
	// A record that another writer had moved keeps its id from its old region, until it has been deleted as above.
	if err := f.eachBadRow(ctx, name, f.paged(ctx, f.publish)); err != nil {
		return false, err
	}
	return true, f.drain(ctx)
}

// publishAfterStream first publishes all that has been committed, since a verdict promises its tablet that its rows can be had.
func (f *follower) publishAfterStream(ctx context.Context, verdicts []source.Ref) error {
	var now stream.LSN
	if err := f.conn.QueryRow(ctx, markStream).Scan(&now); err != nil {
		return err
	}
	err := f.poll(ctx, "the verdicts wait for the stream to catch up", func() (bool, error) {
		err := f.catchUp(ctx)
		return f.taken >= now, err
	})
	if err != nil {
		return err
	}
	return f.publish(ctx, verdicts)
}

// survey notes a placement for each record that the cluster has of a type.
func (s *session) survey(ctx context.Context, typ string) error {
	var tables []record.Table
	err := s.keepingLock(ctx, func(ctx context.Context) (err error) {
		tables, err = s.office.Tables(ctx, office.Filter{Type: typ})
		return err
	})
	if err != nil {
		return err
	}
	return s.eachRecord(ctx, tables, func(records []listedRecord) error {
		var found placementList
		for _, r := range records {
			p := placement{region: r.region}
			if t := s.plan.Type(typ); t != nil && t.Follows {
				p.stamp = source.PlaceStamp(r.place)
			}
			found.add(source.Ref{Type: typ, ID: r.id}, p)
		}
		var batch pgx.Batch
		found.queue(&batch, ensurePlacements)
		return s.conn.SendBatch(ctx, &batch).Close()
	})
}
