package attach

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/transfer"
)

// commitEvery bounds what a killed app has to download again.
const commitEvery = 500 * time.Millisecond

var errWrongHash = wire.Refuse(wire.CodeWrongHash, "the bytes that the server sent do not have the file's hash")

// Fetch downloads what the device lacks of a file, whatever the link and the cache's limit, and opens it.
func (s *Session) Fetch(ctx context.Context, source transfer.Source) (*Reader, error) {
	defer s.cache.settleLog()
	if content, err := s.cache.Open(source.Hash); !errors.Is(err, ErrNotHeld) {
		return content, err
	}
	return s.fetch(ctx, source, func(_, missing int64) error {
		_, err := s.cache.makeRoom(missing, nil)
		return err
	})
}

// fetch calls admit once it has learnt the file's true size.
func (s *Session) fetch(ctx context.Context, source transfer.Source, admit func(size, missing int64) error) (content *Reader, err error) {
	progress, end, err := s.cache.claim(ctx, Status{Hash: source.Hash, State: Downloading})
	if err != nil {
		return nil, err
	}
	defer func() { end(err) }()
	source.Unchecked = true
	content, err = s.download(ctx, source, admit, progress)
	if errors.Is(err, errWrongHash) {
		source.Recheck, source.Unchecked = true, false
		content, err = s.download(ctx, source, admit, progress)
	}
	return content, err
}

func (s *Session) download(ctx context.Context, source transfer.Source, admit func(size, missing int64) error, progress func(held, size int64)) (*Reader, error) {
	c := s.cache
	w := &chunkWriter{cache: c, progress: progress, committed: time.Now()}
	err := c.transact(lazy, func(d *db) {
		d.exec("INSERT OR IGNORE INTO files (hash, used, region, type, record) VALUES (?, "+nextUse+", ?, ?, ?)",
			source.Hash, source.Table.Region, source.Table.Type, source.ID)
		w.entry = d.entry(source.Hash)
		c.pinned[w.id]++
		if d.number("SELECT 1 FROM uploads WHERE hash = ?", source.Hash) == 1 {
			clear(c.goneBefore)
		}
	})
	if w.id != 0 {
		defer c.unpin(w.id)
	}
	if err == nil && !w.whole && (w.held == 0 || w.held < w.size) {
		progress(w.held, w.size)
		err = s.moves.Download(ctx, source, w.held, w, func(size int64) error {
			w.size = size
			if err := c.transact(lazy, func(d *db) { d.exec("UPDATE files SET size = ? WHERE id = ?", size, w.id) }); err != nil {
				return err
			}
			return admit(size, size-w.held-int64(len(w.pending)))
		})
		err = cmp.Or(err, w.flush()) // after a failure too, so that the next attempt resumes at the byte
	}
	if err == nil && !w.whole {
		err = c.accept(source.Hash, w.entry)
	}
	// An Add of the same bytes may have replaced the download.
	if content, held := c.open(source.Hash); held == nil || err == nil {
		return content, held
	}
	return nil, err
}

// accept marks a download as whole, or deletes it.
func (c *Cache) accept(hash string, e entry) error {
	found, err := transfer.Describe(c.section(e))
	if err != nil {
		return err
	}
	if found.Hash != hash {
		return errors.Join(errWrongHash, c.remove(hash, func(_ *db, id int64) bool { return id == e.id }))
	}
	return c.transact(lazy, func(d *db) { d.exec("UPDATE files SET whole = 1 WHERE id = ?", e.id) })
}

// chunkWriter commits a download as it arrives.
type chunkWriter struct {
	entry
	cache     *Cache
	progress  func(held, size int64)
	pending   []byte
	committed time.Time
}

func (w *chunkWriter) Write(p []byte) (int, error) {
	w.pending = append(w.pending, p...)
	if len(w.pending) < chunkBytes && time.Since(w.committed) < commitEvery {
		return len(p), nil
	}
	return len(p), w.flush()
}

func (w *chunkWriter) flush() error {
	if len(w.pending) == 0 {
		return nil
	}
	if err := w.cache.appendChunk(w.id, w.held, w.pending, forDownloads); err != nil {
		return err
	}
	w.held, w.pending, w.committed = w.held+int64(len(w.pending)), w.pending[:0], time.Now()
	w.progress(w.held, w.size)
	return nil
}
