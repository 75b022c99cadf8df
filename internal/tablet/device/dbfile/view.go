package dbfile

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/url"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/vfs"
)

// A view shows SQLite an image as of one commit, as a plain file with no log. It is its own file system.
// What SQLite writes stays in memory, so reading a damaged file changes none of it.
type view struct {
	noLocks
	*image
	commit  logView
	size    uint32 // in pages
	lenient bool   // pages with a wrong checksum are read too
	written map[uint32][]byte

	conn *sqlite3.Conn
	name string
}

// openView connects to the image. With blank, the first page lists no table, so that the list can be written anew.
func (f File) openView(im *image, commit logView, blank bool) (v *view, err error) {
	v = &view{image: im, commit: commit, size: im.pages(commit), written: map[uint32][]byte{}}
	if blank {
		v.written[1] = blankFirstPage(im.pageSize, im.checksummed)
	}
	v.name = fmt.Sprintf("grouplog view %p", v)
	vfs.Register(v.name, v)
	v.lenient = true // SQLite reads the header as it opens the file, and again with the page
	v.conn, err = f.open(url.Values{"vfs": {v.name}}, writerMemory)
	v.lenient = false
	if err != nil {
		vfs.Unregister(v.name)
		return nil, err
	}
	return v, nil
}

func (v *view) end() {
	if v != nil {
		_ = Disconnect(v.conn) // it has written only to memory
		vfs.Unregister(v.name)
	}
}

func blankFirstPage(pageSize int, checksummed bool) []byte {
	page := make([]byte, pageSize)
	copy(page, magic)
	binary.BigEndian.PutUint16(page[pageSizeAt:], uint16(pageSize))
	if checksummed {
		page[reserveAt] = checksumBytes
	}
	copy(page[reserveAt+1:], []byte{64, 32, 32}) // the fractions of a page that a cell may take, which are fixed
	page[47], page[59] = 4, 1                    // the schema's format, and UTF-8
	page[headerSize] = 13                        // a leaf of a table
	binary.BigEndian.PutUint16(page[headerSize+5:], uint16(pageSize-int(page[reserveAt])))
	return page
}

func (v *view) ReadAt(p []byte, offset int64) (int, error) {
	number := uint32(offset/int64(v.pageSize)) + 1
	if number > v.size {
		return 0, io.EOF
	}
	page := v.written[number]
	if page == nil {
		page = make([]byte, v.pageSize)
		if !v.page(v.commit, number, page) && !v.lenient {
			return 0, sqlite3.IOERR_DATA
		}
	}
	if number == 1 {
		page[journalModeAt], page[journalModeAt+1] = 1, 1
		binary.BigEndian.PutUint32(page[pageCountAt:], v.size)
	}
	if v.stamps() { // the library checks it above this layer, and pages in the log have none
		copy(page[len(page)-checksumBytes:], pageChecksum(page))
	}
	return copy(p, page[offset%int64(v.pageSize):]), nil
}

// stamps reports whether the database has room for checksums. The log may have given it that room.
func (v *view) stamps() bool {
	var reserve [1]byte
	if at, logged := v.commit.pages[1]; logged && !v.checksummed && at >= 0 && v.logFile.read(reserve[:], at+reserveAt) {
		return reserve[0] == checksumBytes
	}
	return v.checksummed
}

func (v *view) WriteAt(p []byte, offset int64) (int, error) {
	number := uint32(offset/int64(v.pageSize)) + 1
	v.written[number], v.size = bytes.Clone(p), max(v.size, number)
	return len(p), nil
}

func (v *view) Size() (int64, error)  { return int64(v.size) * int64(v.pageSize), nil }
func (*view) Truncate(int64) error    { return nil }
func (*view) Sync(vfs.SyncFlag) error { return nil }
func (*view) Close() error            { return nil }

func (v *view) Open(_ string, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	if flags&vfs.OPEN_MAIN_DB == 0 {
		return nil, flags, sqlite3.CANTOPEN
	}
	return v, flags, nil
}

func (*view) Delete(string, bool) error                   { return nil }
func (*view) Access(string, vfs.AccessFlag) (bool, error) { return false, nil }
func (*view) FullPathname(name string) (string, error)    { return name, nil }
