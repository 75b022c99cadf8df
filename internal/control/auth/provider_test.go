package auth

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// fakeProvider serves a key set, and has a verifier that trusts it.
type fakeProvider struct {
	*Verifier
	provider *Provider
	set      atomic.Pointer[[]map[string]any]
}

func (f *fakeProvider) publish(keys ...map[string]any) {
	f.set.Store(new(append([]map[string]any{}, keys...)))
}

func startProvider(t *testing.T, config ProviderConfig, keys ...map[string]any) *fakeProvider {
	f := &fakeProvider{Verifier: NewVerifier()}
	f.publish(keys...)
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(map[string]any{"keys": f.set.Load()})
	}))
	t.Cleanup(server.Close)
	config.URL, config.CA = server.URL, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	var err error
	f.provider, err = NewProvider(config)
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	running.Go(func() { f.provider.Run(t.Context()) })
	t.Cleanup(running.Wait)
	f.SetPolicy(&Policy{Provider: f.provider})
	return f
}

var plainProvider = ProviderConfig{Issuer: "idp", Audience: "grouplog"}

type edKey struct {
	id      string
	private ed25519.PrivateKey
}

func newEdKey(id string) edKey {
	_, private, _ := ed25519.GenerateKey(nil)
	return edKey{id, private}
}

func (k edKey) jwk(more ...any) map[string]any {
	key := map[string]any{"kty": "OKP", "crv": "Ed25519", "kid": k.id, "x": base64.RawURLEncoding.EncodeToString(k.private.Public().(ed25519.PublicKey))}
	for i := 0; i < len(more); i += 2 {
		key[more[i].(string)] = more[i+1]
	}
	return key
}

func (k edKey) sign(more jwt.MapClaims) string {
	claims := jwt.MapClaims{"iss": "idp", "aud": "grouplog", "sub": "ana", "exp": time.Now().Add(time.Hour).Unix()}
	maps.Copy(claims, more)
	token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims)
	if k.id != "" {
		token.Header["kid"] = k.id
	}
	signed, _ := token.SignedString(k.private)
	return signed
}

func mustVerify(t *testing.T, v *Verifier, token string) *Grant {
	t.Helper()
	grant, err := v.Verify(token)
	if err != nil {
		t.Fatal(err)
	}
	return grant
}

func watch(t *testing.T, v *Verifier, token string) context.Context {
	ctx, stop := v.Watch(t.Context(), mustVerify(t, v, token))
	t.Cleanup(stop)
	return ctx
}

func TestClaimNamesAreMatchedExactly(t *testing.T) {
	t.Parallel()
	key := newEdKey("a")
	f := startProvider(t, plainProvider, key.jwk())
	grant := mustVerify(t, f.Verifier, key.sign(jwt.MapClaims{"Write": []string{"*/*"}, "ſub": "ben", "device": "unasked"}))
	if grant.CanWrite("north", "order") || grant.Subject != "ana" || grant.Device != "ana" {
		t.Errorf("a claim counted under another spelling: %+v", grant)
	}
	expect(t, f.Verifier, "EXP for exp", key.sign(jwt.MapClaims{"exp": nil, "EXP": 1 << 40}), ErrInvalid)
	expect(t, f.Verifier, "Aud for aud", key.sign(jwt.MapClaims{"aud": "payroll", "Aud": "grouplog"}), ErrInvalid)
}

func TestANewKeyUnderTheOldIDWorksAtOnce(t *testing.T) {
	t.Parallel()
	for _, id := range []string{"", "main"} {
		old, next := newEdKey(id), newEdKey(id)
		f := startProvider(t, plainProvider, old.jwk())
		stream := watch(t, f.Verifier, old.sign(nil))
		f.publish(next.jwk())
		expect(t, f.Verifier, "new key", next.sign(nil), nil)
		if !errors.Is(context.Cause(stream), ErrInvalid) {
			t.Errorf("the old key's stream: %v", context.Cause(stream))
		}
	}
}

func TestOnlyKeysForSignaturesVerify(t *testing.T) {
	t.Parallel()
	good, encrypts, wraps := newEdKey("a"), newEdKey("b"), newEdKey("c")
	f := startProvider(t, plainProvider, good.jwk("key_ops", []string{"verify"}), encrypts.jwk("use", "enc"), wraps.jwk("key_ops", []string{"wrapKey"}))
	expect(t, f.Verifier, "for verifying", good.sign(nil), nil)
	expect(t, f.Verifier, "for encryption", encrypts.sign(nil), ErrInvalid)
	expect(t, f.Verifier, "for wrapping", wraps.sign(nil), ErrInvalid)
}

func TestASoundKeyCountsWhateverIsPublishedBesideIt(t *testing.T) {
	t.Parallel()
	beside := [][]any{
		{"x5c", []string{"bm8gY2VydGlmaWNhdGU="}, "x5t", "NDcxMQ"},
		{"x5c", "not a list"},
		{"x5u", "certificates.pem"},
		{"key_ops", []string{"verify", "audit"}},
	}
	var keys []edKey
	var published []map[string]any
	for i, more := range beside {
		keys = append(keys, newEdKey(string(rune('a'+i))))
		published = append(published, keys[i].jwk(more...))
	}
	f := startProvider(t, plainProvider, published...)
	for i, key := range keys {
		if _, err := f.Verify(key.sign(nil)); err != nil {
			t.Errorf("with %v: %v", beside[i], err)
		}
	}
}

func TestARefusalNamesAKeyThatCannotBeRead(t *testing.T) {
	t.Parallel()
	good, odd := newEdKey("good"), newEdKey("odd")
	f := startProvider(t, plainProvider, good.jwk(), odd.jwk("crv", "Ed448"))
	mustVerify(t, f.Verifier, good.sign(nil))
	if _, err := f.Verify(odd.sign(nil)); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), `key "odd" cannot be read`) || !strings.Contains(err.Error(), "Ed448") {
		t.Errorf("got %v", err)
	}
}

func TestTheLastKeyCanBeWithdrawn(t *testing.T) {
	t.Parallel()
	stolen := newEdKey("a")
	f := startProvider(t, plainProvider, stolen.jwk())
	stream := watch(t, f.Verifier, stolen.sign(nil))
	f.publish()
	expect(t, f.Verifier, "a token that causes a fetch", newEdKey("b").sign(nil), ErrInvalid)
	expect(t, f.Verifier, "withdrawn", stolen.sign(nil), ErrInvalid)
	if stream.Err() == nil || f.provider.Failure() == nil {
		t.Errorf("stream: %v; provider: %v", stream.Err(), f.provider.Failure())
	}
}

func TestStreamsEndWithTheirKeyOrProvider(t *testing.T) {
	t.Parallel()
	theirs, retired, kept := newEdKey("a"), NewKey(), NewKey()
	f := startProvider(t, plainProvider, theirs.jwk())
	f.SetPolicy(&Policy{Keys: []Key{retired, kept}, Provider: f.provider})
	ofProvider := watch(t, f.Verifier, theirs.sign(nil))
	ofRetired, ofKept := watch(t, f.Verifier, issue(t, retired, Claims{Device: "d"})), watch(t, f.Verifier, issue(t, kept, Claims{Device: "d"}))

	f.SetPolicy(&Policy{Keys: []Key{kept}, Provider: f.provider})
	if !errors.Is(context.Cause(ofRetired), ErrInvalid) || ofProvider.Err() != nil {
		t.Errorf("after the key was retired: its stream %v, the provider's %v", context.Cause(ofRetired), ofProvider.Err())
	}
	f.SetPolicy(&Policy{Keys: []Key{kept}})
	if !errors.Is(context.Cause(ofProvider), ErrInvalid) || ofKept.Err() != nil {
		t.Errorf("after the provider was removed: its stream %v, the kept key's %v", context.Cause(ofProvider), ofKept.Err())
	}
}
