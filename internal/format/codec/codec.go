// Package codec codes a table's updates and records, each alone, with a static model that is trained on samples of them.
// A model is a set of Huffman codes: one for each field's common values and patterns of digits, and some for free text.
// What a model fits badly goes as zstd. FORMAT.md has the format, and journal/codec.md the reasons.
//
// A code does not say where it ends: keep its length, and decode exactly those bytes.
package codec

import (
	"errors"

	"github.com/grouplog/grouplog/internal/format/record"
)

// The errors of Open and of decoding.
var (
	ErrCorrupt  = errors.New("codec: corrupt data")
	ErrTooLarge = errors.New("codec: the decoded data is over its limit")
)

// Limits of the format. What passes the last five goes as zstd.
const (
	maxModel   = 256 << 10 // a model's bytes, unpacked
	maxColumns = 1024
	maxCoded   = 64 << 20 // one code's bytes
	maxBody    = 16 << 10
	maxFields  = 1024
	maxValue   = 4<<10 - 1 // so that its tag fits two bytes
	maxHistory = 8 << 10   // the free text that a match can refer to
)

// AppendUpdates appends the code of one version's updates.
func (m *Model) AppendUpdates(dst []byte, updates []record.Update) []byte {
	e := m.newEncoder()
	defer e.release()
	// Only zstd finds what several updates have in common.
	if e.updates(updates) && e.codedWell() && (len(updates) == 1 || len(e.out.bytes) < 48) {
		return append(dst, e.out.finish()...)
	}
	e.plain = e.plain[:0]
	for _, u := range updates {
		e.plain = u.Append(e.plain)
	}
	return e.appendShortest(dst, e.plain)
}

// AppendBody appends the code of a record's fields. The same key is needed to decode them.
func (m *Model) AppendBody(dst []byte, key record.Key, body record.Body) []byte {
	e := m.newEncoder()
	defer e.release()
	e.id = append(e.id[:0], key.ID()...)
	e.body(recordShapes, body)
	return e.appendBody(dst, body)
}

// appendBody appends the code of the body that e has just encoded.
func (e *encoder) appendBody(dst, body []byte) []byte {
	if !e.unfit && e.codedWell() {
		return append(dst, e.out.finish()...)
	}
	return e.appendShortest(dst, body)
}

// DecodeUpdates appends the plain encoding of the updates that data codes, which may be at most limit bytes.
// The caller still checks them as it would plain updates. On failure it returns dst as it was.
func (m *Model) DecodeUpdates(dst, data []byte, limit int) ([]byte, error) {
	if !isModelled(data) {
		return unpack(dst, data, limit)
	}
	d := m.newDecoder(data)
	defer d.release()
	out := dst
	for more := true; more; more = !d.in.ended() {
		out = d.update(out)
		if d.in.failed() {
			return dst, ErrCorrupt
		}
		if len(out)-len(dst) > limit {
			return dst, ErrTooLarge
		}
	}
	return out, nil
}

// DecodeName appends the name of the first update that data codes: a put's key, or else an id. It decodes no more than it must,
// and so does not check the rest. limit is as for DecodeUpdates.
func (m *Model) DecodeName(dst, data []byte, limit int) (_ record.Op, _ []byte, err error) {
	var plain []byte
	if isModelled(data) {
		d := m.newDecoder(data)
		defer d.release()
		_, plain = d.heading(dst)
		if d.in.failed() {
			err = ErrCorrupt
		}
	} else {
		plain, err = unpack(dst, data, limit)
	}
	if err != nil {
		return 0, dst, err
	}
	update := record.NewScanner(plain[len(dst):])
	op, name := update.Take(1), update.Bytes()
	if update.Err() != nil {
		return 0, dst, ErrCorrupt
	}
	kind := record.Op(op[0]) // which the name is about to overwrite
	return kind, append(plain[:len(dst)], name...), nil
}

// DecodeBody appends the body that data codes, which may be at most limit bytes. On failure it returns dst as it was.
func (m *Model) DecodeBody(dst, data []byte, key record.Key, limit int) ([]byte, error) {
	if !isModelled(data) {
		return unpack(dst, data, limit)
	}
	d := m.newDecoder(data)
	defer d.release()
	d.id = append(d.id[:0], key.ID()...)
	body := d.body(recordShapes)
	if !d.in.ended() {
		return dst, ErrCorrupt
	}
	if len(body) > limit {
		return dst, ErrTooLarge
	}
	return append(dst, body...), nil
}
