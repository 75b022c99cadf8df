// Package client is the tablet library: a local SQLite copy of the records that a device needs,
// which the app reads and edits offline, and syncs with a grouplog cluster when there is a link.
//
// A Client is safe for concurrent use. One process at a time may have a store open.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/url"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/internal/tablet/profile"
)

// DefaultRetain is how long saved edits are kept for a cluster that is restored from backup.
const DefaultRetain = wire.DefaultRetain

// Config says how to reach a cluster. A client that only works offline needs none of it.
type Config struct {
	Servers []string    // host:port of one or more nodes; the others are learned
	TLS     *tls.Config // default: the system's certificate authorities

	// PreferServers tries Servers, in order, before the nodes that have been learned. By default the holders of the home region come first.
	PreferServers bool

	// Token returns the signed-in user's token. Unless expired is set, it should return the one that the app has, at once:
	// it is called at the start of each sync, every few seconds by Live, by reads unless User names the store's only user, and from any goroutine.
	// With expired set, it should get a new one.
	Token func(ctx context.Context, expired bool) (string, error)

	// User is who is signed in, as UserOf gives it for their token. An edit is sent only under a token of the user who made it.
	// If it is empty, each Apply asks Token, and an edit whose user it cannot learn may become a problem. SetUser changes it.
	User string

	// AppVersion goes with each edit of a type that PostgreSQL owns, as it is when the edit is queued. An unchanged retry keeps its first one.
	// If it is below the operator's least version, Sync and Live hand in the work, and then fail with the Code "upgrade_required".
	AppVersion string

	// Key encrypts the store: 32 random bytes, which the app keeps in the system's key store. A store without one is encrypted as it is opened.
	Key []byte

	// Proxy is an HTTP proxy, such as "http://user:password@proxy.example.com:3128". By default, HTTPS_PROXY and NO_PROXY decide.
	Proxy string

	// Dial opens a connection in place of TCP, and of any proxy.
	Dial func(ctx context.Context, address string) (net.Conn, error)

	// Progress is told of each step of a sync, on the sync's goroutine. It should return quickly.
	Progress func(Progress)

	Patience time.Duration // a sync gives up after this long without progress; 0: only when its context ends
	Retain   time.Duration // default DefaultRetain; negative keeps nothing

	// LiveSilence is how soon Live has left a server that went silent: 10 s by default, and from 3 s to 30 minutes.
	// The server wakes the radio about that often, so a longer time saves battery.
	LiveSilence time.Duration

	Files FileConfig
}

// FixedToken is a Config.Token that cannot be refreshed.
func FixedToken(token string) func(context.Context, bool) (string, error) {
	return exchange.FixedToken(token)
}

// LoadProfile returns the configuration in a connection profile, such as `grouplog token issue` writes.
func LoadProfile(path string) (Config, error) {
	p, err := profile.Load(path)
	if err != nil {
		return Config{}, err
	}
	return Config{Servers: p.Addresses, TLS: p.TLS(), Token: FixedToken(p.Token)}, nil
}

func (c Config) forEngine() device.Config {
	settings := device.Config{
		Addresses: c.Servers, PreferAddresses: c.PreferServers, TLS: c.TLS, Token: c.Token, Dial: c.Dial,
		Patience: c.Patience, LiveSilence: c.LiveSilence, Retain: max(cmp.Or(c.Retain, DefaultRetain), 0),
	}
	if c.Progress != nil {
		settings.Observer.Status = func(s device.Status) { c.Progress(progressOf(s)) }
	}
	return settings
}

// Client is one device's store, and its connection to the cluster.
type Client struct {
	path       string
	config     Config
	proxy      atomic.Pointer[url.URL]
	users      users
	watchers   watchers
	minVersion minVersion
	open       context.Context // ends on Close
	close      context.CancelCauseFunc
	syncs      sync.RWMutex // read-locked by each Sync and Live, so that Close can wait for them

	mu      sync.Mutex // held while the store is opened or closed
	current atomic.Pointer[opening]
	resumed chan struct{} // set while the client is suspended, and closed by Resume
	metered bool
}

// Open opens the store in this file, or creates it. It does not use the network.
func Open(path string, config Config) (*Client, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	config.Key = bytes.Clone(config.Key)
	c := &Client{path: path, config: config}
	if err := c.SetProxy(config.Proxy); err != nil {
		return nil, err
	}
	if config.Dial == nil {
		c.config.Dial = exchange.DialThrough(c.proxy.Load)
	}
	c.users.named.Store(&config.User)
	c.users.token.Store(new(""))
	if config.Token != nil {
		c.config.Token = c.noting(config.Token)
	}
	c.minVersion.current, c.minVersion.end = context.WithCancel(context.Background())
	c.open, c.close = context.WithCancelCause(context.Background())
	if err := c.openStore(); err != nil {
		c.close(err)
		return nil, err
	}
	return c, nil
}
