package store

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
)

// These read rows whose keys are a prefix and then a name, such as a table and an id.

// seekSorted visits the rows of those of the sorted names that have one. It passes each run that has none with one seek.
func (s *Shard) seekSorted(prefix key, names []string, visit func(name string, value []byte)) error {
	k := append(make(key, 0, len(prefix)+64), prefix...)
	// nextKey passes over the names that surely have no row, and reports whether any is left.
	nextKey := func() bool {
		for ; len(names) > 0; names = names[1:] {
			k = append(k[:len(prefix)], names[0]...)
			if s.mayHave(k) {
				return true
			}
		}
		return false
	}
	if !nextKey() {
		return nil
	}
	rows, err := s.store.db.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: prefix.end()})
	if err != nil {
		return err
	}
	for nextKey() {
		// Where the names lie closer together than the rows, the next row is the one, and a step costs far less than a seek.
		if !rows.Valid() || rows.Next() && bytes.Compare(rows.Key(), k) < 0 {
			rows.SeekGE(k)
		}
		if !rows.Valid() {
			break
		}
		name := rows.Key()[len(prefix):]
		next := sort.Search(len(names), func(i int) bool { return names[i] >= string(name) })
		for ; next < len(names) && names[next] == string(name); next++ {
			visit(names[next], rows.Value())
		}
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
