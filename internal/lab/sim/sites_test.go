//go:build long

package sim

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/sim/records"
	"github.com/grouplog/grouplog/internal/lab/sim/report"
	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

func sitesOptions(t *testing.T, choices scenario.Options) Options {
	choices.Scale, choices.Samples = 0.01, records.BuiltIn()
	s, err := scenario.Load("testdata/sites.toml", choices)
	if err != nil {
		t.Fatal(err)
	}
	return Options{Scenario: s, FullCopies: 0.05, Binary: localcluster.Binary(t), Log: t.Output()}
}

func requireLivePassed(t *testing.T, r *report.Report, err error, faults int) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	if err := r.Print(t.Output()); err != nil {
		t.Fatal(err)
	}
	if !r.Passed() || r.Reconnects != 80 || r.Live.Tablets != 120 || r.FaultsInjected != faults || r.Simulator.FullCopies < 10 {
		t.Fatalf("want 80 reconnects and 120 live tablets through %d faults, with nothing amiss", faults)
	}
	if r.Live.Changes < 10_000 || r.Live.Calls < 300 || r.Live.NoticeWaitP99S <= 0 || r.Live.Dispatches < 120 || r.Live.IdleBytesPerH == 0 || r.Cohorts["connected"].ReceiptWaitP99S <= 0 || r.Servers.DayCPUMsPerWrite == nil {
		t.Errorf("something was not measured: %+v", r.Live)
	}
}

func TestRunPlaysSitesAndLiveTablets(t *testing.T) {
	t.Parallel()
	kept, o := t.TempDir(), sitesOptions(t, scenario.Options{Window: 12 * time.Second})
	o.filesForTablets = 300
	r, err := Run(t.Context(), LocalOptions{Options: o, Servers: 3, Shards: 4, Memory: "256MiB", Keep: kept})
	requireLivePassed(t, r, err, 5)
	again, err := Merge(workload.Part{}, kept)
	requireLivePassed(t, again, err, 5)
	if r.Elections == 0 || r.Servers.BetweenSitesBytes == 0 || len(r.Minutes) != 4 {
		t.Errorf("%d elections, %d bytes between sites and %d minutes", r.Elections, r.Servers.BetweenSitesBytes, len(r.Minutes))
	}
	if r.Simulator.Processes < 2 {
		t.Error("120 live tablets have shared 300 files")
	}
}

func TestARunThatIsOutOfFilesEndsWithThatCause(t *testing.T) {
	t.Parallel()
	o := LocalOptions{Options: sitesOptions(t, scenario.Options{}), Servers: 1, Shards: 2, Memory: "256MiB", ServerBinary: localcluster.Binary(t)}
	o.Scenario.Sites, o.Scenario.Events, o.FullCopies = scenario.Sites{}, nil, 0
	o.Binary = filepath.Join(t.TempDir(), "cramped")
	if err := os.WriteFile(o.Binary, fmt.Appendf(nil, "#!/bin/sh\nulimit -n 50\nexec %q \"$@\"\n", o.ServerBinary), 0o700); err != nil {
		t.Fatal(err)
	}
	if r, err := Run(t.Context(), o); r != nil || err == nil || !strings.Contains(err.Error(), "too many open files") {
		t.Errorf("it ends with %v, and the report %+v", err, r)
	}
}

// A busy machine only adds to the waits, so the test sets no upper bounds.
func TestAPlantedDelayShowsInEveryWait(t *testing.T) {
	t.Parallel()
	o := sitesOptions(t, scenario.Options{Window: 8 * time.Second})
	o.Scenario.Sites, o.Scenario.Events = scenario.Sites{}, []scenario.Event{{Kind: scenario.Pause, Servers: []int{0}, At: 0.05, Lasts: 0.5}}
	r, err := Run(t.Context(), LocalOptions{Options: o, Servers: 1, Shards: 2, Memory: "256MiB"})
	requireLivePassed(t, r, err, 1)
	// The only server is frozen from 0.4 to 4.4 s, and the notice comes at 0.8 s.
	for name, wait := range map[string]float64{
		"the worst minute": r.WorstMinuteWaitP99S, "reconnects": *r.Minutes[0].ReconnectWaitP99S, "changes": *r.Minutes[0].ChangeWaitP99S,
		"calls": r.Live.CallWaitP99S, "the notice": r.Live.NoticeWaitP99S, "dispatches": r.Live.DispatchWaitP99S,
	} {
		if wait < 3 {
			t.Errorf("%s waited only %v s", name, wait)
		}
	}
}

// freePorts returns the first of so many ports in a row, which nobody else will take until the test ends.
func freePorts(t *testing.T, count int) string {
	for {
		var ports localcluster.Ports
		t.Cleanup(ports.Release)
		first, err := ports.Pick()
		if err != nil {
			t.Fatal(err)
		}
		host, port, _ := splitPort(first)
		for i := 1; i < count && err == nil; i++ {
			err = ports.Reserve(net.JoinHostPort(host, fmt.Sprint(port+i)))
		}
		if err == nil {
			return first
		}
	}
}
