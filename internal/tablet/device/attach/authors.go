package attach

import "github.com/ncruces/go-sqlite3"

// Authorless returns the hashes of the device's own files that have no author.
func (c *Cache) Authorless() (map[string]bool, error) {
	hashes := map[string]bool{}
	return hashes, c.transact(ifAny, func(d *db) {
		d.each("SELECT hash FROM uploads WHERE author = ''", func(s *sqlite3.Stmt) { hashes[s.ColumnText(0)] = true })
	})
}

// Attribute gives an author to the files that have none, or only to these if any are named.
// One that has gone up meanwhile may have done so under another's token, and is due again.
func (c *Cache) Attribute(author string, hashes ...string) error {
	if author == "" {
		return nil
	}
	const attribute = `UPDATE OR REPLACE uploads SET author = ?, acknowledged_ms = iif(hash IN (SELECT hash FROM files WHERE whole), NULL, acknowledged_ms)
		WHERE author = ''`
	return c.transact(ifAny, func(d *db) {
		if len(hashes) == 0 {
			d.exec(attribute, author)
		}
		for _, hash := range hashes {
			d.exec(attribute+" AND hash = ?", author, hash)
		}
	})
}

// Owe has a file that any user of the device has added go up under this author's token too, durably.
// The cluster takes a reference for what its own writer has shown.
func (c *Cache) Owe(hash, author string) error {
	var due bool
	err := c.transact(ifAny, func(d *db) {
		due = d.number(`SELECT 1 FROM files JOIN uploads USING (hash) WHERE hash = ?1 AND whole
			AND NOT EXISTS (SELECT 1 FROM uploads WHERE hash = ?1 AND author = ?2)`, hash, author) == 1
	})
	if !due {
		return err
	}
	defer c.report(hash)
	defer c.flow.update(func() {})
	return c.transact(durable, func(d *db) {
		d.exec("INSERT OR IGNORE INTO uploads (hash, author) SELECT hash, ? FROM files WHERE hash = ? AND whole", author, hash)
	})
}

// Acknowledged reports whether the cluster has a file under every author who owes it.
func (c *Cache) Acknowledged(hash string) (sent bool, err error) {
	sent = true
	err = c.transact(ifAny, func(d *db) {
		sent = d.number("SELECT 1 FROM uploads WHERE hash = ? AND +acknowledged_ms IS NULL", hash) == 0
	})
	return sent, err
}

// Authors returns who has added a file on this device, or names one that was, and whether the cluster has yet to acknowledge it for each.
func (c *Cache) Authors(hash string) (map[string]bool, error) {
	unsent := map[string]bool{}
	return unsent, c.transact(ifAny, func(d *db) {
		d.each("SELECT author, acknowledged_ms IS NULL FROM uploads WHERE hash = ?", func(s *sqlite3.Stmt) { unsent[s.ColumnText(0)] = s.ColumnBool(1) }, hash)
	})
}
