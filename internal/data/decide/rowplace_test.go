package decide_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/mmcloughlin/geohash"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/format/flat"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

func at(lat, lon float64) string { return geohash.EncodeWithPrecision(lat, lon, 6) }

func pointRow(kind string, lat, lon float64) *pb.Edit {
	e := scriptedEdit(fmt.Sprintf("%s lat=%v lon=%v @%s", kind, lat, lon, at(lat, lon)))
	e.Import.PlaceFields = []string{"lat", "lon"}
	return e
}

func lostPlace(receipt *pb.Receipt) (lost string) {
	for _, o := range receipt.Outcomes {
		lost += o.Conflict.GetLostPlace()
	}
	return lost
}

// Each script starts with a record at 10,10. A step "row" is a file's or an export's, with a latitude and a longitude.
func TestAnImportedPlaceGoesWithTheCoordinatesThatAreKept(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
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
			first := pointRow("import", 10, 10)
			baseline := flat.BaselineOf(region, record.Record{Key: record.MakeKey(at(10, 10), "1"), Body: record.MakeBody(first.Fields)})
			receipt := s.Edit(region, first)
			for step := range strings.SplitSeq(script, "; ") {
				var lat, lon float64
				if _, err := fmt.Sscanf(step, "row %f %f", &lat, &lon); err != nil {
					s.Edit(region, scriptedEdit(step))
					continue
				}
				e := pointRow(kind, lat, lon)
				if e.Import.Exported {
					e.Import.Baseline = baseline
				}
				receipt = s.Edit(region, e)
			}
			lost := lostPlace(receipt)
			if got := describeImport(s, region, "1", receipt); !strings.HasPrefix(got, "@"+want.place+" ") || lost != want.lost {
				t.Errorf("%s: got %s, and lost %q; want %v", region, got, lost, want)
			}
		}
	}
}

func TestARecordThatOnlyFilesHavePlacedKeepsFollowingTheirCoordinates(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	const declined = "row 10 10; patch lat=11; row 20 10; row 20 10; "
	for script, want := range map[string]struct{ place, lost string }{
		declined + "row 20 10":                                         {at(10, 10), ""},
		declined + "row 30 10":                                         {at(10, 10), at(30, 10)},
		declined + "row 11 10":                                         {at(11, 10), ""},
		declined + "row 11 10; row 30 10; row 40 10":                   {at(40, 10), ""},
		declined + "row 20 30":                                         {at(11, 30), ""},
		declined + "import; row 11 10":                                 {at(11, 10), ""},
		declined + "patch lat=20; row 20.00001 10":                     {at(20, 10), ""},
		declined + "patch @shed; row 11 10; row 30 10":                 {"shed", at(30, 10)},
		declined + "patch @" + at(20, 10) + "; row 20 10.00001":        {at(20, 10), ""},
		"import; patch lat=11 lon=10; row 20 10; row 11 10; row 30 10": {at(30, 10), ""},
		"row 10 10; patch lon=30; row 10.00001 10":                     {at(10, 30), ""},
		"row 10 10; patch lon=30; row 20 10; patch lon=40; row 30 10":  {at(30, 40), ""},

		declined + "patch @shed; row 20 10; patch @" + at(10, 10) + "; row 20 30": {at(10, 10), at(11, 30)},
	} {
		var receipt *pb.Receipt
		region := fmt.Sprint(xxhash.Sum64String(script))
		for step := range strings.SplitSeq(script, "; ") {
			var lat, lon float64
			e := scriptedEdit(step)
			if _, err := fmt.Sscanf(step, "row %f %f", &lat, &lon); err == nil {
				e = pointRow("import", lat, lon)
			}
			receipt = s.Edit(region, e)
		}
		if got := describeImport(s, region, "1", receipt); !strings.HasPrefix(got, "@"+want.place+" ") || lostPlace(receipt) != want.lost {
			t.Errorf("%s: got %s, and lost %q; want %v", script, got, lostPlace(receipt), want)
		}
	}
}
