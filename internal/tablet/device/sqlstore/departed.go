package sqlstore

import (
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
)

// Groups commit one by one, and a log does not say whether a record was deleted or went to another group. So a record that leaves
// its group stays in view, as a departed row that no digest counts, until it arrives elsewhere or its table is whole.

const (
	ofRecord = "region = ? AND type = ? AND id = ?"
	// departureBytes is how much of a commit's departed rows waits in memory, to take the pages that the commit frees.
	departureBytes = 8 << 20
)

// leavingError undoes a commit that would take these records out of view.
type leavingError ids

func (leavingError) Error() string { return "the commit would remove a record" }

// departure is a record's latest row before a commit removes it.
type departure struct {
	name device.RecordName
	copied
}

// tangledCopies returns those of tangled's ids that have a row in the copy within the range.
func (t *tx) tangledCopies(table record.Table, keys record.Range) ids {
	found := ids{}
	for r := range t.rows("SELECT id FROM stored INDEXED BY stored_tangled WHERE "+inRange+" AND tangled AND layer = 0", table, keys) {
		found[r.ColumnText(0)] = true
	}
	return found
}

// unseen returns those of the removed ids that have no row as recent as the groups that a commit adds.
func (t *tx) unseen(table record.Table, removed ids, added device.Groups) ids {
	var latest copied
	for _, g := range added {
		if !latest.group.Holds(g.Epoch, g.Position) {
			latest.group = g
		}
	}
	unseen := ids{}
	for id := range removed {
		if rows := t.copies(device.RecordName{Table: table, ID: id}); len(rows) == 0 || !rows[0].outranks(latest) {
			unseen[id] = true
		}
	}
	return unseen
}

// departures reads these records before a commit changes them. It returns those that keepInView has yet to write.
func (t *tx) departures(table record.Table, leaving ids) (waiting []departure) {
	size := 0
	for id := range leaving {
		name := device.RecordName{Table: table, ID: id}
		if rows := t.copies(name); len(rows) > 0 && !rows[0].departed {
			waiting, size = append(waiting, departure{name, rows[0]}), size+rows[0].Size()
		}
		if size > departureBytes {
			t.keepInView(waiting)
			waiting, size = nil, 0
		}
	}
	return waiting
}

// keepInView writes departed rows. The caller works out again what is shown of them.
func (t *tx) keepInView(departures []departure) {
	for _, d := range departures {
		t.forgetDeparted(d.name)
		t.exec("INSERT INTO stored VALUES (?, ?, ?, ?, ?, 1, 1, ?, ?)", d.name, d.Key, layerDeparted, d.Body, record.MayNameFiles(d.Body))
		t.exec("INSERT INTO departed VALUES (?, ?, ?, ?, ?)", d.name, d.group.Epoch, d.group.Position)
	}
}

func (t *tx) departedFrom(name device.RecordName) (g device.Group) {
	for r := range t.rows("SELECT epoch, position FROM departed WHERE "+ofRecord, name) {
		g.Epoch, g.Position = r.unsigned(0), record.Position(r.unsigned(1))
	}
	return g
}

func (t *tx) forgetDeparted(name device.RecordName) {
	const row = "INDEXED BY stored_by_id WHERE " + ofRecord + " AND layer < 0"
	t.noteFilesOf(row, name)
	t.exec("DELETE FROM stored "+row, name)
	t.exec("DELETE FROM departed WHERE "+ofRecord, name)
}

// departed returns the ids of a table that are kept in view. It looks in both places, since damage may have cost a row of either.
func (t *tx) departed(table record.Table) ids {
	const query = `SELECT id FROM departed WHERE region = ?1 AND type = ?2
		UNION ALL SELECT id FROM stored INDEXED BY stored_tangled WHERE region = ?1 AND type = ?2 AND tangled AND layer < 0`
	found := ids{}
	for r := range t.rows(query, table) {
		found[r.ColumnText(0)] = true
	}
	return found
}

// dropDeparted deletes the departed rows that a commit has made needless, and adds their ids to dirty. Edited records may be in transit.
func (t *tx) dropDeparted(table record.Table, whole bool, dirty, edited ids) {
	candidates := dirty
	if whole {
		candidates = t.departed(table)
	}
	for id := range candidates {
		name := device.RecordName{Table: table, ID: id}
		if !whole && t.number("SELECT 1 FROM departed WHERE "+ofRecord, name) == 0 {
			continue
		}
		// One that hides an older row stays, as when an id is deleted and then used in another group.
		rows := t.copies(name)
		if arrived := len(rows) > 0 && !rows[0].departed; arrived || whole && (len(rows) == 0 || len(rows) == 1 && !edited[id] && !t.isKept(name, rows[0].Key)) {
			if !arrived && len(rows) == 1 {
				t.noteNeverArrived(name, rows[0].Record)
			}
			t.forgetDeparted(name)
		}
		dirty[id] = true
	}
}

// discardDeparted does the bulk of dropDeparted's work in small transactions, which fit a full disk.
func (s *Store) discardDeparted(c *device.Commit) error {
	if c.Table.Groups.Whole() || !c.After().Whole() {
		return nil
	}
	const alone = `rowid IN (SELECT rowid FROM stored INDEXED BY stored_tangled WHERE region = ? AND type = ? AND tangled AND layer < 0)
		AND (SELECT count(*) FROM stored s WHERE (s.region, s.type, s.id) = (stored.region, stored.type, stored.id)) = 1
		AND NOT EXISTS (SELECT 1 FROM edits e WHERE (e.region, e.type, e.id, e.settled) = (stored.region, stored.type, stored.id, 0)) AND NOT ` + waitedFor
	return s.deleteInBatches(c, "stored", "length(body)", alone, c.Table.Name)
}
