package cluster

import "fmt"

// Below either of these, refusals are some tablets' trouble and not the cluster's.
const leastRefusals, leastRefusedPercent = 20, 10

// RecentSyncs says how a node has answered those of the last minute, and those that are live.
type RecentSyncs struct {
	Served, Refused int
	Commonest       string // the code of most refusals
	OnlyDevice      string // set if they were all of one device
}

// AddRefused counts refusals of a device, whose name is empty if it is not known, or if they were of several.
func (r *RecentSyncs) AddRefused(n int, device string) {
	if n == 0 {
		return
	}
	if r.Refused > 0 && device != r.OnlyDevice {
		device = ""
	}
	r.Refused, r.OnlyDevice = r.Refused+n, device
}

// warnOfRefusals gives a warning to each node that refuses many syncs. One device that keeps trying while others are served causes none.
func (seen reports) warnOfRefusals() {
	var all RecentSyncs
	for _, r := range seen {
		all.Served += r.Syncs.Served
		all.AddRefused(r.Syncs.Refused, r.Syncs.OnlyDevice)
	}
	if all.OnlyDevice != "" && all.Served > 0 {
		return
	}
	for id, r := range seen {
		// The cluster's refusals are taken to be spread over its nodes.
		if own := r.Syncs; own.Refused*len(seen) >= leastRefusals && 100*own.Refused >= leastRefusedPercent*(own.Refused+own.Served) {
			r.Health.Warnings = append(r.Health.Warnings,
				fmt.Sprintf("has refused %d%% of its syncs in the last minute, wholly or in part, mostly as %s", 100*own.Refused/(own.Refused+own.Served), own.Commonest))
			seen[id] = r
		}
	}
}
