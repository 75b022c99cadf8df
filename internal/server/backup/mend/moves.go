package mend

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

type recordName struct{ typ, id string }

// slot is an id in one region.
type slot struct {
	table record.Table
	id    string
}

func (n recordName) in(region string) slot {
	return slot{record.Table{Region: region, Type: n.typ}, n.id}
}

type stepName struct {
	slot
	position uint64 // in the slot's shard
}

// step is a departure or an arrival that its shard may have lost.
type step struct {
	hop     *pb.Hop
	arrives bool
	brings  *pb.Arrival // nil if the source has no copy
}

// doubtful reports whether either shard may have lost its part in a move.
func (m *mender) doubtful(hop *pb.Hop) bool {
	return hop.Departure > m.shardOf(hop.Source).sure || hop.Arrival > m.shardOf(hop.Target).sure
}

// addSteps takes in some moves of an id. last, unless it is nil, is what the last of them brought.
func (m *mender) addSteps(name recordName, hops []*pb.Hop, last *pb.Arrival) {
	for i, hop := range hops {
		if hop.Departure > m.shardOf(hop.Source).sure {
			m.steps[stepName{name.in(hop.Source), hop.Departure}] = step{hop: hop}
		}
		if at := (stepName{name.in(hop.Target), hop.Arrival}); hop.Arrival > m.shardOf(hop.Target).sure {
			brings := m.steps[at].brings
			if i == len(hops)-1 {
				brings = cmp.Or(last, brings)
			}
			m.steps[at] = step{hop, true, brings}
		}
	}
}

// arrival is a region's note of an id that has come there. Releases before 0.5.0 noted no hops.
type arrival struct {
	table record.Table
	hops  []*pb.Hop
}

// readArrivals finds where the records that have come to a region have been. Those notes outlast a trim, and have only a hash of the id.
func (m *mender) readArrivals(context.Context) (err error) {
	byHash, passed, oldTypes := map[recordName][]arrival{}, map[record.Table]bool{}, map[string]bool{}
	for _, table := range m.tables {
		err = cmp.Or(err, m.shardOf(table.Region).EachArrival(table, func(idHash string, hops []*pb.Hop) {
			if hops == nil || slices.ContainsFunc(hops, m.doubtful) {
				byHash[recordName{table.Type, idHash}] = append(byHash[recordName{table.Type, idHash}], arrival{table, hops})
				passed[table], oldTypes[table.Type] = true, oldTypes[table.Type] || hops == nil
				for _, hop := range hops {
					passed[record.Table{Region: hop.Source, Type: table.Type}] = true
				}
			}
		}))
	}
	// A record that has gone on and been deleted may have left its id only in a history.
	for _, at := range slices.Collect(maps.Keys(m.steps)) {
		for _, a := range byHash[recordName{at.table.Type, store.IDHash(at.id)}] {
			m.addSteps(recordName{at.table.Type, at.id}, a.hops, nil)
		}
	}
	for _, table := range m.tables {
		match := func(id string) error {
			for _, a := range byHash[recordName{table.Type, store.IDHash(id)}] {
				m.addSteps(recordName{table.Type, id}, a.hops, nil)
				if a.hops == nil && a.table != table {
					m.namesakes[slot{a.table, id}] = append(m.namesakes[slot{a.table, id}], table)
				}
			}
			return nil
		}
		if s := m.shardOf(table.Region); passed[table] || oldTypes[table.Type] {
			err = cmp.Or(err, s.EachID(table, match), s.eachRedirect(table, match))
		}
	}
	return err
}

// mendMoves takes the lost steps again, each shard's in the order that they had there.
func (m *mender) mendMoves(ctx context.Context) error {
	mended := map[slot]*pb.Mending{}
	stale := map[slot]record.Record{} // what was there at the first lost departure
	for _, at := range slices.SortedFunc(maps.Keys(m.steps), func(a, b stepName) int { return cmp.Compare(a.position, b.position) }) {
		s, step := m.shardOf(at.table.Region), m.steps[at]
		if kept, err := s.has(at.slot, step); err != nil {
			return err
		} else if kept && mended[at.slot] == nil {
			continue
		}
		mended[at.slot] = step.addTo(cmp.Or(mended[at.slot], new(pb.Mending)))
		m.Redone++
		was, _, err := s.Get(at.table, at.id)
		if err := cmp.Or(err, s.redo(ctx, at.slot, step, was.Exists())); err != nil {
			return fmt.Errorf("the move of %q from %q to %q: %w", at.id, step.hop.Source, step.hop.Target, err)
		}
		if _, known := stale[at.slot]; !known && mended[at.slot].Edited {
			stale[at.slot] = was
		}
	}
	for from, mending := range mended {
		if err := m.noteKeptEdits(ctx, from, mending, stale[from]); err != nil {
			return err
		}
	}
	return nil
}

// has reports whether the shard has kept a step, given that it has the slot's earlier ones.
func (s *shard) has(at slot, step step) (bool, error) {
	hop := step.hop
	if step.arrives {
		answered, _, err := s.LastMove(at.table, at.id, hop.Source)
		return answered >= hop.Departure, err
	}
	where, locateErr := s.Locate(at.table, at.id)
	moves, movesErr := s.Moves()
	hops, hopsErr := s.Hops(at.table, at.id)
	left, leftErr := s.LastDeparture(at.table, at.id) // 0.5.0 noted none, so the rest go by what a departure leaves
	freed, err := s.End(at.table, at.id)
	begun := slices.ContainsFunc(moves, func(m *pb.Move) bool { return m.Position == hop.Departure && m.Id == at.id && m.Target == hop.Target })
	returned := slices.ContainsFunc(hops, func(h *pb.Hop) bool { return h.Source == hop.Source && h.Departure >= hop.Departure })
	gone := left.Departure >= hop.Departure || where.MovedTo == hop.Target || returned || freed > hop.Departure
	return hop.Departure <= s.found && (begun || gone), cmp.Or(locateErr, movesErr, hopsErr, leftErr, err)
}

func (s *shard) redo(ctx context.Context, at slot, step step, occupied bool) error {
	if !step.arrives {
		return s.do(ctx, func(b *decide.Batch) error { return b.RedoDeparture(at.table, at.id, step.hop) })
	}
	if occupied { // by a record whose delete is lost, or the move would have been refused
		if err := s.do(ctx, func(b *decide.Batch) error { return b.RedoDeparture(at.table, at.id, nil) }); err != nil {
			return err
		}
	}
	return s.do(ctx, func(b *decide.Batch) error { return b.RedoArrival(at.table, at.id, step.hop, step.brings) })
}

// addTo extends a slot's mending by its next step.
func (s step) addTo(m *pb.Mending) *pb.Mending {
	if s.arrives {
		copied := s.brings.GetPosition()
		m.Position, m.Edited = max(s.hop.Arrival, copied), m.Edited || copied != 0
		return m
	}
	m.Position, m.Edited = s.hop.Departure, true
	if s.hop.Call != 0 {
		m.Moves = append(m.Moves, s.hop.Call)
	}
	return m
}

// noteKeptEdits lets a region which has lost their receipts recognise the edits that a record has taken along, when tablets offer them again.
// The office has no such help, so the record is named if it has changed.
func (m *mender) noteKeptEdits(ctx context.Context, from slot, mending *pb.Mending, was record.Record) error {
	end, err := m.follow(from)
	if err != nil || !end.exists && !end.deleted {
		return err
	}
	now, _, err := m.shardOf(end.table.Region).Get(end.table, from.id)
	if err != nil {
		return err
	}
	if end.exists && mending.Edited && !slices.Equal(now.Body, was.Body) {
		m.Doubts = append(m.Doubts, fmt.Sprintf("The record %q of type %q is in %q, and may have writes that %q has lost. Look at it before you repeat any.",
			from.id, from.table.Type, end.table.Region, from.table.Region))
	}
	return m.shardOf(from.table.Region).do(ctx, func(b *decide.Batch) error { return b.NoteMending(from.table, from.id, mending) })
}

// passLostPositions keeps a later move from meeting the answer to a lost one. A move is named by its position, which its target passes.
func (m *mender) passLostPositions(ctx context.Context) (err error) {
	var furthest uint64
	for at := range m.steps {
		furthest = max(furthest, at.position)
	}
	for _, s := range m.shards {
		furthest = max(furthest, s.found)
	}
	for _, s := range m.shards {
		err = cmp.Or(err, s.skipTo(ctx, record.Position(furthest)))
	}
	return err
}

// endAnswered ends the moves that have their verdicts, so that redirects show where each record is. It drops those that could never end,
// since their targets have refused a later one that the source has lost.
func (m *mender) endAnswered(ctx context.Context) error {
	for _, s := range m.shards {
		moves, err := s.Moves()
		if err != nil {
			return err
		}
		for _, move := range moves {
			verdict, err := m.shardOf(move.Target).Verdict(move)
			if err == nil && verdict.Move >= move.Position {
				err = s.do(ctx, func(b *decide.Batch) error {
					if verdict.Move > move.Position {
						return b.AbandonMove(record.Table{Region: move.Submission.Upload.Region, Type: move.Type}, move.Id)
					}
					_, err := b.EndMove(move, verdict)
					return err
				})
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
