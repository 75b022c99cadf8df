package codec

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

const maxCopyDistance = 255

// Matches are sought only where words start, so zstd may do better with a word that is longer than this.
const awkwardWord = 2 * maxWord

// The steps of a shape that the model lacks. Higher numbers pass over columns.
const (
	stepNext = iota + 1
	stepEnd
	stepOther
	stepSkip // and one for each column skipped after the first
)

// An encoder holds the state of one call.
type encoder struct {
	*Model
	out     bitWriter
	unfit   bool // the input passes a limit of the format, so out is of no use
	awkward int  // bytes of values that the model did little for
	random  int  // bytes that nothing would shorten
	history history
	fields  []field

	id, place, shape, pattern, plain []byte
}

// A field is a part of a body. It holds no pointer, so that a pooled encoder keeps no input alive.
type field struct {
	name, nameEnd, value, valueEnd uint16
	column                         uint16
	kind                           uint8
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

func (m *Model) newEncoder() *encoder {
	m.indexOnce.Do(m.buildIndex)
	e := encoders.Get().(*encoder)
	e.Model, e.unfit, e.awkward, e.random = m, false, 0, 0
	e.out = bitWriter{bytes: e.out.bytes[:0], count: 1} // the zero bit that says "modelled"
	e.history.reset()
	return e
}

func (e *encoder) release() {
	e.Model = nil
	encoders.Put(e)
}

// codedWell reports that zstd is not worth a try.
func (e *encoder) codedWell() bool {
	return e.awkward < 80 && len(e.history.text) < 512 && len(e.out.bytes)-e.random < 1024
}

// appendShortest appends the model's code, if there is one and packing plain is no shorter.
func (e *encoder) appendShortest(dst, plain []byte) []byte {
	start := len(dst)
	dst = pack(dst, plain)
	if coded := e.out.finish(); !e.unfit && len(coded) <= min(len(dst)-start, maxCoded) {
		return append(dst[:start], coded...)
	}
	return dst
}

// updates writes a version, and reports whether it fits the format.
func (e *encoder) updates(updates []record.Update) bool {
	e.unfit = len(updates) == 0
	for i := 0; i < len(updates) && !e.unfit; i++ {
		if len(e.history.text) > maxHistory/2 {
			e.history.reset()
		}
		e.update(&updates[i])
		e.unfit = e.unfit || len(e.out.bytes) > maxCoded
	}
	return !e.unfit
}

func (e *encoder) update(u *record.Update) {
	place, id, isKey := "", u.ID, true
	if u.Op == record.Put {
		place, id, isKey = strings.Cut(string(u.Key), "\x00")
	}
	if !isKey || u.Op < record.Put || u.Op > record.Delete || max(len(place), len(id)) > maxValue {
		e.unfit = true
		return
	}
	e.id, e.place = append(e.id[:0], id...), append(e.place[:0], place...)
	// Each starts with a set bit among its first three, and so differs from padding.
	switch u.Op {
	case record.Patch:
		e.out.write(0b1, 1)
		e.value(idColumn, 0, e.id)
		e.body(patchShapes, u.Body)
	case record.Put:
		e.out.write(0b10, 2)
		e.value(idColumn, 0, e.id)
		e.value(placeColumn, 0, e.place)
		e.body(recordShapes, u.Body)
	case record.Delete:
		e.out.write(0b100, 3)
		e.value(idColumn, 0, e.id)
	}
}

// appendFields appends where a body's fields are, and reports whether it is canonical and within the format's limits.
func appendFields(fields []field, body []byte) ([]field, bool) {
	if len(body) > maxBody {
		return fields, false
	}
	for at := 0; at < len(body); {
		nameSize, name := shortVarint(body, at)
		tag, value := shortVarint(body, name+nameSize)
		at = value + tag>>2
		if at > len(body) || nameSize > record.MaxNameSize || tag>>2 > maxValue {
			return fields, false
		}
		fields = append(fields, field{uint16(name), uint16(name + nameSize), uint16(value), uint16(at), 0, uint8(tag & 3)})
	}
	return fields, len(fields) <= maxFields
}

// shortVarint reads a canonical varint of one or two bytes. For anything else, its end is past the data's.
func shortVarint(data []byte, at int) (v, end int) {
	if at < len(data) && data[at] < 0x80 {
		return int(data[at]), at + 1
	}
	if at+1 < len(data) && data[at+1]-1 < 0x7f {
		return int(data[at]&0x7f) | int(data[at+1])<<7, at + 2
	}
	return 0, len(data) + 1
}

// body writes a record's or a patch's fields, and reports whether everything so far fits the format.
func (e *encoder) body(shapes int, body []byte) bool {
	var fits bool
	e.fields, fits = appendFields(e.fields[:0], body)
	if !fits {
		e.unfit = true
		return false
	}
	e.writeShape(shapes, body)
	for i := range e.fields {
		f := &e.fields[i]
		if f.column == otherColumn {
			e.value(nameColumn, 0, body[f.name:f.nameEnd])
		}
		e.field(i, body)
	}
	return !e.unfit
}

// writeShape finds each field's column, and says which those are.
func (e *encoder) writeShape(shapes int, body []byte) {
	e.shape = e.shape[:0]
	last := firstField - 1
	for i := range e.fields {
		f := &e.fields[i]
		f.column = uint16(e.columnOf(body[f.name:f.nameEnd], last))
		e.shape, last = binary.LittleEndian.AppendUint16(e.shape, f.column), max(last, int(f.column))
	}
	if s := e.find(shapes, shape, 0, e.shape); s != nil {
		e.out.codeword(s.codeword)
		return
	}
	e.out.codeword(e.escapeOf(shapes))
	last = firstField - 1
	for _, f := range e.fields {
		switch column := int(f.column); column {
		case otherColumn:
			e.out.gamma(stepOther)
		case last + 1:
			e.out.gamma(stepNext)
		default:
			e.out.gamma(stepSkip + column - last - 2)
		}
		last = max(last, int(f.column))
	}
	e.out.gamma(stepEnd)
}

func (e *encoder) field(i int, body []byte) {
	f := &e.fields[i]
	value, code := body[f.value:f.valueEnd], firstColumnCode+int(f.column)
	if e.constant(code, f.kind, value) {
		return
	}
	// A code lists its copies last.
	symbols := e.symbolsOf(code)
	for j := len(symbols) - 1; symbols[j].form >= copyField; j-- {
		if s := &symbols[j]; isCopy(s.form, s.kind, e.fields[:i+1], body, e.id) {
			e.out.codeword(s.codeword)
			return
		}
	}
	e.novel(int(f.column), f.kind, value)
}

// isCopy reports whether the last of some fields is what a symbol of this form and kind would copy.
func isCopy(form form, kind uint8, fields []field, body, id []byte) bool {
	f := &fields[len(fields)-1]
	value := body[f.value:f.valueEnd]
	if form == copyField {
		if kind == 0 || int(kind) >= len(fields) {
			return false
		}
		source := &fields[len(fields)-1-int(kind)]
		return source.kind == f.kind && bytes.Equal(body[source.value:source.valueEnd], value)
	}
	quoting, text := unquote(value)
	return f.kind == kind && (quoting == quotedValue) == (form == copyQuotedID) && bytes.Equal(text, id)
}

// value writes a name, an id or a place.
func (e *encoder) value(column int, kind uint8, value []byte) {
	if !e.constant(firstColumnCode+column, kind, value) {
		e.novel(column, kind, value)
	}
}

func (e *encoder) constant(code int, kind uint8, value []byte) bool {
	s := e.find(code, constant, kind, value)
	if s != nil {
		e.out.codeword(s.codeword)
	}
	return s != nil
}

// novel writes a value that neither the model nor the record has.
func (e *encoder) novel(column int, kind uint8, value []byte) {
	code := firstColumnCode + column
	if kind != uint8(pb.Field_BYTES) {
		var hasDigits bool
		e.pattern, hasDigits = appendPattern(e.pattern[:0], value)
		if hasDigits {
			if s := e.find(code, pattern, kind, e.pattern); s != nil {
				e.out.codeword(s.codeword)
				e.out.numbers(e.numbersOf(s), value)
				return
			}
		}
		if e.spell(column, kind, value) {
			return
		}
	}
	e.announce(code, rawValue, kind)
	e.raw(value)
}

// announce writes the form and kind of a value that follows in full.
func (e *encoder) announce(code int, f form, kind uint8) {
	if s := e.find(code, f, kind, nil); s != nil {
		e.out.codeword(s.codeword)
		return
	}
	e.out.codeword(e.escapeOf(code))
	e.out.write(uint(f)<<2|uint(kind), 4)
}

// spell writes a value as free text, unless its bytes are shorter.
func (e *encoder) spell(column int, kind uint8, value []byte) bool {
	quoting, text := unquote(value)
	before, start := e.out, len(e.history.text)
	words := int(e.columns[column].words)
	if len(text) > maxText || start+len(text) > maxHistory || e.isForeign(words, text) {
		return false
	}
	e.announce(firstColumnCode+column, quoting, kind)
	e.history.text = append(e.history.text, text...)
	e.text(words, start)
	cost := e.out.size() - before.size()
	if cost > 8*len(value)+2*bits.Len(uint(len(value)))+16 {
		e.out, e.history.text = before, e.history.text[:start]
		clear(e.history.starts[:])
		return false
	}
	e.noteSpelled(cost, len(value))
	return true
}

// noteSpelled takes note that a value of this size has cost so many bits.
func (e *encoder) noteSpelled(cost, size int) {
	if cost > 5*size {
		e.awkward += size
	}
}

// isForeign guesses from a few letters that spelling would waste time: the set lacks them, or they are hexadecimal or the like.
func (e *encoder) isForeign(words int, text []byte) bool {
	const probes, longWord = 8, 256
	if len(text) < 64 {
		return e.codes[words].count == 1
	}
	if len(text) > longWord && text[0] < utf8.RuneSelf && len(firstWord(text)) > longWord {
		return true
	}
	missing := 0
	for i := range probes {
		at := 1 + i*(len(text)-1)/probes
		for at > 1 && !utf8.RuneStart(text[at]) {
			at--
		}
		code := words + int(classes[text[at-1]])
		if e.codes[code].count == 1 || text[at] >= utf8.RuneSelf && e.find(code, letter, 0, firstLetter(text[at:])) == nil {
			missing++
		}
	}
	return missing >= probes-1
}

// text writes the history from an offset to its end.
func (e *encoder) text(words, at int) {
	for text := e.history.text; at < len(text); {
		w := firstWord(text[at:])
		known := e.find(words, word, 0, w)
		r := e.history.findRepeat(at, len(w), known != nil)
		switch {
		case r.length > 0:
			e.repeat(words, at, r)
			at += r.spaced + r.length
			continue
		case known != nil:
			e.out.codeword(known.codeword)
		default:
			e.letters(words, w)
			if len(w) > awkwardWord {
				e.awkward += len(w)
			}
		}
		at += len(w)
	}
	e.end(words)
}

// What follows the escape in a text set's codes: one bit for a byte, and else a second.
const (
	escapedByte  = 0b0
	escapedEnd   = 0b01
	escapedMatch = 0b11
)

func (e *encoder) repeat(words, at int, r repeat) {
	if s := e.find(words, match, 0, nil); s != nil {
		e.out.codeword(s.codeword)
	} else {
		e.out.codeword(e.escapeOf(words))
		e.out.write(escapedMatch, 2)
	}
	e.out.write(uint(r.from<<1|r.spaced), sourceWidth(at)+1)
	e.out.length(r.length)
}

// letters spells a word. Its first letter is in the code for words.
func (e *encoder) letters(words int, w []byte) {
	code, ascii := words, e.index.ascii[words-e.firstTextCode():]
	for len(w) > 0 {
		size := 1
		if w[0] < 0x80 && ascii[code-words][w[0]] != 0 {
			e.out.codeword(ascii[code-words][w[0]])
		} else if s := e.find(code, letter, 0, firstLetter(w)); s != nil {
			e.out.codeword(s.codeword)
			size = int(s.size)
		} else {
			e.out.codeword(e.escapeOf(code))
			e.out.write(uint(w[0])<<1|escapedByte, 9)
		}
		code, w = words+int(classes[w[size-1]]), w[size:]
	}
	e.end(code)
}

// end ends a text in the code for words, and a word in the others.
func (e *encoder) end(code int) {
	if c := e.index.ends[code]; c != 0 {
		e.out.codeword(c)
		return
	}
	e.out.codeword(e.escapeOf(code))
	e.out.write(escapedEnd, 2)
}
