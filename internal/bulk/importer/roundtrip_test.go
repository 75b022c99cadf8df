package importer

import (
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
	"pgregory.net/rapid"

	"github.com/grouplog/grouplog/internal/bulk/exporter"
	"github.com/grouplog/grouplog/internal/format/flat"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

var awkwardText = rapid.OneOf(
	rapid.SampledFrom([]string{
		"type", "properties", "features", "id", flat.Geometry, flat.ID, flat.Derived, reasonColumn, "a:json", "a:value", "a:b", " a ", "11.0", "007",
		"=1+1", "-5", "-x", "'", "@a", "a\r\nb", "a\rb", "a, \"b\"", "e\u0301", "Feature", `\.`, "\ufeff", "a;b;c;d;e;f;g",
	}),
	rapid.StringOfN(rapid.Rune().Filter(func(r rune) bool { return r != 0 }), 1, 8, -1),
)

var awkwardField = rapid.Custom(func(t *rapid.T) *pb.Field {
	f := &pb.Field{Name: rapid.OneOf(awkwardText, rapid.Just("")).Draw(t, "name")}
	switch rapid.IntRange(0, 2).Draw(t, "kind") {
	case 0:
		f.Value, _ = jsontext.AppendQuote(nil, awkwardText.Draw(t, "text"))
	case 1:
		f.Kind, f.Value = pb.Field_BYTES, rapid.SliceOfN(rapid.Byte(), 0, 5).Draw(t, "bytes")
	default:
		f.Value = []byte(rapid.SampledFrom([]string{
			`""`, `" "`, `null`, `-1.50`, ` 1`, "[1,\r\n2]", `{"a": 1}`, `{"a":1,"a":2}`, `"\u003c"`, `"\ud800"`, `"\u0000"`, `90071992547409931`,
			`{"type": "Point", "coordinates":[1,2]}`, `[{"type":"Feature"}]`, `"42.5"`,
		}).Draw(t, "json"))
	}
	return f
})

func TestImportingAnExportChangesNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newMemory()
		for range rapid.IntRange(1, 4).Draw(t, "records") {
			at := address{record.Table{Region: awkwardText.Draw(t, "region"), Type: awkwardText.Draw(t, "type")}, awkwardText.Draw(t, "id")}
			fields := rapid.SliceOfNDistinct(awkwardField, 0, 6, (*pb.Field).GetName).Draw(t, "fields")
			place := rapid.OneOf(awkwardText, rapid.Just("")).Draw(t, "place")
			m.records[at] = record.Record{Key: record.MakeKey(place, at.id), Body: record.MakeBody(fields)}
		}
		walk := func(visit func(record.Table, record.Record) error) error {
			for at, r := range m.records {
				if err := visit(at.table, r); err != nil {
					return err
				}
			}
			return nil
		}
		for _, options := range []exporter.Options{
			{Format: exporter.CSV}, {Format: exporter.XLSX}, {Format: exporter.Lines}, {Format: exporter.GeoJSON}, {Format: exporter.GeoJSON, Latitude: "id", Longitude: "id"},
		} {
			var file strings.Builder
			summary, err := exporter.Write(&file, walk, options)
			count := summary.Records
			if err != nil && options.Latitude != "" && strings.Contains(err.Error(), "no table has the fields") {
				continue
			}
			if err != nil || int(count) != len(m.records) {
				t.Fatalf("%d records: %v", count, err)
			}
			before := m.String()
			if o := m.load(file.String(), Mapping{}); o.err != nil || o.Unchanged != count || o.Rows != count {
				t.Fatalf("%v %q %+v\n%s\nbefore:\n%s\nafter:\n%s", o.err, o.reasons, o.Report, &file, before, m)
			}
		}
	})
}
