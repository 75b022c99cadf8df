package dbfile

import (
	"sync"

	"github.com/cespare/xxhash/v2"
)

// pageSums remembers what this process has written to one log. SQLite checks a frame only as it recovers the log,
// and a checkpoint would give a page that was damaged there a good checksum.
type pageSums struct {
	handles int // guarded by openLogs

	mu     sync.Mutex
	writes map[int64]writtenPage // by offset
}

type writtenPage struct {
	size int
	sum  uint64
}

// openLogs lets the connections to a file share its sums. They end with the last, since another process may write next.
var openLogs = struct {
	sync.Mutex
	byPath map[string]*pageSums
}{byPath: map[string]*pageSums{}}

func acquireSums(path string) *pageSums {
	openLogs.Lock()
	defer openLogs.Unlock()
	if openLogs.byPath[path] == nil {
		openLogs.byPath[path] = &pageSums{writes: map[int64]writtenPage{}}
	}
	openLogs.byPath[path].handles++
	return openLogs.byPath[path]
}

func (s *pageSums) release(path string) {
	openLogs.Lock()
	defer openLogs.Unlock()
	s.handles--
	if s.handles == 0 {
		delete(openLogs.byPath, path)
	}
}

func (s *pageSums) note(p []byte, offset int64) {
	written := writtenPage{len(p), xxhash.Sum64(p)}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writes[offset] = written
}

// contradict reports whether other bytes were written than have been read.
func (s *pageSums) contradict(p []byte, offset int64) bool {
	s.mu.Lock()
	written := s.writes[offset]
	s.mu.Unlock()
	return written.size == len(p) && written.sum != xxhash.Sum64(p)
}
