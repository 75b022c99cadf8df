package dbfile

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
)

const (
	// LeastRoom is what the smallest store needs for a receipt or a purge.
	LeastRoom = 384 << 10
	// spareMargin keeps a spare file that is not taken back from being made and given up by turns.
	spareMargin = 3 << 20
)

// Spare is a file that holds disk space for a store's databases, so that they still open and upload after something else has
// filled the disk. It lends its room for one transaction at a time, and takes back what that leaves, before anything else does.
// It is safe for concurrent use.
type Spare struct {
	Path  string
	Space func(dir string) (free, total int64, err error)

	mu              sync.Mutex
	extra, refusals int64
	borrowers       int
	unfit, closed   bool
}

// Keep sets the room to hold beyond SpareSize: some for any transaction, and some for those that may store a refusal.
func (s *Spare) Keep(extra, refusals int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.extra, s.refusals, s.unfit = extra, refusals, true
	s.fit()
}

// Size returns the room that it holds now.
func (s *Spare) Size() int64 {
	info, err := os.Stat(s.Path)
	if err != nil {
		return 0
	}
	return info.Size()
}

// Lend gives up room if the disk has too little. The caller should empty its log before it calls takeBack.
func (s *Spare) Lend(forRefusals bool) (takeBack func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	more := s.extra
	if forRefusals {
		more += s.refusals
	}
	if free, total, err := s.Space(filepath.Dir(s.Path)); !s.closed && err == nil && total > 0 && free < LeastRoom+more {
		s.shrink(s.Size() - SpareSize - more)
		s.unfit = true
	}
	s.borrowers++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.borrowers--
		s.fit()
	}
}

// Close leaves the file as it is from now on, since another process may open the store.
func (s *Spare) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
}

// fit ignores failures, since the next edit or sync tries again.
func (s *Spare) fit() {
	if !s.unfit || s.closed || s.borrowers > 0 {
		return
	}
	s.unfit = false
	size, wanted := s.Size(), SpareSize+s.extra+s.refusals
	if size > wanted {
		s.shrink(wanted)
	} else if size < wanted {
		free, total, err := s.Space(filepath.Dir(s.Path))
		if err == nil && total > 0 && (takesSpareBack || free-(wanted-size) > spareMargin+s.extra) {
			_ = writeZeros(s.Path, size, min(wanted, size+free))
		}
	}
}

func (s *Spare) shrink(size int64) {
	if size > 0 {
		_ = os.Truncate(s.Path, size) // the write that needs the room reports its lack
	} else {
		_ = os.Remove(s.Path) // it may be gone already
	}
}

func writeZeros(path string, from, end int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	zeros := make([]byte, 256<<10)
	for at := from; at < end && err == nil; at += int64(len(zeros)) {
		_, err = file.WriteAt(zeros[:min(end-at, int64(len(zeros)))], at)
	}
	return errors.Join(err, file.Close())
}
