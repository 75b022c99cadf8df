package attach

import (
	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
	"github.com/grouplog/grouplog/internal/tablet/transfer"
)

// makeRoom evicts the files that were used longest ago, until so many more bytes fit in the limit and on the disk. It spares those in keep, and the device's own
// that a problem or an unsaved edit names. It takes last those that a restored cluster might ask for.
// If the bytes could not fit whatever it did, it evicts only down to the limit.
func (c *Cache) makeRoom(size int64, keep map[string]bool) (fits bool, err error) {
	short, err := c.evictFor(size, forDownloads, keep)
	return short <= 0 && err == nil, err
}

// GiveWayToRecords evicts some files for a download that did not fit on the disk. It reports whether it has.
func (c *Cache) GiveWayToRecords() bool { return c.giveWay(sqlstore.DownloadReserve) }

// GiveWayToEdits does so for edits.
func (c *Cache) GiveWayToEdits() bool { return c.giveWay(forOwn) }

// giveWay evicts nothing if even all files would not bring back the reserve.
func (c *Cache) giveWay(needed reserve) (freed bool) {
	var share int64
	c.mu.Lock()
	lacking := c.lacking(0, func(total int64) int64 {
		share = recordsShare(total)
		return needed(total)
	})
	c.mu.Unlock()
	victims, spare, _ := c.victims(max(lacking, 0)+share, nil) // the caller has a failure to report already
	if spare <= lacking {
		return false
	}
	for _, file := range victims {
		freed = c.Evict(file.Hash) == nil || freed
	}
	_ = c.Scrub() // or else there is that much less room
	return freed
}

// excess returns how many bytes have to go before so many more fit, and by how many the cache is over its limit already.
func (c *Cache) excess(size int64, free reserve) (excess, overLimit int64, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.counted {
		err = c.transactLocked(ifAny, func(d *db) { c.held, c.counted = d.number("SELECT sum(held) FROM files"), true })
	}
	overLimit = c.held - c.config.Limit
	if size > 0 {
		return max(c.lacking(size, free), overLimit+size), overLimit, err
	}
	return overLimit, overLimit, err
}

// evictFor is makeRoom. It returns by how many bytes the size is too large, if it is.
func (c *Cache) evictFor(size int64, free reserve, keep map[string]bool) (short int64, err error) {
	excess, overLimit, err := c.excess(size, free)
	if err != nil || excess <= 0 {
		return excess, err
	}
	victims, spare, err := c.victims(excess, keep)
	short = excess - spare
	if short > 0 {
		excess = overLimit
	}
	for ; err == nil && excess > 0 && len(victims) > 0; victims = victims[1:] {
		err, excess = c.Evict(victims[0].Hash), excess-victims[0].Size
	}
	return short, err
}

// victims lists files in the order in which they are evicted, until they have so many bytes or none is left.
func (c *Cache) victims(bytes int64, keep map[string]bool) (victims []transfer.File, spare int64, err error) {
	// Reading the queue of edits is dear, and matters only for the device's own files.
	metOwn := false
	victims, spare, err = c.listVictims(bytes, keep, func(string) (_, _ bool) {
		metOwn = true
		return false, false
	})
	if !metOwn || err != nil {
		return victims, spare, err
	}
	unsaved, err := c.named()
	if err != nil {
		return nil, 0, err
	}
	return c.listVictims(bytes, keep, func(hash string) (needed, named bool) {
		needed, named = unsaved[hash]
		return needed, named
	})
}

// listVictims asks of each of the device's own files whether an edit or a problem names it, and whether one of those is not saved.
func (c *Cache) listVictims(bytes int64, keep map[string]bool, use func(hash string) (needed, named bool)) (victims []transfer.File, spare int64, err error) {
	var stillNamed []transfer.File
	err = c.transact(ifAny, func(d *db) {
		const query = `SELECT id, hash, held, ` + ownFile + ` FROM files WHERE +hash IS NOT NULL AND NOT ` + unacknowledged + `
			AND EXISTS (SELECT 1 FROM uploads u WHERE u.hash = files.hash AND +acknowledged_ms > ?) = ? ORDER BY used`
		for recent := int64(0); recent <= 1 && spare < bytes; recent++ {
			d.while(query, func(s *sqlite3.Stmt) bool {
				file := transfer.File{Hash: s.ColumnText(1), Size: s.ColumnInt64(2)}
				needed, named := c.pinned[s.ColumnInt64(0)] > 0 || keep[file.Hash], false
				if !needed && s.ColumnBool(3) {
					needed, named = use(file.Hash)
				}
				switch {
				case needed:
				case named:
					stillNamed = append(stillNamed, file)
				default:
					victims, spare = append(victims, file), spare+file.Size
				}
				return spare < bytes
			}, c.retainedSince(), recent)
		}
	})
	for _, file := range stillNamed {
		victims, spare = append(victims, file), spare+file.Size
	}
	return victims, spare, err
}
