package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// accessSettings say which tokens the cluster accepts.
type accessSettings struct {
	Keys     []auth.Key           `json:"keys"` // the last one signs
	Provider *auth.ProviderConfig `json:"provider,omitempty"`
	// Retired are the ids of the keys that have been, so that the request can be repeated and no id is used again.
	Retired []string `json:"retired,omitempty"`
}

// addKey makes a new key the one that signs, and returns its id.
func (s *accessSettings) addKey() string {
	key := auth.NewKey()
	for slices.Contains(s.Retired, key.ID) || slices.ContainsFunc(s.Keys, func(old auth.Key) bool { return old.ID == key.ID }) {
		key = auth.NewKey()
	}
	s.Keys = append(s.Keys, key)
	return key.ID
}

// access is the running identity provider, if any. Only follow uses it.
type access struct {
	config   auth.ProviderConfig
	provider *auth.Provider
	cancel   context.CancelFunc
	done     chan struct{}
}

func (a *access) stopProvider() {
	if a.provider != nil {
		a.cancel()
		<-a.done
	}
	*a = access{}
}

func (a *access) useProvider(ctx context.Context, config *auth.ProviderConfig, keysFile string) error {
	if config != nil && reflect.DeepEqual(*config, a.config) {
		return nil
	}
	a.stopProvider()
	if config == nil {
		return nil
	}
	provider, err := auth.NewProvider(*config)
	if err != nil {
		return err
	}
	if err := provider.KeepIn(keysFile); err != nil {
		slog.Warn("cannot read the identity provider's saved keys, so its tokens wait for new ones", "error", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	*a = access{*config, provider, cancel, done}
	go func() {
		defer close(done)
		provider.Run(ctx)
	}()
	return nil
}

func (c *Cluster) readAccess() (settings accessSettings, err error) {
	if value, ok := c.Get(accessKey); ok {
		err = json.Unmarshal(value, &settings)
	}
	return settings, err
}

// adoptAccess hands the mirror's keys and revocations to the verifier, and its trust to the keyring.
func (c *Cluster) adoptAccess(ctx context.Context) {
	c.config.Keyring.Learn(c.sharedTrust())
	c.adoptErasures()
	settings, err := c.readAccess()
	err = errors.Join(err, c.access.useProvider(ctx, settings.Provider, filepath.Join(c.config.Dir, "provider-keys.json")))
	if err != nil {
		slog.Error("cannot use the access settings", "error", err)
	}
	revoked := c.bars(revokedPrefix)
	c.verifier.SetPolicy(&auth.Policy{Keys: settings.Keys, Provider: c.access.provider, Revoked: revoked, Cutoffs: revoked.Cutoffs(), EraseOrdered: c.bars(erasePrefix)})
}

func (c *Cluster) latestAccess(ctx context.Context) (accessSettings, error) {
	ctx, cancel := c.bounded(ctx)
	defer cancel()
	if err := c.Refresh(ctx); err != nil {
		return accessSettings{}, err
	}
	return c.readAccess()
}

func (c *Cluster) signingKey(ctx context.Context, _ struct{}) (auth.Key, error) {
	settings, err := c.latestAccess(ctx)
	if err != nil {
		return auth.Key{}, err
	}
	return settings.Keys[len(settings.Keys)-1], nil
}

// IssueToken signs a token with the cluster's current key.
func (c *Cluster) IssueToken(ctx context.Context, claims auth.Claims) (string, error) {
	key, err := c.signingKey(ctx, struct{}{})
	if err != nil {
		return "", err
	}
	// Dated by the earlier bound, a token never outlives its lifetime. But it must not lose much of it either.
	earliest, latest := c.AwaitTime()
	if latest.Sub(earliest) > max(ClockTolerance, cmp.Or(claims.Lifetime, auth.DefaultLifetime)/10) {
		return "", wire.Refuse(wire.CodeUnavailable, "the nodes' clocks disagree too much to date the token: `grouplog status` tells of them")
	}
	if cutoff := c.verifier.Cutoffs().Latest(claims.Device, claims.User); cutoff.After(earliest) { // it is by the operator's clock
		earliest = cutoff
	}
	token, err := key.IssueAt(earliest, claims)
	if err != nil {
		return "", wire.Refuse(wire.CodeMalformed, "%v", err)
	}
	return token, nil
}

// Access describes which tokens the cluster accepts, without any secret.
type Access struct {
	Keys     []string             `json:"keys"` // ids; the last one signs
	Provider *auth.ProviderConfig `json:"provider,omitempty"`
	// Addresses are for the profiles that go with new tokens, if the operator's own will not do.
	Addresses []string `json:"addresses,omitempty"`
}

func (c *Cluster) describeAccess(ctx context.Context, _ struct{}) (Access, error) {
	settings, err := c.latestAccess(ctx)
	view := c.View()
	described := Access{Provider: settings.Provider}
	if len(view.Published) > 0 || slices.ContainsFunc(view.Nodes, func(n placement.Node) bool { return n.OperatorAddress != "" || n.TieBreaker }) {
		described.Addresses = view.Addresses()
	}
	for _, key := range settings.Keys {
		described.Keys = append(described.Keys, key.ID)
	}
	return described, err
}

func (c *Cluster) rotateKey(ctx context.Context, _ struct{}) (id string, err error) {
	err = UpdateJSON(ctx, c, accessKey, func(s *accessSettings) error {
		id = s.addKey()
		return nil
	})
	return id, err
}

func (c *Cluster) retireKey(ctx context.Context, id string) error {
	return UpdateJSON(ctx, c, accessKey, func(s *accessSettings) error {
		switch at := slices.IndexFunc(s.Keys, func(key auth.Key) bool { return key.ID == id }); at {
		case -1:
			if slices.Contains(s.Retired, id) {
				return nil
			}
			return wire.Refuse(wire.CodeNotFound, "there is no key %q", id)
		case len(s.Keys) - 1:
			return wire.Refuse(wire.CodeImpossible, "key %s signs new tokens: rotate first", id)
		default:
			s.Keys, s.Retired = slices.Delete(s.Keys, at, at+1), append(s.Retired, id)
			return nil
		}
	})
}

// setProvider trusts an identity provider, once its keys have been fetched. nil trusts none.
func (c *Cluster) setProvider(ctx context.Context, config *auth.ProviderConfig) error {
	if config != nil {
		provider, err := auth.NewProvider(*config)
		if err == nil {
			err = cmp.Or(provider.Fetch(ctx), provider.Failure())
		}
		if err != nil {
			return wire.Refuse(wire.CodeMalformed, "%v", err)
		}
	}
	return UpdateJSON(ctx, c, accessKey, func(s *accessSettings) error {
		s.Provider = config
		return nil
	})
}
