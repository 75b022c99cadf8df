package sqlstore_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
)

func TestAGroupThatEndsAboveAllKeysKeepsItsRange(t *testing.T) {
	both := device.Groups{{ID: 2, Range: record.Range{High: "\xff"}}, {ID: 3, Range: record.Range{Low: "\xff"}}}
	for _, groups := range []device.Groups{both, both[:1]} {
		store, err := sqlstore.Open(filepath.Join(t.TempDir(), "tablet.db"))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = store.Close() })
		if err := store.Commit(&device.Commit{Table: &device.Table{Name: record.Table{Region: "north", Type: "order"}}, Add: groups}); err != nil {
			t.Fatal(err)
		}
		if state, err := store.Load(); err != nil || !slices.Equal(state.Tables[0].Groups, groups) {
			t.Errorf("%+v came back as %+v: %v", groups, state.Tables[0].Groups, err)
		}
	}
}
