package record

import (
	"bytes"
	"hash/crc64"
	"slices"
	"strconv"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/grouplog/grouplog/proto/pb"
)

// Values are stored as their writers spelled them, and JSON libraries differ in escapes, spaces, the order of an object's members
// and the form of numbers. So puts, preconditions and conflicts compare a canonical spelling.

// SameValue reports whether two fields hold the same value, however its JSON is spelled.
func SameValue(a, b Field) bool {
	if a.Kind != b.Kind {
		return false
	}
	return bytes.Equal(a.Value, b.Value) || a.Kind == pb.Field_JSON && bytes.Equal(canonical(a.Value), canonical(b.Value))
}

// Changes returns the fields of the patch that gives b the values of next. Unlike Diff, it takes another spelling for no change.
func (b Body) Changes(next Body) []*pb.Field {
	var patch []*pb.Field
	for f := range b.Diff(next).Fields() {
		patch = append(patch, f.Proto())
	}
	held := b.finder(patch)
	return slices.DeleteFunc(slices.Clone(patch), func(f *pb.Field) bool { return SameValue(held.get(f.Name), fieldOf(f)) })
}

// Fingerprint identifies the field's value, so that a patch can say what its writer saw. It is 0 for an absent field.
func (f Field) Fingerprint() uint64 {
	if f.Kind == pb.Field_JSON {
		return xxhash.Sum64(canonical(f.Value))
	}
	return f.RawFingerprint()
}

// RawFingerprint is the fingerprint of protocol version 1, which depends on the spelling.
func (f Field) RawFingerprint() uint64 {
	if f.Kind == pb.Field_ABSENT {
		return 0
	}
	return xxhash.Sum64(f.Value) + uint64(f.Kind)
}

func (f Field) hasFingerprint(seen uint64) bool {
	return f.RawFingerprint() == seen || f.Fingerprint() == seen || seen != 0 && f.ListSum() == seen
}

var listSums = sync.OnceValue(func() *crc64.Table { return crc64.MakeTable(crc64.ECMA) })

// ListSum is a fingerprint of a list from which that of a longer one follows. It is 0 for any other value.
func (f Field) ListSum() uint64 {
	list := bytes.TrimSpace(f.Value)
	if f.Kind != pb.Field_JSON || !bytes.HasPrefix(list, []byte("[")) {
		return 0
	}
	sum := crc64.Checksum(list[:1], listSums())
	if items := listOpening(list)[1:]; len(items) > 0 {
		return AppendToSum(sum, items)
	}
	return sum
}

func (f Field) outlinePrint() uint64 {
	if sum := f.ListSum(); sum != 0 {
		return sum
	}
	return f.Fingerprint()
}

// AppendToSum returns a list's ListSum once an item has been appended.
func AppendToSum(sum uint64, item []byte) uint64 {
	return crc64.Update(crc64.Update(sum, listSums(), item), listSums(), []byte(","))
}

// canonical returns the one spelling of a JSON value: that of RFC 8785, except that numbers keep every digit.
// Text whose meaning is unclear, such as half a surrogate pair or a repeated member, is its own spelling.
func canonical(text []byte) []byte {
	if IsPlainString(text) {
		return text
	}
	if size := numberSize(text); size > 0 && size == len(text) {
		return canonicalNumber(text)
	}
	value := jsontext.Value(bytes.Clone(text))
	if value.Format(jsontext.ReorderRawObjects(true)) != nil {
		return text
	}
	out := make([]byte, 0, len(value))
	for quoted := false; len(value) > 0; {
		size := 1
		switch c := value[0]; {
		case c == '\\':
			size = 2
		case c == '"':
			quoted = !quoted
		case !quoted && (c == '-' || isDigit(c)):
			size = numberSize(value)
			out, value = append(out, canonicalNumber(value[:size])...), value[size:]
			continue
		}
		out, value = append(out, value[:size]...), value[size:]
	}
	return out
}

func isDigit(c byte) bool { return c >= '0' && c <= '9' }

// numberSize returns how many of text's first bytes could be part of a number.
func numberSize(text []byte) int {
	for i, c := range text {
		if !isDigit(c) && c != '-' && c != '+' && c != '.' && c != 'e' && c != 'E' {
			return i
		}
	}
	return len(text)
}

// maxPlainDigits bounds the zeros that the canonical form of a short number such as 1e999 is padded with.
const maxPlainDigits = 40

// canonicalNumber spells a number without an exponent and without needless zeros. If its point lies over maxPlainDigits
// from its first significant digit, it is spelled as those digits and an exponent.
func canonicalNumber(text []byte) []byte {
	mantissa, exponent := text, int64(0)
	if at := bytes.IndexAny(text, "eE"); at >= 0 {
		var err error
		mantissa = text[:at]
		exponent, err = strconv.ParseInt(string(text[at+1:]), 10, 60)
		if err != nil {
			return text
		}
	}
	unsigned, negative := bytes.CutPrefix(mantissa, []byte("-"))
	whole, fraction, _ := bytes.Cut(unsigned, []byte("."))
	if len(mantissa) == len(text) && len(text) <= maxPlainDigits && !bytes.HasSuffix(fraction, []byte("0")) && string(text) != "-0" {
		return text
	}
	digits := bytes.TrimLeft(append(bytes.Clone(whole), fraction...), "0")
	point := int64(len(digits)-len(fraction)) + exponent // digits before it
	digits = bytes.TrimRight(digits, "0")
	var out []byte
	if negative {
		out = append(out, '-')
	}
	zeros := func(n int64) []byte { return bytes.Repeat([]byte("0"), int(n)) }
	switch count := int64(len(digits)); {
	case count == 0:
		return zeros(1)
	case point > maxPlainDigits || point < -maxPlainDigits:
		return strconv.AppendInt(append(append(out, digits...), 'e'), point-count, 10)
	case point >= count:
		return append(append(out, digits...), zeros(point-count)...)
	case point > 0:
		return append(append(append(out, digits[:point]...), '.'), digits[point:]...)
	}
	return append(append(append(out, "0."...), zeros(-point)...), digits...)
}

const perByte = 24 // the cost of canonical against a copy

// ComparisonCost bounds the work of comparing an edit's values with a body's, in bytes copied.
func ComparisonCost(b Body, e *pb.Edit) int {
	if e.Op == pb.Edit_DELETE && e.GetSeenHash() != 0 { // it may name the record by its outline
		return perByte * len(b)
	}
	required, fields := b.finder(e.Require), b.finder(e.Fields)
	return comparisonCost(required.get, fields.get, e)
}

// ComparisonCost is the function of that name, for the record as it now stands.
func (ed *Editor) ComparisonCost(e *pb.Edit) int { return comparisonCost(ed.Get, ed.Get, e) }

func comparisonCost(required, patched func(string) Field, e *pb.Edit) (cost int) {
	for _, f := range e.Require {
		cost += perByte * len(required(f.Name).Value)
	}
	for _, f := range e.Fields {
		if f.Seen != nil && e.Op != pb.Edit_APPEND || e.Op == pb.Edit_PUT || e.Op == pb.Edit_ADD {
			cost += perByte * len(patched(f.Name).Value)
		}
	}
	return cost
}
