package check

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc64"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/grouplog/grouplog/proto/pb"
)

// table is one region and type.
type table struct{ region, typ string }

func (t table) String() string { return t.region + "/" + t.typ }

// span is a range of keys. An empty high has no bound.
type span struct{ low, high string }

func spanOf(r *pb.Range) span { return span{string(r.GetLow()), string(r.GetHigh())} }

func (s span) holds(key string) bool { return key >= s.low && (s.high == "" || key < s.high) }

func (s span) overlaps(o span) bool { return s.holds(o.low) || o.holds(s.low) }

func keyOf(place, id string) string { return place + "\x00" + id }

func placeOf(key string) string { return key[:max(0, strings.IndexByte(key, 0))] }

func idOf(key string) string { return key[strings.IndexByte(key, 0)+1:] }

type value struct {
	kind pb.Field_Kind
	text string
}

func (v value) fingerprint() uint64 { return xxhash.Sum64String(v.text) + uint64(v.kind) }

// outlined returns the fingerprint that a tablet may give after a restore, which is another for a list.
func (v value) outlined() uint64 {
	if v.kind != pb.Field_JSON || !strings.HasPrefix(v.text, "[") {
		return v.fingerprint()
	}
	opening := strings.TrimSuffix(v.text, "]")
	if opening != "[" {
		opening += ","
	}
	return crc64.Checksum([]byte(opening), crc64.MakeTable(crc64.ECMA))
}

// outlined is likewise for a record's hash.
func (r row) outlined() uint64 {
	sum := xxhash.Sum64String(r.key)
	for name, v := range r.fields {
		sum += xxhash.Sum64(append(binary.LittleEndian.AppendUint64(nil, v.outlined()), name...))
	}
	return sum
}

// row is a record. Its fields never change once it is made.
type row struct {
	key    string
	fields map[string]value
	hash   uint64
}

func newRow(key string, fields map[string]value) row {
	return row{key, fields, xxhash.Sum64(appendBody(append([]byte(key), 0), fields))}
}

func appendBody(b []byte, fields map[string]value) []byte {
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		v := fields[name]
		b = append(binary.AppendUvarint(b, uint64(len(name))), name...)
		b = append(binary.AppendUvarint(b, uint64(len(v.text))*4+uint64(v.kind)), v.text...)
	}
	return b
}

// with returns the record at key with some fields set, removed or appended to.
func (r row) with(key string, changes map[string]value) row {
	fields := make(map[string]value, len(r.fields)+len(changes))
	maps.Copy(fields, r.fields)
	for name, v := range changes {
		if v.kind == pb.Field_APPENDED {
			v = value{pb.Field_JSON, joinLists(fields[name].text, v.text)}
		}
		fields[name] = v
	}
	maps.DeleteFunc(fields, func(_ string, v value) bool { return v.kind == pb.Field_ABSENT })
	return newRow(key, fields)
}

var errEncoding = errors.New("bytes that do not follow the protocol's encodings")

// reader takes encodings off the front of its bytes. After a failure it is empty, and so are the readers cut from it.
type reader struct {
	rest   []byte
	failed *bool
}

func newReader(b []byte) *reader { return &reader{b, new(bool)} }

func (r *reader) more() bool { return len(r.rest) > 0 && !*r.failed }

func (r *reader) over(b []byte) *reader { return &reader{b, r.failed} }

func (r *reader) err() error {
	if *r.failed {
		return errEncoding
	}
	return nil
}

func (r *reader) take(n uint64) (b []byte) {
	if n > uint64(len(r.rest)) {
		*r.failed = true
		return nil
	}
	b, r.rest = r.rest[:n], r.rest[n:]
	return b
}

func (r *reader) varint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		*r.failed = true
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

func (r *reader) bytes() []byte { return r.take(r.varint()) }

func (r *reader) value() value {
	head := r.varint()
	return value{pb.Field_Kind(head % 4), string(r.take(head / 4))}
}

func (r *reader) body() map[string]value {
	fields := map[string]value{}
	for body := r.over(r.bytes()); body.more(); {
		name := string(body.bytes())
		fields[name] = body.value()
	}
	return fields
}

// Only their options can fail. Neither may keep a channel that was made in one test's virtual time.
var (
	zstdDecoder, _ = zstd.NewReader(nil)
	zstdEncoder    = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1))
		return encoder
	}}
)

func zstdSize(plain []byte) int {
	encoder := zstdEncoder.Get().(*zstd.Encoder)
	defer zstdEncoder.Put(encoder)
	return len(encoder.EncodeAll(plain, nil))
}

func (r *reader) unzstd(frame []byte) *reader {
	plain, err := zstdDecoder.DecodeAll(frame, nil)
	*r.failed = *r.failed || err != nil
	return r.over(plain)
}

// decodeLog returns each version's updates.
func decodeLog(log []byte, dictionaries []*s2.Dict) (versions [][]byte, _ error) {
	r := newReader(log)
	for r.more() {
		head := r.varint()
		payload := r.take(head / 8)
		switch codec := int(head % 8); codec {
		case 0:
			versions = append(versions, payload)
		case 1:
			block := r.over(payload)
			count := block.varint()
			plain := r.unzstd(block.rest)
			for i := uint64(0); i < count && r.err() == nil; i++ {
				versions = append(versions, plain.bytes())
			}
		case 7:
			block := r.over(payload)
			count := block.varint()
			versions = append(versions, decodeBundle(block, count, versions, dictionaries)...)
		default:
			if codec-2 >= len(dictionaries) {
				return nil, errors.New("a block whose dictionary was never sent")
			}
			plain, err := dictionaries[codec-2].Decode(nil, payload)
			if err != nil {
				return nil, err
			}
			versions = append(versions, plain)
		}
	}
	return versions, r.err()
}

func decodeSnapshot(snapshot []byte) (rows []row, _ error) {
	r := newReader(snapshot)
	for r.more() {
		rows = append(rows, decodeColumns(r.unzstd(r.bytes()))...)
	}
	return rows, r.err()
}

func decodeColumns(chunk *reader) (rows []row) {
	keys, shapes := chunk.over(chunk.bytes()), chunk.over(chunk.bytes())
	var names []string
	var sizes []uint64
	for count := chunk.varint(); count > 0 && chunk.more(); count-- {
		names, sizes = append(names, string(chunk.bytes())), append(sizes, chunk.varint())
	}
	var columns []*reader
	for _, size := range sizes {
		columns = append(columns, chunk.over(chunk.take(size)))
	}
	for key := []byte(nil); keys.more(); {
		shared := chunk.over(key).take(keys.varint())
		key = append(bytes.Clone(shared), keys.bytes()...)
		fields := map[string]value{}
		for column := shapes.varint(); column != 0; column = shapes.varint() {
			if column > uint64(len(columns)) {
				*chunk.failed = true
				return nil
			}
			fields[names[column-1]] = columns[column-1].value()
		}
		rows = append(rows, newRow(string(key), fields))
	}
	return rows
}
