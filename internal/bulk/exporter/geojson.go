package exporter

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/grouplog/grouplog/internal/format/flat"
	"github.com/grouplog/grouplog/internal/format/geo"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// coordinates names a table's fields of latitude and longitude.
type coordinates [2]string

func writeGeoJSON(out *bufio.Writer, walk Walk, options Options) (summary Summary, err error) {
	fields, err := findCoordinates(walk, options)
	if err != nil {
		return summary, err
	}
	_, _ = out.WriteString(`{"type":"FeatureCollection","features":[`) // out keeps its first error
	err = walk(func(t record.Table, r record.Record) error {
		summary.Records++
		geometry, asStored := geometryOf(r.Body.Get(flat.Geometry))
		mark := geometry
		if names, found := fields[t]; geometry == nil && found {
			var unreadable error
			geometry, unreadable = names.point(r.Body)
			mark = names.mark(geometry)
			if unreadable != nil && summary.Shortfall == nil {
				summary.Shortfall = fmt.Errorf("some records got no point; the first is %q in %s: %w", r.Key.ID(), t, unreadable)
			}
		}
		if geometry == nil {
			summary.WithoutGeometry++
		}
		line := out.AvailableBuffer()
		if summary.Records > 1 {
			line = append(line, ',')
		}
		_, err := out.Write(appendFeature(append(line, '\n'), t, r, geometry, mark, asStored))
		return err
	})
	if err == nil {
		_, err = out.WriteString("\n]}\n")
	}
	return summary, err
}

// findCoordinates finds the fields that the options mean in each table, as an import finds its columns.
func findCoordinates(walk Walk, options Options) (map[record.Table]coordinates, error) {
	if options.Latitude == "" {
		return nil, nil
	}
	names := map[record.Table]map[string]bool{}
	err := walk(func(t record.Table, r record.Record) error {
		if names[t] == nil {
			names[t] = map[string]bool{}
		}
		for f := range r.Body.Fields() {
			if !names[t][string(f.Name)] {
				names[t][string(f.Name)] = true
			}
		}
		return nil
	})
	found := map[record.Table]coordinates{}
	for t, has := range names {
		all := slices.Collect(maps.Keys(has))
		latitude, latitudeErr := flat.FindName(all, options.Latitude)
		longitude, longitudeErr := flat.FindName(all, options.Longitude)
		err = cmp.Or(err, latitudeErr, longitudeErr)
		if has[latitude] && has[longitude] {
			found[t] = coordinates{latitude, longitude}
		}
	}
	if err == nil && len(found) == 0 && !slices.ContainsFunc(slices.Collect(maps.Values(names)), func(has map[string]bool) bool { return has[flat.Geometry] }) {
		err = fmt.Errorf("no table has the fields %q and %q", options.Latitude, options.Longitude)
	}
	return found, err
}

// point returns nil for a record that has neither coordinate.
func (c coordinates) point(body record.Body) ([]byte, error) {
	var text [2]string
	for i, name := range c {
		text[i] = string(bytes.TrimSpace(body.Get(name).Value))
		if text[i] == "null" {
			text[i] = ""
		} else if unquoted, err := jsontext.AppendUnquote(nil, text[i]); err == nil {
			text[i] = string(bytes.TrimSpace(unquoted))
		}
	}
	if text == [2]string{} {
		return nil, nil
	}
	latitude, latitudeOK := geo.Degrees(text[0])
	longitude, longitudeOK := geo.Degrees(text[1])
	if !latitudeOK || !longitudeOK || math.Abs(latitude) > 90 || math.Abs(longitude) > 180 {
		return nil, fmt.Errorf("%.40q and %.40q are not degrees of latitude and longitude", text[0], text[1])
	}
	return fmt.Appendf(nil, `{"type":"Point","coordinates":[%v,%v]}`, longitude, latitude), nil
}

// mark returns a point with the names of its fields, as flat.Derived holds it.
func (c coordinates) mark(point []byte) []byte {
	if point == nil {
		return nil
	}
	mark := append(slices.Clone(point[:len(point)-1]), `,"fields":[`...)
	return append(appendString(append(appendString(mark, c[1]), ','), c[0]), "]}"...)
}

// geometryOf returns a field's GeoJSON geometry, if it is one, and whether that has the field's very bytes.
func geometryOf(f record.Field) (geometry []byte, asStored bool) {
	text := jsontext.Value(f.Value)
	if f.Kind != pb.Field_JSON || text.Kind() != '{' || !text.IsValid() || geo.Positions(text, func(_, _ float64) {}) != nil ||
		!bytes.Contains(text, []byte(`"coordinates"`)) && !bytes.Contains(text, []byte(`"geometries"`)) {
		return nil, false
	}
	if name, _ := flat.Member(f); name == flat.Geometry {
		return text, true
	}
	geometry, _ = jsontext.AppendFormat(nil, text, jsontext.PreserveRawStrings(true)) // it is valid
	return geometry, false
}

func appendFeature(dst []byte, t record.Table, r record.Record, geometry, mark []byte, asStored bool) []byte {
	dst = append(appendString(append(dst, `{"type":"Feature","id":`...), r.Key.ID()), `,"geometry":`...)
	dst = append(dst, geometry...)
	if geometry == nil {
		dst = append(dst, "null"...)
	}
	dst = appendMembers(append(dst, `,"properties":`...), t, r, asStored)
	if geometry != nil && !asStored {
		dst = appendString(append(dst, `,"`+flat.Derived+`":`...), string(mark))
	}
	return append(dst, "}}"...)
}
