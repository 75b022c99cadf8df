package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	segmentBytes  = 32 << 20
	segmentSuffix = ".seg"
	checksumSize  = 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// extent is a page or a chunk in a segment. Its checksum follows it.
type extent struct{ segment, offset, size uint32 }

func (e extent) stored() int64 { return int64(e.size) + checksumSize }

func (e extent) end() int64 { return int64(e.offset) + e.stored() }

func (e extent) append(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(dst, uint64(e.segment)), uint64(e.offset)), uint64(e.size))
}

// A stream is a series of segments. Pages and chunks have one each, because log dies in the order that it was written,
// and so a trim frees whole files.
type stream int

const (
	pageStream stream = iota
	chunkStream
	streams
)

// segments are the append-only files that hold a node's log pages and snapshot chunks. The database holds only their addresses,
// so its compactions never copy them, and they are read from the operating system's cache and not from the heap.
type segments struct {
	fs       vfs.FS
	dir      string
	fatal    func(error)
	mostOpen int
	salt     salt

	appending [streams]struct {
		sync.Mutex
		active *segment // nil until the next write
	}
	syncing sync.Mutex

	// mu is held for reading while a file is in use, and for writing to change files.
	mu    sync.RWMutex
	files map[uint32]*segment // nil for one that has been removed since the start
	open  int
	last  uint32
}

type segment struct {
	number  uint32
	file    vfs.File // nil while it is closed, which it may be once it is sealed and synced
	size    atomic.Int64
	dirty   atomic.Bool
	syncing atomic.Bool
	sealed  atomic.Bool
	// pins counts the writers whose addresses are not in the database yet, and the readers of its older states.
	pins atomic.Int32
}

// pins are the segments that their holder keeps from being collected.
type pins []*segment

func (p *pins) add(s *segment) {
	if !slices.Contains((*p)[max(len(*p)-int(streams), 0):], s) {
		s.pins.Add(1)
		*p = append(*p, s)
	}
}

func (p *pins) release() {
	for _, s := range *p {
		s.pins.Add(-1)
	}
	*p = nil
}

func openSegments(fs vfs.FS, dir string, mostOpen int, fatal func(error)) (*segments, error) {
	s := &segments{fs: fs, dir: dir, fatal: fatal, mostOpen: mostOpen, files: map[uint32]*segment{}}
	names, err := fs.List(dir)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		number, err := strconv.ParseUint(digits, 10, 32)
		if !isSegment || err != nil {
			continue
		}
		found := &segment{number: uint32(number)}
		info, err := fs.Stat(s.path(found.number))
		if err != nil {
			return nil, err
		}
		found.size.Store(info.Size())
		found.sealed.Store(true) // its end may be torn
		s.files[found.number], s.last = found, max(s.last, found.number)
	}
	return s, nil
}

func (s *segments) path(number uint32) string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf("%06d%s", number, segmentSuffix))
}

func (s *segments) close() (err error) {
	for _, f := range s.all() {
		err = errors.Join(err, s.closeFile(f))
	}
	return err
}

func (s *segments) closeFile(f *segment) error {
	file := f.file
	if file == nil {
		return nil
	}
	f.file, s.open = nil, s.open-1
	return file.Close()
}

// makeRoom closes files, chosen at random, until another may be opened. The caller holds mu.
func (s *segments) makeRoom() error {
	for _, f := range s.files {
		if s.open < s.mostOpen {
			break
		}
		if f != nil && f.sealed.Load() && !f.dirty.Load() && !f.syncing.Load() {
			if err := s.closeFile(f); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *segments) reopen(f *segment) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f.file != nil || s.files[f.number] == nil {
		return nil
	}
	if err := s.makeRoom(); err != nil {
		return err
	}
	f.file, err = s.fs.Open(s.path(f.number), vfs.RandomReadsOption)
	if err == nil {
		s.open++
	}
	return err
}

func (s *segments) all() (all []*segment) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, f := range s.files {
		if f != nil {
			all = append(all, f)
		}
	}
	return all
}

// check stops the node on a failure of its disk.
func (s *segments) check(err error) error {
	if err != nil {
		s.fatal(err)
	}
	return err
}

// write appends data, and may overwrite the bytes after it. The caller releases held once the address is in the database.
func (s *segments) write(to stream, data []byte, held *pins) (extent, error) {
	a := &s.appending[to]
	a.Lock()
	defer a.Unlock()
	if a.active == nil || a.active.size.Load() >= segmentBytes {
		next, err := s.create()
		if err != nil {
			return extent{}, s.check(err)
		}
		if a.active != nil {
			a.active.sealed.Store(true)
		}
		a.active = next
	}
	f := a.active
	held.add(f)
	at := extent{f.number, uint32(f.size.Load()), uint32(len(data))}
	data = binary.LittleEndian.AppendUint32(data, s.salt.checksum(data, at))
	if _, err := f.file.WriteAt(data, int64(at.offset)); err != nil {
		return extent{}, s.check(err)
	}
	f.size.Add(at.stored())
	f.dirty.Store(true)
	return at, nil
}

func (s *segments) create() (_ *segment, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	created := &segment{number: s.last + 1}
	created.file, err = s.fs.OpenReadWrite(s.path(created.number), vfs.WriteCategoryUnspecified, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	s.files[created.number], s.last, s.open = created, created.number, s.open+1
	return created, nil
}

// seal makes later writes start new files.
func (s *segments) seal() {
	for i := range s.appending {
		a := &s.appending[i]
		a.Lock()
		if a.active != nil {
			a.active.sealed.Store(true)
		}
		a.active = nil
		a.Unlock()
	}
}

// sync makes the bytes written so far durable. The files' names become so with the database's, whose folder they share.
func (s *segments) sync() error {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	for _, f := range s.all() {
		if !f.dirty.Load() {
			continue
		}
		f.syncing.Store(true)
		f.dirty.Store(false)
		err := f.file.SyncData()
		f.syncing.Store(false)
		if err != nil {
			return s.check(err)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.check(s.makeRoom())
}

// read fills buffer from a segment. It fails with ErrGone if that has been collected.
func (s *segments) read(buffer []byte, number, offset uint32) error {
	for {
		s.mu.RLock()
		f, known := s.files[number]
		if f != nil && f.file != nil {
			n, err := f.file.ReadAt(buffer, int64(offset))
			s.mu.RUnlock()
			if n < len(buffer) {
				return s.check(fmt.Errorf("read %s at %d: %w", s.path(number), offset, err))
			}
			return nil
		}
		s.mu.RUnlock()
		switch {
		case !known:
			return s.check(fmt.Errorf("%s is missing", s.path(number)))
		case f == nil:
			return ErrGone
		}
		if err := s.reopen(f); err != nil {
			return s.check(err)
		}
	}
}

// verify checks an extent's bytes, with which stored begins, and returns them.
func (s *segments) verify(stored []byte, at extent) ([]byte, error) {
	data := stored[:at.size]
	if s.salt.checksum(data, at) != binary.LittleEndian.Uint32(stored[at.size:]) {
		return nil, s.check(fmt.Errorf("%s is corrupt: a checksum fails at %d", s.path(at.segment), at.offset))
	}
	return data, nil
}

// get returns an extent's bytes, in buffer if they fit.
func (s *segments) get(buffer []byte, at extent) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], int(at.stored()))[:at.stored()]
	if err := s.read(buffer, at.segment, at.offset); err != nil {
		return nil, err
	}
	return s.verify(buffer, at)
}

// pinAll keeps every present segment.
func (s *segments) pinAll() (held pins) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, f := range s.files {
		if f != nil {
			held.add(f)
		}
	}
	return held
}

// remove deletes a segment that no durable row refers to, unless it is pinned.
func (s *segments) remove(f *segment) (removed bool, _ error) {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	s.mu.Lock()
	if f.pins.Load() > 0 {
		s.mu.Unlock()
		return false, nil
	}
	s.files[f.number] = nil
	err := s.closeFile(f)
	s.mu.Unlock()
	return true, errors.Join(err, s.fs.Remove(s.path(f.number)))
}
