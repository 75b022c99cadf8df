// Package erasure says what an operator's order to forget a record takes out of records, edits, conflicts and requests, and which
// edits are too late to bring values. Servers, tablets and the connector to PostgreSQL all go by it. journal/erase.md has the design.
package erasure

import (
	"cmp"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// Code is that of the conflict of an edit that has applied but for erased values, and of the rejection of one that needs an erased record.
const Code = "erased"

type recordName struct{ typ, id string }

// Set is some erasures, to be looked up. It never changes, and the nil Set is empty.
type Set struct {
	all       []*pb.Erasure // by number, so those that are under way come first
	byRecord  map[recordName][]*pb.Erasure
	byTable   map[record.Table][]*pb.Erasure // in the order of all
	published bool
}

// NewSet keeps the erasures that it is given.
func NewSet(erasures ...*pb.Erasure) *Set {
	if len(erasures) == 0 {
		return nil
	}
	s := &Set{all: slices.Clone(erasures), byRecord: make(map[recordName][]*pb.Erasure, len(erasures))}
	slices.SortFunc(s.all, func(a, b *pb.Erasure) int {
		return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.OrderedMs, b.OrderedMs), cmp.Compare(a.Name, b.Name))
	})
	s.byTable = map[record.Table][]*pb.Erasure{}
	for _, e := range s.all {
		for region := range e.Positions {
			table := record.Table{Region: region, Type: e.Type}
			s.byTable[table] = append(s.byTable[table], e)
		}
		name := recordName{e.Type, e.Id}
		s.byRecord[name], s.published = append(s.byRecord[name], e), s.published || e.Published
	}
	return s
}

// All returns the erasures that are under way, and then the others by number.
func (s *Set) All() []*pb.Erasure {
	if s == nil {
		return nil
	}
	return s.all
}

// After returns those that have taken effect since the one with a number.
func (s *Set) After(number uint64) []*pb.Erasure { return after(s.All(), number) }

// AfterIn is After for those whose records have been in a table.
func (s *Set) AfterIn(t record.Table, number uint64) []*pb.Erasure {
	if s == nil {
		return nil
	}
	return after(s.byTable[t], number)
}

func after(all []*pb.Erasure, number uint64) []*pb.Erasure {
	at, _ := slices.BinarySearchFunc(all, number, func(e *pb.Erasure, number uint64) int { return cmp.Or(cmp.Compare(e.Number, number), -1) })
	return all[at:]
}

// UnderWay returns those that have yet to take effect.
func (s *Set) UnderWay() []*pb.Erasure { return s.All()[:len(s.All())-len(s.After(0))] }

// Through returns the highest number, or 0.
func (s *Set) Through() uint64 {
	if s == nil {
		return 0
	}
	return s.all[len(s.all)-1].Number
}

// Published reports whether any is of a row of PostgreSQL.
func (s *Set) Published() bool { return s != nil && s.published }

// Of returns the erasures of a type and id, in any region.
func (s *Set) Of(typ, id string) []*pb.Erasure {
	if s == nil {
		return nil
	}
	return s.byRecord[recordName{typ, id}]
}

// Where returns what those of a type and id take that pass a test.
func (s *Set) Where(typ, id string, counts func(*pb.Erasure) bool) (scope Scope) {
	for _, e := range s.Of(typ, id) {
		if counts(e) {
			scope.Whole, scope.Fields = scope.Whole || len(e.Fields) == 0, append(scope.Fields, e.Fields...)
		}
	}
	return scope
}

// In returns what they take of a record.
func (s *Set) In(t record.Table, id string) Scope {
	return s.Where(t.Type, id, func(e *pb.Erasure) bool { return Reaches(e, t.Region) })
}

// Reaches reports whether an erasure is of the record that has its type and id in a region.
func Reaches(e *pb.Erasure, region string) bool {
	_, listed := e.Positions[region]
	return listed || e.Published
}

// Late reports whether an edit may have been made without knowing of an erasure, and so may not bring what that has taken.
// It goes to a region in an epoch, from a writer that had carried out the erasures up to a number. In doubt it is late.
func Late(e *pb.Erasure, edit *pb.Edit, region string, epoch, through uint64) bool {
	position, listed := e.Positions[region]
	seenIn := cmp.Or(edit.SeenIn, epoch)
	switch {
	case e.Number == 0 || edit.Import != nil || edit.ByImport: // a file carries no time
		return true
	case edit.SeenAt != 0 && edit.Followed == nil && listed:
		return seenIn < e.Epoch || seenIn == e.Epoch && edit.SeenAt < position
	}
	return through < e.Number || len(edit.Sent) > 0 // after a restore, a writer sends again what it made long ago
}
