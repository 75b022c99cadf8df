package node_test

import (
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
)

func TestWritesGoAroundACutLinkAndStatusNamesIt(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := localcluster.ForTest(t, localcluster.Options{Nodes: 3, Shards: 8, Partitionable: true})
	sh, p := shell{t, c.Dir()}, fullAccess(t, c, "d")
	must(t, c.Cut(0, 1))
	must(t, c.Cut(1, 0))
	says := func(want bool) func() string {
		return func() string {
			out, _ := sh.command("status").CombinedOutput()
			if strings.Contains(string(out), "the link to n2 is cut or stalled, and goes through n3") != want {
				return string(out)
			}
			return ""
		}
	}
	eventually(t, says(true))
	p.Addresses = c.Addrs()[:1]
	load := startLoad(t, p)
	c.Heal()
	eventually(t, says(false))
	load.progresses()
}
