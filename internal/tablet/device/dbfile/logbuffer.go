package dbfile

import (
	"cmp"
	"slices"

	"github.com/ncruces/go-sqlite3/vfs"
)

// logBuffer joins the frames of a transaction into whole blocks. SQLite writes each frame's header and page apart, and both straddle
// blocks, so the encryption would otherwise read, decrypt, encrypt and write three blocks for each page.
// Nothing is held back once a frame commits, so other connections and a killed app find all that counts.
type logBuffer struct {
	vfs.File
	pageSize int

	start int64
	held  []byte
	open  bool // the last write was the header of a frame that does not commit

	// A checkpoint reads page after page, each of which starts in the block where the last ended.
	read   []byte
	readAt int64
}

const logBufferSize = 16 * blockSize

func (b *logBuffer) end() int64 { return b.start + int64(len(b.held)) }

func (b *logBuffer) WriteAt(p []byte, offset int64) (_ int, err error) {
	follows := offset == b.end()
	if !follows {
		if err := b.flush(b.end()); err != nil {
			return 0, err
		}
		b.start = offset
	}
	b.held = append(b.held, p...)
	openPage := b.open && follows && len(p) == b.pageSize
	// A header that is written again, with a new checksum, follows no page. It may be a transaction's last write.
	b.open = follows && len(p) == frameHeaderSize && (offset-logHeaderSize)%int64(frameHeaderSize+b.pageSize) == 0 && (*frameHeader)(p).commitSize() == 0
	if !b.open && !openPage {
		err = b.flush(b.end())
	} else if len(b.held) > logBufferSize {
		err = b.flush(b.end() &^ (blockSize - 1))
	}
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

// flush writes up to an offset. After a failure it drops the rest too, since that fails the transaction.
func (b *logBuffer) flush(end int64) (err error) {
	if end > b.start {
		b.read = b.read[:0]
		_, err = b.File.WriteAt(b.held[:end-b.start], b.start)
	}
	if err != nil {
		end = b.end()
	}
	b.start, b.held = end, b.held[:copy(b.held, b.held[end-b.start:])]
	return err
}

func (b *logBuffer) ReadAt(p []byte, offset int64) (int, error) {
	if offset+int64(len(p)) > b.start {
		if err := b.flush(b.end()); err != nil {
			return 0, err
		}
	}
	if b.held == nil { // this connection only reads, so another may change any block
		return b.File.ReadAt(p, offset)
	}
	first, end := offset&^(blockSize-1), (offset+int64(len(p))+blockSize-1)&^(blockSize-1)
	kept := 0
	if from := first - b.readAt; from >= 0 && from < int64(len(b.read)) {
		kept = copy(b.read, b.read[from:])
	}
	b.read, b.readAt = b.read[:kept], first
	if size := int(end - first); size > kept {
		blocks := slices.Grow(b.read, size-kept)[:size]
		if _, err := b.File.ReadAt(blocks[kept:], first+int64(kept)); err != nil {
			return b.File.ReadAt(p, offset) // which says how much there is
		}
		b.read = blocks
	}
	return copy(p, b.read[offset-first:]), nil
}

func (b *logBuffer) Truncate(size int64) error {
	b.read = b.read[:0]
	b.held = b.held[:min(max(size-b.start, 0), int64(len(b.held)))]
	return cmp.Or(b.flush(b.end()), b.File.Truncate(size))
}

func (b *logBuffer) Size() (int64, error) {
	size, err := b.File.Size()
	if len(b.held) > 0 {
		size = max(size, b.end())
	}
	return size, err
}
