package sqlstore

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// A base that an upgrade or a restore has made includes edits without a receipt. When one of those fails or is withdrawn, its effect
// has to leave the base. An add or an append can be undone. What any other edit covered is gone, so the copy stands in for it.

// unpin takes an edit that has just left the queue out of its record's base.
func (t *tx) unpin(e *editRow) {
	name := e.name()
	if t.number("SELECT 1 FROM bases WHERE "+ofRecord+" AND includes >= ?", name, e.number) == 0 {
		return
	}
	copies := t.copies(name)
	b := t.baseOf(name, copies)
	if b == nil || !b.frozen {
		return
	}
	included := t.edits(ofRecord+" AND settled = 0 AND number <= ?", name, b.includes)
	rest := layCertain(copies, included)
	if !record.EditsFields(e.Edit.Edit) || !b.Exists() {
		b.Record = rest
	} else {
		b.Record = undo(b.Record, e, rest, slices.DeleteFunc(included, func(other *editRow) bool { return other.number < e.number }))
	}
	t.saveBase(name, b)
}

// layCertain returns the copy with a record's edits laid over it, but for the adds that it holds or may hold.
func layCertain(copies []copied, edits []*editRow) record.Record {
	var shown editing
	var group device.Group
	if len(copies) > 0 {
		shown.set(copies[0].Record)
		group = copies[0].group
	}
	for _, e := range edits {
		switch {
		case e.saved && group.Holds(e.epoch, e.position), !e.saved && e.accumulates() && e.upload != 0:
		case e.Op == opArrival:
			shown.set(record.Record{Key: e.key, Body: e.moving})
		case e.Op == pb.Edit_MOVE:
			shown.set(record.Record{})
		default:
			shown.lay(e.Edit.Edit)
		}
	}
	return shown.record()
}

// undo returns a record without what an edit did to those of its fields that no later edit sets.
func undo(with record.Record, e *editRow, rest record.Record, later []*editRow) record.Record {
	inverse := &pb.Edit{Op: pb.Edit_PATCH, Type: e.Type, Id: e.Id}
	if e.Place != nil && rest.Exists() {
		inverse.Place = new(rest.Key.Place())
	}
	for _, f := range e.Fields {
		held := with.Body.Get(f.Name)
		switch {
		case slices.ContainsFunc(later, func(other *editRow) bool { return other.sets(f.Name) }):
		case e.Op == pb.Edit_ADD:
			inverse.Op, inverse.Fields = pb.Edit_ADD, append(inverse.Fields, &pb.Field{Name: f.Name, Value: negated(f.Value)})
		case e.Op == pb.Edit_APPEND:
			inverse.Fields = append(inverse.Fields, &pb.Field{Name: f.Name, Kind: held.Kind, Value: withoutLast(held.Value, f.Value)})
		default:
			beneath := rest.Body.Get(f.Name)
			inverse.Fields = append(inverse.Fields, &pb.Field{Name: f.Name, Kind: beneath.Kind, Value: beneath.Value})
		}
	}
	var undone editing
	undone.set(with)
	undone.lay(inverse)
	return undone.record()
}

// sets reports whether a field's value after the edit is the same whatever it was before.
func (e *editRow) sets(field string) bool {
	if e.Op == pb.Edit_PATCH && e.asked == nil {
		return slices.ContainsFunc(e.Fields, func(f *pb.Field) bool { return f.Name == field })
	}
	return !e.accumulates()
}

func negated(number []byte) []byte {
	if magnitude, negative := bytes.CutPrefix(bytes.TrimSpace(number), []byte("-")); negative {
		return magnitude
	}
	return append([]byte("-"), bytes.TrimSpace(number)...)
}

// withoutLast returns a list without the last of its items that equals this one.
func withoutLast(list, item []byte) []byte {
	var items []json.RawMessage
	if json.Unmarshal(list, &items) != nil {
		return list
	}
	for at, held := range slices.Backward(items) {
		if record.SameValue(record.Field{Value: held}, record.Field{Value: item}) {
			var kept [][]byte
			for _, other := range slices.Delete(items, at, at+1) {
				kept = append(kept, other)
			}
			return slices.Concat([]byte("["), bytes.Join(kept, []byte(",")), []byte("]"))
		}
	}
	return list
}
