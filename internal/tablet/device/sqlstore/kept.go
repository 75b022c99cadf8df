package sqlstore

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// A record with an unsaved edit is shown even outside the needs. So when its group is dropped, it stays as a departed row.
// That goes when a group has its key again, when no edit waits for it here, or when the table is forbidden.

// waitedFor is true of a row of "stored" whose record has such an edit, and is not known to have moved. A request follows its row to any region.
// A create and the edits behind it need no row, and would show merged with one that may have been deleted.
const waitedFor = `(EXISTS (SELECT 1 FROM edits WHERE NOT (op = 0 AND decides) AND number = (SELECT min(number) FROM edits e INDEXED BY edits_by_id
		WHERE (e.region, e.type, e.id) = (stored.region, stored.type, stored.id) AND ` + isUnanswered + ` AND goes_to IS NULL))
	OR EXISTS (SELECT 1 FROM edits e INDEXED BY edits_going WHERE (goes_to, e.type, e.id) = (stored.region, stored.type, stored.id) AND goes_to IS NOT NULL AND ` + isUnanswered + `)
	OR EXISTS (SELECT 1 FROM requested e INDEXED BY requested_shown JOIN requests r ON r.number = request
		WHERE e.shown AND (e.type, e.id) = (stored.type, stored.id) AND NOT saved))`

// toKeep returns the records that are to outlast the ranges which a commit drops.
func (t *tx) toKeep(c *device.Commit) ids {
	kept := ids{}
	for i := 0; i < len(c.Drop) && !c.Denied; i++ {
		for r := range t.rows("SELECT id FROM stored INDEXED BY stored_tangled WHERE "+inRange+" AND tangled AND layer = 0 AND "+waitedFor, c.Table.Name, c.Drop[i]) {
			kept[r.ColumnText(0)] = true
		}
	}
	return kept
}

func (t *tx) inGroup(table record.Table, key record.Key) bool {
	_, covered := t.overlayState.groups(table).Covering(key)
	return covered
}

// isKept is for a record whose latest row is departed.
func (t *tx) isKept(name device.RecordName, key record.Key) bool {
	return !t.inGroup(name.Table, key) && t.number("SELECT 1 FROM stored INDEXED BY stored_by_id WHERE "+ofRecord+" AND layer < 0 AND "+waitedFor, name) == 1
}

// standsInForRow reports whether a saved edit has brought or made a record outside the needs, of which a later one that waits has no other row.
func (h *history) standsInForRow(e *editRow) bool {
	if !e.saved || e.heldIn != 0 || e.Op != opArrival && e.Op != pb.Edit_PUT || h.inGroup(e.table(), e.key) {
		return false
	}
	return slices.ContainsFunc(h.rows, func(later *editRow) bool {
		return later.number > e.number && !later.saved && later.Region == e.Region && later.boundFor() == e.Region
	})
}

// isFollowed reports whether a sync brings the changes of a record outside the needs, and so may see it leave its group.
func (t *tx) isFollowed(name device.RecordName, key record.Key) bool {
	return t.inGroup(name.Table, key) && t.othersWait() && t.number("SELECT 1 FROM stored INDEXED BY stored_by_id WHERE "+ofRecord+" AND "+waitedFor, name) == 1
}

// release deletes those of these departed rows that were kept for an edit, and are no longer.
func (t *tx) release(where string, args ...any) {
	for _, name := range t.names("SELECT region, type, id FROM departed WHERE "+where, args...) {
		rows := t.copies(name)
		if len(rows) != 1 || !rows[0].departed || !t.overlayState.groups(name.Table).Whole() {
			continue
		}
		if !t.inGroup(name.Table, rows[0].Key) && !t.isKept(name, rows[0].Key) {
			t.forgetDeparted(name)
			t.recompute(name)
		}
	}
}

func (t *tx) othersWait() bool {
	return t.number("SELECT 1 FROM edits INDEXED BY edits_unanswered WHERE "+isUnanswered+" AND author != ?", t.user) == 1
}

// Kept implements device.Store. On a disk that is short it lists none, since dropping a need has to make room.
func (s *Store) Kept(found map[device.RecordName]string) (map[record.Table][]string, error) {
	const shown = `SELECT DISTINCT s.region, s.type, s.key FROM edits e INDEXED BY edits_unanswered CROSS JOIN stored s INDEXED BY stored_by_id
		ON (s.region, s.type, s.id) = (iif(op = ?, e.region, coalesce(goes_to, e.region)), e.type, e.id) WHERE layer <= 0 AND ` + isUnanswered
	const awaited = `SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM stored WHERE region = ?1 AND type = ?2 AND id = ?3 AND layer <= 0) AND (
		EXISTS (SELECT 1 FROM edits INDEXED BY edits_going WHERE goes_to = ?1 AND type = ?2 AND id = ?3 AND coalesce(origin, region) != ?1 AND ` + isUnanswered + `)
		OR EXISTS (SELECT 1 FROM edits INDEXED BY edits_by_id WHERE region = ?1 AND type = ?2 AND id = ?3 AND op IN (?4, ?5, ?6) AND ` + isUnanswered + "))"
	places := map[record.Table][]string{}
	err := s.read(func(t *tx) {
		if !t.othersWait() {
			return
		}
		add := func(table record.Table, key record.Key) {
			if s.needs[table] != nil && !t.overlayState.needed(table, key) {
				places[table] = append(places[table], key.Place())
			}
		}
		for r := range t.rows(shown, int(pb.Edit_MOVE)) {
			add(r.table(0), r.key(2))
		}
		for name, place := range found {
			add(name.Table, record.MakeKey(place, name.ID))
			if s.needs[name.Table] == nil && t.number(awaited, name, int(pb.Edit_PATCH), int(pb.Edit_ADD), int(pb.Edit_APPEND)) == 1 { // it comes once, and is then kept
				places[name.Table] = append(places[name.Table], place)
			}
		}
	})
	for table, all := range places {
		slices.Sort(all)
		places[table] = slices.Compact(all)
	}
	if len(places) > 0 && s.isShort() {
		clear(places)
	}
	return places, err
}

// Unneeded implements device.Store.
func (s *Store) Unneeded() (tables []record.Table, err error) {
	const kept = "SELECT 1 FROM stored INDEXED BY stored_tangled WHERE region = ? AND type = ? AND tangled AND layer <= 0 AND " + waitedFor
	err = s.read(func(t *tx) {
		held := map[record.Table]bool{}
		for r := range t.rows("SELECT DISTINCT region, type FROM departed") {
			held[r.table(0)] = true
		}
		for table := range s.groups {
			if s.needs[table] == nil {
				held[table] = true
			}
		}
		for table := range held {
			if s.needs[table] == nil && t.number(kept, table) == 1 {
				tables = append(tables, table)
			}
		}
		if tables != nil && !t.othersWait() {
			tables = nil
		}
	})
	return tables, err
}
