package route_test

import (
	"testing"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

func TestARecordOutranksTheDeleteOfItsIDInAnyRegion(t *testing.T) {
	t.Parallel()
	site := newSite(t, localcluster.Options{Nodes: 3, Shards: 16})
	deleteInABusyShard := func(s story) {
		s.hurry("a")
		s.set("a", "1")
		s.remove("a")
	}
	tell(t, site, "at once", func(s story) {
		for _, region := range []string{"b", "c", "d", "e"} { // so that some have another leader
			deleteInABusyShard(s)
			s.set(region, "2")
			s.mirrors("put " + region)
			s.remove(region)
		}
	})
	tell(t, site, "after a restart of every node", func(s story) {
		deleteInABusyShard(s)
		for i := range s.Size() {
			must(s.t, s.Kill(i))
		}
		for i := range s.Size() {
			must(s.t, s.Start(i))
		}
		must(s.t, s.WaitReady(s.Ctx))
		s.client.CloseIdleConnections()
		s.set("d", "2")
		s.mirrors("put d")
	})
}
