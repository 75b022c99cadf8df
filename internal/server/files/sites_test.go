package files_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

// Site t is the tie-breaker's.
func TestAFileFromASitesOutageSurvivesTheOtherSitesLoss(t *testing.T) {
	t.Parallel()
	for _, sites := range []string{"abt", "abbt"} {
		t.Run(sites, func(t *testing.T) {
			t.Parallel()
			tieBreaker := len(sites) - 1
			s := newSite(t, localcluster.Options{Nodes: len(sites), DeadAfter: time.Second, Node: func(i int) localcluster.NodeOptions {
				return localcluster.NodeOptions{Zone: fmt.Sprintf("%c/%d", sites[i], i), TieBreaker: i == tieBreaker}
			}})
			s.set(shortGrace)
			ana, before, during := s.user("ana"), newPhoto(1000), newPhoto(1000)
			save := func(id string, p photo) {
				ana.name("north", id, p)
				ana.upload(p)
			}
			save("before", before)
			must(t, s.Kill(0))
			save("during", during)
			time.Sleep(4 * time.Second) // for site a to count as dead, and a repair to follow
			if slices.Contains(s.holders(before), tieBreaker) || slices.Contains(s.holders(during), tieBreaker) != (sites == "abt") {
				t.Errorf("the older file is on nodes %v, and the newer on %v", s.holders(before), s.holders(during))
			}

			must(t, s.Start(0))
			s.Eventually("site a has both files, and the tie-breaker none", func() bool {
				return slices.Contains(s.holders(during), 0) && slices.Contains(s.holders(before), 0) && !slices.Contains(s.holders(during), tieBreaker)
			})
			s.awaitStatus(cluster.Unsettled)
			for node := 1; node < tieBreaker; node++ {
				must(t, s.Kill(node))
			}
			ana.wants("", "north", "before", before)
			ana.wants("", "north", "during", during)
		})
	}
}
