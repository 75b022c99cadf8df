package cluster

import (
	"context"
	"time"

	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/peer/rpc"
)

// A node may start from an image that was taken before a rotation. Until it has read the settings, it asks each peer for its keys.

const methodTrust = "cluster.trust"

func (c *Cluster) serveTrust() {
	handle(c, methodTrust, func(context.Context, struct{}) (pki.Trust, error) { return c.LatestTrust(), nil })
	c.transport.Watch(func(node peer.NodeID, _ bool) { c.met.Store(node, true) })
}

// CompareKeys brings the keyring up to date as far as it can be without a quorum. It reports false if there has been nobody to ask.
func (c *Cluster) CompareKeys(ctx context.Context) bool {
	if c.accessChanges.Load() > 0 {
		return true
	}
	var met []peer.NodeID // a node without a quorum may have no view
	for node := range c.met.Range {
		met = append(met, node.(peer.NodeID))
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	answers, _ := rpc.Broadcast(ctx, c.linked(met), stub[struct{}, pki.Trust](c, methodTrust, checksummed), struct{}{}) // one that does not answer teaches nothing
	for _, trust := range answers {
		if trust.Generation > c.LatestTrust().Generation {
			c.config.Keyring.Learn(trust)
		}
	}
	c.LatestTrust() // its own replica may be later than its identity file
	return len(met) > 0
}
