package main

import (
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
The cluster can take 1 more failure, but NOT THE LOSS of site east.
`)
	if err := shell.Kill(2); err != nil {
		t.Fatal(err)
	}
	shell.Run(`$ grouplog tune --copies 1; grouplog status --json | grep -o '"copies":.'
...the cluster works without n3, and would keep only 1 of each shard even after their return...
"copies":3
$ grouplog tune --copies 1 --fewer-copies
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
