package auth

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/oauth2"
)

// Operators says which of an identity provider's users run the cluster.
type Operators struct {
	// Admins and Viewers are roles or groups, as in Mapping.RoleClaims.
	Admins  []string `json:"admins,omitempty"`
	Viewers []string `json:"viewers,omitempty"`
	SignIn
}

// SignIn is what the console and the command line need to get an operator's token from the provider. None of it is secret.
type SignIn struct {
	// Client is their id at the provider. Tokens that it has given to another client, such as the tablets' app, make no operator.
	Client string   `json:"client"`
	Scopes []string `json:"scopes,omitempty"`
	CA     string   `json:"ca,omitempty"` // ProviderConfig's, which is stored only there
	Endpoints
}

// Endpoints are a provider's addresses for signing in.
type Endpoints struct {
	AuthURL   string `json:"authorization_endpoint"`
	TokenURL  string `json:"token_endpoint"`
	DeviceURL string `json:"device_authorization_endpoint,omitempty"`
}

// OAuth returns the client's configuration, and the context to use it with.
func (s *SignIn) OAuth(ctx context.Context) (*oauth2.Config, context.Context, error) {
	client, err := providerClient(s.CA)
	endpoint := oauth2.Endpoint{AuthURL: s.AuthURL, TokenURL: s.TokenURL, DeviceAuthURL: s.DeviceURL, AuthStyle: oauth2.AuthStyleInParams}
	return &oauth2.Config{ClientID: s.Client, Scopes: s.Scopes, Endpoint: endpoint}, context.WithValue(ctx, oauth2.HTTPClient, client), err
}

func (o *Operators) check() error {
	if o == nil {
		return nil
	}
	if o.Client == "" || len(o.Admins)+len(o.Viewers) == 0 {
		return errors.New("operators need a client at the identity provider, and a role of admins or viewers")
	}
	if !isHTTPS(o.AuthURL) || !isHTTPS(o.TokenURL) || o.DeviceURL != "" && !isHTTPS(o.DeviceURL) {
		return errors.New("the issuer's addresses for signing in must start with https://")
	}
	return nil
}

// Discover reads the provider's endpoints from its OpenID Connect metadata.
func (c *ProviderConfig) Discover(ctx context.Context) (found Endpoints, _ error) {
	client, err := providerClient(c.CA)
	if err != nil {
		return found, err
	}
	if !isHTTPS(c.Issuer) {
		return found, fmt.Errorf("for operators to sign in, the issuer must start with https://, not %q", c.Issuer)
	}
	base := strings.TrimSuffix(c.Issuer, "/")
	// Such a scope is Entra ID's, whose endpoints of version 1 ignore scopes and do not follow RFC 8628. The others give either kind of token.
	if c.Operators != nil && !strings.HasSuffix(base, "/v2.0") && slices.ContainsFunc(c.Operators.Scopes, func(scope string) bool { return strings.HasSuffix(scope, "/.default") }) {
		base += "/v2.0"
	}
	data, err := get(ctx, client, base+"/.well-known/openid-configuration")
	if err == nil {
		err = json.Unmarshal(data, &found)
	}
	if err != nil {
		return found, fmt.Errorf("the issuer does not say where to sign in: %w", err)
	}
	return found, nil
}

// SignIn returns how operators sign in as themselves, or nil if they cannot.
func (v *Verifier) SignIn() *SignIn {
	p := v.policy.Load().Provider
	if p == nil || p.config.Operators == nil {
		return nil
	}
	signIn := p.config.Operators.SignIn
	signIn.CA = p.config.CA
	return &signIn
}

// clientClaims name the client that a token was issued to: in OpenID Connect, RFC 9068, Entra ID's version 1 and Okta.
var clientClaims = []string{"azp", "client_id", "appid", "cid"}

// Operates reports whether the token is an admin's. It says why if that is not a viewer's either.
func (g *Grant) Operates() (admin bool, _ error) {
	if g.signer.provider == nil || g.signer.provider.config.Operators == nil {
		return false, errors.New("this is a device's token, and not an operator's")
	}
	var claims map[string]any
	decoder := json.NewDecoder(bytes.NewReader(g.ClaimsJSON))
	decoder.UseNumber() // as the token's parser does
	if err := decoder.Decode(&claims); err != nil {
		return false, err
	}
	config := &g.signer.provider.config
	if !slices.ContainsFunc(clientClaims, func(claim string) bool { return claims[claim] == config.Operators.Client }) {
		return false, fmt.Errorf("this token was not issued to the operators' client, %s", config.Operators.Client)
	}
	held, err := config.rules().RolesIn(claims)
	holds := func(roles []string) bool {
		return slices.ContainsFunc(roles, func(role string) bool { return slices.Contains(held, role) })
	}
	admin = holds(config.Operators.Admins)
	if err == nil && !admin && !holds(config.Operators.Viewers) {
		err = fmt.Errorf("%s has the role of neither an admin nor a viewer", g.User)
	}
	return admin, err
}
