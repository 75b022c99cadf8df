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

// Format numbers what this release's nodes send each other and write to Raft logs. A node of format 1 reports none.
const Format = 4

// Upgraded reports whether every member runs release 0.2.0 or later, so that nodes may use format 2. Once true it stays
// true, and a node of the first release is refused. Nodes learn it at slightly different times, so each must accept
// the new formats from its start. It costs one atomic load.
func (c *Cluster) Upgraded() bool { return upgraded(c.View()) }

func upgraded(v *placement.View) bool { return v.Format >= 2 }

// Current is Upgraded for format 3, in which a tombstone stands for a deleted record's imprint, and a verdict may have a hashed key.
func (c *Cluster) Current() bool { return c.View().Format >= 3 }

// Latest is Upgraded for this release's format.
func (c *Cluster) Latest() bool { return latest(c.View()) }

func latest(v *placement.View) bool { return v.Format >= Format }

var errNotUpgraded = wire.Refuse(wire.CodeUnavailable, "this needs every node to run the new release: `grouplog status` names those that do not")

// RequireUpgraded returns the refusal for a feature that needs format 2, or nil once that may be used.
func (c *Cluster) RequireUpgraded() error { return refuseUnless(c.Upgraded()) }

// RequireCurrent is RequireUpgraded for format 3.
func (c *Cluster) RequireCurrent() error { return refuseUnless(c.Current()) }

// RequireLatest is RequireUpgraded for this release's format.
func (c *Cluster) RequireLatest() error { return refuseUnless(c.Latest()) }

func refuseUnless(upgraded bool) error {
	if upgraded {
		return nil
	}
	return errNotUpgraded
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

// completeUpgrade raises the flag once every member reports this release. It runs on every node, since the meta shard's
// leader may be the last to be upgraded, or unable to reach all.
func (c *Cluster) completeUpgrade(ctx context.Context) {
	for !c.Latest() && loops.Sleep(ctx, pullEvery) {
		view := c.View()
		if len(view.Nodes) == 0 || slices.ContainsFunc(view.Nodes, func(n placement.Node) bool { return c.lacksFormat(n.ID, Format) }) {
			continue
		}
		err := c.updateView(ctx, func(v *placement.View) error {
			if len(c.ask(ctx, v).notUpgraded(v)) == 0 {
				v.OldDeletes, v.Format = true, max(v.Format, Format)
			}
			return nil
		})
		if err != nil && ctx.Err() == nil {
			slog.Debug("cannot complete the upgrade yet", "error", err)
		}
	}
}

// lacksFormat goes by the node's last handshake.
func (c *Cluster) lacksFormat(id peer.NodeID, format int) bool {
	has, known := c.formats.Load(id)
	return known && has.(int) < min(format, Format)
}
