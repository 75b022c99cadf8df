package erasures_test

import (
	"testing"

	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

func TestTheGuidesCommandsRun(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2}).Page("../../../docs/erase.md")
}

func TestAnErasureFinishesOnARelayAndATieBreakerAndNamesANodeThatIsDown(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 3, Relays: 1, Shards: 2, Node: func(i int) localcluster.NodeOptions {
		return localcluster.NodeOptions{TieBreaker: i == 2}
	}})
	shell.Run("$ (grouplog office put north order 1 '{}'; grouplog office erase north order 1; grouplog retention --erase-within 20s) > /dev/null\n")
	must(t, shell.Stop(3))
	shell.Run("$ for n in $(seq 600); do grouplog office erasures | grep 'on n4$' && break; sleep 0.5; done\n...north  order  1  whole  unreadable, and still on n4\n")
	must(t, shell.Start(3))
	shell.Run("$ timeout 300 grouplog office erasures --wait\n...north  order  1  whole  finished\n")
}
