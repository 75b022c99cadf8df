package auth

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

func issue(t testing.TB, key Key, claims Claims) string {
	t.Helper()
	token, err := key.Issue(claims)
	if err != nil {
		t.Fatal(err)
	}
	return token
}

func expect(t *testing.T, v *Verifier, name, token string, want error) {
	t.Helper()
	if _, err := v.Verify(token); !errors.Is(err, want) {
		t.Errorf("%s: got %v, want %v", name, err, want)
	}
}

func TestScopes(t *testing.T) {
	key := NewKey()
	for _, c := range []struct {
		scope, region, typ string
		want               bool
	}{
		{"north/asset", "north", "asset", true},
		{"north/asset", "north-2", "asset", false},
		{"north/*", "north", "a/b", true},
		{"*/note", "south", "asset", false},
		{"n-*-east/*", "n-12-east", "x", true},
		{"ab*ba/*", "aba", "x", false},
		{Scope("a/b c", "50%"), "a/b c", "50%", true},
		{Scope("a/b", "c"), "a", "b/c", false},
		{Scope("*", "x"), "north", "x", false},
		{RegionScope("*"), "*", "x", true},
	} {
		grant, err := NewVerifier(key).Verify(issue(t, key, Claims{Device: "d", Read: []string{c.scope}}))
		if err != nil {
			t.Fatal(err)
		}
		if got := grant.CanRead(c.region, c.typ); got != c.want {
			t.Errorf("%q covers %q, %q: got %v", c.scope, c.region, c.typ, got)
		}
		if grant.CanWrite(c.region, c.typ) || grant.CanWrite("_fleet", "x") || !grant.CanRead("_fleet", "x") {
			t.Errorf("%q: a read scope must allow no write, and always the fleet's region", c.scope)
		}
	}
	for _, bad := range []string{"", "north", "/x", "x/", "a/b/c", "50%/x"} {
		if _, err := key.Issue(Claims{Device: "d", Write: []string{bad}}); err == nil {
			t.Errorf("scope %q was accepted", bad)
		}
	}
}

func TestVerdicts(t *testing.T) {
	key := NewKey()
	v := NewVerifier()
	v.SetPolicy(&Policy{Keys: []Key{key}, Revoked: NewBars("lost")})
	unsigned, _ := jwt.NewWithClaims(jwt.SigningMethodNone, jwt.MapClaims{"sub": "d", "exp": 1 << 40}).SignedString(jwt.UnsafeAllowNoneSignatureType)
	eternal := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"sub": "d"})
	eternal.Header["kid"] = key.ID
	noExpiry, _ := eternal.SignedString(key.Secret)

	expect(t, v, "good", issue(t, key, Claims{Device: "d"}), nil)
	expect(t, v, "expired", issue(t, key, Claims{Device: "d", Lifetime: -time.Second}), ErrExpired)
	expect(t, v, "expired, key gone", issue(t, NewKey(), Claims{Device: "d", Lifetime: -time.Hour}), ErrExpired)
	expect(t, v, "revoked", issue(t, key, Claims{Device: "lost"}), ErrRevoked)
	expect(t, v, "wrong secret", issue(t, Key{ID: key.ID, Secret: NewKey().Secret}, Claims{Device: "d"}), ErrInvalid)
	expect(t, v, "unknown key", issue(t, NewKey(), Claims{Device: "d"}), ErrInvalid)
	expect(t, v, "unsigned", unsigned, ErrInvalid)
	expect(t, v, "no expiry", noExpiry, ErrInvalid)
	expect(t, v, "empty", "", ErrInvalid)
	expect(t, v, "huge", strings.Repeat("a", MaxTokenBytes+1), ErrInvalid)
}

func TestFollowerGivesNoVerdictWhenOutOfTouch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		old, rotated := NewKey(), NewKey()
		var v *Verifier
		reachable := false
		v = NewFollower(func(context.Context) error {
			if !reachable {
				return errors.New("no leader")
			}
			v.SetPolicy(&Policy{Keys: []Key{old, rotated}})
			return nil
		})
		token := issue(t, old, Claims{Device: "d"})
		expect(t, v, "before any policy", token, ErrUnavailable)
		v.SetPolicy(&Policy{Keys: []Key{old}})
		v.Confirm(time.Now())
		expect(t, v, "confirmed", token, nil)
		expect(t, v, "new key, no leader", issue(t, rotated, Claims{Device: "d"}), ErrUnavailable)
		reachable = true
		expect(t, v, "new key", issue(t, rotated, Claims{Device: "d"}), nil)

		stream, stop := v.Watch(t.Context(), &Grant{Device: "d"})
		defer stop()
		time.Sleep(5 * time.Second)
		expect(t, v, "five seconds on", token, ErrUnavailable)
		if !errors.Is(context.Cause(stream), ErrUnavailable) {
			t.Errorf("the open stream's state is %v", context.Cause(stream))
		}
	})
}

func TestRevocationEndsOnlyThatDevicesStreams(t *testing.T) {
	v := NewVerifier()
	lost, stopLost := v.Watch(t.Context(), &Grant{Device: "lost"})
	defer stopLost()
	kept, stopKept := v.Watch(t.Context(), &Grant{Device: "kept"})
	defer stopKept()
	v.SetPolicy(&Policy{Revoked: NewBars("lost")})
	if !errors.Is(context.Cause(lost), ErrRevoked) || kept.Err() != nil {
		t.Fatalf("lost: %v, kept: %v", context.Cause(lost), kept.Err())
	}
}

func TestProviderKeyRotationAndOutage(t *testing.T) {
	keys := map[string]ed25519.PrivateKey{}
	for _, id := range []string{"one", "two", "three"} {
		_, keys[id], _ = ed25519.GenerateKey(nil)
	}
	var published atomic.Value
	published.Store("one")
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		id := published.Load().(string)
		if id == "" {
			http.Error(w, "down", http.StatusBadGateway)
			return
		}
		x := base64.RawURLEncoding.EncodeToString(keys[id].Public().(ed25519.PublicKey))
		_, _ = fmt.Fprintf(w, `{"keys":[{"kty":"FUTURE"},{"kty":"OKP","crv":"Ed25519","kid":%q,"x":%q}]}`, id, x)
	}))
	defer server.Close()
	config := ProviderConfig{
		Issuer: "idp", Audience: "grouplog", URL: server.URL,
		CA: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})),
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	file := filepath.Join(t.TempDir(), "keys.json")
	start := func() *Verifier {
		provider, err := NewProvider(config)
		if err == nil {
			err = provider.KeepIn(file)
		}
		if err != nil {
			t.Fatal(err)
		}
		running.Go(func() { provider.Run(ctx) })
		v := NewVerifier()
		v.SetPolicy(&Policy{Provider: provider})
		return v
	}
	v := start()
	sign := func(id, issuer, audience string) string {
		token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{"sub": "d", "iss": issuer, "aud": audience, "exp": time.Now().Add(time.Hour).Unix()})
		token.Header["kid"] = id
		signed, _ := token.SignedString(keys[id])
		return signed
	}

	expect(t, v, "first key", sign("one", "idp", "grouplog"), nil)
	expect(t, v, "other audience", sign("one", "idp", "payroll"), ErrInvalid)
	expect(t, v, "other issuer", sign("one", "elsewhere", "grouplog"), ErrInvalid)
	published.Store("two")
	expect(t, v, "rotated key", sign("two", "idp", "grouplog"), nil)
	expect(t, v, "withdrawn key", sign("one", "idp", "grouplog"), ErrInvalid)
	published.Store("")
	expect(t, v, "new key, provider down", sign("three", "idp", "grouplog"), ErrUnavailable)
	expect(t, v, "known key, provider down", sign("two", "idp", "grouplog"), nil)
	v = start()
	expect(t, v, "known key, after a restart", sign("two", "idp", "grouplog"), nil)
	expect(t, v, "withdrawn key, after a restart", sign("one", "idp", "grouplog"), ErrUnavailable)
	config.URL += "/another"
	expect(t, start(), "another provider's key", sign("two", "idp", "grouplog"), ErrUnavailable)
}

func BenchmarkVerify(b *testing.B) {
	key := NewKey()
	v := NewVerifier(key)
	scopes := []string{RegionScope("region-0042"), RegionScope("region-0043")}
	token := issue(b, key, Claims{Device: "tablet-123456", Read: scopes, Write: scopes[:1]})
	for b.Loop() {
		if _, err := v.Verify(token); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(token)), "token-bytes")
}
