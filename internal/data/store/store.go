package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/grouplog/grouplog/internal/base/cache"
	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/cores"
	"github.com/grouplog/grouplog/internal/format/codec"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// A format covers the keys, their values, Raft entries and Raft snapshots. A shard stays at the first until every node
// of its cluster can read the second, which adds models.
const (
	firstFormat   = 1
	formatVersion = 2
)

// ErrGone means that a log entry or snapshot is no longer stored. A newer view of the table does not need it.
var ErrGone = errors.New("the log or snapshot is no longer stored")

// Options describe a store.
type Options struct {
	Dir       string
	FS        vfs.FS // default: the operating system's
	Memory    int64  // for caches and write buffers
	OpenFiles int    // the most to keep open; default: 2,000
	// Space, if set, returns the disk's free bytes, and how many of them are kept in reserve.
	Space func() (free, reserve uint64)
	// ShortOfCPU, if set, reports whether work that can wait should.
	ShortOfCPU func() bool
	// Fatal is called when the disk fails or holds bad bytes, and must not return. The default logs the cause and exits.
	Fatal func(error)
	// Metrics default to counters that are registered nowhere.
	Metrics *Metrics
}

// Limits are the operator's bounds on what the store keeps after it has been trimmed.
type Limits struct {
	// ShardLogBytes bounds a shard's log, and also its replaced snapshots, whatever downloads they are kept for.
	ShardLogBytes uint64
	// ErasePeriod is how often deleted bytes leave the store's files. Zero is never.
	ErasePeriod time.Duration
}

// SetLimits may be called at any time.
func (s *Store) SetLimits(l Limits) { s.limits.Store(&l) }

// Store is one node's database.
type Store struct {
	db        *pebble.DB
	pebble    *pebble.Options
	segments  *segments
	options   Options
	opened    time.Time
	tables    cache.Cache[tableKey, *residentTable]
	logs      cache.Cache[logKey, *cachedLog]
	records   *recordCache
	models    cache.Cache[*pb.Model, *codec.Model]
	zstd      cache.Cache[zstdKey, *zstdSnapshot]
	served    servedTimes
	closed    closedLogs
	wake      chan struct{} // wakes Run
	filterDue chan struct{} // likewise, to fill a key filter
	// transcoding admits one download for each core. With a hundred runnable at once, the node's own loops would miss their deadlines.
	transcoding chan struct{}

	groupLocks [1024]sync.Mutex // one compaction or trim at a time in a group

	mu     sync.Mutex
	shards map[uint16]*Shard

	entries        atomic.Int64 // applied since the start
	pendingVisits  atomic.Int64 // likewise counted
	shardCount     atomic.Int64
	freedBytes     atomic.Int64 // deleted since space was last reclaimed
	uncountedWaste atomic.Bool  // a shard has been replaced, or a collection has left dead segments
	collected      atomic.Bool  // since the start
	transfers      atomic.Int32 // Raft snapshots that are open
	erased         atomic.Int64 // Unix ms
	limits         atomic.Pointer[Limits]
	collecting     sync.Mutex
	unsavedBytes   atomic.Int64 // of all shards
	flushMu        sync.Mutex
	disk           *watchedFS

	compactions compactionGate // the database's
	flushes     atomic.Int64   // likewise, since the start
	inStorm     atomic.Bool

	scrubAwaited atomic.Pointer[time.Time] // when somebody last asked for one that had not ended
	scrubbed     atomic.Pointer[time.Time] // the start of the last scrub that has ended
	scrubWanted  chan struct{}             // unbuffered, so that only a scrubber at rest hears it
}

// GroupKey names a group in the cluster.
type GroupKey struct {
	Table record.Table
	Group record.GroupID
}

// Open opens or creates the database in options.Dir.
func Open(options Options) (*Store, error) {
	if options.FS == nil {
		options.FS = vfs.Default
	}
	options.OpenFiles = cmp.Or(options.OpenFiles, 2000)
	if options.Metrics == nil {
		options.Metrics = NewMetrics(nil)
	}
	if options.Fatal == nil {
		options.Fatal = func(err error) {
			slog.Error("stopping: the data store has failed; "+advice(err), "dir", options.Dir, "cause", err)
			os.Exit(1)
		}
	}
	disk := newWatchedFS(options.FS)
	options.FS = disk
	s := &Store{options: options, disk: disk, opened: clock.Now().Truncate(time.Millisecond), wake: make(chan struct{}, 1), shards: map[uint16]*Shard{}}
	s.filterDue, s.scrubWanted = make(chan struct{}, 1), make(chan struct{})
	s.transcoding = make(chan struct{}, cores.All)
	s.SetLimits(Limits{ShardLogBytes: math.MaxUint64})
	s.tables = cache.New[tableKey](options.Memory/2, func(t *residentTable) int { return t.current.size() })
	s.logs = cache.New[logKey](options.Memory*2/3, func(l *cachedLog) int { return l.size() })
	s.records = newRecordCache(options.Memory / 16)
	s.models = cache.New[*pb.Model](options.Memory/4, (*codec.Model).Size)
	s.zstd = cache.New[zstdKey](options.Memory/16, (*zstdSnapshot).memory)
	s.closed.logs = map[stretchKey]weak.Pointer[netLog]{}
	s.served.times = map[snapshotKey]int64{}
	if err := s.open(); err != nil {
		return nil, fmt.Errorf("open the data store in %s: %w", options.Dir, err)
	}
	return s, nil
}

func (s *Store) open() (err error) {
	fs := s.options.FS
	s.pebble = s.pebbleOptions()
	if err := checkManifest(fs, s.options.Dir); err != nil {
		return err
	}
	// The database locks the folder.
	s.db, err = pebble.Open(s.options.Dir, s.pebble)
	if err != nil {
		return err
	}
	s.segments, err = openSegments(fs, s.options.Dir, s.options.OpenFiles/2, s.options.Fatal)
	if err != nil {
		return errors.Join(err, s.db.Close())
	}
	err = errors.Join(fs.RemoveAll(s.incomingDir()), fs.MkdirAll(s.incomingDir(), 0o700), s.checkSegments())
	if err == nil {
		err = errors.Join(s.loadSalt(), s.loadErased())
	}
	if err == nil {
		err = s.migrate()
	}
	if err != nil {
		return errors.Join(err, s.db.Close(), s.segments.close())
	}
	return nil
}

// Close flushes and closes the database. Nothing may be using it.
func (s *Store) Close() error { return errors.Join(s.flush(), s.db.Close(), s.segments.close()) }

// Parallelism is how many groups may be read through at once: one for each core, as far as the memory allows.
// A pass over large records holds several copies of one, which no cache counts.
func (s *Store) Parallelism() int {
	const memoryEach = 16 * record.MaxSize
	return max(min(cores.All, int(s.options.Memory/memoryEach)), 1)
}

// ScaleCaches bounds the caches to this share of their sizes. Tables are spared, since every entry and request would load them again,
// and logs get the room that tables and models leave.
func (s *Store) ScaleCaches(share float64) {
	taken := float64(s.tables.WeightedSize()+s.models.WeightedSize()) / float64(s.options.Memory*2/3)
	s.logs.Scale(share * max(1-taken, 0.25))
	s.models.Scale(share)
	s.records.scale(share)
	s.zstd.Scale(share)
}

// get calls use with key's value, which it must not keep, and reports whether there is one.
func (s *Store) get(key []byte, use func(value []byte) error) (bool, error) {
	value, closer, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, errors.Join(use(value), closer.Close())
}

// scan visits the keys from low up to high in order, until visit fails. io.EOF ends it early without an error.
func scan(from pebble.Reader, low, high []byte, visit func(key, value []byte) error) error {
	iter, err := from.NewIter(&pebble.IterOptions{LowerBound: low, UpperBound: high})
	if err != nil {
		return err
	}
	for ok := iter.First(); ok && err == nil; ok = iter.Next() {
		var value []byte
		value, err = iter.ValueAndErr()
		if err == nil {
			err = visit(iter.Key(), value)
		}
	}
	if err == io.EOF {
		err = nil
	}
	return errors.Join(err, iter.Close())
}
