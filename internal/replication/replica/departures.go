package replica

import (
	"maps"
	"slices"
)

// departure is where a shard's commit stood when a node went out of reach. The node's own is near there, so the lineage keeps those runs.
// One that comes and goes may not have caught up in between, so the first stays beside the latest.
type departure struct{ first, latest uint64 }

type departures map[NodeID]departure

// away reports whether a node may yet come to be compared, be it only with a replica that has been replaced.
func (h *Host) away(node NodeID) bool {
	r := h.readyRemote(node)
	return node != h.self && (r == nil || h.now.Sub(r.readyAt) < comparedWithin)
}

func (h *Host) nodeAway() bool { return slices.ContainsFunc(h.cfg.Nodes(), h.away) }

// noteDeparture is called while the node still counts as in reach.
func (g *raftGroup) noteDeparture(node NodeID) {
	if !g.h.away(node) {
		delete(g.departures, node)
	}
	g.addDepartures(departures{node: {g.commit, g.commit}})
}

func (g *raftGroup) addDepartures(more departures) {
	if g.departures == nil {
		g.departures = departures{}
	}
	for node, d := range more {
		if old, known := g.departures[node]; known {
			d = departure{old.first, max(old.latest, d.latest)}
		}
		g.departures[node], g.departuresUnsaved = d, true
	}
}

// resumeDepartures takes the stored ones at a start. Every other node was last in reach when this one stopped.
func (g *raftGroup) resumeDepartures(stored departures) {
	g.addDepartures(stored)
	for _, node := range g.h.cfg.Nodes() {
		if _, known := stored[node]; !known {
			g.departures[node] = departure{g.commit, g.commit}
		}
	}
}

// awaited returns the departures of the nodes that are away, and have not been removed.
func (g *raftGroup) awaited() departures {
	nodes := g.h.cfg.Nodes()
	maps.DeleteFunc(g.departures, func(node NodeID, _ departure) bool {
		return !g.h.away(node) || !slices.Contains(nodes, node) && len(g.members.on(node)) == 0
	})
	return g.departures
}

func (all departures) indexes() (indexes []uint64) {
	for _, d := range all {
		indexes = append(indexes, d.first, d.latest)
	}
	return indexes
}

func (all departures) append(b []byte) []byte {
	b = appendUints(b, uint64(len(all)))
	for _, node := range slices.Sorted(maps.Keys(all)) {
		b = appendUints(b, uint64(node), all[node].first, all[node].latest)
	}
	return b
}

func (d *decoder) departures() departures {
	all := departures{}
	for range d.count() {
		node := NodeID(d.Uvarint())
		all[node] = departure{d.Uvarint(), d.Uvarint()}
	}
	return all
}
