package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/grouplog/grouplog/internal/format/erasure"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// An erasure takes a record's values out of the past, and leaves the rest of it. The leader deletes them from the present, and then
// orders a redaction, which each replica carries out in its own time: it rewrites the versions and the history that hold them, and
// drops the snapshots and models that may. The feed reads the rewritten versions. They no longer add up to their groups' digests,
// so a tablet that is behind the last of them takes a snapshot of that group.

const (
	// Like a purge's row, each replica deletes its own once it has carried it out.
	redactionRows = "redaction/order/" // position: Redaction
	// reportedRedactionRow holds the position up to which the operator has been told that they are done.
	reportedRedactionRow = "redaction/reported"
	redactionPrefix      = "redaction/"
)

var errRedactionOverdue = fmt.Errorf("this replica has yet to carry out an erasure: %w", ErrGone)

// Redact orders that for the tables as they are now. It takes a position.
func (e *Entry) Redact(erasures []*pb.Erasure, tables []record.Table) error {
	order := &pb.Redaction{Erasures: erasures}
	for _, name := range tables {
		t, _, err := e.shard.Table(name)
		if err != nil {
			return err
		}
		versions := map[uint64]uint64{}
		for g := range t.Groups() {
			versions[uint64(g.ID)] = uint64(g.Version)
		}
		order.Tables = append(order.Tables, &pb.Redaction_Table{Region: name.Region, Type: name.Type, Versions: versions})
	}
	e.Position++
	e.setMessage(e.shard.rowKey(redactionRows).number(uint64(e.Position)), order)
	return nil
}

// ReportRedactions has the replicas that have yet to carry out the earlier ones hand out no log until they have.
func (e *Entry) ReportRedactions() {
	e.SetRow(reportedRedactionRow, wrapperspb.UInt64(uint64(e.Position)))
}

// nextRedaction returns the first that this replica has yet to carry out, or nil.
func (s *Shard) nextRedaction() (order *pb.Redaction, position record.Position, err error) {
	all := s.rowKey(redactionRows)
	err = scan(s.store.db, all, all.end(), func(k, value []byte) error {
		order, position = new(pb.Redaction), record.Position(lastNumber(k))
		return cmp.Or(proto.Unmarshal(value, order), io.EOF)
	})
	return order, position, err
}

// CheckRedactions fails with ErrGone while this replica has yet to carry out one that has been reported as done.
func (s *Shard) CheckRedactions() error {
	if s.noRedactionOverdue.Load() {
		return nil
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	var reported wrapperspb.UInt64Value
	_, rowErr := s.Row(reportedRedactionRow, &reported)
	order, position, err := s.nextRedaction()
	if err := cmp.Or(rowErr, err); err != nil {
		return err
	}
	if order != nil && uint64(position) <= reported.Value {
		return errRedactionOverdue
	}
	s.redactedTo.Store(reported.Value)
	s.noRedactionOverdue.Store(true)
	return nil
}

// redact carries out the orders. It may be interrupted anywhere, and then starts the last one again.
func (s *Shard) redact(ctx context.Context) error {
	for !s.noRedactions.Load() {
		s.mu.Lock()
		incarnation := s.incarnation
		order, position, err := s.nextRedaction()
		s.noRedactions.Store(order == nil && err == nil)
		if order != nil && err == nil {
			err = s.checkpointLocked() // so its versions are in pages, and no crash replays them
		}
		s.mu.Unlock()
		if order == nil || err != nil {
			return err
		}
		erased := erasure.NewSet(order.Erasures...)
		for _, table := range order.Tables {
			if err := s.redactTable(ctx, incarnation, erased, table); err != nil {
				return err
			}
		}
		if err := s.redactHistory(ctx, incarnation, erased, order.Tables, position); err != nil {
			return err
		}
		var done writes
		done.delete(s.rowKey(redactionRows).number(uint64(position)))
		if err := s.commitTo(incarnation, done); err != nil {
			return err
		}
	}
	return nil
}

// commitTo is commitLocal, unless a Raft snapshot has replaced the shard.
func (s *Shard) commitTo(incarnation uint64, rows writes) error {
	s.contents.RLock()
	defer s.contents.RUnlock()
	if s.incarnation != incarnation {
		return ErrGone
	}
	return s.commitLocal(rows)
}

func (s *Shard) redactTable(ctx context.Context, incarnation uint64, erased *erasure.Set, table *pb.Redaction_Table) error {
	name := record.Table{Region: table.Region, Type: table.Type}
	t, _, err := s.Table(name)
	if err != nil {
		return err
	}
	r := newLogRedactor(s, t, erased, table.Versions)
	defer r.held.release()
	if err := r.rewritePages(ctx); err != nil {
		return err
	}
	// The snapshots go first, since the rewritten log can no longer bring them up to date.
	for id, version := range r.stale {
		if err := s.renewSnapshot(ctx, GroupKey{name, id}, version); err != nil {
			return err
		}
	}
	if err := s.dropReplacedSnapshots(ctx, name, r.redacted); err != nil {
		return err
	}
	if err := s.replacePages(incarnation, name, r.rows); err != nil || !r.recodes {
		return err
	}
	// Recoding a snapshot replaces it, and the one with the old model then keeps that.
	if err := s.retireModels(ctx, name); err != nil {
		return err
	}
	return cmp.Or(s.dropReplacedSnapshots(ctx, name, nil), s.retireModels(ctx, name))
}

// renewSnapshot gives a live group a snapshot of at least a version.
func (s *Shard) renewSnapshot(ctx context.Context, at GroupKey, version record.Version) error {
	t, g, err := s.group(ctx, at)
	if err != nil || g.Closed() {
		return err
	}
	if newest := g.newest(g.Version); newest == nil || newest.Version < version {
		_, err = s.Compact(t, g, g.Version, 0)
	}
	return err
}

// dropReplacedSnapshots leaves each of a table's live groups its newest, and notes how far their logs are about to be redacted.
// A closed group's may hold a record of which no log has a trace any more.
func (s *Shard) dropReplacedSnapshots(ctx context.Context, name record.Table, redacted map[record.GroupID]record.Version) error {
	t, _, err := s.Table(name)
	if err != nil {
		return err
	}
	for g := range t.Groups() {
		at := GroupKey{name, g.ID}
		if g.Closed() && (len(g.snapshots) > 0 || !t.superseded(g)) {
			_, err = s.maintainGroup(ctx, at, 0, 0)
		}
		if err == nil && (redacted[g.ID] > 0 || !g.Closed() && len(g.snapshots) > 1) {
			err = s.settleRedacted(at, redacted[g.ID])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Shard) settleRedacted(at GroupKey, redacted record.Version) error {
	t, g, unlock, err := s.lockGroup(at)
	if err != nil {
		return err
	}
	defer unlock()
	if newest := g.newest(g.Version); g.Closed() && !t.superseded(g) || !g.Closed() && (newest == nil || newest.Version < redacted) {
		return ErrGone // it has been split or replaced meanwhile
	}
	next := *g.localState
	next.redacted = max(next.redacted, redacted)
	_, err = s.settle(at, g, next, 0)
	return err
}

// replacePages stores the addresses of a table's rewritten pages. The table gets a new identity, so that no cache has its old log,
// and its earlier views can read no page: their snapshots may be from before the redacted versions.
func (s *Shard) replacePages(incarnation uint64, name record.Table, rows writes) error {
	if len(rows) == 0 {
		return nil
	}
	s.sweeping.Lock()
	defer s.sweeping.Unlock()
	s.contents.RLock()
	defer s.contents.RUnlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	resident, err := s.loadLocked(name)
	if err != nil || s.incarnation != incarnation {
		return cmp.Or(err, ErrGone)
	}
	renamed := *resident.current
	renamed.identity = editors.Add(1)
	s.rewritten.Store(name, renamed.identity)
	resident.current = &renamed
	return s.commitLocked(rows)
}

// outdated reports whether a table's pages have been rewritten since a view of it was taken.
func (s *Shard) outdated(t *Table) bool {
	identity, rewritten := s.rewritten.Load(t.Name)
	return rewritten && t.identity < identity.(uint64)
}

// cleanKey holds the number of the last erasure that has left all of this node's files. It sorts before every shard's rows.
var cleanKey = []byte("!clean")

// CleanThrough returns what NoteClean has last been given, or 0.
func (s *Store) CleanThrough() (number uint64, _ error) {
	_, err := s.get(cleanKey, func(value []byte) error {
		number, _ = binary.Uvarint(value)
		return nil
	})
	return number, err
}

// NoteClean keeps such a number with the store, so that an old disk has an old one.
func (s *Store) NoteClean(number uint64) error {
	return cmp.Or(s.db.Set(cleanKey, binary.AppendUvarint(nil, number), pebble.NoSync), s.flush())
}
