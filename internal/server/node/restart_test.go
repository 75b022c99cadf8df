package node_test

import (
	"os"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
)

func TestARollingRestartFailsNoUpload(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := localcluster.ForTest(t, localcluster.Options{Nodes: 3, Shards: 8})
	load := startLoad(t, fullAccess(t, c, "d"))
	for i := range c.Size() {
		must(t, c.WaitSettled(within(t)))
		must(t, c.Stop(i))
		for _, shard := range status(t, c).Shards {
			if shard.Leader == "" {
				t.Errorf("%s stopped without handing over shard %d", c.Name(i), shard.Shard)
			}
		}
		load.progresses()
		must(t, c.Start(i))
	}
	load.progresses()
}

func TestNothingIsLostWhenEveryDiskIsReplacedInTurn(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := localcluster.ForTest(t, localcluster.Options{})
	sh, load := shell{t, c.Dir()}, startLoad(t, fullAccess(t, c, "d"))
	must(t, c.Admin().Revoke(within(t), "stolen"))
	for i := range c.Size() {
		must(t, c.Wipe(i))
		load.progresses()
		must(t, c.Start(i))
		must(t, c.WaitSettled(within(t)))
	}
	for i := range c.Size() {
		must(t, c.Kill(i))
	}
	for i := range c.Size() {
		must(t, c.Start(i))
	}
	load.progresses()
	if revoked := sh.ok("device", "revoked"); revoked != "stolen" {
		t.Errorf("revoked: %q", revoked)
	}
}

func TestAnOldDiskForgetsNoRevocation(t *testing.T) {
	t.Parallel()
	c := localcluster.ForTest(t, localcluster.Options{})
	load, stolen := startLoad(t, fullAccess(t, c, "d")), fullAccess(t, c, "stolen")
	must(t, c.Kill(0))
	old := t.TempDir()
	must(t, os.CopyFS(old, os.DirFS(c.DataDir(0))))
	must(t, c.Start(0))
	must(t, c.WaitSettled(within(t)))
	must(t, c.Admin().Revoke(within(t), "stolen"))
	load.progresses()

	must(t, c.Wipe(0))
	must(t, os.CopyFS(c.DataDir(0), os.DirFS(old)))
	must(t, c.Start(0))
	eventually(t, func() string {
		switch code := verdict(t, stolen, c.Addrs()[0]); code {
		case "revoked":
			return ""
		case "unavailable", unreachable:
			return "the node is still " + code
		default:
			t.Fatalf("a node with an old disk answered a revoked device with %q", code)
			return ""
		}
	})
	must(t, c.WaitSettled(within(t)))
	must(t, c.Kill(1))
	load.progresses()
}

func TestAFolderStartsAgainElsewhere(t *testing.T) {
	t.Parallel()
	first := localcluster.ForTest(t, localcluster.Options{})
	p := fullAccess(t, first, "d")
	must(t, first.Close())
	moved := t.TempDir()
	must(t, os.CopyFS(moved, os.DirFS(first.Dir())))
	second := localcluster.ForTest(t, localcluster.Options{Dir: moved})
	if code := verdict(t, p, second.Addrs()[0]); code != accepted {
		t.Errorf("an earlier token got %q", code)
	}
}
