package localcluster

import (
	"cmp"
	"errors"
	"time"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/control/placement"
)

// prepare loads the cluster's keys, or makes them.
func (c *Cluster) prepare() (*cluster.Genesis, error) {
	o := c.options
	var err error
	c.authority, err = pki.LoadAuthority(o.Dir)
	if err == nil {
		if err := c.reserveOldPorts(); err != nil || c.authority.Formed {
			return nil, err
		}
		return c.genesis()
	}
	if !errors.Is(err, pki.ErrNoAuthority) {
		return nil, err
	}
	if o.Backup != nil {
		c.authority, err = o.Backup.NewAuthority(o.Dir, time.Now())
	} else {
		c.authority, err = pki.NewAuthority(o.Dir, cmp.Or(o.Epoch, 1), cmp.Or(o.Shards, placement.ShardsFor(o.Nodes)), []string{"localhost"})
	}
	if err != nil {
		return nil, err
	}
	c.authority.Copies, c.authority.DeadAfter = o.Copies, o.DeadAfter
	storage := cmp.Or(o.Nodes, 3)
	for i := range storage + o.Relays {
		if _, err := c.enrol(i, i >= storage); err != nil {
			return nil, err
		}
	}
	genesis, err := c.genesis()
	if err != nil {
		return nil, err
	}
	return genesis, c.authority.Save()
}

func (c *Cluster) reserveOldPorts() (err error) {
	if c.options.Relocate || c.options.Machines != nil {
		return nil
	}
	for _, m := range c.authority.Members {
		err = cmp.Or(err, c.options.Ports.Reserve(m.Address), c.options.Ports.Reserve(m.PeerAddress))
	}
	return err
}

func (c *Cluster) genesis() (*cluster.Genesis, error) {
	if from := c.options.Backup; from != nil {
		genesis, err := from.Genesis(c.authority)
		if err == nil && c.options.Rehearsal {
			genesis.TakeOver(c.authority, cluster.Restoration{Intent: cluster.Rehearse})
		}
		if err == nil && c.options.HoldTablets {
			genesis.HoldTablets()
		}
		return genesis, err
	}
	return cluster.NewGenesis(c.authority)
}

func (c *Cluster) enrol(i int, relay bool) (m pki.Member, err error) {
	node := c.options.Node(i)
	m = pki.Member{Relay: relay, Zone: node.Zone, TieBreaker: node.TieBreaker && !relay}
	if c.options.Machines != nil {
		var forOperators string
		m.Address, m.PeerAddress, forOperators = c.options.Machines.Addresses(int(c.authority.LastID) + 1)
		if c.options.OperatorPorts {
			m.OperatorAddress = forOperators
		}
		return c.authority.Enrol(m)
	}
	addresses := []*string{&m.Address, &m.PeerAddress}
	if c.options.OperatorPorts {
		addresses = append(addresses, &m.OperatorAddress)
	}
	for j, address := range addresses {
		if c.options.BasePort != 0 {
			*address = loopback(c.options.BasePort + 2*int(c.authority.LastID) + j)
			err = c.options.Ports.Reserve(*address)
		} else {
			*address, err = c.options.Ports.Pick()
		}
		if err != nil {
			return m, err
		}
	}
	return c.authority.Enrol(m)
}
