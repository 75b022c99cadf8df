package main

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

func inZones(t *testing.T, shards int, zones ...string) *doctest.Shell {
	return doctest.New(t, localcluster.Options{
		Nodes: len(zones), Shards: shards, Node: func(i int) localcluster.NodeOptions { return localcluster.NodeOptions{Zone: zones[i]} },
	})
}

func TestStatusNamesTheSitesAndZonesThatMayNotFail(t *testing.T) {
	t.Parallel()
	shell := inZones(t, 1, "east/1", "east/2", "west/1")
	shell.Run(`$ grouplog status --wait 2> /dev/null | tail -1
The cluster can take 1 more failure, but NOT THE LOSS of site east. It survives the loss of site west.
`)
	if err := shell.Kill(2); err != nil {
		t.Fatal(err)
	}
	shell.Run(`$ grouplog tune --copies 1; grouplog status --json | grep -o '"copies":.'
...the cluster works without n3, and would keep only 1 of each shard even after their return...
"copies":3
$ grouplog tune --copies 1 --fewer-copies
...would no longer survive the loss of site west...
$ grouplog tune --copies 1 --fewer-copies --depend-on-site
Copies of each shard: 1. Failures that they survive: 0.
`)
}

func TestFewerCopiesAreRefusedWhileAZoneHasTakenQuorumsWithIt(t *testing.T) {
	t.Parallel()
	shell := inZones(t, 8, "a", "a", "a", "b", "b", "b")
	shell.Run(`$ grouplog status --wait 2> /dev/null | tail -1
The cluster can take 2 more failures, but NOT THE LOSS of zone a or zone b.
`)
	status, err := shell.Status(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	// Settings can be changed only while the meta shard has its quorum.
	for i := range shell.Size() {
		if !slices.Contains(status.Shards[placement.MetaShard].CannotLose, fmt.Sprint("zone ", shell.Member(i).Zone)) {
			if err := shell.Kill(i); err != nil {
				t.Fatal(err)
			}
		}
	}
	shell.Run(`$ grouplog tune --copies 1 --fewer-copies; grouplog status --json | grep -o '"copies":.'
...shards have no quorum, and fewer copies would not give them one...
"copies":5
`)
}

func TestAChangeThatMakesASiteVitalNeedsTheOperatorsWord(t *testing.T) {
	t.Parallel()
	inZones(t, 4, "a/1", "a/2", "a/3", "b/1", "c/1").Run(`$ grouplog status --wait 2> /dev/null | tail -1
The cluster can take 1 more failure. It survives the loss of site a or site b or site c.
$ grouplog node drain n5
...without n5 the cluster would no longer survive the loss of site a...
$ grouplog node replace n5 127.0.0.1:26990@a/4
...with n6 the cluster would no longer survive the loss of site a...
$ grouplog node drain n5 --depend-on-site 2> /dev/null
n5 holds no replicas.
$ grouplog status --wait 2> /dev/null | tail -1
The cluster can take 1 more failure, but NOT THE LOSS of site a. It survives the loss of site b.
$ grouplog init --keys-only --dir two 127.0.0.1:26990@a/1 127.0.0.1:26992@a/2 127.0.0.1:26994@b/1 | grep -i loss
With 3 copies of each shard, the cluster will survive the loss of site b.
The cluster will NOT SURVIVE THE LOSS of site a. That takes three copies or more, on three sites, of which one may be only a --tie-breaker.
`)
}

func TestATieBreakerLetsEitherSiteGoOnAndServesNoTablets(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 3, Shards: 4, Node: func(i int) localcluster.NodeOptions {
		return localcluster.NodeOptions{Zone: []string{"cloud/1", "east/1", "west/1"}[i], TieBreaker: i == 0}
	}})
	tieBreaker := shell.Addrs()[0]
	shell.Run(`$ grouplog status --wait 2> /dev/null | tr -s ' ' | grep -o 'tie-breaker up 6 0\|It survives.*'
tie-breaker up 6 0
It survives the loss of site cloud or site east or site west.
$ curl -s --cacert grouplog-cluster/ca.pem -X POST https://` + tieBreaker + `/v2/sync; echo
...this node only breaks ties...
$ grouplog token issue ana --read '*/*' --write '*/*' --out ana.json && grep -c ` + tieBreaker + ` ana.json
0
$ grouplog node add 127.0.0.1:26990@east/2 --tie-breaker
...the tie-breaker n4 and the storage node n2 are both in site east...
$ grouplog node drain n1 --fewer-copies
...would no longer survive the loss of site east or west...
$ grouplog init --keys-only --dir other 127.0.0.1:26990@a/1 127.0.0.1:26992@b/1 --tie-breaker 127.0.0.1:26994@c/1 | grep -i loss
With 3 copies of each shard, the cluster will survive the loss of site a or b or c.
`)
	for node := 1; node <= 2; node++ {
		if err := shell.Kill(node); err != nil {
			t.Fatal(err)
		}
		shell.Run(fmt.Sprintf(`$ as() { grouplog device --profile ana.json --store ana.db "$@"; }; grouplog office put north notes %d '{}' > /dev/null
$ as put north orders %[1]d hours=1 && as sync north/orders > /dev/null && grouplog office list north orders | grep -c hours
%[1]d
$ cat ana.db* | grep -ac %s
0
`, node, tieBreaker))
		if err := errors.Join(shell.Start(node), shell.WaitSettled(t.Context())); err != nil {
			t.Fatal(err)
		}
	}
}
