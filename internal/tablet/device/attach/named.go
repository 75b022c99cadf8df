package attach

import (
	"time"

	"github.com/ncruces/go-sqlite3"
)

// The cluster keeps a file only for a while unless a record names it, and a restore may lose it. So an acknowledgement
// does not free the device from a file that one of its own edits or problems names.

// named returns the files that the device's edits and problems name, each with whether one of those is not saved.
func (c *Cache) named() (map[string]bool, error) {
	uses, err := c.config.Uses()
	unsaved := map[string]bool{}
	for _, use := range uses {
		unsaved[use.Hash] = unsaved[use.Hash] || !use.Saved
	}
	return unsaved, err
}

const (
	ownFile = "EXISTS (SELECT 1 FROM uploads u WHERE u.hash = files.hash)"
	// oweAgain takes the user. With an epoch, an upload first asks how much the cluster has.
	oweAgain = "UPDATE uploads SET acknowledged_ms = NULL WHERE author IN (?, '') AND hash IN (SELECT hash FROM files WHERE whole)"
)

// Renew has a user's files shown to the cluster again, however long ago they were acknowledged: all of them after a restore,
// and otherwise once in each retention those that an edit or a problem still names. That starts their grace again.
func (c *Cache) Renew(user string) error {
	var old []string
	epoch := int64(c.config.Epoch())
	err := c.transact(ifAny, func(d *db) {
		d.exec(oweAgain+" AND epoch BETWEEN 1 AND ?", user, epoch-1)
		d.each("SELECT hash FROM uploads JOIN files USING (hash) WHERE author IN (?, '') AND acknowledged_ms <= ?", func(s *sqlite3.Stmt) {
			old = append(old, s.ColumnText(0))
		}, user, c.retainedSince())
	})
	if len(old) == 0 || err != nil || !c.mayRenew(user) {
		return err
	}
	named, err := c.named()
	if err != nil {
		return err
	}
	return c.transact(ifAny, func(d *db) {
		for _, hash := range old {
			if _, ok := named[hash]; ok {
				d.exec(oweAgain+" AND hash = ?", user, hash)
			}
		}
	})
}

// mayRenew says yes once an hour, so that a short retention does not keep a live device busy.
func (c *Cache) mayRenew(user string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.renewed[user]) < time.Hour {
		return false
	}
	c.renewed[user] = time.Now()
	return true
}

// OweAgain has an author's file shown to the cluster once more, durably, if the device holds it.
func (c *Cache) OweAgain(hash, author string) error {
	if !c.file.Exists() {
		return nil
	}
	defer c.report(hash)
	defer c.Wake()
	return c.transact(durable, func(d *db) { d.exec(oweAgain+" AND hash = ?", author, hash) })
}

// SpareNamed takes out of hashes the device's own files that an edit or a problem names.
func (c *Cache) SpareNamed(hashes map[string]bool) error {
	named, err := c.named()
	if err != nil {
		return err
	}
	return c.transact(ifAny, func(d *db) {
		for hash := range named {
			if hashes[hash] && d.number("SELECT "+ownFile+" FROM files WHERE hash = ?", hash) == 1 {
				delete(hashes, hash)
			}
		}
	})
}
