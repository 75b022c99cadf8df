package attach

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
)

const (
	format = 1
	// A file's row is there from its first byte. It has no hash while it is being added or deleted, and such rows do not outlive a restart.
	// An upload's row outlives its file's, so that a device does not prefetch what it has sent. Its epoch is that of its first attempt,
	// and then of its acknowledgement.
	schema = `PRAGMA page_size = 32768; PRAGMA auto_vacuum = FULL; BEGIN;
		CREATE TABLE files (id INTEGER PRIMARY KEY AUTOINCREMENT, hash TEXT UNIQUE, size INTEGER NOT NULL DEFAULT 0, held INTEGER NOT NULL DEFAULT 0,
			whole INTEGER NOT NULL DEFAULT 0, used INTEGER NOT NULL DEFAULT 0,
			region TEXT NOT NULL DEFAULT '', type TEXT NOT NULL DEFAULT '', record TEXT NOT NULL DEFAULT '');
		CREATE TABLE chunks (file INTEGER NOT NULL, start INTEGER NOT NULL, data BLOB NOT NULL, PRIMARY KEY (file, start));
		CREATE TABLE uploads (hash TEXT NOT NULL, author TEXT NOT NULL, acknowledged_ms INTEGER, epoch INTEGER, PRIMARY KEY (hash, author));
		CREATE TABLE settings (name TEXT PRIMARY KEY, value TEXT NOT NULL);
		PRAGMA user_version = 1; COMMIT`
	pragmas = `PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; PRAGMA fullfsync = ON; PRAGMA secure_delete = ON; PRAGMA journal_size_limit = 8388608`
)

// db is the connection, for the length of one transaction. After its first failure it does nothing, so callers check once.
type db struct {
	conn *sqlite3.Conn
	err  error
}

// each runs a statement, and calls visit, if that is set, for each row.
func (d *db) each(query string, visit func(*sqlite3.Stmt), args ...any) {
	if d.err != nil {
		return
	}
	stmt, _, err := d.conn.Prepare(query)
	d.err = err
	if err != nil {
		return
	}
	for i, arg := range args {
		switch v := arg.(type) {
		case string:
			err = stmt.BindText(i+1, v)
		case []byte:
			err = stmt.BindBlob(i+1, v)
		default:
			err = stmt.BindInt64(i+1, v.(int64))
		}
		d.err = cmp.Or(d.err, err)
	}
	for d.err == nil && stmt.Step() {
		if visit != nil {
			visit(stmt)
		}
	}
	d.err = cmp.Or(d.err, stmt.Err(), stmt.Close())
}

func (d *db) exec(query string, args ...any) { d.each(query, nil, args...) }

// number returns a query's one value, or 0.
func (d *db) number(query string, args ...any) (n int64) {
	d.each(query, func(s *sqlite3.Stmt) { n = s.ColumnInt64(0) }, args...)
	return n
}

// How a transaction treats the database.
type mode int

const (
	ifAny   mode = iota // it is skipped if there is no database yet, so that a device without attachments has none
	lazy                // it survives the process
	durable             // it survives a power cut, with all before it
)

func (c *Cache) transact(mode mode, work func(*db)) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.transactLocked(mode, work)
}

func (c *Cache) transactLocked(mode mode, work func(*db)) error {
	if c.closed {
		return sqlstore.ErrClosed
	}
	if c.conn == nil {
		if _, err := os.Stat(c.path); mode == ifAny && errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err := c.connect(); err != nil {
			return fmt.Errorf("open %s: %w", c.path, err)
		}
	}
	d := &db{conn: c.conn}
	if mode == durable {
		d.exec("PRAGMA synchronous = FULL")
		defer func() { _ = c.conn.Exec("PRAGMA synchronous = NORMAL") }() // staying at FULL only costs time
	}
	d.exec("BEGIN")
	work(d)
	d.exec("COMMIT")
	if d.err != nil && !c.conn.GetAutocommit() {
		_ = c.conn.Exec("ROLLBACK") // the first failure is the one to report
	}
	if errors.Is(d.err, sqlite3.FULL) {
		return errors.Join(device.ErrDiskFull, d.err)
	}
	return d.err
}

func (c *Cache) connect() (err error) {
	if c.config.Store.Key != nil && isPlaintext(c.path) {
		if err := c.encrypt(); err != nil {
			return err
		}
	}
	c.conn, err = c.create(c.path)
	if err != nil {
		return err
	}
	d := &db{conn: c.conn, err: c.conn.Exec(pragmas)}
	d.exec("DELETE FROM chunks WHERE file IN (SELECT id FROM files WHERE hash IS NULL)")
	d.exec("DELETE FROM files WHERE hash IS NULL")
	if d.err != nil {
		_ = c.conn.Close()
		c.conn = nil
	}
	return d.err
}

// create opens a database, and gives it the tables if it is new.
func (c *Cache) create(path string) (*sqlite3.Conn, error) {
	file, err := os.OpenFile(path, os.O_CREATE, 0o600) // SQLite would create one that others can read
	if err != nil {
		return nil, err
	}
	_ = file.Close()
	conn, err := c.config.Store.Connect(path)
	if err != nil {
		return nil, err
	}
	d := &db{conn: conn}
	switch version := d.number("PRAGMA user_version"); {
	case errors.Is(d.err, sqlite3.NOTADB):
		d.err = sqlstore.ErrWrongKey
	case d.err == nil && version == 0:
		d.err = conn.Exec(schema)
	case version > format:
		d.err = fmt.Errorf("it has format %d, from a later release", version)
	}
	if d.err != nil {
		return nil, errors.Join(d.err, conn.Close())
	}
	return conn, nil
}

func isPlaintext(path string) bool {
	const magic = "SQLite format 3\x00"
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	start, _ := io.ReadAll(io.LimitReader(file, int64(len(magic))))
	return string(start) == magic
}

// encrypt replaces a database from before the app had a key.
func (c *Cache) encrypt() error {
	next := c.path + nextSuffix
	if err := removeFiles(next); err != nil {
		return err
	}
	conn, err := c.create(next)
	if err != nil {
		return err
	}
	d := &db{conn: conn}
	d.exec("ATTACH ? AS plain", "file:"+(&url.URL{Path: filepath.ToSlash(c.path)}).EscapedPath()+"?vfs=os")
	for _, table := range []string{"files", "chunks", "uploads", "settings"} {
		d.exec("INSERT INTO main." + table + " SELECT * FROM plain." + table)
	}
	// Closing empties the old log into the old file, so none is left to be taken for the new one's.
	if err := errors.Join(d.err, conn.Close()); err != nil {
		return err
	}
	return os.Rename(next, c.path)
}

const nextSuffix = "-next"

func removeFiles(path string) (err error) {
	for _, suffix := range []string{"-wal", "-shm", "-journal", ""} {
		if failure := os.Remove(path + suffix); !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return err
}
