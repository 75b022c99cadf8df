package files

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/grouplog/grouplog/internal/base/longlock"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

const (
	checksumsSuffix = ".crc"
	checksumBytes   = 8 // the partial's length, and the CRC of its bytes since the last sync
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errGap     = errors.New("the upload's earlier bytes are no longer here")
)

// partial is the bytes so far of an upload. It only grows, and never past its size. So several requests may write to one at once,
// and one that is whole and has passed its check can become the stored file by a link.
//
// A power cut may leave holes in what was not synced. So each write adds a checksum to a file beside it, and after a restart
// the partial ends at the last checksum that matches.
//
// Partials of one lineage are prefixes of each other: one began it, and the others have only copied from those.
// So once that one has passed its hash, a CRC is check enough for them. Between others it is not, since an uploader can forge it.
type partial struct {
	disk *disk
	path string

	mu        longlock.Mutex // held while the disk syncs
	size      int64
	recovered bool
	dropped   bool
	length    int64
	crc       uint32
	checksums int64  // where the next goes
	lineage   uint64 // 0 if an earlier process began it
	copied    bool   // the lineage is another node's
	wholeCRC  uint32 // of all its bytes, while it has a lineage
}

func partialName(p *pb.FilePart) string {
	return fmt.Sprintf("%s-%d-%s", p.Hash, p.Size, writerKey(p.Uploader))
}

// lockPartial returns an upload's partial, locked. Unless it is to be created, that is nil for one that this node does not have.
func (d *disk) lockPartial(p *pb.FilePart, create bool) *partial {
	for name := partialName(p); ; {
		entry, known := d.partials.Load(name)
		if !known {
			path := filepath.Join(d.partialDir(), name)
			if _, err := d.fs.Stat(path); err != nil && !create {
				return nil
			}
			entry, _ = d.partials.LoadOrStore(name, &partial{disk: d, path: path})
		}
		part := entry.(*partial)
		part.mu.Lock()
		if !part.dropped && !part.recovered {
			part.recover(p.Hash, p.Size)
		}
		if !part.dropped {
			return part
		}
		part.mu.Unlock()
	}
}

// recover finds out how much can be trusted of what an earlier process wrote. A partial that cannot be read is dropped.
func (p *partial) recover(hash string, size int64) {
	p.recovered, p.size = true, size
	file, err := p.disk.fs.Open(p.path)
	if err == nil {
		err = errors.Join(p.recoverFrom(file, hash), file.Close())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.length, p.crc, p.checksums = 0, 0, 0
		p.remove()
	}
}

func (p *partial) recoverFrom(file vfs.File, hash string) error {
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	if info.Size() == p.size { // it may be linked to the stored file, and must then never be written again
		if found, _, err := hashOf(context.Background(), file); err != nil || found == hash {
			p.length = p.size
			return err
		}
	}
	p.length = (info.Size() - 1) / p.disk.syncEvery * p.disk.syncEvery
	checksums, err := p.disk.fs.Open(p.path + checksumsSuffix)
	if err != nil {
		return err
	}
	defer func() { _ = checksums.Close() }()
	buffer := buffers.Get().(*[bufferBytes]byte)
	defer buffers.Put(buffer)
	entries, entry := bufio.NewReader(checksums), make([]byte, checksumBytes)
	for sum, index := crc32.New(castagnoli), int64(0); ; index++ {
		if _, err := io.ReadFull(entries, entry); err != nil {
			return nil
		}
		end := int64(binary.LittleEndian.Uint32(entry))
		if end <= p.length {
			continue
		}
		if _, err := io.CopyBuffer(sum, io.NewSectionReader(file, p.length, end-p.length), buffer[:]); err != nil {
			return err
		}
		if end > info.Size() || sum.Sum32() != binary.LittleEndian.Uint32(entry[4:]) {
			return nil
		}
		p.length, p.crc, p.checksums = end, sum.Sum32(), index+1
	}
}

func (p *partial) remove() {
	_ = p.disk.fs.Remove(p.path) // one that is left expires
	_ = p.disk.fs.Remove(p.path + checksumsSuffix)
}

// drop deletes a partial that is locked. The next request starts another.
func (p *partial) drop() {
	if !p.dropped {
		p.dropped = true
		p.remove()
		p.disk.room.forget(filepath.Base(p.path))
		p.disk.partials.Delete(filepath.Base(p.path))
	}
}

func (d *disk) dropPartial(p *pb.FilePart) { d.dropNamed(partialName(p)) }

func (d *disk) dropNamed(name string) {
	entry, _ := d.partials.LoadOrStore(name, &partial{disk: d, path: filepath.Join(d.partialDir(), name)})
	part := entry.(*partial)
	part.mu.Lock()
	defer part.mu.Unlock()
	part.drop()
}

// received returns how much of an upload this node has.
func (d *disk) received(p *pb.FilePart) int64 {
	part := d.lockPartial(p, false)
	if part == nil {
		return 0
	}
	defer part.mu.Unlock()
	return part.length
}

// open reads a partial from an offset, or the stored file if there is no uploader.
func (d *disk) open(p *pb.FilePart) (io.ReadCloser, error) {
	path, length := d.storedPath(p.Hash), int64(record.MaxFileSize)
	if p.Uploader != "" {
		part := d.lockPartial(p, false)
		if part == nil {
			return nil, errGap
		}
		defer part.mu.Unlock()
		if p.Lineage != 0 && p.Lineage != part.lineage {
			return nil, errGap
		}
		path, length = part.path, part.length
	}
	file, err := d.fs.Open(path)
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(file, p.Offset, max(length-p.Offset, 0)), file}, nil
}

// lineageOf returns that of an upload's partial, or 0.
func (d *disk) lineageOf(p *pb.FilePart) uint64 {
	part := d.lockPartial(p, false)
	if part == nil {
		return 0
	}
	defer part.mu.Unlock()
	return part.lineage
}

// linkWhole gives a whole partial a second name, and returns its lineage and CRC.
func (d *disk) linkWhole(p *pb.FilePart, path string) (lineage uint64, crc uint32, _ error) {
	part := d.lockPartial(p, false)
	if part == nil {
		return 0, 0, errGap
	}
	defer part.mu.Unlock()
	if part.length < p.Size {
		return 0, 0, errors.New("the upload is not whole")
	}
	err := d.fs.Link(part.path, path)
	if errors.Is(err, fs.ErrNotExist) {
		part.drop()
	}
	return part.lineage, part.wholeCRC, err
}

// appender writes an upload's bytes from an offset on. It skips those that the partial has already.
type appender struct {
	*partial
	from      *pb.FilePart // with the source's lineage, if the bytes are a copy
	offset    int64
	held      *reservation
	file, log vfs.File // log has the checksums, and is opened when it is first needed
}

func (d *disk) appendTo(p *pb.FilePart, offset int64) (*appender, error) {
	part := d.lockPartial(p, true)
	defer part.mu.Unlock()
	held, err := d.room.reserve(partialName(p), p.Size, part.length, p.Source != 0)
	if err != nil {
		if part.length == 0 {
			part.drop()
		}
		return nil, err
	}
	file, err := d.fs.OpenReadWrite(part.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		part.drop()
		return nil, err
	}
	return &appender{partial: part, from: p, offset: offset, file: file, held: held}, nil
}

func (a *appender) Write(data []byte) (int, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	end := a.offset + int64(len(data))
	switch {
	case end > a.size:
		return 0, errors.New("the bytes go past the file's size")
	case a.dropped || a.length < a.offset:
		return 0, errGap
	}
	for a.length < end {
		stop := min(end, (a.length/a.disk.syncEvery+1)*a.disk.syncEvery)
		if err := a.extend(data[a.length-a.offset : stop-a.offset]); err != nil {
			return 0, err
		}
	}
	a.offset = end
	return len(data), nil
}

// extend adds bytes that cross no multiple of syncEvery.
func (a *appender) extend(data []byte) error {
	length := a.length + int64(len(data))
	if err := a.disk.room.grow(a.held, length); err != nil {
		return err
	}
	// One that comes in one piece needs no checksums, nor does a short copy that is about to be stored.
	if resumable := a.size > a.disk.syncEvery || length < a.size && !a.from.Keep; a.log == nil && resumable {
		log, err := a.disk.fs.OpenReadWrite(a.path+checksumsSuffix, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		a.log = log
	}
	if a.length > 0 && a.length%a.disk.syncEvery == 0 {
		if err := errors.Join(a.file.SyncData(), a.log.SyncData(), a.disk.syncDir(a.disk.partialDir())); err != nil {
			a.drop() // the system may have dropped the pages, and would not say so again
			return err
		}
		a.crc = 0
	}
	crc := crc32.Update(a.crc, castagnoli, data)
	if _, err := a.file.WriteAt(data, a.length); err != nil {
		return err
	}
	if a.log != nil && length < a.size { // a whole one has its hash
		entry := binary.LittleEndian.AppendUint32(make([]byte, 0, checksumBytes), uint32(length))
		if _, err := a.log.WriteAt(binary.LittleEndian.AppendUint32(entry, crc), a.checksums*checksumBytes); err != nil {
			return err
		}
	}
	a.joinLineage()
	if a.lineage != 0 && a.length < a.disk.syncEvery {
		a.wholeCRC = crc
	} else if a.lineage != 0 {
		a.wholeCRC = crc32.Update(a.wholeCRC, castagnoli, data)
	}
	a.length, a.crc, a.checksums = length, crc, a.checksums+1
	return nil
}

// joinLineage notes where the next bytes come from. A copy that takes any but its source's starts a lineage of its own.
func (a *appender) joinLineage() {
	switch source := a.from.Lineage; {
	case a.length == 0 && source != 0:
		a.lineage, a.copied = source, true
	case a.length == 0, a.copied && source != a.lineage:
		a.lineage, a.copied = rand.Uint64(), false
	}
}

func (a *appender) Close() error {
	a.disk.room.release(a.held)
	err := a.file.Close()
	if a.log != nil {
		err = errors.Join(err, a.log.Close())
	}
	return err
}

// expire drops the partials that have not grown since a moment, and what a crash has left beside them.
func (d *disk) expire(before time.Time) error {
	names, err := d.fs.List(d.partialDir())
	for _, name := range names {
		name = strings.TrimSuffix(name, checksumsSuffix)
		if info, err := d.fs.Stat(filepath.Join(d.partialDir(), name)); errors.Is(err, fs.ErrNotExist) || err == nil && info.ModTime().Before(before) {
			d.dropNamed(name)
		}
	}
	return err
}
