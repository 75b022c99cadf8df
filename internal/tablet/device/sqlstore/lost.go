package sqlstore

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// A restore takes receipts away while the copy is still that of before, and holds the edits. That must not change what the app sees.
// So as an epoch ends, each edit that its copy holds is marked as such, and is laid only over the copy of a later one.

func (t *tx) epoch() uint64 {
	var cluster device.Cluster
	t.setting("cluster", &cluster)
	return cluster.Epoch
}

func (t *tx) endEpoch() {
	t.saveSetting(endedSetting, t.lastEdit())
	held := []int64{}
	for _, name := range t.names("SELECT DISTINCT region, type, id FROM edits WHERE NOT settled AND (applied_in OR NOT " + isUnanswered + ")") {
		o := t.history(name).overlay(nil)
		for _, e := range slices.Concat(o.held, o.added) {
			held = append(held, e.number)
		}
	}
	t.noteHeld(t.epoch(), held)
}

// mayHaveMovedWith reports whether a view has a row from before a restore, to which others may have moved an edit with its record.
// If it then lay on an older row, or had no receipt yet, it has not been marked as held.
func (t *tx) mayHaveMovedWith(e *editRow, v *view) bool {
	if v.region == e.home() || e.heldIn != 0 || v.group.Epoch == 0 || v.group.Epoch == t.epoch() || e.saved && e.epoch <= v.group.Epoch {
		return false
	}
	// Of one that had no receipt, the download of that row has asked whether it had applied; see device/reached.go.
	const mayHold = "SELECT 1 FROM sendings WHERE number = ? AND region != ? AND (position OR ?) AND (epoch != ? OR position <= ?)"
	return t.number(mayHold, e.number, v.region, e.saved && (e.contested || e.applied.Epoch != 0), v.group.Epoch, v.group.Position) == 1
}

// lostWith returns the saved edits that a cluster lacks if it lacks an upload: its own, and those that had applied in it and are in no other.
func (t *tx) lostWith(upload record.Sequence) []*editRow {
	const edits = `number IN (SELECT number FROM edits WHERE upload = ?1
		UNION ALL SELECT number FROM vacated v CROSS JOIN edits e USING (number) WHERE v.upload = ?1 AND applied AND e.upload IS NULL)`
	return t.edits(edits+" AND NOT "+isUnanswered+" AND NOT "+appliedElsewhere, upload)
}

// lose makes the edits of calls that a restore has lost unanswered again, so that they stay on top of the restored copy.
// It returns their rows, with those of their moves' arrivals.
func (v *verdicts) lose(rows []*editRow) []*editRow {
	rows = slices.DeleteFunc(rows, func(e *editRow) bool { return e.Op == opArrival }) // each stands or falls with its move
	for _, e := range rows {
		if e.Op == pb.Edit_MOVE && e.span == 2 {
			rows = append(rows, v.restoreArrival(e))
		}
	}
	for _, e := range rows {
		v.unsave(e)
		v.dirty[e.name()] = true
	}
	return rows
}

// restoreArrival returns a move's arrival, and stores it again if it has settled. It then takes the record as the target's copy has it,
// to show if the restored target arrives before the restored source.
func (t *tx) restoreArrival(move *editRow) *editRow {
	if kept := t.edits("number = ?", move.number+1); len(kept) > 0 {
		return kept[0]
	}
	arrival := &editRow{
		Edit: Edit{move.MovedTo, &pb.Edit{Op: opArrival, Type: move.Type, Id: move.Id}}, number: move.number + 1, call: move.call, span: move.span,
		key: move.key, author: move.author, time: move.time, upload: move.upload, heldIn: t.epoch() - 1,
	}
	if copies := t.copies(arrival.name()); len(copies) > 0 {
		arrival.key, arrival.moving = copies[0].Key, blob(copies[0].Body)
		const held = "SELECT max(number) FROM edits WHERE " + ofRecord + " AND held_in >= ?"
		// That row also has the edits that were made where the store's later moves took the record.
		for _, e := range t.historyIn(move.name(), t.editedIn(move.name()), "op = ?", int(pb.Edit_MOVE)).trail(move.number, move.Region, "").edits {
			arrival.movingThrough = max(arrival.movingThrough, t.number(held, in(move.name(), e.MovedTo), copies[0].group.Epoch))
		}
		if move.Place != nil && arrival.movingThrough < arrival.number {
			arrival.key = record.MakeKey(*move.Place, move.Id)
		}
	}
	t.insertEdit(arrival)
	return arrival
}
