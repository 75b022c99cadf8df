// Package filesearch looks for planted values in the files of nodes, backups and tablets.
package filesearch

import (
	"bytes"
	"context"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
)

// Present returns the names of the planted values that some bytes hold.
func Present(content []byte, planted map[string][]byte) (found []string) {
	for _, what := range slices.Sorted(maps.Keys(planted)) {
		if bytes.Contains(content, planted[what]) {
			found = append(found, what)
		}
	}
	return found
}

// InFiles searches every file under a folder. A backup's shards are decompressed, and so are the database's tables,
// with their deleted and overwritten rows.
func InFiles(t testing.TB, dir string, planted map[string][]byte) (found []string) {
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && entry.Type().IsRegular() {
			content, err = os.ReadFile(path)
		}
		if err == nil && filepath.Ext(path) == ".sst" {
			content = append(content, tableRows(content)...)
		}
		if err == nil && strings.HasPrefix(entry.Name(), "shard-") && new(zstd.Header).Decode(content) == nil {
			content, err = zstd.DecodeTo(nil, content)
		}
		found = append(found, Present(content, planted)...)
		if os.IsNotExist(err) {
			return nil // a running node has deleted it
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return found
}

// tableRows returns nothing for a table that is still being written.
func tableRows(content []byte) (rows []byte) {
	options := new(pebble.Options)
	options.EnsureDefaults()
	readable, _ := sstable.NewSimpleReadable(vfs.NewMemFile(content))
	table, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return nil
	}
	defer table.Close()
	iter, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		panic(err)
	}
	defer iter.Close()
	for row := iter.First(); row != nil; row = iter.Next() {
		value, _, _ := row.Value(nil)
		rows = append(append(rows, row.K.UserKey...), value...)
	}
	return rows
}
