package store

import (
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/grouplog/grouplog/internal/format/record"
)

// A node loads hundreds of thousands of groups in the first storm after a start, and the collector follows them all for as long as
// they stay. So their rows are decoded directly, and a table's groups share a few arrays.

// readTable loads a table from the database.
func (s *Shard) readTable(at tableKey) (*Table, error) {
	editor := editTable(emptyTable(at))
	editor.room = new(catalogRoom)
	catalog, heads := s.key(kindCatalog).table(at.name), s.key(kindHeads).table(at.name)
	var buckets writes // they can be absorbed only after the catalog, but tell its size
	err := scan(s.store.db, heads, heads.end(), func(k, value []byte) error {
		buckets.set(k, value)
		for r := record.NewScanner(value); r.More() && len(value) != forgottenBucketSize; editor.room.left++ {
			readHead(&r)
			r.Uvarint()
		}
		return nil
	})
	if err == nil {
		err = scan(s.store.db, catalog, catalog.end(), func(k, value []byte) error { return editor.absorb(kindCatalog, k[len(catalog):], value) })
	}
	if err == nil {
		err = buckets.each(func(k, value []byte) error { return editor.absorb(kindHeads, k[len(heads):], value) })
	}
	return editor.finish(), err
}

// catalogRoom is the unused ends of those arrays. Without one, each part has memory of its own.
type catalogRoom struct {
	left     int // groups, with the one that is being read
	groups   []Group
	lineages []Lineage
	ids      []record.GroupID
	bounds   strings.Builder
	states   []singleState
	chunks   []chunkEntry
	keys     []byte
}

// singleState has room for the one snapshot that nearly every group has.
type singleState struct {
	localState
	list  [1]*Snapshot
	first Snapshot
}

// An array stays whole while any part of it is in use. So it serves only so many groups, and none with a long part.
const groupsPerArray, longestSharedPart = 16, 64

func (r *catalogRoom) arraySize(part int) int {
	if part > longestSharedPart {
		return part
	}
	return part * min(max(r.left, 1), groupsPerArray)
}

func take[T any](r *catalogRoom, free *[]T, n int) []T {
	if len(*free) < n {
		*free = slices.Grow([]T(nil), r.arraySize(n))
		*free = (*free)[:cap(*free)]
	}
	taken := (*free)[:n:n]
	*free = (*free)[n:]
	return taken
}

func (r *catalogRoom) group() *Group {
	if r == nil {
		return new(Group)
	}
	r.left-- // the table's first group comes with it
	return &take(r, &r.groups, 1)[0]
}

func (r *catalogRoom) bound(b []byte) record.Key {
	if len(b) == 0 {
		return ""
	}
	if r.bounds.Cap()-r.bounds.Len() < len(b) {
		r.bounds.Reset()
		r.bounds.Grow(2 * r.arraySize(len(b)))
	}
	r.bounds.Write(b)
	return record.Key(r.bounds.String()[r.bounds.Len()-len(b):])
}

func (r *catalogRoom) groupIDs(packed []byte) []record.GroupID {
	count := 0
	for s := record.NewScanner(packed); s.More(); count++ {
		s.Uvarint()
	}
	if count == 0 {
		return nil
	}
	var ids []record.GroupID
	if count == 1 { // most groups have one parent
		ids = take(r, &r.ids, 1)
	} else {
		ids = make([]record.GroupID, count)
	}
	s := record.NewScanner(packed)
	for i := range ids {
		ids[i] = record.GroupID(s.Uvarint())
	}
	return ids
}

// message holds the last value of each field of a protocol buffer, by number.
type message [14]struct {
	number uint64
	bytes  []byte
}

// read takes the fields that the store writes, and skips others. each, unless it is nil, gets every value of one repeated field.
func (m *message) read(encoded []byte, repeated protowire.Number, each func([]byte) error) error {
	s := record.NewScanner(encoded)
	for s.More() {
		number, kind := protowire.DecodeTag(s.Uvarint())
		field := &m[0]
		if number > 0 && int(number) < len(m) {
			field = &m[number]
		}
		switch kind {
		case protowire.VarintType:
			field.number, field.bytes = s.Uvarint(), encoded // which says that it is set
		case protowire.Fixed64Type:
			field.number = s.Uint64()
		case protowire.Fixed32Type:
			s.Take(4)
		case protowire.BytesType:
			field.bytes = s.Bytes()
			if number == repeated {
				if err := each(field.bytes); err != nil {
					return err
				}
			}
		default:
			s.Fail()
		}
	}
	return s.Err()
}

// The fields of GroupInfo, Range, LocalState and LocalState.Snapshot.
const (
	infoRange, infoStart, infoParents, infoChildren, infoCreated = 1, 2, 3, 4, 5
	rangeLow, rangeHigh                                          = 1, 2
	stateSnapshots, stateTrimmed, stateSwept, stateRedacted      = 1, 2, 3, 4

	snapshotVersion, snapshotSum, snapshotRawBytes, snapshotFirstKeys, snapshotSizes = 1, 2, 3, 4, 5
	snapshotReplaced, snapshotLogBytes, snapshotLastKey, snapshotModel               = 6, 7, 8, 9
	snapshotDigest, snapshotSegments, snapshotOffsets, snapshotShardLogBytes         = 10, 11, 12, 13

	noField = -2
)

func (r *catalogRoom) decodeLineage(value []byte) (*Lineage, error) {
	if r == nil {
		r = new(catalogRoom)
	}
	var info, keys message
	if err := info.read(value, noField, nil); err != nil {
		return nil, err
	}
	err := keys.read(info[infoRange].bytes, noField, nil)
	l := &take(r, &r.lineages, 1)[0]
	l.Range, l.Start = record.Range{Low: r.bound(keys[rangeLow].bytes), High: r.bound(keys[rangeHigh].bytes)}, record.Version(info[infoStart].number)
	l.Parents, l.Children = r.groupIDs(info[infoParents].bytes), r.groupIDs(info[infoChildren].bytes)
	if created := int64(info[infoCreated].number); created != 0 {
		l.Created = time.UnixMilli(created)
	}
	return l, err
}

func decodeLocalState(value []byte) (*localState, error) {
	return new(catalogRoom).decodeLocalState(value)
}

func (r *catalogRoom) decodeLocalState(value []byte) (*localState, error) {
	if r == nil {
		r = new(catalogRoom)
	}
	all := &take(r, &r.states, 1)[0]
	all.snapshots = all.list[:0]
	var state message
	err := state.read(value, stateSnapshots, func(encoded []byte) error {
		s := &all.first
		if len(all.snapshots) > 0 {
			s = new(Snapshot)
		}
		all.snapshots = append(all.snapshots, s)
		return r.decodeSnapshot(s, encoded)
	})
	all.trimmed, all.swept = record.Version(state[stateTrimmed].number), record.Version(state[stateSwept].number)
	all.redacted = record.Version(state[stateRedacted].number)
	return &all.localState, err
}

func (r *catalogRoom) decodeSnapshot(s *Snapshot, encoded []byte) error {
	var m message
	var few [8][]byte
	firstKeys, keyBytes := few[:0], 0
	err := m.read(encoded, snapshotFirstKeys, func(first []byte) error {
		firstKeys, keyBytes = append(firstKeys, first), keyBytes+len(first)
		return nil
	})
	if err != nil {
		return err
	}
	s.Version, s.Sum, s.RawBytes = record.Version(m[snapshotVersion].number), m[snapshotSum].number, m[snapshotRawBytes].number
	s.LogBytes, s.shardLogBytes, s.replaced = m[snapshotLogBytes].number, m[snapshotShardLogBytes].number, int64(m[snapshotReplaced].number)
	s.Coded, s.Model, s.digest = m[snapshotModel].bytes != nil, uint32(m[snapshotModel].number), m[snapshotDigest].number
	last := m[snapshotLastKey].bytes
	s.keys, s.chunks = take(r, &r.keys, keyBytes+len(last))[:0], take(r, &r.chunks, len(firstKeys))[:0]
	sizes, segments, offsets := record.NewScanner(m[snapshotSizes].bytes), record.NewScanner(m[snapshotSegments].bytes), record.NewScanner(m[snapshotOffsets].bytes)
	for _, first := range firstKeys {
		at := extent{size: uint32(sizes.Uvarint())}
		if segments.More() && offsets.More() { // format 1 has none
			at.segment, at.offset = uint32(segments.Uvarint()), uint32(offsets.Uvarint())
		}
		s.addChunk(at, first, last)
	}
	if sizes.More() {
		return record.ErrMalformed
	}
	return sizes.Err()
}
