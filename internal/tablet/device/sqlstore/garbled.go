package sqlstore

import (
	"cmp"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
)

// mendRebuilt undoes what releases up to 0.3.0 did as they encrypted or repaired a store: each empty blob took the value of the row above.
// That hit the start of a table's first group, the start of a need, and the body of a record without fields.
func (t *tx) mendRebuilt() {
	// Only a copy of the file has all of its tables before its first index.
	const copied = `SELECT (SELECT rowid FROM sqlite_schema WHERE name = 'stored_by_key') > (SELECT rowid FROM sqlite_schema WHERE name = 'needed')`
	if t.number(copied) == 0 {
		return
	}
	for _, table := range t.tables() {
		if len(table.Groups) > 0 && table.Groups[0].Range.Low != "" {
			t.mendFirstGroup(table)
		}
	}
	t.mendNeeds()
	t.exec("DELETE FROM stages")
	t.exec("DELETE FROM staged")
	t.recheckCopy()
	t.recomputeAll()
}

// mendNeeds widens a range that starts where the one above does. The app may have meant that, but a need that is too wide hides nothing.
// Equal ranges are common, so such a one stays if the held groups start later than its table. That proves nothing if one starts
// where an earlier table's does, since it may have been garbled too.
func (t *tx) mendNeeds() {
	var above record.Range
	var garbled []int64
	const startsLater = `(SELECT min(low) > x'' AND NOT max(low IN (SELECT low FROM groups WHERE (region, type) < (needs.region, needs.type)))
		FROM groups g WHERE g.region = needs.region AND g.type = needs.type)`
	for r := range t.rows("SELECT rank, low, high, " + startsLater + " FROM needs WHERE low IS NOT NULL ORDER BY rank") {
		keys := r.keys(1)
		if keys.Low == above.Low && (keys.High != above.High || !r.ColumnBool(3)) && keys.High != "" && keys != record.PlacesUnder(string(keys.Low)) {
			garbled = append(garbled, r.ColumnInt64(0))
		}
		above = keys
	}
	for _, rank := range garbled {
		t.exec("UPDATE needs SET low = x'' WHERE rank = ?", rank)
	}
}

// mendFirstGroup looks at the group that ends first, since only that one can have started at the beginning.
func (t *tx) mendFirstGroup(table *device.Table) {
	end := func(g device.Group) string { return string(cmp.Or(g.Range.High, aboveAll)) }
	g := slices.MinFunc(table.Groups, func(a, b device.Group) int { return strings.Compare(end(a), end(b)) })
	t.exec("DELETE FROM groups WHERE region = ? AND type = ? AND low = ?", table.Name, g.Range.Low)
	below := record.Range{High: g.Range.Low}
	if inverted := !g.Range.EndsAfter(g.Range.Low); inverted || t.number("SELECT 1 FROM stored WHERE "+inRange+" AND layer = 0", table.Name, below) == 1 {
		g.Range.Low = ""
	} else {
		// Nothing here tells. The server compares a group of another epoch by its range, and sends it anew if that is wrong.
		g.Epoch = 0
	}
	t.saveGroup(table.Name, g)
}

// reindexLongNumbers rebuilds the app's indexes that hold an integer which field used to round.
func (t *tx) reindexLongNumbers() {
	var indexes []string
	for r := range t.rows("SELECT name FROM sqlite_schema WHERE type = 'index' AND name GLOB ?", indexPrefix+"*") {
		indexes = append(indexes, r.ColumnText(0))
	}
	for _, index := range indexes {
		name, _ := hex.DecodeString(strings.TrimPrefix(index, indexPrefix))
		rows := "SELECT 1 FROM stored INDEXED BY " + index + " WHERE shown AND field(body, " + sqlite3.Quote(string(name)) + ")"
		if t.number(rows+" BETWEEN 9e18 AND 9e999 UNION ALL "+rows+" <= -9e18") == 1 {
			t.script("REINDEX " + index)
		}
	}
}
