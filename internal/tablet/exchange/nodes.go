package exchange

import (
	"math/rand/v2"
	"slices"
	"time"
)

// shunFor is how long a node that failed is tried only after all the others.
const shunFor = time.Minute

// Learn puts the cluster's own list of nodes before the configured ones. The first home addresses hold the device's home shard, and
// are in the order for this device. The others are shuffled, so that a fleet spreads out.
func (c *Client) Learn(addresses []string, home int) {
	if c.options.OnlyAddresses {
		return
	}
	home = min(home, len(addresses))
	var order []string
	if c.options.PreferAddresses {
		order = slices.Clone(c.options.Addresses)
	}
	for _, address := range addresses[:home] {
		if !slices.Contains(order, address) {
			order = append(order, address)
		}
	}
	for _, class := range [][]string{addresses[home:], c.options.Addresses} {
		for _, i := range rand.Perm(len(class)) {
			if !slices.Contains(order, class[i]) {
				order = append(order, class[i])
			}
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.addresses = order
}

// Addresses lists the known nodes, the next to be tried first and those that failed lately last.
func (c *Client) Addresses() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	for address, at := range c.failedAt {
		if time.Since(at) > shunFor {
			delete(c.failedAt, address)
		}
	}
	list := slices.Clone(c.addresses)
	slices.SortStableFunc(list, func(a, b string) int { return c.failedAt[a].Compare(c.failedAt[b]) })
	toFront := func(address string) {
		if i := slices.Index(list, address); i > 0 {
			list = slices.Insert(slices.Delete(list, i, i+1), 0, address)
		}
	}
	for _, address := range slices.Backward(c.standbys) {
		toFront(address)
	}
	toFront(c.preferred)
	return list
}

// standBy has these nodes tried next after the present one, each until it fails. The cluster has just heard from them, so that
// outweighs an earlier failure, which was most likely the link's.
func (c *Client) standBy(addresses []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.standbys = slices.Clone(addresses)
}

// Prefer makes a node the first to be tried, until it fails or the client is closed.
func (c *Client) Prefer(address string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.failedAt, address)
	c.preferred = address
}

// avoid makes a node the last to be tried.
func (c *Client) avoid(address string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.failedAt == nil {
		c.failedAt = map[string]time.Time{}
	}
	c.lastAvoided = address
	c.failedAt[address] = time.Now()
	c.standbys = slices.DeleteFunc(c.standbys, func(standby string) bool { return standby == address })
	if c.preferred == address {
		c.preferred = ""
	}
}

// pardon forgets the latest failure. When no node can be reached, it was the link's.
func (c *Client) pardon() {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.failedAt, c.lastAvoided)
}
