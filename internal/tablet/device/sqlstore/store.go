// Package sqlstore keeps a tablet's copy, overlay and upload queue in one SQLite file.
//
// One connection writes, under a mutex; the app's queries use read-only connections and never block it.
// A lock file keeps other processes out, because the engine holds its state in memory.
//
// The copy is the server's records, exactly as the groups' digests say. The overlay is what the device's own edits make of them:
// an edit is laid over the copy from when it is queued until the copy has reached the position in its receipt.
// Pages have checksums, so damage fails a read and never changes its answer. The next opening then rebuilds the file: see package dbfile.
package sqlstore

import (
	"context"
	"database/sql"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/dbfile"
	"github.com/grouplog/grouplog/internal/tablet/device/versions"
)

const (
	format        = 6
	applicationID = 0x47724c67 // "GrLg"
	// secure_delete makes a purge leave no trace in free pages. The log keeps its size between the checkpoints of a download.
	pragmas = `PRAGMA synchronous = NORMAL; PRAGMA fullfsync = ON; PRAGMA secure_delete = ON;
		PRAGMA cache_size = -16384; PRAGMA journal_size_limit = 25165824; PRAGMA wal_autocheckpoint = 4000`
)

var (
	//go:embed schema.sql
	copySchema string
	//go:embed queue.sql
	editsSchema string
	//go:embed drafts.sql
	draftsSchema string
	//go:embed requests.sql
	requestsSchema string
	queueSchema    = editsSchema + draftsSchema
)

// Errors of a store as a whole.
var (
	ErrInUse    = errors.New("the store is open elsewhere")
	ErrClosed   = errors.New("the store is closed")
	ErrDamaged  = errors.New("the store's file is damaged")
	ErrWrongKey = dbfile.ErrWrongKey
)

// Options are the rarely needed settings of a store.
type Options struct {
	Changed func(record.Table) // told after each transaction that the app can see; it must not call the store
	Key     []byte             // encrypts the file. A store that has none yet is encrypted as it is opened
	VFS     string             // a registered SQLite file system, in place of the operating system's
	// AppVersion goes in the requests that are queued.
	AppVersion string
	// Space returns the free and total bytes of a folder's disk, for a VFS that has its own.
	Space func(dir string) (free, total int64, err error)
}

// Store implements device.Store, and is safe for concurrent use.
type Store struct {
	models  openModels // used only while writing
	options Options
	file    dbfile.File
	spare   dbfile.Spare
	lock    io.Closer
	session uint64
	health  health
	readers *sql.DB
	queries queries
	reads   versions.Reads
	sight   atomic.Pointer[Sight]

	staging sync.Mutex // taken before mu
	buffer  *buffer

	mu          sync.Mutex
	inherited   int64 // the last edit that another copy of the store may have
	user        string
	queued      backlog
	awaited     int64          // the first edit whose author the app has been asked for; 0 if no answer is due
	listed      int64          // the last problem that the app may have been shown
	erasing     bool           // it is about to be erased
	learned     device.Cluster // as it was by then
	adopted     bool           // edits have got their author since the engine last asked
	conn        *sqlite3.Conn
	statements  map[string]*sqlite3.Stmt
	syncing     bool
	filling     *filling
	fileChanges fileChanges
	indexing    indexing
	// openBases has the base that a record's next edit shares with its last, while its overlay has not been worked out again.
	openBases    map[device.RecordName]int64
	undrawn      map[device.RecordName]bool // see sparing.go
	lateRequests []*LateRequest             // oldest first
	committed    func()                     // brings the fields below up to date, if the open transaction commits
	needs        device.Coverage
	groups       map[record.Table]device.Groups
}

// Open opens the store in this file, or creates it.
func Open(path string) (*Store, error) { return Options{}.Open(path) }

// Open is the package's Open with these options.
func (o Options) Open(path string) (*Store, error) {
	if o.Changed == nil {
		o.Changed = func(record.Table) {}
	}
	if o.Space == nil {
		o.Space = dbfile.Space
	}
	if o.Key != nil && len(o.Key) != dbfile.KeySize {
		return nil, fmt.Errorf("a store's key must be %d bytes, not %d", dbfile.KeySize, len(o.Key))
	}
	s, err := o.open(path)
	// For a moment after a kill, the system may still show the app's lock on the log's index. SQLite then trusts that index, though the log may be shorter.
	for wait := 10 * time.Millisecond; errors.Is(err, sqlite3.IOERR_SHORT_READ) && wait < 2*time.Second; wait *= 2 {
		time.Sleep(wait)
		s, err = o.open(path)
	}
	if errors.Is(err, ErrDamaged) {
		s, err = o.open(path) // the damage has been noted, so this repairs it
	}
	return s, err
}

func (o Options) open(path string) (*Store, error) {
	s := &Store{options: o, groups: map[record.Table]device.Groups{}, openBases: map[device.RecordName]int64{}}
	s.undrawn = map[device.RecordName]bool{}
	s.health.damaged = make(chan struct{})
	s.indexing.turn = make(chan struct{}, 1)
	s.queries.places = make(chan struct{}, maxReaders)
	s.queries.readers = map[*reader]bool{}
	s.queries.open, s.queries.end = context.WithCancelCause(context.Background())
	err := s.takeLock(path)
	if err == nil {
		err = s.openFile()
	}
	if err == nil {
		err = s.takeReach()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", path, err), s.Close())
	}
	return s, nil
}

// Path returns the file's name.
func (s *Store) Path() string { return s.file.Path }

// Close ends open queries and releases the file. Closing twice does nothing.
func (s *Store) Close() error {
	err := s.closeFile()
	if s.lock != nil {
		err = errors.Join(err, s.lock.Close())
	}
	return err
}

func (s *Store) closeFile() (err error) {
	defer s.spare.Close()
	s.staging.Lock()
	_ = s.flush() // what is lost is downloaded again
	s.dropBuffer()
	s.staging.Unlock()
	s.endQueries()
	s.endSession() // it saves their reads
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn == nil {
		return nil
	}
	defer s.spare.Lend(false)()
	err = s.disconnect()
	if err == nil {
		s.saveHealth()
	}
	return err
}

func (s *Store) disconnect() error {
	conn := s.conn
	s.conn, s.statements = nil, nil
	return dbfile.Disconnect(conn)
}
