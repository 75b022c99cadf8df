package sqlstore

import (
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// Standing implements device.Store.
func (s *Store) Standing(name device.RecordName) (standing device.Standing, err error) {
	err = s.read(func(t *tx) {
		if rows := t.copies(name); len(rows) > 0 && !rows[0].departed && t.overlayState.needed(name.Table, rows[0].Key) {
			standing = device.InCopy
		}
		const first = "number = (SELECT min(number) FROM edits INDEXED BY edits_by_id WHERE " + ofRecord + " AND settled = 0 AND position IS NULL)"
		for _, e := range t.edits(first+" AND op = ? AND upload IS NULL AND hops = 0", name, int(pb.Edit_PUT)) {
			if e.SeenPlace == nil {
				standing = device.Stays
			}
		}
	})
	return standing, err
}
