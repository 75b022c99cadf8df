package sqlstore

import (
	"database/sql/driver"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

const hintedOrders = 10_000

// ordersAndAssets has five orders for each asset. Some name it by a number, and some by text.
func ordersAndAssets(t *testing.T) *Store {
	s := open(t, Options{}, filepath.Join(t.TempDir(), "store.db"))
	var needs []device.Need
	for typ, count := range map[string]int{"order": hintedOrders, "asset": hintedOrders / 5, "crew": 5} {
		table := record.Table{Region: "north", Type: typ}
		needs = append(needs, device.Need{Table: table})
		must(t, s.write(lazy, func(t *tx) {
			for i := range count {
				values := map[string]string{"asset": fmt.Sprintf([]string{`"%d"`, "%d", "%d.0"}[i%3], i/5), "due": fmt.Sprint(i * 7 % 2000), "status": `"open"`, "crew": fmt.Sprint(i % 3)}
				if i%1000 == 999 {
					values["status"] = `"claimed"`
				}
				var fields []*pb.Field
				for name, value := range values {
					fields = append(fields, &pb.Field{Name: name, Value: []byte(value)})
				}
				t.exec("INSERT INTO stored (region, type, id, key, layer, shown, tangled, body) VALUES (?, ?, ?, ?, 0, 1, 0, ?)",
					table, fmt.Sprint(i), record.Key(fmt.Sprintf("%04d/Pole-%d\x00%d", i/5, i%5, i)), record.MakeBody(fields))
			}
		}))
	}
	must(t, errors.Join(s.SaveNeeds(needs), put(s, "new", 1), s.Index("asset"), s.Index("due"), s.Index("status"), s.Index("crew", "due")))
	return s
}

// answer returns a query's columns and rows, and the instructions that SQLite took.
func answer(t *testing.T, r *rows) (lines []string, instructions int) {
	defer r.finish()
	for values := make([]driver.Value, r.stmt.ColumnCount()); ; lines = append(lines, fmt.Sprint(values)) {
		err := r.Next(values)
		if err == io.EOF {
			slices.Sort(lines)
			return lines, r.stmt.Status(sqlite3.STMTSTATUS_VM_STEP, false)
		}
		must(t, err)
	}
}

func TestQueriesUseTheirIndexesAndKeepTheirAnswers(t *testing.T) {
	t.Parallel()
	s := ordersAndAssets(t)
	conn, err := connector{s}.Connect(t.Context())
	must(t, err)
	r := conn.(*reader)
	short := strings.NewReplacer("ORDERS", "SELECT id FROM records WHERE region = 'north' AND type = 'order'",
		"DUE", "field(fields, 'due')", "STATUS", "field(fields, 'status')", "ASSET", "field(o.fields, 'asset')")
	run := func(fast bool, query string, values ...any) {
		t.Helper()
		query = short.Replace(query)
		var args []driver.NamedValue
		for i, v := range values {
			args = append(args, driver.NamedValue{Ordinal: i + 1, Value: v})
		}
		plain, err := r.prepare(query, args, 0)
		must(t, err)
		want, _ := answer(t, &rows{reader: r, ctx: t.Context(), release: func() {}, stmt: plain})
		hinted, err := r.QueryContext(t.Context(), query, args)
		must(t, err)
		sql := hinted.(*rows).stmt.SQL()
		got, instructions := answer(t, hinted.(*rows))
		if !slices.Equal(got, want) || len(want) == 0 || fast && instructions > hintedOrders {
			t.Errorf("%s\ngives %d rows for %d in %d instructions", sql, len(got), len(want), instructions)
		}
	}
	for _, query := range []string{
		"SELECT a.id, (SELECT count(*) FROM records o WHERE o.region = 'north' AND o.type = 'order' AND ASSET = a.id) FROM records a WHERE a.region = 'north' AND a.type = 'asset' ORDER BY key LIMIT 3",
		"SELECT a.id, o.id FROM records AS a JOIN records AS o ON a.id = ASSET AND o.type = 'order' WHERE a.type = 'asset' AND a.place LIKE '0007/%'",
		"SELECT a.id, CAST(count(o.id) AS REAL) FROM records a LEFT JOIN records o ON (ASSET == a.id AND o.region = a.region AND o.type = 'order') WHERE a.region = 'north' AND a.type = 'crew' GROUP BY 1",
		"WITH page AS (ORDERS ORDER BY key LIMIT 3) SELECT o.id FROM page, records o WHERE ASSET = page.id;",
		"SELECT a.id FROM records o JOIN records a ON a.id = ASSET AND a.type = 'asset' WHERE field(o.fields, 'due') = 7",
		"ORDERS AND DUE BETWEEN 7 AND 9", "ORDERS AND DUE > 1995 ORDER BY key", "ORDERS AND DUE = 7 ORDER BY key LIMIT 3", "ORDERS AND DUE IN (1, 2) ORDER BY place",
		"ORDERS ORDER BY DUE DESC LIMIT 10", "ORDERS AND DUE > 5 ORDER BY DUE LIMIT 10", "ORDERS AND field(fields, 'crew') = 1 ORDER BY DUE, id LIMIT 10",
		"ORDERS AND STATUS = 'open' AND DUE < 3", "ORDERS AND DUE = 3 AND STATUS = 'open'", "ORDERS AND STATUS = 'claimed' AND DUE > 3",
		"ORDERS AND STATUS = 'open' ORDER BY key LIMIT 10", "ORDERS AND STATUS = 'claimed' ORDER BY key LIMIT 10", "ORDERS AND STATUS = 'open' AND place = '0007/Pole-1'",
		"ORDERS AND STATUS = 'open' AND place LIKE '0007/%'", "ORDERS AND STATUS = 'open' AND id IN ('1', '2', '3')",
		"SELECT a.id, o.id FROM records a JOIN records o ON ASSET = a.id WHERE a.id = '7' AND o.type = 'order' AND field(o.fields, 'status') = 'open'",
		"SELECT id FROM records WHERE type = 'crew' ORDER BY DUE DESC LIMIT 3", "SELECT id FROM records WHERE type = 'order' AND id = 17", "SELECT type FROM records WHERE id = '3'",
		"ORDERS AND place = '0007/Pole-1'", "ORDERS AND place BETWEEN '0007' AND '0009'", "ORDERS AND place LIKE '0007/pOLE%'", "ORDERS AND place GLOB '000[12]*'",
		"ORDERS AND (place = '0007/Pole-1' OR place = '0008/Pole-1')", "ORDERS ORDER BY place LIMIT 10", "SELECT id FROM records WHERE place >= '1999'",
		"SELECT id FROM records WHERE state = 'pending'", `SELECT count(*) FROM records "r" WHERE r.state <> 'synced' /* or */ AND type = 'order'`,
		"SELECT count(*) FROM (ORDERS AND state IN ('problem', 'saved') ORDER BY key LIMIT 10)",
	} {
		run(true, query)
	}
	run(true, "ORDERS AND place LIKE ?2 || '%' AND DUE >= ?1 AND STATUS = :status", int64(0), "0007", "open")
	run(true, "SELECT id FROM records WHERE id != '?' AND state = ? -- ?", "pending")

	// These only look like what gets a hint.
	for _, query := range []string{
		"ORDERS AND state IN ('pending', 'synced')", "ORDERS AND state != 'pending'", "ORDERS AND NOT state = 'pending'", "ORDERS AND state = 'pending' = 0",
		"ORDERS AND (place LIKE '0007%' OR 1)", "ORDERS AND place NOT LIKE '0007%'", "ORDERS AND place LIKE 'x0007%' ESCAPE 'x'", "ORDERS AND place LIKE '00_7%'",
		"ORDERS AND 1 BETWEEN 0 AND place LIKE '1%'", "ORDERS AND place LIKE '1' | '2' || '%' = 0",
		"SELECT id FROM (SELECT region, type, id, 'pending' AS state FROM records) AS records WHERE state = 'pending'",
		"WITH records(region, type, id, state) AS (VALUES (1, 2, 3, 'saved')) SELECT (SELECT id FROM records WHERE state = 'saved')",
		"SELECT o.id FROM records o, (SELECT CAST(7 AS REAL) AS id) a WHERE ASSET = a.id",
		"SELECT o.id FROM records o, (SELECT 'OPEN' COLLATE NOCASE AS id) a WHERE a.id = field(o.fields, 'status')",
		"SELECT DUE FROM records WHERE id = '1' UNION SELECT DUE FROM records WHERE type = 'crew' ORDER BY DUE",
	} {
		run(false, query)
	}
	if faults := dump(t, s, "PRAGMA integrity_check"); faults[0] != "ok" {
		t.Error(faults)
	}
}
