//go:build long

package node_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/server/office"
)

// mixed is a cluster whose nodes may each run another release.
type mixed struct {
	*localcluster.Cluster
	shell
	binaries [3]atomic.Pointer[string]
}

const thisRelease = ""

func startOn(t *testing.T, binary string, nodes int) *mixed {
	m := new(mixed)
	m.Cluster = localcluster.ForTest(t, localcluster.Options{Nodes: nodes, Shards: 4, Node: func(i int) localcluster.NodeOptions {
		return localcluster.NodeOptions{Binary: *cmp.Or(m.binaries[i].Load(), &binary)}
	}})
	m.shell = shell{t, m.Dir()}
	return m
}

// restart stops these nodes, and then starts them on a binary.
func (m *mixed) restart(binary string, nodes ...int) {
	for _, i := range nodes {
		must(m.t, m.Stop(i))
	}
	for _, i := range nodes {
		m.binaries[i].Store(&binary)
		must(m.t, m.Start(i))
	}
}

func (m *mixed) roll(binary string, nodes ...int) {
	for _, i := range nodes {
		m.restart(binary, i)
		must(m.t, m.WaitSettled(within(m.t)))
	}
}

// work leaves a moved record, and a deleted one that has moved.
func (m *mixed) work(name string) {
	for _, id := range []string{name, name + "-deleted"} {
		m.ok("office", "put", "north", "order", id, `{"status":"open"}`)
		m.ok("office", "move", "north", "order", id, "south")
	}
	m.ok("office", "delete", "south", "order", name+"-deleted")
}

// reuse creates and deletes one id in several regions, and checks that revisions give all its changes so far in their order.
func (m *mixed) reuse() {
	regions := []string{"north", "south", "east", "west"}
	for _, region := range regions {
		m.ok("office", "put", region, "reused", "1", "{}")
		m.ok("office", "delete", region, "reused", "1")
	}
	var changes []office.FeedChange
	for line := range strings.Lines(m.ok("office", "feed", "--type", "reused", "--json")) {
		if c := new(office.FeedChange); json.Unmarshal([]byte(line), c) == nil && c.ID != "" {
			changes = append(changes, *c)
		}
	}
	slices.SortFunc(changes, func(a, b office.FeedChange) int { return cmp.Compare(a.Revision, b.Revision) })
	for i := range max(len(changes), 2*len(regions)) {
		if i >= len(changes) || changes[i].Region != regions[i/2%len(regions)] || (changes[i].Op == "put") != (i%2 == 0) {
			m.t.Fatalf("by revision, change %d is out of order: %+v", i, changes)
		}
	}
}

func (m *mixed) hasUpgradedWith(names ...string) {
	eventually(m.t, func() string {
		if !status(m.t, m.Cluster).Upgraded {
			return "the upgrade is not complete"
		}
		return ""
	})
	for _, name := range names {
		m.ok("office", "get", "south", "order", name)
		m.refuses("has moved", "office", "get", "north", "order", name)
		m.ok("office", "put", "north", "order", name+"-deleted", "{}")
	}
}

func TestUpgradeCompletesWithTheLastNodeAndThenRefusesTheReleasedBinary(t *testing.T) {
	t.Parallel()
	released := localcluster.ReleasedBinary(t, "0.6.0")
	m := startOn(t, released, 3)
	for i := range 3 {
		if s := status(t, m.Cluster); i > 0 && s.Upgraded && s.SeenFrom == "n1" {
			t.Fatalf("the upgrade is complete after %d nodes", i)
		}
		for _, address := range m.Addrs() {
			if text := m.ok("status", "--server", address); i == 2 && !strings.Contains(text, "waiting for n3 to run this release") {
				t.Fatalf("with one released node left:\n%s", text)
			}
		}
		m.work(fmt.Sprint(i))
		m.reuse()
		m.roll(thisRelease, i)
	}
	m.reuse()
	m.hasUpgradedWith("0", "1", "2")
	m.reuse()

	m.restart(released, 2)
	awaitLog(t, m.Cluster, 2, "has format 7, and this release reads format 6")
	must(t, m.Wipe(2))
	must(t, os.RemoveAll(m.MarkDir(2)))
	must(t, m.Start(2))
	awaitLog(t, m.Cluster, 2, "runs an earlier release of grouplog, and the cluster has been upgraded")
	if s := status(t, m.Cluster); s.Nodes[2].Up || !s.Upgraded {
		t.Errorf("the released binary was let in: %+v", s.Nodes[2])
	}
	m.roll(thisRelease, 2)
}

func TestAnOlderClusterUpgradesThroughTheLastRelease(t *testing.T) {
	t.Parallel()
	m := startOn(t, localcluster.ReleasedBinary(t, "0.3.0"), 3)
	m.work("first")
	m.roll(localcluster.ReleasedBinary(t, "0.4.0"), 0, 1, 2)
	m.hasUpgradedWith()
	m.work("second")
	m.roll(localcluster.ReleasedBinary(t, "0.5.0"), 0, 1, 2)
	m.hasUpgradedWith()
	m.work("third")
	m.roll(localcluster.ReleasedBinary(t, "0.6.0"), 0, 1, 2)
	m.hasUpgradedWith()
	m.work("fourth")
	m.roll(thisRelease, 0, 1, 2)
	m.hasUpgradedWith("first", "second", "third", "fourth")
}

func TestAnOlderClusterUpgradesWithAllNodesStopped(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"0.2.0", "0.3.0", "0.4.0", "0.5.0"} { // the test of the first release's tablet has that release
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			m := startOn(t, localcluster.ReleasedBinary(t, release), 3)
			m.work("first")
			m.restart(thisRelease, 0, 1, 2)
			must(t, m.WaitSettled(within(t)))
			m.hasUpgradedWith("first")
		})
	}
}

func TestNodesBeforeTheLastReleaseAreRefusedFromTheStart(t *testing.T) {
	t.Parallel()
	m := startOn(t, localcluster.ReleasedBinary(t, "0.5.0"), 3)
	m.work("first")
	m.restart(thisRelease, 0)
	eventually(t, func() string {
		if text := m.ok("status", "--server", m.Addrs()[2]); !strings.Contains(text, "n3 runs a release before 0.6.0") {
			return text
		}
		return ""
	})
	m.restart(thisRelease, 1)
	awaitLog(t, m.Cluster, 0, "node 3 runs a release before 0.6.0")
	must(t, m.Stop(2)) // so that no command waits at it
	m.work("second")
	m.binaries[2].Store(new(thisRelease))
	must(t, m.Start(2))
	must(t, m.WaitSettled(within(t)))
	m.hasUpgradedWith("first", "second")
}

// Otherwise a leader of the last release would pass this release's entries on to a node that misreads them.
func TestTheLastReleaseIsRefusedInAClusterThatNeverReachedIt(t *testing.T) {
	t.Parallel()
	m := startOn(t, localcluster.ReleasedBinary(t, "0.5.0"), 3)
	m.work("first")
	m.roll(localcluster.ReleasedBinary(t, "0.6.0"), 0, 1)
	m.restart(thisRelease, 0)
	awaitLog(t, m.Cluster, 0, "node 2 runs release 0.6.0, but the upgrade to that was never completed")
	m.restart(thisRelease, 1, 2)
	must(t, m.WaitSettled(within(t)))
	m.hasUpgradedWith("first")
}

// The tablet's move is refused, since the target has another record with the id. Its delete must not reach that one.
func TestATabletOfTheFirstReleaseKeepsItsQueueUntilItsAppIsUpgraded(t *testing.T) {
	t.Parallel()
	released := localcluster.ReleasedBinary(t, "0.1.0")
	m := startOn(t, released, 1)
	sh, dir := m.shell, t.TempDir()
	sh.ok("token", "issue", "ana", "--read", "*/*", "--write", "*/*", "--out", dir+"/ana.json")
	try := func(binary string, args ...string) (string, error) {
		args = append([]string{"device", "--profile", dir + "/ana.json", "--store", dir + "/ana.db"}, args...)
		output, err := exec.CommandContext(within(t), binary, args...).CombinedOutput()
		return string(output), err
	}
	tablet := func(binary string, args ...string) string {
		t.Helper()
		output, err := try(binary, args...)
		if err != nil {
			t.Fatalf("%v: %v\n%s", args, err, output)
		}
		return output
	}
	for _, id := range []string{"edited", "moved", "namesake", "toured"} {
		tablet(released, "put", "north", "order", id, "status=open")
	}
	tablet(released, "sync", "north/order", "south/order", "east/order")
	tablet(released, "patch", "north", "order", "edited", "status=done")
	tablet(released, "move", "north", "order", "moved", "south", "depot")
	tablet(released, "move", "north", "order", "namesake", "south", "depot")
	tablet(released, "delete", "south", "order", "namesake")
	tablet(released, "move", "north", "order", "toured", "south", "depot")
	tablet(released, "move", "south", "order", "toured", "east", "depot")
	tablet(released, "delete", "east", "order", "toured")

	m.roll(thisRelease, 0)
	sh.ok("office", "put", "south", "order", "namesake", `{"status":"open"}`, "--place", "depot") // just like the one that the tablet has deleted
	if output, err := try(released, "sync"); err == nil || !strings.Contains(output, "upgrade the app") {
		t.Errorf("the old tablet's sync gives %v: %s", err, output)
	}
	tablet(localcluster.Binary(t), "sync")
	for name, want := range map[string]string{"north order edited": "done", "north order namesake": "open", "south order namesake": "open", "south order moved": "open"} {
		if got := sh.ok(append([]string{"office", "get"}, strings.Fields(name)...)...); !strings.Contains(got, want) {
			t.Errorf("%s is %s", name, got)
		}
	}
	sh.refuses("has moved", "office", "get", "north", "order", "moved")
	for _, region := range []string{"north", "south", "east"} {
		sh.refuses("no record", "office", "get", region, "order", "toured")
	}
	if problems := tablet(localcluster.Binary(t), "problems"); strings.Count(problems, "\n") != 2 || !strings.Contains(problems, "id_taken") {
		t.Errorf("the problems are %s", problems)
	}
}

func TestABackupIsNotRestoredOntoAnEarlierRelease(t *testing.T) {
	t.Parallel()
	released := localcluster.ReleasedBinary(t, "0.6.0")
	c := localcluster.ForTest(t, localcluster.Options{Nodes: 1})
	authority, err := pki.LoadAuthority(c.Dir())
	must(t, err)
	dir := filepath.Join(t.TempDir(), "backup")
	b, err := backup.Take(within(t), c.Admin(), dir, backup.Options{Authority: authority})
	must(t, err)
	if output, err := exec.CommandContext(within(t), released, "backup", "verify", dir).CombinedOutput(); err == nil || !strings.Contains(string(output), "has format 5") {
		t.Errorf("the earlier command gives %v: %s", err, output)
	}
	restored, err := localcluster.Start(within(t), localcluster.Options{Nodes: 1, Backup: b, Binary: released, Dir: t.TempDir(), Memory: "256MiB"})
	if err == nil {
		must(t, restored.Close())
	}
	if err == nil || !strings.Contains(err.Error(), "too old for this backup") {
		t.Errorf("a restore onto its node gives %v", err)
	}
}
