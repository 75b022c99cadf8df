package cluster

import (
	"context"
	"log/slog"
	"slices"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/peer"
)

const (
	// Format numbers what this release's nodes send each other and write to Raft logs.
	Format = 7
	// OldestFormat is that of release 0.6.0, the oldest whose nodes may run beside this one's. Stored data may be older.
	OldestFormat = 6
	// FormatOf040 is the first whose deletes end their trails, and whose backups part no record from its files. Older data has to be mended.
	FormatOf040 = 4
)

// AtLeast reports whether every member reads this format, so that nodes may use it. Once true it stays true, and a node that
// lacks the format is refused. Nodes learn it at slightly different times, so each must accept the new format from its start.
// It costs one atomic load.
func (c *Cluster) AtLeast(format int) bool { return c.View().Format >= format }

// Require returns a retryable refusal until AtLeast is true.
func (c *Cluster) Require(format int) error {
	if c.AtLeast(format) {
		return nil
	}
	return wire.Refuse(wire.CodeUnavailable, "this needs every node to run the new release: `grouplog status` names those that do not")
}

// notUpgraded lists the members that are down or run an earlier release.
func (r reports) notUpgraded(view *placement.View) (nodes []peer.NodeID) {
	for _, n := range view.Nodes {
		if r[n.ID].Format < Format {
			nodes = append(nodes, n.ID)
		}
	}
	return nodes
}

// completeUpgrade raises the format once every member reports this release. It runs on every node, since the meta shard's
// leader may be the last to be upgraded, or unable to reach all.
func (c *Cluster) completeUpgrade(ctx context.Context) {
	for !c.AtLeast(Format) && loops.Sleep(ctx, pullEvery) {
		view := c.View()
		if len(view.Nodes) == 0 || slices.ContainsFunc(view.Nodes, func(n placement.Node) bool { return c.lacksFormat(n.ID, Format) }) {
			continue
		}
		err := c.updateView(ctx, func(v *placement.View) error {
			if len(c.ask(ctx, v).notUpgraded(v)) == 0 {
				v.OldDeletes, v.Format = hasOldDeletes(v), max(v.Format, Format)
			}
			return nil
		})
		if err != nil && ctx.Err() == nil {
			slog.Debug("cannot complete the upgrade yet", "error", err)
		}
	}
}

// peerFormat is the least that a peer must have. In a cluster that has not reached OldestFormat, a node of the last release
// would pass this one's entries on to older nodes, which misread them.
func peerFormat(v *placement.View) int {
	if len(v.Nodes) > 0 && v.Format < OldestFormat {
		return Format
	}
	return min(v.Format, Format)
}

// lacksFormat goes by the node's last handshake.
func (c *Cluster) lacksFormat(id peer.NodeID, format int) bool {
	has, known := c.formats.Load(id)
	return known && has.(int) < format
}

// HasOldDeletes reports whether the logs may hold deletes from before release 0.4.0. It is true from the start of an upgrade from one.
func (c *Cluster) HasOldDeletes() bool { return hasOldDeletes(c.View()) }

func hasOldDeletes(v *placement.View) bool {
	return v.OldDeletes || v.Format < FormatOf040 && len(v.Nodes) > 0
}
