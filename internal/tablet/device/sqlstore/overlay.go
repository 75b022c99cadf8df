package sqlstore

import (
	"cmp"
	"math"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// The layers of the table "stored".
const (
	layerDeparted = iota - 1
	layerCopy
	layerSaved
	layerPending
)

type ids map[string]bool

// tangled returns the ids in a range whose shown row depends on more than their one row in the copy.
func (t *tx) tangled(table record.Table, keys record.Range) ids {
	const bounds = "region = ?1 AND type = ?2 AND key >= ?3 AND key < ?4"
	found := ids{}
	for r := range t.rows("SELECT id FROM stored INDEXED BY stored_tangled WHERE "+bounds+" AND tangled UNION ALL SELECT id FROM edits WHERE NOT settled AND "+bounds, table, keys) {
		found[r.ColumnText(0)] = true
	}
	return found
}

// copied is a record in the copy.
type copied struct {
	record.Record
	rowid int64
	group device.Group // as it was when it held the record
	// departed says that the record has left the group since, and is only kept in view.
	departed bool
}

// outranks reports whether c is at least as recent as another row of its id.
func (c copied) outranks(other copied) bool {
	if c.departed {
		return !other.group.Holds(c.group.Epoch, c.group.Position)
	}
	return c.group.Holds(other.group.Epoch, other.group.Position)
}

// copies returns an id's rows in the copy, the most recent first.
// There are two while a record has changed place and only one of its groups has caught up.
func (t *tx) copies(name device.RecordName) (rows []copied) {
	for r := range t.rows("SELECT rowid, key, body, layer FROM stored WHERE region = ? AND type = ? AND id = ? AND layer <= 0", name) {
		c := copied{Record: record.Record{Key: r.key(1), Body: r.body(2)}, rowid: r.ColumnInt64(0), departed: r.ColumnInt(3) == layerDeparted}
		if c.departed {
			c.group = t.departedFrom(name)
		} else {
			c.group, _ = t.overlayState.groups(name.Table).Covering(c.Key)
		}
		rows = append(rows, c)
		if !rows[0].outranks(c) {
			rows[0], rows[len(rows)-1] = c, rows[0]
		}
	}
	return rows
}

// refresh works out again what is shown of these records.
func (t *tx) refresh(table record.Table, dirty ids) {
	for id := range dirty {
		t.recompute(device.RecordName{Table: table, ID: id})
	}
}

// recompute lays a record's edits over its row in the copy, and settles the edits that the copy has come to hold.
func (t *tx) recompute(name device.RecordName) {
	copies := t.copies(name)
	t.reviewBase(name, copies)
	shown, layer, held := t.overlay(name, copies, math.MaxInt64)
	for _, number := range held {
		t.settle(number)
	}
	t.show(name, copies, shown, layer)
}

// settle takes a saved edit out of the overlay. While its upload is retained, only what would be sent again is kept.
func (t *tx) settle(number int64) {
	t.exec("DELETE FROM edits WHERE number = ? AND (op = ? OR upload IS NULL AND NOT EXISTS ("+vacatedUploads+" AND applied))", number, int(opArrival))
	t.exec("UPDATE edits SET settled = 1 WHERE number = ?", number)
	t.exec("UPDATE edit_values SET asked = NULL, moving = NULL WHERE number = ? AND (asked IS NOT NULL OR moving IS NOT NULL)", number)
}

// overlay returns a record with its edits below number end applied, and the numbers of those that the copy holds.
func (t *tx) overlay(name device.RecordName, copies []copied, end int64) (_ record.Record, layer int, held []int64) {
	var shown editing
	b := cmp.Or(t.baseOf(name, copies), new(base))
	if b.frozen {
		shown.set(b.Record)
		layer = layerSaved
	} else if len(copies) > 0 {
		shown.set(copies[0].Record)
	}
	for r := range t.rows(selectEdits+"region = ? AND type = ? AND id = ? AND settled = 0 AND number < ? ORDER BY number", name, end) {
		e := r.edit()
		// Without a row in the copy, all edits that follow a shown one are shown too, wherever they left the record.
		if !b.frozen && e.saved && (layer == layerCopy || len(copies) > 0) && t.caughtUp(name.Table, copies, e) {
			// An older copy shows again if the record moves on before that copy's group catches up.
			if !slices.ContainsFunc(copies, func(c copied) bool { return !c.group.Holds(e.epoch, e.position) }) {
				held = append(held, e.number)
			}
			continue
		}
		layer = max(layer, layerSaved)
		if !e.saved {
			layer = layerPending
		}
		switch {
		case b.holds(e):
		case !e.saved && e.accumulates() && e.number <= b.leftOut:
		case e.Op == opArrival, e.saved && e.moving != nil && e.Op != pb.Edit_DELETE && !shown.exists():
			// It comes from another region, or the group that it left has caught up and the one that it went to has not.
			shown.set(record.Record{Key: e.key, Body: e.moving})
		case record.Validate(e.Edit.Edit) == nil:
			// Only the server judges a call, and until it has, all of the call is shown.
			e.Require, e.RequireHash = nil, nil
			if e.Op == pb.Edit_DELETE {
				e.SeenHash = nil
			}
			shown.apply(e.Edit.Edit)
		}
	}
	return shown.record(), layer, held
}

// beneath returns a function that reports whether a record's overlay starts from a state that has an edit in it already.
func (t *tx) beneath(name device.RecordName, copies []copied) func(*editRow) bool {
	b := cmp.Or(t.baseOf(name, copies), new(base))
	return func(e *editRow) bool {
		inCopy := !b.frozen && e.saved && len(copies) > 0 && t.caughtUp(name.Table, copies, e)
		return e.name() == name && (e.settled || inCopy || b.holds(e))
	}
}

// caughtUp reports whether the copy holds a saved edit, or never will.
// A key that is needed but has no group yet is still to catch up, or a new record would vanish until the first download.
func (t *tx) caughtUp(table record.Table, copies []copied, e *editRow) bool {
	if len(copies) > 0 {
		return copies[0].group.Holds(e.epoch, e.position)
	}
	if group, held := t.overlayState.groups(table).Covering(e.key); held {
		// Until the table is whole, the record may have gone on to a group that is still to come.
		return group.Holds(e.epoch, e.position) && !group.Early
	}
	return !t.overlayState.needed(table, e.key)
}

func (t *tx) show(name device.RecordName, copies []copied, shown record.Record, layer int) {
	t.touch(name.Table)
	t.filling.note(name.Table, name.ID)
	t.exec("DELETE FROM stored WHERE region = ? AND type = ? AND id = ? AND layer > 0", name)
	t.setShown(copies, layer)
	if layer != layerCopy && shown.Exists() {
		t.exec("INSERT INTO stored VALUES (?, ?, ?, ?, ?, 1, 1, ?)", name, shown.Key, layer, shown.Body)
	}
}

// setShown says of a record's rows in the copy whether they are shown.
func (t *tx) setShown(copies []copied, layer int) {
	for i, c := range copies {
		t.exec("UPDATE stored SET shown = ?1, tangled = ?2 WHERE rowid = ?3 AND (shown, tangled) != (?1, ?2)",
			i == 0 && layer == layerCopy, layer != layerCopy || len(copies) > 1 || c.departed, c.rowid)
	}
}

// current returns a record with its edits applied, and its rows in the copy.
func (t *tx) current(name device.RecordName) (record.Record, []copied) {
	copies := t.copies(name)
	for r := range t.rows("SELECT key, body FROM stored WHERE region = ? AND type = ? AND id = ? AND layer > 0", name) {
		return record.Record{Key: r.key(0), Body: r.body(1)}, copies
	}
	if len(copies) == 0 || t.hasEdits(name) {
		return record.Record{}, copies
	}
	return copies[0].Record, copies
}

func (t *tx) hasEdits(name device.RecordName) bool {
	return t.number("SELECT 1 FROM edits WHERE region = ? AND type = ? AND id = ? AND settled = 0", name) == 1
}
