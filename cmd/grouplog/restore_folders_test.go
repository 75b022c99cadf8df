package main

import (
	"testing"

	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

func TestARestoreAsksForEachFolderThatHasManagedAccess(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	shell.Run(`$ grouplog token issue ana --read '*/*' --out ana.json && grouplog backup sunday > /dev/null
$ grouplog restore sunday a.example --dir plain --keys-only
...Restoring backup ...
$ mkdir nöght && cp grouplog-cluster/operator.json nöght && grouplog token issue stolen --read '*/*' --profile nöght/operator.json > /dev/null
$ grouplog backup monday > /dev/null && grouplog device revoke stolen --profile nöght/operator.json
$ grouplog restore monday a.example --dir blind --keys-only
grouplog: the new cluster could accept ...access was also managed from .../nöght, and...
$ mv nöght moved
`)
	restoreOnto(t, shell, "monday --old-dir moved", "...status 0")
	shell.Run(`$ export GROUPLOG_PROFILE=restored/operator.json && rm -r moved && grouplog device revoked
stolen
$ grouplog backup tuesday > /dev/null && grouplog restore tuesday a.example --dir again --keys-only
...Restoring backup ...
`)
}

func TestASecondRestoreReplaysNothingThatTheFirstDid(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	shell.Run("$ grouplog backup monday > /dev/null && grouplog device revoke found stolen && grouplog device erase wiped\n")
	restoreOnto(t, shell, "monday", "...status 0")
	shell.Run(`$ grouplog device reinstate found wiped --profile restored/operator.json && grouplog backup tuesday --profile restored/operator.json > /dev/null
$ grouplog device revoke since && mv restored first && mv new first-data && rm -r mark
`)
	restoreOnto(t, shell, "tuesday --old-dir first", "...status 0")
	shell.Run(`$ export GROUPLOG_PROFILE=restored/operator.json
$ grouplog device revoked && grouplog device erased
since
stolen
`)
}
