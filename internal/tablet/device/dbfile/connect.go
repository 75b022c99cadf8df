package dbfile

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/ncruces/go-sqlite3"
)

const (
	busyTimeout = 10 * time.Second
	// writerMemory bounds a connection that writes. The library's default on 32-bit processors is too little for a large call.
	writerMemory = 256 << 20
	// checksumBytes are reserved at the end of each page, where the SQLite library keeps a checksum.
	checksumBytes = 8
)

// Connect opens the one connection that writes. The file must have been prepared.
func (f File) Connect() (*sqlite3.Conn, error) { return f.connect(url.Values{}, writerMemory) }

// ConnectReader opens a connection that only reads, and may take so much memory.
func (f File) ConnectReader(memory int64) (*sqlite3.Conn, error) {
	return f.connect(url.Values{"mode": {"ro"}}, memory)
}

func (f File) connect(query url.Values, memory int64) (*sqlite3.Conn, error) {
	query.Set("modeof", f.Path)
	query.Set("vfs", f.fileSystem())
	if f.Key != nil {
		// The library turns checksums on when it reads the header, as it opens the file. A key in a pragma would come too late.
		query.Set("hexkey", hex.EncodeToString(f.Key))
	}
	return f.open(query, memory)
}

func (f File) open(query url.Values, memory int64) (conn *sqlite3.Conn, err error) {
	defer func() {
		if err != nil {
			_ = Disconnect(conn) // the first failure is the one to report
			conn = nil
		}
	}()
	defer Catch(&err)
	name := "file:" + (&url.URL{Path: filepath.ToSlash(f.Path)}).EscapedPath() + "?" + strings.ReplaceAll(query.Encode(), "+", "%20")
	conn, err = sqlite3.OpenContext(sqlite3.WithMaxMemory(context.Background(), memory), name)
	if err != nil {
		return nil, err
	}
	if f.Functions != nil {
		err = f.Functions(conn)
	}
	return conn, errors.Join(err, conn.BusyTimeout(busyTimeout))
}

// Disconnect closes a connection with its statements, whatever state it is in. It takes nil.
func Disconnect(conn *sqlite3.Conn) (err error) {
	if conn == nil {
		return nil
	}
	func() {
		defer Catch(new(error))
		for _, stmt := range slices.Collect(conn.Stmts()) {
			_ = stmt.Close() // it would only repeat its last failure
		}
	}()
	defer Catch(&err)
	return conn.Close()
}

// Tune gives a file checksums and lets it shrink. That rewrites it.
func (f File) Tune(conn *sqlite3.Conn) (err error) {
	defer Catch(&err)
	if err := conn.Exec(fmt.Sprintf("PRAGMA page_size = %d", f.PageSize)); err != nil {
		return err
	}
	if _, err := conn.FileControl("main", sqlite3.FCNTL_RESERVE_BYTES, checksumBytes); err != nil {
		return err
	}
	return conn.Exec("PRAGMA auto_vacuum = " + f.AutoVacuum + "; VACUUM")
}

// EmptyLog copies the write-ahead log into the file, and gives back its space with whatever was deleted from it.
// It does not wait for a query that is still reading.
func EmptyLog(conn *sqlite3.Conn) (err error) {
	defer Catch(&err)
	_ = conn.BusyTimeout(0)
	_, _, err = conn.WALCheckpoint("main", sqlite3.CHECKPOINT_TRUNCATE)
	return errors.Join(err, conn.BusyTimeout(busyTimeout))
}

// ErrPanicked marks a connection that is of no more use.
var ErrPanicked = errors.New("SQLite has stopped")

// Catch is deferred around calls of SQLite, whose Go library panics when a connection runs out of memory.
func Catch(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("%w: %v", ErrPanicked, cause)
	}
}

// IsDamage reports whether a call failed because the file is damaged. A file that has been prepared is known to be a database.
func IsDamage(err error) bool {
	return errors.Is(err, sqlite3.CORRUPT) || errors.Is(err, sqlite3.IOERR_DATA) || errors.Is(err, sqlite3.NOTADB)
}

// IsFull reports whether a call failed because the disk is full.
func IsFull(err error) bool { return errors.Is(err, sqlite3.FULL) || errors.Is(err, syscall.ENOSPC) }
