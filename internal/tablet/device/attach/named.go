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
	oweAgain  = "UPDATE uploads SET acknowledged_ms = NULL WHERE author IN (?, '') AND " + heldWhole
	heldWhole = "EXISTS (SELECT 1 FROM files WHERE hash = uploads.hash AND whole)"
)

// Renew has a user's files shown to the cluster again, however long ago they were acknowledged: all of them after a restore,
// and otherwise once in each retention those that an edit or a problem still names. That starts their grace again.
func (c *Cache) Renew(user string) error {
	var old []string
	epoch := int64(c.config.Epoch())
	err := c.transact(ifAny, func(d *db) {
		d.exec(oweAgain+" AND epoch BETWEEN 1 AND ?", user, epoch-1)
		if time.Since(c.renewed[user]) < renewEvery {
			return
		}
		until := c.retainedSince()
		d.each("SELECT hash FROM uploads CROSS JOIN files USING (hash) WHERE author IN (?, '') AND acknowledged_ms BETWEEN ? AND ?", func(s *sqlite3.Stmt) {
			old = append(old, s.ColumnText(0))
		}, user, c.goneBefore[user], until)
		if len(old) == 0 && d.err == nil {
			c.goneBefore[user] = min(until, time.Now().UnixMilli())
		}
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

// renewEvery keeps a short retention from keeping a live device busy.
const renewEvery = time.Hour

func (c *Cache) mayRenew(user string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.renewed[user]) < renewEvery {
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

// Spare takes out of hashes the files that are open, and the device's own that an edit or a problem names.
func (c *Cache) Spare(hashes map[string]bool) error {
	named, err := c.named()
	if err != nil {
		return err
	}
	return c.transact(ifAny, func(d *db) {
		for hash := range hashes {
			if _, isNamed := named[hash]; c.pinned[d.entry(hash).id] > 0 || isNamed && d.number("SELECT "+ownFile+" FROM files WHERE hash = ?", hash) == 1 {
				delete(hashes, hash)
			}
		}
	})
}
