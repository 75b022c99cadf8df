package sqlstore

import (
	"fmt"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
)

// Reading a group back for its digest also shows damage that checksums miss, such as a page whose last write was lost.
// But a sync must cost what has changed. So it adds its changes to a large group's last digest, and leaves the reading to Verify.

// smallGroup is the most rows that a sync reads back.
const smallGroup = 256

func (t *tx) digest(table record.Table, keys record.Range) (digest uint64) {
	for r := range t.rows("SELECT key, body FROM stored WHERE "+inRange+" AND layer = 0", table, keys) {
		digest += record.Hash(r.ColumnRawBlob(0), r.ColumnRawBlob(1))
	}
	return digest
}

// digestAfter returns that of a stage's range, which the stage's log has changed by this much.
func (a *applier) digestAfter(stage *device.Stage, snapshot, change uint64) uint64 {
	keys, before, known := stage.Goal.Range, snapshot, stage.HasSnapshot
	if g, held := a.Store.groups[a.table].Covering(keys.Low); !known && held && g.Range == keys && !g.Repair && g.Epoch == stage.Goal.Epoch {
		before, known = g.Digest, true
	}
	if known && before+change == stage.Goal.Digest && a.number("SELECT 1 FROM stored WHERE "+inRange+" LIMIT 1 OFFSET ?", a.table, keys, smallGroup) == 1 {
		return stage.Goal.Digest
	}
	return a.digest(a.table, keys)
}

// checkGroup fails if the store's group with this index does not match its digest. It reports whether there is such a group.
func (t *tx) checkGroup(index int) (found bool) {
	for r := range t.rows("SELECT region, type, low, high, description FROM groups LIMIT 1 OFFSET ?", index) {
		var g storedGroup
		r.json(4, &g)
		if !g.Repair && t.digest(r.table(0), r.keys(2)) != g.Digest {
			t.fail(fmt.Errorf("%w: group %d of %s does not match its digest", sqlite3.CORRUPT, g.ID, r.table(0)))
		}
		found = true
	}
	return found
}
