package store

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// These read rows whose keys are a prefix and then a name, such as a table and an id.

// seekSorted visits the rows of those of the sorted names that have one. It passes each run that has none with one seek.
func (s *Shard) seekSorted(prefix key, names []string, visit func(name string, value []byte)) error {
	rows, err := s.store.db.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: prefix.end()})
	if err != nil {
		return err
	}
	k := slices.Clone(prefix)
	for len(names) > 0 {
		k = append(k[:len(prefix)], names[0]...)
		if !rows.SeekGE(k) {
			break
		}
		if bytes.Equal(rows.Key(), k) {
			visit(names[0], rows.Value())
			names = names[1:]
			continue
		}
		next, _ := slices.BinarySearch(names, string(rows.Key()[len(prefix):]))
		names = names[next:]
	}
	return errors.Join(rows.Error(), rows.Close())
}

// namesAfter returns the first names above one, in order.
func (s *Shard) namesAfter(prefix key, after string, limit int) (names []string, err error) {
	err = scan(s.store.db, slices.Concat(prefix, key(after), key{0}), prefix.end(), func(k, _ []byte) error {
		names = append(names, string(k[len(prefix):]))
		if len(names) == limit {
			return io.EOF
		}
		return nil
	})
	return names, err
}
