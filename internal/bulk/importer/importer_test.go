package importer

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

type address struct {
	table record.Table
	id    string
}

// memory is a Sender that applies uploads to a map.
type memory struct {
	mu       sync.Mutex
	records  map[address]record.Record
	uploads  int
	limit    int // if set, how many uploads it takes before it fails, for all but the first region
	restores int
	refuse   string // the id of a record that it rejects
}

func newMemory() *memory { return &memory{records: map[address]record.Record{}} }

func (m *memory) Close() error { return nil }

func (m *memory) Identity() (string, error) { return fmt.Sprint(m.restores), nil }

func (m *memory) Tables() (tables []record.Table, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for at := range m.records {
		tables = append(tables, at.table)
	}
	return tables, nil
}

func (m *memory) Find(string, map[string][]string) ([]Holder, error) { return nil, nil }

func (m *memory) Do(string, []*pb.Edit) (*pb.Receipt, error) { return nil, errors.ErrUnsupported }

func (m *memory) SendUpload(upload *pb.Upload, done func(*pb.Receipt) error) error {
	list, _, err := wire.DecodeUpload(upload)
	if err != nil {
		return err
	}
	edits := list.Edits
	m.mu.Lock()
	defer m.mu.Unlock()
	m.uploads++
	if m.limit > 0 && m.uploads > m.limit && upload.Region != "r0" {
		return errors.New("the cluster is down")
	}
	receipt := new(pb.Receipt)
	for i, e := range edits {
		if e.Id == m.refuse {
			receipt.Outcomes = append(receipt.Outcomes, &pb.Outcome{Edit: uint32(i), Rejection: &pb.Error{Code: "rule", Message: "not so"}})
			continue
		}
		at := address{record.Table{Region: upload.Region, Type: e.Type}, e.Id}
		if next := record.Evaluate(m.records[at], e, nil).Record; next.Hash() != m.records[at].Hash() {
			m.records[at] = next
			receipt.Changed++
		}
	}
	return done(receipt)
}

// String lists the records as region/type/place/id and their fields.
func (m *memory) String() string {
	var lines []string
	for at, r := range m.records {
		line := fmt.Sprintf("%s/%s/%s", at.table, r.Key.Place(), at.id)
		for f := range r.Body.Fields() {
			line += fmt.Sprintf(" %s=%s", f.Name, f.Value)
		}
		lines = append(lines, line)
	}
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}

type outcome struct {
	*Report
	reasons []string
	rejects string
	err     error
}

func (m *memory) load(text string, mapping Mapping) outcome {
	var o outcome
	var rejects strings.Builder
	o.Report, o.err = Run(context.Background(), strings.NewReader(text), Options{
		Mapping: mapping, Sender: m, Rejects: &rejects, Rejected: func(reason string) { o.reasons = append(o.reasons, reason) },
	})
	o.rejects = rejects.String()
	return o
}

var poles = Mapping{Type: "pole", ID: []string{"id"}, RegionColumn: "area", Region: "other", Latitude: "lat", Longitude: "lon"}

const polesCSV = `id,area,lat,lon,note
007,11.0,57.64911,10.40744,"leans, 5°"
90071992547409931,,,,"say ""hi"""
`

const polesWanted = `11/pole/u4pruydq/007 area="11.0" id="007" lat="57.64911" lon="10.40744" note="leans, 5°"
other/pole//90071992547409931 id="90071992547409931" note="say \"hi\""`

func TestWaysToSaveATableGiveTheSameRecords(t *testing.T) {
	var zipped bytes.Buffer
	zip := gzip.NewWriter(&zipped)
	_, writeErr := zip.Write([]byte(polesCSV))
	wide, wideErr := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(polesCSV)
	if err := errors.Join(writeErr, zip.Close(), wideErr); err != nil {
		t.Fatal(err)
	}
	separated := func(by string) string {
		return strings.ReplaceAll(strings.ReplaceAll(polesCSV, ",", by), "leans"+by, "leans,")
	}
	for name, text := range map[string]string{
		"clean":           polesCSV,
		"gzip":            zipped.String(),
		"UTF-16":          wide,
		"byte order mark": "\ufeff" + polesCSV,
		"CRLF":            strings.ReplaceAll(polesCSV, "\n", "\r\n"),
		"CR":              strings.ReplaceAll(polesCSV, "\n", "\r"),
		"no last newline": strings.TrimSpace(polesCSV),
		"semicolons":      "sep=;\n" + separated(";"),
		"tabs":            separated("\t"),
		"spaces":          separated(", "),
		"title":           "Poles, north\n\nid\n" + polesCSV,
		"empty rows":      strings.Replace(polesCSV, "\n", "\n\n  \n", 1) + ",,,,\n",
		"empty column":    strings.ReplaceAll(polesCSV, "\n", ",\n"),
		"joined twice":    polesCSV + polesCSV,
		"bare quote":      strings.Replace(polesCSV, `"say ""hi"""`, `say "hi"`, 1),
	} {
		m := newMemory()
		if o := m.load(text, poles); o.err != nil || o.Rejected > 0 || m.String() != polesWanted {
			t.Errorf("%s: %v %q\n%s", name, o.err, o.reasons, m)
		}
	}
}

func TestWaysToSaveJSONGiveTheSameRecords(t *testing.T) {
	const a, b = `{"id": 90071992547409931, "area": 11.0, "tags": [1.50, {"x": null}]}`, `{"id":"007","area":null}`
	const want = "11/pole//90071992547409931 area=11.0 id=90071992547409931 tags=[1.50,{\"x\":null}]\nother/pole//007 area=null id=\"007\""
	feature := func(properties string) string {
		return `{"properties":` + properties + `,"geometry":null,"type":"Feature"}`
	}
	for name, text := range map[string]string{
		"lines":      a + "\r\n\n" + b,
		"array":      "\ufeff[" + a + ",\n" + b + "]\n",
		"indented":   strings.ReplaceAll(a+b, ", ", ",\n  "),
		"collection": `{"name":"poles","features":[` + feature(a) + "," + feature(b) + `],"type":"FeatureCollection"}`,
		"sequence":   feature(a) + "\n" + feature(b) + "\n",
	} {
		m := newMemory()
		if o := m.load(text, Mapping{Type: "pole", RegionColumn: "Area", Region: "other"}); o.err != nil || o.Rejected > 0 || m.String() != want {
			t.Errorf("%s: %v %q\n%s", name, o.err, o.reasons, m)
		}
	}
}

func TestAFeatureIsPlacedByItsGeometry(t *testing.T) {
	m := newMemory()
	o := m.load(`{"type":"FeatureCollection","features":[
{"type":"Feature","id":1,"geometry":{"type":"Point","coordinates":["10.40744", 57.64911, 800]},"properties":null},
{"type":"Feature","id":2,"geometry":{"bbox":[0,0,1,1],"coordinates":[[10,57.29822],[10.81488,58]]},"properties":{"geometry":"x"}},
{"type":"Feature","id":3,"geometry":{"type":"Point","coordinates":[759000,2960000]}}]}`, Mapping{Type: "a", Region: "r", Geohash: 5})
	const want = `r/a/u4pru/1 geometry={"type":"Point","coordinates":["10.40744",57.64911,800]} id=1
r/a/u4pru/2 geometry={"bbox":[0,0,1,1],"coordinates":[[10,57.29822],[10.81488,58]]} id=2 properties.geometry="x"`
	if o.err != nil || m.String() != want || len(o.reasons) != 1 || !strings.HasPrefix(o.reasons[0], "feature 3: latitude") {
		t.Errorf("%v %q\n%s", o.err, o.reasons, m)
	}
}

func TestIDsOfSeveralColumnsStayDistinct(t *testing.T) {
	m := newMemory()
	o := m.load("a,b,n\nx:y,z,1.50\nx,y:z,\n", Mapping{Type: "t", Region: "r", ID: []string{"a", "b"}, Numbers: []string{"n"}})
	if want := `r/t//x:y\:z a="x" b="y:z"` + "\n" + `r/t//x\:y:z a="x:y" b="z" n=1.50`; o.err != nil || m.String() != want {
		t.Errorf("%v\n%s", o.err, m)
	}
}

func TestLabelsHaveOneSpelling(t *testing.T) {
	for text, want := range map[string]string{
		"11.0": "11", "11,00": "11", "007": "007", "1.000": "1.000", "471-208.0": "471-208.0", "1.10": "1.10", " e\u0301 ": "e\u0301", "4E+11": "", "1e+05": "", "4E11": "4E11",
		"10.100.100.100": "10.100.100.100", "101,001,240,735": "", "1.01E+11": "",
	} {
		if got, err := new(values).labelOf("id", []byte(`"`+text+`"`)); got != want || (err != nil) != (want == "") {
			t.Errorf("%q gave %q, %v", text, got, err)
		}
	}
}

func TestOneFilesTwoSpellingsAreOneNameInEitherOrder(t *testing.T) {
	for _, names := range [][2]string{{"\u00e9", "e\u0301"}, {"e\u0301", "\u00e9"}} {
		m, spell := newMemory(), strings.NewReplacer("A", names[0], "B", names[1]).Replace
		o := m.load(spell("id,area\nA,A\nB,A\n1,B\n"), Mapping{Type: "t", RegionColumn: "area"})
		want := spell(`A/t//1 area="B" id="1"` + "\n" + `A/t//A area="A" id="A"`)
		if o.err != nil || len(o.reasons) != 1 || m.String() != want {
			t.Errorf("%+q: %v %q\n%+q", names, o.err, o.reasons, m)
		}
	}
}

func TestVerbatimKeepsSpacesAndEmptyCells(t *testing.T) {
	m := newMemory()
	if o := m.load("id,a,b\n1, ,\n", Mapping{Type: "t", Region: "r", Verbatim: true}); m.String() != `r/t//1 a=" " b="" id="1"` {
		t.Errorf("%v\n%s", o.err, m)
	}
}

func TestBadRowsAreNamedAndCanBeMended(t *testing.T) {
	m := newMemory()
	o := m.load("Title\nid,area,lat,lon,note\n1,a,,,\"two\nlines\"\n,a,,,x\n2,a,north,1,x\n3,a\n1,a,,,other\n1.01E+11,a,,,x\n4,a,,,caf\xe9\n5,a,1,,x\n"+
		"6,a,,,\"x\"y\n7,a,,,good\n8,a,,,\"open\n9,a,,,x\n", poles)
	want := []string{
		"line 5: it has no id", `line 6: "lat" holds "north"`, "line 7: it has 2 cells", `line 8: line 3 has the id "1"`, "line 9: \"id\" holds 1.01E+11",
		"line 10: it is not UTF-8", `line 11: "lon" is empty`, "line 12: a quoted cell", "line 14: a quote is not closed properly, which runs this row on to line 15",
	}
	if o.err != nil || o.Changed != 2 || !slices.EqualFunc(o.reasons, want, strings.HasPrefix) {
		t.Fatalf("%v, %d written\n%s", o.err, o.Changed, strings.Join(o.reasons, "\n"))
	}
	m = newMemory()
	m.load(strings.Replace(o.rejects, ",north,", ",1,", 1), poles)
	if !strings.Contains(m.String(), `/2 area="a" id="2" lat="1" lon="1" note="x"`) || strings.Contains(m.String(), reasonColumn) {
		t.Errorf("the mended rejects file gave\n%s", m)
	}

	o = m.load("{\"id\":1}\n{\"id\":2,\n[3]\n{\"id\":4,\"id\":5}\n{\"id\":[6]}\n{\"id\":7}{\"id\":8}\n{\"id\":9}\n", Mapping{Type: "t", Region: "r"})
	if !slices.EqualFunc(o.reasons, []string{"line 2:", "line 3:", "line 4:", "line 5:", "line 6:"}, strings.HasPrefix) || o.Changed != 2 {
		t.Errorf("%v, %d written, %q", o.err, o.Changed, o.reasons)
	}
	m = newMemory()
	m.load(strings.Replace(o.rejects, "[6]", "6", 1), Mapping{Type: "t", Region: "r"})
	if m.String() != "r/t//6 id=6" {
		t.Errorf("the mended rejects file gave\n%s", m)
	}
}

func TestAFileThatCannotBeReadNamesTheCause(t *testing.T) {
	for text, want := range map[string]string{
		"":                                  "the file is empty",
		"PK\x03\x04...":                     "save the sheet as CSV",
		"id,region\n1,a\n":                  `there is no column "area"; line 1 has the columns ["id" "region"]`,
		"id,area,lat,lon,id\n":              "columns 1 and 5 are both named",
		`{"id":1,"lat":1,"lon":1,"zone":2}`: `has a member "area"`,
		`[{"id":1,"lat":1`:                  "cannot read the first item: the file is cut short",
		`[] []`:                             "more text follows",
		"id,area,lat,lon\n1,\"" + strings.Repeat("x", maxRowSize+1<<20): "never closed",
	} {
		m := newMemory()
		if o := m.load(text, poles); o.err == nil || !strings.Contains(o.err.Error(), want) || len(m.records) > 0 {
			t.Errorf("%.40q: got %v and %d records, want %q", text, o.err, len(m.records), want)
		}
	}
}

func TestANamedEncodingIsUsed(t *testing.T) {
	m := newMemory()
	if o := m.load("id\ncaf\xe9\n", Mapping{Type: "t", Region: "r", Encoding: "windows-1252"}); m.String() != `r/t//café id="café"` {
		t.Errorf("%v\n%s", o.err, m)
	}
}

func manyRows(rows, regions int) string {
	var text strings.Builder
	text.WriteString("id,area,lat,lon,note\n")
	for i := range rows {
		fmt.Fprintf(&text, "%d,r%d,42.%d,-71.%d,%0200d\n", i, i%regions, i, i, i)
	}
	return text.String()
}

func TestASecondImportWritesNothing(t *testing.T) {
	m, text := newMemory(), manyRows(5000, 7)+"0,r0,1,1,again\n"
	first, second := m.load(text, poles), m.load(text, poles)
	if first.Changed != 5000 || second.Changed != 0 || second.Unchanged != 5000 || second.Rejected != 1 || m.uploads != 2*7 || len(first.Regions) != 7 {
		t.Errorf("%d uploads\n%+v\n%+v", m.uploads, first.Report, second.Report)
	}
}

func TestResumeSkipsOnlyWhatWasSaved(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	t.Setenv("HOME", t.TempDir())
	text, whole, m := manyRows(30_000, 40), newMemory(), newMemory()
	whole.load(text, poles)
	job := Job{Mapping: poles, Path: filepath.Join(t.TempDir(), "poles.csv"), Log: t.Output(), Connect: func(context.Context) Sender { return m }}
	if err := os.WriteFile(job.Path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	m.limit = 12
	if _, err := job.Run(t.Context()); err == nil {
		t.Fatal("the import outlived its cluster")
	}
	m.limit, job.Resume = 0, true
	report, err := job.Run(t.Context())
	if err != nil || !maps.EqualFunc(m.records, whole.records, func(a, b record.Record) bool { return a.Hash() == b.Hash() }) {
		t.Fatalf("%v: %d records of %d", err, len(m.records), len(whole.records))
	}
	if report.Skipped == 0 || report.Skipped+report.Changed+report.Unchanged != 30_000 {
		t.Errorf("%+v", report)
	}
	report, err = job.Run(t.Context())
	if err != nil || report.Skipped != 0 {
		t.Errorf("a finished import was resumed: %v %+v", err, report)
	}
}

func BenchmarkDryRun(b *testing.B) {
	text := manyRows(200_000, 1000)
	b.SetBytes(int64(len(text)))
	for b.Loop() {
		if _, err := Run(b.Context(), strings.NewReader(text), Options{Mapping: poles}); err != nil {
			b.Fatal(err)
		}
	}
}
