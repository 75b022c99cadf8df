package main

import (
	"os/exec"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

// newNode describes a node on free ports, the last of which is for operators.
func newNode(t *testing.T) string {
	return localcluster.FreeAddress(t) + "/" + localcluster.FreeAddress(t) + "/" + localcluster.FreeAddress(t)
}

// restoreOnto restores a backup onto one new node, and matches what the command prints.
func restoreOnto(t *testing.T, shell *doctest.Shell, arguments, output string) *exec.Cmd {
	t.Helper()
	shell.Run("$ grouplog restore " + arguments + " " + newNode(t) + " --dir restored --keys-only\n...Restoring backup ...\n")
	if t.Failed() {
		t.FailNow()
	}
	node := serveIn(t, shell, "restored/nodes/n1.json", "new")
	shell.Run("$ grouplog restore " + arguments + " --dir restored; echo status $?\n" + output + "\n")
	return node
}

const twoPhotos = `$ for id in 1 2; do head -c 100000 /dev/urandom > $id.jpg; grouplog office put north order $id '{}' && grouplog office attach north order $id photo $id.jpg; done > /dev/null
$ grouplog backup monday > /dev/null
`

const fetchPhoto = `$ fetch() { grouplog office --profile restored/operator.json fetch north order $1 photo --out copy.jpg > /dev/null && cmp $1.jpg copy.jpg; }
`

func TestARestoreSendsFilesToAPortForOperatorsAndCanBeRunAgain(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	shell.Run(twoPhotos)
	restoreOnto(t, shell, "monday", "...Attachments restored: 2.\nTablets are held off...\nstatus 0")
	// A restore that is killed after it has formed the cluster leaves its folder like this.
	shell.Run(fetchPhoto + `$ grouplog token issue ana --read '*/*' --profile restored/operator.json --out restored/ana.json && fetch 1 && fetch 2
$ grouplog restore monday --dir restored
grouplog: restored holds the keys of a cluster that has been formed...
$ echo '{"format":1}' > restored/restore.json && find new/files -type f -delete
$ grouplog restore monday --dir restored && fetch 1 && fetch 2
Attachments restored: 2.
`)
}

func TestADamagedPhotoCostsARestoreNothingElse(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	shell.Run(twoPhotos + `$ for file in monday/files/*/*; do cmp -s $file 2.jpg && head -c 500 2.jpg > $file; done; grouplog backup verify monday
grouplog: the backup's records can be restored, but it is not whole: ...damaged...
`)
	restoreOnto(t, shell, "monday", "...Attachments restored: 1.\nNot restored: monday/files/...damaged...all else is restored...status 1")
	shell.Run(fetchPhoto + `$ fetch 1
$ grouplog files restore monday --profile restored/operator.json; echo status $?
Attachments restored: 0.
Not restored: ...status 1
`)
}

func TestARestoreTakesAnOldNodesFilesAndTheOperatorsLogTogether(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	// The node's files are from before the revocations, and the operator's clock is years behind.
	shell.Run(`$ grouplog backup monday > /dev/null
$ mkdir old-n1 && cp grouplog-cluster/n1/data/audit.log old-n1
$ grouplog device revoke stolen found && grouplog device reinstate found
$ mkdir night && cp grouplog-cluster/operator.json night && grouplog device revoke lost --profile night/operator.json
$ sed 's/"time":"[0-9]*/"time":"2001/' grouplog-cluster/access.log > dated && cat dated > grouplog-cluster/access.log
`)
	restoreOnto(t, shell, "monday --audit old-n1 --old-dir night", "...status 0")
	shell.Run(`$ grouplog device revoked --profile restored/operator.json
lost
stolen
$ grouplog backup tuesday --profile restored/operator.json > /dev/null
$ grouplog restore tuesday a.example --dir again --keys-only --old-dir night
Token keys and revocations are the backup's, with the later changes in ...restored/access.log...
$ grouplog restore monday a.example --dir earlier --keys-only
grouplog: the new cluster could accept ...has since been restored into restored...
$ grouplog restore monday a.example --dir earlier --keys-only --old-dir restored --old-dir night
...Restoring backup ...
`)
}

func TestARestoreBringsBackNoRotatedCredential(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	shell.Run(`$ grouplog backup monday > /dev/null
$ for step in 1 2; do grouplog certs rotate-operator && grouplog certs wait; done > /dev/null 2>&1
$ mkdir away && cd away && grouplog restore ../monday a.example --dir restored --keys-only > /dev/null
$ diff <(grep '"operator"' restored/operator.json) <(grep '"operator"' ../grouplog-cluster/operator.json)
$ rm ../grouplog-cluster/authority.json && grouplog restore ../monday a.example --dir again --keys-only
grouplog: the new cluster could accept ...operator credential were changed after these keys were copied...
`)
}

func TestRetiringAKeyCanBeRepeated(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2}).Run(`$ old=$(grouplog token keys | cut -d' ' -f2); grouplog token rotate-key > /dev/null
$ grouplog token retire-key "$old" && grouplog token retire-key "$old"
$ grouplog token retire-key other
grouplog: there is no key "other"
`)
}

func TestASecondRestoreRefusesWhomTheFirstDid(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	// A colleague's changes are known only to the node, and one device only to a list.
	shell.Run(`$ grouplog token issue ana --read '*/*' --out ana.json && grouplog backup monday > /dev/null
$ mkdir night && cp grouplog-cluster/operator.json night && echo listed > list
$ night() { grouplog "$@" --profile night/operator.json; }
$ old=$(night token keys | cut -d' ' -f2); night token rotate-key > /dev/null && night token retire-key "$old" && night device revoke stolen && night device erase lost
$ echo "$old" > retired
`)
	if err := shell.Stop(0); err != nil {
		t.Fatal(err)
	}
	restoreOnto(t, shell, "monday --audit grouplog-cluster/n1/data --revoked list", "...status 0")
	shell.Run(`$ mv restored first && mv new first-data && rm -r mark
$ grouplog restore monday a.example --dir refused --keys-only --old-dir first
grouplog: the new cluster could accept what the old one had stopped accepting:
  access was also managed from .../night, and may have been withdrawn there since the backup: name those folders with --old-dir, or the old nodes' with --audit
Pass --accept-outdated-access to go on all the same
`)
	restoreOnto(t, shell, "monday --old-dir first --accept-outdated-access", "...status 0")
	shell.Run(`$ export GROUPLOG_PROFILE=restored/operator.json
$ grouplog device revoked && grouplog device erased && grouplog token keys | grep -cFf retired
listed
stolen
lost
0
$ rm first/access.log && grouplog restore monday a.example --dir third --keys-only --old-dir night --old-dir first --old-dir restored
...Restoring backup ...
$ rm restored/access.log && grouplog restore monday a.example --dir fourth --keys-only --old-dir first --old-dir restored
grouplog: the new cluster could accept ...restored is of a later restore, and does not say whom that refused...
`)
}

func TestAFormedClusterIsPastAFurtherOptionOfItsRestore(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	shell.Run("$ grouplog backup monday > /dev/null && echo lost > list\n")
	restoreOnto(t, shell, "monday --revoked list --hold-tablets=false --rehearsal", "...status 0")
	shell.Run(`$ sed -i.bak 's/"finished": *true/"finished":false/' restored/restore.json && echo stolen >> list
$ grouplog restore monday --dir restored --revoked list
grouplog: ...too late for this list of --revoked...
$ grouplog restore monday --dir restored --audit grouplog-cluster/n1/data
grouplog: ...too late for grouplog-cluster/n1/data...
$ grouplog restore monday --dir restored --hold-tablets
grouplog: ...too late for --hold-tablets...
$ grouplog restore monday other.example --dir restored
grouplog: restored holds keys for other nodes or settings...
$ echo lost > list && grouplog restore monday --dir restored --revoked list
$ echo '{"format":1,"old_dir":""}' > restored/restore.json && grouplog restore monday --dir restored
grouplog: restored holds the keys of a cluster that has been formed...
`)
}
