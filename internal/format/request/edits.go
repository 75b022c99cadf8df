package request

import (
	"encoding/json"
	"fmt"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// Edit is one of a request's edits, as the customer's function gets it.
type Edit struct {
	Op      string  `json:"op"`
	Region  string  `json:"region"`
	Type    string  `json:"type"`
	ID      string  `json:"id"`
	Place   *string `json:"place,omitempty"`
	Fields  values  `json:"fields"`
	Seen    values  `json:"seen,omitzero"` // what the edit replaces, if its author saw a record
	Require values  `json:"require,omitempty"`
	IfNew   bool    `json:"if_new,omitempty"`
}

type values map[string]json.RawMessage

// longestSeen keeps the values that an edit replaces from making its request too large.
const longestSeen = 16 << 10

var opNames = map[pb.Edit_Op]string{pb.Edit_PUT: "put", pb.Edit_PATCH: "patch", pb.Edit_DELETE: "delete", pb.Edit_ADD: "add", pb.Edit_APPEND: "append"}

// Describe returns an edit whose author saw this record.
func Describe(region string, e *pb.Edit, seen record.Record) Edit {
	edit := Edit{
		Op: opNames[e.Op], Region: region, Type: e.Type, ID: e.Id, Place: e.Place,
		Fields: valuesOf(e.Fields), Require: valuesOf(e.Require), IfNew: e.RequireHash != nil,
	}
	if !seen.Exists() {
		return edit
	}
	edit.Seen = values{}
	for f := range seen.Body.Fields() {
		name := string(f.Name)
		replaced := edit.Fields[name] != nil || e.Op == pb.Edit_PUT || e.Op == pb.Edit_DELETE
		if replaced && name != MarksField && len(f.Value) <= longestSeen {
			edit.Seen[name] = valueOf(f.Kind, f.Value)
		}
	}
	return edit
}

func valuesOf(fields []*pb.Field) values {
	all := values{}
	for _, f := range fields {
		if f.Name != MarksField { // a put leaves it out, since the app never sees it
			all[f.Name] = valueOf(f.Kind, f.Value)
		}
	}
	return all
}

// valueOf spells raw bytes as PostgreSQL reads a bytea.
func valueOf(kind pb.Field_Kind, value []byte) json.RawMessage {
	switch kind {
	case pb.Field_ABSENT:
		return []byte("null")
	case pb.Field_BYTES:
		return fmt.Appendf(nil, `"\\x%x"`, value)
	}
	return value
}
