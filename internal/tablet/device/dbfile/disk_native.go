//go:build !js

package dbfile

import (
	"io"

	"github.com/gofrs/flock"
	"github.com/ncruces/go-sqlite3/vfs"
)

// SpareSize is the space that a store needs to open and upload.
const SpareSize = 512 << 10

// RefusalCopies is how many more copies of an edit's values its failure may take: in its problem, its outcome and the call that is
// handed in, of which two may hold a second draft.
const RefusalCopies = 5

const takesSpareBack = true

// TryLock locks the file at this path against other processes, until the result is closed.
func TryLock(path string) (_ io.Closer, locked bool, err error) {
	lock := flock.New(path)
	locked, err = lock.TryLock()
	return lock, locked, err
}

func direct(file vfs.File) vfs.File { return file }
