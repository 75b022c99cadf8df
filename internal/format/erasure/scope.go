package erasure

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// Scope is what erasures take of one record. Its methods report whether they have found anything to take.
type Scope struct {
	Whole  bool // its place too
	Fields []string
}

// blank stands for a value that a condition required. Without the condition an edit would apply where its author meant it not to.
const blank = `"(erased)"`

// Empty reports whether it takes nothing.
func (s Scope) Empty() bool { return !s.Whole && len(s.Fields) == 0 }

// Covers reports whether it takes a field.
func (s Scope) Covers(field string) bool { return s.Whole || slices.Contains(s.Fields, field) }

// Takes is Covers for a field that has a value. Null and the empty string are none: they are how a column of PostgreSQL is cleared.
func (s Scope) Takes(name string, kind pb.Field_Kind, value []byte) bool {
	cleared := kind == pb.Field_ABSENT || kind == pb.Field_JSON && (string(value) == "null" || string(value) == `""`)
	return !cleared && s.Covers(name)
}

func (s Scope) takes(f *pb.Field) bool { return s.Takes(f.Name, f.Kind, f.Value) }

// Body returns a record's or a patch's fields without the erased ones.
func (s Scope) Body(body record.Body) (_ record.Body, found bool) {
	if s.Empty() {
		return body, false
	}
	left := record.Body{}
	for f := range body.Fields() {
		if s.Takes(string(f.Name), f.Kind, f.Value) {
			found = true
		} else {
			left = left.With(f)
		}
	}
	if !found {
		return body, false
	}
	return left, true
}

// Record is Body for a record, whose place may go too.
func (s Scope) Record(r record.Record) (_ record.Record, found bool) {
	r.Body, found = s.Body(r.Body)
	if s.Whole && r.Exists() && r.Key.Place() != "" {
		r.Key, found = record.MakeKey("", r.Key.ID()), true
	}
	return r, found
}

func (s Scope) fields(fields *[]*pb.Field) bool {
	if !slices.ContainsFunc(*fields, s.takes) {
		return false
	}
	*fields = slices.DeleteFunc(slices.Clone(*fields), s.takes)
	return true
}

func (s Scope) place(place **string) bool {
	if !s.Whole || *place == nil || **place == "" {
		return false
	}
	*place = nil
	return true
}

// Conflict changes a conflict, which may be nil.
func (s Scope) Conflict(c *pb.Conflict) bool {
	return c != nil && anyOf(s.fields(&c.Lost), s.place(&c.LostPlace))
}

// Edit changes an edit, with the others that it holds. It stays the same operation, even if it is left with nothing to do.
func (s Scope) Edit(e *pb.Edit) bool {
	found := anyOf(s.fields(&e.Fields), s.place(&e.Place), s.place(&e.SeenPlace), s.Conflict(e.Overwrote))
	for _, f := range e.Require {
		if s.takes(f) && string(f.Value) != blank {
			f.Kind, f.Value, found = pb.Field_JSON, []byte(blank), true
		}
	}
	if s.Whole && len(e.Row) > 0 {
		e.Row, e.AppliesRow, found = nil, false, true
	}
	if other := new(pb.Edit); e.Alternative != nil && proto.Unmarshal(e.Alternative.Edit, other) == nil && s.Edit(other) {
		e.Alternative.Edit, _ = proto.Marshal(other) // it has just been decoded
		found = true
	}
	if row := new(pb.EditList); proto.Unmarshal(e.Row, row) == nil && len(row.Edits) == 1 && s.Edit(row.Edits[0]) {
		e.Row, _ = proto.Marshal(row) // likewise
		found = true
	}
	return found
}

// Needless reports whether an edit has nothing left to do once Edit has changed it.
func (s Scope) Needless(e *pb.Edit) bool {
	return s.Whole || record.EditsFields(e) && len(e.Fields) == 0 && e.Place == nil && !record.HasPrecondition(e)
}

// Refused changes the edits of a listed call that are of erased records. One with nothing left to do becomes a SKIP.
func (s *Set) Refused(item *pb.Refused) (found bool) {
	for i, e := range item.GetEdits() {
		scope := s.In(record.Table{Region: item.Region, Type: e.Type}, e.Id)
		if scope.Empty() || !scope.Edit(e) && !scope.Whole {
			continue
		}
		if scope.Needless(e) {
			item.Edits[i] = &pb.Edit{Op: pb.Edit_SKIP, Type: e.Type}
		}
		found = true
	}
	return found
}

// Arrival changes the copy of a record that has been moved.
func (s *Set) Arrival(a *pb.Arrival) bool {
	m := a.Move
	scope := s.In(record.Table{Region: m.Submission.Upload.Region, Type: m.Type}, m.Id)
	if scope.Empty() {
		return false
	}
	r, found := scope.Record(record.Record{Key: record.Key(a.Key), Body: a.Body})
	found = anyOf(found, scope.Conflict(m.Conflict), m.Asked != nil && scope.Edit(m.Asked), scope.Whole && m.Place != "", len(a.Imprint) > 0)
	a.Key, a.Body, a.Imprint = []byte(r.Key), r.Body, nil
	if scope.Whole {
		m.Place = ""
	}
	return found
}

// anyOf is "or" for operands that must all be evaluated.
func anyOf(results ...bool) bool { return slices.Contains(results, true) }
