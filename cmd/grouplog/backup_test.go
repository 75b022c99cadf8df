package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
)

func TestRestoreWithoutANodesFilesKeepsRevocationsOrRefuses(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1})
	shell.Run(`$ grouplog token issue ana --read '*/*' --out ana.json && grouplog device revoke found
$ grouplog backup first > /dev/null
$ grouplog device revoke stolen && grouplog device erase lost && grouplog device reinstate found
$ old=$(grouplog token keys | cut -d' ' -f2); grouplog token rotate-key > /dev/null && grouplog token retire-key "$old"
$ mkdir other && cp grouplog-cluster/operator.json other && grouplog device revoke elsewhere --profile other/operator.json
$ grouplog backup second > /dev/null
`)
	if err := shell.Kill(0); err != nil {
		t.Fatal(err)
	}
	node := shell.Member(0).Address + "/" + shell.Member(0).PeerAddress
	shell.Run(`$ grouplog restore second ` + node + ` --dir refused --keys-only
grouplog: the new cluster could accept ...access.log lacks the revocation of "elsewhere"...
$ mv grouplog-cluster away && grouplog restore first ` + node + ` --dir refused --keys-only
grouplog: the new cluster could accept ...nothing tells which devices were revoked...
$ grouplog restore first ` + node + ` --dir accepted --keys-only --accept-outdated-access
Restoring backup ...
$ grouplog restore first ` + node + ` --dir refused --old-dir away --keys-only
grouplog: the new cluster could accept ...access was also managed from .../other...
$ grouplog restore first ` + node + ` --dir restored --old-dir away --old-dir other --keys-only
Token keys and revocations are the backup's, with the later changes in away/access.log...
`)
	serveIn(t, shell, "restored/nodes/n1.json", "new")
	shell.Run(`$ grouplog restore first --dir restored
...Formed cluster ...
$ grouplog device revoked --profile restored/operator.json && grouplog device erased --profile restored/operator.json
elsewhere
stolen
lost
$ grouplog device --profile ana.json sync north/orders
...unauthorized...
$ grouplog restore first ` + node + ` --dir again --old-dir away --keys-only
grouplog: the new cluster could accept ...has since been restored into restored...
`)
}

// serveIn starts a node in the shell's folder.
func serveIn(t *testing.T, shell *doctest.Shell, identity, data string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), localcluster.Binary(t), "serve", "--identity", identity, "--data", data, "--mark-dir", "mark", "--memory", "256MiB")
	cmd.Dir = filepath.Dir(shell.Dir())
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() }) // the end of the test kills it
	return cmd
}

func TestBackupAndRestoreCommands(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1})
	const tools = `$ as() { name=$1; shift; grouplog device --profile $name.json --store $name.db "$@"; }
$ api() { curl -s --cacert grouplog-cluster/ca.pem -H "Authorization: Bearer $(cat token)" -X "$1" "$URL/v1/$2" "${@:3}"; }
`
	shell.Run(tools + `$ for name in ana early late listed back; do grouplog token issue $name --read '*/*' --write '*/*' --out $name.json; done
$ grouplog token issue office --read '*/*' > token
$ grouplog device revoke early back
$ as ana put north orders 17 hours=1 && as ana sync north/orders
Synced in ...
$ api PUT consumers/billing -d '{}'
{"name":"billing",...
`)
	shell.Page("../../docs/backup.md")
	shell.Run(tools + `$ printf 'id,status\n18,open\n' > late.csv && grouplog import late.csv --type orders --region north > /dev/null 2>&1
$ grouplog device revoke lagging && until grep -q revoked/lagging grouplog-cluster/n1/data/access.json; do sleep 0.1; done
$ mkdir old-n1 && cp grouplog-cluster/n1/data/access.json old-n1
$ as ana sync > /dev/null && as ana patch north orders 18 status=done && as ana add north orders 17 hours=10 && as ana sync
Synced in ...
$ grouplog device revoke late && grouplog device reinstate back lagging && grouplog tune --dead-after 1h > /dev/null
$ grouplog backup keyless --without-ca
Wrote backup ...
`)
	if err := shell.Kill(0); err != nil {
		t.Fatal(err)
	}

	// The new node takes the old one's address, which is all that the tablets know.
	old := shell.Member(0)
	node := old.Address + "/" + old.PeerAddress
	restore := fmt.Sprintf("grouplog restore backups/monday %s --dir restored --hold-tablets --audit old-n1 --revoked list", node)
	// The node's access file lags its audit log, as it can after a kill. So the changes since then come from the logs alone.
	shell.Run(`$ echo listed > list && cp grouplog-cluster/n1/data/audit.log old-n1
$ grouplog restore backups/monday ` + node + `
grouplog: grouplog-cluster holds the keys of a cluster that has been formed: name a new folder with --dir
$ (mkdir away && cd away && cp -r ../keyless . && sed -i.bak 's/grouplog-cluster/lost/' keyless/manifest.json && grouplog restore keyless ` + node + ` --dir other)
grouplog: this backup was taken without the CA's key: name the old cluster's folder with --old-dir
$ grouplog restore keyless ` + node + ` --dir other --old-dir grouplog-cluster --keys-only
Token keys and revocations are the backup's, with the later changes in ...
Restoring backup ...
$ grouplog restore backups/monday --dir other
grouplog: the folder holds the keys of another cluster or restore: name a new one with --dir
$ ` + restore + ` --keys-only
Token keys and revocations are those of ...
Devices revoked or reinstated from the logs: 3
Done after the backup, and not applied: ... POST /admin/v1/tune {...}
Restoring backup ...
$ grouplog init --dir restored
grouplog: these are the keys of an unfinished restore: ...
$ grouplog serve --identity restored/nodes/n1.json --data grouplog-cluster/n1/data
...belongs to node n1 (id 1) of cluster ... in epoch 1, and this is ...
`)
	stale := serveIn(t, shell, "grouplog-cluster/nodes/n1.json", "stale")
	shell.Run("$ " + restore + "\n...its identity file is not from this restore...\n")
	if err := stale.Process.Kill(); err != nil || stale.Wait() == nil {
		t.Fatal("cannot stop the node", err)
	}
	serveIn(t, shell, "restored/nodes/n1.json", "new")
	// The second run needs no flags. The office's late write comes before the tablet's edit that was made on top of it.
	// That edit awaits review, since nothing tells the record that is imported again from another with its id.
	shell.Run(tools + `$ grouplog restore backups/monday --dir restored
...Formed cluster ...
Tablets are held off. ...
$ as ana sync --patience 1s
...holds tablets off until the office has sent its writes again...
$ grouplog status --profile restored/operator.json
...TABLETS ARE HELD OFF...
$ grouplog import late.csv --type orders --region north --profile restored/operator.json > /dev/null 2>&1; echo $?
0
$ grouplog tablets admit back --profile restored/operator.json && as back sync north/orders && as back get north orders 17
..."fields":{"hours":1}}
$ grouplog tablets release --replace --profile restored/operator.json
$ grouplog device revoked --profile restored/operator.json
early
late
listed
$ as late sync north/orders
...revoked...
$ as ana sync && as back sync && as back get north orders 17
..."fields":{"hours":11}}
$ as back get north orders 18
..."status":"open"...
$ as ana problems | grep -o '"code":"[^"]*"'
"code":"outcome_unknown"
$ office() { grouplog office "$@" --profile restored/operator.json; }; office refused | grep -vc '^ '
1
$ office refused | grep -v '^ ' | while read -r region id _; do office refused apply $region $id --force > /dev/null; done
$ as back sync && as back get north orders 18 && as back get north orders 17
..."status":"done"...
..."fields":{"hours":11}}
$ api GET 'feed?consumer=billing'
{"code":"epoch_changed",...
$ api GET consumers
..."state":"expired"...
$ api PUT consumers/billing -d '{"cursor":"now"}' > /dev/null; api GET 'feed?consumer=billing'
{"changes":[],...
$ grouplog backup tuesday --profile restored/operator.json
Wrote backup ...
`)
}
