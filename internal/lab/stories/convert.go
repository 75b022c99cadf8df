package stories

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/grouplog/grouplog/client"
)

// This file translates between a script's edits, the model's and the library's.

// edit returns what an order comes to for an author who sees this record, or nil for a move to where it is.
func (o order) edit(seen content) *edit {
	e := &edit{op: client.Op(o.op), ref: o.ref, values: o.values, to: o.to, mustBeNew: o.mustBeNew, overwriting: o.overwriting, seen: seen, unnamed: o.unnamed}
	if o.require != place {
		e.require[o.require] = cmp.Or(seen[o.require], removed)
	}
	switch o.op {
	case "move":
		if o.to == o.region {
			return nil
		}
	case "put":
		for s, value := range seen.each() {
			if s != place {
				e.values[s] = cmp.Or(o.values[s], value)
			}
		}
		fallthrough
	case "create":
		e.op = client.OpPut
		for s, value := range e.values.each() {
			e.values[s] = stored(value)
		}
		if !seen.exists() {
			e.values[place] = cmp.Or(o.values[place], placeNames[:1])
		}
	}
	return e
}

func (p *player) clientRef(at ref) client.Ref {
	return client.Ref{Region: p.regions[at.region], Type: recordType, ID: at.id.String()}
}

func (p *player) clientEdit(e *edit) client.Edit {
	made := client.Edit{
		Op: e.op, Ref: p.clientRef(e.ref),
		MustBeNew: e.mustBeNew, Overwrite: e.overwriting,
	}
	if e.op == client.OpMove {
		made.To = p.regions[e.to]
	} else if e.op != client.OpDelete {
		made.Fields = fieldsOf(e.values, e.op == client.OpAppend)
	}
	if e.require != (values{}) {
		made.Require = fieldsOf(e.require, false)
	}
	if e.values[place] != "" {
		made.Place = new(e.values[place])
	}
	return made
}

func (p *player) modelEdit(made client.Edit) (e edit, err error) {
	e = edit{op: made.Op, ref: ref{p.regionOf(made.Region), idOf(made.ID)}, to: max(0, p.regionOf(made.To)), mustBeNew: made.MustBeNew, overwriting: made.Overwrite}
	if e.region < 0 || e.id < 0 {
		return e, fmt.Errorf("no story has the record %v", made.Ref)
	}
	e.require, err = valuesOf(made.Require, nil)
	if err != nil {
		return e, err
	}
	e.values, err = valuesOf(made.Fields, made.Place)
	return e, err
}

func (p *player) regionOf(name string) region { return region(slices.Index(p.regions[:], name)) }

func idOf(name string) id { return id(slices.Index([]string{"x", "y", "z"}, name)) }

func fieldsOf(v values, items bool) client.Fields {
	fields := client.Fields{}
	for s, value := range v.each() {
		if value == removed {
			fields[slotNames[s]] = client.Absent
		} else if s != place {
			fields[slotNames[s]] = encode(s, value, items)
		}
	}
	return fields
}

func valuesOf(fields client.Fields, at *string) (v values, err error) {
	if at != nil {
		v[place] = cmp.Or(*at, "nowhere")
	}
	for name, value := range fields {
		text, ok := value.(json.RawMessage)
		if value == any(client.Absent) {
			text = []byte(removed)
		} else if !ok {
			return v, fmt.Errorf("the field %q holds %v, which is no JSON", name, value)
		}
		if err := v.decode(name, text); err != nil {
			return v, err
		}
	}
	return v, nil
}
