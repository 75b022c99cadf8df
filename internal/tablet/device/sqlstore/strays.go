package sqlstore

import (
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// Strays implements device.Store.
func (s *Store) Strays(ahead bool) (strays []device.Stray, err error) {
	// A call that depends on another may turn out to wait, and then learns nothing of its other records. One with a condition
	// must be linked to the calls that the app makes on the moved record, and one that is shown elsewhere may have an outdated answer.
	// A lost edit may be in its record all the same, which the region that had saved it knows; see sendings.go.
	// So may another user's that has followed its record and been sent. If the record has come back, no trail from its origin passes that region.
	const records = `SELECT home, type, id, at, max(lost) FROM (
			SELECT coalesce(origin, region) AS home, coalesce(goes_to, region) AS at, type, id, max(upload IS NULL OR author != ?1 OR decides AND op != ?4 OR goes_to != region OR goes_to != origin
				OR span > 1 AND upload IN (SELECT number FROM uploads WHERE retained = 0 AND description -> '$.Dependencies' IS NOT NULL)) AS waits, max(goes_to IS NOT NULL) AS linked, max(` + hasOldReceipt + `) AS lost
				FROM edits INDEXED BY edits_unanswered WHERE ` + isUnanswered + " AND " + isMade + ` AND op != ?2 GROUP BY home, at, type, id
			UNION SELECT region, region, type, id, author != ?1, 0, 1 FROM edits INDEXED BY edits_unanswered WHERE ` + isUnanswered + " AND ((op = ?2 OR origin != region) AND " + hasOldReceipt + `
				OR origin != region AND upload IS NOT NULL AND author != ?1)
			UNION SELECT region, coalesce(goes_to, region), type, id, 1, 0, 0 FROM late) e
		WHERE (waits OR NOT ?3) AND (at != home OR lost OR linked OR ?5 AND EXISTS (SELECT 1 FROM departed d WHERE (d.region, d.type, d.id) = (home, e.type, e.id))
			OR ?5 AND EXISTS (SELECT 1 FROM edits INDEXED BY edits_travelling WHERE ` + isTravelling + ` AND type = e.type AND id = e.id AND region = home AND op = ?2 AND ` + isUnanswered + `)
			OR EXISTS (SELECT 1 FROM needed WHERE type = e.type AND (region != home OR ?5 AND (low, high) != (x'', x'ff')))) GROUP BY home, type, id, at`
	const rows = "SELECT region, body, layer < 0 FROM stored INDEXED BY stored_by_id WHERE region IN (SELECT region FROM needed WHERE type = ?1) AND type = ?1 AND id = ?2 AND layer <= 0"
	err = s.read(func(t *tx) {
		for r := range t.rows(records, t.user, int(pb.Edit_MOVE), ahead, int(pb.Edit_PUT), t.othersWait()) {
			stray := device.Stray{RecordName: r.name(0), At: r.ColumnText(3), Rows: 1}
			listed := ahead || stray.At != stray.Region || r.ColumnBool(4)
			for row := range t.rows(rows, stray.Type, stray.ID) {
				if row.ColumnBool(2) { // it may be in transit
					stray.Rows, listed = stray.Rows+1, true
					there := in(stray.RecordName, stray.At)
					stray.Left = stray.Left || row.ColumnText(0) == stray.At && t.inTransit(there.Table, t.copies(there))
				}
				stray.Rows += record.Hash(row.ColumnRawText(0), row.ColumnRawBlob(1))
				stray.Held, listed = stray.Held || row.ColumnText(0) == stray.At, listed || row.ColumnText(0) != stray.Region
			}
			if listed {
				stray.Absent = len(t.copies(in(stray.RecordName, stray.At))) == 0
				strays = append(strays, stray)
			}
		}
	})
	return strays, err
}

// NoteMoved implements device.Store.
func (s *Store) NoteMoved(stray device.Stray, target string) error {
	return s.write(lazy, func(t *tx) {
		t.noteFound(stray, target)
		t.release(ofRecord, in(stray.RecordName, stray.At))
		t.recompute(in(stray.RecordName, stray.At))
		t.recompute(in(stray.RecordName, target))
	})
}
