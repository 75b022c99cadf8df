package auth

import (
	"crypto"
	"encoding/json"
	"errors"
	"slices"

	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"
)

// publishedKey is one of an identity provider's keys for signatures.
type publishedKey struct {
	id, method string // either may be empty
	public     publicKey
}

// publicKey is what the standard library's public keys have in common.
type publicKey interface{ Equal(crypto.PublicKey) bool }

func (k *publishedKey) equal(other *publishedKey) bool {
	return k.id == other.id && k.method == other.method && k.public.Equal(other.public)
}

// keySet is what counts of a JSON Web Key Set.
type keySet struct {
	keys []*publishedKey
	// unreadable says, by key id, why a key for signatures was skipped, as RFC 7517 asks of readers that do not understand one.
	unreadable map[string]error
}

// readKeySet reads a JSON Web Key Set. One with no key for signatures is valid: the provider has withdrawn them all.
func readKeySet(data []byte) (keySet, error) {
	var published struct {
		Keys []json.RawMessage `json:"keys"`
	}
	if err := json.Unmarshal(data, &published); err != nil {
		return keySet{}, err
	}
	if published.Keys == nil {
		return keySet{}, errors.New(`it has no "keys"`)
	}
	set := keySet{[]*publishedKey{}, map[string]error{}}
	for _, text := range published.Keys {
		switch key, err := readKey(text); {
		case err != nil:
			set.unreadable[key.id] = err
		case key.public != nil:
			set.keys = append(set.keys, key)
		}
	}
	return set, nil
}

// readKey leaves out the public part of a key that is not for signatures. It reads only the members that a signature's check needs,
// since providers publish certificates and thumbprints that break the RFCs beside sound keys.
func readKey(text json.RawMessage) (*publishedKey, error) {
	var k struct {
		Kid, Alg, Use, Kty, Crv, X, Y, N, E string
		Operations                          []string `json:"key_ops"`
	}
	err := json.Unmarshal(text, &k)
	key := &publishedKey{id: k.Kid, method: k.Alg}
	if err != nil || k.Use != "" && k.Use != "sig" || k.Operations != nil && !slices.Contains(k.Operations, "verify") {
		return key, err
	}
	numbers := jwkset.JWKMarshal{KTY: jwkset.KTY(k.Kty), CRV: jwkset.CRV(k.Crv), X: k.X, Y: k.Y, N: k.N, E: k.E}
	parsed, err := jwkset.NewJWKFromMarshal(numbers, jwkset.JWKMarshalOptions{}, jwkset.JWKValidateOptions{})
	key.public, _ = parsed.Key().(publicKey)
	return key, err
}

// findSigner returns the key that signed a token, or nil. A token without a key id may be any key's.
func findSigner(keys []*publishedKey, t *jwt.Token) *publishedKey {
	id, named := t.Header["kid"]
	for _, key := range keys {
		if (!named || id == key.id) && (key.method == "" || key.method == t.Method.Alg()) && signedBy(t, key.public) {
			return key
		}
	}
	return nil
}
