package admin

import (
	"context"
	"crypto/sha256"
	"net/http"
	"time"

	"golang.org/x/oauth2"

	"github.com/grouplog/grouplog/internal/base/cache"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// Renewal is a refresh token, which stays in the memory of one node. In a cookie, a copy of it would outlast a sign-out.
type Renewal struct {
	RefreshToken string
	Until        time.Time
}

const (
	renewalsBytes = 4 << 20
	// renewableFor is how long after its expiry a token is renewed, so that the cookie of a console that was closed soon is worth nothing.
	renewableFor = time.Hour
)

type digest = [sha256.Size]byte

func digestOf(token string) digest { return sha256.Sum256([]byte(token)) }

func newRenewals() cache.Cache[digest, Renewal] {
	return cache.New[digest](renewalsBytes, func(r Renewal) int { return len(r.RefreshToken) + 256 })
}

// admit gives a browser an operator's token.
func (g *Guard) admit(w http.ResponseWriter, token *oauth2.Token) error {
	if _, err := g.personOf(g.tokens(), token.AccessToken); err != nil {
		return err
	}
	if grant, err := g.tokens().Verify(token.AccessToken); err == nil && token.RefreshToken != "" {
		g.renewals.Set(digestOf(token.AccessToken), Renewal{token.RefreshToken, grant.Expires.Add(renewableFor)})
	}
	setToken(w, token.AccessToken)
	return nil
}

// GiveUpRenewal hands the renewal of the token with this digest to a node that the browser has turned to. It is nil unless this one has it.
func (g *Guard) GiveUpRenewal(_ context.Context, token digest) (*Renewal, error) {
	if kept, found := g.renewals.Invalidate(token); found {
		return &kept, nil
	}
	return nil, nil
}

// renewalOf takes it from another node if need be.
func (g *Guard) renewalOf(ctx context.Context, token digest) (Renewal, bool) {
	if kept, found := g.renewals.GetIfPresent(token); found {
		return kept, true
	}
	answers, _ := g.AskForRenewal(ctx, token)
	for _, kept := range answers {
		if kept != nil {
			g.renewals.Set(token, *kept)
			return *kept, true
		}
	}
	return Renewal{}, false
}

func (g *Guard) renew(w http.ResponseWriter, r *http.Request, config *oauth2.Config) (string, error) {
	old := tokenIn(r)
	kept, found := g.renewalOf(r.Context(), digestOf(old))
	if _, signedOut := g.Settings().Get(signedOutKey(old)); !found || signedOut || g.Settings().Now().After(kept.Until) {
		return "", wire.Refuse(wire.CodeUnauthorized, "this sign-in cannot be renewed: sign in again")
	}
	token, err := config.TokenSource(r.Context(), &oauth2.Token{RefreshToken: kept.RefreshToken}).Token()
	if err != nil {
		return "", wire.Refuse(wire.CodeUnavailable, "the identity provider gave no token: %v", err)
	}
	if _, found := g.renewals.Invalidate(digestOf(old)); !found { // in the meantime
		return "", errSignedOut
	}
	return "", g.admit(w, token)
}
