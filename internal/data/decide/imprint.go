package decide

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/text/unicode/norm"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// imprint is what imports have given a record, without the values. It is the common ancestor when the next row is merged.
//
// Stored, it is a format byte, a byte of flags, earlier with its length, and the entries.
type imprint struct {
	entries []byte // of the last row: its place, and then each field
	earlier []byte // hashes of the rows before that one, oldest first
	edited  bool   // another writer has changed or removed a value that an import gave
	carried bool   // it came with its record from another region, and no row has named this one yet
}

const (
	imprintFormat = 1
	rowHashSize   = 4
	earlierRows   = 32

	flagEdited, flagCarried = 1, 2
)

// entry is a byte of a name's hash, and five of the hash of name and value.
type entry [entrySize]byte

const (
	entrySize = 6
	// notWritten, in an entry's first byte, marks a value that the import did not write: it lost, or another writer had set it already.
	notWritten = 0x80
)

func entryOf(f record.Field) (e entry) {
	name := xxhash.Sum64(f.Name)
	var both [8]byte
	binary.LittleEndian.PutUint64(both[:], name+f.RawFingerprint())
	e[0] = byte(name>>56) &^ notWritten
	copy(e[1:], both[:])
	return e
}

// placeField stands for a place. Release 0.1.0 composed its accents, so they make no difference.
func placeField(place string) record.Field {
	return record.Field{Name: []byte{0}, Kind: pb.Field_BYTES, Value: []byte(norm.NFC.String(place))}
}

// parseImprint returns nil for no row.
func parseImprint(stored []byte) (*imprint, error) {
	if stored == nil {
		return nil, nil
	}
	s := record.NewScanner(stored)
	format, flags, earlier := s.Uvarint(), s.Uvarint(), s.Bytes()
	if format != imprintFormat || len(s.Rest()) == 0 || len(s.Rest())%entrySize != 0 {
		return nil, record.ErrMalformed
	}
	return &imprint{s.Rest(), earlier, flags&flagEdited != 0, flags&flagCarried != 0}, nil
}

func (p *imprint) encode() []byte {
	stored := append(make([]byte, 0, 4+len(p.earlier)+len(p.entries)), imprintFormat, 0)
	if p.edited {
		stored[1] |= flagEdited
	}
	if p.carried {
		stored[1] |= flagCarried
	}
	return append(record.AppendBytes(stored, p.earlier), p.entries...)
}

// newImprint returns the imprint after a row, as if all its values were written. A row without a place keeps that of the last.
func newImprint(row record.Body, place *string, last *imprint) *imprint {
	p, e := new(imprint), entryOf(placeField(""))
	if last != nil {
		p.earlier = slices.Concat(last.earlier[max(len(last.earlier)-(earlierRows-1)*rowHashSize, 0):], last.rowHash())
		p.edited, e = last.edited, entry(last.entries)
	}
	if place != nil {
		e = entryOf(placeField(*place))
	}
	p.entries = append(make([]byte, 0, 32*entrySize), e[:]...)
	for f := range row.Fields() {
		e = entryOf(f)
		p.entries = append(p.entries, e[:]...)
	}
	return p
}

// row returns the entries without their notWritten bits.
func (p *imprint) row() []byte {
	row := slices.Clone(p.entries)
	for e := range slices.Chunk(row, entrySize) {
		e[0] &^= notWritten
	}
	return row
}

func (p *imprint) rowHash() []byte {
	return binary.LittleEndian.AppendUint32(nil, uint32(xxhash.Sum64(p.row())))
}

// rowSum is what a tombstone keeps of an imprint, which may be nil.
func (p *imprint) rowSum() []byte {
	if p == nil {
		return nil
	}
	return binary.LittleEndian.AppendUint64(nil, xxhash.Sum64(p.row()))
}

// ImportedElsewhere reports whether a stored imprint is of rows that named another region than its record is in now.
func ImportedElsewhere(stored []byte) bool {
	p, _ := parseImprint(stored) // an import of the record reports any damage
	return p != nil && p.carried
}

// repeatsEarlier reports whether the row has been imported before.
func (p *imprint) repeatsEarlier() bool {
	hash := p.rowHash()
	for earlier := range slices.Chunk(p.earlier, rowHashSize) {
		if bytes.Equal(earlier, hash) {
			return true
		}
	}
	return false
}
