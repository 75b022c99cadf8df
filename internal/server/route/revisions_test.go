package route_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/proto/pb"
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

// The meta shard is away when the delete commits, so its request ends before the floor has risen.
func TestARecordOutranksADeleteThatWasNeverAcknowledged(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const shards = 8
	s := newSite(t, localcluster.Options{Copies: 1, Shards: shards})
	status, err := s.Status(s.Ctx)
	must(t, err)
	node := func(shard replica.ShardID) (i int) {
		for s.Name(i) != status.Shards[shard].Holders[0] {
			i++
		}
		return i
	}
	regions := map[bool]string{} // by whether they share a node with the meta shard
	for i := range 4 * shards {
		regions[node(placement.ShardOf(fmt.Sprint(i), shards)) == node(0)] = fmt.Sprint(i)
	}
	busy, quiet := regions[false], regions[true]
	leader, token := node(placement.ShardOf(busy, shards)), s.Token("tablet")
	for _, leaderFails := range []bool{false, true} {
		story{writer: s.writer()}.hurry(busy)
		created := s.Write(busy, order(pb.Edit_PUT, "1")).Position
		must(t, s.Kill(node(0)))
		request, err := http.NewRequestWithContext(s.Ctx, http.MethodDelete, "https://"+s.Addrs()[leader]+"/v1/tables/"+busy+"/order/records/1", nil)
		must(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		impatient := http.Client{Transport: &http.Transport{TLSClientConfig: s.TLS()}, Timeout: 2 * time.Second}
		if response, err := impatient.Do(request); err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
			t.Fatal("the delete was acknowledged")
		}
		if leaderFails {
			must(t, errors.Join(s.Kill(leader), s.Start(leader)))
		}
		must(t, errors.Join(s.Start(node(0)), s.WaitReady(s.Ctx)))
		if left := s.Office("/v1/tables/" + busy + "/order/records"); strings.Contains(left, `"id"`) {
			t.Skip("the node was too slow to commit the delete while its settings counted as current")
		}
		probes := 0
		s.Eventually("a new record outranks the delete", func() bool {
			probes++
			time.Sleep(100 * time.Millisecond) // or the probes alone would get the shard there
			return s.Write(quiet, order(pb.Edit_PUT, fmt.Sprint("new", probes))).Position > created+1
		})
	}
}
