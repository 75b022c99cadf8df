package auth

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
)

const (
	// refetchEvery bounds how long a key that the provider has withdrawn is still accepted, and how long its outage goes unreported.
	refetchEvery = 30 * time.Second
	// retryAfter is the wait after a fetch that failed.
	retryAfter = 5 * time.Second
	// fetchGap keeps tokens with made-up key ids from flooding the provider.
	fetchGap = time.Second
)

// ProviderConfig names the customer's identity provider.
type ProviderConfig struct {
	Issuer   string `json:"issuer"`       // a token's "iss" must equal this
	Audience string `json:"audience"`     // a token's "aud" must include this
	URL      string `json:"url"`          // of its JSON Web Key Set
	CA       string `json:"ca,omitempty"` // PEM roots for URL; default: the system's
	Mapping
	Operators *Operators `json:"operators,omitempty"`
}

// sameSource reports whether both get the same keys.
func (c *ProviderConfig) sameSource(other *ProviderConfig) bool {
	return c.Issuer == other.Issuer && c.URL == other.URL && c.CA == other.CA
}

// Provider holds an identity provider's public keys, and follows their rotation while Run runs.
type Provider struct {
	config ProviderConfig
	http   *http.Client
	wanted chan struct{}
	file   string // where the last key set is kept, if anywhere
	saved  json.RawMessage
	rules  []byte // for tablets

	keysChanged atomic.Pointer[func()]

	mu      sync.Mutex
	set     keySet
	next    *fetch // the fetch that has not begun yet
	failure error  // of the last fetch
}

type fetch struct {
	done chan struct{}
	err  error
}

// NewProvider checks the configuration. It fetches nothing.
func NewProvider(config ProviderConfig) (*Provider, error) {
	if config.Issuer == "" || config.Audience == "" {
		return nil, errors.New("an identity provider needs an issuer and an audience, or tokens meant for other services would be accepted")
	}
	if !isHTTPS(config.URL) {
		return nil, fmt.Errorf("the key set's address must start with https://, not %q", config.URL)
	}
	if err := cmp.Or(config.rules().Check(), config.Operators.check()); err != nil {
		return nil, err
	}
	client, err := providerClient(config.CA)
	if err != nil {
		return nil, err
	}
	return &Provider{config: config, rules: config.rules().ForTablets(), http: client, wanted: make(chan struct{}, 1), next: &fetch{done: make(chan struct{})}}, nil
}

// savedKeys is the content of a provider's file.
type savedKeys struct {
	Provider ProviderConfig  `json:"provider"`
	Set      json.RawMessage `json:"set"`
}

const savedKeysFormat = 1

// KeepIn starts with the keys in a file, if they are this provider's, and keeps the latest there from now on.
// So a node that restarts while the provider is down still admits its tokens. Call it before Run.
func (p *Provider) KeepIn(file string) error {
	p.file = file
	var saved savedKeys
	err := jsonfile.Read(file, savedKeysFormat, &saved)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !saved.Provider.sameSource(&p.config) {
		return nil
	}
	if err != nil {
		return err
	}
	return p.use(saved.Set)
}

func (p *Provider) use(data json.RawMessage) error {
	set, err := readKeySet(data)
	if err != nil {
		return err
	}
	p.mu.Lock()
	before := p.set
	p.set = set
	p.mu.Unlock()
	for id, why := range set.unreadable {
		if before.unreadable[id] == nil {
			slog.Warn("cannot read one of the identity provider's keys", "key", id, "error", why)
		}
	}
	same := slices.EqualFunc(set.keys, before.keys, (*publishedKey).equal)
	if changed := p.keysChanged.Load(); changed != nil && !same {
		(*changed)()
	}
	return nil
}

func (p *Provider) save(set json.RawMessage) {
	if p.file == "" || bytes.Equal(set, p.saved) {
		return
	}
	if err := jsonfile.Write(p.file, savedKeysFormat, savedKeys{p.config, set}); err != nil {
		slog.Warn("cannot save the identity provider's keys", "error", err)
		return
	}
	p.saved = set
}

// Run fetches the keys now and then, and whenever a token is signed by none of them, until ctx ends.
// While the provider is down, the keys already held stay in use.
func (p *Provider) Run(ctx context.Context) {
	for {
		wait, failing := refetchEvery, p.Failure() != nil
		err := p.Fetch(ctx)
		if err != nil {
			wait = retryAfter
		}
		if err != nil && !failing && ctx.Err() == nil {
			slog.Warn("cannot fetch the identity provider's keys", "url", p.config.URL, "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(fetchGap):
		}
		select {
		case <-ctx.Done():
			return
		case <-p.wanted:
		case <-time.After(wait):
		}
	}
}

// Fetch loads the key set once. It must not be called while Run runs.
func (p *Provider) Fetch(ctx context.Context) error {
	p.mu.Lock()
	this := p.next
	p.next = &fetch{done: make(chan struct{})}
	p.mu.Unlock()

	set, err := p.download(ctx)
	if err == nil {
		// Saved first, so that no token is admitted by a key that a crash would forget.
		p.save(set)
		err = p.use(set)
	}
	p.mu.Lock()
	p.failure = err
	p.mu.Unlock()
	this.err = err
	close(this.done)
	return err
}

// Failure says why the last fetch failed, or why no token can be verified after it. It is nil while all is well.
func (p *Provider) Failure() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.failure == nil && p.set.keys != nil && len(p.set.keys) == 0 {
		return fmt.Errorf("%s holds no key for signatures", p.config.URL)
	}
	return p.failure
}

// download returns the key set.
func (p *Provider) download(ctx context.Context) (json.RawMessage, error) {
	set, err := get(ctx, p.http, p.config.URL)
	if err != nil {
		return nil, err
	}
	if _, err := readKeySet(set); err != nil {
		return nil, fmt.Errorf("%s is not a key set: %w", p.config.URL, err)
	}
	return set, nil
}

func (p *Provider) issued(body jwt.MapClaims) bool {
	audience, _ := body.GetAudience() // a malformed one names nobody
	return body["iss"] == p.config.Issuer && slices.Contains(audience, p.config.Audience)
}

// signerOf finds the key that signed a token. It says that there is none only after a fetch that began after the token
// arrived, since a provider may put a new key under an old id.
func (p *Provider) signerOf(t *jwt.Token) (*publishedKey, error) {
	set, next := p.state()
	if key := findSigner(set.keys, t); key != nil {
		return key, nil
	}
	select {
	case p.wanted <- struct{}{}:
	default:
	}
	select {
	case <-next.done:
	case <-time.After(lookupTimeout):
		return nil, ErrUnavailable
	}
	if next.err != nil {
		return nil, ErrUnavailable
	}
	set, _ = p.state()
	if key := findSigner(set.keys, t); key != nil {
		return key, nil
	}
	if id, _ := t.Header["kid"].(string); set.unreadable[id] != nil {
		return nil, fmt.Errorf("the identity provider's key %q cannot be read: %w", id, set.unreadable[id])
	}
	return nil, errors.New("none of the identity provider's keys signed it")
}

func (p *Provider) publishes(key *publishedKey) bool {
	set, _ := p.state()
	return slices.ContainsFunc(set.keys, key.equal)
}

func (p *Provider) state() (keySet, *fetch) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.set, p.next
}
