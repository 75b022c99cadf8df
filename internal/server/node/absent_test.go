package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
)

func TestAfterAPowerCutStatusNamesTheCommandThatEndsTheWait(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := localcluster.ForTest(t, localcluster.Options{Nodes: 5, Shards: 4})
	sh, load := shell{t, c.Dir()}, startLoad(t, fullAccess(t, c, "d"))
	load.progresses()
	for i := range c.Size() {
		must(t, c.Kill(i))
		must(t, os.RemoveAll(c.MarkDir(i)))
	}
	for i := range c.Size() - 1 {
		must(t, c.Start(i))
	}
	absent := c.Name(c.Size() - 1)
	eventually(t, func() string {
		out, _ := sh.command("status").CombinedOutput() // it fails while there is no quorum
		if strings.Count(string(out), "grouplog node declare-absent "+absent+"`") < c.Size()-1 {
			return string(out)
		}
		return ""
	})
	sh.refuses("loses acknowledged writes", "node", "declare-absent", absent)
	sh.ok("node", "declare-absent", absent, "--no-disk-was-restored")
	load.progresses()
}

func TestNoNodeIsDeclaredAbsentWhileTwoDisksAreCopies(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := localcluster.ForTest(t, localcluster.Options{Nodes: 5, Shards: 1})
	sh := shell{t, c.Dir()}
	origin := func(i int) string {
		text, _ := os.ReadFile(filepath.Join(c.DataDir(i), "origin.json"))
		return string(text)
	}
	noted := func() string {
		if !strings.Contains(origin(0), `"copied": false`) || !strings.Contains(origin(1), `"copied": false`) {
			return "the folders are not noted as current: " + origin(0) + origin(1)
		}
		return ""
	}
	eventually(t, noted)
	for i := range c.Size() {
		must(t, c.Kill(i))
		must(t, os.RemoveAll(c.MarkDir(i)))
	}
	for i := range 2 {
		must(t, os.Rename(c.DataDir(i), c.DataDir(i)+".old"))
		must(t, os.CopyFS(c.DataDir(i), os.DirFS(c.DataDir(i)+".old")))
	}
	for i := range 4 {
		must(t, c.Start(i))
	}
	eventually(t, func() string {
		out, _ := sh.command("status").CombinedOutput()
		if strings.Count(string(out), "the disks of n1, n2 were restored") < 4 || strings.Contains(string(out), "declare-absent") {
			return string(out)
		}
		return ""
	})
	sh.refuses("were restored from copies", "node", "declare-absent", "n5", "--no-disk-was-restored")
	must(t, c.Start(4))
	must(t, c.WaitSettled(within(t)))
	eventually(t, noted)
}
