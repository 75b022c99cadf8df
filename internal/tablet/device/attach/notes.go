package attach

import "encoding/json"

// Notes are settings that spare the next start some work. Losing one costs only time.
const (
	SweepNote    = "swept"
	prefetchNote = "prefetched"
)

// LoadNote reads a note, and reports whether there was one.
func (c *Cache) LoadNote(name string, into any) bool {
	text, err := c.Setting(name)
	return err == nil && json.Unmarshal([]byte(text), into) == nil
}

// SaveNote stores a note, if there is a database and the disk has room.
func (c *Cache) SaveNote(name string, value any) {
	c.saveNoteIf(name, value, func() bool { return true })
}

func (c *Cache) saveNoteIf(name string, value any, valid func() bool) {
	text, err := json.Marshal(value)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil || c.conn == nil || !valid() || c.checkRoom(forOwn) != nil {
		return
	}
	_ = c.transactLocked(ifAny, func(d *db) {
		d.exec("INSERT INTO settings VALUES (?1, ?2) ON CONFLICT DO UPDATE SET value = ?2 WHERE value != ?2", name, string(text))
	})
}

// revise says that files have left the cache, so that the next prefetch has to look at every wanted one.
func (c *Cache) revise(d *db) {
	c.revision.Add(1)
	d.exec("DELETE FROM settings WHERE name = ?", prefetchNote)
}
