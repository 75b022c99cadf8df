package hooks

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const pageSize = 4096

// unsynced is what a file held when it was last synced.
type unsynced struct {
	size  int64
	pages map[int64][]byte // those written since, by offset
}

// lose puts back the pages that do not survive, and the size unless it does.
func (u *unsynced) lose(path string, survives func() bool) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	size, err := f.Seek(0, io.SeekEnd)
	for offset, page := range u.pages {
		if err == nil && !survives() {
			_, err = f.WriteAt(page, offset)
		}
	}
	if !survives() {
		size = u.size
	}
	return errors.Join(err, f.Truncate(size), f.Close())
}

// file is a file that is open for writing, or a folder.
type file struct {
	vfs.File
	disk   *Disk
	name   string
	inode  uint64
	size   int64 // when it was opened
	folder bool
	offset int64
}

func (d *Disk) wrap(name string, open func() (vfs.File, error)) (vfs.File, error) {
	f, err := open()
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return &file{File: f, disk: d, name: filepath.Clean(name), inode: inode(info), size: info.Size(), folder: info.IsDir()}, nil
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	d := f.disk
	if err := d.refuseIfFull("write", f.name); err != nil {
		return 0, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	u := d.files[f.inode]
	if u == nil {
		info, err := f.Stat()
		if err != nil {
			return 0, err
		}
		if links(info) == 0 { // it has been removed
			return f.File.WriteAt(p, offset)
		}
		u = &unsynced{info.Size(), map[int64][]byte{}}
		d.files[f.inode] = u
	}
	for at := offset - offset%pageSize; at < offset+int64(len(p)); at += pageSize {
		if u.pages[at] == nil {
			u.pages[at] = make([]byte, pageSize)
			if _, err := f.ReadAt(u.pages[at], at); err != nil && !errors.Is(err, io.EOF) {
				return 0, err
			}
		}
	}
	return f.File.WriteAt(p, offset)
}

// Preallocate reserves nothing: a full disk refuses the writes instead.
func (f *file) Preallocate(_, _ int64) error { return nil }

// SyncTo promises nothing.
func (f *file) SyncTo(int64) (bool, error) { return false, nil }

// Fd hides the descriptor, so that nothing can go round this file.
func (f *file) Fd() uintptr { return vfs.InvalidFd }

func (f *file) SyncData() error { return f.Sync() }

func (f *file) Sync() error {
	d := f.disk
	conditions := d.conditions.Load()
	time.Sleep(conditions.SyncTime)
	d.mu.Lock()
	defer d.mu.Unlock()
	if f.folder {
		delete(d.entries, f.name)
		return nil
	}
	u := d.files[f.inode]
	delete(d.files, f.inode)
	if conditions.SyncFails && u != nil {
		// As on Linux, the pages are gone and a second fsync would succeed.
		_ = u.lose(f.name, func() bool { return false }) // a file that was renamed keeps them, which may also happen
		return &fs.PathError{Op: "sync", Path: f.name, Err: syscall.EIO}
	}
	return nil
}
