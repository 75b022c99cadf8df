package cluster

import (
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/control/placement/placementtest"
	"github.com/grouplog/grouplog/internal/replication/peer"
)

func TestAFarSiteLeadsOnlyWhileItIsNeeded(t *testing.T) {
	w := placementtest.NewWorld(0, 1, 3, 10)
	for _, zone := range []string{"a/1", "b/1", "c/1"} {
		w.Add(zone)
	}
	placement.PlaceAll(w.View)
	const near, far = 20 * time.Millisecond, 70 * time.Millisecond
	var d distances
	now := time.Unix(1, 0)
	for _, step := range []struct {
		what        string
		seconds     int
		busy        float64
		down, leads bool
	}{
		{"at first", 10, 0, false, true},
		{"once the distance has held", 30, 0, false, false},
		{"under some load", 60, 0.6, false, false},
		{"when another is short of CPU", 2, 0.9, false, true},
		{"once that has helped", 60, 0.6, false, true},
		{"after the load", 40, 0.1, false, false},
		{"while another is down", 60, 0, true, true},
		{"after its return", 40, 0, false, false},
	} {
		seen := reports{
			1: {RoundTrips: map[peer.NodeID]time.Duration{2: near, 3: far}, Busy: step.busy},
			2: {RoundTrips: map[peer.NodeID]time.Duration{1: near, 3: far}},
			3: {RoundTrips: map[peer.NodeID]time.Duration{1: far, 2: far}},
		}
		if step.down {
			delete(seen, 2)
		}
		for range step.seconds {
			now = now.Add(time.Second)
			w.View.FarSites = d.observe(w.View, seen, now, defaultProbation)
		}
		if leads := d.mayLead(w.View, w.View.Nodes[2], now); leads != step.leads {
			t.Errorf("%s, the far site may lead: %v", step.what, leads)
		}
	}
}
