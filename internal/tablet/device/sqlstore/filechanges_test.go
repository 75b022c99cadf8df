package sqlstore

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestMigrationFindsTheRecordsWithFilesInBatches(t *testing.T) {
	const photos = 100
	short := Options{Space: func(string) (free, total int64, _ error) { return 8 << 20, 1 << 30, nil }}
	s := open(t, short, filepath.Join(t.TempDir(), "tablet.db"))
	var edits []Edit
	for i := range 2 * photos {
		value := fmt.Appendf(nil, `{"%s":"%064d"}`, []string{"$file", "other"}[i%2], i)
		edits = append(edits, Edit{"north", &pb.Edit{Type: "pole", Id: fmt.Sprint(i), Fields: []*pb.Field{{Name: "photo", Value: value, Kind: pb.Field_JSON}}}})
	}
	must(t, s.Apply("ana", edits))
	must(t, s.write(lazy, func(t *tx) {
		t.exec("UPDATE stored SET with_files = 0")
		t.saveSetting(unflaggedSetting, true)
	}))
	must(t, s.Close())
	found := 0
	must(t, open(t, short, s.Path()).RecordsWithFiles(t.Context(), func(record.Table, record.Record) { found++ }))
	if found != photos {
		t.Errorf("%d records name files, not %d", found, photos)
	}
}
