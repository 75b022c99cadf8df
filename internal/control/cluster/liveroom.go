package cluster

import (
	"cmp"
	"maps"
	"slices"
)

// LiveRoom counts a node's live replies, and how many it can hold in all. Releases before 0.7.0 give neither.
type LiveRoom struct {
	Held int64 `json:"held"`
	Room int64 `json:"room"`
}

// liveShortage finds the loss that leaves the least room for live replies: that of a site, or without sites, of a zone or a node.
// short is false if the rest would hold all that are connected now, or if nothing would be left, which other findings tell.
func liveShortage(nodes []NodeStatus) (lost string, left LiveRoom, short bool) {
	var all LiveRoom
	room := map[string]int64{}
	for _, n := range nodes {
		if !n.Up || !n.ServesTablets() {
			continue
		}
		if n.Live.Room == 0 {
			return "", left, false
		}
		all.Held, all.Room = all.Held+n.Live.Held, all.Room+n.Live.Room
		domain := append(n.FailureDomains(), "node "+n.Name)[0]
		room[domain] += n.Live.Room
	}
	if len(room) < 2 {
		return "", left, false
	}
	lost = slices.MaxFunc(slices.Sorted(maps.Keys(room)), func(a, b string) int { return cmp.Compare(room[a], room[b]) })
	left = LiveRoom{all.Held, all.Room - room[lost]}
	return lost, left, left.Held > left.Room
}
