package record

import (
	"encoding/binary"
	"errors"

	"github.com/grouplog/grouplog/proto/pb"
)

// ErrMalformed reports bytes that do not follow their format.
var ErrMalformed = errors.New("malformed encoding")

// Scanner reads the varints and length-prefixed strings that all our binary formats are made of.
// After the first failure it returns zero values, so callers check Err once.
type Scanner struct {
	rest   []byte
	failed bool
}

// NewScanner returns a scanner whose results point into data.
func NewScanner(data []byte) Scanner { return Scanner{rest: data} }

// AppendBytes appends s with its length before it.
func AppendBytes[S ~string | ~[]byte](dst []byte, s S) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(s))), s...)
}

// AppendKey appends key as the length that it shares with previous, and the rest.
func AppendKey(dst []byte, previous, key Key) []byte {
	shared := 0
	for shared < len(previous) && shared < len(key) && previous[shared] == key[shared] {
		shared++
	}
	return AppendBytes(binary.AppendUvarint(dst, uint64(shared)), key[shared:])
}

// More reports whether there is anything left to read.
func (s *Scanner) More() bool { return len(s.rest) > 0 }

// Rest returns what is left to read.
func (s *Scanner) Rest() []byte { return s.rest }

// Fail marks the input as malformed.
func (s *Scanner) Fail() { s.rest, s.failed = nil, true }

// Err returns ErrMalformed if any read failed.
func (s *Scanner) Err() error {
	if s.failed {
		return ErrMalformed
	}
	return nil
}

// Uvarint reads an unsigned varint.
func (s *Scanner) Uvarint() uint64 {
	if len(s.rest) > 0 && s.rest[0] < 0x80 {
		v := s.rest[0]
		s.rest = s.rest[1:]
		return uint64(v)
	}
	v, n := binary.Uvarint(s.rest)
	if n <= 0 {
		s.Fail()
		return 0
	}
	s.rest = s.rest[n:]
	return v
}

// Uint64 reads eight little-endian bytes.
func (s *Scanner) Uint64() uint64 {
	if b := s.Take(8); len(b) == 8 {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

// Take reads n bytes.
func (s *Scanner) Take(n uint64) []byte {
	if n > uint64(len(s.rest)) {
		s.Fail()
		return nil
	}
	b := s.rest[:n:n]
	s.rest = s.rest[n:]
	return b
}

// Bytes reads what AppendBytes wrote.
func (s *Scanner) Bytes() []byte {
	if rest := s.rest; len(rest) > 0 && rest[0] < 0x80 && int(rest[0]) < len(rest) {
		end := 1 + int(rest[0])
		s.rest = s.rest[end:]
		return rest[1:end:end]
	}
	return s.Take(s.Uvarint())
}

// Key reads what AppendKey wrote, overwriting previous.
func (s *Scanner) Key(previous []byte) []byte {
	shared := s.Uvarint()
	if shared > uint64(len(previous)) {
		s.Fail()
		return nil
	}
	return append(previous[:shared], s.Bytes()...)
}

// Value reads what AppendValue wrote, as the field with this name.
func (s *Scanner) Value(name []byte) Field {
	tag := s.Uvarint()
	return Field{Name: name, Kind: pb.Field_Kind(tag & 3), Value: s.Take(tag >> 2)}
}
