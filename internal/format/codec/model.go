package codec

import (
	"encoding/binary"
	"slices"
	"sync"
	"unsafe"

	"github.com/grouplog/grouplog/internal/format/record"
)

const formatVersion = 1

// Model is an open model. It is safe for concurrent use.
//
// Its parts refer to each other by offsets, so that the collector has nothing to follow.
type Model struct {
	codes   []code // the shapes' two, one for each column, and then the text sets'
	columns []column
	symbols []symbol // of all codes, in order
	tables  []uint16 // for decoding, of all codes
	numbers []number // of all patterns
	strings []byte   // names and symbols' text, and then slack

	dictionary []byte
	segments   []uint16 // the sizes of its strings

	indexOnce sync.Once
	index     *index
}

// The first codes.
const (
	recordShapes = iota
	patchShapes
	firstColumnCode
)

// The first columns. Those of fields follow, in order of name.
const (
	idColumn    = iota
	placeColumn // of a put
	nameColumn  // the names of fields that have no column
	otherColumn // and their values
	firstField
)

// A code is a prefix code for some symbols. The first is always the escape.
type code struct {
	first, count uint32 // in symbols
	table, mask  uint32 // in tables
}

type column struct {
	name     uint32 // in strings, with its length before it, as a body has it
	nameSize uint16
	words    uint16 // the first code of its text set
}

type symbol struct {
	text     uint32 // in strings
	numbers  uint32 // a pattern's first
	size     uint16 // of text
	codeword codeword
	form     form
	kind     uint8 // the field's, or a copy's distance
	count    uint8 // of numbers
}

// A form says what a symbol stands for, and what follows it.
type form uint8

const (
	escape form = iota

	// In a column's code.
	textValue
	quotedValue // text between double quotes
	rawValue
	constant
	pattern
	copyField
	copyID
	copyQuotedID

	// In a text set's codes. The first two can also stand in the codes for letters.
	end
	letter
	word
	match

	// In the shapes' codes.
	shape
)

// slack is the room after a buffer's contents, so that short strings can be copied at a fixed length.
const slack = 32

// Open checks an encoded model. It keeps no reference to it. No bytes are the empty model, which codes about as zstd does.
func Open(model []byte) (*Model, error) {
	if len(model) == 0 {
		return empty()
	}
	if model[0] != formatVersion {
		return nil, ErrCorrupt
	}
	plain, err := unpack(nil, model[1:], maxModel)
	if err != nil {
		return nil, ErrCorrupt
	}
	return parse(plain)
}

var empty = sync.OnceValues(func() (*Model, error) { return parse((&trainer{least: MinRecords}).train(nil)) })

func parse(plain []byte) (*Model, error) {
	p := parser{Scanner: record.NewScanner(plain), m: &Model{}}
	p.model()
	if p.More() || p.Err() != nil {
		return nil, ErrCorrupt
	}
	return p.m, nil
}

// Size is the memory that m holds once it has encoded something, in bytes. A model that only decodes holds about a quarter less.
func (m *Model) Size() int {
	return int(unsafe.Sizeof(*m)) + sizeOf(m.codes) + sizeOf(m.columns) + sizeOf(m.symbols) + sizeOf(m.tables) + sizeOf(m.numbers) +
		sizeOf(m.strings) + sizeOf(m.dictionary) + sizeOf(m.segments) + m.indexSize()
}

func sizeOf[T any](s []T) int {
	var element T
	return cap(s) * int(unsafe.Sizeof(element))
}

func (m *Model) symbolsOf(code int) []symbol {
	return m.symbols[m.codes[code].first:][:m.codes[code].count]
}

func (m *Model) textOf(s *symbol) []byte { return m.strings[s.text:][:s.size] }

func (m *Model) numbersOf(s *symbol) []number { return m.numbers[s.numbers:][:s.count] }

// A parser builds a model. Whatever it accepts, decoders can use without further checks.
type parser struct {
	record.Scanner
	m *Model
}

// within reads a number from low to high, or fails and returns low.
func (p *parser) within(low, high int) int {
	v := p.Uvarint()
	if v < uint64(low) || v > uint64(high) {
		p.Fail()
		return low
	}
	return int(v)
}

func (p *parser) model() {
	m := p.m
	m.segments = make([]uint16, p.within(0, maxDictionary/minSegment))
	for i := range m.segments {
		segment := p.Bytes()
		m.dictionary, m.segments[i] = append(m.dictionary, segment...), uint16(len(segment))
	}
	if len(m.dictionary) > maxDictionary {
		p.Fail()
	}
	m.strings = make([]byte, 0, len(p.Rest())+slack)
	m.symbols = make([]symbol, 0, p.within(0, len(p.Rest())/3))
	m.columns = make([]column, p.within(firstField, maxColumns))
	sets := p.within(1, maxTextSets)
	firstText := firstColumnCode + len(m.columns)
	m.codes = make([]code, firstText+sets*codesInTextSet)
	for i := range m.columns {
		name := p.Bytes()
		if len(name) > record.MaxNameSize {
			p.Fail()
		}
		at := len(m.strings)
		m.strings = record.AppendBytes(m.strings, name)
		m.columns[i] = column{uint32(at), uint16(len(m.strings) - at), uint16(firstText + p.within(0, sets-1)*codesInTextSet)}
	}
	entries := uint32(0)
	for i := range m.codes {
		low, high := end, letter
		switch {
		case i < firstColumnCode:
			low, high = shape, shape
		case i < firstText:
			low, high = textValue, copyQuotedID
		case (i-firstText)%codesInTextSet == 0:
			high = match
		}
		m.codes[i] = p.code(low, high)
		m.codes[i].table = entries
		entries += m.codes[i].mask + 1
	}
	if p.Err() != nil || len(m.symbols) != cap(m.symbols) {
		p.Fail()
		return
	}
	m.strings, m.numbers = slices.Concat(m.strings, make([]byte, slack)), slices.Clone(m.numbers)
	m.tables = make([]uint16, entries)
	for i, c := range m.codes {
		fillTable(m.tables[c.table:][:c.mask+1], m.symbolsOf(i))
	}
}

// code reads a code whose symbols, but for the escape, have forms from low to high.
func (p *parser) code(low, high form) code {
	first := len(p.m.symbols)
	for i := range p.within(1, 1<<maxCodeLength) {
		s := p.symbol()
		if i == 0 && s.form != escape || i > 0 && (s.form < low || s.form > high) || p.Err() != nil {
			p.Fail()
			return code{}
		}
		p.m.symbols = append(p.m.symbols, s)
	}
	longest, ok := assignCodewords(p.m.symbols[first:])
	if !ok {
		p.Fail()
	}
	return code{first: uint32(first), count: uint32(len(p.m.symbols) - first), mask: 1<<longest - 1}
}

func (p *parser) symbol() symbol {
	m := p.m
	head, kind, text := p.within(0, 255), p.within(0, maxCopyDistance), p.Bytes()
	s := symbol{text: uint32(len(m.strings)), size: uint16(len(text)), codeword: codeword(head >> 4), form: form(head & 15), kind: uint8(kind)}
	m.strings = append(m.strings, text...)
	ok := len(text) == 0
	switch s.form {
	case constant:
		ok = len(text) <= maxValue
	case word, letter:
		ok = len(text) >= 1 && len(text) <= maxWord
	case pattern:
		ok = len(text) <= maxPattern && p.numbers(&s, text)
	case shape:
		ok = len(text)%2 == 0 && len(text) <= 2*maxFields
		for i := 0; ok && i < len(text); i += 2 {
			column := int(binary.LittleEndian.Uint16(text[i:]))
			ok = column >= firstField && column < len(m.columns)
		}
	}
	if !ok || s.form != copyField && kind > 3 {
		p.Fail()
	}
	return s
}

// numbers reads a pattern's ranges, and reports whether it has any.
func (p *parser) numbers(s *symbol, pattern []byte) bool {
	s.numbers = uint32(len(p.m.numbers))
	for at, digits := range numbersIn(pattern) {
		all := int(powersOfTen[digits])
		low := p.within(0, all-1)
		p.m.numbers = append(p.m.numbers, newNumber(at, digits, low, p.within(1, all-low)))
		s.count++
	}
	return s.count > 0
}
