package store

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
)

var lockSeed = maphash.MakeSeed()

// lockGroup excludes other compactions and trims of a group, and returns it as it is now.
func (s *Shard) lockGroup(at GroupKey) (t *Table, g *Group, unlock func(), err error) {
	mu := &s.store.groupLocks[maphash.Comparable(lockSeed, at)%uint64(len(s.store.groupLocks))]
	mu.Lock()
	s.contents.RLock()
	unlock = func() {
		s.contents.RUnlock()
		mu.Unlock()
	}
	t, _, err = s.Table(at.Table)
	if err == nil {
		g = t.Group(at.Group)
		if g != nil {
			return t, g, unlock, nil
		}
		err = ErrGone
	}
	unlock()
	return nil, nil, nil, err
}

// Compact returns a snapshot of g at a version, and builds it unless it is stored. If slack is not zero, one that is older by at most
// that many bytes of log will do. Callers that ask at once share one build. Its memory is one chunk and the log since the last compaction,
// which for a new group includes its parents'.
func (s *Shard) Compact(t *Table, g *Group, version record.Version, slack uint64) (*Snapshot, error) {
	return s.compact(t, g, version, func(old *Snapshot, _ *Table) bool {
		return old.Version == version || slack > 0 && g.LogBytes-old.LogBytes <= slack
	})
}

// Recode is Compact for a snapshot that must have the table's newest model.
func (s *Shard) Recode(t *Table, g *Group, version record.Version) (*Snapshot, error) {
	return s.compact(t, g, version, func(old *Snapshot, latest *Table) bool {
		return old.Version == version && (old.Coded && old.Model == latest.NewestModel() || !s.Upgraded())
	})
}

func (s *Shard) compact(t *Table, g *Group, version record.Version, willDo func(old *Snapshot, latest *Table) bool) (*Snapshot, error) {
	at := GroupKey{t.Name, g.ID}
	latest, now, unlock, err := s.lockGroup(at)
	if err != nil {
		return nil, err
	}
	defer unlock()

	switch old := now.Snapshot(version); {
	case version > min(g.Version, now.Version) || version < g.Start || old == nil && len(now.snapshots) > 0:
		return nil, ErrGone
	case old != nil && willDo(old, latest):
		return old, nil
	}
	if !s.store.hasRoom(now, useReserve) {
		return nil, ErrNoRoom
	}
	var held pins
	defer held.release()
	small := version == g.Version && g.RawBytes < mostDecodedBytes
	built, err := s.build(latest, now, version, small, &held)
	if err != nil {
		return nil, err
	}
	if version == g.Version && built.digest != g.Digest {
		err := fmt.Errorf("group %d of %s does not match its digest at version %d", g.ID, t.Name, version)
		s.store.options.Fatal(err)
		return nil, err
	}
	after, err := s.Log(t, g, version, g.Version, math.MaxUint64)
	if err != nil {
		return nil, err
	}
	built.LogBytes, built.shardLogBytes = g.LogBytes-after.Size(), s.Counters().LogBytes
	s.Metrics().PreparedBytes.Add(float64(built.Size))

	next := *now.localState
	next.snapshots = append(slices.Clone(next.snapshots), built)
	slices.SortStableFunc(next.snapshots, func(a, b *Snapshot) int { return cmp.Compare(a.Version, b.Version) })
	if built != next.snapshots[len(next.snapshots)-1] {
		s.noteServed(at, built) // it is for a tablet that resumes, and is out of date already
	}
	_, err = s.settle(at, now, next, math.MaxUint64)
	return built, err
}

// build writes a snapshot's chunks. Records that have not changed, and whose model has not, are copied as they are.
// They are not even decoded if the group is known to be too small for their sizes to end a chunk.
func (s *Shard) build(t *Table, g *Group, version record.Version, small bool, held *pins) (*Snapshot, error) {
	records, err := s.recordsAt(t, g, version)
	if err != nil {
		return nil, err
	}
	built, sum := &Snapshot{Version: version, Coded: s.Upgraded(), Model: t.NewestModel(), builtHere: true}, xxhash.New()
	chunks := chunker{coded: built.Coded, id: built.Model, emit: func(chunk []byte, first, last record.Key) error {
		_, _ = sum.Write(chunk) // it cannot fail
		at, err := s.store.segments.write(chunkStream, chunk, held)
		built.addChunk(at, []byte(first), []byte(last))
		return err
	}}
	chunks.model, err = s.Model(t, built.Model)
	if err != nil {
		return nil, err
	}
	var head Head
	var superseded func(record.Record)
	copying := small && built.Coded && records.from != nil && records.from.Coded && records.from.Model == built.Model
	if copying {
		head = Head{Digest: records.from.digest, RawBytes: records.from.RawBytes}
		superseded = func(old record.Record) { head.Remove(CurrentOf(old)) }
	}
	records.leavePutsCoded()
	var body, code []byte
	err = records.each(g.Range, func(stored storedRecord) (err error) {
		switch {
		case stored.logged && built.Coded && stored.id == built.Model:
			body, code, err = stored.model.TranscodePut(body[:0], code[:0], stored.code, wire.MaxBlockSize)
			if err != nil {
				return err
			}
			head.Add(CurrentOf(record.Record{Key: stored.key, Body: body}))
			stored.body, stored.code, stored.logged = body, code, false
		case !copying || stored.model == nil || stored.logged:
			r, err := stored.decode()
			if err != nil {
				return err
			}
			head.Add(CurrentOf(r))
			stored.body = r.Body
		}
		return chunks.add(stored)
	}, superseded)
	if err == nil {
		err = chunks.end()
	}
	built.Sum, built.digest, built.RawBytes = sum.Sum64(), head.Digest, head.RawBytes
	return built, err
}
