package replica

import (
	"math"
	"slices"
	"sort"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/grouplog/grouplog/internal/replication/replica/wal"
)

// unwritten is the segment of an entry that is not yet in the write-ahead log.
const unwritten = math.MaxUint64

// slot is one entry: in memory while it is fresh, and afterwards only by its place on disk.
type slot struct {
	term  uint64
	entry *pb.Entry
	at    wal.Location
	size  uint32
	sum   uint32
	kind  pb.EntryType
	run   uint32
}

func newSlot(e *pb.Entry) *slot {
	_, runID := splitEntry(e.GetType(), e.GetData())
	return &slot{term: e.GetTerm(), entry: e, at: wal.Location{Segment: unwritten}, size: uint32(len(e.GetData())), kind: e.GetType(), run: runID}
}

func (s *slot) isProposal() bool { return !changesMembers(s.kind) && s.size > 0 }

// load returns the entry, reading it from disk if need be.
func (s *slot) load(log *wal.Log, index uint64) (*pb.Entry, error) {
	if s.entry != nil {
		return s.entry, nil
	}
	data := make([]byte, s.size)
	if err := log.ReadAt(data, s.at, s.sum); err != nil {
		return nil, err
	}
	return newEntry(s.term, index, s.kind, data), nil
}

// newEntry allocates an entry together with the values that its fields point to.
func newEntry(term, index uint64, kind pb.EntryType, data []byte) *pb.Entry {
	e := &struct {
		pb.Entry
		term, index uint64
		kind        pb.EntryType
	}{term: term, index: index, kind: kind}
	e.Term, e.Index, e.Type, e.Data = &e.term, &e.index, &e.kind, data
	return &e.Entry
}

// entryLog is one replica's entries, including those still on their way to disk. Their segments never
// decrease with their indexes.
type entryLog struct {
	first   uint64 // the index of slots[0]
	slots   []*slot
	evicted int   // slots before this one hold no entry in memory
	cached  int64 // bytes of the entries in memory
	past    lineage
}

func (l *entryLog) next() uint64 { return l.first + uint64(len(l.slots)) }

func (l *entryLog) slot(index uint64) *slot { return l.slots[index-l.first] }

// fingerprint describes the log up to index, which may be before its first entry.
func (l *entryLog) fingerprint(index uint64) fingerprint {
	if index >= l.next() {
		return fingerprint{}
	}
	for ; index >= l.first && index > 0; index-- {
		if s := l.slot(index); s.isProposal() {
			return fingerprint{s.run, s.sum}
		}
	}
	return l.past.fingerprint(index)
}

// lineageThrough describes the entries up to index, which is no earlier than the one before the first.
func (l *entryLog) lineageThrough(index uint64) lineage {
	if index >= l.next() {
		return nil
	}
	return l.past.extended(l.first, l.slots[:index+1-l.first])
}

// inheritRuns gives each entry from index on the run of the one before it, unless it starts its own.
func (l *entryLog) inheritRuns(index uint64) {
	id := l.fingerprint(index - 1).run
	for _, s := range l.slots[index-l.first:] {
		if s.kind == entryStartsRun {
			id = s.run
		}
		s.run = id
	}
}

// put replaces everything from index on with slots. If that leaves a gap, the older entries go too.
func (l *entryLog) put(index uint64, slots []*slot) {
	if index < l.first || index > l.next() {
		*l = entryLog{first: index}
	}
	keep := int(index - l.first)
	l.uncache(l.slots[keep:])
	clear(l.slots[keep:])
	l.slots = append(l.slots[:keep], slots...)
	l.evicted = min(l.evicted, keep)
	l.inheritRuns(index)
	for _, s := range slots {
		if s.entry != nil {
			l.cached += int64(s.size)
		}
	}
}

func (l *entryLog) uncache(slots []*slot) {
	for _, s := range slots {
		if s.entry != nil {
			l.cached -= int64(s.size)
			s.entry = nil
		}
	}
}

// dropThrough forgets the entries up to index.
func (l *entryLog) dropThrough(index uint64) {
	if index < l.first {
		return
	}
	n := int(min(index+1, l.next()) - l.first)
	l.uncache(l.slots[:n])
	l.past = l.lineageThrough(index)
	l.first, l.slots, l.evicted = index+1, slices.Clone(l.slots[n:]), max(l.evicted-n, 0)
}

// evictThrough frees the memory of the written entries up to index.
func (l *entryLog) evictThrough(index uint64) {
	from := l.evicted
	for l.evicted < len(l.slots) && l.first+uint64(l.evicted) <= index && l.slots[l.evicted].at.Segment != unwritten {
		l.evicted++
	}
	l.uncache(l.slots[from:l.evicted])
}

// firstIn returns the index of the first entry in the given segment or a later one.
func (l *entryLog) firstIn(segment uint64) uint64 {
	return l.first + uint64(sort.Search(len(l.slots), func(i int) bool { return l.slots[i].at.Segment >= segment }))
}

// span returns copies of the slots from lo up to hi, cut to maxSize but never to none.
func (l *entryLog) span(lo, hi, maxSize uint64) []slot {
	const overhead = 32 // at least what Raft counts for an entry's fields
	var slots []slot
	var size uint64
	for _, s := range l.slots[lo-l.first : hi-l.first] {
		size += uint64(s.size) + overhead
		if size > maxSize && len(slots) > 0 {
			break
		}
		slots = append(slots, *s)
	}
	return slots
}
