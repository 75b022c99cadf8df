package client

import (
	"bytes"
	"cmp"
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"slices"
	"unicode/utf8"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
	"github.com/grouplog/grouplog/internal/tablet/device/versions"
	"github.com/grouplog/grouplog/proto/pb"
)

// Fleet is the region that every device may read.
const Fleet = record.FleetRegion

// Ref names a record.
type Ref struct {
	Region string `json:"region"`
	Type   string `json:"type"`
	ID     string `json:"id"`
}

func (r Ref) String() string { return r.Region + "/" + r.Type + "/" + r.ID }

// Fields are a record's values by name. A []byte is stored as raw bytes, a json.RawMessage exactly as it is,
// and any other value as its JSON. Fields that the library returns hold only the first two kinds, and Absent.
type Fields map[string]any

// Absent is the value that removes a field in a Patch, and requires that there is none in a precondition.
var Absent absent

type absent struct{}

// MarshalJSON writes null.
func (absent) MarshalJSON() ([]byte, error) { return []byte("null"), nil }

// Decode fills a struct or a map from the fields, as encoding/json would from an object.
func (f Fields) Decode(into any) error {
	text, err := json.Marshal(f)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

func (f Fields) encode() ([]*pb.Field, error) {
	fields := make([]*pb.Field, 0, len(f))
	for name, value := range f {
		field := &pb.Field{Name: name}
		switch v := value.(type) {
		case absent:
			field.Kind = pb.Field_ABSENT
		case []byte:
			field.Kind, field.Value = pb.Field_BYTES, v
		case json.RawMessage:
			field.Value = v
		default:
			if text, ok := v.(string); ok && !utf8.ValidString(text) {
				return nil, wire.Refuse(record.CodeInvalid, "field %q is not UTF-8 text: store it as bytes", name)
			}
			var text bytes.Buffer
			encoder := json.NewEncoder(&text)
			encoder.SetEscapeHTML(false)
			if err := encoder.Encode(v); err != nil {
				return nil, wire.Refuse(record.CodeInvalid, "field %q: %v", name, err)
			}
			field.Value = bytes.TrimSuffix(text.Bytes(), []byte("\n"))
		}
		fields = append(fields, field)
	}
	// A steady order compresses better.
	slices.SortFunc(fields, func(a, b *pb.Field) int { return cmp.Compare(a.Name, b.Name) })
	return fields, nil
}

func valueOf(kind pb.Field_Kind, value []byte) any {
	switch kind {
	case pb.Field_ABSENT:
		return Absent
	case pb.Field_BYTES:
		return append([]byte{}, value...)
	}
	return json.RawMessage(value)
}

func decodeFields(fields []*pb.Field) Fields {
	if len(fields) == 0 {
		return nil
	}
	decoded := make(Fields, len(fields))
	for _, f := range fields {
		decoded[f.Name] = valueOf(f.Kind, f.Value)
	}
	return decoded
}

// Scan reads the column "fields" of a Query.
func (f *Fields) Scan(column any) error {
	body, ok := column.([]byte)
	if !ok && column != nil {
		return fmt.Errorf("cannot read fields from a %T", column)
	}
	*f = fieldsOf(bytes.Clone(body))
	return nil
}

func fieldsOf(body record.Body) Fields {
	fields := Fields{}
	for field := range body.Fields() {
		fields[string(field.Name)] = valueOf(field.Kind, field.Value)
	}
	delete(fields, request.MarksField)
	return fields
}

// State says how a record stands with the server.
type State string

// The states.
const (
	Synced     State = "synced"  // as the server had it at the last sync
	Pending    State = "pending" // it has an edit that is not saved yet
	Saved      State = "saved"   // its edits are saved, and the download that includes them is still to come
	HasProblem State = "problem" // see Problems
)

// Record is a record as the app sees it, with pending edits applied.
type Record struct {
	Ref
	Place   string  `json:"place"`
	State   State   `json:"state"`
	Fields  Fields  `json:"fields"`
	Version Version `json:"version,omitempty"` // as it was read, whatever the app then does to Fields
}

// Version says what a record was when it was read, without its values. It is short text, which an app can keep with a draft. See Edit.From.
type Version string

// NoRecord is the version of a record that was not found.
const NoRecord Version = versions.None

func (r *Record) setBody(body []byte) {
	r.Fields = fieldsOf(body)
	r.Version = Version(versions.Text(record.Record{Key: record.MakeKey(r.Place, r.ID), Body: body}))
}

// Get returns a record, or ErrNotFound.
func (c *Client) Get(ctx context.Context, ref Ref) (Record, error) {
	return get(sqlstore.Within(ctx, &versions.Scope{Table: record.Table{Region: ref.Region, Type: ref.Type}, ID: ref.ID}), c.read, ref)
}

// access is Client.read or Client.use.
type access func(work func(*opening) error) error

func get(ctx context.Context, use access, ref Ref) (Record, error) {
	for r, err := range selectRecords(ctx, use, "region = ? AND type = ? AND id = ?", ref.Region, ref.Type, ref.ID) {
		return r, err
	}
	return Record{}, fmt.Errorf("%s: %w", ref, ErrNotFound)
}

// List yields the records of one region and type, by place and then id.
func (c *Client) List(ctx context.Context, region, typ string) iter.Seq2[Record, error] {
	ctx = sqlstore.Within(ctx, &versions.Scope{Table: record.Table{Region: region, Type: typ}})
	return c.Select(ctx, "region = ? AND type = ? ORDER BY key", region, typ)
}

// Select yields the records that match an SQL condition over the columns that Query describes. It may end in ORDER BY or LIMIT.
func (c *Client) Select(ctx context.Context, where string, args ...any) iter.Seq2[Record, error] {
	return selectRecords(ctx, c.read, where, args...)
}

func selectRecords(ctx context.Context, use access, where string, args ...any) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		var rows *sql.Rows
		var more bool
		// Until the app has seen a row, the query can start again on a store that was erased or repaired.
		err := use(func(o *opening) (err error) {
			rows, err = o.store.Query(ctx, "SELECT region, type, id, place, state, fields FROM records WHERE "+where, args...)
			if err != nil {
				return err
			}
			more = rows.Next()
			if errors.Is(rows.Err(), ErrErased) {
				return ErrClosed
			}
			return rows.Err()
		})
		if err != nil {
			yield(Record{}, err)
			return
		}
		defer func() { _ = rows.Close() }() // Err has the same to say
		for ; more; more = rows.Next() {
			var r Record
			var body []byte
			err := rows.Scan(&r.Region, &r.Type, &r.ID, &r.Place, &r.State, &body)
			r.setBody(body)
			if !yield(r, err) || err != nil {
				return
			}
		}
		if err := rows.Err(); err != nil {
			yield(Record{}, err)
		}
	}
}

// Query runs read-only SQL over the view "records": the needed records with pending edits applied, as of one moment.
// Its columns are region, type, id, place, state, fields, and key, which sorts by place and then id.
// field(fields, 'name') is one field as an SQL value, and field_json(fields, 'name') its exact JSON text. version(key, fields) is the record's Version.
// Close the rows when done; they hold up no edit or sync.
func (c *Client) Query(ctx context.Context, query string, args ...any) (rows *sql.Rows, err error) {
	err = c.read(func(o *opening) (err error) {
		rows, err = o.store.Query(ctx, query, args...)
		return err
	})
	return rows, err
}
