package store

import (
	"slices"
	"strings"
)

// Background loops ask every shard, every second, for families of rows that most never have. So a shard remembers a few prefixes
// that it has found empty. A longer prefix names one item, and is not asked for again.
const mostEmptyPrefixes, longestEmptyPrefix = 16, 16

// DeleteRow deletes another package's row.
func (e *Entry) DeleteRow(name string) { e.delete(e.shard.rowKey(name)) }

// Rows visits, in order, the rows whose names start with prefix, and passes on the rest of each name.
// If after is set, it begins past the row whose rest that is. visit may return io.EOF to stop.
func (s *Shard) Rows(prefix, after string, visit func(rest string, value []byte) error) error {
	s.mu.RLock()
	empty, applied, incarnation := slices.Contains(s.emptyPrefixes, prefix), s.applied, s.incarnation
	s.mu.RUnlock()
	if empty {
		return nil
	}
	within := s.rowKey(prefix)
	low := within
	if after != "" {
		low = s.rowKey(prefix + after + "\x00")
	}
	empty = after == ""
	err := scan(s.store.db, low, within.end(), func(k, value []byte) error {
		empty = false
		return visit(string(k[len(within):]), value)
	})
	if empty && err == nil && len(prefix) <= longestEmptyPrefix && strings.HasSuffix(prefix, "/") {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.applied == applied && s.incarnation == incarnation && len(s.emptyPrefixes) < mostEmptyPrefixes {
			s.emptyPrefixes = append(s.emptyPrefixes, prefix)
		}
	}
	return err
}

func (s *Shard) forgetEmptyPrefixesLocked(name []byte) {
	s.emptyPrefixes = slices.DeleteFunc(s.emptyPrefixes, func(prefix string) bool {
		return len(name) >= len(prefix) && string(name[:len(prefix)]) == prefix
	})
}
