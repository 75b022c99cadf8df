package store

import (
	"fmt"
	"log/slog"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

func (s *Store) pebbleOptions() *pebble.Options {
	o := &pebble.Options{
		FS:                          &failStop{s.options.FS, s.options.Fatal, func() error { return s.segments.sync() }},
		FormatMajorVersion:          pebble.FormatValueSeparation,
		DisableWAL:                  true,
		CacheSize:                   s.options.Memory / 5, // the memtables count against it
		MemTableSize:                uint64(min(max(s.options.Memory/24, 1<<20), 64<<20)),
		MemTableStopWritesThreshold: 3,
		L0StopWritesThreshold:       200,
		LBaseMaxBytes:               256 << 20,
		MaxOpenFiles:                s.options.OpenFiles / 2,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
		Logger:                      pebbleLogger{s.options.Fatal},
		EventListener: &pebble.EventListener{
			BackgroundError: s.options.Fatal,
			FlushEnd:        func(pebble.FlushInfo) { s.flushes.Add(1) },
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				s.options.Fatal(fmt.Errorf("read %s: %w", info.Path, info.Details))
			},
		},
	}
	// A flush has places from all over the key space, so each compaction out of level 0 rewrites all of the level below.
	// So it waits for eight flushes, and not two. journal/cold-caches.md has the figures.
	o.L0CompactionThreshold = 16
	o.Experimental.CompactionScheduler = &s.compactions
	o.TargetFileSizes[0] = 8 << 20
	o.Levels[0].BlockSize = 8 << 10
	o.Levels[0].IndexBlockSize = 32 << 10
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	o.Levels[len(o.Levels)-1].FilterPolicy = pebble.NoFilterPolicy // gets never read the last level's
	// Rows, most of them places, are compressed once they have reached the last level.
	settled := *block.NoCompression
	settled.Name, settled.DataBlocks = "Rows", block.FastestCompression.DataBlocks
	compression := pebble.DBCompressionNone
	compression.Levels[len(compression.Levels)-1] = &settled
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return compression })
	o.Experimental.EnableColumnarBlocks = func() bool { return true }
	// Only blocks that are mostly deletions trigger a compaction. With a threshold by count, a storm's few deletions would rewrite every row of places.
	o.Experimental.NumDeletionsThreshold = math.MaxInt32
	o.Experimental.ReadSamplingMultiplier = -1
	// Without a write-ahead log, an ingestion that waits in the memtable queue is not yet durable.
	o.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// A manifest has the first and last key of every file since it began, and keys hold ids. With this, Pebble begins a new one
	// whenever as many files have come and gone as there are, so at least once in each erasure.
	o.MaxManifestFileSize = 1
	o.EnsureDefaults()
	return o
}

type pebbleLogger struct{ fatal func(error) }

func (pebbleLogger) Infof(string, ...any)                {}
func (pebbleLogger) Errorf(format string, args ...any)   { slog.Error(fmt.Sprintf(format, args...)) }
func (l pebbleLogger) Fatalf(format string, args ...any) { l.fatal(fmt.Errorf(format, args...)) }
