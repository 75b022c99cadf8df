package main

import (
	"testing"

	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
)

func TestVerifyPassesOnceADamagedChainIsReplaced(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1})
	shell.Run(`$ grouplog backup start "$PWD/chain" > /dev/null && rm chain/chains/*/data/*.settings.0 && grouplog backup verify chain --quick > /dev/null 2>&1 || echo failed
failed
$ grouplog backup start --afresh > /dev/null && grouplog backup verify chain && echo passed
The points from before the backup was started afresh are not counted...increment ... is missing...Verified backup ...
passed
`)
}
