package importer

import (
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/bulk/exporter"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestAPointThatIsMovedInAnExportIsNotIgnored(t *testing.T) {
	var file strings.Builder
	body := record.MakeBody([]*pb.Field{{Name: "lat", Value: []byte(`"42.12345678"`)}, {Name: "lon", Value: []byte(`-71.1`)}})
	_, err := exporter.Write(&file, func(visit func(record.Table, record.Record) error) error {
		return visit(record.Table{Region: "r", Type: "t"}, record.Record{Key: record.MakeKey("", "1"), Body: body})
	}, exporter.Options{Format: exporter.GeoJSON, Latitude: "lat", Longitude: "lon"})
	if err != nil {
		t.Fatal(err)
	}
	const point, latitude = `,42.12345678]},"properties"`, `"lat":"42.12345678"`
	const movedPoint, movedLatitude = `,41.5]},"properties"`, `"lat":"41.5"`
	start, _, _ := strings.Cut(file.String(), `"_derived_geometry":`)
	earlier := start + `"_derived_geometry":true}}]}` // as release 0.3.0 wrote it
	for name, c := range map[string]struct {
		text  string
		edits []string
		want  string // the record's latitude, or nothing if the row is rejected
	}{
		"untouched":                {file.String(), nil, "42.12345678"},
		"saved with six decimals":  {file.String(), []string{point, `,42.123457]},"properties"`}, "42.12345678"},
		"moved":                    {file.String(), []string{point, movedPoint}, ""},
		"swapped":                  {file.String(), []string{"[-71.1" + point, `[42.12345678,-71.1]},"properties"`}, ""},
		"its field edited":         {file.String(), []string{latitude, movedLatitude}, "41.5"},
		"both":                     {file.String(), []string{point, movedPoint, latitude, movedLatitude}, "41.5"},
		"of 0.3.0, untouched":      {earlier, nil, "42.12345678"},
		"of 0.3.0, moved":          {earlier, []string{point, movedPoint}, ""},
		"of 0.3.0, with its field": {earlier, []string{point, movedPoint, latitude, movedLatitude}, "41.5"},
	} {
		m, want := newMemory(), ""
		if c.want != "" {
			want = `r/t//1 lat="` + c.want + `" lon=-71.1`
		}
		if o := m.load(strings.NewReplacer(c.edits...).Replace(c.text), Mapping{}); o.err != nil || m.String() != want || (o.Rejected == 1) != (want == "") {
			t.Errorf("%s: %v %q\n%s", name, o.err, o.reasons, m)
		}
	}
}
