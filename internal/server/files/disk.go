package files

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

const (
	// A client's transfer holds a small buffer for minutes. Copies between nodes are few and brief, and save system calls with large ones.
	bufferBytes, copyBytes = 32 << 10, 256 << 10
)

var errWrongHash = wire.Refuse(wire.CodeWrongHash, "the bytes do not have the SHA-256 that names them; send the file again from its start")

// disk is one node's files: stored/XX/HASH for whole ones, and partial/ for uploads under way.
type disk struct {
	fs    vfs.FS
	dir   string
	room  room
	probe probe
	stuck stuckChecks
	// A partial is synced before it grows past a multiple of syncEvery. That bounds what a power cut can spoil,
	// and keeps a large file from saving up a flush that would hold up the Raft log's.
	syncEvery int64
	partials  sync.Map // by name: those that this process has used
	folders   sync.Map // those that makeFolder has made
	doubtful  sync.Map // by hash: stored files that failed their last reading

	mu      sync.Mutex
	opened  time.Time
	touched map[string]time.Time // files that were lately stored or pinned
}

func openDisk(system vfs.FS, dir string, space func() cluster.Disk) (*disk, error) {
	d := &disk{fs: system, dir: dir, room: room{space: space, reserved: map[string]*reservation{}}, syncEvery: 8 << 20, opened: clock.Now(), touched: map[string]time.Time{}}
	return d, errors.Join(d.makeFolder(d.partialDir()), d.makeFolder(filepath.Join(dir, "stored")))
}

func (d *disk) storedPath(hash string) string { return filepath.Join(d.dir, "stored", hash[:2], hash) }

func (d *disk) partialDir() string { return filepath.Join(d.dir, "partial") }

var (
	buffers     = sync.Pool{New: func() any { return new([bufferBytes]byte) }}
	copyBuffers = sync.Pool{New: func() any { return new([copyBytes]byte) }}
)

// whole is a partial that has passed its check, under a name that nothing else can replace.
type whole struct {
	vfs.File
	path    string
	lineage uint64
	crc     uint32
	sums    []uint32 // set if this node has checked the hash
}

// withWhole passes a partial to use if it has its hash, or is a true copy of one that has. One that has not is dropped.
func (d *disk) withWhole(ctx context.Context, p *pb.FilePart, use func(whole) error) (err error) {
	w := whole{path: filepath.Join(d.partialDir(), rand.Text())}
	w.lineage, w.crc, err = d.linkWhole(p, w.path)
	if err != nil {
		return err
	}
	defer func() { _ = d.fs.Remove(w.path) }()                             // unless use has renamed it
	w.File, err = d.fs.OpenReadWrite(w.path, vfs.WriteCategoryUnspecified) // it may be synced
	if err != nil {
		return err
	}
	defer func() { _ = w.Close() }()
	if p.Crc != nil && p.Lineage != 0 && w.lineage == p.Lineage && w.crc == *p.Crc {
		return use(w)
	}
	var sums blockSums
	switch hash, _, err := hashOf(ctx, io.TeeReader(w, &sums)); {
	case err != nil:
		return err
	case hash != p.Hash:
		d.dropPartial(p)
		return errWrongHash
	}
	w.sums = sums.all
	return use(w)
}

func hashOf(ctx context.Context, from io.Reader) (hash string, size int64, err error) {
	buffer, sum := buffers.Get().(*[bufferBytes]byte), sha256.New()
	defer buffers.Put(buffer)
	size, err = io.CopyBuffer(sum, readerFunc(func(p []byte) (int, error) {
		if err := ctx.Err(); err != nil {
			return 0, err
		}
		return from.Read(p)
	}), buffer[:])
	return hex.EncodeToString(sum.Sum(nil)), size, err
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

// keep checks a whole partial, and stores it.
func (d *disk) keep(ctx context.Context, p *pb.FilePart) error {
	return d.withWhole(ctx, p, func(w whole) error { return d.store(p, w) })
}

// store makes a partial the stored file, durably.
func (d *disk) store(p *pb.FilePart, w whole) error {
	if err := w.Sync(); err != nil {
		d.dropPartial(p)
		return err
	}
	path := d.storedPath(p.Hash)
	if err := d.makeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	d.touch(p.Hash)
	if err := d.fs.Rename(w.path, path); err != nil {
		d.folders.Delete(filepath.Dir(path)) // somebody may have removed it
		return err
	}
	d.doubtful.Delete(p.Hash)
	return d.syncDir(filepath.Dir(path))
}

// makeFolder creates a folder, durably.
func (d *disk) makeFolder(path string) error {
	if _, made := d.folders.Load(path); made {
		return nil
	}
	err := d.fs.MkdirAll(path, 0o700)
	for dir := path; err == nil && dir != filepath.Dir(d.dir); {
		dir = filepath.Dir(dir)
		err = d.syncDir(dir)
	}
	if err == nil {
		d.folders.Store(path, true)
	}
	return err
}

func (d *disk) syncDir(path string) error {
	dir, err := d.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (d *disk) touch(hash string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.touched[hash] = clock.Now()
}

// has reports whether a file is stored, and not in doubt.
func (d *disk) has(hash string) bool {
	_, err := d.fs.Stat(d.storedPath(hash))
	return err == nil && !d.doubts(hash)
}

func (d *disk) doubts(hash string) bool {
	_, doubtful := d.doubtful.Load(hash)
	return doubtful
}

// verify reads a stored file, through wrap if that is set, and reports whether it is sound. It is deleted only if two readings
// find the same wrong bytes. One that cannot be read may be the last copy, on a disk that will recover: it stays, in doubt,
// and counts as no copy until it has been read or replaced.
func (d *disk) verify(ctx context.Context, hash string, wrap func(io.Reader) io.Reader) (bool, error) {
	began := clock.Now()
	found, err := d.hashStored(ctx, hash, wrap)
	if err == nil && found != hash {
		first := found
		found, err = d.hashStored(ctx, hash, wrap)
		if err == nil && found == first {
			return false, d.remove(hash, began)
		}
	}
	switch sound := err == nil && found == hash; {
	case sound, errors.Is(err, fs.ErrNotExist):
		d.doubtful.Delete(hash)
		return sound, nil
	case err == nil, errors.Is(err, syscall.EIO):
		d.doubtful.Store(hash, true)
		return false, nil
	}
	return false, err
}

func (d *disk) hashStored(ctx context.Context, hash string, wrap func(io.Reader) io.Reader) (string, error) {
	file, err := d.fs.Open(d.storedPath(hash))
	if err != nil {
		return "", err
	}
	defer func() { _ = file.Close() }()
	var from io.Reader = file
	if wrap != nil {
		from = wrap(file)
	}
	found, _, err := hashOf(ctx, from)
	return found, err
}

// remove deletes a stored file, unless it may have been stored or pinned since a moment.
func (d *disk) remove(hash string, untouchedSince time.Time) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.opened.After(untouchedSince) || d.touched[hash].After(untouchedSince) {
		return nil
	}
	d.doubtful.Delete(hash)
	if err := d.fs.Remove(d.storedPath(hash)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// eachFolder passes the hashes of the stored files to visit, a folder at a time, starting at this one of the 256.
func (d *disk) eachFolder(first uint8, visit func(hashes []string) error) error {
	for i := range 256 {
		names, err := d.fs.List(filepath.Join(d.dir, "stored", hex.EncodeToString([]byte{first + uint8(i)})))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		hashes := slices.DeleteFunc(names, func(name string) bool { return !record.IsFileHash(name) })
		if err := visit(hashes); err != nil {
			return err
		}
	}
	return nil
}

func (d *disk) forgetTouches(before time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.touched, func(_ string, at time.Time) bool { return at.Before(before) })
}
