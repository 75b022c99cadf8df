package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	pebblelog "github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// firstManifest begins with an empty database, and a crash may leave it with only that record.
const firstManifest = "MANIFEST-000001"

// checkManifest refuses the one damage that Pebble would turn into wrong answers. Pebble takes any bad record of its manifest
// for a torn end, and opens what came before: an older store, which the Raft log brings up to date. But the first record lists
// the files, and only the second says how far their sequence numbers go. Without it every row is hidden at first, and reappears
// among the new ones as those use the numbers again. Both are synced before the manifest is in use, so no crash explains that.
func checkManifest(files vfs.FS, dir string) error {
	found, err := pebble.Peek(dir, files)
	if errors.Is(err, fs.ErrNotExist) || err == nil && (!found.Exists || files.PathBase(found.ManifestFilename) == firstManifest) {
		return nil
	} else if err != nil {
		return err
	}
	file, err := files.Open(found.ManifestFilename)
	if err != nil {
		return err
	}
	defer file.Close() //nolint:errcheck // it has only been read
	records := pebblelog.NewReader(file, 0)
	for range 2 {
		next, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if err != nil {
			return fmt.Errorf("%s is damaged (%w); %s", found.ManifestFilename, err, rebuildAdvice)
		}
	}
	return nil
}

// removeOldManifests deletes those before the one in use. Pebble always keeps one, which only a person would read.
func (s *Store) removeOldManifests() error {
	files, dir := &failStop{FS: s.options.FS, fatal: s.options.Fatal}, s.options.Dir
	found, err := pebble.Peek(dir, files)
	if err != nil || !found.Exists { // its marker may be moving
		return err
	}
	if err := files.syncDir(dir); err != nil { // or a crash could bring back an older marker
		return err
	}
	names, err := files.List(dir)
	inUse := manifestNumber(files.PathBase(found.ManifestFilename))
	for _, name := range names {
		if n := manifestNumber(name); n > 0 && n < inUse {
			if failure := files.Remove(files.PathJoin(dir, name)); !errors.Is(failure, fs.ErrNotExist) {
				err = errors.Join(err, failure)
			}
		}
	}
	return err
}

// manifestNumber returns 0 for any other file.
func manifestNumber(name string) uint64 {
	digits, is := strings.CutPrefix(name, "MANIFEST-")
	if !is {
		return 0
	}
	n, _ := strconv.ParseUint(digits, 10, 64)
	return n
}
