package sqlstore

import (
	"cmp"

	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// A late patch follows another writer's move on a node's word, but only while it has no value. One that has its value is also in
// every copy of the store, and those must all send it to the same region first.

const lacksValue = "NOT complete AND NOT ended"

// Unplaced implements device.Store.
func (s *Store) Unplaced() (unplaced []device.Unplaced, err error) {
	const holders = `SELECT max(region = ?1), count(DISTINCT nullif(region, ?1)) FROM stored INDEXED BY stored_by_id
		WHERE region IN (SELECT region FROM needed WHERE type = ?2) AND type = ?2 AND id = ?3 AND layer = 0`
	err = s.read(func(t *tx) {
		for _, name := range t.names("SELECT DISTINCT region, type, id FROM late WHERE " + lacksValue) {
			if t.hasUnanswered(name) {
				continue
			}
			for r := range t.rows(holders, name) {
				if u := (device.Unplaced{RecordName: name, Here: r.ColumnBool(0), Elsewhere: r.ColumnInt(1)}); u.Elsewhere > 0 {
					unplaced = append(unplaced, u)
				}
			}
		}
	})
	return unplaced, err
}

// hasUnanswered reports whether a record has edits that have to go ahead of its late patches. They may be what brings it here.
func (t *tx) hasUnanswered(name device.RecordName) bool {
	return t.number("SELECT 1 FROM edits INDEXED BY edits_by_id WHERE "+ofRecord+" AND settled = 0 AND position IS NULL", name) == 1
}

// Relocate implements device.Store.
func (s *Store) Relocate(name device.RecordName, region string, followed *pb.Followed) error {
	return s.write(lazy, func(t *tx) {
		if t.hasUnanswered(name) {
			return
		}
		for _, l := range t.latePatches(ofRecord+" AND "+lacksValue, name) {
			origin := cmp.Or(l.Followed.GetOrigin(), l.Region)
			l.Region, l.Followed = region, nil
			if origin != region {
				l.Followed = &pb.Followed{Origin: origin, From: followed.From, Position: followed.Position}
			}
			t.saveLate(l)
		}
	})
}
