package sqlstore

import (
	"cmp"
	"encoding/json"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// outline is what an edit does to each field, as its author saw it. It has fingerprints in place of the values that others
// have written, so it may stay on the tablet after those are deleted.
type outline map[string]change

// change has a field's fingerprints before and after an edit. Either is nil if it is not known.
type change struct {
	Before *uint64 `json:",omitempty"`
	After  *uint64 `json:",omitempty"`
	Number string  `json:",omitempty"` // what an add started from. A number's fingerprint would hardly hide it
	summed bool    // After is a sum or a longer list
}

// found returns the field as it was before, if more than its fingerprint is known.
func (c change) found() (_ record.Field, known bool) {
	if c.Before != nil && *c.Before == absent {
		return record.NoField, true
	}
	return record.Field{Value: []byte(c.Number)}, c.Number != ""
}

// outlineOf returns as much of an edit's outline as its draft does not tell, encoded.
func (r *editing) outlineOf(e *editRow) []byte {
	o := outline{}
	switch {
	case e.accumulates():
		for _, f := range e.Fields {
			if held := r.fields().Get(f.Name); len(held.Value) <= record.LongestSeenTotal {
				o[f.Name], _ = e.grow(f, held)
			}
		}
	case e.replaces():
		for f := range r.record().Body.Fields() {
			o[string(f.Name)] = change{Before: new(f.Fingerprint())}
		}
	default:
		return nil
	}
	return o.encode()
}

func (o outline) encode() []byte {
	data, _ := json.Marshal(o) // it has nothing that could fail
	return data
}

// grow returns what one field of an add or an append does to a value, and the result.
func (e *editRow) grow(f *pb.Field, held record.Field) (c change, grown record.Field) {
	r := editing{whole: record.Record{Key: record.MakeKey("", e.Id), Body: record.MakeBody([]*pb.Field{{Name: f.Name, Kind: held.Kind, Value: held.Value}})}}
	if r.apply(&pb.Edit{Op: e.Op, Fields: []*pb.Field{{Name: f.Name, Kind: f.Kind, Value: f.Value}}}) == nil && e.Op == pb.Edit_ADD {
		c.Number = string(held.Value)
	}
	grown = r.fields().Get(f.Name)
	c.After = new(grown.Fingerprint())
	return c, grown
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
			o[name] = change{Before: c.Before, After: new(absent)}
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
			if !yield([]byte(name), *c.Before) {
				return
			}
		}
	})
}
