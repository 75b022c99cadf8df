package sqlstore

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/ncruces/go-sqlite3"
)

const (
	checkedSuffix = "-checked" // a stamp beside the file; it spares the next opening a check

	// CheckEvery is how long a check of the whole file counts, if nothing but the store has written to it since.
	CheckEvery = 24 * time.Hour
)

type health struct {
	damaged chan struct{} // closed once a read has met damage
	once    sync.Once

	mu      sync.Mutex
	checked time.Time
}

// stamp describes the file as the store closed it.
type stamp struct {
	Size, Modified int64
	Checked        time.Time
}

func (s *Store) stamp(checked time.Time) (stamp, error) {
	info, err := os.Stat(s.file.Path)
	if err != nil {
		return stamp{}, err
	}
	return stamp{info.Size(), info.ModTime().UnixNano(), checked}, nil
}

func (s *Store) loadHealth() {
	var last stamp
	if text, err := os.ReadFile(s.file.Path + checkedSuffix); err != nil || json.Unmarshal(text, &last) != nil {
		return
	}
	if now, err := s.stamp(last.Checked); err == nil && now == last {
		s.health.checked = last.Checked
	}
}

func (s *Store) saveHealth() {
	s.health.mu.Lock()
	defer s.health.mu.Unlock()
	if now, err := s.stamp(s.health.checked); err == nil && !now.Checked.IsZero() {
		text, _ := json.Marshal(now)
		_ = os.WriteFile(s.file.Path+checkedSuffix, text, 0o600) // without it, the file is only checked again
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

// Verify returns ErrDamaged if the file is. It reads all of it, unless it has done so lately. It holds up no edit or sync.
func (s *Store) Verify(ctx context.Context) error {
	select {
	case <-s.Damaged():
		return ErrDamaged
	default:
	}
	s.health.mu.Lock()
	age := time.Since(s.health.checked)
	s.health.mu.Unlock()
	if age >= 0 && age < CheckEvery {
		return nil
	}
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
	if err == nil {
		err = s.checkEnds(ctx, r)
	}
	if err == nil {
		s.health.mu.Lock()
		defer s.health.mu.Unlock()
		s.health.checked = time.Now()
	}
	return err
}
