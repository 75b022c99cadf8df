package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/time/rate"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/loops"
)

// Most stored bytes are not read for months. Damage to them must be found while the other copies are still whole, so the
// store reads all of its files after a start, and then again and again.

const (
	// scrubRate, in bytes a second, leaves a disk time for requests.
	scrubRate = 200 << 20
	// A node that has come back into a storm reads far less, unless somebody has waited for its scrub within scrubPatience.
	stormScrubRate, scrubPatience = scrubRate / 10, time.Minute
	// The rest between two scrubs makes them average scrubAverage bytes a second, within these bounds.
	scrubAverage               = 1 << 20
	minScrubRest, maxScrubRest = 10 * time.Second, 24 * time.Hour
	// A scrub takes so many addresses at a time, since an open iterator keeps deleted rows on disk.
	scrubExtents   = 4096
	scrubReadBytes = 1 << 20
)

// checkSegments refuses a store that has lost a segment, or the end of one. Later writes would take the lost bytes' addresses.
func (s *Store) checkSegments() error {
	type need struct{ end, bytes int64 }
	needs := map[uint32]need{}
	err := s.eachExtent(context.Background(), func(_ owner, at extent) {
		if n := needs[at.segment]; at.segment != 0 { // chunks of format 1 have no address yet
			needs[at.segment] = need{max(n.end, at.end()), n.bytes + at.stored()}
		}
	})
	if err != nil {
		return err
	}
	for number, n := range needs {
		var damage string
		switch f := s.segments.files[number]; {
		case f == nil:
			damage = "is missing"
		case f.size.Load() < n.end:
			damage = "has been cut short"
		case f.size.Load() < n.bytes: // release 0.3.0 used a lost file's number again
			damage = "has taken the place of a lost file"
		default:
			continue
		}
		return fmt.Errorf("%s %s; %s", s.segments.path(number), damage, rebuildAdvice)
	}
	return nil
}

// Scrubbed reports whether all that the store held at its start has been read and found whole. Run does that.
func (s *Store) Scrubbed() bool { return s.scrubbed.Load() != nil }

// ScrubSince reports whether the store was found whole by a scrub that began after a moment. If not, it starts one, unless one is under way.
func (s *Store) ScrubSince(moment time.Time) bool {
	if began := s.scrubbed.Load(); began != nil && !began.Before(moment) {
		return true
	}
	s.scrubAwaited.Store(new(clock.Now()))
	loops.Signal(s.scrubWanted)
	return false
}

func (s *Store) scrubInBackground(ctx context.Context, minRest time.Duration) {
	for ctx.Err() == nil {
		pass, began := newScrub(s), clock.Now()
		if err := pass.run(ctx); err == nil {
			s.scrubbed.Store(&began)
		} else if ctx.Err() == nil {
			slog.Error("checking the stored data failed, and will be tried again", "cause", err)
		}
		select {
		case <-time.After(min(max(time.Duration(pass.bytes/scrubAverage)*time.Second, minRest), maxScrubRest)):
		case <-s.scrubWanted:
		case <-ctx.Done():
		}
	}
}

// scrub is one pass over the store. Damage stops the node.
type scrub struct {
	*Store
	limit  *rate.Limiter
	bytes  int64 // read so far
	buffer []byte
}

func newScrub(s *Store) *scrub {
	return &scrub{Store: s, limit: rate.NewLimiter(scrubRate, scrubReadBytes)}
}

func (s *scrub) run(ctx context.Context) error {
	levels, err := s.db.SSTables()
	if err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		path := s.options.FS.PathJoin(s.options.Dir, table.BackingSSTNum.String()+tableSuffix)
		// A compaction may have read and deleted it since.
		if err := s.checkTable(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return s.segments.check(fmt.Errorf("check %s: %w", path, err))
		}
		if err := s.pace(ctx, int64(table.Size)); err != nil {
			return err
		}
	}
	for _, kind := range addressKinds {
		for from := []byte{kind}; from != nil; {
			var extents []extent
			extents, from, err = s.nextExtents(kind, from)
			if err == nil {
				err = s.checkExtents(ctx, extents)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// pace waits only while the scrub is ahead of its rate. A sleep after every read would cost a millisecond, however small the read.
func (s *scrub) pace(ctx context.Context, bytes int64) (err error) {
	s.bytes += bytes
	s.limit.SetLimit(s.scrubLimit())
	for ; bytes > 0 && err == nil; bytes -= scrubReadBytes {
		err = s.limit.WaitN(ctx, int(min(bytes, scrubReadBytes)))
	}
	return err
}

func (s *Store) scrubLimit() rate.Limit {
	if awaited := s.scrubAwaited.Load(); s.inStorm.Load() && (awaited == nil || clock.Since(*awaited) > scrubPatience) {
		return stormScrubRate
	}
	return scrubRate
}

// checkTable reads one of the database's files, past the database's cache.
func (s *scrub) checkTable(path string) error {
	file, err := s.options.FS.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, s.pebble.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

// nextExtents returns the addresses in some rows of one kind, and the key to go on from, or nil at their end.
func (s *scrub) nextExtents(kind byte, from []byte) (extents []extent, next []byte, _ error) {
	err := scan(s.db, from, []byte{kind + 1}, func(k, value []byte) error {
		if len(extents) >= scrubExtents {
			next = slices.Clone(k)
			return io.EOF
		}
		return extentsOfRow(k, value, func(_ owner, at extent) { extents = append(extents, at) })
	})
	return extents, next, err
}

// checkExtents reads at once those that lie close together.
func (s *scrub) checkExtents(ctx context.Context, extents []extent) error {
	const mostSkipped = 16 << 10
	slices.SortFunc(extents, func(a, b extent) int {
		return cmp.Or(cmp.Compare(a.segment, b.segment), cmp.Compare(a.offset, b.offset))
	})
	for len(extents) > 0 {
		first, end, count := extents[0], extents[0].end(), 1
		for _, next := range extents[1:] {
			if next.segment != first.segment || int64(next.offset) > end+mostSkipped || next.end() > int64(first.offset)+scrubReadBytes {
				break
			}
			end, count = max(end, next.end()), count+1
		}
		size := int(end - int64(first.offset))
		s.buffer = slices.Grow(s.buffer[:0], size)[:size]
		err := s.segments.read(s.buffer, first.segment, first.offset)
		for i := 0; i < count && err == nil; i++ {
			_, err = s.segments.verify(s.buffer[extents[i].offset-first.offset:], extents[i])
		}
		if errors.Is(err, ErrGone) { // a collection has checked what it copied
			err = nil
		}
		if err := cmp.Or(err, s.pace(ctx, int64(size))); err != nil {
			return err
		}
		extents = extents[count:]
	}
	return nil
}
