package main

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/internal/tablet/profile"
)

// officeDevice is the writer's name when an operator's profile is used without a token.
const officeDevice = "office"

// credentials are a command's way to the records. It may run for longer than any key lasts, so they follow the profile's file.
// An operator who gives no token gets one for everything.
type credentials struct {
	conn   *connection
	device string

	mu      sync.Mutex
	profile profile.Profile

	issuing sync.Mutex
	issued  string
}

// officeAccess returns the way to the cluster.
func officeAccess(conn *connection) (exchange.Options, error) {
	c, err := credentialsOf(conn, officeDevice)
	if err != nil {
		return exchange.Options{}, err
	}
	return c.options(), nil
}

func credentialsOf(conn *connection, device string) (*credentials, error) {
	p, err := conn.load()
	if err != nil {
		return nil, err
	}
	if p.Token == "" && p.Operator == "" {
		return nil, errors.New("the profile holds no credential: give a token with --token")
	}
	return &credentials{conn: conn, device: device, profile: *p}, nil
}

func (c *credentials) options() exchange.Options {
	return exchange.Options{Addresses: c.profile.Addresses, TLS: c.profile.TLS(), CurrentTLS: func() *tls.Config { return c.current().TLS() }, Token: c.token, Reissues: true}
}

// current reads the profile again. A file that cannot be read, or that now names other nodes, changes nothing.
func (c *credentials) current() *profile.Profile {
	c.mu.Lock()
	defer c.mu.Unlock()
	known := func(address string) bool { return slices.Contains(c.profile.Addresses, address) }
	if p, err := c.conn.read(); err == nil && slices.ContainsFunc(p.Addresses, known) {
		p.Renew, p.Learned = c.profile.Renew, c.profile.Learned
		c.profile = *p
	}
	return new(c.profile)
}

// learn follows a rotation of the CA as a tablet does, since the profile may be a copy that nobody has replaced.
func (c *credentials) learn(listed profile.Authorities) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.profile.Learn(listed)
}

func (c *credentials) token(ctx context.Context, refused bool) (_ string, err error) {
	c.issuing.Lock()
	defer c.issuing.Unlock()
	if c.issued == "" || refused {
		p := c.current()
		c.issued = p.Token
		if p.Token == "" {
			c.issued, err = ownToken(ctx, admin.ClientOf(p), c.device, p.Renew != nil)
		}
	}
	if late, ok := errors.AsType[net.Error](err); ok && late.Timeout() { // the command's patience covers this as any other request
		return "", wire.Refuse(wire.CodeUnavailable, "%v", err)
	}
	return c.issued, err
}

// ownToken gets an operator a token for everything. One who has signed in is the author of the office's edits.
// The connector keeps its own name whoever starts it, since its writers' numbers go by that.
func ownToken(ctx context.Context, operator *admin.Client, device string, signedIn bool) (string, error) {
	var person admin.Person
	if signedIn && device == officeDevice {
		if err := operator.Call(ctx, http.MethodGet, admin.WhoPath, nil, &person); err != nil {
			return "", err
		}
	}
	all := []string{auth.Everything}
	return operator.OwnToken(ctx, auth.Claims{Device: device, User: person.Name, Read: all, Write: all, Lifetime: 12 * time.Hour})
}
