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
}

func newSlot(e *pb.Entry) *slot {
	return &slot{term: e.GetTerm(), entry: e, at: wal.Location{Segment: unwritten}, size: uint32(len(e.GetData())), kind: e.GetType()}
}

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
	// before is the fingerprint at the entry before the first.
	before uint32
}

func (l *entryLog) next() uint64 { return l.first + uint64(len(l.slots)) }

func (l *entryLog) slot(index uint64) *slot { return l.slots[index-l.first] }

// fingerprint tells logs apart that have the same term at index. It is the checksum of the last proposal up to there, since
// Raft's own entries can be alike in two histories. It is zero if that is not written yet, or was gone before this run.
func (l *entryLog) fingerprint(index uint64) uint32 {
	if index >= l.next() {
		return 0
	}
	for _, s := range slices.Backward(l.slots[:index+1-l.first]) {
		if s.kind == pb.EntryNormal && s.size > 0 {
			return s.sum
		}
	}
	return l.before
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
	l.before = l.fingerprint(index)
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
