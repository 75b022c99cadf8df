// Package wal is a write-ahead log of numbered, checksummed batches in recycled segment files.
package wal

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/grouplog/grouplog/internal/base/clock"
)

// ErrCorrupt marks data that was synced and no longer reads back.
var ErrCorrupt = errors.New("the Raft log is corrupt")

// ErrDropped marks a read from a segment that DropBefore has retired.
var ErrDropped = errors.New("the segment has been dropped")

const (
	liveSuffix  = ".log"
	spareSuffix = ".spare"
	maxSpares   = 12
	// A sync into blocks that were written before needs no file system journal commit, and costs less than
	// half. So a small batch that grows its file brings fillAhead bytes of zeros with it.
	fillAhead = 1 << 20
)

// Location is a place in the log.
type Location struct {
	Segment uint64
	Offset  int64
}

// Visitor receives a batch, header included, which it must not keep.
type Visitor func(at Location, batch []byte) error

type segment struct {
	segmentHeader
	file vfs.File
	size int64 // of the file
	// ended is when it stopped being the head, and is zero until then.
	ended   time.Time
	readers sync.WaitGroup
}

// Log is an open log. ReadAt, Size, Cut and Expired may be called at any time; the rest belong to one writer.
type Log struct {
	fs          vfs.FS
	dir         string
	segmentSize int64
	lock        io.Closer
	dirFile     vfs.File

	last   uint64   // the latest batch's number
	head   *segment // nil until the first Append: a recovered segment is never written again
	offset int64    // of the next batch in head
	spares []string
	// sealed is the last segment before the latest Seal. Files up to it are not recycled.
	sealed uint64

	mu       sync.RWMutex // guards segments, with their sizes and ends
	segments []*segment
}

// Open locks dir and replays the log in it, if any.
func Open(fs vfs.FS, dir string, segmentSize int64, visit Visitor) (*Log, error) {
	if err := makeDir(fs, dir); err != nil {
		return nil, err
	}
	lock, err := fs.Lock(fs.PathJoin(dir, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("lock %s (is another server using it?): %w", dir, err)
	}
	l := &Log{fs: fs, dir: dir, segmentSize: segmentSize, lock: lock}
	if err := l.recover(visit); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// makeDir creates dir and its missing parents durably.
func makeDir(fs vfs.FS, dir string) error {
	parent := fs.PathDir(dir)
	if parent == dir {
		return nil
	}
	if _, err := fs.Stat(dir); err == nil {
		return nil
	}
	if err := makeDir(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	f, err := fs.OpenDir(parent)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

func (l *Log) path(number uint64, suffix string) string {
	return l.fs.PathJoin(l.dir, fmt.Sprintf("%012d%s", number, suffix))
}

func (l *Log) recover(visit Visitor) (err error) {
	l.dirFile, err = l.fs.OpenDir(l.dir)
	if err != nil {
		return err
	}
	names, err := l.fs.List(l.dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	var buf, lastBatch []byte
	var lastAt Location
	remember := func(at Location, batch []byte) error {
		lastAt, lastBatch = at, batch
		return visit(at, batch)
	}
	for _, name := range names {
		path := l.fs.PathJoin(l.dir, name)
		if strings.HasSuffix(name, spareSuffix) {
			l.spares = append(l.spares, path)
		} else if stem, ok := strings.CutSuffix(name, liveSuffix); ok {
			buf, err = l.recoverSegment(path, stem, buf, remember)
			if err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
	}
	// The last batch may have been read from the page cache alone. A sync is not enough: after a failed one, Linux counts
	// the pages as clean. A batch in an earlier segment was made durable before the next segment began.
	if n := len(l.segments); n > 0 && lastAt.Segment == l.segments[n-1].number {
		s := l.segments[n-1]
		if _, err := s.file.WriteAt(lastBatch, lastAt.Offset); err != nil {
			return fmt.Errorf("write %s: %w", l.path(s.number, liveSuffix), err)
		}
		if err := s.file.SyncData(); err != nil {
			return fmt.Errorf("fsync %s: %w", l.path(s.number, liveSuffix), err)
		}
	}
	return errors.Join(l.Seal(), l.dirFile.Sync())
}

func (l *Log) recoverSegment(path, stem string, buf []byte, visit Visitor) ([]byte, error) {
	s, err := l.openSegment(path)
	if err != nil {
		return nil, err
	}
	l.segments = append(l.segments, s)
	buf = slices.Grow(buf[:0], int(s.size))[:s.size]
	if _, err := io.ReadFull(io.NewSectionReader(s.file, 0, s.size), buf); err != nil {
		return nil, err
	}
	s.segmentHeader, err = decodeSegmentHeader(buf)
	if err != nil {
		return nil, err
	}
	if number, _ := strconv.ParseUint(stem, 10, 64); number != s.number {
		return nil, fmt.Errorf("%w: the file holds segment %d", ErrCorrupt, s.number)
	}
	if len(l.segments) > 1 && s.firstBatch != l.last+1 {
		return nil, fmt.Errorf("%w: it starts at batch %d, but the file before it is damaged or missing after batch %d",
			ErrCorrupt, s.firstBatch, l.last)
	}
	next, err := scanSegment(s.segmentHeader, buf, visit)
	l.last = next - 1
	return buf, err
}

func (l *Log) openSegment(path string) (*segment, error) {
	file, err := l.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	s := &segment{file: file, size: info.Size(), ended: info.ModTime()}
	if now := clock.Now(); s.ended.After(now) { // the clock has been set back
		s.ended = now
	}
	return s, nil
}

var zeros [fillAhead]byte

// Last returns the number of the latest batch. They count from 1.
func (l *Log) Last() uint64 { return l.last }

// Rolling reports whether the next batch will be the first of a new segment.
func (l *Log) Rolling() bool { return l.head == nil || l.offset >= l.segmentSize }

// Append writes and syncs a batch, whose first HeaderSize bytes are the log's to fill, as is its spare
// capacity. After an error the log must be closed: a second sync would prove nothing.
func (l *Log) Append(batch []byte) (Location, error) {
	if l.Rolling() {
		if err := l.roll(); err != nil {
			return Location{}, fmt.Errorf("start a Raft log segment in %s: %w", l.dir, err)
		}
	}
	s := l.head
	sealBatch(batch, s.salt, l.last+1)
	at := Location{s.number, l.offset}
	end := l.offset + int64(pageAlign(len(batch)))
	filled := end
	if end > s.size && len(batch) < fillAhead/4 {
		filled = max(end, min(end+fillAhead, l.segmentSize))
	}
	batch = append(batch, make([]byte, int(end-l.offset)-len(batch))...)
	_, err := s.file.WriteAt(batch, l.offset)
	if err == nil && filled > end {
		_, err = s.file.WriteAt(zeros[:filled-end], end)
	}
	if err != nil {
		return at, fmt.Errorf("write %s: %w", l.path(s.number, liveSuffix), err)
	}
	if err := s.file.SyncData(); err != nil {
		return at, fmt.Errorf("fsync %s: %w", l.path(s.number, liveSuffix), err)
	}
	l.last++
	l.offset = end
	if filled > s.size {
		l.mu.Lock()
		s.size = filled
		l.mu.Unlock()
	}
	return at, nil
}

// Seal makes the next batch start a segment, and no later segment share a file with an earlier one. A recycled file keeps
// what it held past the end of what it holds now, so only then do old bytes leave with their segments.
func (l *Log) Seal() error {
	l.head = nil
	if len(l.segments) > 0 {
		l.sealed = l.segments[len(l.segments)-1].number
	}
	for _, path := range l.spares {
		if err := l.fs.Remove(path); err != nil {
			return err
		}
	}
	l.spares = nil
	return nil
}

// roll starts a segment. It gets its name only once its header is durable.
func (l *Log) roll() error {
	header := segmentHeader{salt: rand.Uint32(), number: 1, firstBatch: l.last + 1}
	if n := len(l.segments); n > 0 {
		header.number = l.segments[n-1].number + 1
	}
	spare := l.path(header.number, spareSuffix)
	if n := len(l.spares); n > 0 {
		spare, l.spares = l.spares[n-1], l.spares[:n-1]
	}
	s, err := l.openSegment(spare)
	if err != nil {
		return err
	}
	s.segmentHeader, s.ended = header, time.Time{}
	l.mu.Lock()
	if n := len(l.segments); n > 0 && l.segments[n-1].ended.IsZero() {
		l.segments[n-1].ended = clock.Now()
	}
	l.segments = append(l.segments, s)
	l.mu.Unlock()
	l.head, l.offset = s, pageSize
	if _, err := s.file.WriteAt(header.encode(), 0); err != nil {
		return err
	}
	if err := s.file.SyncData(); err != nil {
		return err
	}
	if err := l.fs.Rename(spare, l.path(header.number, liveSuffix)); err != nil {
		return err
	}
	return l.dirFile.Sync()
}

// ReadAt fills p from the log and checks it against sum.
func (l *Log) ReadAt(p []byte, at Location, sum uint32) error {
	s, path := l.borrow(at.Segment), l.path(at.Segment, liveSuffix)
	if s == nil {
		return fmt.Errorf("read %s: %w", path, ErrDropped)
	}
	defer s.readers.Done()
	if _, err := io.ReadFull(io.NewSectionReader(s.file, at.Offset, int64(len(p))), p); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	if Checksum(p) != sum {
		return fmt.Errorf("%s: %w: bad checksum at offset %d", path, ErrCorrupt, at.Offset)
	}
	return nil
}

// borrow returns a live segment with one more reader, or nil. A slow read must not hold the log's lock.
func (l *Log) borrow(number uint64) *segment {
	l.mu.RLock()
	defer l.mu.RUnlock()
	i := slices.IndexFunc(l.segments, func(s *segment) bool { return s.number == number })
	if i < 0 {
		return nil
	}
	l.segments[i].readers.Add(1)
	return l.segments[i]
}

// Size returns the bytes in live segments.
func (l *Log) Size() (size int64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, s := range l.segments {
		size += s.size
	}
	return size
}

// Cut returns the latest segment that leaves at least keep bytes, besides the head, if all before it go.
func (l *Log) Cut(keep int64) uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	i := len(l.segments) - 1
	for i > 0 && keep > 0 {
		i--
		keep -= l.segments[i].size
	}
	return l.segments[i].number
}

// Expired returns the segment after the last that had ended by the given time, if any had.
func (l *Log) Expired(by time.Time) (cut uint64, found bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for i := 1; i < len(l.segments) && !l.segments[i-1].ended.After(by); i++ {
		cut, found = l.segments[i].number, true
	}
	return cut, found
}

// DropBefore retires the segments before the given one, oldest first, so that a crash leaves no hole.
func (l *Log) DropBefore(number uint64) error {
	for len(l.segments) > 1 && l.segments[0].number < number {
		s := l.segments[0]
		l.mu.Lock()
		l.segments = slices.Delete(l.segments, 0, 1)
		l.mu.Unlock()
		s.readers.Wait()
		if err := errors.Join(s.file.Close(), l.retire(s), l.dirFile.Sync()); err != nil {
			return fmt.Errorf("drop %s: %w", l.path(s.number, liveSuffix), err)
		}
	}
	return nil
}

func (l *Log) retire(s *segment) error {
	path := l.path(s.number, liveSuffix)
	if len(l.spares) >= maxSpares || s.number <= l.sealed || s.size > 2*l.segmentSize {
		return l.fs.Remove(path)
	}
	spare := l.path(s.number, spareSuffix)
	l.spares = append(l.spares, spare)
	return l.fs.Rename(path, spare)
}

// Close releases the files and the lock.
func (l *Log) Close() error {
	var errs []error
	for _, s := range l.segments {
		errs = append(errs, s.file.Close())
	}
	if l.dirFile != nil {
		errs = append(errs, l.dirFile.Close())
	}
	return errors.Join(append(errs, l.lock.Close())...)
}
