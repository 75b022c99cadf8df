package main

import (
	"testing"

	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

func TestARecordIsNotTakenForTheMovedOneThatHadItsID(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1}).Run(importTools + `$ grouplog office put east order 7 '{"status":"open"}' > /dev/null
$ grouplog office move east order 7 west > /dev/null && grouplog office delete west order 7 > /dev/null
$ grouplog office put west order 7 '{"status":"new"}' > /dev/null
$ load 7,west,scrapped,x --ids per-region | grep 'rows:'
1 rows: 0 written, 0 unchanged, 1 kept as others have edited them, 1 with conflicts, 0 rejected
`)
}
