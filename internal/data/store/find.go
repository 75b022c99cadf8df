package store

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// Finding a record keeps no state for its group: it searches the tags of the log since the snapshot, and reads one chunk.
// A small record is remembered if that log has changed it. A large one is if it has many updates to replay, or its group is slow to read.
const (
	costlyUpdates = 8
	costlyBytes   = 64 << 10
)

// A few bytes of log can stand for megabytes. Past this many bytes of patches, a search decodes the others one at a time,
// and has the group compacted.
const mostReplayedBytes = 4 << 20

// Current is a record with its term in its group's head.
type Current struct {
	record.Record
	Hash uint64
	Size int
}

// CurrentOf returns r with its hash and size.
func CurrentOf(r record.Record) Current { return Current{Record: r, Hash: r.Hash(), Size: r.Size()} }

// finder is the memory that one search reuses.
type finder struct {
	hits    []hit
	plain   []byte
	patches []record.Body // newest first
	older   []hit         // the patches before those, likewise, if they are too large to hold
	net     record.Patches
	known   []byte // a remembered body

	// The last chunk that was read stays, since an upload's next record is often in it.
	snapshot *Snapshot
	number   int
	chunk    wire.Chunk
	buffer   []byte
}

var finders = sync.Pool{New: func() any { return new(finder) }}

// HasLargeRecords reports whether g's records are large on average, or were in the snapshot that they are read from.
func (g *Group) HasLargeRecords() bool {
	bytes := g.RawBytes
	if snapshot := g.Snapshot(g.Version); snapshot != nil {
		bytes = max(bytes, snapshot.RawBytes)
	}
	return bytes/max(g.Records, 1) >= costlyBytes
}

// Find returns g's record with key's id, if it lies at key or has been put since g's snapshot. Otherwise it returns no record.
// The arena, which may be nil, holds its body.
func (s *Shard) Find(t *Table, g *Group, key record.Key, arena *record.Arena) (record.Record, error) {
	if g.Records == 0 {
		return record.Record{}, nil
	}
	version := g.Version
	f := finders.Get().(*finder)
	defer f.release()
	snapshot, from := g.Snapshot(version), g.Start
	if snapshot != nil {
		from = snapshot.Version
	}
	id := key.ID()
	at := recordKey{logKey{t.identity, g.ID}, id}
	known, buffer := s.store.records.getSmall(f.known, at, key, from, version)
	from, f.known = max(from, known.version), buffer
	recall := func() {
		if known.Exists() {
			return
		}
		if cached, ok := s.store.records.large.GetIfPresent(at); ok && from <= cached.version && cached.version <= version {
			known, from = cached, cached.version
		}
	}
	// A zstd chunk takes hundreds of microseconds to open, and a long log tens to search.
	costly := g.HasLargeRecords() || snapshot != nil && (!snapshot.Coded || g.LogBytes-snapshot.LogBytes >= costlyBytes)
	if costly {
		recall()
	}
	if err := f.search(s, t, g, from, version, id); err != nil {
		return record.Record{}, err
	}
	if !costly && len(f.hits) >= costlyUpdates {
		costly = true
		recall()
		f.hits = slices.DeleteFunc(f.hits, func(h hit) bool { return h.version <= from })
	}
	found, replaced, err := f.replay(s, t, id)
	switch {
	case err != nil || replaced:
	case known.Exists():
		found = known.Record
	case snapshot != nil:
		found, err = f.inSnapshot(s, t, snapshot, key)
	default:
		found, err = s.findInParent(t, g, key)
	}
	if err != nil || !found.Exists() {
		return record.Record{}, err
	}
	patches := &f.net
	if len(f.older) > 0 {
		s.compactSoon(GroupKey{t.Name, g.ID})
	}
	for _, h := range slices.Backward(f.older) {
		plain, err := s.appendUpdate(nil, t, h.block, h.nth)
		if err != nil {
			return record.Record{}, err
		}
		update := record.NewScanner(plain)
		_, _, patch := update.Update()
		patches.Add(patch)
	}
	for _, patch := range slices.Backward(f.patches) {
		patches.Add(patch)
	}
	if costly && !fitsBlock(found) {
		arena = nil // the cache would keep all of it
	}
	found.Body = patches.Apply(found.Body, arena)
	// Without patches it may be in f's memory. With them it is in memory of its old size, which no caller counts.
	if len(f.patches) == 0 || cap(found.Body)-len(found.Body) >= costlyBytes {
		found.Body = arena.Clone(found.Body)
	}
	switch {
	case fitsBlock(found):
		if costly || len(f.hits) > 0 {
			s.store.records.setSmall(at, found, version)
		}
	case costly:
		if arena != nil { // its patches have made it large
			found.Body = slices.Clone(found.Body)
		}
		s.store.records.large.Set(at, recordAt{found, version})
	}
	return found, nil
}

func (f *finder) release() {
	if cap(f.plain) <= 1<<20 { // and so older is empty
		clear(f.hits[:cap(f.hits)])
		clear(f.patches)
		f.net.Reset()
		f.hits, f.plain, f.patches = f.hits[:0], f.plain[:0], f.patches[:0]
		finders.Put(f)
	}
}

// search lists the updates after one version, up to another, that may be of this record.
func (f *finder) search(s *Shard, t *Table, g *Group, from, to record.Version, id string) error {
	log, err := s.Log(t, g, from, to, math.MaxUint64)
	if err == nil {
		wanted := tagOf(id)
		f.hits = log.spans[1].search(log.spans[0].search(f.hits, wanted), wanted)
	}
	return err
}

// Changed reports whether the record may have changed in g since a version. It is seldom wrong, and only by saying so.
func (s *Shard) Changed(t *Table, g *Group, since record.Version, id string) bool {
	if since >= g.Version {
		return since > g.Version
	}
	f := finders.Get().(*finder)
	defer f.release()
	return f.search(s, t, g, since, g.Version, id) != nil || len(f.hits) > 0
}

// replay gathers the record's patches, back to the put or the delete before them if there is one.
func (f *finder) replay(s *Shard, t *Table, id string) (found record.Record, replaced bool, err error) {
	for _, h := range slices.Backward(f.hits) {
		start := len(f.plain)
		f.plain, err = s.appendUpdate(f.plain, t, h.block, h.nth)
		if err != nil {
			return found, false, fmt.Errorf("version %d of a group of %s: %w", h.version, t.Name, err)
		}
		update := record.NewScanner(f.plain[start:])
		switch op, name, body := update.Update(); {
		case op == record.Put && record.Key(name).ID() == id:
			return record.Record{Key: record.Key(name), Body: body}, true, nil
		case op == record.Put || string(name) != id:
			f.plain = f.plain[:start]
		case op == record.Delete:
			return found, true, nil
		case start > mostReplayedBytes:
			f.plain, f.older = f.plain[:start], append(f.older, h)
		default:
			f.patches = append(f.patches, body)
		}
	}
	return found, false, nil
}

// appendUpdate appends the plain encoding of one of a block's updates.
func (s *Shard) appendUpdate(dst []byte, t *Table, ref blockRef, nth int) ([]byte, error) {
	stored, err := s.load(t, ref)
	if err != nil {
		return dst, err
	}
	block := parseBlock(stored)
	if block.Codec != wire.CodecModel {
		err = t.readUncoded(block, func(updates []record.Update) error {
			dst = updates[nth].Append(dst)
			return nil
		})
		return dst, err
	}
	updates := block.Updates()
	code, _ := updates.Next()
	for range nth {
		code, _ = updates.Next()
	}
	model, err := s.Model(t, updates.Model)
	if err != nil {
		return dst, err
	}
	return model.DecodeUpdates(dst, code, wire.MaxBlockSize)
}

// findInParent serves a group that a split or a merge has just made, so that writes need not wait for its first compaction.
func (s *Shard) findInParent(t *Table, g *Group, key record.Key) (record.Record, error) {
	for _, id := range g.Parents {
		if parent := t.Group(id); parent != nil && parent.Range.Contains(key) {
			found, err := s.Find(t, parent, key, nil)
			if !g.Range.Contains(found.Key) {
				found = record.Record{}
			}
			return found, err
		}
	}
	return record.Record{}, ErrGone
}

func (f *finder) readChunk(s *Shard, snapshot *Snapshot, n int) (wire.Chunk, error) {
	if f.snapshot == snapshot && f.number == n {
		return f.chunk, nil
	}
	size := int(snapshot.chunks[n].stored())
	if size > pieceBytes {
		return s.chunk(nil, snapshot, n)
	}
	f.snapshot, f.buffer = nil, slices.Grow(f.buffer, size)
	chunk, err := s.chunk(f.buffer, snapshot, n)
	if err == nil {
		f.snapshot, f.number, f.chunk = snapshot, n, chunk
	}
	return chunk, err
}

func (f *finder) inSnapshot(s *Shard, t *Table, snapshot *Snapshot, key record.Key) (found record.Record, _ error) {
	n := snapshot.chunkAt(key)
	if n < 0 {
		return found, nil
	}
	chunk, err := f.readChunk(s, snapshot, n)
	if err != nil {
		return found, err
	}
	if !chunk.Coded() {
		records, err := chunk.Decode(nil)
		if i, exists := slices.BinarySearchFunc(records, key, func(r record.Record, key record.Key) int { return cmp.Compare(r.Key, key) }); exists {
			found = records[i]
		}
		return found, err
	}
	records := chunk.Records(nil)
	if !records.Seek(key) {
		return found, records.Err()
	}
	model, err := s.Model(t, records.Model)
	if err != nil {
		return found, err
	}
	start := len(f.plain)
	f.plain, err = model.DecodeBody(f.plain, records.Code, key, record.MaxSize)
	return record.Record{Key: key, Body: f.plain[start:]}, err
}
