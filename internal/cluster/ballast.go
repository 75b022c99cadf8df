package cluster

import (
	"time"

	"grouplog/internal/peer"
)

// Bytes do not show that a machine is slow, cold or shared. Its CPU does. So a node that is short of it is given ballast:
// load that is only counted, and that drives its leaders to others. It comes quickly and goes slowly.

const (
	// A node is short of CPU above shortFrom, if the others have shortGap more to spare. It has room again below roomyBelow.
	shortFrom  = 0.7
	shortGap   = 0.15
	roomyBelow = 0.5
	// Ballast is in shares of a node's mean measured load. With fullBallast it leads next to nothing.
	fullBallast = 2.0
	// These are shares a second. A third of a node's leaders leave in one round, and all are back within about half a minute.
	ballastRise = 0.25
	ballastFall = 0.08
	// ballastKept is how long after a shortage none is taken off.
	ballastKept = 30 * time.Second
)

type strain int

const (
	roomy strain = iota
	loaded
	short
)

// strains compares each storage node that is up with the others. If all are equally busy, moving work helps none of them.
func strains(view *View, up func(peer.NodeID) bool, busy func(peer.NodeID) float64) map[peer.NodeID]strain {
	var total float64
	shares := map[peer.NodeID]float64{}
	for _, n := range view.Nodes {
		if n.takesReplicas() && up(n.ID) {
			shares[n.ID] = busy(n.ID)
			total += shares[n.ID]
		}
	}
	all := map[peer.NodeID]strain{}
	for id, share := range shares {
		all[id] = strainOf(share, (total-share)/float64(max(len(shares)-1, 1)))
	}
	return all
}

func (r reports) strains(view *View) map[peer.NodeID]strain {
	return strains(view, r.up, func(id peer.NodeID) float64 { return r[id].Busy })
}

func strainOf(busy, mean float64) strain {
	switch {
	case busy > shortFrom && busy > mean+shortGap:
		return short
	case busy > roomyBelow && busy > mean+shortGap/3:
		return loaded
	}
	return roomy
}

type ballast struct {
	share     float64
	keepUntil time.Time
}

func (b ballast) adjusted(s strain, now time.Time, elapsed time.Duration) ballast {
	seconds := min(elapsed, balanceEvery).Seconds()
	switch {
	case s == short:
		b.share, b.keepUntil = min(b.share+ballastRise*seconds, fullBallast), now.Add(ballastKept)
	case s == roomy && now.After(b.keepUntil):
		b.share = max(b.share-ballastFall*seconds, 0)
	}
	return b
}
