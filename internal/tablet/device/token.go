package device

import (
	"context"
	"encoding/json"
	"errors"
	"reflect"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/grouplog/grouplog/internal/format/scopes"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// claimsOf reads a token without verifying it, which is the server's job. It leaves out the claims that change when it is renewed.
func claimsOf(token string) jwt.MapClaims {
	claims := jwt.MapClaims{}
	_, _, _ = jwt.NewParser().ParseUnverified(strings.TrimSpace(token), claims) // the server refuses what does not parse
	for _, name := range []string{"exp", "iat", "nbf", "jti"} {
		delete(claims, name)
	}
	return claims
}

func sameClaims(a, b string) bool { return a == b || reflect.DeepEqual(claimsOf(a), claimsOf(b)) }

// User is whom a token names. An edit is sent only under a token of its author.
type User struct {
	ID string // which outlasts a rename; see wire.UserID
	// Subject differs from it only where the provider has a login there. An app may name its user so, as releases up to 0.4.0 did.
	Subject string
}

// UserOf returns the user that a token names, who has no names if it is no token.
func UserOf(token string) User {
	claims := claimsOf(token)
	subject, _ := claims["sub"].(string)
	return User{wire.UserID(claims), subject}
}

// Is reports whether an author is this user.
func (u User) Is(author string) bool { return author == u.ID || author == u.Subject }

// Reads returns the scopes that a token may read, if the device can tell.
// Servers refuse some tokens, such as one that leaves its groups out. Those read nothing, and say nothing of what their user may.
func (c Cluster) Reads(token string) (_ []string, known, refused bool) {
	var rules scopes.Rules
	claims := jwt.MapClaims{}
	parsed, _, err := jwt.NewParser().ParseUnverified(strings.TrimSpace(token), claims)
	// Only the cluster signs with HMAC.
	if err != nil || parsed.Method != jwt.SigningMethodHS256 && json.Unmarshal(c.ScopeRules, &rules) != nil {
		return nil, false, false
	}
	reads, _, err := rules.Of(claims)
	return reads, true, err != nil
}

type heldOnly struct{}

// OnlyHeld marks a call for the token that is not worth a refresh, if the app has none at hand.
func OnlyHeld(ctx context.Context) context.Context { return context.WithValue(ctx, heldOnly{}, true) }

// WantsOnlyHeld reports whether a call has that mark.
func WantsOnlyHeld(ctx context.Context) bool { return ctx.Value(heldOnly{}) != nil }

// tokens is what a run knows of the app's tokens.
type tokens struct {
	token     string    // the one presented last
	expired   string    // one that the server has called expired
	renewedAt time.Time // when the app was last asked to renew it
	refreshed bool      // the app has been asked to renew it, since the last progress or other failure
	replaced  bool      // a token that was refused has been replaced, since the last progress
	current   bool      // the app has been asked since the newest edit or need that the run will send
}

// presentToken asks the app for its token if it may have changed, and for a new one each time that a token which worked has expired.
func (r *run) presentToken(ctx context.Context, expired bool) (string, error) {
	if r.device.config.Token == nil {
		return "", errors.New("no token is configured")
	}
	if expired && r.refreshed || !expired && r.current {
		return r.token, nil
	}
	if expired {
		r.expired, r.refreshed, r.renewedAt = r.token, true, time.Now()
	}
	if expired || r.device.movedAt.IsZero() { // a live sync looks at its token all the time, and shows no phase for that
		r.device.enter(NeedsToken)
	}
	token, err := r.device.config.Token(ctx, expired)
	r.device.enter(Connecting)
	if err != nil && (expired || r.token == "") {
		return "", err
	}
	r.current = true
	if r.token != "" && (err != nil || token == r.token || token == r.expired) {
		return r.token, nil // an app that cannot reach its identity provider goes on with the token that it had
	}
	if r.token != "" && !sameClaims(token, r.token) {
		clear(r.done)
		clear(r.refused)
		clear(r.leftOut)
	}
	r.token = token
	r.device.mu.Lock()
	r.device.user = UserOf(token)
	r.device.mu.Unlock()
	adopted, err := r.device.store.SignIn(r.device.user)
	if err == nil && adopted {
		err = r.device.reloadQueue()
	}
	return token, err
}

// hasOtherToken reports whether the app now has a token that differs from the one presented last.
// Unless exact is set, one that has only been renewed does not count.
func (r *run) hasOtherToken(ctx context.Context, exact bool) bool {
	token, err := r.device.config.Token(ctx, false)
	return err == nil && token != r.token && token != r.expired && (exact || !sameClaims(token, r.token))
}

// outlived reports whether a renewed token has had the time to run out, so that the app is not to blame if it has.
// The device's clock may be wrong, so it counts only for a token that does not say when it was issued.
func (t *tokens) outlived() bool {
	var claims jwt.RegisteredClaims
	_, _, _ = jwt.NewParser().ParseUnverified(strings.TrimSpace(t.token), &claims) // one that does not parse has no expiry
	if claims.ExpiresAt == nil || t.token == t.expired {
		return false
	}
	issued := t.renewedAt
	if claims.IssuedAt != nil {
		issued = claims.IssuedAt.Time
	}
	// The claims are in whole seconds. Only the wall clock counts the time for which a tablet has slept.
	life := claims.ExpiresAt.Sub(issued)
	return life > 0 && time.Since(t.renewedAt.Round(0)) > life-time.Second
}
