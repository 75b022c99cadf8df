// Package placement decides where things go: each region's shard, each shard's replicas, and its leader. It is pure: package cluster
// supplies what it has observed of the nodes, and carries the decisions out.
package placement

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// The shards with a fixed job. Regions hash to the Charter.Shards shards after them.
const (
	MetaShard        replica.ShardID = 0
	FleetShard       replica.ShardID = 1
	FirstRegionShard replica.ShardID = 2
)

// Defaults and limits of a new cluster.
const (
	DefaultShards    = 64
	MaxShards        = 1024
	DefaultCopies    = 5
	DefaultDeadAfter = 5 * time.Minute
)

// shardsPerNode lets a node give up an eighth of its leaders at a time, and spreads a dead node's over many others.
const shardsPerNode = 8

// ShardsFor returns the default number of shards for a cluster that starts with so many nodes.
func ShardsFor(nodes int) int { return min(max(DefaultShards, shardsPerNode*nodes), MaxShards) }

// State is where a node is in its life.
type State string

// A node joins, is active, and is drained before it is removed.
const (
	Joining  State = "joining" // added, and not yet heard from
	Active   State = "active"
	Draining State = "draining" // gives its replicas away and gets no new ones
)

// Node is one member of the cluster.
type Node struct {
	pki.Member
	State State `json:"state"`
	// Replaces names a node that starts draining in the very step in which this one becomes active.
	Replaces string `json:"replaces,omitempty"`
}

// TakesReplicas reports whether the node may be given replicas.
func (n Node) TakesReplicas() bool { return n.State == Active && !n.Relay }

// Leads reports whether the node may be given shards to lead.
func (n Node) Leads() bool { return n.TakesReplicas() && !n.TieBreaker }

// ServesTablets reports whether tablets may be sent to the node.
func (n Node) ServesTablets() bool { return n.State == Active && !n.TieBreaker }

// Replicas says where a shard's replicas are. The shard's leader makes Raft's own list agree.
type Replicas struct {
	Holders []peer.NodeID `json:"holders"`
	// Target, during a move, is what Holders will be once all of these have caught up.
	Target []peer.NodeID `json:"target,omitempty"`
}

// Wanted returns the holders as they will be after any move under way.
func (p Replicas) Wanted() []peer.NodeID {
	if p.Target != nil {
		return p.Target
	}
	return p.Holders
}

// Includes reports whether a node holds a replica or is receiving one.
func (p Replicas) Includes(id peer.NodeID) bool {
	return slices.Contains(p.Holders, id) || slices.Contains(p.Target, id)
}

// View is the cluster's nodes and placement at one moment. It must not be changed.
type View struct {
	Nodes   []Node        `json:"nodes"`
	Removed []peer.NodeID `json:"removed,omitempty"` // may never return
	// RemovedNames lets a repeated removal succeed, when the first one's answer was lost.
	RemovedNames []string   `json:"removed_names,omitempty"`
	Placement    []Replicas `json:"placement"` // by shard
	MaxCopies    int        `json:"max_copies"`
	// DeadAfter is how long a node may be silent before its replicas move to spare nodes.
	DeadAfter time.Duration `json:"dead_after"`
	// FarSites are so much further from a majority than others that they usually lead nothing.
	FarSites []string `json:"far_sites,omitempty"`
	// Published, if set, is where tablets are told to connect, in place of the nodes' own addresses.
	Published []string `json:"published,omitempty"`
	// Format is the one that every member is known to read. See cluster.Cluster.AtLeast.
	Format int `json:"format,omitempty"`
	// OldDeletes says that the cluster, or the backup that it was restored from, began on a release before 0.4.0, whose deletes did not raise the floor of positions.
	// Those before 0.3.0 left no tombstones either, and a cluster of 0.3.0 does not say whether it is older. See cluster.Cluster.HasOldDeletes.
	OldDeletes bool `json:"old_deletes,omitempty"`
}

// Holders lists the nodes with a replica of the shard. It is empty until this node has joined.
func (v *View) Holders(shard replica.ShardID) []peer.NodeID {
	if int(shard) >= len(v.Placement) {
		return nil
	}
	return v.Placement[shard].Holders
}

// BreaksTies reports whether a node is a tie-breaker.
func (v *View) BreaksTies(id peer.NodeID) bool {
	n, _ := v.Node(id)
	return n.TieBreaker
}

// Node finds a node by id.
func (v *View) Node(id peer.NodeID) (Node, bool) {
	if at := slices.IndexFunc(v.Nodes, func(n Node) bool { return n.ID == id }); at >= 0 {
		return v.Nodes[at], true
	}
	return Node{}, false
}

// StorageNodes lists the nodes that may hold replicas, draining ones included.
func (v *View) StorageNodes() (ids []peer.NodeID) {
	for _, n := range v.Nodes {
		if !n.Relay && n.State != Joining {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// Addresses lists where tablets should connect: the published addresses, or else the nodes that serve them.
func (v *View) Addresses() []string {
	if len(v.Published) > 0 {
		return v.Published
	}
	var addresses []string
	for _, n := range v.Nodes {
		if n.ServesTablets() {
			addresses = append(addresses, n.Address)
		}
	}
	return addresses
}

// Copies is how many replicas each shard should have: the largest odd number that the active storage
// nodes and MaxCopies allow. An even number survives no more failures than the odd one below it.
// If so many would put a majority in one site, and fewer would not, it is fewer.
func (v *View) Copies() int {
	leading := Count(v.Nodes, Node.Leads)
	copies := min(v.MaxCopies, Count(v.Nodes, Node.TakesReplicas), leading+1) // a shard has one tie-breaker at most
	if copies == 0 || leading == 0 {
		return 0
	}
	copies = (copies - 1) | 1
	if sizes := v.siteSizes(); sizes[""] == 0 {
		for fewer := copies; fewer >= 3; fewer -= 2 {
			if sizes.spread(fewer) {
				return fewer
			}
		}
	}
	return copies
}

// Majority is the size of a quorum.
func Majority(voters int) int { return voters/2 + 1 }

// Count returns how many nodes or replicas pass a test.
func Count[T any](items []T, counts func(T) bool) int {
	n := 0
	for _, item := range items {
		if counts(item) {
			n++
		}
	}
	return n
}

// ShardOf returns the shard that holds a region, given the cluster's number of region shards. The hash is part of the stored format.
func ShardOf(region string, shards int) replica.ShardID {
	if region == record.FleetRegion {
		return FleetShard
	}
	return FirstRegionShard + replica.ShardID(xxhash.Sum64String(region)%uint64(shards))
}

// Activate lets a joining node take replicas. Were the node that it replaces drained only afterwards,
// the planner could meanwhile raise the number of copies, or use it to stand in for a different dead node.
func (v *View) Activate(n *Node, relay bool) {
	n.State, n.Relay = Active, n.Relay || relay
	for i, old := range v.Nodes {
		if old.Name == n.Replaces && old.ID != n.ID && old.Relay == n.Relay {
			v.Nodes[i].State = Draining
		}
	}
	n.Replaces = ""
}

// Name returns what the operator calls a node.
func (v *View) Name(id peer.NodeID) string {
	if n, ok := v.Node(id); ok {
		return n.Name
	}
	return fmt.Sprint("node ", uint64(id))
}

// Names is Name for several nodes.
func (v *View) Names(ids []peer.NodeID) []string {
	var names []string
	for _, id := range ids {
		names = append(names, v.Name(id))
	}
	return names
}
