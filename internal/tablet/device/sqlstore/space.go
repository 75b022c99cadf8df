package sqlstore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/dbfile"
)

// A commit goes to the write-ahead log first, and needs its space again when it is copied into the file. On a disk with room for only
// the first, the log could never be emptied, and nothing more be written or deleted. So a commit that adds data must leave room for both,
// and a reserve: downloads leave enough for the app's edits, and edits enough for receipts and purges.
const (
	pageSize        = 4096
	editReserve     = 384 << 10
	downloadReserve = 32 << 20 // or an eighth of a smaller disk
	// batchBytes is what a purge deletes in one transaction. It overwrites each page that it frees, so it needs that much of the reserve.
	batchBytes = 128 << 10
	// ampleSpace is the free space above which the log may grow between checkpoints, and deletes need no batches.
	ampleSpace = 64 << 20

	spareSuffix = "-spare"
	// spareMargin keeps the spare file from being made and given up by turns.
	spareMargin = 3 << 20
	spareStep   = 256 << 10

	// A refusal overwrites an edit's values, and copies them into its problem, outcome and draft: first in the log, and then in the file.
	refusalFactor  = 6
	refusalReserve = refusalFactor * wire.MaxUploadSize
)

// DownloadReserve returns what a download leaves free on a disk of this size.
func DownloadReserve(total int64) int64 { return max(min(downloadReserve, total/8), 2*editReserve) }

func (s *Store) space() (free, total int64, err error) {
	return s.options.Space(filepath.Dir(s.file.Path))
}

func fileSize(path string) int64 {
	info, err := os.Stat(path)
	if err != nil {
		return 0
	}
	return info.Size()
}

// ExtraReserve returns the room that the store at this path needs for receipts and purges, beyond what the smallest store does.
// A transaction rewrites at most the whole file. The limit allows for the largest record, twice, with its entries in indexes.
func ExtraReserve(path string, total int64) int64 {
	const most = 12 << 20
	return max(min(fileSize(path), total/32, most)-dbfile.SpareSize, 0) / spareStep * spareStep
}

// keepSpare holds some disk space in a file of its own while there is plenty, and gives it up when there is less than that.
// Then a store still opens and uploads after something else has filled the disk.
func (s *Store) keepSpare() {
	free, total, err := s.space()
	if err != nil || total == 0 {
		return
	}
	path, extra := s.file.Path+spareSuffix, ExtraReserve(s.file.Path, total)
	size, wanted := fileSize(path), dbfile.SpareSize+extra
	// The part for refusals is given up first, as soon as the disk has no other room for them.
	more := (min(refusalFactor*s.queued.Load(), refusalReserve, total/32) - wanted) / spareStep * spareStep
	if more > 0 && free+size-wanted-more > spareMargin+extra+more {
		wanted += more
	}
	switch missing := wanted - size; {
	case free < editReserve+extra:
		_ = os.Remove(path) // it may be gone already
	case missing > 0 && free-missing > spareMargin+extra:
		_ = appendZeros(path, missing) // the next edit or sync tries again
	case missing < 0:
		_ = os.Truncate(path, wanted) // likewise
	}
}

func (t *tx) countQueued() {
	t.queued.Store(t.number("SELECT sum(size) FROM edits INDEXED BY edits_unanswered WHERE " + isUnanswered))
}

func appendZeros(path string, n int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	zeros := make([]byte, 256<<10)
	for at, end := fileSize(path), fileSize(path)+n; at < end && err == nil; at += int64(len(zeros)) {
		_, err = file.WriteAt(zeros[:min(end-at, int64(len(zeros)))], at)
	}
	return errors.Join(err, file.Close())
}

// checkRoom fails the transaction unless the disk has room for it. It reports whether space is short.
func (t *tx) checkRoom(mode mode) (short bool) {
	free, total, err := t.space()
	t.fail(err)
	if t.err != nil || total == 0 {
		return false
	}
	growth := max(t.number("PRAGMA page_count")*pageSize-fileSize(t.file.Path), 0)
	if free-growth > ampleSpace {
		return false
	}
	if mode&(grows|download) == 0 {
		return true
	}
	reserve := editReserve + ExtraReserve(t.file.Path, total)
	if mode&download != 0 {
		reserve = DownloadReserve(total)
	}
	t.fail(t.conn.CacheFlush())
	free, _, err = t.space()
	t.fail(err)
	if growth > free || growth > 0 && free+fileSize(t.file.Path+"-wal")-growth < reserve {
		t.fail(fmt.Errorf("%w: %d kB are left, which the store keeps for sending edits and deleting records", device.ErrDiskFull, (free+fileSize(t.file.Path+"-wal"))>>10))
	}
	return true
}

// emptyLog copies the write-ahead log into the file, and gives back its space with whatever was deleted from it.
// If a query is still reading, later writes overwrite the log instead. The caller holds the mutex.
func (s *Store) emptyLog() {
	_ = s.tryEmptyLog() // that notes damage; after another failure, the next one tries again
}

func (s *Store) tryEmptyLog() error {
	if s.conn == nil {
		return nil
	}
	defer s.restamp()()
	return s.explain(dbfile.EmptyLog(s.conn))
}

// batch returns how many bytes one transaction may delete or move, so that it fits the disk and keeps no edit waiting long.
func (s *Store) batch() int64 {
	if s.isShort() {
		return batchBytes
	}
	return 8 << 20
}

func (s *Store) isShort() bool {
	free, total, _ := s.space() // the transaction reports a failure
	return total > 0 && free <= ampleSpace
}

// deleteInBatches deletes the rows of a table that match a condition. size is an expression for a row's bytes.
func (s *Store) deleteInBatches(c *device.Commit, table, size, where string, args ...any) (err error) {
	for more, halvings := true, 0; more && err == nil; {
		var rowids []int64
		room := s.batch() >> halvings
		err = s.write(lazy, func(t *tx) {
			for r := range t.rows("SELECT rowid, "+size+" FROM "+table+" WHERE "+where, args...) {
				rowids = append(rowids, r.ColumnInt64(0))
				// Each row may also cost a page of each index.
				room -= r.ColumnInt64(1) + pageSize/2
				if room <= 0 {
					break
				}
			}
			for _, rowid := range rowids {
				if table == "stored" {
					t.noteFilesOf("WHERE rowid = ?", rowid)
					t.forgetPasts("rowid = ? AND layer = 0", rowid)
				}
				t.exec("DELETE FROM "+table+" WHERE rowid = ?", rowid)
			}
		})
		more = room <= 0
		if errors.Is(err, device.ErrDiskFull) && len(rowids) > 1 { // the app's indexes may cost many more
			more, halvings, err = true, halvings+1, nil
		} else if more && err == nil && c.Stopped != nil {
			err = c.Stopped()
		}
	}
	return err
}

// shrink gives the file's free pages back to the disk, if they are more than the next sync is likely to use.
func (s *Store) shrink() error {
	var free, all int64
	err := s.read(func(t *tx) {
		if t.number("PRAGMA auto_vacuum") != 0 {
			free, all = t.number("PRAGMA freelist_count"), t.number("PRAGMA page_count")
		}
	})
	if err != nil || free <= max(all/8, 128) {
		return err
	}
	for free > 0 && err == nil {
		pages := max(s.batch()/pageSize/4, 1) // moving one rewrites its parent and its entry in the map of pages too
		free -= pages
		err = s.write(lazy, func(t *tx) { t.fail(t.conn.Exec(fmt.Sprintf("PRAGMA incremental_vacuum(%d)", pages))) })
	}
	return err
}
