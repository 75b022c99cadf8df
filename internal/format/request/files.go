package request

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"maps"
	"regexp"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// Connector is the device that takes requests, and publishes rows.
const Connector = "grouplog-postgres"

// Files returns the references that PostgreSQL could copy from the put of a request: each for the request's record,
// and those of an edit also under the type and the id of that edit's record. All are in the request's region.
func Files(region string, put *pb.Edit) (uses []*pb.FileUse) {
	add := func(typ, id, column string, value []byte) {
		for hash := range record.FilesIn(pb.Field_JSON, unescaped(value)) {
			uses = append(uses, &pb.FileUse{Hash: hash, Region: region, Type: typ, Id: id, Column: column})
		}
	}
	for _, f := range put.Fields {
		before := len(uses)
		add(put.Type, put.Id, "", f.Value)
		if len(uses) == before {
			continue
		}
		var edits []struct {
			Type, ID string
			Fields   json.RawMessage
		}
		_ = json.Unmarshal(f.Value, &edits) // any other field has none
		for _, e := range edits {
			if record.CheckName("type", e.Type) == nil && record.CheckName("id", e.ID) == nil {
				var fields map[string]json.RawMessage
				_ = json.Unmarshal(e.Fields, &fields) // the connector refuses any other
				for _, name := range slices.Sorted(maps.Keys(fields)) {
					add(e.Type, e.ID, name, fields[name])
				}
			}
		}
	}
	if len(uses) == 0 {
		return nil
	}
	if stream := Of(put).Stream; stream != "" {
		sender := Sender(stream)
		for _, use := range uses {
			use.Sender = sender
			if use.Type != put.Type {
				use.Verdict = VerdictID(sender, put.Id)
			}
		}
	}
	return uses
}

var escape = regexp.MustCompile(`\\(u00[[:xdigit:]]{2}|["\\nrt])`)

// unescaped shows the references that escapes hide from the servers. PostgreSQL's jsonb undoes one level, and a cast of a string another.
func unescaped(text []byte) []byte {
	for level := 0; level < 2 && bytes.IndexByte(text, '\\') >= 0; level++ {
		text = escape.ReplaceAllFunc(text, func(match []byte) []byte {
			switch match[1] {
			case 'u':
				character, _ := hex.AppendDecode(nil, match[4:]) // the pattern has checked it
				return character
			case '"', '\\':
				return match[1:]
			}
			return []byte(" ")
		})
	}
	return text
}
