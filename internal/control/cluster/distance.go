package cluster

import (
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/peer"
)

// Tablets remember the usual leaders, so a site counts as far, or as near again, only after this many probations.
const distanceSettles = 3

func (c *Cluster) roundTrips() map[peer.NodeID]time.Duration {
	trips := map[peer.NodeID]time.Duration{}
	for _, n := range c.View().Nodes {
		if trip := c.transport.RoundTrip(n.ID); trip > 0 && n.Site() != c.Self().Site() {
			trips[n.ID] = trip
		}
	}
	return trips
}

// betweenSites returns the least round trip that any node of one site has measured to another site.
func (r reports) betweenSites(view *placement.View) func(from, to string) time.Duration {
	least := map[[2]string]time.Duration{}
	for _, from := range view.Nodes {
		for _, to := range view.Nodes {
			sites := [2]string{from.Site(), to.Site()}
			if trip := r[from.ID].RoundTrips[to.ID]; trip > 0 && (least[sites] == 0 || trip < least[sites]) {
				least[sites] = trip
			}
		}
	}
	return func(from, to string) time.Duration { return least[[2]string{from, to}] }
}

// distances is the balancer's memory of which sites should lead.
type distances struct {
	far   []string
	since time.Time
	// Far sites lead like any other until neededUntil.
	neededUntil time.Time
}

// observe returns what the view's FarSites should be.
func (d *distances) observe(view *placement.View, seen reports, now time.Time, probation time.Duration) []string {
	busyFrom := shortFrom
	if now.Before(d.neededUntil) {
		busyFrom = quietBelow
	}
	var down, busy bool
	for _, n := range view.Nodes {
		down = down || n.TakesReplicas() && !seen.up(n.ID)
		busy = busy || n.Leads() && !view.Far(n) && seen.busy(n.ID) > busyFrom
	}
	if down || busy {
		d.neededUntil = now.Add(penaltyKept * probation)
	}
	far := view.FarSites
	if !down {
		far = placement.FarSites(view, seen.betweenSites(view))
	}
	if d.since.IsZero() || !slices.Equal(far, d.far) {
		d.far, d.since = far, now
	}
	if now.Sub(d.since) < distanceSettles*probation {
		return view.FarSites
	}
	return far
}

// mayLead is false for a node in a far site, while the others are all up and have CPU to spare.
func (d *distances) mayLead(view *placement.View, n placement.Node, now time.Time) bool {
	return !view.Far(n) || now.Before(d.neededUntil)
}
