package dbfile

import (
	"errors"
	"syscall"
	"unsafe"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/vfs"
)

// The worker supplies these. Each moves all the bytes, or else reports false.
//
//go:wasmimport disk read
func readDirectly(fd uint32, p unsafe.Pointer, size uint32, offset float64) bool

//go:wasmimport disk write
func writeDirectly(fd uint32, p unsafe.Pointer, size uint32, offset float64) bool

// directFile reads and writes without the JavaScript objects that package os makes for each call, which cost more than the disk.
// All that is out of the ordinary, such as an error or the file's end, is left to package os.
type directFile struct {
	unmapped
	fd uint32
}

func direct(file vfs.File) vfs.File {
	return directFile{unmapped{file}, uint32(file.(interface{ Fd() uintptr }).Fd())}
}

func (f directFile) ReadAt(p []byte, offset int64) (int, error) {
	if readDirectly(f.fd, unsafe.Pointer(unsafe.SliceData(p)), uint32(len(p)), float64(offset)) {
		return len(p), nil
	}
	return f.File.ReadAt(p, offset)
}

func (f directFile) WriteAt(p []byte, offset int64) (int, error) {
	if writeDirectly(f.fd, unsafe.Pointer(unsafe.SliceData(p)), uint32(len(p)), float64(offset)) {
		return len(p), nil
	}
	n, err := f.File.WriteAt(p, offset)
	if errors.Is(err, syscall.ENOSPC) { // SQLite's library names that only on Unix and Windows
		return n, sqlite3.FULL
	}
	return n, err
}
