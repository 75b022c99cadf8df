package importer

import (
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
)

// Up to release 0.2.0 a delete left nothing but its entry in the log, and up to 0.3.0 an export had no column _exported.
func TestAnOldExportCreatesNoRecordThatMayHaveBeenDeleted(t *testing.T) {
	const old = "_region,_type,_id,_place,a\neast,t,1,,x\n"
	for _, c := range []struct {
		file              string
		mapping           Mapping
		upgraded, creates bool
	}{
		{old, Mapping{}, true, false},
		{old, Mapping{Region: "east"}, true, false},
		{`{"_region":"east","_type":"t","_id":"1","_place":""}`, Mapping{}, true, false},
		{old, Mapping{Overwrite: true}, true, true},
		{old, Mapping{Region: "west"}, true, true},
		{old, Mapping{}, false, true},
		{"_region,_type,_id,_place,_exported,a\neast,t,1,,,x\n", Mapping{}, true, true},
	} {
		s := shardSender{decidetest.New(t, 1, 32<<20), t, "t"}
		s.Leader.OldDeletes = func() bool { return c.upgraded }
		report, err := Run(t.Context(), strings.NewReader(c.file), Options{Mapping: c.mapping, Sender: s})
		if err != nil || (report.Changed == 1) != c.creates || (report.Rejected == 1) == c.creates {
			t.Errorf("%+v: %v, %+v", c, err, report)
		}
	}
}
