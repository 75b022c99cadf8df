//go:build long && unix

package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/localbucket"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

// outage is a cluster with the record "before" and a token for the device "clerk", which is about to lose its quorum.
type outage struct {
	*doctest.Shell
	t    *testing.T
	site *devicetest.Site
}

func newOutage(t *testing.T, nodes int) *outage {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: nodes, Shards: 2, Partitionable: true})
	o := &outage{shell, t, devicetest.SiteOf(t, shell.Cluster)}
	o.Run("$ grouplog token issue clerk --read '*/*' --write '*/*' --out clerk.json\n")
	o.put("before")
	o.awaitCopies("before")
	return o
}

func (o *outage) must(steps ...error) {
	o.t.Helper()
	devicetest.Must(o.t, errors.Join(steps...))
}

func (o *outage) path(name string) string { return filepath.Join(o.Dir(), "..", name) }

func (o *outage) put(id string) {
	o.t.Helper()
	o.Run("$ grouplog office put north orders " + id + " '{}' --profile clerk.json\n...\n")
}

// expect reads a record at some nodes, with the token from before the outage.
func (o *outage) expect(id string, nodes ...int) {
	o.t.Helper()
	for _, i := range nodes {
		o.Run(fmt.Sprintf("$ grouplog office get north orders %s --profile clerk.json --server %s\n%[1]s    {}\n", id, o.Addrs()[i]))
	}
}

func (o *outage) awaitCopies(id string) {
	o.t.Helper()
	o.must(o.WaitSettled(o.site.Ctx))
	for i := range o.Size() {
		o.expect(id, i)
	}
}

func (o *outage) awaitText(path, text string, times int) {
	o.t.Helper()
	o.site.Eventually(fmt.Sprintf("%s says %q", path, text), func() bool {
		content, _ := os.ReadFile(path) // it is empty until then
		return strings.Count(string(content), text) >= times
	})
}

// start starts nodes that may find no quorum.
func (o *outage) start(nodes ...int) {
	o.t.Helper()
	for _, i := range nodes {
		o.must(o.Start(i))
	}
	for _, i := range nodes { // one that was restored gives no status while it is alone
		o.site.Eventually("the node is up", func() bool {
			_, err := cluster.ReadStatus(o.site.Ctx, o.Admin().At(o.Addrs()[i]))
			return err == nil
		})
	}
}

// recovery is a command that has read the survivors, and waits at a pipe as it would for minutes with a large copy.
type recovery struct {
	*exec.Cmd
	o    *outage
	pipe *os.File
}

func (o *outage) beginRecovery(names ...string) recovery {
	output, err := os.Create(o.path("output"))
	o.must(err, syscall.Mkfifo(o.path("revoked"), 0o600))
	r := recovery{o: o, Cmd: exec.CommandContext(o.t.Context(), localcluster.Binary(o.t), append([]string{"recover", "--accept-outdated-access", "--revoked", "revoked"}, names...)...)}
	r.Dir, r.Stdout, r.Stderr = o.path(""), output, output
	o.must(r.Start(), output.Close())
	o.site.Eventually("recover reads the pipe", func() bool {
		r.pipe, err = os.OpenFile(o.path("revoked"), os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return err == nil
	})
	return r
}

func (r recovery) goOn() {
	r.o.must(r.pipe.Close(), os.Remove(r.pipe.Name()), os.WriteFile(r.pipe.Name(), nil, 0o600))
}

func (r recovery) expect(succeeds bool, text string) {
	r.o.t.Helper()
	err := r.Wait()
	if output, _ := os.ReadFile(r.o.path("output")); (err == nil) != succeeds || !strings.Contains(string(output), text) {
		r.o.t.Fatalf("recover ends with %v:\n%s", err, output)
	}
}

func (o *outage) awaitOffer(node int) { o.awaitText(o.LogPath(node), "to form a new cluster", 1) }

func TestRecoverKeepsTheSettingsOfASurvivorThatHasRestarted(t *testing.T) {
	o := newOutage(t, 3)
	const settings = "{ grouplog token keys; grouplog retention; grouplog files; }"
	o.Run("$ grouplog retention --age 999h && grouplog files --grace 9999h && " + settings + " > settings\n...\n")
	o.must(o.Kill(0))
	o.Run("$ grouplog device revoke other\n...\n") // which needs the survivor
	o.must(o.Kill(1), o.Stop(2))
	o.start(2)
	o.Run("$ grouplog recover n3 --accept-outdated-access\n...Formed cluster ...\n$ export GROUPLOG_PROFILE=recovered/operator.json; " + settings + " | diff settings -\n")
	o.expect("before", 2)
}

func TestRecoverVouchesForNoSurvivorsDisk(t *testing.T) {
	o := newOutage(t, 3)
	o.must(o.Stop(1), os.CopyFS(o.path("image"), os.DirFS(o.DataDir(1))), o.Start(1))
	o.put("between")
	o.awaitCopies("between")
	o.must(o.Stop(2))
	o.put("after")
	o.must(o.Kill(0), o.Wipe(1), os.CopyFS(o.DataDir(1), os.DirFS(o.path("image"))))
	o.start(1, 2)
	o.Run("$ grouplog recover n2 n3 --accept-outdated-access\n...MAY LACK THE LAST WRITES...Formed cluster ...\n$ grep -c north recovered/may-be-missing.txt\n1\n")
	o.expect("between", 1, 2)
}

func TestARestartCallsRecoverOff(t *testing.T) {
	o := newOutage(t, 3)
	o.must(o.Kill(0), o.Kill(1))
	r := o.beginRecovery("n3")
	o.must(o.Stop(2), o.Start(0), o.Start(1), o.Start(2), o.WaitSettled(o.site.Ctx))
	o.put("after")
	o.expect("after", 2)
	r.goOn()
	r.expect(false, "has taken writes since it was read")
	o.awaitCopies("after")
}

func TestRecoverGoesOnWithoutASurvivorThatDiesMeanwhile(t *testing.T) {
	o := newOutage(t, 5)
	o.must(o.Kill(0), o.Kill(1), o.Kill(2))
	r := o.beginRecovery("n4", "n5")
	o.must(o.Kill(4))
	r.goOn()
	o.awaitText(o.path("output"), "Waiting for n5", 1)
	o.must(r.Process.Kill())
	r.expect(false, "")
	o.Run("$ grouplog recover n4 --accept-outdated-access\n...Formed cluster ...\n")
	o.expect("before", 3)
}

func TestRecoverWaitsForASurvivorThatRestartsMeanwhile(t *testing.T) {
	o := newOutage(t, 5)
	o.must(o.Kill(0), o.Kill(1), o.Kill(2))
	r := o.beginRecovery("n4", "n5")
	o.must(o.Pause(4))
	r.goOn()
	o.awaitOffer(3)
	o.must(r.Process.Signal(syscall.SIGSTOP), o.Kill(4)) // so that n5 has time to dial n4
	o.start(4)
	time.Sleep(2 * time.Second)
	o.must(r.Process.Signal(syscall.SIGCONT))
	r.expect(true, "Formed cluster")
	o.expect("before", 3, 4)
}

// holdBeforeCommit has the command wait for its folder's lock, with n4 and n5 prepared.
func (o *outage) holdBeforeCommit() (recovery, *flock.Flock) {
	o.must(o.Kill(0), o.Kill(1), o.Kill(2))
	r := o.beginRecovery("n4", "n5")
	return r, r.holdBeforeCommit()
}

// holdBeforeCommit needs n4 and n5 to be the last survivors, and stops n5.
func (r recovery) holdBeforeCommit() *flock.Flock {
	o, lock := r.o, flock.New(r.o.path("recovered/.lock"))
	o.must(o.Pause(4))
	r.goOn()
	o.awaitOffer(3)
	before, err := os.ReadFile(o.LogPath(4))
	o.must(err, lock.Lock(), o.Resume(4))
	o.awaitText(o.LogPath(4), cluster.PreparePath, strings.Count(string(before), cluster.PreparePath)+2) // it takes two rounds
	o.must(o.Stop(4))
	return lock
}

func TestASurvivorThatIsDownAtTheCommitJoinsTheNewCluster(t *testing.T) {
	o := newOutage(t, 5)
	r, lock := o.holdBeforeCommit()
	o.must(lock.Unlock())
	o.awaitText(o.LogPath(3), "founding the cluster", 2)
	o.must(r.Process.Kill(), o.Start(4))
	r.expect(false, "")
	o.expect("before", 3, 4)
	o.Run("$ grouplog recover n4 n5 --accept-outdated-access && ls -d grouplog-cluster/n?/data/next recovered/point* 2> /dev/null\nWhen there is time, ...identity file.\nTablets are held off...operator.json\n")
}

func TestRecoverStartsAfreshIfItsCommitHasReachedNoFounder(t *testing.T) {
	o := newOutage(t, 5)
	r, lock := o.holdBeforeCommit()
	o.must(o.Kill(3))
	o.start(3, 4)
	o.must(lock.Unlock())
	r.expect(false, "Run the command again")
	o.Run("$ grouplog recover n4 n5 --accept-outdated-access\n...Formed cluster ...\n")
	o.expect("before", 3, 4)
}

func TestSurvivorsThatAreRestartedJustBeforeTheCommitStayInTheOldCluster(t *testing.T) {
	o := newOutage(t, 5)
	r, lock := o.holdBeforeCommit()
	o.must(r.Process.Kill())
	r.expect(false, "")
	o.must(lock.Unlock(), o.Kill(3), o.Start(0), o.Start(3), o.Start(4), o.WaitReady(o.site.Ctx))
	o.put("after")
	o.expect("after", 3, 4)
	o.Run("$ timeout 60 bash -c 'while ls -d grouplog-cluster/n?/data/next &> /dev/null; do sleep 0.1; done'; echo $?\n0\n")
}

func TestRecoverTakesFromTheContinuousBackupWhatTheSurvivorsHaveMissed(t *testing.T) {
	o := newOutage(t, 3)
	o.Run("$ grouplog backup start $PWD/backups --every 1s && mkdir second && cp grouplog-cluster/operator.json second && grouplog files --server " + o.Addrs()[2] + "\n...\n")
	o.must(o.Stop(2))
	o.put("after")
	o.Run(`$ echo a photo > photo.jpg && grouplog office attach north orders after photo photo.jpg > /dev/null && grouplog device revoke clerk --profile second/operator.json
$ points() { ls backups/chains/*/points | wc -l; }; before=$(points); for try in $(seq 600); do (( $(points) > before + 2 )) && break; sleep 0.1; done
`)
	o.must(o.Kill(0), o.Kill(1))
	o.start(2)
	o.Run(`$ mv backups elsewhere && grouplog recover n3
...could accept what the old one had stopped accepting...
$ grouplog recover n3 --backup elsewhere
...Formed cluster ...Attachments restored: 1...
$ grouplog office get north orders before --profile clerk.json
...revoked...
$ grouplog office fetch north orders after photo --out copy.jpg --profile recovered/operator.json > /dev/null && cat copy.jpg
a photo
`)
}

func TestRecoverTakesItsOwnEpochsRecordsAfterARehearsal(t *testing.T) {
	o := newOutage(t, 3)
	o.Run("$ grouplog backup start $PWD/backups --every 1s > /dev/null\n")
	o.must(o.Stop(2))
	o.put("after")
	o.Run(awaitPoint)
	o.must(o.Kill(0), o.Kill(1))
	o.Run("$ grouplog restore backups " + localcluster.FreeAddress(t) + "/" + localcluster.FreeAddress(t) + " --keys-only --dir trial > /dev/null\n")
	serveIn(t, o.Shell, "trial/nodes/n1.json", "new")
	o.Run("$ grouplog restore backups --dir trial > /dev/null && grouplog backup start --profile trial/operator.json > /dev/null\n")
	o.start(2)
	o.Run(`$ grouplog recover n3
...has been restored since...
$ grouplog recover n3 --accept-outdated-access
...Formed cluster ...
`)
	o.expect("after", 2)
}

// expectRevoked asks a node with the token from before the outage.
func (o *outage) expectRevoked(node int) {
	o.t.Helper()
	o.Run("$ grouplog office get north orders before --profile clerk.json --server " + o.Addrs()[node] + "\n...revoked...\n")
}

const revokeFromSecondFolder = "$ mkdir second && cp grouplog-cluster/operator.json second && grouplog device revoke clerk --profile second/operator.json\n"

func TestRecoverReadsAContinuousBackupThatTheSurvivorsHaveNotHeardOf(t *testing.T) {
	for _, how := range []string{"started", "moved"} {
		t.Run(how, func(t *testing.T) {
			o := newOutage(t, 3)
			if how == "moved" {
				o.Run("$ grouplog backup start $PWD/former --every 1s\n...\n")
				o.awaitCopies("before")
			}
			o.must(o.Stop(2))
			o.Run("$ grouplog backup start $PWD/latest --every 1s\n...\n" + revokeFromSecondFolder)
			o.must(o.Kill(0), o.Kill(1))
			o.start(2)
			o.Run("$ grouplog recover n3\n...Formed cluster ...\n")
			o.expectRevoked(2)
			o.Run("$ grouplog backup start --profile recovered/operator.json > /dev/null 2>&1 && ls latest/chains | grep -c .\n2\n")
		})
	}
}

func TestASecondRunOfRecoverKeepsTheFirstOnesFolders(t *testing.T) {
	o := newOutage(t, 3)
	o.must(o.Stop(2))
	o.Run(revokeFromSecondFolder)
	o.must(o.Kill(0), o.Kill(1))
	o.start(2)
	r := o.beginRecovery("n3", "--old-dir", "grouplog-cluster", "--old-dir", "second")
	o.must(o.Kill(2))
	r.goOn()
	o.awaitText(o.path("output"), "Waiting for n3", 1)
	o.must(r.Process.Kill())
	r.expect(false, "")
	o.start(2)
	o.Run("$ grouplog recover n3 --accept-outdated-access\n...Formed cluster ...\n")
	o.expectRevoked(2)
}

func TestARestoreKnowsOfARecoveryWhoseCommandDiedAtTheCommit(t *testing.T) {
	o := newOutage(t, 5)
	o.Run("$ grouplog backup monday\n...\n")
	r, lock := o.holdBeforeCommit()
	o.must(r.Process.Kill())
	r.expect(false, "")
	o.must(lock.Unlock(), o.Admin().At(o.Addrs()[3]).Call(o.site.Ctx, "POST", cluster.CommitPath, nil, nil))
	o.awaitText(o.LogPath(3), "founding the cluster", 2)
	o.must(o.Start(4))
	o.expect("before", 3, 4)
	o.Run(`$ grouplog device revoke clerk --profile recovered/operator.json
$ grouplog restore monday 127.0.0.1 --dir restored --keys-only
...has since been restored into recovered...
`)
}

// newLopsidedOutage has two sites of two nodes. names sets $current to a region that n3 has, and $behind to one that n4 has in its place.
func newLopsidedOutage(t *testing.T) (_ *outage, names string) {
	return lopsidedOutageOf(t, new(string))
}

// lopsidedOutageOf reads the binary at each start of a node.
func lopsidedOutageOf(t *testing.T, binary *string) (_ *outage, names string) {
	t.Parallel()
	const shards = 8
	shell := doctest.New(t, localcluster.Options{Nodes: 4, Shards: shards, Node: func(i int) localcluster.NodeOptions {
		return localcluster.NodeOptions{Binary: *binary, Zone: fmt.Sprint([]string{"lost/", "left/"}[i/2], i)}
	}})
	o := &outage{shell, t, devicetest.SiteOf(t, shell.Cluster)}
	o.must(o.WaitSettled(o.site.Ctx))
	status, err := o.site.Status(o.site.Ctx)
	o.must(err)
	regions := map[bool]string{} // by whether n3 has them
	for i := range 100 {
		region := fmt.Sprint("r", i)
		regions[slices.Contains(status.Shards[placement.ShardOf(region, shards)].Holders, "n3")] = region
	}
	return o, fmt.Sprintf("$ current=%s behind=%s; office() { grouplog office \"$@\" > /dev/null; }\n", regions[true], regions[false])
}

// One node of the surviving site has been down, and has that site's only copy of some shards.
func TestRecoverMendsTheMovesThatASurvivorHasMissed(t *testing.T) {
	o, names := newLopsidedOutage(t)
	o.Run("$ grouplog token issue clerk --read '*/*' --write '*/*' --out clerk.json\n")
	names += `$ ana() { grouplog device --profile clerk.json --store ana.db "$@" > /dev/null; }` + "\n"
	o.Run(names + `$ office put $current orders leaves '{"a":1}' && office put $behind orders comes '{"hours":1}' && office list $behind orders --server ` + o.Addrs()[3] + "\n")
	o.must(o.Stop(3))
	o.Run(names + `$ ana sync $behind/orders $current/orders && ana add $behind orders comes hours=10 && ana sync
$ office move $current orders leaves $behind && office move $behind orders comes $current && office list $current orders --server ` + o.Addrs()[2] + "\n")
	o.must(o.Kill(0), o.Kill(1))
	o.start(3)
	o.Run(names + `$ grouplog recover n3 n4 --accept-outdated-access
..."comes"...may have writes...Formed cluster ...
$ ana sync --server ` + o.Addrs()[2] + ` 2> /dev/null; export GROUPLOG_PROFILE=recovered/operator.json
$ grouplog office get $current orders comes && grouplog office get $behind orders leaves
comes    {"hours":11}
leaves    {"a":1}
$ grouplog office list $current orders | grep -c leaves; grouplog office list $behind orders | grep -c comes
0
0
$ office move $behind orders leaves $current && office move $current orders comes $behind && office move $behind orders comes $current && echo moved
moved
`)
}

func TestRecoverNamesWhatASurvivorThatWasBehindHasLost(t *testing.T) {
	o, names := newLopsidedOutage(t)
	o.Run(names + `$ office put $behind orders reused '{}' && office delete $behind orders reused
$ office put $current orders twice '{}' && office move $current orders twice $behind && office delete $behind orders twice
$ for id in plain reused twice deleted; do office put $current orders $id '{}'; done
$ office move $current orders deleted $behind && office delete $behind orders deleted && office list $behind orders --server ` + o.Addrs()[3] + "\n")
	o.must(o.Stop(3))
	o.Run(names + `$ for id in plain reused twice; do office move $current orders $id $behind && office delete $behind orders $id; done
$ for i in $(seq 24); do echo $i > $i.jpg && office put $current photos $i '{}' && office attach $current photos $i photo $i.jpg; done
$ sleep 1; grouplog trim 0s > /dev/null && office list $current orders --server ` + o.Addrs()[2] + "\n")
	o.must(o.Kill(0), o.Kill(1))
	o.start(3)
	o.Run(names + `$ grouplog recover n3 n4 --accept-outdated-access
...has missed the moves of 3 records...
$ grouplog recover n3 n4 --accept-outdated-access --accept-lost-records
...Formed cluster ...
$ grep 'in neither' recovered/may-be-missing.txt | cut -d '"' -f 2
plain
reused
twice
$ for i in $(seq 24); do office fetch $current photos $i photo --out copy$i.jpg --profile recovered/operator.json 2> /dev/null || echo $i; done > gone
$ grep 'names the attachment' recovered/may-be-missing.txt | cut -d '"' -f 2 | sort -n | diff gone - && test -s gone && echo named
named
`)
}

// The lost nodes run on, cut off from all but the bucket. They come to want neither the older file nor the newer.
func TestALostSiteCannotDeleteTheNewClustersAttachments(t *testing.T) {
	o := newOutage(t, 3)
	bucket, _ := localbucket.Start(t)
	o.Env = []string{"AWS_ACCESS_KEY_ID=" + bucket.AccessKey, "AWS_SECRET_ACCESS_KEY=" + bucket.SecretKey}
	attach := func(id string) {
		o.put(id)
		o.Run(fmt.Sprintf("$ echo %s > photo.jpg && grouplog office attach north orders %[1]s photo photo.jpg --profile clerk.json > /dev/null\n", id))
	}
	o.Run(fmt.Sprintf("$ grouplog files --bucket %s --endpoint %s --grace 4s --server %s\n...\n", bucket.Name, bucket.Endpoint, o.Addrs()[2]))
	attach("older")
	o.put("later")
	o.awaitCopies("later")
	o.must(o.Partition([]int{0, 1}, []int{2}), o.Kill(0), o.Kill(1))
	o.Run("$ grouplog recover n3 --accept-outdated-access\n...Formed cluster ...\n")
	attach("newer")
	o.must(o.Start(0), o.Start(1), o.WaitReady(o.site.Ctx))
	o.Run(`$ grouplog office delete north orders older --server ` + o.Addrs()[0] + ` > /dev/null && sleep 15
$ for id in older newer; do grouplog office fetch north orders $id photo --out $id.jpg --profile recovered/operator.json > /dev/null && cat $id.jpg; done
older
newer
`)
}

func TestSurvivorsCanRecoverAgainAndStopBothEarlierClusters(t *testing.T) {
	o := newOutage(t, 7)
	o.Run("$ grouplog tune --copies 7\n...\n")
	o.awaitCopies("before")
	o.must(o.Kill(3), o.Kill(4), o.Kill(5), o.Kill(6))
	o.Run("$ grouplog recover n1 n2 n3 --accept-outdated-access\n...Formed cluster ...\n")
	o.put("after")
	o.expect("after", 0)
	o.must(o.Kill(1), o.Kill(2))
	o.Run(`$ grouplog recover n1 --accept-outdated-access --dir again
...name that one first with --old-dir
$ grouplog recover n1 --accept-outdated-access --dir again --old-dir recovered
...Formed cluster ...
`)
	o.must(o.Start(1), o.Start(6))
	awaitEnded(o.site, 1, 1, 6)
	o.expect("after", 0)
}

func TestRecoverRefusesUnlessSomethingTellsOfMissedRevocations(t *testing.T) {
	o := newOutage(t, 3)
	o.must(o.Stop(2))
	o.Run(revokeFromSecondFolder)
	o.must(o.Stop(0), o.Stop(1))
	o.start(2)
	o.Run(`$ grouplog recover n3
...missed a revocation...--accept-outdated-access...
$ grouplog recover n3 --audit grouplog-cluster/n3/data
...missed a revocation...--accept-outdated-access...
$ grouplog recover n3 --audit grouplog-cluster/n3/data --audit grouplog-cluster/n1/data
...Formed cluster ...
`)
	o.expectRevoked(2)
}

func TestRecoverEndsWithoutAFounderThatIsLostAtTheCommit(t *testing.T) {
	o := newOutage(t, 7)
	o.Run("$ grouplog tune --copies 7\n...\n")
	o.awaitCopies("before")
	o.must(o.Kill(0), o.Kill(1), o.Kill(5), o.Kill(6))
	r := o.beginRecovery("n3", "n4", "n5")
	o.must(r.holdBeforeCommit().Unlock())
	r.expect(true, "Going on without n5")
	o.put("after")
	o.start(4)
	o.expect("before", 2, 3, 4)
	o.expect("after", 4)
}

func TestRecoverRefusesALoneTieBreakerBeforeItReadsIt(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 3, Shards: 2, Node: func(i int) localcluster.NodeOptions {
		return localcluster.NodeOptions{Zone: fmt.Sprint("site", i, "/a"), TieBreaker: i == 2}
	}})
	devicetest.Must(t, errors.Join(shell.Kill(0), shell.Kill(1)))
	shell.Run("$ grouplog recover n3 --accept-outdated-access\ngrouplog: a cluster needs a storage node...\n")
}
