package sqlstore

import (
	"maps"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
)

// discard deletes, ahead of a commit and in small transactions, the bulk of what that commit drops. One transaction would need
// as much free space as it frees. The groups are first marked for repair, so that a crash midway leaves none that passes for whole.
func (s *Store) discard(c *device.Commit) error {
	table := c.Table.Name
	if err := s.discardDeparted(c); err != nil || len(c.Unstage) == 0 && len(c.Drop) == 0 {
		return err
	}
	err := s.write(lazy, func(t *tx) {
		for _, group := range c.Unstage {
			t.exec("DELETE FROM stages WHERE "+ofStage, table, group)
		}
		for _, g := range c.Remove {
			if slices.ContainsFunc(c.Drop, g.Range.Overlaps) {
				g.Repair = true
				t.saveGroup(table, g)
			}
		}
	})
	if err == nil {
		const unstaged = "region = ?1 AND type = ?2 AND number NOT IN (SELECT number FROM stages WHERE region = ?1 AND type = ?2)"
		err = s.deleteInBatches("staged", "length(content)", unstaged, table)
	}
	for i := 0; i < len(c.Drop) && err == nil; i++ {
		err = s.deleteInBatches("stored", "length(body)", inRange+" AND layer = 0 AND NOT tangled", table, c.Drop[i])
	}
	return err
}

func (t *tx) saveGroup(table record.Table, g device.Group) {
	t.exec("REPLACE INTO groups VALUES (?, ?, ?, ?, ?)", table, g.Range, asJSON{storedGroup{g, g.Range.High == aboveAll}})
}

// purge removes what is left of a table whose copy is gone. Unsaved edits and problems stay, since the app has yet to deal with them.
// Saved edits stay for a restore, unless their author has lost access to the table.
func (t *tx) purge(table record.Table, denied bool, dirty ids) {
	t.touch(table)
	maps.Copy(dirty, t.tangled(table, record.Range{}))
	t.exec("DELETE FROM dictionaries WHERE region = ? AND type = ?", table)
	t.exec("DELETE FROM bases WHERE region = ? AND type = ?", table)
	t.exec("UPDATE problems SET moving = NULL WHERE region = ? AND type = ?", table)
	var saved []int64
	for r := range t.rows("SELECT number FROM edits WHERE region = ? AND type = ? AND settled = 0 AND position IS NOT NULL", table) {
		saved = append(saved, r.ColumnInt64(0))
	}
	for _, number := range saved {
		t.settle(number)
	}
	if denied {
		t.exec("DELETE FROM edits WHERE region = ? AND type = ? AND position IS NOT NULL AND author = ?", table, t.user)
	}
	t.refresh(table, dirty)
}

// forgetDeleted takes deleted and overwritten values out of the write-ahead log.
func (s *Store) forgetDeleted() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.emptyLog()
}
