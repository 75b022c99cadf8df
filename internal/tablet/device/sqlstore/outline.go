package sqlstore

import (
	"cmp"
	"encoding/json"

	"github.com/grouplog/grouplog/proto/pb"
)

// outline is what an edit does to each field, as its author saw it. It has fingerprints in place of the values that others
// have written, so it may stay on the tablet after those are deleted.
type outline map[string]change

// change has a field's fingerprints before and after an edit. Either is nil if it is not known, as a sum is not.
type change struct {
	Before *uint64 `json:",omitempty"`
	After  *uint64 `json:"-"`
}

// absent is the fingerprint of a field that a record lacks.
const absent uint64 = 0

// outlineOf returns, encoded, what an edit that replaces its record has found. The draft of any other tells that.
func (r *editing) outlineOf(e *editRow) []byte {
	if !e.replaces() {
		return nil
	}
	o := outline{}
	for f := range r.record().Body.Fields() {
		o[string(f.Name)] = change{Before: new(f.Fingerprint())}
	}
	data, _ := json.Marshal(o) // it has nothing that could fail
	return data
}

// changes returns an edit's whole outline. An earlier format has stored none, so its edits have only what their drafts tell.
func (t *tx) changes(e *editRow) outline {
	o := outline{}
	if e.outline != nil && e.replaces() {
		t.fail(json.Unmarshal(e.outline, &o))
	} else if e.overwrites() {
		for f := range t.inCopy(e.name()).record().Body.Fields() {
			o[string(f.Name)] = change{}
		}
	}
	for name, c := range o {
		o[name] = change{c.Before, new(absent)}
	}
	for _, f := range e.Fields {
		c := change{Before: cmp.Or(f.Seen, o[f.Name].Before)}
		if !e.accumulates() {
			c.After = new(fingerprintOf(f))
		} else if r := (editing{whole: t.inCopy(e.name()).record()}); c.Before != nil && *c.Before == r.fields().Get(f.Name).Fingerprint() { // the copy still has what it found
			r.apply(e.Edit.Edit)
			c.After = new(r.fields().Get(f.Name).Fingerprint())
		}
		if c.Before == nil && (e.accumulates() && !f.Existed || e.replaces() && e.outline != nil) {
			c.Before = new(absent)
		}
		o[f.Name] = c
	}
	return o
}

// mayHaveLeft reports whether an edit can have changed a field to this value. A put that asks for another, and does not set it, never saw the edit.
func (c change) mayHaveLeft(value *pb.Field) bool {
	if c.Before != nil && *c.Before == fingerprintOf(value) {
		return false
	}
	return c.After == nil && value.Kind != pb.Field_ABSENT || c.After != nil && *c.After == fingerprintOf(value)
}
