//go:build long && unix

package main

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

const takenOver = "grouplog: a restored cluster has taken over"

// crossing takes a tablet to the restored cluster, and then to the old one.
const crossing = anaAndHours + `$ cross() { GROUPLOG_PROFILE=restored/operator.json sync && ana sync --server $1 --patience 1s 2>&1; }
`

func backedUpByHand(t *testing.T, nodes int) *outage {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: nodes, Shards: 2})
	shell.Run("$ grouplog token issue ana --read '*/*' --out ana.json && grouplog backup monday > /dev/null\n")
	return &outage{shell, t, devicetest.SiteOf(t, shell.Cluster)}
}

// releaseBlindly is `tablets release` on a machine that cannot reach the old nodes.
func (o *outage) releaseBlindly(request string) {
	keys, err := pki.LoadAuthority(o.path("restored"))
	o.must(err)
	answer, err := admin.ClientOf(keys.Profile()).Do(o.site.Ctx, http.MethodPost, "/admin/v1/tablets/release", []byte(request))
	o.must(err)
	o.must(answer.Body.Close())
}

func TestAnOldNodeStopsWhenATabletComesFromItsRestore(t *testing.T) {
	o := backedUpByHand(t, 1)
	o.must(o.Kill(0))
	restoreOnto(t, o.Shell, "monday", "...status 0")
	o.start(0)
	o.Run(crossing + "$ grouplog status --wait > /dev/null && grouplog tablets admit ana --profile restored/operator.json && cross " + o.Addrs()[0] + "\n...epoch_changed...\n")
	o.releaseBlindly(`{"intent":"replace"}`)
	o.Run(crossing + "$ cross " + o.Addrs()[0] + " > /dev/null\n")
	o.awaitText(o.LogPath(0), takenOver, 1)
}

func TestARehearsalOfTheWholeRunbookStopsNoClusterThatWasRunning(t *testing.T) {
	o := backedUpByHand(t, 3)
	o.must(o.Kill(2))
	restoreOnto(t, o.Shell, "monday", "...status 0")
	o.releaseBlindly(`{"intent":"rehearse"}`)
	o.must(o.Kill(0), o.Kill(1))
	o.start(0, 1, 2)
	o.Run(crossing + "$ for try in 1 2 3; do grouplog status --wait && cross " + o.Addrs()[2] + "; done > /dev/null; cross " + o.Addrs()[0] + "\n...epoch_changed...\n")
}

func TestAnOldNodeLearnsOfItsRestoreFromTheBackup(t *testing.T) {
	b := newBranching(t, localcluster.Options{Nodes: 1, Shards: 2})
	b.must(b.Kill(0))
	restoreOnto(t, b.Shell, "backups", "...status 0")
	b.Run("$ export GROUPLOG_PROFILE=restored/operator.json; grouplog backup start > /dev/null && grouplog tablets release --replace\n")
	for starts := range 2 {
		b.must(b.Kill(0), b.Start(0))
		b.awaitText(b.LogPath(0), takenOver, starts+1)
	}
	// It was a rehearsal after all.
	b.must(b.Kill(0))
	b.Run("$ grouplog serve --identity " + filepath.Join(b.Dir(), "nodes/n1.json") + " --data " + b.DataDir(0) + " --mark-dir " + b.MarkDir(0) +
		` --memory 256MiB --ignore-epoch $(ls backups/chains | tail -1 | sed 's/^0*//; s/-.*//') 2> again.log &
$ grouplog status --wait > /dev/null 2>&1 && while kill -0 $! && ! grouplog status | grep -q 'has also written'; do sleep 0.2; done; kill $! && wait && echo ran
ran
`)
}

func TestALostSiteStopsThoughTheSurvivorsHaveRotatedTheCA(t *testing.T) {
	o := newOutage(t, 3)
	o.must(o.Kill(0), o.Kill(1))
	o.Run(`$ grouplog recover n3 --accept-outdated-access > /dev/null
$ for step in 1 2 3; do grouplog certs rotate-ca --dir recovered && cp recovered/nodes/n3.json next && mv next grouplog-cluster/nodes/n3.json && grouplog certs wait --dir recovered; done > /dev/null
`)
	o.must(o.Start(0), o.Start(1))
	awaitEnded(o.site, 1, 0, 1)
}

func TestARehearsalStopsNoClusterThatWasDown(t *testing.T) {
	b := newBranching(t, localcluster.Options{Nodes: 1, Shards: 2})
	b.Run("$ grouplog token issue ana --read '*/*' --out ana.json\n" + awaitPoint)
	b.must(b.Kill(0))
	restoreOnto(t, b.Shell, "backups --rehearsal", "...status 0")
	b.Run(`$ export GROUPLOG_PROFILE=restored/operator.json; grouplog backup start
grouplog: this is a rehearsal, and ... holds another epoch's backup: ...
$ grouplog backup start $PWD/elsewhere > /dev/null && grouplog tablets release && grouplog status | grep THIS
THIS IS A REHEARSAL...
`)
	b.start(0)
	b.Run(crossing + "$ grouplog status --wait > /dev/null && cross " + b.Addrs()[0] + "\n...epoch_changed...\n")
	b.write("afterwards")
	b.must(b.Kill(0))
	// It has left nothing that a real restore would stumble over.
	b.Run(`$ grouplog tablets release --replace --profile restored/operator.json
grouplog: a rehearsal lacks ...
$ ls backups/chains | grep -c . && grouplog restore backups a.example --dir real --keys-only
1
...Restoring backup ...
`)
}

func TestARestoreThatTheOldClusterHasOutlivedNeedsTheOperatorsWord(t *testing.T) {
	for _, seenBy := range []string{"restore", "release"} {
		t.Run(seenBy, func(t *testing.T) {
			const release = "$ grouplog tablets release --profile restored/operator.json"
			o := backedUpByHand(t, 1)
			if seenBy == "release" {
				o.must(o.Kill(0))
			}
			restoreOnto(t, o.Shell, "monday", "...status 0")
			if seenBy == "release" {
				o.must(o.Start(0), o.WaitReady(o.site.Ctx))
				o.Run(release + "\n" + stillRuns)
			}
			o.must(o.Kill(0))
			const ranOn = "\ngrouplog: the old cluster ran on after this restore...\n"
			o.Run(release + ranOn + release + " --replace" + ranOn + release + " --replace --accept-outdated-access\n")
			o.expectEndByTablet(0)
		})
	}
}

const sayWhich = "\ngrouplog: say what this restore is for: ...\n"

// The old node's address refuses connections at the restore and at the release, as it would behind a firewall.
func TestAnOldClusterThatSeemsDownNeedsTheOperatorsWord(t *testing.T) {
	const release = "$ grouplog tablets release --profile restored/operator.json"
	for _, word := range []string{" --replace", " --rehearsal"} {
		t.Run(word, func(t *testing.T) {
			o := backedUpByHand(t, 1)
			o.must(o.Kill(0))
			restoreOnto(t, o.Shell, "monday", "...status 0")
			o.Run(release + sayWhich + "$ grouplog status --profile restored/operator.json | grep -c HELD\n1\n" + release + word + "\n")
			if word == " --replace" {
				o.expectEndByTablet(0)
				return
			}
			o.start(0)
			o.Run(crossing + "$ grouplog status --wait > /dev/null && cross " + o.Addrs()[0] + "\n...epoch_changed...\n$ grouplog office put north order afterwards '{}' > /dev/null\n")
		})
	}
}

func TestAnOldNodeStopsForARestoreThatHeldNoTablets(t *testing.T) {
	o := backedUpByHand(t, 1)
	o.must(o.Kill(0))
	restoreOnto(t, o.Shell, "monday --hold-tablets=false", "...status 0")
	o.expectEndByTablet(0)
}

const stillRuns = "...grouplog: the old cluster still runs at ...\n"

// expectEndByTablet starts an old node, and brings it a tablet from the restored cluster.
func (o *outage) expectEndByTablet(node int) {
	o.start(node)
	o.must(o.WaitReady(o.site.Ctx))
	o.bringTablet(node)
}

// bringTablet expects that to stop the node.
func (o *outage) bringTablet(node int) {
	o.Run(anaAndHours + `$ GROUPLOG_PROFILE=restored/operator.json sync
$ grouplog device --profile ana.json --store ana.db sync --server ` + o.Addrs()[node] + ` --patience 60s &> /dev/null &
$ while kill -0 $! 2> /dev/null && ! grep -q '` + takenOver + `' ` + o.LogPath(node) + `; do sleep 0.1; done; { kill $!; wait; } 2> /dev/null
`)
	o.awaitText(o.LogPath(node), takenOver, 1)
}

func TestNoTabletIsLetInWhileTheOldClusterRuns(t *testing.T) {
	o := backedUpByHand(t, 1)
	o.Run("$ timeout 60 grouplog restore monday " + newNode(t) + " --dir unheld --hold-tablets=false\n" + stillRuns)
	restoreOnto(t, o.Shell, "monday", "...status 0")
	o.Run(crossing + "$ release() { grouplog tablets release --profile restored/operator.json $1; }; release\n" + stillRuns +
		"$ grouplog status --profile restored/operator.json | grep -c HELD\n1\n$ release --rehearsal && cross " + o.Addrs()[0] + "\n...epoch_changed...\n")
}

func TestAnOldClusterThatRanOutOfReachStopsOnTheOperatorsWord(t *testing.T) {
	o := backedUpByHand(t, 1)
	restoreOnto(t, o.Shell, "monday", "...status 0")
	o.releaseBlindly(`{"intent":"replace"}`)
	o.Run(crossing + "$ cross " + o.Addrs()[0] + " > /dev/null\n")
	o.awaitText(o.LogPath(0), takenOver, 1)
}

func TestAnOldNodeStopsForAnEpochThatIsNotTheTime(t *testing.T) {
	o := backedUpByHand(t, 1)
	o.must(o.Kill(0))
	restoreOnto(t, o.Shell, fmt.Sprint("monday --epoch ", time.Now().Add(24*time.Hour).UnixMilli()), "...status 0")
	o.Run("$ grouplog tablets release --replace --profile restored/operator.json\n")
	o.expectEndByTablet(0)
}

func TestAnOldNodeThatWasLeftRunningStopsWithOneThatReturns(t *testing.T) {
	o := backedUpByHand(t, 3)
	o.must(o.Kill(1), o.Kill(2))
	o.site.Eventually("the survivor is out of touch", func() bool {
		status, err := cluster.ReadStatus(o.site.Ctx, o.Admin().At(o.Addrs()[0]))
		return err == nil && slices.Contains(status.Nodes[0].Faults, "out of touch with a majority of the meta shard")
	})
	restoreOnto(t, o.Shell, "monday", "...status 0")
	o.Run("$ grouplog tablets release --replace --profile restored/operator.json\n")
	o.expectEndByTablet(1)
	o.awaitText(o.LogPath(0), takenOver, 1)
}

func TestOldNodesThatAreOutOfReachNeedTheOperatorsWord(t *testing.T) {
	const release = "$ grouplog tablets release --profile restored/operator.json"
	t.Run("rehearsal", func(t *testing.T) {
		o := backedUpByHand(t, 1)
		o.must(o.Pause(0))
		restoreOnto(t, o.Shell, fmt.Sprint("monday --epoch ", time.Now().Add(24*time.Hour).UnixMilli()), "...status 0")
		o.Run(release + "\ngrouplog: the old cluster is out of reach...\n" + release + " --rehearsal\n")
		o.must(o.Resume(0))
		o.Run(crossing + "$ grouplog status --wait > /dev/null && cross " + o.Addrs()[0] + "\n...epoch_changed...\n")
		o.Run("$ grouplog office put north order afterwards '{}' > /dev/null\n")
	})
	t.Run("stopped only afterwards", func(t *testing.T) {
		o := backedUpByHand(t, 1)
		o.must(o.Pause(0))
		o.Run("$ timeout 60 grouplog restore monday " + newNode(t) + " --dir unheld --hold-tablets=false\n...grouplog: leave out --hold-tablets=false...\n")
		restoreOnto(t, o.Shell, "monday", "...status 0")
		o.must(o.Kill(0))
		o.Run(release + sayWhich + release + " --replace\n")
		o.expectEndByTablet(0)
	})
}

// restoreAndRecover restores onto three nodes, runs a command, and goes on with one of them.
func (o *outage) restoreAndRecover(arguments, between string) {
	o.Run("$ grouplog restore " + arguments + " " + newNode(o.t) + " " + newNode(o.t) + " " + newNode(o.t) + " --dir restored --keys-only\n...Restoring backup ...\n")
	serveIn(o.t, o.Shell, "restored/nodes/n1.json", "new1")
	second, third := serveIn(o.t, o.Shell, "restored/nodes/n2.json", "new2"), serveIn(o.t, o.Shell, "restored/nodes/n3.json", "new3")
	o.Run("$ grouplog restore " + arguments + " --dir restored > /dev/null && export GROUPLOG_PROFILE=restored/operator.json && " + between + " && grouplog status --wait > /dev/null\n")
	o.must(second.Process.Kill(), third.Process.Kill())
	o.Run(`$ for try in $(seq 300); do grouplog recover n1 --old-dir restored --accept-outdated-access &> said && break; sleep 0.2; done; grep Formed said || cat said
Formed cluster ...
`)
}

func TestAnOldNodeStopsThoughItsRestoreHasBeenRecoveredSince(t *testing.T) {
	for _, between := range []string{"grouplog tablets release --replace", "true"} {
		t.Run(between, func(t *testing.T) {
			o := backedUpByHand(t, 1)
			o.must(o.Kill(0))
			o.restoreAndRecover("monday", between)
			o.Run("$ grouplog tablets release --replace --profile recovered/operator.json\n")
			o.expectEndByTablet(0) // the survivor is the first of the restored profile's addresses
		})
	}
}

func TestAReleaseLooksAgainForWithdrawals(t *testing.T) {
	for evidence, arguments := range map[string]string{"place": "backups", "folder": "monday", "node": "monday --audit grouplog-cluster/n1/data"} {
		t.Run(evidence, func(t *testing.T) {
			b := newBranching(t, localcluster.Options{Nodes: 1, Shards: 2})
			b.Run("$ grouplog device revoke early found && grouplog device reinstate found && grouplog backup monday > /dev/null\n" + awaitPoint)
			b.must(b.Kill(0))
			restoreOnto(t, b.Shell, arguments, "...status 0")
			b.must(b.Start(0), b.WaitReady(b.site.Ctx))
			if evidence == "folder" {
				b.Run("$ grouplog device revoke stolen\n")
			} else {
				b.must(b.Admin().Revoke(b.site.Ctx, "stolen"))
			}
			b.Run("$ until grep -q revoked/stolen grouplog-cluster/n1/data/access.json; do sleep 0.1; done\n")
			b.must(b.Kill(0))
			b.Run(`$ cd restored; export GROUPLOG_PROFILE=operator.json; grouplog tablets release --replace 2> said; grep -c 'early\|found' said; cat said
0
grouplog: the old cluster has withdrawn access since ...stolen...
$ grouplog status | grep -c HELD && grouplog tablets release --replace --accept-outdated-access
1
`)
		})
	}
}

func TestARestoreOfAnOutlivedRestoreNeedsItsEpochNamed(t *testing.T) {
	b := newBranching(t, localcluster.Options{Nodes: 1, Shards: 2})
	b.Run(awaitPoint)
	restoreOnto(t, b.Shell, "backups", "...status 0")
	b.must(b.Kill(0))
	b.Run(backUpRestored + `$ again() { grouplog restore backups a.example --old-dir restored --dir again --keys-only "$@"; }; again
...grouplog: epoch ... was never released, ... --from-epoch:
  epoch 1, from ...
$ again --from-epoch 1
...Restoring backup ... epoch 1, ...
`)
}

// backUpRestored waits until the restored cluster has a point.
const backUpRestored = `$ export GROUPLOG_PROFILE=restored/operator.json; for try in $(seq 600); do grouplog backup start &> /dev/null && break; sleep 0.2; done
$ for try in $(seq 600); do grouplog backup verify backups 2>&1 | grep -q 'epoch [0-9][0-9]' && break; sleep 0.2; done
`

func TestARestoreOfAHeldClusterInheritsItsLookForWithdrawals(t *testing.T) {
	for name, c := range map[string][2]string{
		"with its folder": {"--old-dir first", "the old cluster has withdrawn access since ...stolen...--from-epoch 1, ..."},
		"without":         {"", "cannot look for withdrawals ... never released: ..."},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBranching(t, localcluster.Options{Nodes: 1, Shards: 2})
			b.Run(awaitPoint)
			b.must(b.Kill(0))
			first := restoreOnto(t, b.Shell, "backups", "...status 0")
			b.must(b.Start(0), b.WaitReady(b.site.Ctx), b.Admin().Revoke(b.site.Ctx, "stolen"), b.Kill(0))
			b.Run(backUpRestored)
			b.must(first.Process.Kill())
			b.Run("$ mv restored first && mv new first-data\n")
			restoreOnto(t, b.Shell, "backups "+c[0], "...status 0")
			b.Run("$ grouplog tablets release --replace --profile restored/operator.json\ngrouplog: " + c[1] + "\n$ grouplog tablets release --replace --profile restored/operator.json --accept-outdated-access\n")
		})
	}
}

func TestAReleaseThatCannotLookForWithdrawalsSaysSo(t *testing.T) {
	o := backedUpByHand(t, 1)
	o.must(o.Kill(0))
	o.Run("$ cp -r grouplog-cluster/n1/data aside\n")
	restoreOnto(t, o.Shell, "monday --audit aside", "...status 0")
	o.Run(`$ mkdir laptop && cp restored/operator.json laptop && export GROUPLOG_PROFILE=laptop/operator.json; grouplog tablets release --replace
grouplog: cannot look for later withdrawals ...
$ export GROUPLOG_PROFILE=restored/operator.json; mv aside away; grouplog tablets release --replace
grouplog: cannot look again ...aside...--accept-outdated-access
$ mv away aside; mv grouplog-cluster away; grouplog tablets release --replace
grouplog: cannot look again ...grouplog-cluster...--accept-outdated-access
$ grouplog status | grep -c HELD && grouplog tablets release --replace --accept-outdated-access
1
`)
}

func TestAReleaseRefusesWhileTheBackupIsAway(t *testing.T) {
	b := newBranching(t, localcluster.Options{Nodes: 1, Shards: 2})
	b.Run(awaitPoint)
	b.must(b.Kill(0))
	restoreOnto(t, b.Shell, "backups", "...status 0")
	b.Run(`$ export GROUPLOG_PROFILE=restored/operator.json; mv backups away; grouplog tablets release --replace
grouplog: cannot look again ...backups...--accept-outdated-access
$ mkdir backups; grouplog tablets release --replace
grouplog: cannot look again ...backups...--accept-outdated-access
$ rmdir backups; mv away backups; grouplog tablets release --replace
`)
}

func TestAReleaseExcusesAnUnconfirmedWithdrawalThatWasRepeated(t *testing.T) {
	for name, profile := range map[string]string{"old folder": "grouplog-cluster/operator.json --server $new", "new folder": "restored/operator.json"} {
		t.Run(name, func(t *testing.T) {
			b := newBranching(t, localcluster.Options{Nodes: 1, Shards: 2})
			b.must(b.Kill(0))
			restoreOnto(t, b.Shell, "backups", "...status 0")
			keys, err := pki.LoadAuthority(b.path("restored"))
			b.must(err)
			b.Run("$ new=" + keys.Profile().Addresses[0] + `; grouplog device revoke stolen --server $new &> /dev/null || echo unconfirmed
unconfirmed
$ export GROUPLOG_PROFILE=restored/operator.json; grouplog backup start > /dev/null && grouplog device revoke other && grouplog tablets release --replace
grouplog: the old cluster has withdrawn access since ...stolen...
$ grouplog device revoke stolen --profile ` + profile + ` && grouplog tablets release --replace
`)
		})
	}
}

func TestAnUnrelatedClusterCanBeARehearsalOrHoldTablets(t *testing.T) {
	for flag, status := range map[string]string{"--rehearsal": "THIS IS A REHEARSAL", "--hold-tablets": "TABLETS ARE HELD"} {
		t.Run(flag, func(t *testing.T) {
			o := backedUpByHand(t, 1)
			restoreOnto(t, o.Shell, "monday --as-new-cluster "+flag, "...status 0")
			o.Run("$ export GROUPLOG_PROFILE=restored/operator.json; grouplog status | grep -c '" + status + "' && grouplog tablets release\n1\n")
		})
	}
}

func TestARehearsalStaysOneThroughRecoverAndItsOwnBackup(t *testing.T) {
	b := newBranching(t, localcluster.Options{Nodes: 1, Shards: 2})
	b.Run(awaitPoint)
	b.must(b.Kill(0))
	b.restoreAndRecover("backups --rehearsal", "true")
	b.Run(`$ export GROUPLOG_PROFILE=recovered/operator.json; grouplog backup start
grouplog: this is a rehearsal, and ... holds another epoch's backup: ...
$ grouplog tablets release --replace
grouplog: a rehearsal lacks ...
$ grouplog backup start $PWD/elsewhere > /dev/null && grouplog tablets release --rehearsal && grouplog status | grep THIS
THIS IS A REHEARSAL...
$ grouplog restore elsewhere a.example --dir second --keys-only
...grouplog: this is a rehearsal's backup...
$ grouplog restore elsewhere a.example --dir second --keys-only --rehearsal
...Restoring backup ...
$ ls backups/chains | grep -c . && grouplog restore backups a.example --dir real --keys-only
1
...Restoring backup ...
`)
}

func TestARestoreOnThisMachineIsARehearsal(t *testing.T) {
	b := newBranching(t, localcluster.Options{Nodes: 1, Shards: 2})
	b.Run(awaitPoint + `$ grouplog dev --restore backups --dir rehearsal --nodes 1 --port 0 &> dev.log &
$ while kill -0 $! && ! grep -q 'is ready' dev.log; do sleep 0.1; done; grouplog backup stop --profile rehearsal/operator.json > /dev/null; kill $!; wait
$ ls backups/chains | grep -c .
1
`)
}

func TestAnOldNodeThatWasStoppedBetweenTwoRunsOfItsRestoreStaysStopped(t *testing.T) {
	o := backedUpByHand(t, 1)
	o.Run("$ grouplog restore monday " + newNode(t) + " --dir restored --keys-only > /dev/null\n")
	o.must(o.Kill(0))
	serveIn(t, o.Shell, "restored/nodes/n1.json", "new")
	o.Run("$ grouplog restore monday --dir restored > /dev/null && grouplog tablets release --replace --profile restored/operator.json\n")
	o.expectEndByTablet(0)
}

func TestTwoOldNodesOfFourStopIfTheyCanServe(t *testing.T) {
	o := backedUpByHand(t, 4)
	status, err := o.Status(o.site.Ctx)
	o.must(err, o.Kill(0), o.Kill(1), o.Kill(2), o.Kill(3))
	var voters []int
	for i := range o.Size() {
		if slices.Contains(status.Shards[placement.MetaShard].Holders, o.Name(i)) {
			voters = append(voters, i)
		}
	}
	restoreOnto(t, o.Shell, "monday", "...status 0")
	o.Run("$ grouplog tablets release --replace --profile restored/operator.json\n")
	o.start(voters[:2]...)
	o.bringTablet(voters[0])
}
