package request

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A request that has failed may be made again under other ids: by its user, on each copy of the store, and by the office.
// Each of those says where its parts come from, so that the connector lets none count twice.

// Part is one field of an add or an append, or else a whole edit.
type Part struct {
	Edit  int    `json:"edit"` // its index
	Field string `json:"field,omitempty"`
}

// Origin says which request first had a part.
type Origin struct {
	Part
	Request   string `json:"request"`    // its id, in the same stream
	FirstEdit int    `json:"first_edit"` // the edit's index there
	// Again says that the part may apply twice, since its user has asked for its values anew.
	Again bool `json:"again,omitempty"`
}

// OriginPrefix starts the name of an Origin's mark. A session's Marker has only hexadecimal digits.
const OriginPrefix = "="

// Marker is the name of the mark that a row gets when a request applies this part again. It is empty for one that may apply twice.
// So a tablet can tell that its retry will add nothing, though the row has it from a request that the tablet does not know.
func (o Origin) Marker(stream string) string {
	if o.Again {
		return ""
	}
	return OriginPrefix + Sender(fmt.Sprintf("%s/%s/%d/%s", stream, o.Request, o.FirstEdit, o.Field))
}

// HaveOrigins reports whether any of the marks is an Origin's.
func (m Marks) HaveOrigins() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(m)), func(name string) bool { return strings.HasPrefix(name, OriginPrefix) })
}

// Preempt reports whether another request has applied a part that this one repeats. PostgreSQL then applies nothing of this one.
func (m Marks) Preempt(r Request) bool {
	return slices.ContainsFunc(r.Repeats, func(o Origin) bool { return !o.Again && m[o.Marker(r.Stream)] != nil })
}

// Origins returns those of all the parts of the request with this id.
func (r Request) Origins(id string) (all []Origin) {
	var edits []struct {
		Op     string
		Fields values
	}
	_ = json.Unmarshal(r.Edits, &edits) // a member that does not fit leaves its edit one part
	repeated := map[Part]Origin{}
	for _, o := range r.Repeats {
		repeated[o.Part] = o
	}
	for i, e := range edits {
		fields := []string{""}
		if len(e.Fields) > 0 && (e.Op == "add" || e.Op == "append") {
			fields = slices.Sorted(maps.Keys(e.Fields))
		}
		for _, field := range fields {
			o, found := repeated[Part{i, field}]
			if !found {
				o = Origin{Part: Part{i, field}, Request: id, FirstEdit: i}
			}
			all = append(all, o)
		}
	}
	return all
}
