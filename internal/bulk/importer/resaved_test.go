package importer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/bulk/exporter"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestAnExportThatASpreadsheetHasChangedNamesTheCause(t *testing.T) {
	var file strings.Builder
	_, err := exporter.Write(&file, func(visit func(record.Table, record.Record) error) error {
		body := record.MakeBody([]*pb.Field{{Name: "height", Value: []byte("1200.5")}})
		return visit(record.Table{Region: "r", Type: "t"}, record.Record{Key: record.MakeKey("", "007"), Body: body})
	}, exporter.Options{Format: exporter.CSV})
	if err != nil {
		t.Fatal(err)
	}
	for cause, edit := range map[string][2]string{
		`"7" was exported as "007"`:        {",007,", ",7,"},
		`"height:json" holds "1,200.5"`:    {"1200.5", `"1,200.5"`},
		"columns' names have been changed": {"_region,_type", "_REGION,_TYPE"},
	} {
		m := newMemory()
		if o := m.load(strings.Replace(file.String(), edit[0], edit[1], 1), Mapping{}); len(m.records) > 0 || !strings.Contains(fmt.Sprint(o.err, o.reasons), cause) {
			t.Errorf("%q gave %v %q and\n%s", edit, o.err, o.reasons, m)
		}
	}
}
