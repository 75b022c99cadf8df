package flat

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
)

// Stamp is what the column Exported says of a row. Its cell is a letter, so that no spreadsheet takes it for a number or a formula,
// and in base64 the baseline, the sources and a checksum. Any names follow a dot, in base64 too.
type Stamp struct {
	// Names has, in the order of Identity, those of the row's names that a spreadsheet may rewrite.
	Names [4]string

	marks    Baseline // with the sources
	checksum uint64   // of those, the type and the id
}

const (
	stampFormat  = "a"
	checksumSize = 8
)

func (b Baseline) checksum(typ, id string) uint64 {
	return xxhash.Sum64(slices.Concat([]byte(typ), []byte{0}, []byte(id), []byte{0}, b))
}

// StampCell returns a record's stamp as text.
func StampCell(t record.Table, r record.Record) string {
	marks := BaselineOf(t.Region, r).withSources(r)
	cell := stampFormat + base64.RawStdEncoding.EncodeToString(binary.LittleEndian.AppendUint64(marks, marks.checksum(t.Type, r.Key.ID())))
	names := []string{t.Region, t.Type, r.Key.ID(), r.Key.Place()}
	for i, name := range names {
		if !isNumeral(name) && !isTruth(name) && utf8.RuneCountInString(name) == len(name) {
			names[i] = ""
		}
	}
	if joined := strings.TrimRight(strings.Join(names, "\x00"), "\x00"); joined != "" {
		cell += "." + base64.RawStdEncoding.EncodeToString([]byte(joined))
	}
	return cell
}

// ParseStamp undoes StampCell. It leaves out a part that it cannot read.
func ParseStamp(cell string) (s Stamp) {
	cell, known := strings.CutPrefix(cell, stampFormat)
	if !known {
		return s
	}
	cell, names, _ := strings.Cut(cell, ".")
	sealed, err := base64.RawStdEncoding.DecodeString(cell)
	if end := len(sealed) - checksumSize; err == nil && end >= 0 && Baseline(sealed[:end]).Valid() {
		s.marks, s.checksum = sealed[:end], binary.LittleEndian.Uint64(sealed[end:])
	}
	joined, err := base64.RawStdEncoding.DecodeString(names)
	if err == nil {
		copy(s.Names[:], strings.Split(string(joined), "\x00"))
	}
	return s
}

// BaselineFor returns nil if the stamp is damaged, or is another record's.
func (s Stamp) BaselineFor(typ, id string) Baseline {
	if s.marks.checksum(typ, id) != s.checksum {
		return nil
	}
	b, _ := s.marks.cutSources()
	return b
}

// SourcesOf returns what a place was the geohash of, if it is the exported one. That holds for a copy of the row too.
func (s Stamp) SourcesOf(place string) []Source {
	b, sources := s.marks.cutSources()
	if len(sources) == 0 || place == "" || !b.Index().Had(PlaceField(place)) {
		return nil
	}
	return sources
}
