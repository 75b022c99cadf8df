package importer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/grouplog/grouplog/internal/format/flat"
)

// Web services wrap their rows in an object, under a name of their own. Such a file looks like one row that holds a list, so the user must say which it is.

// WholeObjects, as Mapping.List, says that the file's own objects are the rows.
const WholeObjects = "."

// deepestList is how many objects may wrap a list that is looked for.
const deepestList = 8

// enterList reads an object up to the first item of the list at a path of names, which are joined by dots.
// unsupported tells of a projection that the object names before it.
func enterList(d *jsontext.Decoder, path string) (found bool, unsupported error) {
	if open, err := d.ReadToken(); err != nil || open.Kind() != '{' {
		return false, nil
	}
	for d.PeekKind() == '"' {
		token, _ := d.ReadToken() // a failure recurs at the next read
		name := token.String()
		if name == path && d.PeekKind() == '[' {
			_, err := d.ReadToken()
			return err == nil, unsupported
		}
		if rest, within := strings.CutPrefix(path, name+"."); within && d.PeekKind() == '{' {
			return enterList(d, rest)
		}
		value, err := d.ReadValue()
		if err != nil {
			break
		}
		unsupported = errors.Join(unsupported, checkReferenceSystem(name, value))
	}
	return false, nil
}

// listsIn returns the paths of an object's lists that may hold rows, as far as its text goes.
func listsIn(object []byte) (paths []string) {
	d := jsontext.NewDecoder(bytes.NewReader(object), lenient...)
	var walk func(prefix string)
	walk = func(prefix string) {
		for _, err := d.ReadToken(); err == nil && d.PeekKind() == '"'; {
			token, _ := d.ReadToken() // a failure recurs at the next read
			name, kind := token.String(), d.PeekKind()
			if kind == '{' && name != flat.Geometry && d.StackDepth() < deepestList {
				walk(prefix + name + ".")
				continue
			}
			value := bytes.TrimLeft(object[d.InputOffset():], ": \t\r\n")
			if kind == '[' && bytes.IndexAny(bytes.TrimSpace(value[1:]), "{[]") == 0 {
				paths = append(paths, prefix+name)
			}
			err = d.SkipValue()
		}
		_, _ = d.ReadToken() // the closing brace
	}
	if d.PeekKind() == '{' {
		walk("")
	}
	return paths
}

// listAdvice says how to import the rows of an object's lists. It is empty if there are none.
func listAdvice(object []byte) string {
	paths := listsIn(object)
	if len(paths) == 0 {
		return ""
	}
	if len(paths) == 1 {
		return fmt.Sprintf("; if the rows are in its list %q, give --list %[1]q", paths[0])
	}
	return fmt.Sprintf("; if the rows are in one of its lists %.60q, name that with --list", paths[:min(len(paths), 10)])
}

// checkUnwrapped refuses a file that is one object with a list, unless it is known to be a row.
func checkUnwrapped(head []byte, name string, m *Mapping) error {
	if m.List == WholeObjects || isMarked(head) {
		return nil
	}
	d := jsontext.NewDecoder(bytes.NewReader(head), lenient...)
	object, err := d.ReadValue()
	object = bytes.Clone(object)
	if err != nil {
		object = head // it is longer, or broken
	} else if _, err := d.ReadToken(); err != io.EOF || isKnownRow(object) {
		return nil
	}
	switch advice := listAdvice(object); {
	case m.List != "":
		return fmt.Errorf("the file is one object, with no list %q in its first %d MiB%s", m.List, headSize>>20, advice)
	case advice == "" || slices.Contains([]string{".jsonl", ".ndjson"}, extensionOf(name)):
		return nil
	default:
		return fmt.Errorf("the file is one object%s; if it is one row, give --list %s", advice, WholeObjects)
	}
}

// isMarked reports whether a file starts as exports and rejects files do, whose rows are never wrapped.
func isMarked(head []byte) bool {
	return bytes.HasPrefix(head, []byte(`{"`+flat.Region+`"`)) || bytes.HasPrefix(head, []byte(`{"`+reasonColumn+`"`))
}

// isKnownRow reports whether an object is an export's row or a feature.
func isKnownRow(object []byte) bool {
	v := new(values)
	return v.addMembers(object) == nil && (v.hasIdentity() || v.isFeature() || v.isEsriFeature())
}

// isEsriFeature reports whether the row is as ArcGIS writes it: attributes, and perhaps a geometry.
func (v *values) isEsriFeature() bool {
	attributes := v.get("attributes")
	return len(attributes) > 0 && attributes[0] == '{' && (len(v.fields) == 1 || len(v.fields) == 2 && v.get(flat.Geometry) != nil)
}

// fromEsri makes such a row's members those of a GeoJSON feature.
func (v *values) fromEsri() error {
	v.add("properties", v.take("attributes"))
	geometry := v.take(flat.Geometry)
	if isNull(geometry) {
		return nil
	}
	var point struct {
		X      jsontext.Value `json:"x"`
		Y      jsontext.Value `json:"y"`
		Z      jsontext.Value `json:"z"`
		System jsontext.Value `json:"spatialReference"`
	}
	if json.Unmarshal(geometry, &point) != nil || point.X == nil {
		return errors.New("its geometry is in Esri's format, and is not a point: ask the service for f=geojson")
	}
	if point.X.Kind() != '0' || point.Y.Kind() != '0' {
		return nil // an empty point has null or "NaN"
	}
	position := slices.Concat(point.X, []byte(","), point.Y)
	if point.Z.Kind() == '0' {
		position = fmt.Appendf(position, ",%s", point.Z)
	}
	v.add(flat.Geometry, fmt.Appendf(nil, `{"type":"Point","coordinates":[%s]}`, position))
	return checkReferenceSystem("spatialReference", point.System)
}
