package cluster

import (
	"fmt"
	"testing"

	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/control/placement"
)

// nodesHolding returns a node in each zone, with room for 100 live replies.
func nodesHolding(held int64, zones ...string) (nodes []NodeStatus) {
	for i, zone := range zones {
		node := placement.Node{Member: pki.Member{Name: fmt.Sprint("n", i+1), Zone: zone}, State: placement.Active}
		nodes = append(nodes, NodeStatus{Node: node, Up: true, Live: LiveRoom{held, 100}})
	}
	return nodes
}

func TestRoomForLiveRepliesIsCountedWithoutTheLargestSite(t *testing.T) {
	sites := []string{"a/1", "b/1", "b/2", "c/1"}
	with := func(nodes []NodeStatus, change func(*NodeStatus)) []NodeStatus { change(&nodes[0]); return nodes }
	for name, c := range map[string]struct {
		nodes []NodeStatus
		want  string
	}{
		"just enough":         {nodesHolding(50, sites...), ""},
		"too little":          {nodesHolding(51, sites...), "site b {204 200}"},
		"zones":               {nodesHolding(40, "x", "x", "y"), "zone x {120 100}"},
		"plain nodes":         {nodesHolding(70, "", "", ""), "node n1 {210 200}"},
		"a lone node":         {nodesHolding(70, ""), ""},
		"one is down":         {with(nodesHolding(40, sites...), func(n *NodeStatus) { n.Up = false }), "site b {120 100}"},
		"one breaks ties":     {with(nodesHolding(40, sites...), func(n *NodeStatus) { n.TieBreaker = true }), "site b {120 100}"},
		"one has not told it": {with(nodesHolding(90, sites...), func(n *NodeStatus) { n.Live = LiveRoom{} }), ""},
	} {
		got := ""
		if lost, left, short := liveShortage(c.nodes); short {
			got = fmt.Sprint(lost, " ", left)
		}
		if got != c.want {
			t.Errorf("%s: the shortage is %q, and not %q", name, got, c.want)
		}
	}
}
