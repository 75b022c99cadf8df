// Package flat spells a record's fields as the columns or members of an export, and reads them back byte for byte.
//
// A value that the format can hold as it is goes under the field's own name. Any other goes under the name, a colon
// and its form. In CSV, a cell that a spreadsheet would run as a formula gets an apostrophe before it.
package flat

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// The columns that say which record a row is. A file that has all four is an export.
const (
	Region = "_region"
	Type   = "_type"
	ID     = "_id"
	Place  = "_place"
)

// Identity lists those columns, in the order that exports have them.
var Identity = []string{Region, Type, ID, Place}

// Geometry is the field that holds a GeoJSON feature's geometry.
const Geometry = "geometry"

// Derived marks an exported feature whose geometry was made from other fields, and is not itself stored.
// It holds that geometry as text, which shows whether the feature has been moved since.
// In a point, the member "fields" names those of its longitude and latitude. Releases up to 0.3.0 wrote true.
const Derived = "_derived_geometry"

// The forms of a value.
const (
	formValue  = ":value"  // as it is; spelled out only after a name that could be mistaken
	formJSON   = ":json"   // in CSV: JSON text
	formBytes  = ":base64" // raw bytes
	formJSON64 = ":json64" // JSON text with white space that the file would not keep, in base64
)

// Member returns the name and JSON text that stand for f in a JSON object.
func Member(f record.Field) (name string, value []byte) {
	if form := base64Form(f); form != "" {
		return string(f.Name) + form, []byte(`"` + base64Text(f) + `"`)
	}
	return ownName(string(f.Name)), f.Value
}

// Cell returns the column and text that stand for f in a CSV row.
func Cell(f record.Field) (column, text string) {
	form := FormOf(f)
	return form.Column(string(f.Name)), form.Text(f)
}

// Form is the way in which a CSV cell holds a value. With a field's name, it says which column that goes in.
type Form string

// FormOf returns the form of f's cell, which costs much less than the cell.
func FormOf(f record.Field) Form {
	if form := base64Form(f); form != "" {
		return Form(form)
	}
	if isPlainText(f.Value) {
		return formValue
	}
	return formJSON
}

// Column returns the header's cell for a field in this form.
func (form Form) Column(name string) string {
	if form == formValue {
		return Guard(ownName(name))
	}
	return Guard(name + string(form))
}

// Text returns the cell of a field that has this form.
func (form Form) Text(f record.Field) string {
	switch {
	case form == formJSON:
		return Guard(string(f.Value))
	case form != formValue:
		return Guard(base64Text(f))
	case bytes.IndexByte(f.Value, '\\') < 0:
		return Guard(string(f.Value[1 : len(f.Value)-1]))
	}
	text, _ := jsontext.AppendUnquote(nil, f.Value) // FormOf has done so
	return Guard(string(text))
}

// base64Form returns "" for a value that a file keeps as text.
func base64Form(f record.Field) string {
	switch {
	case f.Kind == pb.Field_BYTES:
		return formBytes
	case record.IsPlainString(f.Value):
		return ""
	case bytes.ContainsAny(f.Value, "\r\n") || len(bytes.TrimSpace(f.Value)) != len(f.Value) || !jsontext.Value(f.Value).IsValid():
		return formJSON64
	}
	return ""
}

func base64Text(f record.Field) string {
	if f.Kind == pb.Field_BYTES && len(f.Value) == 0 {
		return "=" // an empty cell would mean no field
	}
	return base64.StdEncoding.EncodeToString(f.Value)
}

// isPlainText reports whether a valid value is a JSON string whose text, quoted again, gives the same bytes.
func isPlainText(value []byte) bool {
	if len(value) <= 2 || value[0] != '"' {
		return false
	}
	if bytes.IndexByte(value, '\\') < 0 {
		return true
	}
	text, err := jsontext.AppendUnquote(nil, value)
	again, _ := jsontext.AppendQuote(nil, text)
	return err == nil && bytes.Equal(again, value) && bytes.IndexByte(text, '\r') < 0
}

func ownName(name string) string {
	if name == "" || name[0] == '_' || strings.Contains(name, ":") {
		return name + formValue
	}
	return name
}

// cutForm parts a member's or column's name into that of its field and its form, which may be empty.
func cutForm(column string) (name, form string) {
	at := max(strings.LastIndexByte(column, ':'), 0)
	switch column[at:] {
	case formValue, formJSON, formBytes, formJSON64:
		return column[:at], column[at:]
	}
	return column, ""
}

// FieldOf returns the name of the field that an export's column holds.
func FieldOf(column string) string {
	name, _ := cutForm(column)
	return name
}

// Restore turns a member or cell of an export, given as JSON, back into the field that it stands for.
func Restore(f *pb.Field) error {
	name, form := cutForm(f.Name)
	if form != "" && form != formValue {
		text, err := jsontext.AppendUnquote(nil, f.Value)
		if err == nil && form != formJSON {
			text, err = base64.RawStdEncoding.AppendDecode(nil, bytes.TrimRight(text, "="))
		}
		if err != nil {
			return fmt.Errorf("%q does not hold what its name says: %w", f.Name, err)
		}
		if form == formJSON && !json.Valid(text) {
			return fmt.Errorf("%q holds %.40q, which is not JSON: write a number like 1200.5, true or false in lower case, and text in quotes", f.Name, text)
		}
		f.Value = text
		if form == formBytes {
			f.Kind = pb.Field_BYTES
		}
	}
	f.Name = name
	return nil
}

var negativeNumber = regexp.MustCompile(`^-\d+(\.\d+)?$`)

// Guard keeps a CSV cell from being run as a formula. It also escapes a carriage return, which CSV readers may drop.
func Guard(text string) string {
	if strings.Contains(text, "\r") {
		return "'" + strconv.Quote(text)
	}
	if needsGuard(text) {
		return "'" + text
	}
	return text
}

// needsGuard is also true of a text that Unguard would otherwise change.
func needsGuard(text string) bool {
	bare := strings.TrimLeft(text, "'")
	if bare != text && strings.HasPrefix(bare, `"`) {
		return true
	}
	return bare != "" && strings.IndexByte("=+-@\t", bare[0]) >= 0 && !negativeNumber.MatchString(text)
}

// Unguard undoes Guard. Exports without the column Exported guarded every text that starts with an apostrophe.
func Unguard(text string, hasExported bool) string {
	if hasExported && !needsGuard(text) {
		return text
	}
	text, guarded := strings.CutPrefix(text, "'")
	if guarded && strings.HasPrefix(text, `"`) {
		if plain, err := strconv.Unquote(text); err == nil {
			return plain
		}
	}
	return text
}
