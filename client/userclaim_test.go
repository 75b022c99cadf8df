package client_test

import (
	"net/http"
	"testing"

	"github.com/golang-jwt/jwt/v5"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/lab/localprovider"
)

// At each change, one add has applied without its receipt, and another has not been sent.
func TestChangingTheUserClaimDoublesNoEdit(t *testing.T) {
	t.Parallel()
	site, provider := siteWithHours(t), localprovider.Start(t)
	trust := func(claim string) {
		config := auth.ProviderConfig{Issuer: provider.URL, Audience: localprovider.Audience, URL: provider.URL + "/keys", CA: provider.CA, Mapping: auth.Mapping{UserClaim: claim}}
		must(t, site.Admin().Call(site.Ctx, http.MethodPost, "/admin/v1/provider", config, nil))
	}
	trust("")
	proxy, config := site.NewProxy(), configFor(site, "unused")
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	config.Token = client.FixedToken(provider.Token(jwt.MapClaims{"sub": "7f3a", "upn": "ana", "email": "ana@example.com", "read": "*/*", "write": "*/*"}))
	ana := newApp(t, config, north).sync()
	for _, claim := range []string{"upn", "email", ""} {
		ana.apply(addHours(1)).loseReceiptAt(proxy)
		ana.apply(addHours(100))
		trust(claim)
		ana.sync().wantProblems()
	}
	wantHours(t, site, "313")
}
