package main

import (
	"path/filepath"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/filesearch"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
)

const twoTablets = `$ for n in one two; do grouplog token issue $n --read '*/*' --write '*/*' --out $n.json; done
$ tablet() { grouplog device --profile $1.json --store $1.db "${@:2}" > /dev/null 2>&1; }; numbers() { grep -aoh '617-555-000[0-9]' | sort -u | xargs; }
`

func TestAnErasedRecordLeavesConflictsTabletsAndNewBackups(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	shell.Run(twoTablets + `$ grouplog office put north order 1 '{"phone":"617-555-0001","status":"open"}' > /dev/null
$ tablet one sync north/order; tablet two sync north/order; tablet one patch north order 1 phone=617-555-0002; tablet two patch north order 1 phone=617-555-0003
$ tablet one sync; tablet two sync; grouplog office conflicts | numbers; cat one.db* two.db* | numbers
617-555-0002
...617-555-0002 617-555-0003
$ grouplog office erase north order 1 --dry-run; grouplog office erasures; grouplog office conflicts | numbers
Would erase north/order/1: its values in north (phone,status), and its history in north. Conflicts: 1. Listed calls: 0. Requests: 0.
617-555-0002
$ (grouplog backup earlier; grouplog office erase north order 1) > /dev/null; grouplog office list north order; grouplog office conflicts
$ tablet one sync; tablet two sync; grouplog backup later > /dev/null; cat one.db* two.db* | numbers
$ grouplog audit | grep erasures
...200 ...POST /admin/v1/erasures  ...[{"name":"...","region":"north","type":"order","id":"1","regions":["north"]}]
`)
	for backup, want := range map[string]int{"earlier": 1, "later": 0} {
		if found := filesearch.InFiles(t, filepath.Join(shell.Dir(), "..", backup), map[string][]byte{"a number": []byte("617-555-000")}); min(len(found), 1) != want {
			t.Errorf("the %s backup has %q", backup, found)
		}
	}
}

func TestANewReaderSeesNoErasedField(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2}).Run(`$ (grouplog office put north order 1 '{"status":"open","phone":"617-555-0001"}'; grouplog office put north order 1 '{"status":"open"}') > /dev/null
$ token=$(grouplog token issue contractor --read north/order); api() { curl -sS --cacert grouplog-cluster/ca.pem -H "Authorization: Bearer $token" "$URL/v1/$1"; }
$ found() { for path in 'feed?cursor=oldest' 'tables/north/order/groups/1?from=0'; do api "$path" | grep -c "$1"; done | xargs; }; found 617-555
1 1
$ grouplog office erase north order 1 --field phone; found 617-555; found open
Erased phone of north/order/1: no present value, and its history in north. Conflicts: 0. Listed calls: 0. Requests: 0.
0 0
1 1
`)
}

func TestAnOldFileBringsNoErasedValueBack(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2}).Run(`$ printf 'id,phone,tariff\n1,617-555-0001,a\n2,617-555-0002,a\n3,617-555-0003,a\n' > old.csv; sed 's/,a$/,b/' old.csv > new.csv
$ load() { grouplog import "$@" --type customer --id id --region north > /dev/null 2>&1 || echo failed; }; load old.csv
$ (grouplog office erase north customer 1; grouplog office erase north customer 2 --field phone) > /dev/null
$ load old.csv; load old.csv --overwrite; load new.csv; grouplog office conflicts; grouplog office list north customer
2    {"id":"2","tariff":"b"}
3    {"id":"3","phone":"617-555-0003","tariff":"b"}
$ grouplog office put north customer 1 '{"phone":"new"}' > /dev/null; load old.csv --overwrite; grouplog office get north customer 1
1    {"phone":"new"}
`)
}

func TestAnErasureFollowsMovesAndSparesAnotherRecordWithTheId(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1, Shards: 4}).Run(twoTablets + `$ put() { grouplog office put $1 order $2 '{"phone":"617-555-000'$3'"}'; }; move() { grouplog office move $1 order $2 $3; }
$ (put north 1 1; put west 1 2; put north 2 3; move north 2 south; grouplog office delete south order 2; put north 2 4) > /dev/null
$ tablet one sync north/order; tablet one patch north order 1 phone=617-555-0005 status=done; (move north 1 south; move south 1 east) > /dev/null
$ grouplog office erase south order 1 --field phone; grouplog office erase south order 2
Erased phone of south/order/1: its values in east (phone), and its history in east,north,south. ...
south/order/2 was once in north, where another record has its id now. That region is left as it is.
Erased south/order/2: no present value, and its history in south. ...
$ move east 1 harbour > /dev/null; tablet one sync; grouplog office get harbour order 1; grouplog office feed --cursor oldest | numbers
1    {"status":"done"}
617-555-0002 617-555-0003 617-555-0004
$ grouplog office erase north ordr 1 2
grouplog: the cluster has no trace of north/ordr/1: check the names, or give --accept-unseen
...nothing was erased
`)
}

func TestARestoreErasesAgain(t *testing.T) {
	t.Parallel()
	for evidence, flags := range map[string]string{"the operator's log": "", "a node's files": " --audit node"} {
		t.Run(evidence, func(t *testing.T) {
			t.Parallel()
			shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
			shell.Run(twoTablets + `$ (for id in 1 2; do grouplog office put north order $id '{"phone":"617-555-000'$id'"}'; done; grouplog backup monday) > /dev/null
$ for n in one two; do tablet $n sync north/order; tablet $n put north order $n phone=617-555-0003; tablet $n patch north order 2 phone=617-555-0004 $n=done; tablet $n sync; done
$ (grouplog office move north order 1 south; grouplog office erase south order 1; grouplog office erase north order one two; grouplog office erase north order 2 --field phone) > /dev/null
$ tablet one sync
`)
			if err := shell.Stop(0); err != nil {
				t.Fatal(err)
			}
			if flags != "" {
				shell.Run("$ ln -s grouplog-cluster/n1/data node; sed -i /erasures/d grouplog-cluster/access.log\n")
			}
			restoreOnto(t, shell, "monday"+flags, "...status 0")
			shell.Run(`$ export GROUPLOG_PROFILE=restored/operator.json; numbers() { grep -aoh '617-555-000[0-9]' | sort -u | xargs; }
$ grouplog office feed --cursor oldest | numbers; grouplog tablets release --replace > /dev/null
$ for n in one two; do grouplog device --profile $n.json --server $(grep -o '127.0.0.1:[0-9]*' restored/operator.json | head -1) --store $n.db sync > /dev/null 2>&1 || echo failed; done
$ grouplog office list north order; (grouplog office feed --cursor oldest; grouplog office conflicts; grouplog office refused; cat one.db* two.db*) | numbers
2    {"one":"done","two":"done"}
`)
		})
	}
}

// The old cluster's folder is gone, so only the backup's later points tell of the erasure.
func TestARestoreToAMomentBeforeAnErasureErasesAgain(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	shell.Run(`$ await() { until grouplog backup verify chain | grep -q ": $1 records"; do sleep 0.2; done; }; grouplog backup start "$PWD/chain" --every 1s > /dev/null 2>&1
$ for id in 1 2; do grouplog office put north order $id '{"phone":"617-555-000'$id'"}'; done > /dev/null; await 2; date -u +%FT%T.%NZ > moment
$ grouplog office erase north order 1 > /dev/null
`)
	if err := shell.Kill(0); err != nil {
		t.Fatal(err)
	}
	shell.Run(`$ mv grouplog-cluster/backup-key.json . && mv grouplog-cluster gone; grouplog backup verify chain --key backup-key.json --at "$(cat moment)"
...: 2 records ...
$ grouplog restore chain ` + shell.Member(0).Address + "/" + shell.Member(0).PeerAddress + ` --keys-only --dir restored --key backup-key.json --at "$(cat moment)"
...Restoring backup ...
`)
	serveIn(t, shell, "restored/nodes/n1.json", "new")
	shell.Run(`$ grouplog restore chain --dir restored
...Formed cluster ...
$ export GROUPLOG_PROFILE=restored/operator.json; (grouplog office list north order; grouplog office feed --cursor oldest) | grep -o '617-555-000.' | sort -u
617-555-0002
`)
}
