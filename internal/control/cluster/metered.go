package cluster

import (
	"fmt"
	"sync/atomic"

	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// Machines returns the host's source of state machines: the meta shard's, and data's for the rest.
// It counts the bytes that each shard applies as load.
func (c *Cluster) Machines(data func(replica.ShardID) (replica.StateMachine, error)) func(replica.ShardID) (replica.StateMachine, error) {
	return func(shard replica.ShardID) (replica.StateMachine, error) {
		if shard == placement.MetaShard {
			return c.machine, nil
		}
		if int(shard) >= len(c.applied) {
			return nil, fmt.Errorf("shard %d is not one of this cluster's %d", shard, len(c.applied))
		}
		inner, err := data(shard)
		return metered{inner, &c.applied[shard]}, err
	}
}

// Served counts bytes that this node's replica of a shard sends to a reader as load.
func (c *Cluster) Served(shard replica.ShardID, bytes uint64) { c.served[shard].Add(bytes) }

type metered struct {
	replica.StateMachine
	bytes *atomic.Uint64
}

func (m metered) Apply(index uint64, data []byte) (bool, error) {
	m.bytes.Add(uint64(len(data)))
	return m.StateMachine.Apply(index, data)
}
