package codec

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"github.com/grouplog/grouplog/internal/format/record"
)

// A decoder holds the state of one call. On bad input it marks its reader as failed, and stays within its buffers.
type decoder struct {
	*Model
	in                bitReader
	id, shape, joined []byte
	spelled           int      // of history
	echo              *encoder // see transcode.go
	echoed            uint     // bits of in
	// Where each field's tag and value lie in out.
	values  [maxFields]struct{ start, end uint16 }
	history [maxHistory + slack]byte
	// There is room for a whole field past the limit, so that it is checked once for each.
	out [maxBody + record.MaxNameSize + maxValue + 2*slack]byte
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

func (m *Model) newDecoder(data []byte) *decoder {
	d := decoders.Get().(*decoder)
	d.Model, d.id, d.spelled = m, d.id[:0], 0
	d.in.reset(data)
	d.in.at = 1 // past the bit that says "modelled"
	return d
}

func (d *decoder) release() {
	d.Model, d.echo = nil, nil
	decoders.Put(d)
}

func (d *decoder) symbol(c int) *symbol {
	code := &d.codes[c]
	entry := d.tables[code.table+uint32(d.in.peek())&code.mask]
	d.in.at += uint(entry & 15)
	return &d.symbols[code.first+uint32(entry>>4)]
}

// copyString copies one of the model's strings, and may overwrite slack bytes after it.
func (d *decoder) copyString(dst []byte, at uint32, size uint16) {
	if size <= slack {
		*(*[slack]byte)(dst) = *(*[slack]byte)(d.strings[at:])
	} else {
		copy(dst, d.strings[at:][:size])
	}
}

// update appends one update's plain encoding.
func (d *decoder) update(dst []byte) []byte {
	if d.spelled > maxHistory/2 {
		d.spelled = 0
	}
	op, dst := d.heading(dst)
	switch op {
	case record.Patch:
		return record.AppendBytes(dst, d.body(patchShapes))
	case record.Put:
		return record.AppendBytes(dst, d.body(recordShapes))
	}
	return dst
}

// heading appends an update's plain encoding up to its body.
func (d *decoder) heading(dst []byte) (record.Op, []byte) {
	ops := [...]record.Op{record.Patch, record.Put, record.Delete}
	zeros := bits.TrailingZeros(d.in.peek())
	if zeros >= len(ops) {
		d.in.fail()
		return 0, dst
	}
	op := ops[zeros]
	d.in.at += uint(zeros) + 1
	d.id = append(d.id[:0], d.untagged(idColumn, 0)...)
	dst = append(dst, byte(op))
	if op != record.Put {
		return op, record.AppendBytes(dst, d.id)
	}
	place := d.untagged(placeColumn, 0)
	dst = binary.AppendUvarint(dst, uint64(len(place)+1+len(d.id)))
	return op, append(append(append(dst, place...), 0), d.id...)
}

// untagged reads a name, an id or a place, using out from an offset on.
func (d *decoder) untagged(column, at int) []byte {
	end := d.value(column, at, 0)
	_, start := shortVarint(d.out[:end], at)
	return d.out[min(start, end):end]
}

// body reads fields. The result is valid until the next read.
func (d *decoder) body(shapes int) []byte {
	columns, at := d.readShape(shapes), 0
	for i := range len(columns) / 2 {
		column := int(binary.LittleEndian.Uint16(columns[2*i:]))
		if column == otherColumn {
			at = d.name(at)
		} else {
			c := &d.columns[column]
			d.copyString(d.out[at:], c.name, c.nameSize)
			at += int(c.nameSize)
		}
		start := at
		at = d.value(column, at, i)
		d.values[i].start, d.values[i].end = uint16(start), uint16(at)
		if at > maxBody || d.in.failed() {
			d.in.fail()
			return nil
		}
	}
	return d.out[:at]
}

// readShape returns each field's column, in two bytes.
func (d *decoder) readShape(shapes int) []byte {
	if s := d.symbol(shapes); s.form == shape {
		return d.textOf(s)
	}
	d.shape = d.shape[:0]
	for last := firstField - 1; ; {
		column := otherColumn
		switch step := d.in.gamma(); step {
		case stepEnd:
			return d.shape
		case stepOther:
		case stepNext:
			column = last + 1
		default:
			column = last + 2 + step - stepSkip
		}
		if column >= len(d.columns) || len(d.shape) == 2*maxFields || d.in.failed() {
			d.in.fail()
			return nil
		}
		d.shape, last = binary.LittleEndian.AppendUint16(d.shape, uint16(column)), max(last, column)
	}
}

// name writes the name of a field that has no column at an offset of out, and returns its end.
func (d *decoder) name(at int) int {
	name := d.untagged(nameColumn, at+1) // which leaves two bytes or more for its length
	if len(name) > record.MaxNameSize {
		d.in.fail()
		return at
	}
	at += binary.PutUvarint(d.out[at:], uint64(len(name)))
	return at + copy(d.out[at:], name)
}

// value writes a value and its tag at an offset of out, and returns its end. So many fields precede it.
func (d *decoder) value(column, at, preceding int) int {
	began := d.in.at
	s := d.symbol(firstColumnCode + column)
	form, kind := s.form, s.kind
	switch form {
	case constant, pattern:
		at = d.tag(at, int(s.size), kind)
		d.copyString(d.out[at:], s.text, s.size)
		if form == pattern {
			d.in.numbers(d.numbersOf(s), d.out[at:])
		}
		return at + int(s.size)
	case copyField:
		if kind == 0 || int(kind) > preceding {
			d.in.fail()
			return at
		}
		source := d.values[preceding-int(kind)]
		return at + copy(d.out[at:], d.out[source.start:source.end])
	case copyID, copyQuotedID:
		return d.put(at, kind, d.id, form == copyQuotedID)
	case escape:
		form, kind = d.escapedForm()
	}
	if form == rawValue {
		began = d.in.at
		value := d.raw()
		if d.echo != nil {
			d.echoRaw(began, value)
		}
		return d.put(at, kind, value, false)
	}
	text := d.text(int(d.columns[column].words))
	if d.echo != nil {
		d.echoText(began, text, form == quotedValue)
	}
	return d.put(at, kind, text, form == quotedValue)
}

func (d *decoder) escapedForm() (form, uint8) {
	both := d.in.read(4)
	if form(both>>2) == escape {
		d.in.fail()
	}
	return form(both >> 2), uint8(both & 3)
}

func (d *decoder) tag(at, size int, kind uint8) int {
	tag := size<<2 | int(kind)
	if tag < 0x80 {
		d.out[at] = byte(tag)
		return at + 1
	}
	d.out[at], d.out[at+1] = byte(tag)|0x80, byte(tag>>7)
	return at + 2
}

func (d *decoder) put(at int, kind uint8, text []byte, quoted bool) int {
	size := len(text)
	if quoted {
		size += 2
	}
	if size > maxValue {
		d.in.fail()
		return at
	}
	at = d.tag(at, size, kind)
	if quoted {
		d.out[at], d.out[at+size-1] = '"', '"'
		copy(d.out[at+1:], text)
	} else {
		copy(d.out[at:], text)
	}
	return at + size
}

// text reads free text into the history, and returns it.
func (d *decoder) text(words int) []byte {
	start, at := d.spelled, d.spelled
	for code := words; at <= maxHistory && !d.in.failed(); {
		s := d.symbol(code)
		*(*[maxWord]byte)(d.history[at:]) = *(*[maxWord]byte)(d.strings[s.text:])
		at += int(s.size)
		form := s.form
		if form == escape {
			form, at = d.escapedText(at)
		}
		switch {
		case form == letter:
			code = words + int(classes[d.history[at-1]])
		case form == match:
			at = d.repeat(at)
		case form == end && code == words:
			d.spelled = at
			return d.history[start:at]
		default:
			code = words
		}
	}
	d.in.fail()
	return nil
}

func (d *decoder) escapedText(at int) (_ form, next int) {
	if d.in.read(1) == escapedByte {
		d.history[at] = byte(d.in.read(8))
		return letter, at + 1
	}
	return [2]form{end, match}[d.in.read(1)], at
}

// repeat reads a match, and returns where it ends in the history.
func (d *decoder) repeat(at int) int {
	spaced, from := int(d.in.read(1)), int(d.in.read(sourceWidth(at)))
	length := d.in.length()
	if from >= at || at+spaced+length > maxHistory {
		d.in.fail()
		return at
	}
	d.history[at] = ' '
	// A match may overlap its source, and so doubles with each copy.
	at += spaced
	for stop := at + length; at < stop; {
		at += copy(d.history[at:stop], d.history[from:at])
	}
	return at
}
