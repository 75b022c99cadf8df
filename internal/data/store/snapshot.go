package store

import (
	"slices"
	"sort"
	"sync"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// Snapshot is a group at one version, stored as chunks. Its bytes depend on nothing but the group's records and the model.
type Snapshot struct {
	Version  record.Version
	Sum      uint64 // XXH64 of its bytes
	Size     uint64
	RawBytes uint64
	LogBytes uint64 // the group's, up to Version
	// Coded says that its records are coded one by one with Model, and that digest is set. Otherwise its chunks are zstd frames.
	Coded  bool
	Model  uint32
	digest uint64

	// A node holds hundreds of thousands of snapshots, so these are flat, and give the collector nothing to follow.
	chunks        []chunkEntry
	keys          []byte // each chunk's first key, and then the last chunk's last
	replaced      int64  // Unix ms
	shardLogBytes uint64 // when it was built
	builtHere     bool   // by this process, which so knows when it was sent. It is not stored
}

type chunkEntry struct {
	extent
	keyFrom, keyTo uint32
}

func (s *Snapshot) addChunk(at extent, first, last []byte) {
	from := s.lastKeyAt()
	s.Size += uint64(at.size)
	s.keys = append(append(s.keys[:from], first...), last...)
	s.chunks = append(s.chunks, chunkEntry{at, from, from + uint32(len(first))})
}

func (s *Snapshot) firstKey(n int) []byte { return s.keys[s.chunks[n].keyFrom:s.chunks[n].keyTo] }

func (s *Snapshot) lastKeyAt() uint32 {
	if len(s.chunks) == 0 {
		return 0
	}
	return s.chunks[len(s.chunks)-1].keyTo
}

// emptySnapshot is what a table's first group starts from.
var emptySnapshot = &Snapshot{Sum: xxhash.Sum64(nil), Coded: true}

// Ends returns the snapshot's first and last keys, or none if it is empty.
func (s *Snapshot) Ends() (first, last record.Key) {
	if len(s.chunks) == 0 {
		return "", ""
	}
	return record.Key(s.firstKey(0)), record.Key(s.keys[s.lastKeyAt():])
}

// chunkAt returns the number of the chunk where key would be, or -1 if it is before them all.
func (s *Snapshot) chunkAt(key record.Key) int {
	return sort.Search(len(s.chunks), func(i int) bool { return string(s.firstKey(i)) > string(key) }) - 1
}

// localState is what this replica keeps of a group. It never changes.
type localState struct {
	snapshots []*Snapshot // oldest first
	trimmed   record.Version
	swept     record.Version
	redacted  record.Version // see redact.go
}

var noLocalState = &localState{}

// Trimmed returns the version up to which the log is no longer offered to tablets.
func (h *localState) Trimmed() record.Version { return max(h.trimmed, h.redacted) }

func (h *localState) encode() ([]byte, error) {
	stored := &pb.LocalState{Trimmed: uint64(h.trimmed), Swept: uint64(h.swept), Redacted: uint64(h.redacted)}
	for _, s := range h.snapshots {
		p := &pb.LocalState_Snapshot{
			Version: uint64(s.Version), Sum: s.Sum, RawBytes: s.RawBytes, LogBytes: s.LogBytes, LastKey: s.keys[s.lastKeyAt():], ReplacedMs: s.replaced,
			ShardLogBytes: s.shardLogBytes,
		}
		for n, entry := range s.chunks {
			p.FirstKeys, p.Sizes = append(p.FirstKeys, s.firstKey(n)), append(p.Sizes, uint64(entry.size))
			p.Segments, p.Offsets = append(p.Segments, entry.segment), append(p.Offsets, entry.offset)
		}
		if s.Coded {
			p.Model, p.Digest = &s.Model, s.digest
		}
		stored.Snapshots = append(stored.Snapshots, p)
	}
	return proto.Marshal(stored)
}

func (s *Shard) setLocalState(rows *writes, at GroupKey, h *localState) error {
	value, err := h.encode()
	rows.set(append(s.groupKey(kindCatalog, at.Table, at.Group), catalogLocalState), value)
	return err
}

// SnapshotWithSum returns a stored snapshot by its version and its bytes, or nil.
func (h *localState) SnapshotWithSum(version record.Version, sum uint64) *Snapshot {
	for _, s := range h.snapshots {
		if s.Version == version && s.Sum == sum {
			return s
		}
	}
	return nil
}

func (h *localState) newest(atMost record.Version) *Snapshot {
	for _, s := range slices.Backward(h.snapshots) {
		if s.Version <= atMost {
			return s
		}
	}
	return nil
}

// Snapshot returns the newest stored snapshot at or before a version, or nil.
func (g *Group) Snapshot(atMost record.Version) *Snapshot {
	if s := g.newest(atMost); s != nil || len(g.Parents) > 0 || g.swept > 0 {
		return s
	}
	return emptySnapshot
}

// SnapshotSize estimates the bytes of a snapshot at the head, from how well the last one compressed. Without one it is a guess.
func (g *Group) SnapshotSize() (size uint64, guessed bool) {
	if s := g.newest(g.Version); s != nil && s.RawBytes > 0 {
		return uint64(float64(g.RawBytes) * float64(s.Size) / float64(s.RawBytes)), false
	}
	return g.RawBytes / 3, g.RawBytes > 0
}

// Few chunks are larger, and those get memory of their own.
var chunkBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, 64<<10)) }}

// chunk reads one chunk, into buffer if it fits.
func (s *Shard) chunk(buffer []byte, snapshot *Snapshot, n int) (wire.Chunk, error) {
	stored, err := s.store.segments.get(buffer, snapshot.chunks[n].extent)
	if err != nil {
		return nil, err
	}
	framed := record.NewScanner(stored)
	return framed.Bytes(), framed.Err()
}
