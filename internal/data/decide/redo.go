package decide

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// This file takes again the steps of moves that a shard has lost, and another has kept. They were decided once, so no rule is asked.
// Each job must be alone.

// redoDevice is who the history names for a step whose writer is not known.
const redoDevice = "grouplog recover"

// AbandonMove takes a record's move off the list, if it has one, and leaves no receipt.
func (b *Batch) AbandonMove(table record.Table, id string) error {
	err := b.loadMoves()
	if m := b.moveOf(table.Region, recordName{table.Type, id}); m != nil {
		b.moves.list, b.moves.changed = slices.DeleteFunc(b.moves.list, func(listed *pb.Move) bool { return listed == m }), true
	}
	return err
}

// RedoDeparture leaves a redirect in place of whatever has the id. With a nil hop, it deletes the record.
func (b *Batch) RedoDeparture(table record.Table, id string, hop *pb.Hop) error {
	where, err := b.Shard.Locate(table, id)
	if err := cmp.Or(err, b.AbandonMove(table, id)); err != nil {
		return err
	}
	if hop != nil {
		b.Entry.SetDeparted(table, &pb.Move{Id: id, Target: hop.Target, Position: hop.Departure})
	}
	if !where.Exists {
		b.Entry.SetLocation(table, id, store.Location{MovedTo: hop.GetTarget()})
		return nil
	}
	m := &pb.Move{Type: table.Type, Id: id, Submission: &pb.Submission{Device: redoDevice}}
	return b.redo(stepOf(m, table.Region, &pb.Edit{Op: pb.Edit_DELETE, MovedTo: hop.GetTarget()}, moveStep{revision: hop.GetRevision()}))
}

// RedoArrival gives a move its verdict, and takes the record in, whose id must be free. If that has gone on since, a may be nil.
func (b *Batch) RedoArrival(table record.Table, id string, hop *pb.Hop, a *pb.Arrival) error {
	if a == nil {
		b.Entry.Position++
	} else {
		imprint, err := b.arrivingImprint(a)
		if err != nil {
			return err
		}
		b.carryImprint(a.Move, imprint)
		b.carryRepeats(a)
		if err := cmp.Or(b.redo(putOf(a)), b.noteArrival("", table, id, a.Hops...)); err != nil {
			return err
		}
	}
	b.Entry.SetVerdict(store.MoveFrom(hop.Source, table.Type, id), &pb.Verdict{Move: hop.Departure, Position: uint64(b.Entry.Position)})
	return nil
}

func (b *Batch) redo(step *Upload) error {
	receipt, err := b.applyEdits(step, nil)
	if err == nil && len(receipt.Outcomes) > 0 {
		return fmt.Errorf("the step of a move does not apply again: %v", receipt.Outcomes[0])
	}
	return err
}
