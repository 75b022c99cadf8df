package main

import (
	"testing"

	"github.com/golang-jwt/jwt/v5"

	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/localprovider"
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
$ grouplog device revoke stolen --profile ana/p.json && grouplog device revoked --profile ana/p.json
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
