package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/lab/sim/records"
	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
)

func testOptions(t *testing.T, choices scenario.Options) Options {
	choices.Scale, choices.Samples = 0.01, records.BuiltIn()
	s, err := scenario.Load("testdata/everything.toml", choices)
	if err != nil {
		t.Fatal(err)
	}
	return Options{Scenario: s, FullCopies: 0.05, Processes: 0.1, Binary: localcluster.Binary(t), Log: t.Output()}
}

func TestRunChecksPatchesAndMeasuresDeferredWork(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	o := LocalOptions{Options: testOptions(t, scenario.Options{NoFaults: true, Window: time.Second}), Servers: 1, Shards: 2, Memory: "256MiB"}
	o.Scenario.Events, o.FullCopies, o.Processes = nil, 0.01, 0
	r, err := Run(t.Context(), o)
	if err != nil || !r.Passed() {
		t.Fatalf("%v: %+v", err, r)
	}
	if s := r.Servers; r.Conflicts == 0 || s.CompactionCPUS == 0 || *s.HistoryCPUMsPerWrite == 0 || *s.DayCPUMsPerReconnect <= s.CPUMsPerReconnect {
		t.Errorf("%d conflicts, and %+v", r.Conflicts, s)
	}
}

func TestFaultsInForceEndWithTheRun(t *testing.T) {
	s := &scenario.Scenario{Window: 10 * time.Second, Events: []scenario.Event{
		{Kind: scenario.Pause, At: -1, Lasts: 0.2},
		{Kind: scenario.Kill, At: 0.1, Lasts: 9},
		{Kind: scenario.Wipe, At: 3, Lasts: 0.1},
	}}
	bubble.Test(t, func(t *testing.T) {
		start := time.Now()
		over, cancel := context.WithTimeout(t.Context(), 12*time.Second)
		defer cancel()
		var got []string
		err := playChanges(over, start, changes(s, func(scenario.Event) bool { return true }), func(c change) error {
			got = append(got, string(c.Kind)+map[bool]string{true: " ends"}[c.ends]+" "+time.Since(start).String())
			return nil
		})
		if want := []string{"pause 0s", "kill 1s", "pause ends 2s", "kill ends 12s"}; err != nil || !slices.Equal(got, want) {
			t.Errorf("got %v, %v; want %v", got, err, want)
		}
	})
}
