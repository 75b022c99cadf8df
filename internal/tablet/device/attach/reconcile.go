package attach

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/internal/tablet/device/dbfile"
)

// reconcile makes the database consistent again after some of its rows were lost. What the cluster has is dropped, to be fetched again.
// A file that only the device had stays due, so that a sync sends it or reports it.
func (d *db) reconcile(lost []string) {
	d.exec(dbfile.EndRepair)
	d.exec("DELETE FROM settings WHERE name IN (?, ?)", SweepNote, prefetchNote)
	// Bytes that have lost their row still have their hash.
	var nameless []int64
	d.each("SELECT DISTINCT file FROM chunks WHERE file NOT IN (SELECT id FROM files)", func(s *sqlite3.Stmt) { nameless = append(nameless, s.ColumnInt64(0)) })
	for _, id := range nameless {
		sum, size := sha256.New(), int64(0)
		d.each("SELECT data FROM chunks WHERE file = ? ORDER BY start", func(s *sqlite3.Stmt) {
			n, _ := sum.Write(s.ColumnRawBlob(0))
			size += int64(n)
		}, id)
		d.exec("INSERT OR IGNORE INTO files (id, hash, size, held, whole) SELECT ?1, hash, ?3, ?3, 1 FROM uploads WHERE hash = ?2", id, hex.EncodeToString(sum.Sum(nil)), size)
	}
	if slices.Contains(lost, "uploads") {
		// Any file may have been due. With an epoch, an upload first asks how much the cluster has.
		d.exec("INSERT INTO uploads (hash, author, epoch) SELECT hash, '', 0 FROM files WHERE whole AND hash IS NOT NULL AND hash NOT IN (SELECT hash FROM uploads)")
	}
	d.exec("UPDATE files SET hash = NULL WHERE held != (SELECT coalesce(sum(length(data)), 0) FROM chunks WHERE file = files.id)")
	d.exec("DELETE FROM chunks WHERE file NOT IN (SELECT id FROM files)")
	d.exec("INSERT OR IGNORE INTO files (hash) SELECT hash FROM uploads WHERE acknowledged_ms IS NULL")
}
