package record

import (
	"bytes"
	"maps"
	"math/bits"
	"slices"

	"github.com/grouplog/grouplog/proto/pb"
)

// Editor applies many edits to one large record, each in time proportional to the edit. Evaluate would copy the record for each.
type Editor struct {
	key    Key
	size   int // of the body
	fields map[string]editedField
}

type editedField struct {
	Field
	owned bool // the value is the editor's own list, which may grow in place
}

// NewEditor starts from a record that exists.
func NewEditor(r Record) *Editor {
	ed := &Editor{key: r.Key, size: len(r.Body), fields: map[string]editedField{}}
	for f := range r.Body.Fields() {
		ed.fields[string(f.Name)] = editedField{Field: f}
	}
	return ed
}

// EditsFields reports whether an edit depends on and changes nothing but the place and the fields that it names. An Editor takes only those.
func EditsFields(e *pb.Edit) bool {
	return (e.Op == pb.Edit_PATCH || e.Op == pb.Edit_ADD || e.Op == pb.Edit_APPEND) && e.RequireHash == nil
}

// Key returns the record's key.
func (ed *Editor) Key() Key { return ed.key }

// Get returns the named field, or NoField. Its value is good until the next edit.
func (ed *Editor) Get(name string) Field {
	if f, ok := ed.fields[name]; ok {
		return f.Field
	}
	return NoField
}

// Apply is Policy.Evaluate, but its result has no record.
func (ed *Editor) Apply(e *pb.Edit, p Policy) Result { return ed.apply(e, p, nil) }

// ApplyAndPatch is Apply that also returns the patch which has the same effect on the fields, as WithAppends would give it.
func (ed *Editor) ApplyAndPatch(e *pb.Edit, p Policy) (Result, Body) {
	var changed []*pb.Field
	result := ed.apply(e, p, &changed)
	return result, MakeBody(changed)
}

func (ed *Editor) apply(e *pb.Edit, p Policy, changed *[]*pb.Field) Result {
	if rejection := checkRequired(ed.Get, e); rejection != nil {
		return Result{Rejection: rejection}
	}
	var m merger
	if e.Op == pb.Edit_PATCH {
		m = p.patch(ed.Get, e)
	} else if rejection := m.accumulate(p, ed.Get, e, listEnding); rejection != nil {
		return Result{Rejection: rejection}
	}
	key, size := m.place(p, ed.key, e), ed.size
	for _, f := range m.winners {
		held, length := ed.Get(f.Name), len(f.Value)
		if e.Op == pb.Edit_APPEND {
			length += len(listOpening(operand(held, e.Op)))
		}
		size += encodedSize(f.Name, f.Kind, length) - encodedSize(f.Name, held.Kind, len(held.Value))
	}
	if rejection := p.CheckSize(len(key) + size); rejection != nil {
		return Result{Rejection: rejection}
	}
	ed.key, ed.size = key, size
	for _, f := range m.winners {
		if changed != nil {
			*changed = appendChange(*changed, ed.Get(f.Name), f, e.Op)
		}
		ed.set(fieldOf(f), e.Op == pb.Edit_APPEND)
	}
	return Result{Conflicts: m.conflicts()}
}

// appendChange adds to a patch what an edit does to a field. After an append, f holds the list's new ending.
func appendChange(patch []*pb.Field, held Field, f *pb.Field, op pb.Edit_Op) []*pb.Field {
	if op != pb.Edit_APPEND {
		if held.Kind == f.Kind && bytes.Equal(held.Value, fieldOf(f).Value) {
			return patch
		}
		return append(patch, f)
	}
	opening := listOpening(operand(held, op))
	if len(opening) >= leastAppended && len(opening) == len(held.Value)-1 {
		return append(patch, &pb.Field{Name: f.Name, Kind: pb.Field_APPENDED, Value: slices.Concat([]byte("["), f.Value[1:])})
	}
	return append(patch, &pb.Field{Name: f.Name, Value: slices.Concat(opening, f.Value)})
}

func (ed *Editor) set(f Field, endsList bool) {
	name := string(f.Name)
	switch {
	case f.Kind == pb.Field_ABSENT:
		delete(ed.fields, name)
	case endsList:
		opening := listOpening(operand(ed.Get(name), pb.Edit_APPEND))
		if !ed.fields[name].owned {
			opening = slices.Clip(opening)
		}
		f.Value = append(opening, f.Value...)
		ed.fields[name] = editedField{f, true}
	default:
		ed.fields[name] = editedField{Field: f}
	}
}

// encodedSize is the bytes that a field with a value of this length takes in a Body.
func encodedSize(name string, kind pb.Field_Kind, length int) int {
	if kind == pb.Field_ABSENT {
		return 0
	}
	varint := func(n int) int { return (bits.Len(uint(n)|1) + 6) / 7 }
	return varint(len(name)) + len(name) + varint(length<<2) + length
}

// Size is the size of the record as it now stands.
func (ed *Editor) Size() int { return len(ed.key) + ed.size }

// Record returns the record as it now stands.
func (ed *Editor) Record() Record {
	body := make(Body, 0, ed.size)
	for _, name := range slices.Sorted(maps.Keys(ed.fields)) {
		body = body.With(ed.fields[name].Field)
	}
	return Record{ed.key, body}
}
