package store

import (
	"hash/maphash"
	"io"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
)

// Location says where a record is, or where it went.
type Location struct {
	Exists  bool
	Place   string
	MovedTo string
}

func (s *Shard) placeKey(t record.Table, id string) key {
	return append(s.key(kindPlace).table(t), id...)
}

// Locate looks a record up by its id. Places are so small that a file of them has a filter of megabytes, which the cache does not keep.
func (s *Shard) Locate(t record.Table, id string) (w Location, err error) {
	err = s.seek(s.placeKey(t, id), func(value []byte) error {
		w = parseLocation(value)
		return nil
	})
	return w, err
}

func parseLocation(value []byte) Location {
	if value[0] == 'p' {
		return Location{Exists: true, Place: string(value[1:])}
	}
	return Location{MovedTo: string(value[1:])}
}

// Locations returns those of these ids whose records exist or have moved. It sorts the ids.
func (s *Shard) Locations(t record.Table, ids []string) (map[string]Location, error) {
	if !slices.IsSorted(ids) {
		slices.Sort(ids)
	}
	found := map[string]Location{}
	err := s.seekSorted(s.key(kindPlace).table(t), ids, func(id string, value []byte) { found[id] = parseLocation(value) })
	return found, err
}

// Redirects returns the first ids above one whose records have moved, each with its region, and the last of those ids.
func (s *Shard) Redirects(t record.Table, after string, limit int) (movedTo map[string]string, last string, err error) {
	all, movedTo := s.key(kindPlace).table(t), map[string]string{}
	err = scan(s.store.db, s.placeKey(t, after+"\x00"), all.end(), func(k, value []byte) error {
		if value[0] != 'p' {
			last = string(k[len(all):])
			movedTo[last] = parseLocation(value).MovedTo
		}
		if len(movedTo) == limit {
			return io.EOF
		}
		return nil
	})
	return movedTo, last, err
}

// RedirectStamp returns a number that changes whenever the id gets a redirect, and now and then when another does.
// It is this replica's own.
func (s *Shard) RedirectStamp(t record.Table, id string) uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.incarnation<<32 + uint64(*s.redirectsAt(s.placeKey(t, id)))
}

func (s *Shard) redirectsAt(k key) *uint32 {
	return &s.redirects[maphash.Bytes(keySeed, k)%uint64(len(s.redirects))]
}

// FreeIDs returns a span of ids from this one on that have no location: it ends before end, or nowhere if last is true.
func (s *Shard) FreeIDs(t record.Table, from string) (end string, last bool, err error) {
	all, last := s.key(kindPlace).table(t), true
	err = scan(s.store.db, s.placeKey(t, from), all.end(), func(k, _ []byte) error {
		end, last = string(k[len(all):]), false
		return io.EOF
	})
	return end, last, err
}

// SetLocation records that a record was created, moved or deleted.
func (e *Entry) SetLocation(t record.Table, id string, w Location) {
	switch k := e.shard.placeKey(t, id); {
	case w.Exists:
		e.set(k, []byte("p"), []byte(w.Place))
	case w.MovedTo != "":
		e.set(k, []byte("m"), []byte(w.MovedTo))
	default:
		e.delete(k)
	}
}
