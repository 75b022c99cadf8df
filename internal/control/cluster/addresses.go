package cluster

import (
	"context"
	"log/slog"
	"slices"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/peer"
)

// Address returns where to dial a peer, or "" if that is unknown. The identity file wins where it has later news than
// the view, since nodes that have all moved cannot change the view until they have found each other.
func (c *Cluster) Address(id peer.NodeID) string {
	identity := c.config.Keyring.Identity()
	if n, ok := c.View().Node(id); ok && n.Moved >= identity.Moves[id] {
		return n.PeerAddress
	}
	return identity.Seeds[id]
}

// announceMove puts this node's addresses in the view, if its identity file has later ones.
func (c *Cluster) announceMove(ctx context.Context) {
	self := c.Self()
	outdated := func(n placement.Node) bool {
		return n.ID == self.ID && n.Moved < self.Moved && !slices.Equal(n.Addresses(), self.Addresses())
	}
	for announced := self.Moved == 0; !announced && loops.Sleep(ctx, retryEvery); {
		err := c.updateView(ctx, func(v *placement.View) error {
			if at := slices.IndexFunc(v.Nodes, outdated); at >= 0 {
				n := &v.Nodes[at]
				n.Address, n.PeerAddress, n.OperatorAddress, n.Moved = self.Address, self.PeerAddress, self.OperatorAddress, self.Moved
			}
			return nil
		})
		announced = err == nil
		if !announced {
			slog.Debug("cannot announce this node's addresses yet", "error", err)
		}
	}
}

// maxPublished keeps a sync's first frame small.
const maxPublished = 64

// publish has tablets told these addresses in place of the nodes' own. With none, they are told the nodes' again.
func (c *Cluster) publish(ctx context.Context, addresses []string) error {
	if len(addresses) > maxPublished {
		return wire.Refuse(wire.CodeMalformed, "at most %d addresses can be published", maxPublished)
	}
	for i, text := range addresses {
		address, err := pki.ParseAddress(text)
		if err != nil {
			return wire.Refuse(wire.CodeMalformed, "%v", err)
		}
		addresses[i] = address
	}
	return c.updateView(ctx, func(v *placement.View) error {
		v.Published = addresses
		return nil
	})
}
