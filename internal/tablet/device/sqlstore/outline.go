package sqlstore

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// outline is what an edit does to each field, as its author saw it. It has fingerprints in place of the values that others
// have written, so it may stay on the tablet after those are deleted.
type outline map[string]change

// change has a field's fingerprints before and after an edit. Either is nil if it is not known.
// Of a value before that can grow, it also has what it takes to work out the fingerprint then.
type change struct {
	Before *uint64 `json:",omitempty"`
	After  *uint64 `json:",omitempty"`
	Number string  `json:",omitempty"`
	List   uint64  `json:",omitempty"` // its record.ListSum
	summed bool    // After is a sum or a longer list
}

// longestNumber bounds the numbers that an outline keeps. Trying such numbers against a fingerprint would find them anyway.
const longestNumber = 12

// changeFrom returns a change of this value, without its result.
func changeFrom(held record.Field) change {
	c := change{Before: new(held.Fingerprint()), List: held.ListSum()}
	if len(held.Value) <= longestNumber && held.Kind == pb.Field_JSON && len(bytes.Trim(held.Value, "-.0123456789")) == 0 {
		c.Number = string(held.Value)
	}
	return c
}

// outlineOf returns as much of an edit's outline as its draft does not tell, encoded.
func (r *editing) outlineOf(e *editRow) []byte {
	o := outline{}
	if e.replaces() {
		for f := range r.record().Body.Fields() {
			o[string(f.Name)] = changeFrom(f)
		}
		return o.encode()
	}
	for _, f := range e.Fields {
		held := r.fields().Get(f.Name)
		if e.Op == pb.Edit_APPEND && len(held.Value) > record.LongestSeenTotal {
			o[f.Name] = r.appendToLong(held, f)
			continue
		}
		c := changeFrom(held)
		if e.accumulates() {
			c.After = new(e.sum(f, held).Fingerprint())
		}
		c.Before = nil // the draft has it
		if c != (change{}) {
			o[f.Name] = c
		}
	}
	if len(o) == 0 {
		return nil
	}
	return o.encode()
}

// longList is the size and the record.ListSum of a list, as an append leaves it.
type longList struct {
	size int
	sum  uint64
}

// appendToLong returns an append's change to a long list. A run of them reads the list only once.
func (r *editing) appendToLong(held record.Field, item *pb.Field) change {
	list := r.lists[item.Name]
	if list.size != len(held.Value) {
		list.sum = held.ListSum()
	}
	if r.lists == nil {
		r.lists = map[string]longList{}
	}
	after := record.AppendToSum(list.sum, item.Value)
	r.lists[item.Name] = longList{len(held.Value) + len(",") + len(item.Value), after}
	return change{Before: &list.sum, After: &after, List: list.sum}
}

func (o outline) encode() []byte {
	data, _ := json.Marshal(o) // it has nothing that could fail
	return data
}

// sum returns what one field of an add or an append makes of a value.
func (e *editRow) sum(f *pb.Field, held record.Field) record.Field {
	r := editing{whole: record.Record{Key: record.MakeKey("", e.Id), Body: record.MakeBody([]*pb.Field{{Name: f.Name, Kind: held.Kind, Value: held.Value}})}}
	r.apply(&pb.Edit{Op: e.Op, Fields: []*pb.Field{{Name: f.Name, Kind: f.Kind, Value: f.Value}}})
	return r.fields().Get(f.Name)
}

// without is the reverse of sum. It returns a value that lacks the edit's part as it is.
func (e *editRow) without(total *pb.Field) record.Field {
	held, part := record.Field{Kind: total.Kind, Value: total.Value}, bytes.TrimSpace(fieldOf(e.Edit.Edit, total.Name).GetValue())
	if e.Op == pb.Edit_ADD {
		negated, wasNegative := bytes.CutPrefix(part, []byte("-"))
		if !wasNegative {
			negated = append([]byte("-"), part...)
		}
		return e.sum(&pb.Field{Name: total.Name, Value: negated}, held)
	}
	var items []json.RawMessage
	_ = json.Unmarshal(held.Value, &items) // another value has none
	for i, item := range slices.Backward(items) {
		if record.SameValue(record.Field{Value: item}, record.Field{Value: part}) {
			held.Value, _ = json.Marshal(slices.Delete(items, i, i+1)) // they were valid
			break
		}
	}
	return held
}

// grow is sum for the value that a change starts from. It returns a change from the result, which is empty if that cannot be known.
func (e *editRow) grow(f *pb.Field, c change) change {
	switch {
	case c.creates():
		return changeFrom(e.sum(f, record.NoField))
	case c.Number != "":
		return changeFrom(e.sum(f, record.Field{Value: []byte(c.Number)}))
	case c.List != 0 && e.Op == pb.Edit_APPEND:
		sum := record.AppendToSum(c.List, f.Value)
		return change{Before: &sum, List: sum}
	}
	return change{}
}

func (c change) creates() bool { return c.Before != nil && *c.Before == absent }

func (c change) to(after *uint64, summed bool) change {
	c.After, c.summed = after, summed
	return c
}

// changes returns an edit's whole outline. An earlier format has stored none, so its edits have only what their drafts tell.
func (t *tx) changes(e *editRow) outline {
	o := outline{}
	if e.outline != nil {
		t.fail(json.Unmarshal(e.outline, &o))
	} else if e.overwrites() {
		for f := range t.inCopy(e.name()).record().Body.Fields() {
			o[string(f.Name)] = change{}
		}
	}
	for name, c := range o {
		if e.replaces() {
			o[name] = c.to(new(absent), false)
		}
	}
	for _, f := range e.Fields {
		c := o[f.Name]
		c.Before, c.summed = cmp.Or(f.Seen, c.Before), e.accumulates()
		if !c.summed {
			c.After = new(fingerprintOf(f))
		}
		if c.Before == nil && (e.accumulates() && !f.Existed || e.replaces() && e.outline != nil) {
			c.Before = new(absent)
		}
		o[f.Name] = c
	}
	return o
}

// absent is the fingerprint of a field that a record lacks.
const absent uint64 = 0

// hash returns what a delete with this outline expects of the record at a key.
func (o outline) hash(key record.Key) uint64 {
	return record.OutlineHash(key, func(yield func([]byte, uint64) bool) {
		for name, c := range o {
			if !yield([]byte(name), cmp.Or(c.List, *c.Before)) {
				return
			}
		}
	})
}
