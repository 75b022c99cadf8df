package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
	"github.com/grouplog/grouplog/internal/lab/sim/report"
	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
)

func TestAKeeperGoesOnAfterAnOutage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, err := newRun(Options{Scenario: &scenario.Scenario{Window: 10 * time.Second, Events: []scenario.Event{
			{Kind: scenario.Kill, At: 0.1, Lasts: 0.5},
			{Kind: scenario.Wipe, At: 0.3, Lasts: 0.1},
		}}})
		if err != nil {
			t.Fatal(err)
		}
		m := &serverMachine{keeper: &keeper{run: r, server: new(serverProcess), number: 1}}
		m.resume(&progress{Start: time.Now().Add(-2 * time.Second), Record: serverRecord{CPUSeries: []time.Duration{0, 1, 2}}})
		if want := []time.Duration{0, 1, 2, 2, 2, 2, 2, 2}; !slices.Equal(m.record.CPUSeries, want) {
			t.Errorf("the CPU so far is %v, want %v", m.record.CPUSeries, want)
		}
		if want := []report.Event{{Kind: "outage", Target: "server 1", AtS: 0.5, UntilS: 2}}; !slices.Equal(m.record.Outages, want) {
			t.Errorf("the outages are %v, want %v", m.record.Outages, want)
		}
		if ahead := m.changesAhead(func(scenario.Event) bool { return true }); len(ahead) != 2 || ahead[0].Kind != scenario.Wipe {
			t.Errorf("still to play: %v, want the wipe's start and end", ahead)
		}
	})
}
