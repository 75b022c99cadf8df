package sqlstore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/internal/tablet/device/dbfile"
)

const (
	checkedSuffix = "-checked" // a stamp beside the file; it spares the next opening a check

	// CheckEvery is how long a check of the whole file counts, if nothing but the store has written to it since.
	CheckEvery = 24 * time.Hour
	// scanPages is how much of the file is checked while an edit may be waiting.
	scanPages = 256
)

type health struct {
	damaged chan struct{} // closed once a read has met damage
	once    sync.Once

	verifying sync.Mutex // the fields below change only under both it and the store's mutex
	checked   time.Time
	scan      dbfile.Scan // of the check that is under way
	groups    int         // whose digests it has checked
}

// stamp describes the file as the store last left it, and how far it had been checked.
type stamp struct {
	Size, Modified int64
	Checked        time.Time
	Scan           dbfile.Scan
	Groups         int
}

func (s *Store) loadHealth() {
	var last stamp
	if text, err := os.ReadFile(s.file.Path + checkedSuffix); err != nil || json.Unmarshal(text, &last) != nil {
		return
	}
	if info, err := os.Stat(s.file.Path); err == nil && info.Size() == last.Size && info.ModTime().UnixNano() == last.Modified {
		s.health.checked, s.health.scan, s.health.groups = last.Checked, last.Scan, last.Groups
	}
}

// saveHealth may fail: the file is then only checked again. The caller holds the store's mutex.
func (s *Store) saveHealth() {
	info, err := os.Stat(s.file.Path)
	if err != nil {
		return
	}
	text, _ := json.Marshal(stamp{info.Size(), info.ModTime().UnixNano(), s.health.checked, s.health.scan, s.health.groups})
	if kept, _ := os.ReadFile(s.file.Path + checkedSuffix); !bytes.Equal(kept, text) {
		_ = os.WriteFile(s.file.Path+checkedSuffix, text, 0o600)
	}
}

// restamp is called before the store writes, and its result afterwards. If the write has reached the file itself, that renews the stamp,
// or else an app that is killed would take its own write for another's. The caller holds the store's mutex.
func (s *Store) restamp() (written func()) {
	before, err := os.Stat(s.file.Path)
	return func() {
		after, afterErr := os.Stat(s.file.Path)
		if err == nil && afterErr == nil && (after.Size() != before.Size() || !after.ModTime().Equal(before.ModTime())) {
			s.saveHealth()
		}
	}
}

func (s *Store) noteDamage() {
	s.health.once.Do(func() {
		s.file.NoteDamage()
		close(s.health.damaged)
	})
}

// Damaged returns a channel that is closed once any read has met damage. Opening the store again repairs it.
func (s *Store) Damaged() <-chan struct{} { return s.health.damaged }

// ReportLostFiles adds a problem that says that work may be gone, for the database of attachments.
func (s *Store) ReportLostFiles() error {
	return s.write(durable, func(t *tx) { t.reportLoss([]string{dbfile.Anything}) })
}

// Verify returns ErrDamaged if the file is. It reads all of it, unless it has done so lately. It holds up no edit or sync.
// If it is cut short, the next call goes on from there, also in another process.
func (s *Store) Verify(ctx context.Context) error {
	select {
	case <-s.Damaged():
		return ErrDamaged
	default:
	}
	if !s.health.verifying.TryLock() {
		return nil // another call is at it
	}
	defer s.health.verifying.Unlock()
	if age := time.Since(s.health.checked); age >= 0 && age < CheckEvery {
		return s.noteHealth(func() {}) // the sync has written to the file, and the app may be killed
	}
	for {
		if ended, err := s.scanPiece(); err != nil {
			return err
		} else if ended {
			break
		} else if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	finish := func() { s.health.checked, s.health.scan, s.health.groups = time.Now(), dbfile.Scan{}, 0 }
	if s.health.scan.Doubtful {
		if err := s.checkRows(ctx, true); err != nil {
			return err
		}
		return s.noteHealth(finish)
	}
	// SQLite's check also finds sound pages in the wrong place. It cannot resume, so it gets one try, and takes no later sync's time.
	if err := s.noteHealth(finish); err != nil {
		return err
	}
	return s.checkRows(ctx, false)
}

// scanPiece checks some pages, or after the last of those one group.
func (s *Store) scanPiece() (ended bool, err error) {
	closed := s.noteHealth(func() { ended, err = s.health.scan.Step(s.file, s.conn, scanPages) })
	if !ended || closed != nil || err != nil {
		return false, cmp.Or(closed, s.explain(err))
	}
	err = s.read(func(t *tx) {
		ended = !t.checkGroup(s.health.groups)
		s.health.groups++
	})
	return ended, err
}

// noteHealth changes what is known of the file, and stamps it.
func (s *Store) noteHealth(change func()) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn == nil || s.erasing {
		return ErrClosed
	}
	change()
	s.saveHealth()
	return nil
}

// checkRows has SQLite walk the tables and indexes. With ends, it also looks for long rows that are zeroed.
func (s *Store) checkRows(ctx context.Context, ends bool) error {
	r, err := s.newReader()
	if err != nil {
		return err
	}
	defer r.Close()
	ctx, release := s.untilClose(ctx)
	defer release()
	err = r.call(ctx, func() error {
		stmt, _, err := r.conn.Prepare("PRAGMA quick_check(1)")
		if err != nil {
			return err
		}
		defer stmt.Close()
		if stmt.Step() && stmt.ColumnText(0) != "ok" {
			return fmt.Errorf("%w: %s", sqlite3.CORRUPT, stmt.ColumnText(0))
		}
		return stmt.Err()
	})
	if err != nil || !ends {
		return err
	}
	return s.checkEnds(ctx, r)
}

// Mirror keeps a second copy of a setting of the attachments' database. It returns the value, or the copy if damage has emptied that.
func (s *Store) Mirror(name, value string) (string, error) {
	var copied string
	if err := s.read(func(t *tx) { t.setting(name, &copied) }); err != nil || value == "" {
		return copied, err
	}
	if value != copied {
		_ = s.write(lazy, func(t *tx) { t.saveSetting(name, value) }) // the disk may be full, and the next call tries again
	}
	return value, nil
}
