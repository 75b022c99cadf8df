package decide_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/mmcloughlin/geohash"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/format/flat"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// Each script starts with a record at 10,10. A step "row" is a file's or an export's, with a latitude and a longitude.
func TestAnImportedPlaceGoesWithTheCoordinatesThatAreKept(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	at := func(lat, lon float64) string { return geohash.EncodeWithPrecision(lat, lon, 6) }
	for script, want := range map[string]struct{ place, lost string }{
		"row 20 10":                                         {at(20, 10), ""},
		"row 20 10; row 20 30":                              {at(20, 30), ""},
		"patch lat=10.00001; row 20 10":                     {at(10, 10), at(20, 10)},
		"patch lat=10.00001; row 20 30":                     {at(10, 30), at(20, 30)},
		"patch lat=40; row 20 10":                           {at(10, 10), at(20, 10)},
		"patch lon=30; row 20 10":                           {at(20, 30), ""},
		"patch lon=30; row 20 10; row 20 10":                {at(20, 30), ""},
		"patch lon=30 @" + at(10, 30) + "; row 20 10":       {at(20, 30), ""},
		"patch lat=40 @" + at(40, 10) + "; row 20 10":       {at(40, 10), at(20, 10)},
		"patch lat=40 @" + at(40, 10) + "; row 10 10":       {at(40, 10), ""},
		"patch lat=40 @" + at(40, 10) + "; row 10.00001 10": {at(40, 10), at(10, 10)},
		"patch @shed; row 20 10":                            {"shed", at(20, 10)},
		"patch @shed; row 10.00001 10":                      {"shed", ""},
		"patch -lon; row 20 10":                             {at(10, 10), at(20, 10)},
		"row 20 10; patch @shed; row 20 30":                 {"shed", at(20, 30)},
	} {
		for _, kind := range []string{"import", "export"} {
			region := kind + " " + script
			row := func(kind string, lat, lon float64) *pb.Edit {
				e := scriptedEdit(fmt.Sprintf("%s lat=%v lon=%v @%s", kind, lat, lon, at(lat, lon)))
				e.Import.PlaceFields = []string{"lat", "lon"}
				return e
			}
			first := row("import", 10, 10)
			baseline := flat.BaselineOf(region, record.Record{Key: record.MakeKey(at(10, 10), "1"), Body: record.MakeBody(first.Fields)})
			receipt := s.Edit(region, first)
			for step := range strings.SplitSeq(script, "; ") {
				var lat, lon float64
				if _, err := fmt.Sscanf(step, "row %f %f", &lat, &lon); err != nil {
					s.Edit(region, scriptedEdit(step))
					continue
				}
				e := row(kind, lat, lon)
				if e.Import.Exported {
					e.Import.Baseline = baseline
				}
				receipt = s.Edit(region, e)
			}
			lost := ""
			for _, o := range receipt.Outcomes {
				lost += o.Conflict.GetLostPlace()
			}
			if got := describeImport(s, region, "1", receipt); !strings.HasPrefix(got, "@"+want.place+" ") || lost != want.lost {
				t.Errorf("%s: got %s, and lost %q; want %v", region, got, lost, want)
			}
		}
	}
}
