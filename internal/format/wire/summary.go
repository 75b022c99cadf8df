package wire

import (
	"encoding/binary"
	"sort"

	"github.com/grouplog/grouplog/internal/format/record"
)

// MaxSummaries is the most summaries of one table in a request. Half of them may be offers.
const MaxSummaries = 32

// MaxSpans is the most spans in a summary, and so the most ranges that a snapshot leaves out.
const MaxSpans = 1024

var errSpans = Refuse(CodeMalformed, "a summary or a thinning must have at most %d ranges of keys, in order", MaxSpans)

// Span is the digest of the records from a key up to the next span's.
type Span struct {
	Low    record.Key
	Digest uint64
}

// SpanOf returns the span that has a key. The first stands for the keys before it too.
func SpanOf(spans []Span, key record.Key) *Span {
	return &spans[sort.Search(len(spans)-1, func(i int) bool { return spans[i+1].Low > key })]
}

// EncodeSpans returns a Summary's spans.
func EncodeSpans(spans []Span) (encoded []byte) {
	var previous record.Key
	for _, s := range spans {
		encoded, previous = binary.AppendUvarint(record.AppendKey(encoded, previous, s.Low), s.Digest), s.Low
	}
	return encoded
}

// DecodeSpans is the inverse of EncodeSpans.
func DecodeSpans(encoded []byte) (spans []Span, err error) {
	var key []byte
	for s := record.NewScanner(encoded); s.More(); {
		key = s.Key(key)
		span := Span{record.Key(key), s.Uvarint()}
		if n := len(spans); s.Err() != nil || n == MaxSpans || len(key) > maxBoundSize || n > 0 && span.Low <= spans[n-1].Low {
			return nil, errSpans
		}
		spans = append(spans, span)
	}
	return spans, nil
}

// maxBoundSize fits the bound that lies just after the longest key.
const maxBoundSize = maxKeySize + 1

// Thinning says how a thinned snapshot is made from a group's records. Any replica makes the same bytes of it.
type Thinning struct {
	Omitted []record.Range // in order; the device has their records
	First   uint64         // this chunk goes ahead of the others, since the device has begun it
}

// Omits reports whether the snapshot leaves a key out.
func (t Thinning) Omits(key record.Key) bool {
	i := sort.Search(len(t.Omitted), func(i int) bool { return t.Omitted[i].EndsAfter(key) })
	return i < len(t.Omitted) && t.Omitted[i].Contains(key)
}

// Encode returns a SnapshotRun's thinning, which is never empty.
func (t Thinning) Encode() []byte {
	encoded, previous := binary.AppendUvarint(nil, t.First), record.Key("")
	for _, r := range t.Omitted {
		encoded, previous = record.AppendKey(record.AppendKey(encoded, previous, r.Low), r.Low, r.High), r.High
	}
	return encoded
}

// DecodeThinning is the inverse of Encode. A whole snapshot's is empty.
func DecodeThinning(encoded []byte) (t Thinning, err error) {
	if len(encoded) == 0 {
		return t, nil
	}
	var key []byte
	s := record.NewScanner(encoded)
	for t.First = s.Uvarint(); s.More(); {
		key = s.Key(key)
		low := record.Key(key)
		key = s.Key(key)
		t.Omitted = append(t.Omitted, record.Range{Low: low, High: record.Key(key)})
		if len(t.Omitted) > MaxSpans || max(len(low), len(key)) > maxBoundSize {
			return t, errSpans
		}
	}
	if s.Err() != nil {
		return t, errSpans
	}
	return t, nil
}

// A cut download keeps only whole chunks once its group has changed. So a chunk holds half as many bytes of records as all before it,
// within these bounds, and even a link that carries little keeps most of that.
const leastChunkBytes, smallChunkBytes = 1 << 10, 8 << 10

// SmallChunks packs records, in key order, as the chunks of a thinned snapshot. A large record is alone in its chunk.
type SmallChunks struct {
	chunks  [][]byte
	records []record.Record
	size    int
	packed  int // the size of the records in chunks
}

// Add keeps the record until its chunk is full.
func (c *SmallChunks) Add(r record.Record) {
	if c.size+r.Size() > min(max(c.packed/2, leastChunkBytes), smallChunkBytes) {
		c.End()
	}
	c.records, c.size = append(c.records, r), c.size+r.Size()
}

// End closes the last chunk, and returns them all.
func (c *SmallChunks) End() [][]byte {
	if len(c.records) > 0 {
		c.packed += c.size
		c.chunks, c.records, c.size = append(c.chunks, AppendZstdChunk(nil, c.records)), nil, 0
	}
	return c.chunks
}
