package main

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

// trustProvider has the cluster accept an identity provider, whose tokens it puts in the shell's variables.
func trustProvider(t *testing.T, shell *doctest.Shell, flags string, tokens map[string]jwt.MapClaims) {
	public, private, _ := ed25519.GenerateKey(nil)
	provider := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(w, `{"keys":[{"kty":"OKP","crv":"Ed25519","x":%q}]}`, base64.RawURLEncoding.EncodeToString(public))
	}))
	t.Cleanup(provider.Close)
	for name, claims := range tokens {
		maps.Copy(claims, jwt.MapClaims{"iss": "idp", "aud": "grouplog", "exp": time.Now().Add(time.Hour).Unix(), "read": "*/*"})
		token, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(private)
		if err != nil {
			t.Fatal(err)
		}
		shell.Env = append(shell.Env, name+"="+token)
	}
	shell.Env = append(shell.Env, "IDP_CA="+string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: provider.Certificate().Raw})))
	shell.Run(`$ echo "$IDP_CA" > idp.pem && grouplog token provider --jwks ` + provider.URL + " --issuer idp --audience grouplog --ca idp.pem " + flags + "\n")
}

// answers defines a shell function that prints how the node at $URL answers each token.
const answers = `$ answers() { for token in "$@"; do curl -s --cacert grouplog-cluster/ca.pem -H "Authorization: Bearer $token" $URL/v1/tables/north/order/records/1 | grep -o 'not_found\|revoked\|erase_ordered\|token_expired' | head -1; done | sed s/not_found/served/ | xargs; }
`

func entra(id, name string) jwt.MapClaims {
	return jwt.MapClaims{"sub": "sub-" + id, "oid": "oid-" + id, "preferred_username": name}
}

func TestTokensIssuedBeforeAMomentAreRefusedAlsoAfterARestore(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	noon := time.Date(2026, 1, 2, 12, 0, 0, 0, time.UTC).Unix()
	trustProvider(t, shell, "", map[string]jwt.MapClaims{
		"EARLY": {"sub": "cy", "iat": noon - 1}, "LATE": {"sub": "cy", "iat": noon}, "UNDATED": {"sub": "cy"}, "OTHER": {"sub": "di"},
	})
	const ask = "$ answers $(cat old new) $EARLY $LATE $UNDATED $OTHER\ntoken_expired served token_expired served token_expired served\n"
	shell.Run(answers + `$ grouplog backup monday
Wrote backup ...
$ issue() { grouplog token issue Truck-7 --user ana --read '*/*'; }; issue > old; grouplog device revoke truck-7 --before now; issue > new
No node has seen a token for truck-7...
$ grouplog device revoke cy --before 2026-01-02T13:00:00+01:00; grouplog device revoke cy --before 2020-01-01T00:00:00Z; grouplog device revoked
No node has seen a token for cy...
cy before 2020-01-01T00:00:00Z
cy before 2026-01-02T12:00:00Z
truck-7 before ...
$ grouplog device revoke di --before 2999-01-01T00:00:00Z; grouplog device revoke di --before noon
grouplog: ...2999-01-01T00:00:00Z is in the future, by the cluster's clock
grouplog: --before "noon" is neither now nor a time such as ...
` + ask)
	if err := shell.Kill(0); err != nil {
		t.Fatal(err)
	}
	restore := "$ grouplog restore monday " + shell.Member(0).Address + "/" + shell.Member(0).PeerAddress + " --dir restored"
	shell.Run(restore + " --keys-only\n...\n")
	serveIn(t, shell, "restored/nodes/n1.json", "data")
	shell.Run(answers + restore + "\n...\n$ until [ \"$(answers $OTHER)\" = served ] || [ $((tries++)) = 300 ]; do sleep 0.2; done\n" + ask)
}

func TestARevocationHoldsAgainstAnotherCaseAndARename(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	trustProvider(t, shell, "--user-claim preferred_username", map[string]jwt.MapClaims{
		"ANA": entra("1", "Ána.Lopez@example.com"), "ANA2": entra("1", "ana.diaz@example.com"),
		"BEN": entra("2", "ben@example.com"), "BEN2": entra("2", "ben.old@example.com"), "NEWBEN": entra("3", "ben@example.com"),
		"CY": entra("4", "cy@example.com"), "CY2": entra("4", "cyrus@example.com"),
	})
	shell.Run(answers + "$ answers $ANA $BEN && sleep 0.01 && answers $BEN2 $NEWBEN\nserved served\nserved served\n")
	if err := shell.Stop(0); err != nil {
		t.Fatal(err)
	}
	if err := shell.Start(0); err != nil {
		t.Fatal(err)
	}
	shell.Run(answers + `$ grouplog status --wait > /dev/null && grouplog device revoke ána.lopez@example.com BEN@example.com
ben@example.com has the id sub-3, which this covers under any name.
ána.lopez@example.com has the id sub-1, which this covers under any name.
$ answers $ANA $ANA2 $NEWBEN $BEN2
revoked revoked revoked served
$ grouplog device reinstate ana.diaz@example.com
ana.diaz@example.com is still refused, as ána.lopez@example.com: reinstate that too.
$ grouplog device reinstate ÁNA.LOPEZ@example.com && answers $ANA $ANA2 && grouplog device revoked
served served
BEN@example.com
$ grouplog device revoke oid-2 > /dev/null && answers $BEN2
revoked
$ grouplog device revoke cy@example.com; echo $?
No node has seen a token for cy@example.com...
grouplog: this is in force, but a rename would escape it: ...
1
$ answers $CY && for try in $(seq 300); do [ $(answers $CY2) = served ] && sleep 0.1 || break; done; answers $CY2
revoked
revoked
`)
}

func TestTheUserBehindANameIsFoundOnAnyNode(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 3, Shards: 2})
	okta := func(uid, login string) jwt.MapClaims { return jwt.MapClaims{"sub": login, "uid": uid} }
	trustProvider(t, shell, "", map[string]jwt.MapClaims{
		"ANA": okta("00u1", "ana@example.com"), "ANA2": okta("00u1", "ana.diaz@example.com"), "BEN": okta("00u2", "ben"), "BEN2": okta("00u2", "benjamin"),
	})
	shell.Run(answers + fmt.Sprintf(`$ URL=https://%s answers $ANA && URL=https://%s answers $BEN
served
served
$ grouplog device erase ana@example.com --server ${URL#https://} && answers $ANA2
ana@example.com has the id 00u1, which this covers under any name.
erase_ordered
`, shell.Addrs()[1], shell.Addrs()[2]))
	if err := shell.Stop(2); err != nil {
		t.Fatal(err)
	}
	shell.Run("$ grouplog device revoke ben --server ${URL#https://}\nNo node has seen a token for ben...No answer from n3 ...\n")
	if err := shell.Start(2); err != nil {
		t.Fatal(err)
	}
	shell.Run(answers + "$ for try in $(seq 300); do [ \"$(answers $BEN2)\" != revoked ] && sleep 0.1 || break; done; answers $BEN2\nrevoked\n")
}

func TestARestoreKeepsTheIDBehindARevokedName(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	trustProvider(t, shell, "--user-claim preferred_username", map[string]jwt.MapClaims{
		"ANA": entra("1", "ana"), "BEN": entra("2", "ben"), "CY": entra("3", "cy"), "ANA2": entra("1", "a"), "BEN2": entra("2", "b"), "CY2": entra("3", "c"),
	})
	shell.Run(answers + `$ answers $ANA $BEN $CY
served served served
$ { grouplog device revoke ana cy && grouplog backup monday && grouplog device revoke Ben && grouplog device reinstate CY; } > /dev/null
`)
	restoreOnto(t, shell, "monday", "...status 0")
	shell.Run(answers + `$ export GROUPLOG_PROFILE=restored/operator.json URL=https://$(grouplog status --profile restored/operator.json | awk '$1 == "n1" { print $2 }')
$ answers $ANA2 $BEN2 $CY2 && grouplog device reinstate ben && answers $BEN2
revoked revoked served
served
`)
}

func TestARestoreAsksForAFolderThatWasFirstUsedAfterTheBackup(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	shell.Run(`$ for who in night day; do mkdir $who && cp grouplog-cluster/operator.json $who; done
$ grouplog backup monday > /dev/null && grouplog device revoke stolen --profile night/operator.json && grouplog status | grep -c RESTORE
0
$ grouplog restore monday a.example --dir blind --keys-only
grouplog: the new cluster could accept ...access was also managed from .../night, and...
`)
	restoreOnto(t, shell, "monday --old-dir night", "...status 0")
	// The same backup must also hear of a folder that the restored cluster sees first.
	shell.Run(`$ grouplog device revoked --profile restored/operator.json
stolen
$ cp restored/operator.json day && grouplog device erase lost --profile day/operator.json
$ grouplog restore monday a.example --dir again --keys-only --old-dir night --old-dir restored
grouplog: the new cluster could accept ...access was also managed from .../day, and...
`)
}

func TestAWithdrawalIsNotConfirmedWhileARestoreWouldMissIt(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	// Moving a folder away puts it out of reach, as another machine would.
	shell.Run(`$ for who in backups night; do mkdir $who && cp grouplog-cluster/operator.json $who; done
$ grouplog backup monday --dir grouplog-cluster --profile backups/operator.json > /dev/null && mv backups away
$ grouplog device revoke stolen --profile night/operator.json; echo $?; grouplog device revoked
grouplog: this is in force, but a restore could undo it:
  the backups taken from .../backups do not know that access was withdrawn from .../night. Run ...
1
stolen
$ grouplog status | grep RESTORE
A RESTORE COULD BRING BACK WITHDRAWN ACCESS: .../backups do not know ...
$ grouplog backup folders --update --profile away/operator.json
backups are taken from .../backups
access is managed from .../night
$ grouplog device revoke second --profile night/operator.json && grouplog status | grep -c RESTORE
0
$ cp -a away copy && grouplog device revoke third --profile copy/operator.json
grouplog: this is in force, but ...withdrawn from .../copy. Run ...
$ grouplog device revoke third --profile away/operator.json
$ grouplog restore monday a.example --dir blind --keys-only --old-dir away
grouplog: the new cluster could accept ...access was also managed from .../night, and...
$ curl -s --cacert grouplog-cluster/ca.pem -u ":$(grep -o '"operator": *"[^"]*' night/operator.json | cut -d'"' -f4)" $URL/admin/v1/devices/revoke -d '["third"]'
{..."gaps":[{"folder":".../backups","lacks":["a program that keeps no access log"]}]}
$ grouplog status | grep -c RESTORE
1
$ mv away backups && grouplog backup tuesday --dir grouplog-cluster --profile backups/operator.json > /dev/null && grouplog status | grep -c RESTORE
0
$ grouplog restore monday a.example --dir blind --keys-only --old-dir night
grouplog: the new cluster could accept ...access was also managed from a program that keeps no access log, .../copy, and...
$ rm -r backups && grouplog backup folders --forget "$(grouplog backup folders | sed -n 's/^backups are taken from //p')" > /dev/null
$ grouplog device revoke fourth
`)
}

func TestARestoreAsksForAFolderInWhichKeysWereRotated(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2}).Run(`$ mkdir backups && cp grouplog-cluster/operator.json backups && cp -a grouplog-cluster copy
$ grouplog backup monday --dir grouplog-cluster --profile backups/operator.json > /dev/null && mv backups away
$ grouplog certs rotate-operator --dir copy; diff -r copy/nodes grouplog-cluster/nodes
grouplog: no step was taken, since a restore could undo it:
  the backups taken from .../backups do not know that access was withdrawn from .../copy. Run ...
$ mv away backups && grouplog certs rotate-operator --dir copy
Step 1 of 3...
$ grouplog restore monday a.example --dir blind --keys-only --old-dir backups --old-dir grouplog-cluster
grouplog: the new cluster could accept ...access was also managed from .../copy, and...
`)
}

func TestABackupFolderThatIsCrowdedOutStillHoldsUpAWithdrawal(t *testing.T) {
	t.Parallel()
	// Of folders that were noted in one second, the first by name is the oldest, and a tilde sorts after any host's name.
	doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2}).Run(`$ mkdir night && cp grouplog-cluster/operator.json night && grouplog backup monday > /dev/null
$ secret=$(grep -o '"operator": *"[^"]*' night/operator.json | cut -d'"' -f4)
$ send() { curl -s --cacert grouplog-cluster/ca.pem -u ":$secret" $URL/admin/v1/backup/folders/$1 -d "$2" > /dev/null; }
$ for n in $(seq 101); do send note '{"name": "~job:/'$n'"}'; done
$ grouplog backup folders $(seq -f --forget=~job:/%g 101) | grep taken
backups are taken from folders that the list has no room for
$ grouplog device revoke stolen --profile night/operator.json
grouplog: this is in force, but a restore could undo it:
  the backups taken from folders that the list has no room for do not know ...
$ grouplog backup folders --update --forget 'folders that the list has no room for' > /dev/null && grouplog device revoke stolen --profile night/operator.json
`)
}

func TestEarlierTokensAreRefusedUnderAFormerNameToo(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	tokens := map[string]jwt.MapClaims{"FORMER": entra("1", "lopez"), "EARLY": entra("1", "diaz"), "LATE": entra("1", "diaz")}
	tokens["LATE"]["iat"] = time.Date(2026, 1, 3, 0, 0, 0, 0, time.UTC).Unix()
	trustProvider(t, shell, "--user-claim preferred_username", tokens)
	shell.Run(answers + `$ answers $FORMER && sleep 0.01 && answers $EARLY
served
served
$ grouplog device revoke Diaz dias --before 2026-01-02T12:00:00Z
diaz has the id sub-1, which this covers under any name.
No node has seen a token for dias...
$ answers $FORMER $EARLY $LATE
token_expired token_expired served
$ grouplog device reinstate 'Diaz before 2026-01-02T12:00:00Z' && answers $FORMER $EARLY
served served
`)
}

func TestATabletsProfileHoldsNoOperatorCredential(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2}).Run(`$ grouplog token issue ana --read '*/*' --out ana.json
$ grep -lF -e "$(jq -r .operator grouplog-cluster/operator.json)" ana.json grouplog-cluster/operator.json
grouplog-cluster/operator.json
`)
}
