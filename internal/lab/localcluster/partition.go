package localcluster

import "errors"

var errNoNetwork = errors.New("the cluster was started without Partitionable")

func (c *Cluster) id(i int) int { return int(c.node(i).member.ID) }

// Cut silently drops what node from sends to node to, and not the other way.
func (c *Cluster) Cut(from, to int) error {
	if c.links == nil {
		return errNoNetwork
	}
	c.links.Cut(c.id(from), c.id(to))
	return nil
}

// Partition silently drops all traffic between nodes on different sides, on top of earlier cuts.
// Nodes on no side reach all. Tablets still reach every node.
func (c *Cluster) Partition(sides ...[]int) (err error) {
	var earlier []int
	for _, side := range sides {
		for _, a := range side {
			for _, b := range earlier {
				err = errors.Join(err, c.Cut(a, b), c.Cut(b, a))
			}
		}
		earlier = append(earlier, side...)
	}
	return err
}

// Slow limits each link between node i and another to so many bytes a second, each way.
func (c *Cluster) Slow(i int, rate float64) error {
	if c.links == nil {
		return errNoNetwork
	}
	for j := range c.Size() {
		c.links.Slow(c.id(i), c.id(j), rate)
		c.links.Slow(c.id(j), c.id(i), rate)
	}
	return nil
}

// Heal ends every Partition, Cut and Slow.
func (c *Cluster) Heal() {
	if c.links != nil {
		c.links.Heal()
	}
}
