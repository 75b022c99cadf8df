// Package versions works out which version of a record an app's edit was made from, so that it destroys nothing that its author never saw.
//
// An edit may name that Version. Otherwise it may be any that was shown between the app's first read of the record and its last:
// Reads has those two moments, and a record's Past has what downloads have done to it. Author.Review makes an edit fit them.
// All of it holds fingerprints in place of values. The package does no I/O. journal/open-forms.md has the designs that were weighed.
package versions

import (
	"encoding/base64"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// A record's place, and the fact that it exists, count as fields. No real one has these names, or that which stands for every field.
const (
	place     = ""
	existence = "\x00"
	every     = "\x00*"
)

// Fingerprints of no value, of a record's existence, of a value that has been forgotten, and of one that may be the edit's own.
const (
	absent uint64 = iota
	present
	unknown
	unmeant
)

// None is the text of the version in which there is no record.
const None = "none"

// The text of any other is base64 of this byte, a hash of the id, the place, and each field's name and fingerprint.
const versionFormat = 1

// Version is a record without its values.
type Version struct {
	place  string
	prints map[string]uint64
}

// Text returns a record's version as an app keeps it.
func Text(r record.Record) string {
	if !r.Exists() {
		return None
	}
	var room [512]byte
	data := binary.AppendUvarint(append(room[:0], versionFormat), hashOfID(r.Key.ID()))
	data = record.AppendBytes(data, r.Key.Place())
	for f := range r.Body.Fields() {
		if string(f.Name) != request.MarksField {
			data = binary.LittleEndian.AppendUint64(record.AppendBytes(data, f.Name), f.Fingerprint())
		}
	}
	data = binary.LittleEndian.AppendUint64(data, absent) // so that text which was cut short is no version
	return base64.RawURLEncoding.EncodeToString(data)
}

func hashOfID(id string) uint64 { return xxhash.Sum64String(id) >> 36 }

// Parse reads the text of a version of the record with this id.
func Parse(text, id string) (*Version, error) {
	v := &Version{prints: map[string]uint64{}}
	if text == None {
		return v, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(text)
	s := record.NewScanner(data)
	format, hash := s.Uvarint(), s.Uvarint()
	v.place = string(s.Bytes())
	for len(s.Rest()) > 8 {
		name := string(s.Bytes())
		v.prints[name] = s.Uint64()
	}
	switch end := s.Uint64(); {
	case err != nil || s.Err() != nil || format != versionFormat || end != absent:
		return nil, wire.Refuse(record.CodeInvalid, "%.40q is not a record's version", text)
	case hash != hashOfID(id):
		return nil, wire.Refuse(record.CodeInvalid, "the version is that of a record with another id")
	}
	v.prints[place], v.prints[existence] = printOfPlace(v.place), present
	return v, nil
}

func printOfPlace(name string) uint64 { return xxhash.Sum64String(name) }

// printOf returns the fingerprint of one field of a record.
func printOf(r record.Record, field string) uint64 {
	switch {
	case !r.Exists():
		return absent
	case field == existence:
		return present
	case field == place:
		return printOfPlace(r.Key.Place())
	}
	return r.Body.Get(field).Fingerprint()
}
