package attach

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
	"github.com/grouplog/grouplog/internal/tablet/transfer"
)

// Reader reads a file in the cache. The file is not evicted until it is closed.
type Reader struct {
	*io.SectionReader
	release func()
}

// Close ends the reading.
func (r *Reader) Close() error {
	r.release()
	return nil
}

// Open returns a reader of a file whose bytes it has checked, or ErrNotHeld. It deletes a damaged one that can be fetched again.
func (c *Cache) Open(hash string) (*Reader, error) {
	content, err := c.openChecked(hash)
	if errors.Is(err, sqlstore.ErrDamaged) {
		content, err = c.openChecked(hash) // the database has been repaired
	}
	return content, err
}

func (c *Cache) openChecked(hash string) (*Reader, error) {
	content, err := c.open(hash)
	if err != nil {
		return nil, err
	}
	found, err := transfer.Describe(io.NewSectionReader(content, 0, content.Size()))
	if err == nil && found.Hash == hash {
		return content, nil
	}
	content.release()
	if err != nil && !errors.Is(err, ErrNotHeld) {
		return nil, err
	}
	return nil, errors.Join(fmt.Errorf("%w: its copy was damaged", ErrNotHeld), c.drop(hash))
}

// drop deletes a file's bytes. If it has not been acknowledged it stays due, so that a sync reports it.
func (c *Cache) drop(hash string) error {
	return c.remove(hash, func(d *db, id int64) bool {
		d.exec("UPDATE files SET hash = NULL WHERE id = ?", id)
		d.exec("INSERT OR IGNORE INTO files (hash) SELECT hash FROM uploads WHERE hash = ? AND acknowledged_ms IS NULL", hash)
		return true
	})
}

// open is for those who check the bytes themselves.
func (c *Cache) open(hash string) (*Reader, error) {
	var e entry
	err := c.transact(ifAny, func(d *db) {
		e = d.entry(hash)
		if e.whole {
			c.pinned[e.id]++
		}
	})
	if !e.whole {
		return nil, cmp.Or(err, ErrNotHeld)
	}
	// A full disk must not keep a file from being read.
	_ = c.transact(lazy, func(d *db) { d.exec("UPDATE files SET used = "+nextUse+" WHERE id = ?", e.id) })
	return &Reader{c.section(e), sync.OnceFunc(func() { c.unpin(e.id) })}, nil
}

func (c *Cache) section(e entry) *io.SectionReader {
	return io.NewSectionReader(&chunkReader{cache: c, file: e.id}, 0, e.held)
}

func (c *Cache) unpin(id int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pinned[id]--
	if c.pinned[id] == 0 {
		delete(c.pinned, id)
	}
}

// chunkReader keeps the last chunk that it has read.
type chunkReader struct {
	cache *Cache
	file  int64

	mu    sync.Mutex
	start int64
	chunk []byte
}

func (r *chunkReader) ReadAt(p []byte, offset int64) (n int, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	holds := func() bool { return offset >= r.start && offset < r.start+int64(len(r.chunk)) }
	for n < len(p) {
		if !holds() {
			err := r.cache.transact(ifAny, func(d *db) {
				d.each("SELECT start, data FROM chunks WHERE file = ? AND start <= ? ORDER BY start DESC LIMIT 1", func(s *sqlite3.Stmt) {
					r.start, r.chunk = s.ColumnInt64(0), s.ColumnBlob(1, r.chunk[:0])
				}, r.file, offset)
			})
			if err != nil || !holds() {
				return n, cmp.Or(err, ErrNotHeld)
			}
		}
		copied := copy(p[n:], r.chunk[offset-r.start:])
		n, offset = n+copied, offset+int64(copied)
	}
	return n, nil
}
