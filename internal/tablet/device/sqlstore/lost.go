package sqlstore

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// A restore takes receipts away one upload at a time, in any order, while the copy is still that of before and holds the edits.
// None of this may change what the app sees. So the first loss pins a record with all that the copy holds of it (see doubt.go),
// and its edits are laid over the copy again only once that is the restored one.

// lostWith returns the saved edits that a cluster lacks if it lacks an upload: its own, and those that had applied in it and are in no other.
func (t *tx) lostWith(upload record.Sequence) []*editRow {
	const edits = `number IN (SELECT number FROM edits WHERE upload = ?1
		UNION ALL SELECT number FROM vacated v CROSS JOIN edits e USING (number) WHERE v.upload = ?1 AND applied AND e.upload IS NULL)`
	return t.edits(edits+" AND position IS NOT NULL AND NOT "+appliedElsewhere, upload)
}

// unsave makes the edits of calls that a restore has lost unanswered again, so that they stay on top of the restored copy.
// It returns their rows, with those of their moves' arrivals.
func (v *verdicts) unsave(rows []*editRow) []*editRow {
	rows = slices.DeleteFunc(rows, func(e *editRow) bool { return e.Op == opArrival }) // each stands or falls with its move
	last := map[device.RecordName]int64{}
	for _, e := range rows {
		last[e.name()] = max(last[e.name()], e.number)
	}
	for name, number := range last {
		v.pin(name, number)
	}
	for _, e := range rows {
		if e.Op == pb.Edit_MOVE && e.span == 2 {
			rows = append(rows, v.restoreArrival(e))
		}
	}
	for _, e := range rows {
		v.exec("UPDATE edits SET epoch = NULL, position = NULL, settled = 0 WHERE number = ?", e.number)
		v.dirty[e.name()] = true
	}
	return rows
}

// restoreArrival returns the row that showed a move's record in its target, and stores it again if it is gone.
// If the store does not hold the record there, the row has an empty key, and shows nothing until fillArrivals finds it.
func (t *tx) restoreArrival(move *editRow) *editRow {
	arrival := *move
	arrival.Edit = Edit{move.MovedTo, &pb.Edit{Op: opArrival, Type: move.Type, Id: move.Id}}
	arrival.number, arrival.saved, arrival.decides = move.number+1, false, false
	b := t.pin(arrival.name(), arrival.number)
	if kept := t.edits("number = ?", arrival.number); len(kept) > 0 {
		return kept[0]
	}
	arrived := b.Record
	// If the store has moved the record on, it has come back since, with whatever was added to it elsewhere.
	const movedOn = "SELECT 1 FROM edits INDEXED BY edits_by_id WHERE " + ofRecord + " AND number > ? AND number <= ? AND op = ?"
	if t.number(movedOn, arrival.name(), arrival.number, b.includes, int(pb.Edit_MOVE)) == 1 {
		arrived = record.Record{}
	}
	// The later edits will be laid over it. Only adds and appends would show twice.
	const later = ofRecord + " AND number > ? AND number <= ? AND op IN (?, ?)"
	for _, e := range slices.Backward(t.edits(later, arrival.name(), arrival.number, b.includes, int(pb.Edit_ADD), int(pb.Edit_APPEND))) {
		if arrived.Exists() {
			arrived = undo(arrived, e, record.Record{}, nil)
		}
	}
	arrival.key, arrival.moving = arrived.Key, blob(arrived.Body)
	t.insertEdit(&arrival)
	return &arrival
}

// fillArrivals gives each empty arrival the record that its move takes from the restored copy, if there is one by now.
func (t *tx) fillArrivals() {
	const waiting = `number IN (SELECT m.number FROM edits m INDEXED BY edits_going CROSS JOIN edits a ON a.number = m.number + 1
		WHERE m.goes_to IS NOT NULL AND m.position IS NULL AND a.op = ? AND length(a.key) = 0)`
	for _, move := range t.edits(waiting, int(opArrival)) {
		source, copies := move.name(), t.copies(move.name())
		if t.beneath(source, copies)(move) {
			continue
		}
		moving, _, _ := t.overlay(source, copies, move.number)
		if !moving.Exists() {
			continue
		}
		if move.Place != nil {
			moving.Key = record.MakeKey(*move.Place, move.Id)
		}
		t.exec("UPDATE edits SET key = ? WHERE number = ?", moving.Key, move.number+1)
		t.exec("UPDATE edit_values SET moving = ? WHERE number = ?", blob(moving.Body), move.number+1)
		t.recompute(device.RecordName{Table: record.Table{Region: move.MovedTo, Type: move.Type}, ID: move.Id})
	}
}

// awaitsRestoredCopy reports whether a base includes edits, and stands for a copy of an earlier epoch that no download has replaced yet.
func (t *tx) awaitsRestoredCopy(name device.RecordName, copies []copied, b *base) bool {
	if b.includes == 0 {
		return false
	}
	var cluster device.Cluster
	t.setting("cluster", &cluster)
	for r := range t.rows("SELECT key FROM edits INDEXED BY edits_by_id WHERE "+ofRecord+" AND settled = 0 AND number <= ?", name, b.includes) {
		group, held := t.overlayState.groups(name.Table).Covering(r.key(0))
		if len(copies) > 0 {
			group, held = copies[0].group, copies[0].group.Epoch == b.group.Epoch
		}
		if held && group.Epoch < cluster.Epoch {
			return true
		}
	}
	return false
}

// pinFollower is for an edit that is about to follow its record. If it may have applied before a restore, and the target's copy is
// still that of before, the record came there with the edit in it.
func (v *verdicts) pinFollower(e *editRow, target string) {
	name := e.name()
	name.Region = target
	if v.number("SELECT 1 FROM vacated WHERE number = ?", e.number) == 0 {
		return
	}
	if copies := v.copies(name); len(copies) > 0 && copies[0].group.Epoch < v.answered.Epoch {
		v.pin(name, e.number)
	}
}
