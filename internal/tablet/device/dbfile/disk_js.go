package dbfile

import (
	"io"
	"syscall/js"

	"github.com/grouplog/grouplog/internal/base/eventloop"
)

// SpareSize is the space that a store needs to open and upload. A browser charges at least 1 MiB for each file that grows.
const SpareSize = 8<<20 - blockSize

// RefusalCopies leaves out second drafts, since a quota is small, and what else fills it is the app's own to free.
const RefusalCopies = 3

// takesSpareBack is false, since a log keeps its own room here (worker/slot.ts), and the last of the quota is the app's too.
const takesSpareBack = false

// Space returns the bytes by which the store's files may still grow within the origin's quota, and that with their size.
// It asks the worker's file system, sdk/typescript/src/worker/disk.ts.
func Space(string) (free, total int64, err error) {
	space, err := eventloop.Await(js.Global().Get("fs").Call("space"))
	if err != nil {
		return 0, 0, err
	}
	return int64(space.Get("free").Float()), int64(space.Get("total").Float()), nil
}

// TryLock always succeeds, since the browser gives a file to one worker at a time.
func TryLock(string) (_ io.Closer, locked bool, _ error) { return io.NopCloser(nil), true, nil }
