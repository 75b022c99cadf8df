package cluster

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// Revocation is one device or user that is revoked, or one device that is ordered to erase its copy.
type Revocation struct {
	Device string `json:"device"`
	Time   string `json:"time"`
}

func revocationValue(at time.Time) []byte { return []byte(at.UTC().Format(time.RFC3339)) }

// position returns where this node's reads stand.
func (c *Cluster) position() admin.Position {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	return admin.Position{Epoch: c.Charter().Epoch, Index: c.mirror.table.Index}
}

// withdrawal serves a change that may take access away, and gives it a position at or after its commit. Others' changes may
// come between the two, and a restore must not take it to be earlier than it was.
func withdrawal[In any](c *Cluster, change func(context.Context, In) error) http.Handler {
	return admin.Ordered(func(ctx context.Context, in In) (admin.Position, error) {
		err := change(ctx, in)
		return c.position(), err
	})
}

func (c *Cluster) revoke(ctx context.Context, names []string) error {
	return c.setRevocation(ctx, names, revocationValue(c.Now()), revokedPrefix)
}

func (c *Cluster) orderErase(ctx context.Context, devices []string) error {
	return c.setRevocation(ctx, devices, revocationValue(c.Now()), erasePrefix)
}

// reinstate returns a position before its commit, since a restore must not take it to be later than it was.
func (c *Cluster) reinstate(ctx context.Context, names []string) (before admin.Position, _ error) {
	if _, err := c.latestAccess(ctx); err != nil {
		return before, err
	}
	before = c.position()
	return before, c.setRevocation(ctx, names, nil, revokedPrefix, erasePrefix)
}

func (c *Cluster) setRevocation(ctx context.Context, names []string, value []byte, prefixes ...string) error {
	writes := map[string][]byte{}
	for _, name := range names {
		if name == "" || len(name) > auth.MaxDeviceBytes {
			return wire.Refuse(wire.CodeMalformed, "a device's or user's name must be 1 to %d bytes", auth.MaxDeviceBytes)
		}
		for _, prefix := range prefixes {
			writes[prefix+name] = value
		}
	}
	return c.SetAll(ctx, writes)
}

func (c *Cluster) listRevocations(prefix string) func(context.Context, struct{}) ([]Revocation, error) {
	return func(ctx context.Context, _ struct{}) ([]Revocation, error) {
		if _, err := c.latestAccess(ctx); err != nil {
			return nil, err
		}
		revoked := c.List(prefix)
		list := make([]Revocation, 0, len(revoked))
		for _, key := range slices.Sorted(maps.Keys(revoked)) {
			list = append(list, Revocation{strings.TrimPrefix(key, prefix), string(revoked[key])})
		}
		return list, nil
	}
}
