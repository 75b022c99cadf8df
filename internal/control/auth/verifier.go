package auth

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/grouplog/grouplog/internal/base/clock"
)

// Verify's errors. Match them with errors.Is.
var (
	ErrInvalid      = errors.New("the token is not valid")
	ErrExpired      = errors.New("the token has expired")
	ErrRevoked      = errors.New("the device or its user has been revoked")
	ErrEraseOrdered = errors.New("the operator has ordered this device to erase its copy")
	// ErrUnavailable is a transient fault on this node. It says nothing about the token: answer "retry".
	ErrUnavailable = errors.New("tokens cannot be checked now")
)

const (
	// trustFor is how long a policy is used after it was last known to be current. It is what
	// makes a revocation take effect within five seconds even on a node that is cut off.
	trustFor = 4750 * time.Millisecond
	// lookupTimeout bounds the wait for a key that this node has not seen yet.
	lookupTimeout = 4 * time.Second
)

// Policy says which tokens are accepted. It must not change once it is handed to a Verifier.
type Policy struct {
	Keys         []Key
	Revoked      Bars
	Cutoffs      Cutoffs // those among Revoked
	EraseOrdered Bars
	Provider     *Provider // nil if only the cluster's own tokens count
}

func (p *Policy) key(id any) *Key {
	if at := slices.IndexFunc(p.Keys, func(key Key) bool { return id == key.ID }); at >= 0 {
		return &p.Keys[at]
	}
	return nil
}

var (
	errKeyWithdrawn = fmt.Errorf("%w: the key that signed it is no longer accepted", ErrInvalid)
	// The token may still be valid with other scopes, so the refusal is retryable.
	errProviderChanged = fmt.Errorf("%w: the identity provider's settings have changed", ErrUnavailable)
)

// trusts says why a key that verified a token would not do so now.
func (p *Policy) trusts(s signer) error {
	switch {
	case s.own != nil:
		if key := p.key(s.own.ID); key == nil || !bytes.Equal(key.Secret, s.own.Secret) {
			return errKeyWithdrawn
		}
	case s.provider == nil:
	case p.Provider == nil:
		return errKeyWithdrawn
	case p.Provider != s.provider:
		return errProviderChanged
	case !s.provider.publishes(s.published):
		return errKeyWithdrawn
	}
	return nil
}

// Verifier checks tokens against the latest Policy.
type Verifier struct {
	// Time bounds the present, by which tokens expire. It may be replaced before the first use.
	Time Bounds
	// Directory, if set before the first use, notes users' devices, and their names while there is a provider, which may rename them.
	Directory *Directory

	policy    atomic.Pointer[Policy]
	until     atomic.Pointer[time.Time]     // nil: the policy never goes stale
	confirmed atomic.Pointer[chan struct{}] // is closed by the next Confirm
	refresh   func(context.Context) error
	validator *jwt.Validator

	mu      sync.Mutex
	watches map[*Grant]watcher
	stale   *time.Timer
	lapsed  time.Time
}

// NewVerifier returns a Verifier that accepts the tokens signed by keys.
func NewVerifier(keys ...Key) *Verifier {
	v := &Verifier{Time: ownClock, watches: map[*Grant]watcher{}, refresh: func(context.Context) error { return nil }}
	v.validator = jwt.NewValidator(jwt.WithExpirationRequired(), jwt.WithLeeway(time.Minute), jwt.WithTimeFunc(func() time.Time {
		_, latest := v.Time()
		return latest
	}))
	v.confirmed.Store(new(make(chan struct{})))
	v.SetPolicy(&Policy{Keys: keys})
	return v
}

// NewFollower returns a Verifier for a policy that is decided elsewhere. It gives verdicts only
// shortly after a call to Confirm. It calls refresh, which must bring the policy up to date, before
// it rejects a key as unknown.
func NewFollower(refresh func(context.Context) error) *Verifier {
	v := NewVerifier()
	v.refresh = refresh
	v.until.Store(new(time.Time))
	return v
}

// SetPolicy replaces the policy, and ends the watches of the tokens that it no longer accepts.
func (v *Verifier) SetPolicy(p *Policy) {
	if p.Provider != nil {
		p.Provider.keysChanged.Store(new(v.checkWatches))
	}
	v.policy.Store(p)
	v.checkWatches()
}

// Confirm records that the policy holds every change made before the given time.
func (v *Verifier) Confirm(at time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	until := at.Add(trustFor)
	if old := v.until.Load(); old != nil && until.Before(*old) || at.Before(v.lapsed) {
		return
	}
	v.until.Store(&until)
	close(*v.confirmed.Swap(new(make(chan struct{}))))
	if v.stale != nil {
		v.stale.Stop()
	}
	v.stale = time.AfterFunc(clock.Until(until), v.checkWatches)
}

// Confirmed returns the time of the last Confirm that stands.
func (v *Verifier) Confirmed() time.Time { return v.until.Load().Add(-trustFor) }

// Lapse makes the policy stale until it is confirmed as of a later time than now.
func (v *Verifier) Lapse() {
	v.mu.Lock()
	v.lapsed = clock.Now()
	v.until.Store(new(time.Time))
	v.mu.Unlock()
	v.checkWatches()
}

// Current reports whether the policy is recent enough to give verdicts.
func (v *Verifier) Current() bool {
	until := v.until.Load()
	return until == nil || clock.Now().Before(*until)
}

// Revokes reports whether a device or user is revoked, as far as this node has heard.
func (v *Verifier) Revokes(name string) bool { return v.policy.Load().Revoked.Has(name) }

// Revoked returns all that Revokes reports. It must not be changed.
func (v *Verifier) Revoked() Bars { return v.policy.Load().Revoked }

// Cutoffs returns those that this node has heard of.
func (v *Verifier) Cutoffs() Cutoffs { return v.policy.Load().Cutoffs }

// OrdersErase reports whether a device is ordered to erase its copy, as far as this node has heard.
func (v *Verifier) OrdersErase(device string) bool { return v.policy.Load().EraseOrdered.Has(device) }

// ScopeRules returns what tablets are told of the provider's tokens. It is empty without a provider, and never nil.
func (v *Verifier) ScopeRules() []byte {
	if p := v.policy.Load().Provider; p != nil {
		return p.rules
	}
	return []byte{}
}

// ProviderFailure is Provider.Failure of the policy's provider, if it has one.
func (v *Verifier) ProviderFailure() error {
	if provider := v.policy.Load().Provider; provider != nil {
		return provider.Failure()
	}
	return nil
}

var errStale = fmt.Errorf("%w: this node has lost touch with the cluster", ErrUnavailable)

// checkStillAllowed says whether the holder of a token that was verified may be served now.
func (v *Verifier) checkStillAllowed(g *Grant) error {
	if !v.Current() {
		return errStale
	}
	return v.checkPolicy(g)
}

// checkPolicy is checkStillAllowed by the policy as it stands, however old.
func (v *Verifier) checkPolicy(g *Grant) error {
	if g.signIn != nil {
		if err := v.checkPolicy(g.signIn); err != nil {
			return err
		}
	}
	policy := v.policy.Load()
	// An erase order is checked before a revocation, so that a lost tablet which has both still gets the order.
	switch ordered := policy.ordersErase(g); {
	case ordered && g.Surrender:
		return policy.trusts(g.signer)
	case ordered:
		return ErrEraseOrdered
	}
	if err := policy.checkRevoked(g); err != nil {
		return err
	}
	return cmp.Or(policy.Cutoffs.check(g), policy.trusts(g.signer))
}

var (
	parser = jwt.NewParser(jwt.WithJSONNumber()) // rules compare claims with fields, which keep all their digits
	// The leeway is for an identity provider's clock being a little ahead of ours, which would
	// otherwise make a token that was just issued "not valid yet".
	providerMethods = []string{"EdDSA", "ES256", "ES384", "ES512", "RS256", "RS384", "RS512", "PS256", "PS384", "PS512"}
)

// Verify checks a token and returns what it allows. It blocks only for a key that is new to this node.
func (v *Verifier) Verify(token string) (*Grant, error) {
	grant, err := v.VerifyOrSurrender(token)
	if err == nil && grant.Surrender {
		return nil, ErrEraseOrdered
	}
	return grant, err
}

// VerifyOrSurrender is Verify for the routes by which a device that is ordered to erase its copy hands in its unsent work.
// Such a device gets a grant with Surrender set.
func (v *Verifier) VerifyOrSurrender(token string) (*Grant, error) {
	if token == "" || len(token) > MaxTokenBytes {
		return nil, fmt.Errorf("%w: it must be 1 to %d bytes", ErrInvalid, MaxTokenBytes)
	}
	if !v.Current() {
		return nil, errStale
	}
	grant, err := v.read(token)
	switch {
	case errors.Is(err, ErrExpired) || errors.Is(err, errTimeUnknown):
		return nil, err
	case errors.Is(err, ErrUnavailable):
		return nil, fmt.Errorf("%w: the token's key could not be looked up", ErrUnavailable)
	case err != nil:
		return nil, fmt.Errorf("%w: %v", ErrInvalid, err)
	}
	if withProvider := v.policy.Load().Provider != nil; v.Directory != nil && grant.signIn == nil && (withProvider || grant.Device != grant.Subject) {
		v.Directory.note(grant, withProvider)
	}
	err = v.checkStillAllowed(grant)
	if err == ErrEraseOrdered {
		grant.Surrender, grant.read, grant.write, grant.WriteScopes = true, nil, nil, nil
		err = v.checkStillAllowed(grant)
	}
	if err != nil {
		return nil, err
	}
	return grant, nil
}

// read decodes the claims into a map, since a struct would match their names ignoring case.
func (v *Verifier) read(token string) (*Grant, error) {
	body := jwt.MapClaims{}
	parsed, _, err := parser.ParseUnverified(token, body)
	if err != nil {
		return nil, err
	}
	// Expiry comes first: after weeks offline a token's key may be retired too, and either way the device needs a new token.
	expires, _ := body.GetExpirationTime() // the validator reports a bad one
	if expires != nil {
		if err := v.Time.checkExpiry(expires.Time); err != nil {
			return nil, err
		}
	}
	by, err := v.checkSignature(parsed, body)
	if err != nil {
		return nil, err
	}
	if err := v.validator.Validate(body); err != nil {
		return nil, err
	}
	mapping, signIn := ownMapping(body), ""
	if by.provider != nil {
		mapping = &by.provider.config.Mapping
	} else {
		signIn, _ = body[signInClaim].(string)
		delete(body, signInClaim) // claims are shown to rules, and stored with moves
	}
	grant, err := mapping.grant(body)
	if err != nil {
		return nil, err
	}
	grant.Expires, grant.signer, grant.time = expires.Time, by, v.Time
	if signIn == "" {
		return grant, nil
	}
	grant.signIn, err = v.read(signIn)
	if err != nil {
		return nil, err
	}
	if admin, err := grant.signIn.Operates(); !admin {
		return nil, cmp.Or(err, fmt.Errorf("%s is no longer an admin", grant.signIn.User))
	}
	if grant.signIn.Expires.Before(grant.Expires) {
		grant.Expires = grant.signIn.Expires
	}
	return grant, nil
}

// signedBy reports whether key made the token's signature.
func signedBy(t *jwt.Token, key any) bool {
	return t.Method.Verify(t.Raw[:strings.LastIndexByte(t.Raw, '.')], t.Signature, key) == nil
}

func (v *Verifier) checkSignature(t *jwt.Token, body jwt.MapClaims) (by signer, err error) {
	own := t.Method == jwt.SigningMethodHS256
	if !own && !slices.Contains(providerMethods, t.Method.Alg()) {
		return by, fmt.Errorf("the signing method %s is not accepted", t.Method.Alg())
	}
	known := func(p *Policy) bool {
		if own {
			return p.key(t.Header["kid"]) != nil
		}
		return p.Provider != nil && p.Provider.issued(body)
	}
	policy := v.policy.Load()
	if !known(policy) {
		ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
		defer cancel()
		if err := v.refresh(ctx); err != nil {
			return by, ErrUnavailable
		}
		policy = v.policy.Load()
	}
	switch {
	case !known(policy):
		return by, errors.New("unknown key, issuer or audience")
	case own:
		by.own = policy.key(t.Header["kid"])
		if !signedBy(t, by.own.Secret) {
			return by, jwt.ErrTokenSignatureInvalid
		}
		return by, nil
	}
	by.provider = policy.Provider
	by.published, err = by.provider.signerOf(t)
	return by, err
}

// ClaimedDevice returns the device that a token names, or "". It checks nothing, so the name proves nothing.
func (v *Verifier) ClaimedDevice(token string) string {
	body := jwt.MapClaims{}
	if len(token) <= MaxTokenBytes {
		_, _, _ = parser.ParseUnverified(token, body) // the name is of use even if the rest is wrong
	}
	mapping := ownMapping(body)
	if provider := v.policy.Load().Provider; provider != nil && provider.issued(body) {
		mapping = &provider.config.Mapping
	}
	device, _ := name(body, mapping.DeviceClaim) // empty if there is none
	return device
}

// Bearer returns the credential in an Authorization header of the bearer scheme, whose name may be in any case.
func Bearer(header string) (credential string, ok bool) {
	scheme, credential, _ := strings.Cut(header, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return "", false
	}
	return strings.TrimLeft(credential, " "), true
}
