package replica

import (
	"cmp"
	"context"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// elsewhere reports whether a node is in another site than this one, so that the link to it may be thin.
func (h *Host) elsewhere(node NodeID) bool {
	own, _ := h.cfg.Site(h.self)
	site, known := h.cfg.Site(node)
	return known && site != own
}

// awaitSite gives a node with an empty disk a moment to hear which peers are near it, before it starts copying.
func (h *Host) awaitSite(ctx context.Context) error {
	return h.until(ctx, func() (bool, error) {
		_, known := h.cfg.Site(h.self)
		return known || h.now.Sub(h.started) > quietStart, nil
	})
}

func (h *Host) tickRoundTrips() {
	for _, r := range h.peers {
		r.roundTrip = min(h.cfg.Transport.RoundTrip(r.node), maxRoundTrip)
	}
}

// maxRoundTrip is more than any distance explains. A link that takes longer is slow, and should not stretch timeouts.
const maxRoundTrip = 300 * time.Millisecond

// siteDistances returns the round trip to each peer's site. It is that site's least, so that load does not reorder its nodes.
func (h *Host) siteDistances() map[NodeID]time.Duration {
	bySite, byNode := map[string]time.Duration{}, map[NodeID]time.Duration{}
	for _, r := range h.peers {
		if site, _ := h.cfg.Site(r.node); h.elsewhere(r.node) {
			bySite[site] = min(cmp.Or(bySite[site], maxRoundTrip), cmp.Or(r.roundTrip, maxRoundTrip))
		}
	}
	for _, r := range h.peers {
		site, _ := h.cfg.Site(r.node)
		byNode[r.node] = bySite[site]
	}
	return byNode
}

// farthestVoter returns the longest round trip to a live voter.
func (g *raftGroup) farthestVoter() (longest time.Duration) {
	for _, id := range g.members.voters {
		if r := g.h.readyRemote(id.node()); r != nil {
			longest = max(longest, r.roundTrip)
		}
	}
	return longest
}

// snapshotSource returns the node to copy the shard from: a voter in this site if the leader is in another, and otherwise the leader.
// Such a voter has one try, since it may be rebuilding too, or be behind the leader's log.
func (g *raftGroup) snapshotSource(leader NodeID) NodeID {
	if g.triedOwnSite || !g.h.elsewhere(leader) {
		return leader
	}
	near := slices.DeleteFunc(g.liveVoters(), func(id replicaID) bool { return id.node() == g.h.self || g.h.elsewhere(id.node()) })
	if len(near) == 0 {
		return leader
	}
	return near[int(g.shard)%len(near)].node()
}

// fillsFromOwnSite reports whether an empty replica passes over an append, because it copies the shard within its site.
// A leader whose log still starts at the first entry would otherwise send all of it between the sites.
func (g *raftGroup) fillsFromOwnSite(m *pb.Message) bool {
	if g.last().index > 0 || m.GetCommit() == 0 || g.members.isVoter(g.id) || g.dropping {
		return false
	}
	leader := replicaID(m.GetFrom()).node()
	if g.download == nil && g.snapshotSource(leader) != leader {
		g.startDownload(leader)
	}
	return g.download != nil && g.download.ownSite
}
