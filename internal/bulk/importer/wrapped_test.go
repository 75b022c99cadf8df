package importer

import (
	"fmt"
	"strings"
	"testing"
)

func TestAWrappedListIsNeverTakenForOneRow(t *testing.T) {
	const rows, records = `[{"id":"a","n":1},{"id":"b","n":2}]`, "r/t//a id=\"a\" n=1\nr/t//b id=\"b\" n=2"
	padding := `"` + strings.Repeat("x", headSize) + `"`
	for file, list := range map[string]string{
		`{"id":"report-88","count":2,"results":` + rows + `}`:                            "results",
		`{"@odata.context":"x","value":` + rows + `,"@odata.nextLink":"y"}`:              "value",
		"{\n \"d\" : {\n  \"id\": 1, \"results\" :\n " + rows + "\n }\n}\n":              "d.results",
		`{"links":[{"rel":"self"}],"meta":{"n":2},"a.b":{"c":` + rows + `},"id":1}`:      "a.b.c",
		`{"id":1,"items":` + rows + `,"long":` + padding + `}`:                           "items",
		`{"features":[{"attributes":{"id":"a","n":1}},{"attributes":{"id":"b","n":2}}]}`: "features",
	} {
		for _, wrong := range []string{"", "other"} {
			m := newMemory()
			if o := m.load(file, Mapping{Type: "t", Region: "r", List: wrong}); len(m.records) > 0 || !strings.Contains(fmt.Sprint(o.err), `"`+list+`"`) {
				t.Errorf("%.90s with --list %q: %v, and %d records", file, wrong, o.err, len(m.records))
			}
		}
		m := newMemory()
		if o := m.load(file, Mapping{Type: "t", Region: "r", List: list}); o.err != nil || m.String() != records {
			t.Errorf("%.90s with its list: %v %q\n%s", file, o.err, o.reasons, m)
		}
	}
	for list, file := range map[string]string{"": `{"id":"report-88","results":[]}`, "results": `{"id":"report-88","error":"busy"}`} {
		if m := newMemory(); m.load(file, Mapping{Type: "t", Region: "r", List: list}).err == nil || len(m.records) > 0 {
			t.Errorf("%s is a record", file)
		}
	}
	for _, pages := range []string{`[{"value":` + rows + `}]`, strings.Repeat(`{"value":`+rows+"}\n", 2)} {
		if o := newMemory().load(pages, Mapping{Type: "t", Region: "r"}); !strings.Contains(fmt.Sprint(o.reasons), `--list "value"`) {
			t.Errorf("%s: %v %q", pages, o.err, o.reasons)
		}
	}
}

func TestARowMayHoldAList(t *testing.T) {
	const row = `{"id":"a","lines":[{"id":1}]}`
	for _, c := range []struct{ name, list, file string }{
		{"", WholeObjects, row}, {"rows.jsonl", "", row}, {"", "", "[" + row + "]"}, {"", "", row + "\n" + row},
		{"", "", `{"id":"a","tags":["x"],"geometry":{"coordinates":[[1,2]]}}`},
		{"", "", `{"type":"Feature","id":"a","geometry":null,"properties":{"lines":[{}]}}`},
		{"", "", `{"_type":"t","_region":"r","_id":"a","_place":"","lines":[{}]}`},
		{"", "lines", `{"_rejected":"mended","id":"a","lines":[{"id":1}]}`},
	} {
		m := newMemory()
		_, err := Run(t.Context(), strings.NewReader(c.file), Options{Mapping: Mapping{Type: "t", Region: "r", List: c.list}, Name: c.name, Sender: m})
		if err != nil || len(m.records) != 1 || !strings.HasPrefix(m.String(), "r/t//a ") {
			t.Errorf("%+v: %v\n%s", c, err, m)
		}
	}
}

func TestEsriPointsArePlacedOnlyInDegrees(t *testing.T) {
	const file = `{"spatialReference":{"wkid":4326},"features":[
		{"attributes":{"id":1},"geometry":{"x":-71.0944,"y":42.3474}},
		{"attributes":{"id":2},"geometry":{"x":"NaN","y":"NaN"}},
		{"attributes":{"id":3},"geometry":{"paths":[[[1,2],[3,4]]]}},
		{"attributes":{"id":4},"geometry":{"x":1,"y":2,"spatialReference":{"wkid":102100}}}]}`
	m, mapping := newMemory(), Mapping{Type: "t", Region: "r", List: "features"}
	o := m.load(file, mapping)
	if want := "r/t//2 id=2\n" + `r/t/drt2yjne/1 geometry={"type":"Point","coordinates":[-71.0944,42.3474]} id=1`; m.String() != want || o.Rejected != 2 {
		t.Errorf("%v %q\n%s", o.err, o.reasons, m)
	}
	if o := m.load(strings.ReplaceAll(o.rejects, "102100", "4326"), mapping); len(m.records) != 3 {
		t.Errorf("the mended rejects: %v %q\n%s", o.err, o.reasons, m)
	}
	m = newMemory()
	if o := m.load(strings.Replace(file, "4326", "2249", 1), mapping); len(m.records) > 0 || !strings.Contains(fmt.Sprint(o.err), "WGS 84") {
		t.Errorf("in a projection: %v\n%s", o.err, m)
	}
}
