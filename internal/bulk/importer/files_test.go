package importer

import (
	"bytes"
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"github.com/grouplog/grouplog/internal/format/geo"
	"github.com/grouplog/grouplog/internal/format/record"
)

// fileCase is a file, and either the records that it gives or the start of what is said against it.
type fileCase struct {
	name, text string
	mapping    Mapping
	records    string
	complaint  string
}

func runCases(t *testing.T, cases []fileCase) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			if c.mapping.Type == "" {
				c.mapping.Type, c.mapping.Region = "t", "r"
			}
			m := newMemory()
			o := m.load(c.text, c.mapping)
			said := strings.Join(o.reasons, "\n")
			if o.err != nil {
				said += o.err.Error()
			}
			if m.String() != c.records || !strings.Contains(said, c.complaint) || c.complaint == "" && said != "" {
				t.Errorf("said %.300q, and stored\n%.500s", said, m)
			}
		})
	}
}

func collection(features ...string) string {
	return `{"type":"FeatureCollection","features":[{"type":"Feature",` + strings.Join(features, `},{"type":"Feature",`) + "}]}"
}

func TestAnEmptyCellTakesNoOtherColumn(t *testing.T) {
	byID := Mapping{ID: []string{"ID"}}
	runCases(t, []fileCase{
		{"CSV", "id,ID\n1,500\n2,\n", byID, `r/t//500 ID="500" id="1"`, "line 3: it has no id"},
		{"lines", "{\"id\":2}\n{\"id\":1,\"ID\":500}", byID, `r/t//500 ID=500 id=1`, "line 1: it has no id"},
		{"property", collection(`"id":1,"properties":{"ID":5}`, `"id":2,"properties":{}`), byID, `r/t//5 ID=5 id=1`, "feature 2: it has no id"},
		{"feature", collection(`"id":1,"properties":{}`, `"properties":{"id":2}`), Mapping{}, `r/t//1 id=1`, "feature 2: it has no id"},
		{"region", "id,zone,Zone\n1,a,\n", Mapping{RegionColumn: "Zone"}, `r/t//1 id="1" zone="a"`, ""},
		{"ambiguous", "Id,ID\n1,2\n", Mapping{}, "", `"id" could mean "ID" or "Id"`},
		{"accents", "Nume\u0301ro\n1\n", Mapping{ID: []string{"numéro"}}, "r/t//1 Nume\u0301ro=\"1\"", ""},
		{"far down", "{\"id\":1}" + strings.Repeat("\n", headSize) + `{"ID":2}`, byID, "", `has both "ID" and "id"`},
	})
}

func TestJoinedFilesAreReadByTheirOwnHeaders(t *testing.T) {
	const first, both = "id,a\n1,x\n", "r/t//1 a=\"x\" id=\"1\"\nr/t//2 a=\"y\" id=\"2\""
	runCases(t, []fileCase{
		{"mark", first + "\ufeff\"id\",a\n2,y\n", Mapping{}, both, ""},
		{"case", first + "ID, A\r\n2,y\r\n", Mapping{}, both, ""},
		{"order", first + "a,id\ny,2\n", Mapping{}, both, ""},
		{"order and back", "id,a\na,id\nx,1\nid,a\n2,y\n", Mapping{}, both, ""},
		{"other column", first + "id,b\n2,y\n", Mapping{}, `r/t//1 a="x" id="1"`, "line 3: it looks like the header of another file"},
		{"other column first", first + "b,id\ny,2\n", Mapping{}, `r/t//1 a="x" id="1"`, "line 3: it looks like the header of another file"},
		{"a name as a value", "id,a\n1,id\nx,a\n", Mapping{}, "r/t//1 a=\"id\" id=\"1\"\nr/t//x a=\"a\" id=\"x\"", ""},
		{"other name for the id", first + "key,a\n2,y\n", Mapping{}, `r/t//1 a="x" id="1"`, "line 3: it looks like the header of another file"},
		{"lines", "\ufeff{\"id\":\"1\",\"a\":\"x\"}\n\ufeff{\"id\":\"2\",\"a\":\"y\"}", Mapping{}, both, ""},
		{"features twice", `{"type":"FeatureCollection","features":[],"features":[{}]}`, Mapping{}, "", "a second list"},
	})
}

func TestLineBreaksInCells(t *testing.T) {
	runCases(t, []fileCase{
		{"verbatim", "id,a\r\n1,\"x\r\ny\rz\"\r\n", Mapping{Verbatim: true}, `r/t//1 a="x\r\ny\rz" id="1"`, ""},
		{"verbatim with returns", "id,a\r1,\"x\ry\"\r", Mapping{Verbatim: true}, `r/t//1 a="x\ry" id="1"`, ""},
		{"cleaned", "id,a\r\n1,\"x\r\ny\"\r\n", Mapping{}, `r/t//1 a="x\ny" id="1"`, ""},
		{"returns with a newline in a cell", "id,a\r1,\"x\ny\"\r2,\r,z", Mapping{}, "r/t//1 a=\"x\\ny\" id=\"1\"\nr/t//2 id=\"2\"", "line 5: it has no id"},
	})
}

func TestRowsAreCutAsTheStandardLibraryWritesThem(t *testing.T) {
	cell := rapid.StringOf(rapid.RuneFrom([]rune("a, \"\r\né")))
	rapid.Check(t, func(t *rapid.T) {
		rows := rapid.SliceOf(rapid.SliceOfN(cell, 2, 4)).Draw(t, "rows")
		var file bytes.Buffer
		if err := csv.NewWriter(&file).WriteAll(rows); err != nil {
			t.Fatal(err)
		}
		s := newRowScanner(&file, dialect{separator: ','})
		s.in.Buffer(make([]byte, 2), maxRowSize)
		for _, want := range rows {
			if r, err := s.next(); err != nil || !slices.Equal(r.cells, want) {
				t.Fatalf("got %q, %v, %v; want %q", r.cells, r.err, err, want)
			}
		}
		if _, err := s.next(); err != io.EOF {
			t.Fatal(err)
		}
	})
}

func TestARowThatIsCutShortIsNotStored(t *testing.T) {
	m := newMemory()
	text := "id,a\n" + strings.Repeat("\n", headSize) + "1,whole\n2,par"
	_, err := Run(t.Context(), io.MultiReader(strings.NewReader(text), iotest.ErrReader(io.ErrUnexpectedEOF)), Options{Mapping: Mapping{Type: "t", Region: "r"}, Sender: m})
	if err == nil || m.String() != `r/t//1 a="whole" id="1"` {
		t.Errorf("%v\n%s", err, m)
	}
}

func TestNumbersAreNeverGuessed(t *testing.T) {
	n := func(decimal string) Mapping { return Mapping{Numbers: []string{"n"}, Decimal: decimal} }
	runCases(t, []fileCase{
		{"semicolons", "id;n\n1;20.000\n2;0.125\n", n(""), `r/t//2 id="2" n=0.125`, "line 2: \"n\" holds \"20.000\", which depends on the decimal mark"},
		{"tabs and decimal commas", "id\tn\tx\n1\t20.000\t1,5\n", n(""), "", "--decimal"},
		{"commas", "id,n\n1,20.000\n", n(""), `r/t//1 id="1" n=20.000`, ""},
		{"comma", "id;n\n1;20.000\n2;-1.234,50\n3;1.5\n", n(DecimalComma), "r/t//1 id=\"1\" n=20000\nr/t//2 id=\"2\" n=-1234.50", "line 4"},
		{"point", "id;n\n1;20.000\n2;1,234.5\n3;1,5\n", n(DecimalPoint), "r/t//1 id=\"1\" n=20.000\nr/t//2 id=\"2\" n=1234.5", "line 4"},
		{"JSON's own", `{"id":1,"n":20.000}`, n(DecimalComma), "r/t//1 id=1 n=20.000", ""},
	})
}

func TestBadBytesRejectTheirRowInAnyEncoding(t *testing.T) {
	for name, text := range map[string]string{
		"utf-8": "id\n1\nM\xfcller\n", "shift_jis": "id\n1\n\x93\x8c\x8b\xff\x9e\n", "windows-1253": "id\n1\n\xd2\n", "gb18030": "id\n1\n\xff\n",
		"utf-16le": "i\x00d\x00\n\x001\x00\n\x00\x00\xd8a\x00\n\x00", "utf-16be": "\xfe\xff\x00i\x00d\x00\n\x001\x00\n\xd8\x00\x00a",
	} {
		m, mapping := newMemory(), Mapping{Type: "t", Region: "r", Encoding: name}
		first := m.load(text, mapping)
		if again := m.load(first.rejects, mapping); first.Rejected != 1 || again.Rejected != 1 || m.String() != `r/t//1 id="1"` {
			t.Errorf("%s: %v %q, then %v %q\n%s", name, first.err, first.reasons, again.err, again.reasons, m)
		}
	}
	genuine, _ := unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String("id\n\ufffd\n")
	runCases(t, []fileCase{{"a file's own replacement character", genuine, Mapping{}, "r/t//\ufffd id=\"\ufffd\"", ""}})
}

func TestARejectsFileIsReadByTheSameFlags(t *testing.T) {
	for _, text := range []string{"id,n\nK\xf6ln,x7\n", "\ufeffid,n\nKöln,x7\n", "id,n\rK\xf6ln,x7\r", "{\"id\":\"K\xf6ln\",\"n\":\"x7\"}", "n,id\nid,n\nK\xf6ln,x7\n"} {
		m, mapping := newMemory(), Mapping{Type: "t", Region: "r", Encoding: "windows-1252", Numbers: []string{"n"}}
		o := m.load(strings.ReplaceAll(m.load(text, mapping).rejects, "x7", "7"), mapping)
		if m.String() != `r/t//Köln id="Köln" n=7` {
			t.Errorf("%q: %v %q\n%s", text, o.err, o.reasons, m)
		}
	}
}

func TestARowThatTheServerRefusesStopsNoOther(t *testing.T) {
	m := newMemory()
	m.refuse = "2"
	o := m.load("id,a\n1,x\n2,y\n3,z\n4,"+strings.Repeat("w", record.MaxSize-8), Mapping{Type: "t", Region: "r"})
	if o.err != nil || o.Changed != 2 || o.Rejected != 2 || o.Unchanged != 0 || !strings.Contains(o.rejects, "\"line 3: rule: not so\",2,y\n") || !strings.Contains(o.rejects, ",4,www") {
		t.Errorf("%v %+v %q", o.err, o.Report, o.reasons)
	}
}

func TestTheRejectsFileNeverReplacesUnreadInput(t *testing.T) {
	const text = "id,a\n1,x\n"
	path, m := filepath.Join(t.TempDir(), "mended.csv"), newMemory()
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	job := Job{Mapping: Mapping{Type: "t", Region: "r"}, Path: "-", Stdin: file, RejectsPath: path, Log: t.Output(), Connect: func(context.Context) Sender { return m }}
	if _, err := job.Run(t.Context()); err == nil {
		t.Error("the input was taken as the rejects file")
	}
	job.Stdin = io.MultiReader(file) // as through a pipe
	if report, err := job.Run(t.Context()); err != nil || report.Changed != 1 {
		t.Errorf("%v %+v", err, report)
	}
}

func TestACheckpointDoesNotCountAfterARestore(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	t.Setenv("HOME", t.TempDir())
	m := newMemory()
	job := Job{Mapping: poles, Path: filepath.Join(t.TempDir(), "poles.csv"), Log: t.Output(), Connect: func(context.Context) Sender { return m }}
	if err := os.WriteFile(job.Path, []byte(manyRows(30_000, 40)), 0o600); err != nil {
		t.Fatal(err)
	}
	m.limit = 12
	if _, err := job.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "--resume") {
		t.Fatal(err)
	}
	m, job.Resume = newMemory(), true
	m.restores++
	if report, err := job.Run(t.Context()); err != nil || len(m.records) != 30_000 {
		t.Errorf("%v %+v", err, report)
	}
}

func TestAnExportGoesWhereItIsTold(t *testing.T) {
	const export = `{"_region":"north","_type":"order","_id":"1","_place":"p","a":1}`
	runCases(t, []fileCase{
		{"region and type", export, Mapping{Region: "training", Type: "copy"}, "training/copy/p/1 a=1", ""},
		{"another flag", export, Mapping{ID: []string{"a"}}, "", "give only --region and --type"},
	})
}

func TestAFeatureKeepsItsOtherMembers(t *testing.T) {
	runCases(t, []fileCase{
		{"members", collection(`"id":1,"title":"a","bbox":[0, 0],"name":"b","properties":{"name":"c"}`), Mapping{}, `r/t//1 bbox=[0,0] feature.name="b" id=1 name="c" title="a"`, ""},
		{"id", collection(`"id":1,"properties":{"id":2,"k":3}`), Mapping{ID: []string{"k"}}, `r/t//3 feature.id=1 id=2 k=3`, ""},
		{"projected", `{"type":"FeatureCollection","crs":{"properties":{"name":"EPSG:3857"}},"features":[]}`, Mapping{}, "", "EPSG:3857"},
		{"degrees", `{"type":"FeatureCollection","crs":{"properties":{"name":"urn:ogc:def:crs:OGC:1.3:CRS84"}},"features":[]}`, Mapping{}, "", ""},
	})
}

func TestEveryGeometryIsPlacedWhereItLies(t *testing.T) {
	for geometry, want := range map[string][2]float64{
		`{"geometries":[{"coordinates":[10,50]},{"geometries":[{"coordinates":[[10,50],[12,52]]}]}],"type":"GeometryCollection"}`: {51, 11},
		`{"coordinates":[1,2,300],"survey":{"coordinates":[50,60]},"bbox":[7,7,8,8]}`:                                             {2, 1},
		`{"coordinates":[[[[178,-17],[180,-17],[180,-16]]],[[[-180,-17],[-179,-16]]],[]]}`:                                        {-16.5, 179.5},
		`{"coordinates":[[179,0],[-177,2]]}`:                          {1, -179},
		`{"coordinates":[[[-180,-90],[180,-90],[180,90],[-180,90]]]}`: {0, 0},
		`{"coordinates":[[-120,40],[10,50],[140,35]]}`:                {50, 10},
	} {
		at, known, err := geo.MiddleOf([]byte(geometry))
		if err != nil || !known || math.Hypot(at.Latitude-want[0], at.Longitude-want[1]) > 1e-9 {
			t.Errorf("%s: %v %v", geometry, at, err)
		}
	}
	for geometry, want := range map[string]string{
		`{"geometries":[]}`: "<nil>", `{"coordinates":[]}`: "<nil>", `{"coordinates":[1]}`: "no latitude", `{"coordinates":[1,null]}`: "not a number",
		`"POINT (1 2)"`: "not a GeoJSON object", `{"coordinates":[[-500,1],[500,1]]}`: "not WGS 84",
	} {
		if _, known, err := geo.MiddleOf([]byte(geometry)); known || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: %v", geometry, err)
		}
	}
}

func TestARegionKeepsItsBytesUnlessItsTwinIsInUse(t *testing.T) {
	const composed, separate = "São", "Sa\u0303o"
	regions := func(m *memory, rows ...string) (names []string) {
		text := "id,area\n"
		for i, region := range rows {
			text += fmt.Sprintf("%d,%s\n", i, region)
		}
		for _, region := range m.load(text, Mapping{Type: "t", RegionColumn: "area"}).Regions {
			names = append(names, region.Name)
		}
		return names
	}
	if got := regions(newMemory(), separate, composed); !slices.Equal(got, []string{separate}) {
		t.Errorf("a new region is %+q", got)
	}
	m := newMemory()
	regions(m, composed)
	if got := regions(m, separate); !slices.Equal(got, []string{composed}) {
		t.Errorf("beside its twin, a region is %+q", got)
	}
	m.records[address{record.Table{Region: separate, Type: "t"}, "9"}] = record.Record{Key: "\x009"}
	if got := regions(m, separate, composed); len(got) != 2 {
		t.Errorf("two stored regions became %+q", got)
	}
}

func TestAnEnormousLineIsRefusedInLittleMemory(t *testing.T) {
	commas := strings.Repeat(",", 30<<20)
	for text, want := range map[string]string{
		"id,a\n" + commas + "\n1,x\n": "line 2: it has more than 16384 cells",
		commas:                        "line 1: it has more than 16384 cells",
		"id,a\n" + commas + commas:    "line 2: it is longer than 32 MiB",
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		var said string
		_, err := Run(t.Context(), strings.NewReader(text), Options{Mapping: Mapping{Type: "t", Region: "r"}, Rejected: func(reason string) { said = reason }})
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; !strings.Contains(fmt.Sprint(said, err), want) || allocated > 200<<20 {
			t.Errorf("%q, %v, with %d MiB allocated; want %q", said, err, allocated>>20, want)
		}
	}
}
