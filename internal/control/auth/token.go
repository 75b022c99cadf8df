// Package auth issues and verifies the JSON Web Tokens that devices present.
//
// A token names its user ("sub"), its "device" if that has another name, its lifetime ("iat", "exp") and the
// scopes that it may "read" and "write". A scope is "region/type", where * stands for any text, and %, / and * inside a name
// are percent-encoded. The cluster signs its own tokens with HMAC, which is the smallest and
// cheapest to check. Tokens from an identity provider are checked against its published keys.
package auth

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/scopes"
)

// Limits on what a token holds.
const (
	MaxTokenBytes  = 32 << 10
	MaxDeviceBytes = 256 // also of a user's name
)

// DefaultLifetime outlasts the weeks that a tablet may spend offline.
const DefaultLifetime = 90 * 24 * time.Hour

// Claims say what a new token allows.
type Claims struct {
	Device   string        `json:"device"`
	User     string        `json:"user,omitempty"`     // default: the device
	Read     []string      `json:"read,omitempty"`     // scopes; see Scope and RegionScope
	Write    []string      `json:"write,omitempty"`    // scopes; writing does not imply reading
	Lifetime time.Duration `json:"lifetime,omitempty"` // zero means DefaultLifetime
	// SignIn is the provider's token of an admin for whose own command this one is. Whatever ends that ends this too.
	SignIn string `json:"-"`
}

const signInClaim = "sign_in"

// Key signs the cluster's own tokens.
type Key struct {
	ID     string `json:"id"`
	Secret []byte `json:"secret"`
}

// NewKey makes a random key.
func NewKey() Key {
	key := Key{ID: rand.Text()[:4], Secret: make([]byte, 32)}
	_, _ = rand.Read(key.Secret) // documented never to fail
	return key
}

// Issue signs a token.
func (k Key) Issue(c Claims) (string, error) { return k.IssueAt(clock.Now(), c) }

// IssueAt is Issue for a lifetime that starts at this time.
func (k Key) IssueAt(now time.Time, c Claims) (string, error) {
	if c.Lifetime == 0 {
		c.Lifetime = DefaultLifetime
	}
	body := jwt.MapClaims{"sub": cmp.Or(c.User, c.Device), "iat": now.Unix(), "exp": now.Add(c.Lifetime).Unix()}
	if body["sub"] != c.Device {
		body["device"] = c.Device
	}
	for name, scopes := range map[string][]string{"read": c.Read, "write": c.Write} {
		if len(scopes) > 0 {
			body[name] = scopes
		}
	}
	if _, err := ownMapping(body).grant(body); err != nil {
		return "", err
	}
	if c.SignIn != "" {
		body[signInClaim] = c.SignIn
	}
	token := jwt.NewWithClaims(jwt.SigningMethodHS256, body)
	token.Header = map[string]any{"alg": jwt.SigningMethodHS256.Alg(), "kid": k.ID}
	signed, err := token.SignedString(k.Secret)
	if len(signed) > MaxTokenBytes {
		return "", fmt.Errorf("the token would be %d bytes and the limit is %d: use wildcards in its scopes", len(signed), MaxTokenBytes)
	}
	return signed, err
}

// Grant is what a verified token allows.
type Grant struct {
	// Subject is the token's "sub". No setting changes it, so receipts go by it.
	Subject string
	// UserID is the user's lasting id, which is nearly always the subject. See wire.UserID.
	UserID string
	// User is the author of the token's edits, as people know them.
	User string
	// Device is the machine that the token was issued to. If the token names none, it is the subject.
	Device  string
	Expires time.Time
	// Surrender means that the device may only hand in its unsent work for review. It reads and writes nothing.
	Surrender bool
	// ClaimsJSON is the token's whole body. A live reply keeps its grant for hours, and decoded it would take eight times the memory.
	ClaimsJSON []byte
	// ReadScopes and WriteScopes include those of its roles.
	ReadScopes, WriteScopes []string

	read, write scopes.Set
	oid         string
	issued      *jwt.NumericDate // nil if "iat" is no number
	signer      signer
	signIn      *Grant // see Claims.SignIn
	time        Bounds // its verifier's
}

// signer is the key that verified a token: the cluster's own, or one of a provider's.
type signer struct {
	own       *Key
	provider  *Provider
	published *publishedKey
}

// CheckExpiry returns ErrExpired once the token has expired, and ErrUnavailable if it may have. A client chooses how long its request
// lasts, so each read and each commit of a request that has waited for its client asks again.
func (g *Grant) CheckExpiry() error {
	if g.time == nil {
		return Bounds(ownClock).checkExpiry(g.Expires)
	}
	return g.time.checkExpiry(g.Expires)
}

// CanRead reports whether the device may receive records of this region and type. Verdicts are sealed, and go with the right to ask.
func (g *Grant) CanRead(region, typ string) bool {
	return region == fleetRegion && !g.Surrender || g.read.Covers(region, typ) || typ == request.VerdictType && g.CanWrite(region, request.Type)
}

// CanWrite reports whether the device may edit records of this region and type.
func (g *Grant) CanWrite(region, typ string) bool { return g.write.Covers(region, typ) }
