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
	rows, err := s.store.db.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: prefix.end()})
	if err != nil {
		return err
	}
	k := slices.Clone(prefix)
	for len(names) > 0 {
		k = append(k[:len(prefix)], names[0]...)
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
