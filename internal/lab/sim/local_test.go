//go:build long

package sim

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/report"
	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
)

func requirePassed(t *testing.T, r *report.Report, err error, reconnects, faults int) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	if err := r.Print(t.Output()); err != nil {
		t.Fatal(err)
	}
	if !r.Passed() || r.DigestRepairs > 0 || r.EventsRefused > 0 || r.Reconnects != reconnects || r.FaultsInjected != faults {
		t.Errorf("want %d reconnects through %d faults, with nothing amiss", reconnects, faults)
	}
	if r.Splits == 0 || r.Merges == 0 || r.SnapshotsSent == 0 || r.Photos == nil || r.Simulator.FullCopies < reconnects/20 {
		t.Error("the run did not play all that the scenario has")
	}
	if s := r.Servers; slices.Contains([]int64{s.PeakRSSBytes, s.DiskBytes, s.WrittenBytes, s.PreparedBytes, s.ServedBytes}, 0) || s.CPUMsPerReconnect == 0 {
		t.Errorf("something was not measured: %+v", s)
	}
}

func TestRunPlaysEveryKindOfEventAndReusesItsPreparation(t *testing.T) {
	t.Parallel()
	o := LocalOptions{Options: testOptions(t, scenario.Options{}), Servers: 3, Shards: 4, Memory: "256MiB"}
	saved := filepath.Join(t.TempDir(), "saved")
	o.Prepared = saved
	r, err := Run(t.Context(), o)
	requirePassed(t, r, err, 300, 6)

	t.Run("two at once", func(t *testing.T) {
		for name, edits := range map[string][]int{"with edits": {5, 20}, "with one": {1, 1}} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				o := o
				o.Options = testOptions(t, scenario.Options{NoFaults: true, Window: 2 * time.Second})
				o.Prepared = saved
				o.Scenario.Cohorts[0].Edits, o.Scenario.Cohorts[0].RTTMillis = edits, 0
				r, err := Run(t.Context(), o)
				requirePassed(t, r, err, 300, 0)
			})
		}
	})

	o.Servers = 5
	if _, err := Run(t.Context(), o); err == nil || !strings.Contains(err.Error(), "was prepared for") {
		t.Errorf("a preparation for three servers was used for five: %v", err)
	}
}

func TestAgingPlaysHotWeeksAndLateTablets(t *testing.T) {
	t.Parallel()
	o := LocalOptions{Options: testOptions(t, scenario.Options{}), Servers: 1, Shards: 2, Memory: "256MiB", Clients: 32}
	result, err := Age(t.Context(), o, 15)
	if err != nil {
		t.Fatal(err)
	}
	late := slices.ContainsFunc(result.Days, func(d report.Day) bool { return d.Late > 0 })
	if last := result.Days[14]; !late || !result.Days[7].Hot || last.Hot || last.Conflicts == 0 || last.CPUMsPerReconnect == 0 || last.Groups == 0 || last.DiskBytes == 0 {
		t.Errorf("got %+v", result.Days)
	}
}
