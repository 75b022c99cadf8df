package sqlstore

import (
	"path/filepath"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
)

func TestANeedThatEqualsTheOneAboveIsWidenedIfItsTableIsHeldFromTheStart(t *testing.T) {
	t.Parallel()
	s, keys := open(t, Options{}, filepath.Join(t.TempDir(), "store.db")), record.Places("m", "p")
	must(t, s.write(lazy, func(tx *tx) {
		for i, low := range []record.Key{"", "k", ""} {
			table := record.Table{Region: "north", Type: string(rune('a' + i))}
			tx.exec("INSERT INTO needs (region, type, low, high) VALUES (?, ?, ?, ?)", table, keys)
			tx.saveGroup(table, device.Group{Range: record.Range{Low: low}})
		}
		tx.mendNeeds()
		for i, want := range []record.Key{keys.Low, keys.Low, ""} {
			if got := tx.loadNeeds()[i].Ranges[0].Low; got != want {
				t.Errorf("need %d starts at %q, not %q", i, got, want)
			}
		}
	}))
}

func TestAGarbledNeedIsWidenedThoughItsFirstGroupWasGarbledToo(t *testing.T) {
	t.Parallel()
	s := open(t, Options{}, filepath.Join(t.TempDir(), "store.db"))
	must(t, s.write(lazy, func(tx *tx) {
		// The need and the group of b had no start, and took those of a.
		for _, kind := range []string{"a", "b"} {
			table, group := record.Table{Region: "north", Type: kind}, device.Group{Range: record.Range{Low: "k"}}
			tx.exec("INSERT INTO needs (region, type, low, high) VALUES (?, ?, ?, ?)", table, record.Places("m", "p"))
			tx.saveGroup(table, group)
			tx.mendFirstGroup(&device.Table{Name: table, Groups: device.Groups{group}})
		}
		tx.mendNeeds()
		if low := tx.loadNeeds()[1].Ranges[0].Low; low != "" {
			t.Errorf("the need still starts at %q, which hides the records before it", low)
		}
	}))
}
