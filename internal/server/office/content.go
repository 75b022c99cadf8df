package office

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// Content is fields as JSON: those that hold JSON, those that hold raw bytes, and those that are absent.
type Content struct {
	Fields jsontext.Value    `json:"fields,omitzero"` // an object; its values are never decoded, so long numbers survive
	Bytes  map[string][]byte `json:"bytes,omitzero"`
	Absent []string          `json:"absent,omitzero"`
}

// size is about that of the values.
func (c Content) size() int {
	size := len(c.Fields)
	for name, value := range c.Bytes {
		size += len(name) + len(value)
	}
	return size
}

func contentOf(body record.Body) Content {
	size := 2
	for f := range body.Fields() {
		if f.Kind == pb.Field_JSON {
			size += len(f.Name) + len(f.Value) + 4
		}
	}
	c := Content{Fields: append(make([]byte, 0, size), '{')}
	for f := range body.Fields() {
		switch f.Kind {
		case pb.Field_ABSENT:
			c.Absent = append(c.Absent, string(f.Name))
		case pb.Field_BYTES:
			if c.Bytes == nil {
				c.Bytes = map[string][]byte{}
			}
			c.Bytes[string(f.Name)] = f.Value
		case pb.Field_JSON:
			c.Fields = appendMember(c.Fields, f)
		}
	}
	c.Fields = append(c.Fields, '}')
	return c
}

// appendMember adds a field to an object that is open.
func appendMember(object []byte, f record.Field) []byte {
	if len(object) > 1 {
		object = append(object, ',')
	}
	object, _ = jsontext.AppendQuote(object, f.Name) // stored names are UTF-8
	return append(append(object, ':'), f.Value...)
}

// Summary is the content on one line, for a person.
func (c Content) Summary() string {
	text := oneLine(c.Fields)
	for _, name := range slices.Sorted(maps.Keys(c.Bytes)) {
		text += fmt.Sprintf(" %q: base64 %s", name, base64.StdEncoding.EncodeToString(c.Bytes[name]))
	}
	for _, name := range c.Absent {
		text += fmt.Sprintf(" %q: absent", name)
	}
	return text
}

// oneLine drops the white space between JSON tokens, and keeps their spelling.
func oneLine(value jsontext.Value) string {
	if compact, err := jsontext.AppendFormat(nil, value, asStored); err == nil {
		return string(compact)
	}
	return string(value)
}

// fields returns the content in order of name, with white space between JSON tokens removed.
func (c Content) fields() ([]*pb.Field, error) {
	var fields []*pb.Field
	add := func(name string, value []byte, kind pb.Field_Kind) {
		fields = append(fields, &pb.Field{Name: name, Value: value, Kind: kind})
	}
	if len(c.Fields) > 0 && string(c.Fields) != "null" {
		d := jsontext.NewDecoder(bytes.NewBuffer(c.Fields), asStored)
		if open, err := d.ReadToken(); err != nil || open.Kind() != '{' {
			return nil, wire.Refuse(wire.CodeMalformed, `"fields" must be an object`)
		}
		for d.PeekKind() == '"' {
			token, err := d.ReadToken()
			if err != nil {
				return nil, err
			}
			name := token.String()
			value, err := d.ReadValue()
			if err != nil {
				return nil, err
			}
			end := int(d.InputOffset())
			value = c.Fields[end-len(value) : end : end]
			if bytes.ContainsAny(value, " \t\r\n") && value[0] != '"' { // a large value is worth not copying
				value = jsontext.Value(oneLine(value))
			}
			add(name, value, pb.Field_JSON)
		}
	}
	for name, value := range c.Bytes {
		add(name, value, pb.Field_BYTES)
	}
	for _, name := range c.Absent {
		add(name, nil, pb.Field_ABSENT)
	}
	slices.SortStableFunc(fields, func(a, b *pb.Field) int { return strings.Compare(a.Name, b.Name) })
	return fields, nil
}

// Hash is a 64-bit number as 16 hex digits, since many JSON readers would round it.
type Hash uint64

func (h Hash) String() string { return fmt.Sprintf("%016x", uint64(h)) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	*h = Hash(n)
	if err != nil {
		return fmt.Errorf("%.40q is not a hash of up to 16 hex digits", text)
	}
	return nil
}

// Record is a record as reads return it.
type Record struct {
	ID    string `json:"id"`
	Place string `json:"place"`
	Hash  Hash   `json:"hash"`
	Content
	Spelled map[string][]byte `json:"spelled,omitzero"` // on request: the JSON values that may have lost white space in Fields
}

func recordOf(r record.Record) Record {
	return Record{ID: r.Key.ID(), Place: r.Key.Place(), Hash: Hash(r.Hash()), Content: contentOf(r.Body)}
}

// Update is one call's effect on one record.
type Update struct {
	Op    string  `json:"op"` // put, patch or delete
	ID    string  `json:"id"`
	Place *string `json:"place,omitzero"` // of a put
	Content
	Appended jsontext.Value `json:"appended,omitzero"` // of a patch: by field, the items added to the end of its list
}

// Summary is the update's values on one line, for a person.
func (u Update) Summary() string {
	text := u.Content.Summary()
	if u.Appended != nil {
		text += " appended " + oneLine(u.Appended)
	}
	if u.Place != nil && *u.Place != "" {
		text += fmt.Sprintf(" at %q", *u.Place)
	}
	return text
}

func appendedOf(patch record.Body) jsontext.Value {
	object := []byte("{")
	for f := range patch.Fields() {
		if f.Kind == pb.Field_APPENDED {
			object = appendMember(object, f)
		}
	}
	if len(object) == 1 {
		return nil
	}
	return append(object, '}')
}

func updateOf(u record.Update) Update {
	switch u.Op {
	case record.Put:
		return Update{Op: "put", ID: u.ID, Place: new(u.Key.Place()), Content: contentOf(u.Body)}
	case record.Patch:
		return Update{Op: "patch", ID: u.ID, Content: contentOf(u.Body), Appended: appendedOf(u.Body)}
	}
	return Update{Op: "delete", ID: u.ID}
}

// Conflict is values that lost.
type Conflict struct {
	ID        string    `json:"id"` // within its region
	Region    string    `json:"region"`
	Type      string    `json:"type"`
	Record    string    `json:"record"`
	Code      string    `json:"code"`
	Op        string    `json:"op"`
	Writer    string    `json:"writer"` // of the edit that met the conflict; after overwrote, that is the winner
	Author    string    `json:"author"`
	Time      time.Time `json:"time"`
	Lost      Content   `json:"lost"`
	LostPlace *string   `json:"lost_place,omitzero"`
	MovedTo   string    `json:"moved_to,omitzero"`
	// LoserUnknown marks one that a search by writer includes because the history no longer tells whose values lost.
	LoserUnknown bool `json:"loser_unknown,omitzero"`
}

func conflictOf(region string, c *pb.Conflict) Conflict {
	return Conflict{
		ID: c.Id, Region: region, Type: c.Type, Record: c.Record, Code: c.Code, Op: strings.ToLower(c.Op.String()),
		Writer: c.Device, Author: cmp.Or(c.User, c.Device), Time: time.UnixMilli(c.TimeMs).UTC(), Lost: contentOf(record.MakeBody(c.Lost)),
		LostPlace: c.LostPlace, MovedTo: c.MovedTo,
	}
}
