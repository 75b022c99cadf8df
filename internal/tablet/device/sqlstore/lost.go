package sqlstore

import (
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// unsave makes the edits of calls that a restore has lost unanswered again, so that they stay on top of the restored copy.
// It returns their rows, with that of a move's arrival.
func (v *verdicts) unsave(rows []*editRow) []*editRow {
	if len(rows) == 1 && rows[0].Op == pb.Edit_MOVE && rows[0].span == 2 {
		rows = append(rows, v.arrivalOf(rows[0])...)
	}
	// The copy is still that of before the restore, so it may hold them. A record with an add keeps what it shows now.
	last := map[device.RecordName]int64{}
	for _, e := range rows {
		last[e.name()] = max(last[e.name()], e.number)
	}
	for name, number := range last {
		v.pin(name, number)
		v.dirty[name] = true
	}
	for _, e := range rows {
		if e.Op == opArrival && !e.saved {
			v.insertEdit(e)
		}
		v.exec("UPDATE edits SET epoch = NULL, position = NULL, settled = 0 WHERE number = ?", e.number)
	}
	return rows
}

// arrivalOf makes the row that showed a move's record in its target again, if the store holds the record there.
func (t *tx) arrivalOf(move *editRow) []*editRow {
	arrival := *move
	arrival.Edit = Edit{move.MovedTo, &pb.Edit{Op: opArrival, Type: move.Type, Id: move.Id}}
	shown, _ := t.current(arrival.name())
	if !shown.Exists() {
		t.exec("UPDATE edits SET span = 1 WHERE number = ?", move.number)
		return nil
	}
	arrival.number, arrival.key, arrival.moving, arrival.saved, arrival.decides = move.number+1, shown.Key, blob(shown.Body), false, false
	return []*editRow{&arrival}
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
