package store

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// Entry is a Raft entry in the making: the rows that a leader's decisions write. It applies only at the position where it began.
//
// Encoded, it is the format, that position, the counters afterwards, and the writes.
type Entry struct {
	Counters // as they will be afterwards
	writes
	shard *Shard
	base  record.Position
	err   error
}

// headerRoom is left before an entry's writes, so that encoding it copies nothing.
const headerRoom = 1 + 4*binary.MaxVarintLen64

// writes is a list of rows: each a key, then 0 to delete it, or the value's size plus one and the value.
type writes []byte

func (w *writes) set(k key, value ...[]byte) {
	size := 1
	for _, piece := range value {
		size += len(piece)
	}
	*w = binary.AppendUvarint(record.AppendBytes(*w, k), uint64(size))
	for _, piece := range value {
		*w = append(*w, piece...)
	}
}

func (w *writes) delete(k key) { *w = append(record.AppendBytes(*w, k), 0) }

// each visits the rows in order. value is nil for a deletion.
func (w writes) each(visit func(key, value []byte) error) error {
	s := record.NewScanner(w)
	for s.More() {
		var value []byte
		k := s.Bytes()
		if size := s.Uvarint(); size > 0 {
			value = s.Take(size - 1)
		}
		if s.Err() != nil || len(k) < prefixSize {
			return record.ErrMalformed
		}
		if err := visit(k, value); err != nil {
			return err
		}
	}
	return nil
}

// NewEntry starts an entry at the shard's present position. Whatever it is decided from must be read after this call.
func (s *Shard) NewEntry() *Entry {
	counters := s.Counters()
	return &Entry{Counters: counters, writes: make(writes, headerRoom, 512), shard: s, base: counters.Position}
}

// Reserve makes room for this many more bytes.
func (e *Entry) Reserve(size int) { e.writes = slices.Grow(e.writes, size) }

// Size returns the bytes written so far.
func (e *Entry) Size() int { return len(e.writes) - headerRoom }

// Encode returns the entry to propose.
func (e *Entry) Encode() ([]byte, error) {
	e.Position = max(e.Position, e.base+1)
	header := e.Counters.append(binary.AppendUvarint(append(make([]byte, 0, headerRoom), formatVersion), uint64(e.base)))
	encoded := e.writes[headerRoom-len(header):]
	copy(encoded, header)
	return encoded, e.err
}

func (e *Entry) setMessage(k key, m proto.Message) {
	value, err := proto.Marshal(m)
	if err != nil {
		e.err = err
	}
	e.set(k, value)
}

// AppendLog adds a block to a group's log as its next version, and advances head over it. The head itself is written by SetHead.
func (e *Entry) AppendLog(t record.Table, group record.GroupID, head *Head, block []byte, updates []record.Update) {
	head.Version++
	tags := appendTags(make([]byte, 0, 32), updates)
	e.set(e.shard.groupKey(kindBlock, t, group), block, tags)
	head.LogBytes += uint64(len(block))
	e.LogBytes += uint64(len(block))
	e.shard.Metrics().PreparedBytes.Add(float64(len(block)))
}

// SetHead writes a group's head, and its Crossed. Earlier releases read no further than the head.
func (e *Entry) SetHead(t record.Table, group record.GroupID, head Head, crossed record.Version) {
	e.set(e.shard.groupKey(kindHead, t, group), binary.AppendUvarint(head.append(make([]byte, 0, 48)), uint64(head.Version-crossed)))
}

// SetLineage writes a new group, which takes the next number, or closes an old one. Replicas then compact a closed group into its children.
func (e *Entry) SetLineage(t record.Table, group record.GroupID, l *Lineage) {
	info := &pb.GroupInfo{Range: l.Range.Proto(), Start: uint64(l.Start), Parents: record.Numbers[uint64](l.Parents), Children: record.Numbers[uint64](l.Children)}
	if !l.Created.IsZero() {
		info.CreatedMs = l.Created.UnixMilli()
	}
	e.setMessage(append(e.shard.groupKey(kindCatalog, t, group), catalogGroup), info)
	if len(l.Children) > 0 {
		e.set(e.shard.groupKey(kindPending, t, group))
	}
}
