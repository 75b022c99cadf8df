package gateway

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// mostNamed bounds a device's standbys, and the nodes in a referral.
const mostNamed = 3

// A seat is all that decides in which order a device should try the nodes. The order is the same whichever node is asked.
type seat struct {
	device uint64          // a hash of its name
	home   replica.ShardID // of its home region, or the meta shard if it names none
}

func (s *session) findSeat() seat {
	at := seat{device: xxhash.Sum64String(s.grant.Device)}
	if region := s.request.Home; region != "" {
		at.home = s.router.ShardOf(region)
	} else if len(s.request.Tables) > 0 {
		at.home = s.router.ShardOf(s.request.Tables[0].Region)
	}
	return at
}

// shuffle orders nodes by rendezvous hashing, so that a change of members moves few devices.
func (s seat) shuffle(nodes []placement.Node) {
	rank := func(n placement.Node) uint64 { return rand.NewPCG(s.device, uint64(n.ID)).Uint64() }
	slices.SortFunc(nodes, func(a, b placement.Node) int { return cmp.Compare(rank(a), rank(b)) })
}

// homeNodes returns the holders of a device's home shard, in the order to try them.
func (g *Gateway) homeNodes(view *placement.View, at seat) []placement.Node {
	if at.home == placement.MetaShard {
		return nil
	}
	usual, successor := g.cluster.PreferredLeaders(at.home)
	return at.orderHolders(view, usual, successor, g.survey.Load().hot[at.home])
}

// orderHolders begins with the usual leader and its successor, which spares the cluster forwarding the uploads. The device may use the
// order weeks from now, so a temporary leader does not count. A hot shard's leader has enough to do with deciding, and its devices
// spread over the other holders. Nodes that may fail together with the first come last.
func (s seat) orderHolders(view *placement.View, usual, successor peer.NodeID, hot bool) (nodes []placement.Node) {
	for _, id := range view.Holders(s.home) {
		if n, ok := view.Node(id); ok && !n.TieBreaker {
			nodes = append(nodes, n)
		}
	}
	if len(nodes) == 0 {
		return nil
	}
	s.shuffle(nodes)
	places := map[peer.NodeID]int{usual: -2, successor: -1}
	if hot {
		places = map[peer.NodeID]int{usual: 1}
	}
	slices.SortStableFunc(nodes, func(a, b placement.Node) int { return places[a.ID] - places[b.ID] })
	slices.SortStableFunc(nodes[1:], func(a, b placement.Node) int { return crowding(nodes[0], a).Compare(crowding(nodes[0], b)) })
	return nodes
}

func crowding(a, b placement.Node) placement.Crowding { return placement.Crowding{}.With(a, b) }

// otherNodes returns the nodes that serve devices and are up, but for this one, in the order for a device.
func (g *Gateway) otherNodes(at seat) []placement.Node {
	view := g.cluster.View()
	home := g.homeNodes(view, at)
	rest := slices.DeleteFunc(slices.Clone(view.Nodes), func(n placement.Node) bool {
		return slices.ContainsFunc(home, func(holder placement.Node) bool { return holder.ID == n.ID })
	})
	at.shuffle(rest)
	return slices.DeleteFunc(append(home, rest...), func(n placement.Node) bool {
		return !n.ServesTablets() || n.ID == g.transport.Self() || !g.transport.Alive(n.ID)
	})
}

// standbys returns where a device should go if this node falls silent: to another site, or else another zone.
func (g *Gateway) standbys(at seat) []string {
	self := placement.Node{Member: g.cluster.Self()}
	if self.Zone == "" {
		return nil
	}
	nodes, loads := g.otherNodes(at), g.survey.Load().loads
	nodes = slices.DeleteFunc(nodes, func(n placement.Node) bool { return n.Zone == self.Zone || loads[n.ID].Fill >= fullFill })
	slices.SortStableFunc(nodes, func(a, b placement.Node) int { return crowding(self, a).Compare(crowding(self, b)) })
	return addressesOf(nodes[:min(len(nodes), mostNamed)])
}

func addressesOf(nodes []placement.Node) (addresses []string) {
	for _, n := range nodes {
		addresses = append(addresses, n.Address)
	}
	return addresses
}
