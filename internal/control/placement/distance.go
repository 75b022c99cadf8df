package placement

import (
	"maps"
	"slices"
	"time"
)

// A site gives up its leaders if its commits take farFrom longer than the best site's, and gets them back under nearFrom.
// A smaller gain is not worth its nodes' CPU.
const farFrom, nearFrom = 25 * time.Millisecond, 15 * time.Millisecond

// Far reports whether a node is in one of the FarSites.
func (v *View) Far(n Node) bool { return len(v.FarSites) > 0 && slices.Contains(v.FarSites, n.Site()) }

// FarSites returns what View.FarSites should be, given the round trips between sites.
func FarSites(view *View, roundTrip func(from, to string) time.Duration) (far []string) {
	if view.siteSizes()[""] > 0 {
		return nil
	}
	reach := map[string]time.Duration{}
	for _, n := range view.Nodes {
		if _, done := reach[n.Site()]; n.Leads() && !done {
			reach[n.Site()] = timeToMajority(view, func(to string) time.Duration { return roundTrip(n.Site(), to) })
		}
	}
	for _, site := range slices.Sorted(maps.Keys(reach)) {
		extra := reach[site] - slices.Min(slices.Collect(maps.Values(reach)))
		if extra > farFrom || extra > nearFrom && slices.Contains(view.FarSites, site) {
			far = append(far, site)
		}
	}
	return far
}

// timeToMajority is the mean, over the shards, of the round trip within which a majority of the holders lies.
func timeToMajority(view *View, roundTrip func(site string) time.Duration) (mean time.Duration) {
	for _, p := range view.Placement {
		var trips []time.Duration
		for _, id := range p.Holders {
			n, _ := view.Node(id)
			trips = append(trips, roundTrip(n.Site()))
		}
		slices.Sort(trips)
		mean += trips[Majority(len(trips))-1] / time.Duration(len(view.Placement))
	}
	return mean
}
