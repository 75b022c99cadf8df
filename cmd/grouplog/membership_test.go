package main

import (
	"testing"

	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

// The replacement waits for its new node, while other commands add a node and renew the keys.
func TestASlowCommandUndoesNoOtherChangeToTheFolder(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	shell.Run(`$ (grouplog node replace n1 n2=` + newNode(t) + `; echo $? > status.tmp; mv status.tmp status) > replace.out 2>&1 &
$ until grep -q 'Start the node' replace.out || [ -e status ]; do sleep 0.05; done 2> /dev/null
$ grouplog node add n3=` + newNode(t) + ` --no-wait > /dev/null && grouplog certs renew > /dev/null
`)
	serveIn(t, shell, "grouplog-cluster/nodes/n2.json", "new")
	shell.Run(`$ until [ -e status ]; do sleep 0.05; done; cat replace.out status
...n1 is removed. Stop its process, and delete its data and its identity file.
0
$ grep -E '"(name|generation)"' grouplog-cluster/authority.json | tr -d ' ,\n'
"generation":2"name":"n2""name":"n3"
`)
	_ = shell.Kill(0) // it stops by itself once it learns of its removal
}

func TestARotationThatFailedPartWayIsFinishedAndNotAdvanced(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2}).Run(`$ cd grouplog-cluster && cp ca.pem ca.old
$ grouplog certs rotate-ca --dir . > /dev/null && grouplog certs wait --dir . > /dev/null 2>&1
$ cp ca.old ca.pem && grouplog certs rotate-ca --dir . && grep -c BEGIN ca.pem
The last change of keys had not written all its files...
2
`)
}

func TestTheFolderOfAnEarlierEpochChangesNoNodesOrKeys(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	shell.Run("$ grouplog backup monday > /dev/null\n")
	restoreOnto(t, shell, "monday", "...status 0")
	// The old folder has the new node's address, as it does if the restore has kept that.
	shell.Run(`$ cp -r restored old && sed -i.bak 's/"epoch": *[0-9]*/"epoch":1/' old/authority.json && cp old/authority.json before
`)
	free := newNode(t)
	for _, command := range []string{"node add --no-wait " + free, "node drain n1", "node trust-disk n1", "node readdress n1=" + free, "certs rotate-ca", "certs renew", "certs wait"} {
		shell.Run("$ grouplog " + command + " --dir old; cmp before old/authority.json\ngrouplog: the folder holds the keys of cluster ... in epoch 1, and the nodes are ...\n")
		if t.Failed() {
			return
		}
	}
}
