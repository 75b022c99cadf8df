package codec

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
)

// An Audit finds out whether a model still holds only text that live records have. If not, it must be replaced,
// so that deleted data leaves. An Audit is for one goroutine.
type Audit struct {
	texts [][]byte // those of under four bytes
	// The longer ones are listed by the hash of their first four, so that one pass over a record finds them all.
	byStart [1 << startBits][][]byte
	longer  int
	ranges  []auditedRange

	record, pattern []byte
}

const startBits = 11

func startOf(text []byte) uint32 {
	return binary.LittleEndian.Uint32(text) * 0x9e3779b1 >> (32 - startBits)
}

// An auditedRange is a number's range, which can be so narrow as to be text, with the pattern that it is in.
type auditedRange struct {
	pattern []byte
	number
}

// Audit starts an audit of m.
func (m *Model) Audit() *Audit {
	a := &Audit{}
	for column := firstField; column < len(m.columns); column++ {
		a.texts = append(a.texts, m.nameOf(column))
	}
	rest := m.dictionary
	for _, size := range m.segments {
		a.texts, rest = append(a.texts, rest[:size]), rest[size:]
	}
	for i := range m.symbols {
		switch s := &m.symbols[i]; s.form {
		case constant, word, letter:
			a.texts = append(a.texts, withoutBrackets(m.textOf(s)))
		case pattern:
			for _, n := range m.numbersOf(s) {
				text := withoutBrackets(m.textOf(s))
				n.at -= uint8(bytes.Index(m.textOf(s), text))
				a.ranges = append(a.ranges, auditedRange{text, n})
			}
		}
	}
	a.texts = slices.DeleteFunc(a.texts, func(text []byte) bool {
		if len(text) >= 4 {
			a.byStart[startOf(text)] = append(a.byStart[startOf(text)], text)
			a.longer++
		}
		return len(text) == 0 || len(text) >= 4
	})
	return a
}

// withoutBrackets returns what a record has of appended items, which a patch gives as a list of their own.
func withoutBrackets(text []byte) []byte { return bytes.Trim(text, "[]") }

// Add crosses off the text that r has, anywhere in its key, names and values.
func (a *Audit) Add(r record.Record) {
	a.record = append(append(a.record[:0], r.Key...), r.Body...)
	a.texts = slices.DeleteFunc(a.texts, func(text []byte) bool { return bytes.Contains(a.record, text) })
	for rest := a.record; len(rest) >= 4 && a.longer > 0; rest = rest[1:] {
		if list := &a.byStart[startOf(rest)]; len(*list) > 0 {
			left := slices.DeleteFunc(*list, func(text []byte) bool { return bytes.HasPrefix(rest, text) })
			*list, a.longer = left, a.longer-len(*list)+len(left)
		}
	}
	if len(a.ranges) > 0 {
		a.pattern = append(a.pattern[:0], a.record...)
		zeroDigits(a.pattern)
		a.ranges = slices.DeleteFunc(a.ranges, a.meets)
	}
}

func (a *Audit) meets(r auditedRange) bool {
	for at := 0; ; at++ {
		skipped := bytes.Index(a.pattern[at:], r.pattern)
		if skipped < 0 {
			return false
		}
		at += skipped
		if parseDigits(a.record[at+int(r.at):][:r.digits])-uint(r.low) < uint(r.size) {
			return true
		}
	}
}

// Passed reports whether the records added so far have all of the model's text.
func (a *Audit) Passed() bool { return len(a.texts)+a.longer+len(a.ranges) == 0 }
