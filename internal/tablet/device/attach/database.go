package attach

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/dbfile"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
)

const (
	format     = 1
	fileSuffix = "-files"
	// A file's row is there from its first byte. It has no hash while it is being added or deleted, and such rows do not outlive a restart.
	// An upload's row outlives its file's, so that a device does not prefetch what it has sent. Its epoch is that of its first attempt,
	// and then of its acknowledgement.
	schema = `BEGIN;
		CREATE TABLE files (id INTEGER PRIMARY KEY AUTOINCREMENT, hash TEXT UNIQUE, size INTEGER NOT NULL DEFAULT 0, held INTEGER NOT NULL DEFAULT 0,
			whole INTEGER NOT NULL DEFAULT 0, used INTEGER NOT NULL DEFAULT 0,
			region TEXT NOT NULL DEFAULT '', type TEXT NOT NULL DEFAULT '', record TEXT NOT NULL DEFAULT '');
		CREATE TABLE chunks (file INTEGER NOT NULL, start INTEGER NOT NULL, data BLOB NOT NULL, PRIMARY KEY (file, start));
		CREATE TABLE uploads (hash TEXT NOT NULL, author TEXT NOT NULL, acknowledged_ms INTEGER, epoch INTEGER, PRIMARY KEY (hash, author));
		CREATE TABLE settings (name TEXT PRIMARY KEY, value TEXT NOT NULL);
		PRAGMA user_version = 1; COMMIT`
	// Indexes change no answer, so they are no part of the format.
	indexes = `CREATE INDEX IF NOT EXISTS files_by_use ON files (used);
		CREATE INDEX IF NOT EXISTS files_by_record ON files (record);
		CREATE INDEX IF NOT EXISTS uploads_by_time ON uploads (acknowledged_ms);
		CREATE INDEX IF NOT EXISTS uploads_by_epoch ON uploads (epoch)`
	pragmas = `PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; PRAGMA fullfsync = ON; PRAGMA secure_delete = ON; PRAGMA journal_size_limit = 8388608`
)

// db is the connection, for the length of one transaction. After its first failure it does nothing, so callers check once.
type db struct {
	conn       *sqlite3.Conn
	statements map[string]*sqlite3.Stmt
	err        error
}

// each runs a statement, and calls visit, if that is set, for each row.
func (d *db) each(query string, visit func(*sqlite3.Stmt), args ...any) {
	d.while(query, func(s *sqlite3.Stmt) bool {
		if visit != nil {
			visit(s)
		}
		return true
	}, args...)
}

// while runs a statement until visit returns false.
func (d *db) while(query string, visit func(*sqlite3.Stmt) bool, args ...any) {
	stmt := d.statements[query]
	if stmt == nil && d.err == nil {
		stmt, _, d.err = d.conn.Prepare(query)
	}
	if d.err != nil {
		return
	}
	d.statements[query] = stmt
	var err error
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
	for d.err == nil && stmt.Step() && visit(stmt) {
	}
	d.err = cmp.Or(d.err, stmt.Err(), stmt.Reset(), stmt.ClearBindings())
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
	if c.conn == nil && mode == ifAny && !c.file.Exists() {
		return nil
	}
	defer c.config.Borrow()()
	if c.conn == nil {
		if err := c.connect(); err != nil {
			return fmt.Errorf("open %s: %w", c.file.Path, err)
		}
	}
	changes := c.conn.TotalChanges()
	err := c.explain(c.run(mode, work))
	if c.conn != nil && c.conn.TotalChanges() != changes {
		c.lacking(0, forOwn) // that empties the log if the disk has no room for it to grow
	}
	return err
}

func (c *Cache) run(mode mode, work func(*db)) (err error) {
	defer dbfile.Catch(&err)
	d := &db{conn: c.conn, statements: c.statements}
	if mode == durable {
		d.err = c.conn.Exec("PRAGMA synchronous = FULL")                  // it acts as it is prepared, so it cannot be kept
		defer func() { _ = c.conn.Exec("PRAGMA synchronous = NORMAL") }() // staying at FULL only costs time
	}
	d.exec("BEGIN")
	work(d)
	committing := d.err == nil
	d.exec("COMMIT")
	c.counted = c.counted && d.err == nil
	if d.err != nil && !c.conn.GetAutocommit() {
		_ = c.conn.Exec("ROLLBACK") // the first failure is the one to report
	}
	if d.err != nil && committing {
		_ = dbfile.Disown(c.conn) // a file that comes back is only uploaded for nothing
	}
	return d.err
}

// explain names the failures that the cache can recover from. After damage, the next transaction repairs the file.
func (c *Cache) explain(err error) error {
	switch {
	case dbfile.IsFull(err):
		return errors.Join(device.ErrDiskFull, err)
	case dbfile.IsDamage(err):
		_ = c.disconnect()
		c.file.NoteDamage()
		return errors.Join(sqlstore.ErrDamaged, err)
	case errors.Is(err, dbfile.ErrPanicked):
		_ = c.disconnect() // that undoes the transaction
	}
	return err
}

func describeFile(storePath string, store sqlstore.Options) dbfile.File {
	const unsent = "(SELECT id FROM files WHERE " + unacknowledged + ")"
	return dbfile.File{
		Path: storePath + fileSuffix, Key: store.Key, VFS: store.VFS, PageSize: 32768, AutoVacuum: "FULL",
		KeyProven: true, // by the store
		Accept: func(h dbfile.Header) error {
			if h.Version > format {
				return fmt.Errorf("it has format %d, from a later release", h.Version)
			}
			return nil
		},
		OwnWork:   []string{"files", "chunks", "uploads"},
		Essential: map[string]string{"chunks": "file IN " + unsent},
	}
}

func (c *Cache) connect() error {
	err := c.explain(c.openFile())
	if errors.Is(err, sqlstore.ErrDamaged) {
		err = c.explain(c.openFile())
	}
	if err != nil {
		_ = c.disconnect() // the first failure is the one to report
	}
	return err
}

func (c *Cache) openFile() (err error) {
	defer dbfile.Catch(&err)
	if err := c.file.Prepare(); err != nil {
		return err
	}
	c.conn, err = c.file.Connect()
	if err != nil {
		return err
	}
	c.uploadChanges++ // it may have been repaired
	c.conn.UpdateHook(func(_ sqlite3.AuthorizerActionCode, _, table string, _ int64) {
		if table == "uploads" {
			c.uploadChanges++
		}
	})
	c.statements = map[string]*sqlite3.Stmt{}
	d := &db{conn: c.conn, statements: c.statements}
	if d.number("PRAGMA user_version") == 0 && d.err == nil {
		d.err = cmp.Or(c.file.Tune(c.conn), c.conn.Exec(schema))
	}
	if err := cmp.Or(d.err, c.conn.Exec(pragmas)); err != nil {
		return err
	}
	_ = dbfile.EmptyLog(c.conn) // what a killed app has left there has no other copy, but a full disk must not keep it from being sent
	repaired, lost, err := dbfile.Losses(c.conn)
	if err == nil && slices.Contains(lost, dbfile.Anything) {
		err = c.config.Lost()
	}
	if err != nil {
		return err
	}
	err = c.run(lazy, func(d *db) {
		if repaired {
			d.reconcile(lost)
		}
		d.exec("DELETE FROM chunks WHERE file IN (SELECT id FROM files WHERE hash IS NULL)")
		d.exec("DELETE FROM files WHERE hash IS NULL")
	})
	if err == nil && c.lacking(0, forOwn) <= 0 {
		err = c.run(lazy, func(d *db) { d.err = cmp.Or(d.err, c.conn.Exec(indexes)) })
		if dbfile.IsFull(err) {
			err = nil // files must still be sent, and the next opening tries again
		}
	}
	c.file.KeepSchema(c.conn, "")
	return err
}

// Encrypt gives a database from before the app had a key that key.
func (c *Cache) Encrypt() error {
	if c.file.Key == nil || !c.file.Exists() {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if plain, err := c.file.Plain(); !plain {
		return err
	}
	return c.connect()
}
