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
grouplog: the folder needs its full path...
$ grouplog backup start "$PWD/chain" --every 1s
A restore needs ...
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
