package attach

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/dbfile"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
)

// ownReserve is what the device's own files leave free: enough for the store's edits, and to delete a chunk, which rewrites it.
const ownReserve = 2 << 20

// A reserve returns the bytes to leave free on a disk of this size.
type reserve func(total int64) int64

func forOwn(int64) int64 { return ownReserve }

func forDownloads(total int64) int64 { return max(sqlstore.DownloadReserve(total), 2*ownReserve) }

// recordsShare is the room that files give up at a time for records.
func recordsShare(total int64) int64 { return min(4<<20, total/32) }

// forPrefetch leaves that room too, or each sync would fetch again what it has just evicted.
func forPrefetch(total int64) int64 { return forDownloads(total) + recordsShare(total) }

// lacking returns how many more free bytes the disk needs before it can take so many. The caller holds the mutex.
func (c *Cache) lacking(size int64, keep reserve) int64 {
	measure := func() int64 {
		free, total, err := c.config.Store.Space(filepath.Dir(c.file.Path))
		if err != nil || total == 0 {
			return 0 // the write will tell
		}
		// The log's bytes need their space again when they are copied into the file.
		if log, err := os.Stat(c.file.Path + "-wal"); err == nil {
			free -= log.Size()
		}
		forStore := sqlstore.ExtraReserve(strings.TrimSuffix(c.file.Path, fileSuffix), total)
		return size + max(keep(total), ownReserve+forStore) - free
	}
	if measure() > 0 && c.conn != nil {
		_ = dbfile.EmptyLog(c.conn) // or else there is that much less room
	}
	return measure()
}

// checkRoom refuses a chunk that would eat into a reserve. The caller holds the mutex.
func (c *Cache) checkRoom(keep reserve) error {
	if c.lacking(0, keep) > 0 {
		return fmt.Errorf("%w: what is left is kept for edits", device.ErrDiskFull)
	}
	return nil
}

// settleLog copies new files out of the log while the disk has the room that was checked for them.
// Left until something else has filled it, that copy would take the store's reserve, and still fail.
func (c *Cache) settleLog() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conn == nil {
		return
	}
	var size int64
	_ = c.transactLocked(ifAny, func(d *db) { size = d.number("PRAGMA page_count") * d.number("PRAGMA page_size") }) // the next use reports it
	if file, err := os.Stat(c.file.Path); err == nil && size > file.Size() && c.conn != nil {
		_ = dbfile.EmptyLog(c.conn) // the files are safe in the log
	}
}
