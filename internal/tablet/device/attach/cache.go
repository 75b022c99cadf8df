// Package attach keeps a tablet's attachments, and moves them to and from the cluster.
//
// They lie in a SQLite database beside the store, in chunks. So they are encrypted as the store is, a transfer's progress is
// committed with its bytes, and a gigabyte never stands in the way of an edit.
package attach

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/dbfile"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/internal/tablet/transfer"
)

const (
	chunkBytes = 256 << 10
	// DefaultLimit and DefaultMeteredLimit are those of Config.
	DefaultLimit        = 2 << 30
	DefaultMeteredLimit = 1 << 20
)

// ErrNotHeld is returned for a file that the device does not have, or not all of.
var ErrNotHeld = errors.New("the file is not on this device")

// Config describes a cache. Connect, Token and Epoch are needed only for transfers.
type Config struct {
	Store        sqlstore.Options
	Limit        int64 // bytes
	MeteredLimit int64 // the largest file that travels unasked on a metered link
	Retain       time.Duration
	Patience     time.Duration
	Connect      func(token func(context.Context, bool) (string, error)) *exchange.Client
	Token        func(ctx context.Context, expired bool) (string, error)
	Epoch        func() uint64 // the cluster's, as of the last sync
	Uses         func() ([]sqlstore.FileUse, error)
	Lost         func() error             // tells the app that damage may have taken files of which no row is left
	Changed      func(Status)             // optional
	Borrow       func() (giveBack func()) // optional: the store's LendRoom
}

// Cache is safe for concurrent use.
type Cache struct {
	config Config
	file   dbfile.File
	flow   flow
	// revision grows when a file leaves the cache, after which a prefetch has to look at every wanted file again.
	revision atomic.Int64

	mu            sync.Mutex
	conn          *sqlite3.Conn // nil until it is first needed
	statements    map[string]*sqlite3.Stmt
	closed        bool
	held          int64 // the bytes of all files, if counted
	counted       bool
	uploadChanges int64                // counts the writes to the table of uploads
	pinned        map[int64]int        // by file: its readers and downloads, which eviction spares
	renewed       map[string]time.Time // by user
	// goneBefore has, by user, a time such that the cache holds none of their files that were acknowledged before it.
	goneBefore map[string]int64
}

// New returns the cache of the store at storePath, which the caller must have locked.
func New(storePath string, config Config) *Cache {
	config.Limit, config.MeteredLimit = cmp.Or(config.Limit, DefaultLimit), cmp.Or(config.MeteredLimit, DefaultMeteredLimit)
	if config.Store.Space == nil {
		config.Store.Space = dbfile.Space
	}
	if config.Borrow == nil {
		config.Borrow = func() func() { return func() {} }
	}
	c := &Cache{config: config, file: describeFile(storePath, config.Store), pinned: map[int64]int{}, renewed: map[string]time.Time{}, goneBefore: map[string]int64{}}
	c.flow.init()
	return c
}

// Close releases the database. Transfers and readers then fail.
func (c *Cache) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.config.Borrow()() // for the last checkpoint, and to keep the room that closing frees
	c.closed = true
	return c.disconnect()
}

func (c *Cache) disconnect() error {
	conn := c.conn
	c.conn, c.statements, c.counted = nil, nil, false
	c.revision.Add(1) // a repair may lose files
	return dbfile.Disconnect(conn)
}

// EraseIfSent closes the cache and deletes its database, if all of its files have been acknowledged and stop then agrees.
// No file is added in between, and stop must not use the cache. It reports whether stop has agreed, also if deleting fails.
func (c *Cache) EraseIfSent(stop func() (bool, error)) (stopped bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var unsent int64
	err = c.transactLocked(ifAny, func(d *db) { unsent = d.number("SELECT count(*) FROM uploads WHERE acknowledged_ms IS NULL") })
	if err != nil || unsent > 0 {
		return false, err
	}
	if stopped, err := stop(); !stopped {
		return false, err
	}
	c.closed = true
	return true, errors.Join(c.disconnect(), c.file.Remove())
}

// entry is a row of the table files.
type entry struct {
	id, size, held int64
	whole          bool
}

func (d *db) entry(hash string) (e entry) {
	d.each("SELECT id, size, held, whole FROM files WHERE hash = ?", func(s *sqlite3.Stmt) {
		e = entry{s.ColumnInt64(0), s.ColumnInt64(1), s.ColumnInt64(2), s.ColumnBool(3)}
	}, hash)
	return e
}

// Counting, in place of the time, keeps the order of use when the clock is wrong.
const nextUse = "(SELECT coalesce(max(used), 0) + 1 FROM files)"

func (c *Cache) appendChunk(id, start int64, data []byte, keep reserve) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.checkRoom(keep); err != nil {
		return err
	}
	return c.transactLocked(lazy, func(d *db) {
		d.exec("UPDATE files SET held = ? WHERE id = ?", start+int64(len(data)), id)
		if d.conn.Changes() == 0 {
			d.err = cmp.Or(d.err, ErrNotHeld)
		}
		d.exec("INSERT INTO chunks VALUES (?, ?, ?)", id, start, data)
		c.held += int64(len(data))
	})
}

var errTooLarge = wire.Refuse(wire.CodeTooLarge, "a file may be at most %d bytes", record.MaxFileSize)

// Add copies content into the cache, durably, to be uploaded under its author's token. With no author, any token will do.
func (c *Cache) Add(content io.Reader, author string) (file transfer.File, err error) {
	var id int64
	if err := c.transact(lazy, func(d *db) { id = d.number("INSERT INTO files DEFAULT VALUES RETURNING id") }); err != nil {
		return file, err
	}
	spare, sum := id, sha256.New()
	defer func() { err = errors.Join(err, c.delete(spare)) }()
	for chunk, ended := make([]byte, 0, chunkBytes), false; !ended; {
		chunk, ended, err = readChunk(content, chunk)
		if err != nil {
			return file, err
		}
		if file.Size+int64(len(chunk)) > record.MaxFileSize {
			return file, errTooLarge
		}
		if len(chunk) > 0 {
			err := c.appendChunk(id, file.Size, chunk, forOwn)
			if errors.Is(err, device.ErrDiskFull) { // the device's own file matters more than those that the cluster has
				_, err = c.evictFor(2*chunkBytes, forOwn, nil)
				err = cmp.Or(err, c.appendChunk(id, file.Size, chunk, forOwn))
			}
			if err != nil {
				return file, err
			}
		}
		_, _ = sum.Write(chunk)
		file.Size += int64(len(chunk))
	}
	file.Hash = hex.EncodeToString(sum.Sum(nil))
	var old entry
	c.settleLog()
	err = c.transact(durable, func(d *db) {
		// The new bytes are known to be right, so they replace an old copy, unless that is being read.
		old = d.entry(file.Hash)
		if old.whole && c.pinned[old.id] > 0 {
			old.id = id
		} else {
			d.exec("UPDATE files SET hash = NULL WHERE id = ?", old.id)
			d.exec("UPDATE files SET hash = ?, size = held, whole = 1, used = "+nextUse+" WHERE id = ?", file.Hash, id)
		}
		d.exec("INSERT INTO uploads (hash, author) VALUES (?, ?) ON CONFLICT DO UPDATE SET acknowledged_ms = NULL", file.Hash, author)
	})
	if err != nil {
		return file, err
	}
	spare = old.id
	c.flow.update(func() { delete(c.flow.failures, file.Hash) })
	c.report(file.Hash)
	_, err = c.makeRoom(0, nil)
	return file, err
}

// readChunk fills a buffer. Unlike io.ReadFull, it does not take a source's own io.ErrUnexpectedEOF for its end.
func readChunk(from io.Reader, buffer []byte) (_ []byte, ended bool, err error) {
	buffer = buffer[:cap(buffer)]
	n := 0
	for got := 0; n < len(buffer) && err == nil; n += got {
		got, err = from.Read(buffer[n:])
	}
	if err == io.EOF {
		return buffer[:n], true, nil
	}
	return buffer[:n], false, err
}

// delete removes a row that has no hash, a little at a time, so that it needs little room and holds up nothing.
func (c *Cache) delete(id int64) error {
	for more := id != 0; more; {
		chunks := int64(8)
		c.mu.Lock()
		if c.lacking(2*chunks*chunkBytes, forOwn) > 0 {
			chunks = 1
		}
		c.mu.Unlock()
		err := c.transact(lazy, func(d *db) {
			d.exec("DELETE FROM chunks WHERE rowid IN (SELECT rowid FROM chunks WHERE file = ? ORDER BY start DESC LIMIT ?)", id, chunks)
			more = d.conn.Changes() > 0
			if !more {
				c.held -= d.number("DELETE FROM files WHERE id = ? RETURNING held", id)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// A plus before a column keeps SQLite, which has no statistics here, from choosing that column's index.
const unacknowledged = "EXISTS (SELECT 1 FROM uploads u WHERE u.hash = files.hash AND +acknowledged_ms IS NULL)"

// Evict deletes a file, unless it is in use or has yet to be acknowledged.
func (c *Cache) Evict(hash string) error {
	return c.remove(hash, func(d *db, id int64) bool {
		return c.pinned[id] == 0 && d.number("SELECT "+unacknowledged+" FROM files WHERE id = ?", id) == 0
	})
}

// Remove deletes a file whatever its state. One that has not been acknowledged is never sent.
func (c *Cache) Remove(hash string) error {
	defer c.flow.update(func() { delete(c.flow.failures, hash) })
	return c.remove(hash, func(d *db, _ int64) bool {
		d.exec("DELETE FROM uploads WHERE hash = ?", hash)
		return true
	})
}

func (c *Cache) remove(hash string, may func(d *db, id int64) bool) error {
	var id int64
	err := c.transact(ifAny, func(d *db) {
		if e := d.entry(hash); may(d, e.id) {
			id = e.id
			c.revise(d)
			d.exec("UPDATE files SET hash = NULL WHERE id = ?", id)
		}
	})
	if err != nil || id == 0 {
		return err
	}
	defer c.report(hash)
	return c.delete(id)
}

func (c *Cache) retainedSince() int64 { return time.Now().Add(-c.config.Retain).UnixMilli() }

// Scrub empties the database's log, which may hold the bytes of files that have been deleted.
func (c *Cache) Scrub() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conn == nil {
		return nil
	}
	return c.explain(dbfile.EmptyLog(c.conn))
}

// Setting returns what SetSetting has stored, or "".
func (c *Cache) Setting(name string) (value string, err error) {
	err = c.transact(ifAny, func(d *db) {
		d.each("SELECT value FROM settings WHERE name = ?", func(s *sqlite3.Stmt) { value = s.ColumnText(0) }, name)
	})
	return value, err
}

// SetSetting stores a value for the app.
func (c *Cache) SetSetting(name, value string) error {
	defer c.flow.update(func() {})
	return c.transact(durable, func(d *db) { d.exec("INSERT OR REPLACE INTO settings VALUES (?, ?)", name, value) })
}
