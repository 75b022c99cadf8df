package main

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/localprovider"
	"github.com/grouplog/grouplog/internal/tablet/profile"
)

func TestOperatorsSignInAsThemselves(t *testing.T) {
	t.Parallel()
	provider, shell := localprovider.Start(t), doctest.New(t, localcluster.Options{Nodes: 3, Shards: 2})
	shell.Env = append(shell.Env, "IDP="+provider.URL, "IDP_CA="+provider.CA, "NODE="+shell.Member(0).Address)
	const trust = `grouplog token provider --jwks $IDP/keys --issuer $IDP --audience grouplog --ca idp.pem`
	const login = `grouplog login --server $NODE --ca grouplog-cluster/ca.pem --profile `
	provider.SignsIn(jwt.MapClaims{"sub": "ana", "roles": "ops"}, 1) // so each command renews it
	shell.Run(`$ ` + login + `ana/p.json
grouplog: operators cannot sign in as themselves...
$ echo "$IDP_CA" > idp.pem; ` + trust + ` --admins ops
grouplog: operators need a client...
$ ` + trust + ` --operator-client operators --admins ops --viewers desk
$ grouplog login
grouplog: ...holds another credential...
$ ` + login + `ana/p.json
Open https://... in a browser, and enter the code ABCD
Signed in as ana, an admin. Wrote ana/p.json.
$ grouplog device revoke stolen --accept-unseen --profile ana/p.json && grouplog device revoked --profile ana/p.json
No node has seen a token for stolen...
stolen
`)
	provider.SignsIn(jwt.MapClaims{"sub": "cy", "roles": "crew"}, 3600)
	shell.Run(`$ ` + login + `cy.json
...cy has the role of neither an admin nor a viewer
`)
	provider.SignsIn(jwt.MapClaims{"sub": "ben", "groups": []string{"desk"}}, 3600)
	shell.Run(`$ ` + login + `ben/p.json
...Signed in as ben, a viewer...
$ grouplog status --profile ben/p.json
...n3...
$ grouplog device reinstate stolen --profile ben/p.json
grouplog: ben is a viewer, and this takes an admin
$ grouplog audit --profile ben/p.json | awk '/provider|revoke|reinstate/ { print $3, $5, $7 }'
(shared) 400 /admin/v1/provider
(shared) 200 /admin/v1/provider
ana 200 /admin/v1/devices/revoke
ben 403 /admin/v1/devices/reinstate
$ grouplog device revoke ben && grouplog status --profile ben/p.json
grouplog: ...revoked...
`)
	provider.SignsIn(nil, 0)
	shell.Run(`$ grouplog status --profile ana/p.json
grouplog: your sign-in has ended...
`)
}

// signedIn returns a shell in which ana.json is an admin's own profile, and $TRUST the command that names her provider.
func signedIn(t *testing.T, ana jwt.MapClaims, expiresIn int) (*localprovider.Provider, *doctest.Shell) {
	t.Helper()
	provider, shell := localprovider.Start(t), doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	shell.Env = append(shell.Env, "IDP_CA="+provider.CA,
		"TRUST=grouplog token provider --jwks "+provider.URL+"/keys --issuer "+provider.URL+" --audience grouplog --ca idp.pem --user-claim name --operator-client operators")
	provider.SignsIn(ana, expiresIn)
	shell.Run(`$ echo "$IDP_CA" > idp.pem; $TRUST --admins ops --viewers desk
$ grouplog login --server ` + shell.Member(0).Address + ` --ca grouplog-cluster/ca.pem --profile ana.json
...Signed in as ana...
`)
	return provider, shell
}

const followFeed = `$ (timeout 60 grouplog office feed --follow --json --profile ana.json; echo ended) > feed.out 2>&1 &
$ for i in $(seq 300); do grouplog office put north order 1 "{\"n\":$i}" --profile ana.json > /dev/null; grep -q author feed.out && break; sleep 0.1; done
`

func TestAnAdminsRunningCommandEndsWithHerAccess(t *testing.T) {
	t.Parallel()
	for name, withdrawal := range map[string]string{
		"name": "grouplog device revoke ANA", "id": "grouplog device revoke id-7", "cutoff": "grouplog device revoke id-7 --before now", "role": "$TRUST --admins others",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, shell := signedIn(t, jwt.MapClaims{"sub": "id-7", "name": "ana", "roles": "ops"}, 3600)
			shell.Run(followFeed + `$ ` + withdrawal + ` > /dev/null; grouplog office put north order 2 '{"text":"later"}' > /dev/null
$ until grep -qE 'ended$|later' feed.out; do sleep 0.1; done; grep -c later feed.out; grep -m1 -o '"writer.*"author":"[a-z]*"' feed.out
0
"writer":"office","author":"ana"
`)
		})
	}
}

func TestARunningCommandRenewsItsSignIn(t *testing.T) {
	t.Parallel()
	provider, shell := signedIn(t, jwt.MapClaims{"sub": "id-7", "name": "ana", "roles": "ops"}, 1)
	shell.Run(followFeed)
	provider.SignsIn(jwt.MapClaims{"sub": "id-7", "name": "ana", "roles": "ops", "iat": time.Now().Add(time.Hour).Unix()}, 1)
	shell.Run(`$ grouplog device revoke id-7 office --before now --accept-unseen > /dev/null 2>&1 && grouplog office put north order 2 '{"text":"later"}' > /dev/null
$ until grep -qE 'ended$|later' feed.out; do sleep 0.1; done; grep -c later feed.out
1
$ grouplog device revoke id-7 > /dev/null
`)
}

func TestOnlyTheSharedProfileGivesTheMetricsCredential(t *testing.T) {
	t.Parallel()
	_, shell := signedIn(t, jwt.MapClaims{"sub": "id-7", "name": "ana", "roles": "ops"}, 3600)
	shell.Run(`$ grouplog token metrics --profile ana.json
grouplog: ...operator.json...
`)
}

func TestAViewerSeesEverySetting(t *testing.T) {
	t.Parallel()
	_, shell := signedIn(t, jwt.MapClaims{"sub": "id-7", "name": "ana", "roles": "desk"}, 3600)
	shell.Run(`$ for setting in 'tablets origins' files 'groups policy' 'backup folders' retention 'rules list' 'token keys'; do grouplog $setting --profile ana.json > /dev/null; done
$ grouplog groups freeze --profile ana.json
grouplog: ana is a viewer, and this takes an admin
`)
}

func TestASignInIsRenewedThoughTheProviderGivesNoLifetime(t *testing.T) {
	t.Parallel()
	ana := jwt.MapClaims{"sub": "1", "name": "ana", "roles": "ops"}
	provider, shell := signedIn(t, ana, 0)
	path := filepath.Join(filepath.Dir(shell.Dir()), "ana.json")
	var p personalProfile
	err := jsonfile.Read(path, profile.Format, &p)
	if err != nil || !p.Session.Expiry.IsZero() {
		t.Fatalf("%v: %+v", err, p.Session)
	}
	p.Session.AccessToken = provider.Token(jwt.MapClaims{"sub": "1", "name": "ana", "roles": "ops", "exp": time.Now().Add(-time.Hour).Unix()})
	if err := p.save(path, p.Session); err != nil {
		t.Fatal(err)
	}
	shell.Run("$ grouplog status --profile ana.json\n...n1...\n")
}
