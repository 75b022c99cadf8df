package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"github.com/golang-jwt/jwt/v5"
	"github.com/spf13/cobra"
	"golang.org/x/oauth2"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/profile"
)

// personalProfile is a profile whose operator credential is a person's token, with what renews that.
type personalProfile struct {
	profile.Profile
	SignIn  *auth.SignIn  `json:"sign_in,omitempty"`
	Session *oauth2.Token `json:"session,omitempty"`
}

func (p *personalProfile) save(path string, session *oauth2.Token) error {
	p.Operator, p.Session = session.AccessToken, session
	return jsonfile.Write(path, profile.Format, p)
}

// expired reports whether the token is due for renewal. A provider need not say in its answer how long a token lasts, so the session
// takes its end from the token itself if that is sooner.
func (p *personalProfile) expired() bool {
	var claims jwt.RegisteredClaims
	_, _, _ = jwt.NewParser().ParseUnverified(p.Operator, &claims) // a node refuses what does not parse
	if s, end := p.Session, claims.ExpiresAt; s != nil && end != nil && (s.Expiry.IsZero() || end.Before(s.Expiry)) {
		s.Expiry = end.Time
	}
	return !p.Session.Valid()
}

func loginCommand() *cobra.Command {
	var caPath string
	cmd := &cobra.Command{
		Use:   "login",
		Short: "Sign in as yourself, with the cluster's identity provider",
		Long: `Sign in as yourself, with the cluster's identity provider, and write a profile for the other commands.

The first time, name the nodes and their CA. Commands renew the token for as long as the provider allows.`,
		Example: "  grouplog login --server sync1.example.com:7400,sync2.example.com:7400 --ca ca.pem",
		Args:    cobra.NoArgs,
	}
	conn := connectionFlags(cmd)
	cmd.Flags().StringVar(&caPath, "ca", "", "the cluster's ca.pem `file` (default: the profile's, else the system's roots)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		p, err := conn.personalProfile(caPath)
		if err != nil {
			return err
		}
		client := admin.ClientOf(&p.Profile)
		if err := client.Call(cmd.Context(), http.MethodGet, admin.SignInPath, nil, &p.SignIn); err != nil {
			return err
		}
		session, err := signInByCode(cmd, p.SignIn)
		if err != nil {
			return err
		}
		p.Operator = session.AccessToken
		var person admin.Person
		if err := client.Call(cmd.Context(), http.MethodGet, admin.WhoPath, nil, &person); err != nil {
			return err
		}
		if err := cmp.Or(os.MkdirAll(filepath.Dir(conn.profilePath()), 0o700), p.save(conn.profilePath(), session)); err != nil {
			return err
		}
		role := "an admin"
		if person.Viewer {
			role = "a viewer"
		}
		say(cmd, "Signed in as %s, %s. Wrote %s.", oneLine(person.Name), role, conn.profilePath())
		return nil
	}
	return cmd
}

// personalProfile returns the profile to sign in to, with no credential.
func (c *connection) personalProfile(caPath string) (p *personalProfile, err error) {
	var old personalProfile
	if err := jsonfile.Read(c.profilePath(), profile.Format, &old); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if old.SignIn == nil && old.Operator+old.Token != "" {
		return nil, fmt.Errorf("%s holds another credential: name a file of your own with --profile", c.profilePath())
	}
	p = &personalProfile{Profile: profile.Profile{Addresses: old.Addresses, CA: old.CA}}
	if len(c.addresses) > 0 {
		p.Addresses = c.addresses
	}
	if len(p.Addresses) == 0 {
		return nil, errors.New("name the nodes with --server")
	}
	if caPath != "" {
		p.CA, err = readCA(caPath)
	}
	return p, err
}

// signInByCode uses OAuth's device flow, which also works on a machine without a browser.
func signInByCode(cmd *cobra.Command, signIn *auth.SignIn) (*oauth2.Token, error) {
	if signIn.DeviceURL == "" {
		return nil, errors.New("the identity provider does not offer the device authorization grant")
	}
	config, ctx, err := signIn.OAuth(cmd.Context())
	if err != nil {
		return nil, err
	}
	verifier := oauth2.GenerateVerifier() // a provider may demand PKCE of all of a client's grants, and the others ignore it
	code, err := config.DeviceAuth(ctx, oauth2.S256ChallengeOption(verifier))
	if err != nil {
		return nil, err
	}
	cmd.PrintErrf("Open %s in a browser, and enter the code %s\n", oneLine(code.VerificationURI), oneLine(code.UserCode))
	return config.DeviceAccessToken(ctx, code, oauth2.VerifierOption(verifier))
}

// keepSignedIn has a person's profile renew its token whenever that has expired, and leaves any other profile alone.
func keepSignedIn(path string, loaded *profile.Profile) error {
	var p personalProfile
	if err := jsonfile.Read(path, profile.Format, &p); err != nil || p.SignIn == nil {
		return err
	}
	var mu sync.Mutex
	loaded.Renew = func(ctx context.Context) (_ string, err error) {
		mu.Lock()
		defer mu.Unlock()
		if p.expired() {
			err = p.renew(ctx, path)
		}
		return p.Operator, err
	}
	_, err := loaded.Renew(context.Background())
	return err
}

// renew takes its turn among the running commands, and then reads the file again, since a refresh token may be good for one use.
func (p *personalProfile) renew(ctx context.Context, path string) error {
	turn := flock.New(path + ".lock")
	if _, err := turn.TryLockContext(ctx, 20*time.Millisecond); err != nil {
		return err
	}
	defer func() { _ = turn.Unlock() }()
	if err := jsonfile.Read(path, profile.Format, p); err != nil || !p.expired() {
		return err
	}
	config, ctx, err := p.SignIn.OAuth(ctx)
	if err != nil {
		return err
	}
	session, err := config.TokenSource(ctx, p.Session).Token()
	if err == nil {
		return p.save(path, session)
	}
	if refused, answered := errors.AsType[*oauth2.RetrieveError](err); answered && refused.ErrorCode == "invalid_grant" || p.Session == nil || p.Session.RefreshToken == "" {
		return admin.Refuse(wire.CodeUnauthorized, "your sign-in has ended, so run `grouplog login`: %v", err)
	}
	return fmt.Errorf("the identity provider has not renewed your sign-in: %w", err)
}
