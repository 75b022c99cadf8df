package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/grouplog/grouplog/internal/base/clock"
)

// A sound disk may take so long under load. One write or sync can be of many megabytes.
const readGrace, writeGrace = time.Second, 4 * time.Second

// DiskOverdue returns how much longer than it should the oldest operation on the store's files has been waiting.
// It measures from one call to a later one, so call it often. It never waits for the disk.
func (s *Store) DiskOverdue() time.Duration {
	return max(s.disk.reads.oldest()-readGrace, s.disk.writes.oldest()-writeGrace, 0)
}

// WatchReads has DiskOverdue cover the reads, renames and deletions of other files on the disk. Their owners judge their writes.
func (s *Store) WatchReads(fs vfs.FS) vfs.FS {
	return &watchedFS{FS: fs, reads: s.disk.reads, writes: new(pending), renames: s.disk.renames}
}

func newWatchedFS(fs vfs.FS) *watchedFS {
	writes := new(pending)
	return &watchedFS{FS: fs, reads: new(pending), writes: writes, renames: writes}
}

// pending counts the operations that are under way, in two generations, so that none of them has to read the clock.
type pending struct {
	counts  [2]atomic.Int64
	current atomic.Uint32

	mu     sync.Mutex
	closed time.Time // when the other generation took its last operation
}

// begin returns the count from which to take one at the end.
func (p *pending) begin() *atomic.Int64 {
	count := &p.counts[p.current.Load()]
	count.Add(1)
	return count
}

func (p *pending) oldest() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	other := 1 - p.current.Load()
	if p.counts[other].Load() > 0 {
		return clock.Since(p.closed)
	}
	p.current.Store(other)
	p.closed = clock.Now()
	return 0
}

// watchedFS knows which of its operations are under way.
type watchedFS struct {
	vfs.FS
	reads, writes *pending
	renames       *pending // and deletions
}

func (fs *watchedFS) Unwrap() vfs.FS { return fs.FS }

func (fs *watchedFS) watch(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return watchedFile{f, fs}, nil
}

func (fs *watchedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer fs.reads.begin().Add(-1)
	return fs.watch(fs.FS.Open(name, options...))
}

func (fs *watchedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	defer fs.writes.begin().Add(-1)
	return fs.watch(fs.FS.OpenReadWrite(name, category, options...))
}

func (fs *watchedFS) OpenDir(name string) (vfs.File, error) {
	defer fs.writes.begin().Add(-1)
	return fs.watch(fs.FS.OpenDir(name))
}

func (fs *watchedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer fs.writes.begin().Add(-1)
	return fs.watch(fs.FS.Create(name, category))
}

func (fs *watchedFS) Stat(name string) (vfs.FileInfo, error) {
	defer fs.reads.begin().Add(-1)
	return fs.FS.Stat(name)
}

func (fs *watchedFS) Rename(from, to string) error {
	defer fs.renames.begin().Add(-1)
	return fs.FS.Rename(from, to)
}

func (fs *watchedFS) Remove(name string) error {
	defer fs.renames.begin().Add(-1)
	return fs.FS.Remove(name)
}

type watchedFile struct {
	vfs.File
	fs *watchedFS
}

func (f watchedFile) Read(p []byte) (int, error) {
	defer f.fs.reads.begin().Add(-1)
	return f.File.Read(p)
}

func (f watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.fs.reads.begin().Add(-1)
	return f.File.ReadAt(p, offset)
}

func (f watchedFile) Write(p []byte) (int, error) {
	defer f.fs.writes.begin().Add(-1)
	return f.File.Write(p)
}

func (f watchedFile) WriteAt(p []byte, offset int64) (int, error) {
	defer f.fs.writes.begin().Add(-1)
	return f.File.WriteAt(p, offset)
}

func (f watchedFile) Sync() error {
	defer f.fs.writes.begin().Add(-1)
	return f.File.Sync()
}

func (f watchedFile) SyncData() error {
	defer f.fs.writes.begin().Add(-1)
	return f.File.SyncData()
}
