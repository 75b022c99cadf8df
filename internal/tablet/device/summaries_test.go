package device_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// Each sync ends once the link has carried its bytes, and the app is closed. Before the next, every table changes and the log is trimmed.
func TestSyncsThatAreAllCutShortCompleteAcrossTrims(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		tables, records, size, link, syncs int
		trimEvery, scattered               int
		regroups, zstd                     bool
	}{
		"each brings two tables of four":                   {tables: 4, records: 100, size: 900, link: 200_000, syncs: 3, trimEvery: 1},
		"many small tables":                                {tables: 40, records: 40, size: 100, link: 70_000, syncs: 6, trimEvery: 1},
		"each brings a piece of one group":                 {tables: 1, records: 1000, size: 300, link: 50_000, syncs: 12, trimEvery: 1},
		"without models":                                   {tables: 1, records: 1000, size: 300, link: 50_000, syncs: 12, trimEvery: 1, zstd: true},
		"some resume where the last was cut":               {tables: 1, records: 1000, size: 300, link: 50_000, syncs: 12, trimEvery: 2},
		"groups split and merge":                           {tables: 1, records: 1000, size: 300, link: 50_000, syncs: 12, trimEvery: 1, regroups: true},
		"scattered changes":                                {tables: 1, records: 1000, size: 300, link: 50_000, syncs: 20, trimEvery: 1, scattered: 40},
		"scattered changes in several tables":              {tables: 3, records: 500, size: 300, link: 70_000, syncs: 20, trimEvery: 1, scattered: 20},
		"scattered changes in groups that split and merge": {tables: 1, records: 1000, size: 300, link: 50_000, syncs: 20, trimEvery: 1, scattered: 40, regroups: true},
		"each brings a piece of one huge record":           {tables: 1, records: 3, size: 120_000, link: 50_000, syncs: 12, trimEvery: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site, stop, thinned := devicetest.NewSite(t, 1), new(stopper), 0
			place := func(i int) string { return fmt.Sprintf("p%02d", i%20) }
			var tables []record.Table
			for n := range c.tables {
				table := record.Table{Region: "north", Type: fmt.Sprint("t", n)}
				var edits []*pb.Edit
				for i := range c.records {
					edits = append(edits, devicetest.Noise(table.Type, fmt.Sprint(i), place(i), c.size))
				}
				for i := range 2 * c.syncs {
					edits = append(edits, devicetest.Noise(table.Type, fmt.Sprint("old", i), place(7*i), 10))
				}
				tables = append(tables, table)
				site.Write("north", edits...)
			}
			change := func(round int) {
				var edits []*pb.Edit
				for _, table := range tables {
					edits = append(edits, devicetest.Noise(table.Type, "busy", "a", 10), edit(pb.Edit_DELETE, table.Type, fmt.Sprint("old", round), ""))
					for _, i := range rand.New(rand.NewPCG(1, uint64(round))).Perm(c.records)[:c.scattered] {
						edits = append(edits, devicetest.Noise(table.Type, fmt.Sprint(i), place(i), c.size))
					}
				}
				site.Write("north", edits...)
			}
			config := site.Config("ana")
			config.StandardCodec, config.Observer.Failure = c.zstd, stop.failure
			config.Observer.Part = func(_ record.Table, part *pb.Part) { thinned += len(part.Snapshot.GetThinning()) }
			config.Dial = (&devicetest.Link{Allow: func(string) (int, int, error) { return c.link, 0, nil }}).Dial
			tab := newTablet(t, config, tables...)
			round := 1
			for ; !stop.attempt(site.Ctx, tab); round++ {
				if round == c.syncs {
					t.Fatalf("none of %d syncs has completed", round)
				}
				must(t, tab.store.Close())
				change(round)
				if c.regroups && site.Split(tables[0], place(3*round)) && round%3 == 0 {
					site.Merge(tables[0], place(3*round-6))
				}
				if round%c.trimEvery == 0 {
					must(t, site.Admin().Call(site.Ctx, http.MethodPost, "/admin/v1/trim?age=0s", struct{}{}, nil)) // it spares no begun snapshot
				}
				tab = open(t, tab.path, config)
			}
			t.Logf("sync %d has completed", round)
			for _, table := range tables[:min(len(tables), 4)] {
				tab.sameAsFresh(site, table)
			}

			change(round)
			site.Trim()
			thinned = 0
			if stop.attempt(site.Ctx, tab); thinned > 0 {
				t.Error("the server has made a snapshot for one tablet whose last sync had completed")
			}
		})
	}
}
