package node_test

import (
	"os"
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
	sh.ok("node", "declare-absent", absent)
	load.progresses()
}
