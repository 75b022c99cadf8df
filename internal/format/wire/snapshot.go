package wire

import (
	"encoding/binary"
	"fmt"
	"math"
	"sync"

	"github.com/grouplog/grouplog/internal/format/record"
)

// A snapshot is its chunks, each a string. A chunk is a zstd frame of columns, or else starts with this byte, which no frame does.
// Then come a model's id, and for each record its key, as record.AppendKey writes it, and its coded fields as a string.
const codedChunk = 1

// Only a chunk that ends in a very large record is longer than this, uncompressed.
const chunkScratchSize = 288 << 10

var chunkScratch = sync.Pool{New: func() any { return new([chunkScratchSize]byte) }}

// AppendZstdChunk packs records, sorted by key, as one chunk that needs no model.
func AppendZstdChunk(dst []byte, records []record.Record) []byte {
	return record.AppendBytes(dst, packColumns(records))
}

// AppendCodedChunk frames what AppendCodedRecord has written.
func AppendCodedChunk(dst []byte, model uint32, records []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(1+uvarintSize(uint64(model))+len(records)))
	return append(binary.AppendUvarint(append(dst, codedChunk), uint64(model)), records...)
}

// AppendCodedRecord appends a record to a chunk in the making. previous is the key before it in that chunk, if any.
func AppendCodedRecord(dst []byte, previous, key record.Key, code []byte) []byte {
	return record.AppendBytes(record.AppendKey(dst, previous, key), code)
}

// Chunk is a chunk's content.
type Chunk []byte

// Coded reports whether the chunk's records are coded one by one, and so can be read by Records.
func (c Chunk) Coded() bool { return len(c) > 0 && c[0] == codedChunk }

// CodedRecords reads the records of a coded chunk, without decoding them.
type CodedRecords struct {
	Model uint32
	// Key and Code are the record that Next has reached. It overwrites Key.
	Key, Code []byte
	rest      record.Scanner
}

// Records starts to read a coded chunk, with keys as the memory for its keys.
func (c Chunk) Records(keys []byte) CodedRecords {
	s := record.NewScanner(c[1:])
	model := s.Uvarint()
	if model > math.MaxUint32 {
		s.Fail()
	}
	return CodedRecords{Model: uint32(model), Key: keys[:0], rest: s}
}

// Next moves to the next record, if there is one.
func (c *CodedRecords) Next() bool {
	if !c.rest.More() {
		return false
	}
	c.Key, c.Code = c.rest.Key(c.Key), c.rest.Bytes()
	if len(c.Key) == 0 || len(c.Key) > maxKeySize {
		c.rest.Fail()
	}
	return c.Err() == nil
}

// Seek sets Code to that of the record with this key, if there is one. It is used in place of Next, and only once.
func (c *CodedRecords) Seek(key record.Key) bool {
	// No key is put together: it is enough to know how much the last one has in common with the one sought.
	for matched := uint64(0); c.rest.More(); {
		shared, rest, code := c.rest.Uvarint(), c.rest.Bytes(), c.rest.Bytes()
		if shared > matched {
			continue
		}
		sought, same := key[shared:], 0
		for same < len(rest) && same < len(sought) && rest[same] == sought[same] {
			same++
		}
		if same == len(rest) && same == len(sought) {
			c.Code = code
			return c.Err() == nil
		}
		matched = shared + uint64(same)
	}
	return false
}

// Err reports whether the chunk was malformed.
func (c *CodedRecords) Err() error { return c.rest.Err() }

const maxKeySize = 2*record.MaxNameSize + 1

// ReadChunks calls visit with the records of each chunk in snapshot, in order.
func ReadChunks(snapshot []byte, models Models, visit func([]record.Record) error) error {
	for s := record.NewScanner(snapshot); s.More(); {
		chunk := Chunk(s.Bytes())
		if s.Err() != nil {
			return fmt.Errorf("snapshot chunk: %w", s.Err())
		}
		records, err := chunk.Decode(models)
		if err != nil {
			return fmt.Errorf("snapshot chunk: %w", err)
		}
		if err := visit(records); err != nil {
			return err
		}
	}
	return nil
}

// FirstChunk returns the records and the size of the chunk that some bytes start with, or nothing unless it is whole and sound.
func FirstChunk(snapshot []byte, models Models) (_ []record.Record, size int) {
	s := record.NewScanner(snapshot)
	chunk := Chunk(s.Bytes())
	if s.Err() != nil {
		return nil, 0
	}
	records, err := chunk.Decode(models)
	if err != nil {
		return nil, 0
	}
	return records, uvarintSize(uint64(len(chunk))) + len(chunk)
}

// Decode returns the chunk's records.
func (c Chunk) Decode(models Models) ([]record.Record, error) {
	if c.Coded() {
		return c.decodeEach(models)
	}
	scratch := chunkScratch.Get().(*[chunkScratchSize]byte)
	defer chunkScratch.Put(scratch)
	raw, err := blockDecoder.DecodeAll(c, scratch[:0])
	if err != nil {
		return nil, err
	}
	return parseColumns(raw)
}

func (c Chunk) decodeEach(models Models) (records []record.Record, _ error) {
	coded := c.Records(nil)
	model, err := models(coded.Model)
	if err != nil {
		return nil, err
	}
	bodies, keyBytes := make([]byte, 0, min(8*len(c), 256<<10)), 0
	for coded.Next() {
		key, start := record.Key(coded.Key), len(bodies)
		keyBytes += len(key)
		bodies, err = model.DecodeBody(bodies, coded.Code, key, min(record.MaxSize, MaxBlockSize-keyBytes-start))
		if err != nil {
			return nil, err
		}
		records = append(records, record.Record{Key: key, Body: bodies[start:len(bodies):len(bodies)]})
	}
	return records, coded.Err()
}
