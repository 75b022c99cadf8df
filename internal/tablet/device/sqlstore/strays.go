package sqlstore

import (
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// Strays implements device.Store.
func (s *Store) Strays(ahead bool) (strays []device.RecordName, err error) {
	// A create is left out, with the edits behind it: a redirect from its region is another record's.
	const records = `SELECT DISTINCT at, type, id FROM (
			SELECT region, origin, coalesce(goes_to, region) AS at, type, id, min(number), op = ? AND decides AS creates, upload IS NULL OR author != ? AS waits
				FROM edits INDEXED BY edits_unanswered WHERE ` + isUnanswered + " AND " + isMade + ` AND op != ? GROUP BY region, at, type, id
			UNION SELECT region, NULL, coalesce(goes_to, region), type, id, 0, 0, 1 FROM late) e WHERE NOT creates AND `
	which := `NOT EXISTS (SELECT 1 FROM stored INDEXED BY stored_by_id WHERE region IN (e.region, e.origin, e.at) AND type = e.type AND id = e.id AND layer <= 0)
		AND EXISTS (SELECT 1 FROM needed n CROSS JOIN stored INDEXED BY stored_by_id USING (region, type) WHERE n.type = e.type AND id = e.id AND layer = 0)`
	if ahead {
		which = "waits AND EXISTS (SELECT 1 FROM needed WHERE type = e.type AND region != e.at)"
	}
	err = s.read(func(t *tx) { strays = t.names(records+which, int(pb.Edit_PUT), t.user, int(pb.Edit_MOVE)) })
	return strays, err
}

// NoteMoved implements device.Store.
func (s *Store) NoteMoved(name device.RecordName, target string) error {
	return s.write(lazy, func(t *tx) {
		t.noteMoved(name, target, 0, 0)
		t.recompute(name)
		t.recompute(in(name, target))
	})
}
