//go:build long

package office

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/bulk/importer"
	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

type importTarget struct{ *sender.Sender }

func (importTarget) Tables() ([]record.Table, error) { return nil, nil }

func (importTarget) Find(string, map[string][]string) ([]importer.Holder, error) { return nil, nil }

// Each import of a changed file meets a fault of another node, once its first rows are saved.
func TestImportsMergeExactlyOnceThroughFaults(t *testing.T) {
	const rows, regions, edited = 60_000, 20, 100
	b := newBed(t, localcluster.Options{})
	u := b.user(t, "office", everything, everything)
	load := func(round int, fault func()) *importer.Report {
		var file strings.Builder
		file.WriteString("id,area,status,round,pad\n")
		for i := range rows {
			fmt.Fprintf(&file, "%d,r%d,open%d,%d,%0400d\n", i, i%regions, round, round, i)
		}
		options := importer.Options{
			Mapping: importer.Mapping{Type: "t", RegionColumn: "area"}, Progress: new(importer.Progress),
			Sender: importTarget{sender.New(t.Context(), sender.Options{Options: u.access()})},
		}
		faulted := make(chan struct{})
		go func() {
			defer close(faulted)
			for options.Progress.Sent.Load() == 0 && t.Context().Err() == nil {
				time.Sleep(time.Millisecond)
			}
			fault()
		}()
		report, err := importer.Run(t.Context(), strings.NewReader(file.String()), options)
		u.check(err)
		<-faulted
		return report
	}
	load(0, func() {})
	for i := range edited {
		u.ok(fmt.Sprintf("PATCH /v1/tables/r%d/t/records/%d", i%regions, i), `{"fields":{"status":"done"}}`)
	}
	for round, fault := range [][2]func(int) error{{b.Kill, b.Start}, {b.Pause, b.Resume}, {b.Kill, b.Start}} {
		var faultErr error
		report := load(round+1, func() { faultErr = fault[0](round) })
		u.check(faultErr)
		u.check(fault[1](round))
		if report.Changed != rows || report.Conflicts != edited {
			t.Errorf("round %d: %d changed, %d conflicts", round+1, report.Changed, report.Conflicts)
		}
	}
	u.node = 0
	if conflicts := get[Conflicts](u, "GET /v1/conflicts", "").Conflicts; len(conflicts) != 3*edited {
		t.Errorf("%d conflicts are open", len(conflicts))
	}
	done, open := 0, 0
	for region := range regions {
		page := u.ok(fmt.Sprintf("GET /v1/tables/r%d/t/records?limit=10000", region), "")
		done, open = done+strings.Count(page, `"round":"3","status":"done"`), open+strings.Count(page, `"round":"3","status":"open3"`)
	}
	if done != edited || open != rows-edited {
		t.Errorf("%d records have the edit, and %d the file's status", done, open)
	}
}
