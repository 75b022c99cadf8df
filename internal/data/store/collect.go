package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/format/record"
)

// Segments are collected by mark and sweep. The database's rows say which extents are live, so nothing else has to be kept right
// across a crash.

const (
	collectPeriod   = 2 * time.Second
	firstCollection = 15 * time.Minute // after a start, unless space is short
	// A collection is due when this many bytes have been freed, and a tenth of all.
	collectBytes = 32 << 20
	// mostWaste is the share of a segment that may be dead before the rest is copied on.
	mostWaste = 0.25
)

// erasedKey holds the time of the last erasure. It sorts before every shard's rows.
var erasedKey = []byte("!erased")

// collectInBackground gives space back and erases on schedule, until ctx ends.
func (s *Store) collectInBackground(ctx context.Context) {
	ticker := time.NewTicker(collectPeriod)
	defer ticker.Stop()
	var err error
	for {
		if err != nil && ctx.Err() == nil && !errors.Is(err, ErrGone) && err != errPinned {
			slog.Error("reclaiming disk space failed, and will be tried again", "cause", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		err = s.collectIfDue(ctx)
	}
}

func (s *Store) collectIfDue(ctx context.Context) (err error) {
	if s.erasureDue() {
		// It may be failing for want of the space that a collection gives back.
		err = s.Erase(ctx)
	}
	var stored int64
	for _, f := range s.segments.all() {
		stored += f.size.Load()
	}
	// A crash may have left segments that nothing refers to. Finding them reads the whole catalog, which a node that has just
	// come back into a storm can do without.
	leftOver := !s.collected.Load() && (clock.Since(s.opened) > firstCollection || s.nearlyFull())
	if leftOver || s.freedBytes.Load() > max(collectBytes, stored/10) || s.uncountedWaste.Load() && s.transfers.Load() == 0 {
		return cmp.Or(s.collect(ctx, mostWaste), err)
	}
	return err
}

func (s *Store) erasureDue() bool {
	period := s.limits.Load().ErasePeriod
	// A clock that has jumped back must not put it off.
	return period > 0 && clock.Since(time.UnixMilli(s.erased.Load())).Abs() >= period
}

// loadErased reads the time of the last erasure. A store without one counts from now.
func (s *Store) loadErased() error {
	found, err := s.get(erasedKey, func(value []byte) error {
		at, _ := binary.Varint(value)
		s.erased.Store(at)
		return nil
	})
	if found || err != nil {
		return err
	}
	return s.noteErased(clock.Now())
}

func (s *Store) noteErased(at time.Time) error {
	s.erased.Store(at.UnixMilli())
	return s.db.Set(erasedKey, binary.AppendVarint(nil, at.UnixMilli()), pebble.NoSync)
}

var errPinned = errors.New("a backup or a copy to another node is reading the store, and keeps its deleted data until it ends")

// Erase rewrites the store's files without what has been deleted or trimmed.
func (s *Store) Erase(ctx context.Context) error {
	began := clock.Now()
	if s.transfers.Load() > 0 {
		return errPinned
	}
	for _, shard := range s.allShards() {
		names, err := shard.Tables()
		if err != nil {
			return err
		}
		// A restart forgets which tables were still to be swept.
		for _, name := range names {
			shard.noteUnswept(name)
		}
	}
	if err := s.maintain(ctx, 1, fillingQuiet); err != nil {
		return err
	}
	// These caches find out that a value is gone only when it is asked for again.
	s.records.clear()
	s.zstd.InvalidateAll()
	if err := s.collect(ctx, 0); err != nil {
		return err
	}
	defer s.compactions.keepOpen()()
	for _, kind := range storedKinds {
		// A compaction leaves alone the files that nothing above them overlaps. These deletions overlap all of one kind.
		low, high := []byte{kind}, []byte{kind, 0xff, 0xff, 0xff}
		if err := errors.Join(s.db.Delete(low, pebble.NoSync), s.db.Delete(high, pebble.NoSync)); err != nil {
			return err
		}
		if err := s.db.Compact(ctx, low, []byte{kind + 1}, false); err != nil {
			return err
		}
	}
	if err := s.removeOldManifests(); err != nil {
		return err
	}
	return s.noteErased(began)
}

// owner is a row that holds addresses: a page's, or else a group's local state.
type owner struct {
	shard uint16
	page  key
	group GroupKey
}

// addressKinds are the kinds of row that hold addresses.
var addressKinds = []byte{kindPageAddress, kindCatalog}

// eachExtent visits every address in the database.
func (s *Store) eachExtent(ctx context.Context, visit func(owner, extent)) error {
	for _, kind := range addressKinds {
		err := scan(s.db, []byte{kind}, []byte{kind + 1}, func(k, value []byte) error {
			return cmp.Or(extentsOfRow(k, value, visit), ctx.Err())
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func extentsOfRow(k, value []byte, visit func(owner, extent)) error {
	shard := binary.BigEndian.Uint16(k[1:])
	if k[0] == kindPageAddress {
		visit(owner{shard: shard, page: k}, parseExtent(value))
		return nil
	}
	table, rest := splitTableKey(k)
	if !isLocalState(rest) {
		return nil
	}
	h, err := decodeLocalState(value)
	if err != nil {
		return err
	}
	o := owner{shard: shard, group: GroupKey{parseTable(table), record.GroupID(parseSmall(rest))}}
	for _, snapshot := range h.snapshots {
		for _, c := range snapshot.chunks {
			visit(o, c.extent)
		}
	}
	return nil
}

func parseExtent(value []byte) extent {
	s := record.NewScanner(value)
	return extent{uint32(s.Uvarint()), uint32(s.Uvarint()), uint32(s.Uvarint())}
}

// collect removes the segments of which more than this share is dead, after copying the rest of them on.
func (s *Store) collect(ctx context.Context, waste float64) error {
	s.collecting.Lock()
	defer s.collecting.Unlock()
	s.segments.seal()
	s.freedBytes.Store(0)
	s.uncountedWaste.Store(false)
	s.collected.Store(true)
	victims, pinned, err := s.chooseVictims(ctx, waste)
	for batch := range slices.Chunk(victims, s.evacuatedTogether()) {
		if err == nil {
			err = s.evacuate(ctx, batch)
		}
		for i := 0; i < len(batch) && err == nil; i++ {
			var removed bool
			removed, err = s.segments.remove(batch[i])
			pinned = pinned || !removed
		}
	}
	if err == nil && pinned {
		err = errPinned
	}
	if err != nil {
		s.uncountedWaste.Store(true)
	}
	if err == nil && waste == 0 {
		err = s.flush()
	}
	return err
}

// evacuatedTogether is how many segments are copied before any is removed. The copies take space meanwhile, so they are
// a small share of the store. Each batch scans every address, so they are not fewer than that.
func (s *Store) evacuatedTogether() int {
	const most, share = 16, 16
	if s.nearlyFull() {
		return 1
	}
	return min(1+len(s.segments.all())/share, most)
}

func (s *Store) chooseVictims(ctx context.Context, waste float64) (victims []*segment, pinned bool, _ error) {
	var candidates, inUse []*segment
	sizes := map[uint32]int64{}
	for _, f := range s.segments.all() {
		// The order matters: a writer pins a segment before it is sealed.
		sealed := f.sealed.Load()
		if sealed && f.pins.Load() > 0 {
			inUse = append(inUse, f)
		} else if sealed {
			candidates = append(candidates, f)
		}
	}
	if err := s.eachExtent(ctx, func(_ owner, at extent) { sizes[at.segment] += at.stored() }); err != nil {
		return nil, false, err
	}
	wasteful := func(f *segment) bool {
		size, live := f.size.Load(), sizes[f.number]
		return live == 0 || float64(size-live) > waste*float64(size)
	}
	for _, f := range candidates {
		// Each collection and restart leaves small files, which are joined when they are many.
		small := f.size.Load() < segmentBytes/8 && len(candidates) > 64
		if wasteful(f) || small {
			victims = append(victims, f)
		}
	}
	slices.SortFunc(victims, func(a, b *segment) int { return int(sizes[a.number] - sizes[b.number]) })
	return victims, slices.ContainsFunc(inUse, wasteful), nil
}

// evacuate moves what is live in these segments, and makes the new addresses durable.
func (s *Store) evacuate(ctx context.Context, victims []*segment) error {
	doomed := func(at extent) bool {
		return slices.ContainsFunc(victims, func(f *segment) bool { return f.number == at.segment })
	}
	var owners []owner
	err := s.eachExtent(ctx, func(o owner, at extent) {
		repeated := len(owners) > 0 && o.page == nil && owners[len(owners)-1].group == o.group
		if !repeated && doomed(at) {
			o.page = slices.Clone(o.page)
			owners = append(owners, o)
		}
	})
	for i := 0; i < len(owners) && err == nil; i++ {
		err = errors.Join(ctx.Err(), s.move(owners[i], doomed))
	}
	if err != nil {
		return err
	}
	return s.flush()
}

func (s *Store) move(o owner, doomed func(extent) bool) error {
	shard, err := s.Shard(o.shard)
	if err != nil {
		return err
	}
	if o.page != nil {
		return shard.movePage(o.page, doomed)
	}
	if err := shard.moveSnapshots(o.group, doomed); err != nil {
		return fmt.Errorf("group %d of %s: %w", o.group.Group, o.group.Table, err)
	}
	return nil
}

func (s *segments) copy(to stream, at extent, held *pins) (extent, error) {
	buffer := chunkBuffers.Get().(*[]byte)
	defer chunkBuffers.Put(buffer)
	data, err := s.get(*buffer, at)
	if err != nil {
		return extent{}, err
	}
	return s.write(to, data, held)
}

func (s *Shard) movePage(k key, doomed func(extent) bool) error {
	s.sweeping.Lock()
	defer s.sweeping.Unlock()
	s.contents.RLock()
	defer s.contents.RUnlock()
	at, found, err := s.pageAddress(k)
	if err != nil || !found || !doomed(at) {
		return err
	}
	var held pins
	defer held.release()
	at, err = s.store.segments.copy(pageStream, at, &held)
	if err != nil {
		return err
	}
	var rows writes
	rows.set(k, at.append(nil))
	return s.commitLocal(rows)
}

func (s *Shard) moveSnapshots(at GroupKey, doomed func(extent) bool) error {
	_, g, unlock, err := s.lockGroup(at)
	if err != nil {
		return err
	}
	defer unlock()
	var held pins
	defer held.release()
	next := *g.localState
	next.snapshots = slices.Clone(next.snapshots)
	for i, old := range next.snapshots {
		moved := *old
		moved.chunks, next.snapshots[i] = slices.Clone(old.chunks), &moved
		for n, c := range moved.chunks {
			if !doomed(c.extent) {
				continue
			}
			moved.chunks[n].extent, err = s.store.segments.copy(chunkStream, c.extent, &held)
			if err != nil {
				return err
			}
		}
	}
	var rows writes
	if err := s.setLocalState(&rows, at, &next); err != nil {
		return err
	}
	return s.commitLocal(rows)
}
