package sqlstore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/dbfile"
)

// A commit goes to the write-ahead log first, and needs its space again when it is copied into the file. On a disk with room for only
// the first, the log could never be emptied, and nothing more be written or deleted. So a commit that adds data must leave room for both,
// and a reserve: downloads leave enough for the app's edits, and edits enough for receipts and purges.
const (
	pageSize        = 4096
	editReserve     = dbfile.LeastRoom
	downloadReserve = 32 << 20 // or an eighth of a smaller disk
	// batchBytes is what a purge deletes in one transaction. It overwrites each page that it frees, so it needs that much of the reserve.
	batchBytes = 128 << 10
	// ampleSpace is the free space above which the log may grow between checkpoints, and deletes need no batches.
	ampleSpace = 64 << 20

	spareSuffix = "-spare"
	spareStep   = 256 << 10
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

// backlog is the bytes of the edits without a receipt, and of those that have got one since a sync last ended.
type backlog struct{ all, largest int64 } // the second is of one call

// refusalRoom returns what it takes to store their refusals. The call that is being refused needs its copies in the log too.
func (b backlog) refusalRoom() int64 {
	return (dbfile.RefusalCopies*b.all + 3*b.largest) / spareStep * spareStep
}

// spareSizes returns the room to keep beyond the least, as Spare.Keep takes it. A refusal can use both parts.
func (s *Store) spareSizes(total int64) (extra, refusals int64) {
	extra = ExtraReserve(s.file.Path, total)
	return extra, max(s.queued.refusalRoom()-dbfile.SpareSize-extra, 0)
}

// keepSpare must be called with the mutex held, once the store is open.
func (s *Store) keepSpare() {
	if _, total, err := s.space(); err == nil {
		s.spare.Keep(s.spareSizes(total))
	}
}

// LendRoom lets the attachments' database write on a disk that something else has filled. See Spare.Lend.
func (s *Store) LendRoom() (takeBack func()) { return s.spare.Lend(false) }

func (t *tx) countQueued() {
	for r := range t.rows("SELECT sum(size), max(size) FROM (SELECT sum(size) AS size FROM edits INDEXED BY edits_unanswered WHERE " + isUnanswered + " GROUP BY call)") {
		t.queued = backlog{r.ColumnInt64(0), r.ColumnInt64(1)}
	}
	t.keepSpare() // also for the file's size
}

func (t *tx) noteQueued(size int64) {
	t.queued.all += size
	t.queued.largest = max(t.queued.largest, t.queued.all-t.queuedBefore.all)
}

// checkRoom fails the transaction unless the disk has room for it. It reports whether space is short.
func (t *tx) checkRoom(mode mode) (short bool) {
	free, total, err := t.space()
	t.fail(err)
	if t.err != nil || total == 0 {
		return false
	}
	growth := max(t.number("PRAGMA page_count")*pageSize-fileSize(t.file.Path), 0)
	queuedMore := t.queued.refusalRoom() > t.queuedBefore.refusalRoom()
	short = free-growth <= ampleSpace+t.queued.refusalRoom()
	if !short || mode&(grows|download) == 0 {
		return short
	}
	t.fail(t.conn.CacheFlush())
	free, _, err = t.space()
	t.fail(err)
	extra, refusals := t.spareSizes(total)
	left := free + fileSize(t.file.Path+"-wal") - growth
	lacksReserve := left+t.spare.Size() < editReserve+extra+refusals || mode&download != 0 && left < DownloadReserve(total)
	if growth > free || (growth > 0 || queuedMore) && lacksReserve {
		t.fail(fmt.Errorf("%w: %d kB are left, which the store keeps for sending edits and deleting records", device.ErrDiskFull, (left+growth+t.spare.Size())>>10))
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
	defer s.spare.Lend(false)()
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
