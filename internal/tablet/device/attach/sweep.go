package attach

import (
	"slices"
	"time"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/transfer"
)

const (
	rememberUploads = 365 * 24 * time.Hour
	// retained takes the time since which acknowledged files are kept for the cluster's sake.
	retained = "EXISTS (SELECT 1 FROM uploads u WHERE u.hash = files.hash AND (+acknowledged_ms IS NULL OR +acknowledged_ms > ?))"
)

// Swept says which files a call of Evictable has covered. Its zero value is none.
type Swept struct{ LastFile, Acknowledged int64 }

// Evictable lists files that the device need not keep for the cluster's sake, each with the record that was last known to name it:
// those that have become so since an earlier call, and those of the changed records.
func (c *Cache) Evictable(since Swept, changed []device.RecordName) (files []transfer.Source, now Swept, err error) {
	retainedSince := c.retainedSince()
	now.Acknowledged = min(retainedSince, time.Now().UnixMilli())
	if now.Acknowledged < since.Acknowledged { // the clock has been set back
		since = Swept{}
	}
	list := func(d *db, where string, args ...any) {
		files = append(files, d.sources(where+" AND NOT "+retained, append(args, retainedSince)...)...)
	}
	err = c.transact(ifAny, func(d *db) {
		d.exec("DELETE FROM uploads WHERE acknowledged_ms < ? AND NOT EXISTS (SELECT 1 FROM files WHERE hash = uploads.hash)",
			time.Now().Add(-rememberUploads).UnixMilli())
		now.LastFile = d.number("SELECT max(id) FROM files")
		list(d, "id > ?", since.LastFile)
		if since.LastFile > 0 {
			list(d, "hash IN (SELECT hash FROM uploads WHERE acknowledged_ms BETWEEN ? AND ?) AND +id <= ?", since.Acknowledged, now.Acknowledged, since.LastFile)
		}
	})
	for some := range slices.Chunk(changed, 256) { // a reader may be waiting
		if err == nil {
			err = c.transact(ifAny, func(d *db) {
				for _, name := range some {
					list(d, "record = ? AND region = ? AND type = ? AND +id <= ?", name.ID, name.Region, name.Type, since.LastFile)
				}
			})
		}
	}
	return files, now, err
}

func (d *db) sources(where string, args ...any) (files []transfer.Source) {
	d.each("SELECT hash, region, type, record FROM files WHERE +hash IS NOT NULL AND "+where, func(s *sqlite3.Stmt) {
		files = append(files, transfer.Source{Hash: s.ColumnText(0), Table: record.Table{Region: s.ColumnText(1), Type: s.ColumnText(2)}, ID: s.ColumnText(3)})
	}, args...)
	return files
}

// NamedBy notes, for each file, a record that names it.
func (c *Cache) NamedBy(sources []transfer.Source) error {
	return c.transact(ifAny, func(d *db) {
		for _, source := range sources {
			d.exec("UPDATE files SET region = ?, type = ?, record = ? WHERE hash = ?", source.Table.Region, source.Table.Type, source.ID, source.Hash)
		}
	})
}

// StillEvictable returns those of these files that the cache has, and need not keep for the cluster's sake.
func (c *Cache) StillEvictable(hashes []string) (left []string, err error) {
	err = c.transact(ifAny, func(d *db) {
		for _, hash := range hashes {
			if d.number("SELECT 1 FROM files WHERE hash = ? AND NOT "+retained, hash, c.retainedSince()) == 1 {
				left = append(left, hash)
			}
		}
	})
	return left, err
}
