// Package sqlstore keeps a tablet's copy, overlay and upload queue in one SQLite file.
//
// One connection writes, under a mutex; the app's queries use read-only connections and never block it.
// A lock file keeps other processes out, because the engine holds its state in memory.
//
// The copy is the server's records, exactly as the groups' digests say. The overlay is what the device's own edits make of them:
// an edit is laid over the copy from when it is queued until the copy has reached the position in its receipt.
// Pages have checksums, so damage fails a read and never changes its answer. The next opening then rebuilds the file.
package sqlstore

import (
	"context"
	"database/sql"
	_ "embed"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
)

const (
	format        = 3
	applicationID = 0x47724c67 // "GrLg"
	// secure_delete makes a purge leave no trace in free pages.
	pragmas = `PRAGMA synchronous = NORMAL; PRAGMA fullfsync = ON; PRAGMA secure_delete = ON;
		PRAGMA cache_size = -16384; PRAGMA journal_size_limit = 8388608; PRAGMA wal_autocheckpoint = 4000`
)

var (
	//go:embed schema.sql
	copySchema string
	//go:embed queue.sql
	queueSchema string
)

// Errors of a store as a whole.
var (
	ErrInUse    = errors.New("the store is open elsewhere")
	ErrClosed   = errors.New("the store is closed")
	ErrDamaged  = errors.New("the store's file is damaged")
	ErrWrongKey = errors.New("the file is not a database, or it is encrypted with another key")
)

// Options are the rarely needed settings of a store.
type Options struct {
	Changed func(record.Table) // told after each transaction that the app can see; it must not call the store
	Key     []byte             // encrypts the file. A store that has none yet is encrypted as it is opened
	VFS     string             // a registered SQLite file system, in place of the operating system's
	// Space returns the free and total bytes of a folder's disk, for a VFS that has its own.
	Space func(dir string) (free, total int64, err error)
}

// Store implements device.Store, and is safe for concurrent use.
type Store struct {
	models  openModels // used only while writing
	options Options
	path    string
	lock    *flock.Flock
	session uint64
	health  health
	readers *sql.DB
	queries queries

	staging sync.Mutex // taken before mu
	buffer  *buffer

	mu         sync.Mutex
	inherited  int64 // the last edit that another copy of the store may have
	waiting    int64 // the last edit when uploads were last sent, or a live reply was read. A copy of the open store may have sent those that were left out
	user       string
	erasing    bool // it is about to be erased
	adopted    bool // edits have got their author since the engine last asked
	conn       *sqlite3.Conn
	statements map[string]*sqlite3.Stmt
	syncing    bool
	filling    *filling
	committed  func() // brings the fields below up to date, if the open transaction commits
	needs      map[record.Table]device.Need
	groups     map[record.Table]device.Groups
}

// Open opens the store in this file, or creates it.
func Open(path string) (*Store, error) { return Options{}.Open(path) }

// Open is the package's Open with these options.
func (o Options) Open(path string) (*Store, error) {
	if o.Changed == nil {
		o.Changed = func(record.Table) {}
	}
	if o.Space == nil {
		o.Space = diskSpace
	}
	if o.Key != nil && len(o.Key) != KeySize {
		return nil, fmt.Errorf("a store's key must be %d bytes, not %d", KeySize, len(o.Key))
	}
	s, err := o.open(path)
	if errors.Is(err, ErrDamaged) {
		s, err = o.open(path) // the damage has been noted, so this repairs it
	}
	return s, err
}

func (o Options) open(path string) (*Store, error) {
	s := &Store{options: o, groups: map[record.Table]device.Groups{}}
	s.health.damaged = make(chan struct{})
	s.queries.readers = map[*reader]bool{}
	s.queries.open, s.queries.end = context.WithCancelCause(context.Background())
	err := s.takeLock(path)
	if err == nil {
		err = s.openFile()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", path, err), s.Close())
	}
	return s, nil
}

func createPrivate(path string) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, 0o600) // SQLite would create a file that others can read
	if errors.Is(err, os.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return file.Close()
}

func (s *Store) takeLock(path string) (err error) {
	if err := createPrivate(path); err != nil {
		return err
	}
	// The lock must be the same by whatever name the file is reached.
	path, err = filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	s.path, err = filepath.Abs(path)
	if err != nil {
		return err
	}
	s.lock = flock.New(s.path + "-lock")
	locked, err := s.lock.TryLock()
	if err == nil && !locked {
		return ErrInUse
	}
	return err
}

func (s *Store) openFile() error {
	s.keepSpare()
	salvaged, err := s.rebuildIfDue()
	if err != nil {
		return err
	}
	s.loadHealth()
	err = s.connectWriter()
	if err == nil {
		err = s.checkFormat()
	}
	if errors.Is(err, sqlite3.NOTADB) {
		return ErrWrongKey
	} else if err != nil {
		return err
	}
	if salvaged {
		if err := s.reconcile(); err != nil {
			return err
		}
	}
	s.readers = sql.OpenDB(connector{s})
	if err := s.beginSession(); err != nil {
		return err
	}
	_, err = s.Load()
	return err
}

func (s *Store) connectWriter() (err error) {
	s.statements, s.syncing = map[string]*sqlite3.Stmt{}, false
	s.conn, err = s.options.Connect(s.path)
	if err == nil {
		err = s.conn.Exec(pragmas)
	}
	return s.explain(err)
}

// checkFormat creates or migrates the tables. It changes nothing in a file that is not ours.
func (s *Store) checkFormat() error {
	var version int64
	err := s.read(func(t *tx) {
		if t.number("SELECT count(*) FROM sqlite_schema") > 0 {
			version = t.version()
		}
	})
	if err != nil {
		return err
	}
	if version == 0 {
		s.health.checked = time.Now()
		if err := s.tune(); err != nil {
			return err
		}
	}
	if err := s.conn.Exec("PRAGMA journal_mode = WAL"); err != nil {
		return s.explain(err)
	}
	switch version {
	case 0:
		err = s.write(lazy, func(t *tx) {
			t.fail(s.conn.Exec(fmt.Sprintf("%s %s PRAGMA application_id = %d; PRAGMA user_version = %d", copySchema, queueSchema, applicationID, format)))
			// The writer must be older than any edit, so that every copy of the file sends that edit under the same one.
			t.saveSetting("queue", device.Queue{Writer: device.NewWriter()})
		})
	case 1, 2:
		err = s.write(durable, func(t *tx) { t.migrate(version) })
	}
	if err != nil {
		return err
	}
	// If the disk has no room to rewrite a file of format 1, the store is used as it is, and a later Open tries again.
	if err := s.tune(); !errors.Is(err, device.ErrDiskFull) {
		return err
	}
	return nil
}

// version returns the format of a file that has tables.
func (t *tx) version() int64 {
	id, version := t.number("PRAGMA application_id"), t.number("PRAGMA user_version")
	switch {
	case id != applicationID:
		t.fail(errors.New("it is another program's database"))
	case version < 1 || version > format:
		t.fail(fmt.Errorf("it has format %d, and this release knows only formats up to %d", version, format))
	}
	return version
}

// tune gives the file checksums and lets it shrink, unless it has both. That rewrites it.
func (s *Store) tune() error {
	tuned := false
	if err := s.read(func(t *tx) { tuned = t.number("PRAGMA auto_vacuum") != 0 }); err != nil || tuned {
		return err
	}
	if free, total, _ := s.space(); total > 0 && free < 3*(fileSize(s.path)+fileSize(s.path+"-wal")) {
		return device.ErrDiskFull
	}
	defer s.emptyLog()
	return s.explain(tuneFile(s.conn))
}

func tuneFile(conn *sqlite3.Conn) (err error) {
	defer catch(&err)
	if _, err := conn.FileControl("main", sqlite3.FCNTL_RESERVE_BYTES, 8); err != nil { // room for the checksum at the end of each page
		return err
	}
	return conn.Exec("PRAGMA auto_vacuum = INCREMENTAL; VACUUM")
}

// Path returns the file's name.
func (s *Store) Path() string { return s.path }

// Close ends open queries and releases the file. Closing twice does nothing.
func (s *Store) Close() error {
	err := s.closeFile()
	if s.lock != nil {
		err = errors.Join(err, s.lock.Close())
	}
	return err
}

func (s *Store) closeFile() (err error) {
	s.staging.Lock()
	_ = s.flush() // what is lost is downloaded again
	s.dropBuffer()
	s.staging.Unlock()
	s.endSession()
	s.endQueries()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn == nil {
		return nil
	}
	err = s.disconnect()
	if err == nil {
		s.saveHealth()
	}
	return err
}

func (s *Store) disconnect() error {
	conn := s.conn
	s.conn, s.statements = nil, nil
	return disconnect(conn)
}

func removeFiles(path string, suffixes ...string) error {
	for _, suffix := range suffixes {
		if err := os.Remove(path + suffix); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}
