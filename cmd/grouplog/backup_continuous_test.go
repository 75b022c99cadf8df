package main

import (
	"testing"

	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
)

// The old cluster's folder is gone, so only the backup tells of the revocation and the rotation.
func TestRestoreAtAMomentUndoesAnImportAndNoWithdrawal(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1})
	shell.Run(`$ await() { until grouplog backup verify chain | grep -q ": $1 records"; do sleep 0.2; done; }
$ grouplog backup start chain
A restore needs ...grouplog: the folder needs its full path...
$ grouplog backup start "$PWD/chain" --every 1s
The newest backup is ...
$ grouplog office put north orders 17 '{"status":"open"}' > /dev/null && await 1 && date -u +%FT%T.%NZ > moment
$ printf 'id,status\n17,ruined\n18,ruined\n' > bad.csv && grouplog import bad.csv --type orders --region north --overwrite > /dev/null 2>&1 && await 2
$ grouplog device revoke stolen && cp grouplog-cluster/operator.json retired.json
$ for step in 1 2 3; do grouplog certs rotate-operator && grouplog certs wait; done > /dev/null
`)
	if err := shell.Kill(0); err != nil {
		t.Fatal(err)
	}
	restore := "grouplog restore chain " + shell.Member(0).Address + "/" + shell.Member(0).PeerAddress + " --keys-only"
	shell.Run(`$ mv grouplog-cluster/backup-key.json . && mv grouplog-cluster gone
$ ` + restore + ` --dir restored
...sealed with a key that was not given...
$ ` + restore + ` --dir records --as-new-cluster
...only the records and attachments come back...Restoring backup ...
$ ` + restore + ` --dir restored --key backup-key.json --at yesterday
...write it with seconds and a zone...
$ ` + restore + ` --dir restored --key backup-key.json --at 2001-01-01T00:00:00Z
...reaches back only to ...
$ grouplog backup verify chain --key backup-key.json --at "$(cat moment)"
...: 1 records ...
$ ` + restore + ` --dir restored --key backup-key.json --at "$(cat moment)"
...Restoring backup ...
$ ` + restore + ` --dir restored --at 2099-01-01T00:00:00Z
...holds the restore of another point...
`)
	serveIn(t, shell, "restored/nodes/n1.json", "new")
	shell.Run(`$ grouplog restore chain --dir restored
...Formed cluster ...Continuous backups are paused...
$ export GROUPLOG_PROFILE=restored/operator.json; grouplog device revoked && grouplog office list north orders | grep -o 'open\|ruined'
stolen
open
$ grouplog status --profile retired.json
grouplog: ...operator credential...
`)
}

func TestTheKeyChangesOnlyWhenAskedAndLostAccessIsADoubt(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1})
	shell.Run(`$ grouplog backup start "$PWD/chain" --every 1s > /dev/null && mv grouplog-cluster/backup-key.json first.json
$ grouplog backup start --afresh && grouplog backup verify chain --key first.json
The newest backup is ...Verified backup ...
$ grouplog backup start --new-key
A restore needs grouplog-cluster/backup-key.json, which is new...
$ mv grouplog-cluster/backup-key.json second.json && cp first.json grouplog-cluster/backup-key.json && grouplog backup start
...not the one that the backup is sealed with...
$ grouplog device revoke stolen && until grep -q revoked/stolen grouplog-cluster/n1/data/access.json; do sleep 0.1; done
`)
	if err := shell.Kill(0); err != nil {
		t.Fatal(err)
	}
	restore := "grouplog restore chain " + shell.Member(0).Address + "/" + shell.Member(0).PeerAddress + " --keys-only --key second.json"
	shell.Run(`$ for copy in chain/chains/*/access/*-0; do echo > $copy; done; ` + restore + ` --dir spare
...the backup's latest...
$ rm chain/chains/*/access/*; grouplog backup verify chain --quick
.../access/* is missing...
$ ` + restore + ` --dir restored
...cannot be read...the new cluster could accept ...
$ ` + restore + ` --dir restored --audit grouplog-cluster/n1/data
...from an old node's access.json...
`)
	serveIn(t, shell, "restored/nodes/n1.json", "new")
	shell.Run("$ grouplog restore chain --dir restored > /dev/null 2>&1 && grouplog device revoked --profile restored/operator.json\nstolen\n")
}

func TestARehearsalNeverPassesForTheRealCluster(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1})
	restore := "grouplog restore chain " + localcluster.FreeAddress(t) + "/" + localcluster.FreeAddress(t) + " --keys-only"
	const tools = `$ trial() { grouplog "$@" --profile trial/operator.json; }
$ await() { was=$(cat chain/heads/*01-*); while [ "$was" = "$(cat chain/heads/*01-*)" ]; do sleep 0.1; done; }
`
	shell.Run(`$ grouplog backup start "$PWD/chain" --every 2s --keep 1h > /dev/null && moment=$(date -u +%FT%T.%NZ) && grouplog backup start --keep 2h > /dev/null
$ ` + restore + ` --dir trial --at $moment > /dev/null
`)
	serveIn(t, shell, "trial/nodes/n1.json", "new")
	shell.Run(tools + `$ grouplog restore chain --dir trial > /dev/null && await && trial backup start
grouplog: the cluster of epoch 1 has also written to ...
`)
	// It gets in while the real cluster is down.
	if err := shell.Kill(0); err != nil {
		t.Fatal(err)
	}
	shell.Run(tools + "$ until trial backup start 2> /dev/null; do sleep 0.5; done\n...is kept for 2h0m0s.\n")
	if err := shell.Start(0); err != nil {
		t.Fatal(err)
	}
	shell.Run(tools + `$ until grouplog status 2>&1 | grep -q 'has also written' && trial status | grep -q 'has also written'; do sleep 0.5; done
$ ` + restore + ` --dir restored
...side by side...--from-epoch:...epoch 1, from ...
$ ` + restore + ` --dir restored --from-epoch 1 --old-dir trial
...Restoring backup ..., epoch 1, ...
`)
}

func TestAPlaceThatARestoredClusterHasLeftVouchesForNoRevocation(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1})
	shell.Run(`$ grouplog backup start "$PWD/chain" > /dev/null` + "\n")
	if err := shell.Kill(0); err != nil {
		t.Fatal(err)
	}
	restore := "grouplog restore chain " + shell.Member(0).Address + "/" + shell.Member(0).PeerAddress + " --keys-only --key gone/backup-key.json"
	shell.Run("$ mv grouplog-cluster gone && " + restore + " --dir first > /dev/null\n")
	serveIn(t, shell, "first/nodes/n1.json", "new")
	shell.Run(`$ grouplog restore chain --dir first > /dev/null && grouplog backup stop --profile first/operator.json && ` + restore + ` --dir second
...the new cluster could accept ...
`)
}

func TestARestoreOfAnOlderBackupKnowsOfTheContinuousOne(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1})
	shell.Run(`$ (grouplog backup older && grouplog backup start "$PWD/chain") > /dev/null && until grep -q backup/config grouplog-cluster/n1/data/access.json; do sleep 0.1; done` + "\n")
	if err := shell.Kill(0); err != nil {
		t.Fatal(err)
	}
	shell.Run("$ mv grouplog-cluster gone\n")
	for dir, evidence := range map[string]string{"by-log": "--old-dir gone", "by-node": "--audit gone/n1/data"} {
		shell.Run("$ grouplog restore older " + localcluster.FreeAddress(t) + "/" + localcluster.FreeAddress(t) + " --keys-only --dir " + dir + " " + evidence + " > /dev/null\n")
		serveIn(t, shell, dir+"/nodes/n1.json", dir+"-data")
		shell.Run("$ grouplog restore older --dir " + dir + " && grouplog device revoke stolen --profile " + dir + "/operator.json\n...backups are paused...not in the backup...\n")
	}
}
