package store

import "github.com/grouplog/grouplog/internal/format/record"

// EachID visits the ids of a table's records. visit may return io.EOF to stop.
func (s *Shard) EachID(t record.Table, visit func(id string) error) error {
	all := s.key(kindPlace).table(t)
	return scan(s.store.db, all, all.end(), func(k, value []byte) error {
		if !parseLocation(value).Exists {
			return nil
		}
		return visit(string(k[len(all):]))
	})
}
