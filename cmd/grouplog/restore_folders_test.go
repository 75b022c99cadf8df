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
	shell.Run(`$ export GROUPLOG_PROFILE=restored/operator.json && grouplog device revoked
stolen
$ grouplog backup tuesday > /dev/null && grouplog restore tuesday a.example --dir again --keys-only
grouplog: the new cluster could accept ...access was also managed from .../nöght, and...
$ grouplog restore tuesday a.example --dir again --keys-only --old-dir moved
...Restoring backup ...
$ mv restored first && mv new first-data && rm -r moved mark
`)
	restoreOnto(t, shell, "tuesday --old-dir first --accept-outdated-access", "...status 0")
	shell.Run(`$ grouplog backup wednesday --profile restored/operator.json > /dev/null && grouplog restore wednesday a.example --dir without --keys-only
...Restoring backup ...
`)
}

func TestARestoreFromNodesFilesForgetsNoFolder(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	shell.Run(`$ for who in early late; do mkdir $who && cp grouplog-cluster/operator.json $who; done
$ grouplog token issue ana --read '*/*' --profile early/operator.json > /dev/null && grouplog backup monday > /dev/null
$ grouplog token issue ben --read '*/*' --profile late/operator.json > /dev/null
`)
	restoreOnto(t, shell, "monday --audit grouplog-cluster/n1/data --old-dir late", "...status 0")
	shell.Run(`$ grouplog backup tuesday --profile restored/operator.json > /dev/null
$ for day in monday tuesday; do grouplog restore $day a.example --dir again --keys-only --old-dir restored 2>&1 | grep -c 'managed from .*/early, .*/late, and'; done
1
1
`)
}

func TestASecondRestoreKeepsAReinstatementOfWhomItsBackupRefuses(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string]string{"backup": "", "nodes": " --audit grouplog-cluster/n1/data"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
			shell.Run(`$ grouplog device revoke found stolen && grouplog device erase wiped lost && grouplog backup monday > /dev/null
$ grouplog device erase late
`)
			if err := shell.Stop(0); err != nil {
				t.Fatal(err)
			}
			restoreOnto(t, shell, "monday"+flags, "...status 0")
			shell.Run(`$ grouplog device reinstate found wiped late --profile restored/operator.json
$ mv restored first && mv new first-data && rm -r mark
`)
			restoreOnto(t, shell, "monday --old-dir first"+flags, "...status 0")
			shell.Run("$ export GROUPLOG_PROFILE=restored/operator.json && grouplog device revoked && grouplog device erased\nstolen\nlost\n")
		})
	}
}

func TestARestoreListsAReinstatementThatItCannotApply(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	shell.Run("$ grouplog device revoke found stolen && grouplog backup monday > /dev/null\n")
	restoreOnto(t, shell, "monday", "...status 0")
	// The first restore has not seen the second backup's state, in which the devices may have been revoked anew.
	shell.Run(`$ grouplog device revoke other && grouplog backup tuesday > /dev/null
$ grouplog device reinstate found stolen --profile restored/operator.json && grouplog device revoke stolen
$ grouplog restore tuesday a.example --dir again --keys-only --old-dir restored | grep reinstate
Done after the backup, and not applied: ...devices/reinstate ["found"]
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

func TestARestoreDoesNotTakeACopyOfAFolderForTheLatest(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	shell.Run(`$ grouplog device revoke early && grouplog backup monday > /dev/null && mkdir copy && cp grouplog-cluster/{*.json,access.log} copy
$ cp -r copy spare && grouplog backup tuesday --profile spare/operator.json --dir spare > /dev/null && grouplog device revoke stolen
$ mv grouplog-cluster original && grouplog restore monday a.example --dir restored --keys-only --old-dir copy
grouplog: the new cluster could accept ...copy/access.log is a copy that ends at ...
$ grouplog restore monday a.example --dir restored --keys-only --old-dir spare
grouplog: the new cluster could accept ...spare/access.log is a copy ...
$ grouplog restore monday a.example --dir restored --keys-only --old-dir copy --old-dir original
...Restoring backup ...
$ grouplog restore monday a.example --dir vouched --keys-only --old-dir copy --accept-copies
...Restoring backup ...
`)
}

func TestARestoreDoesNotTakeASnapshotOfAFolderForTheLatest(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	shell.Run(`$ export GROUPLOG_MARK_DIR=$PWD/memory; restore() { grouplog restore monday a.example --dir restored --keys-only $1; }
$ grouplog backup monday > /dev/null && cp grouplog-cluster/access.log snapshot && grouplog device revoke stolen
$ cat snapshot > grouplog-cluster/access.log && grouplog device revoke other && restore --accept-copies
grouplog: the new cluster could accept ...access.log has lost entries...
$ rm -r memory && restore
grouplog: the new cluster could accept ...its disk may be a snapshot ...
$ restore --accept-copies
...Restoring backup ...
`)
}
