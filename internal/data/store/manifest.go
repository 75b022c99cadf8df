package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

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
