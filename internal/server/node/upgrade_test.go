//go:build long

package node_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

func TestUpgradeCompletesWithTheLastNodeAndThenRefusesTheReleasedBinary(t *testing.T) {
	t.Parallel()
	released := localcluster.ReleasedBinary(t, "0.1.0")
	var upgraded [3]atomic.Bool
	c := localcluster.ForTest(t, localcluster.Options{Node: func(i int) localcluster.NodeOptions {
		if upgraded[i].Load() {
			return localcluster.NodeOptions{}
		}
		return localcluster.NodeOptions{Binary: released}
	}})
	sh := shell{t, c.Dir()}
	restart := func(i int, upgrade bool) {
		must(t, c.Stop(i))
		upgraded[i].Store(upgrade)
		must(t, c.Start(i))
	}
	for i := range 2 {
		restart(i, true)
		must(t, c.WaitSettled(within(t)))
	}
	if text := sh.ok("status"); status(t, c).Upgraded || !strings.Contains(text, "waiting for n3 to run this release") {
		t.Fatalf("with one released node left:\n%s", text)
	}
	sh.refuses("every node to run the new release", "token", "issue", "tablet", "--user", "ana", "--server", c.Addrs()[0])

	restart(2, true)
	must(t, c.WaitSettled(within(t)))
	if !status(t, c).Upgraded {
		t.Fatal("every node is upgraded and settled, and the cluster is not")
	}
	sh.ok("token", "issue", "tablet", "--user", "ana")

	restart(2, false)
	awaitLog(t, c, 2, "has format 4, and this release reads format 1")
	must(t, c.Wipe(2))
	must(t, os.RemoveAll(c.MarkDir(2)))
	must(t, c.Start(2))
	awaitLog(t, c, 2, "runs an earlier release of grouplog, and the cluster has been upgraded")
	if s := status(t, c); s.Nodes[2].Up || !s.Upgraded {
		t.Errorf("the released binary was let in: %+v", s.Nodes[2])
	}
	restart(2, true)
	must(t, c.WaitSettled(within(t)))
}

func TestAnUpgradeFromTheSecondReleaseEndsByRefusingIt(t *testing.T) {
	t.Parallel()
	released := localcluster.ReleasedBinary(t, "0.2.0")
	var upgraded [3]atomic.Bool
	c := localcluster.ForTest(t, localcluster.Options{Shards: 4, Node: func(i int) localcluster.NodeOptions {
		if upgraded[i].Load() {
			return localcluster.NodeOptions{}
		}
		return localcluster.NodeOptions{Binary: released}
	}})
	sh := shell{t, c.Dir()}
	restart := func(i int, upgrade bool) {
		must(t, c.Stop(i))
		upgraded[i].Store(upgrade)
		must(t, c.Start(i))
	}
	for i := range 3 {
		if i > 0 && status(t, c).Upgraded {
			t.Fatalf("the upgrade is complete after %d nodes", i)
		}
		id := fmt.Sprint(i)
		sh.ok("office", "put", "north", "order", id, "{}")
		sh.ok("office", "move", "north", "order", id, "south")
		sh.ok("office", "delete", "south", "order", id)
		restart(i, true)
		must(t, c.WaitSettled(within(t)))
	}
	eventually(t, func() string {
		if !status(t, c).Upgraded {
			return "the upgrade is not complete"
		}
		out, err := sh.command("office", "put", "north", "order", "0", "{}").CombinedOutput()
		if err != nil {
			return string(out)
		}
		return ""
	})
	restart(2, false)
	awaitLog(t, c, 2, "has format 4, and this release reads format 2")
	must(t, c.Wipe(2))
	must(t, os.RemoveAll(c.MarkDir(2)))
	must(t, c.Start(2))
	awaitLog(t, c, 2, "runs an earlier release of grouplog, and the cluster has been upgraded")
	restart(2, true)
	must(t, c.WaitSettled(within(t)))
}

// The tablet's move is refused, since the target has another record with the id. Its delete must not reach that one.
func TestATabletOfTheFirstReleaseKeepsItsQueueUntilItsAppIsUpgraded(t *testing.T) {
	t.Parallel()
	released := localcluster.ReleasedBinary(t, "0.1.0")
	var upgraded atomic.Bool
	c := localcluster.ForTest(t, localcluster.Options{Nodes: 1, Node: func(int) localcluster.NodeOptions {
		if upgraded.Load() {
			return localcluster.NodeOptions{}
		}
		return localcluster.NodeOptions{Binary: released}
	}})
	sh, dir := shell{t, c.Dir()}, t.TempDir()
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
	for _, id := range []string{"edited", "moved", "namesake"} {
		tablet(released, "put", "north", "order", id, "status=open")
	}
	tablet(released, "sync", "north/order", "south/order")
	tablet(released, "patch", "north", "order", "edited", "status=done")
	tablet(released, "move", "north", "order", "moved", "south", "depot")
	tablet(released, "move", "north", "order", "namesake", "south", "depot")
	tablet(released, "delete", "south", "order", "namesake")

	must(t, c.Stop(0))
	upgraded.Store(true)
	must(t, c.Start(0))
	must(t, c.WaitSettled(within(t)))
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
	if problems := tablet(localcluster.Binary(t), "problems"); strings.Count(problems, "\n") != 2 || !strings.Contains(problems, "id_taken") {
		t.Errorf("the problems are %s", problems)
	}
}
