package office

import (
	"bytes"
	"net/http"
	"slices"
	"strings"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// Change is what an edit asks for, apart from which record it names.
type Change struct {
	Place *string `json:"place,omitzero"`
	Content
	Seen        *Content `json:"seen,omitzero"` // the values that the writer saw; a patch finds conflicts by them
	Require     *Content `json:"require,omitzero"`
	RequireHash *Hash    `json:"require_hash,omitzero"`
	MovedTo     string   `json:"moved_to,omitzero"`
}

func (c *Change) readConditions(header http.Header) error {
	match, noneMatch := header.Values("If-Match"), header.Values("If-None-Match")
	given := slices.Concat(match, noneMatch)
	if len(given) == 0 {
		return nil
	}
	if slices.Contains(given, "") {
		return emptyCondition("If-Match or If-None-Match")
	}
	var hash Hash
	if c.RequireHash != nil || len(given) > 1 || noneMatch != nil && noneMatch[0] != "*" ||
		match != nil && hash.UnmarshalText([]byte(strings.Trim(match[0], `"`))) != nil {
		return wire.Refuse(wire.CodeMalformed, "give one of require_hash, If-Match with a record's hash, and If-None-Match: *")
	}
	c.RequireHash = &hash
	return nil
}

// Edit is one edit of an upload.
type Edit struct {
	Op   string `json:"op"`
	Type string `json:"type"`
	ID   string `json:"id"`
	Change
}

var operationsByName = map[string]pb.Edit_Op{
	"put": pb.Edit_PUT, "patch": pb.Edit_PATCH, "delete": pb.Edit_DELETE, "add": pb.Edit_ADD, "append": pb.Edit_APPEND, "move": pb.Edit_MOVE,
}

// proto returns the edit.
func (e *Edit) proto() (edit *pb.Edit, err error) {
	op, known := operationsByName[strings.ToLower(e.Op)]
	if !known {
		return nil, wire.Refuse(wire.CodeMalformed, "op is %.20q, and must be put, patch, delete, add, append or move", e.Op)
	}
	if op == pb.Edit_PUT && !bytes.HasPrefix(e.Fields, []byte("{")) && len(e.Bytes) == 0 {
		return nil, wire.Refuse(wire.CodeMalformed, `a put replaces the whole record, so it needs an object as its "fields", even if that is {}`)
	}
	if op != pb.Edit_MOVE && e.MovedTo != "" {
		return nil, wire.Refuse(wire.CodeMalformed, `"moved_to" belongs to a move, which takes the record there in one step`)
	}
	if op != pb.Edit_PATCH && e.Seen != nil {
		return nil, wire.Refuse(wire.CodeMalformed, `"seen" belongs to a patch: guard any other edit with "require", "require_hash" or If-Match`)
	}
	edit = &pb.Edit{Op: op, Type: e.Type, Id: e.ID, Place: e.Place, RequireHash: (*uint64)(e.RequireHash), MovedTo: e.MovedTo}
	edit.Fields, err = e.fields()
	if err != nil {
		return nil, err
	}
	edit.Require, err = condition("require", e.Require)
	if err != nil {
		return nil, err
	}
	seen, err := condition("seen", e.Seen)
	for _, f := range seen {
		if i, found := slices.BinarySearchFunc(edit.Fields, f.Name, func(g *pb.Field, name string) int { return strings.Compare(g.Name, name) }); found {
			edit.Fields[i].Seen = new(record.Field{Value: f.Value, Kind: f.Kind}.Fingerprint())
		}
	}
	return edit, err
}

func condition(name string, c *Content) ([]*pb.Field, error) {
	if c == nil {
		return nil, nil
	}
	fields, err := c.fields()
	if err == nil && len(fields) == 0 {
		err = emptyCondition(name)
	}
	return fields, err
}

// edits is an EditList, encoded an edit at a time as it is read. Decoded, a million small fields would take 150 MB.
type edits struct {
	encoded       []byte
	count, fields int
	types         []string
	moves         bool
}

func (list *edits) add(e *pb.Edit) (err error) {
	list.count, list.fields, list.moves = list.count+1, list.fields+len(e.Fields)+len(e.Require), list.moves || e.Op == pb.Edit_MOVE
	if !slices.Contains(list.types, e.Type) {
		list.types = append(list.types, e.Type)
	}
	if list.count > wire.MaxUploadEdits || list.fields > maxFields || len(list.types) > wire.MaxUploadTypes {
		return wire.Refuse(wire.CodeTooLarge, "an upload may hold at most %d edits, %d fields and %d types", wire.MaxUploadEdits, maxFields, wire.MaxUploadTypes)
	}
	one := &pb.EditList{Edits: []*pb.Edit{e}}
	if len(list.encoded)+proto.Size(one) > wire.MaxUploadSize {
		return wire.Refuse(wire.CodeTooLarge, "an upload may hold at most %d bytes, uncompressed", wire.MaxUploadSize)
	}
	list.encoded, err = proto.MarshalOptions{Deterministic: true}.MarshalAppend(list.encoded, one)
	if err != nil {
		return wire.Refuse(wire.CodeMalformed, "%v", err)
	}
	return nil
}

// pack returns the edits as an upload. If they are atomic, they are one call.
func (list *edits) pack(region string, atomic bool) (_ *pb.Upload, err error) {
	content := list.encoded
	if atomic && list.count > 0 {
		// The call has no time, so that a request which is sent again has the same content.
		content, err = proto.MarshalOptions{}.MarshalAppend(content, &pb.EditList{Calls: []*pb.Call{{Edits: uint32(list.count)}}})
	}
	return wire.Pack(region, list.types, content), err
}

func (list *edits) UnmarshalJSONFrom(d *jsontext.Decoder) error {
	if d.PeekKind() != '[' {
		return wire.Refuse(wire.CodeMalformed, `"edits" must be a list`)
	}
	return eachInside(d, func(string) error {
		var e Edit
		if err := jsonv2.UnmarshalDecode(d, &e); err != nil {
			return err
		}
		edit, err := e.proto()
		if err != nil {
			refusal := wire.RefusalFor(err)
			return wire.Refuse(refusal.Code, "edit %d: %s", list.count, refusal.Message)
		}
		return list.add(edit)
	})
}
