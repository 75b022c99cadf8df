package client

import (
	"errors"
	"net/url"
)

// SetProxy replaces Config.Proxy, for new connections. Call it when the device joins another network.
func (c *Client) SetProxy(address string) error {
	if c.current.Load() != nil { // a sync may be backing off from the last one
		defer c.LinkUp()
	}
	if address == "" {
		c.proxy.Store(nil)
		return nil
	}
	proxy, err := url.Parse(address)
	if err != nil || proxy.Scheme != "http" && proxy.Scheme != "https" || proxy.Hostname() == "" {
		return errors.New("a proxy must be given as http://HOST:PORT or https://HOST:PORT") // its text may hold a password
	}
	c.proxy.Store(proxy)
	return nil
}
