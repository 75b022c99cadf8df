package importer

import (
	"strings"
	"testing"

	"github.com/mmcloughlin/geohash"

	"github.com/grouplog/grouplog/internal/bulk/exporter"
	"github.com/grouplog/grouplog/internal/format/record"
)

func TestThePlaceOfAnExportedRowFollowsItsCoordinates(t *testing.T) {
	const (
		table   = "id,lat,lon,height\n1,42.3474,-71.0944,9\n"
		feature = `{"type":"Feature","id":"1","geometry":{"type":"Point","coordinates":[-71.0944,42.3474]},"properties":{"height":9}}`
	)
	before, after := geohash.EncodeWithPrecision(42.3474, -71.0944, 6), geohash.EncodeWithPrecision(41.5, -71.0944, 6)
	columns, plain := Mapping{Type: "t", Region: "r", Latitude: "lat", Longitude: "lon", Geohash: 6}, Mapping{Type: "t", Region: "r", Geohash: 6}
	for name, c := range map[string]struct {
		file    string
		mapping Mapping
		edits   []string
		want    string // nothing if the row is rejected
	}{
		"untouched":           {table, columns, nil, before},
		"latitude":            {table, columns, []string{"42.3474", "41.5"}, after},
		"geometry":            {feature, plain, []string{"42.3474", "41.5"}, after},
		"with its own place":  {table, columns, []string{"42.3474", "41.5", before, "shed"}, "shed"},
		"off the globe":       {table, columns, []string{"42.3474", "423.474"}, ""},
		"placed by hand":      {"id,lat,lon,at\n1,42.3474,-71.0944,shed\n", Mapping{Type: "t", Region: "r", PlaceColumn: "at"}, []string{"42.3474", "41.5"}, "shed"},
		"without coordinates": {table, columns, []string{"42.3474", "", "-71.0944", ""}, before},
	} {
		for _, format := range []string{exporter.CSV, exporter.Lines, exporter.GeoJSON} {
			m, at := newMemory(), address{record.Table{Region: "r", Type: "t"}, "1"}
			m.load(c.file, c.mapping)
			var file strings.Builder
			_, err := exporter.Write(&file, func(visit func(record.Table, record.Record) error) error { return visit(at.table, m.records[at]) }, exporter.Options{Format: format})
			m = newMemory()
			o := m.load(strings.NewReplacer(c.edits...).Replace(file.String()), Mapping{})
			if r, loaded := m.records[at]; err != nil || o.err != nil || loaded != (c.want != "") || loaded && r.Key.Place() != c.want {
				t.Errorf("%s in %s: %v %v %q\n%s", name, format, err, o.err, o.reasons, m)
			}
		}
	}
}

func TestACopyOfAnExportedRowIsPlacedByItsOwnCoordinates(t *testing.T) {
	m, at := newMemory(), address{record.Table{Region: "r", Type: "t"}, "P-1"}
	m.load("id,lat,lon\nP-1,42.3474,-71.0944\n", Mapping{Type: "t", Region: "r", Latitude: "lat", Longitude: "lon"})
	var file strings.Builder
	_, err := exporter.Write(&file, func(visit func(record.Table, record.Record) error) error { return visit(at.table, m.records[at]) }, exporter.Options{Format: exporter.CSV})
	if err != nil {
		t.Fatal(err)
	}
	for _, copied := range []address{{at.table, "P-2"}, {record.Table{Region: "r", Type: "other"}, "P-1"}} {
		m.load(strings.NewReplacer("P-1", copied.id, "42.3474", "41.5").Replace(file.String()), Mapping{Type: copied.table.Type, Edited: []string{"lat"}})
		if r, loaded := m.records[copied]; !loaded || r.Key.Place() != geohash.EncodeWithPrecision(41.5, -71.0944, DefaultGeohash) {
			t.Errorf("%v:\n%s", copied, m)
		}
	}
}
