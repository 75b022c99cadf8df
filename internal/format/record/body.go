package record

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/proto/pb"
)

// Body is a record's fields in their one canonical encoding, sorted by name. Bodies are never changed in place.
type Body []byte

// Field is a view of one field in a Body.
type Field struct {
	Name, Value []byte
	Kind        pb.Field_Kind
}

// NoField is what a Body holds under a name that it lacks.
var NoField = Field{Kind: pb.Field_ABSENT}

// Proto converts f to its wire form.
func (f Field) Proto() *pb.Field {
	return &pb.Field{Name: string(f.Name), Value: f.Value, Kind: f.Kind}
}

func fieldOf(f *pb.Field) Field {
	if f.Kind == pb.Field_ABSENT {
		return Field{Name: []byte(f.Name), Kind: f.Kind}
	}
	return Field{Name: []byte(f.Name), Value: f.Value, Kind: f.Kind}
}

// MakeBody encodes fields, which must have distinct names.
func MakeBody(fields []*pb.Field) Body { return (*Arena)(nil).MakeBody(fields) }

// MakeBody is the function of that name, in the arena.
func (a *Arena) MakeBody(fields []*pb.Field) Body {
	return a.trim(appendFields(a.make(roomFor(fields)), fields))
}

// roomFor returns about the encoded size of fields.
func roomFor(fields []*pb.Field) (size int) {
	for _, f := range fields {
		size += len(f.Name) + len(f.Value) + 4
	}
	return size
}

func appendFields(body Body, fields []*pb.Field) Body {
	byName := func(a, b *pb.Field) int { return strings.Compare(a.Name, b.Name) }
	if !slices.IsSortedFunc(fields, byName) {
		fields = slices.SortedFunc(slices.Values(fields), byName)
	}
	for _, f := range fields {
		body = body.With(fieldOf(f))
	}
	return body
}

// With appends f, whose name must sort after all of b's.
func (b Body) With(f Field) Body { return AppendValue(AppendBytes(b, f.Name), f) }

// AppendValue appends a field's kind and value, as a Body holds them.
func AppendValue(dst []byte, f Field) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(f.Value))<<2|uint64(f.Kind)), f.Value...)
}

// Fields yields the fields in order of name.
func (b Body) Fields() iter.Seq[Field] {
	return func(yield func(Field) bool) {
		for s := NewScanner(b); s.More(); {
			if f := s.Value(s.Bytes()); s.Err() != nil || !yield(f) {
				return
			}
		}
	}
}

// Get returns the named field, or NoField.
func (b Body) Get(name string) Field {
	for at := 0; at < len(b); {
		nameStart, nameEnd, end := b.fieldAt(at)
		if string(b[nameStart:nameEnd]) == name && end <= len(b) {
			s := NewScanner(b[nameEnd:])
			return s.Value(b[nameStart:nameEnd:nameEnd])
		}
		at = end
	}
	return NoField
}

// Patched returns b with the fields of patch set, those that it marks absent removed, and its appends made.
func (b Body) Patched(patch Body) Body { return (*Arena)(nil).Patched(b, patch) }

// Patched is Body.Patched, in the arena.
func (a *Arena) Patched(b, patch Body) Body {
	size := len(b) + len(patch)
	if size > largestInArena { // trim cannot take its room back, and callers count only its length
		size -= b.replacedBy(patch)
	}
	return a.trim(b.appendPatched(a.make(size), patch))
}

// replacedBy returns the bytes of the fields that a patch sets or removes.
func (b Body) replacedBy(patch Body) (replaced int) {
	for name, size, kind := patch.first(); size > 0; name, size, kind = patch.first() {
		before, after := b.around(name)
		if kind != pb.Field_APPENDED {
			replaced += len(b) - len(before) - len(after)
		}
		b, patch = after, patch[size:]
	}
	return replaced
}

func (b Body) appendPatched(out, patch Body) Body {
	for name, size, kind := patch.first(); size > 0; name, size, kind = patch.first() {
		before, after := b.around(name)
		out = append(out, before...)
		switch kind {
		case pb.Field_ABSENT:
		case pb.Field_APPENDED:
			list := slices.Clone(b[len(before):].Get(string(name)).Value)
			out = out.With(Field{Name: name, Value: appendItems(list, patch.Get(string(name)).Value)})
		default:
			out = append(out, patch[:size]...)
		}
		b, patch = after, patch[size:]
	}
	return append(out, b...)
}

// Diff returns the patch that turns b into next.
func (b Body) Diff(next Body) Body { return (*Arena)(nil).Diff(b, next) }

// Diff is Body.Diff, in the arena. It is nil if they are the same.
func (a *Arena) Diff(b, next Body) Body {
	var room [512]byte
	patch := Body(room[:0])
	remove := func(gone Body) {
		for name, size, _ := gone.first(); size > 0; name, size, _ = gone.first() {
			patch, gone = patch.With(Field{Name: name, Kind: pb.Field_ABSENT}), gone[size:]
		}
	}
	for {
		// Most fields are the same, and are passed a run at a time.
		same, at := CommonPrefix(b, next), 0
		for at < same {
			_, _, end := next.fieldAt(at)
			if end > same {
				break
			}
			at = end
		}
		b, next = b[at:], next[at:]
		name, size, _ := next.first()
		if size == 0 {
			remove(b)
			if len(patch) == 0 {
				return nil
			}
			return a.Clone(patch)
		}
		gone, after := b.around(name)
		remove(gone)
		if !bytes.Equal(b[len(gone):len(b)-len(after)], next[:size]) {
			patch = append(patch, next[:size]...)
		}
		b, next = after, next[size:]
	}
}

// CommonPrefix returns how many bytes two texts share at their start.
func CommonPrefix(a, b []byte) (n int) {
	size := min(len(a), len(b))
	for ; n+8 <= size; n += 8 {
		if differ := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	for n < size && a[n] == b[n] {
		n++
	}
	return n
}

// fieldAt returns where the name of the field at an offset lies, and where the field ends. That is past b's end if it is malformed.
// A leader passes over every field of a record several times for each edit, so the usual sizes are read here without a Scanner.
func (b Body) fieldAt(at int) (nameStart, nameEnd, end int) {
	nameEnd = at + 1 + int(b[at])
	if b[at] < 0x80 && nameEnd+1 < len(b) {
		if tag := int(b[nameEnd]); tag < 0x80 {
			return at + 1, nameEnd, nameEnd + 1 + tag>>2
		} else if high := int(b[nameEnd+1]); high < 0x80 {
			return at + 1, nameEnd, nameEnd + 2 + (tag&0x7f|high<<7)>>2
		}
	}
	s := NewScanner(b[at:])
	name := s.Bytes()
	nameEnd = len(b) - len(s.rest)
	s.Take(s.Uvarint() >> 2)
	if s.failed {
		return at, at, len(b) + 1
	}
	return nameEnd - len(name), nameEnd, len(b) - len(s.rest)
}

// first returns the name, the encoded size and the kind of b's first field, or no size if there is none. Since there is only one encoding,
// fields can be compared and copied without decoding more.
func (b Body) first() (name []byte, size int, kind pb.Field_Kind) {
	if len(b) == 0 {
		return nil, 0, 0
	}
	nameStart, nameEnd, end := b.fieldAt(0)
	if end > len(b) {
		return nil, 0, 0
	}
	return b[nameStart:nameEnd:nameEnd], end, pb.Field_Kind(b[nameEnd] & 3)
}

// around returns the fields that sort before name, and those that sort after it.
func (b Body) around(name []byte) (before, after Body) {
	at := 0
	for at < len(b) {
		nameStart, nameEnd, end := b.fieldAt(at)
		if end > len(b) {
			break
		}
		// Names seldom share their first byte.
		if nameStart == nameEnd || len(name) == 0 || b[nameStart] >= name[0] {
			order := bytes.Compare(b[nameStart:nameEnd], name)
			if order == 0 {
				return b[:at], b[end:]
			}
			if order > 0 {
				break
			}
		}
		at = end
	}
	return b[:at], b[at:]
}
