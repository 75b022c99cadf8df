package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
)

func TestAClusterGrowsAndShrinksUnderLoad(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := localcluster.ForTest(t, localcluster.Options{Nodes: 1})
	sh, load := shell{t, c.Dir()}, startLoad(t, fullAccess(t, c, "d"))
	sh.refuses("last storage node", "node", "remove", "n1", "--fewer-copies")
	for _, copies := range []int{1, 3, 3, 5} {
		_, err := c.Add(within(t), false)
		must(t, err)
		must(t, c.WaitSettled(within(t)))
		if s := status(t, c); s.Copies != copies || s.SpareFailures != copies/2 {
			t.Fatalf("%d nodes keep %d copies and can take %d failures", c.Size(), s.Copies, s.SpareFailures)
		}
		load.progresses()
	}

	sh.refuses("add a node first", "node", "remove", "n1")
	sh.ok("node", "remove", "n1", "--fewer-copies")
	must(t, c.Kill(0))
	must(t, c.WaitSettled(within(t)))
	if s := status(t, c); len(s.Nodes) != 4 || s.Copies != 3 {
		t.Fatalf("%d nodes keep %d copies", len(s.Nodes), s.Copies)
	}
	load.progresses()

	sh.ok("node", "drain", "n2")
	must(t, c.Kill(1))
	must(t, c.Kill(2))
	load.progresses() // two of four are down, but the drained one does not count
	must(t, c.Start(1))
	must(t, c.Start(2))
	sh.ok("node", "undrain", "n2")
	eventually(t, func() string {
		if n, _ := status(t, c).Node("n2"); n.Replicas == 0 {
			return "n2 has taken no replica back"
		}
		return ""
	})
	load.progresses()
}

func TestAStepThatWouldLoseAQuorumIsRefused(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := localcluster.ForTest(t, localcluster.Options{Nodes: 4})
	sh, load := shell{t, c.Dir()}, startLoad(t, fullAccess(t, c, "d"))
	must(t, c.Kill(0))
	load.progresses()
	sh.refuses("too few other nodes are up", "node", "drain", "n2")
	sh.refuses("no node named", "node", "drain", "n9")
	if text := sh.ok("status"); !strings.Contains(text, "DOWN") || !strings.Contains(text, "no more failures") {
		t.Errorf("status:\n%s", text)
	}

	sh.ok("node", "remove", "n1")
	must(t, c.WaitSettled(within(t)))
	must(t, c.Kill(1))
	load.progresses()
	must(t, c.Kill(2))
	if text := sh.ok("status"); !strings.Contains(text, "NO QUORUM") {
		t.Errorf("status:\n%s", text)
	}
	must(t, c.Start(2))
	load.progresses()
}

func TestReplicasLeaveANodeThatStaysDeadAndKeepToTheirZones(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	zone := func(i int) string { return fmt.Sprint("zone-", i%3) }
	c := localcluster.ForTest(t, localcluster.Options{
		Nodes: 6, Copies: 3, DeadAfter: 2 * time.Second,
		Node: func(i int) localcluster.NodeOptions { return localcluster.NodeOptions{Zone: zone(i)} },
	})
	load := startLoad(t, fullAccess(t, c, "d"))
	must(t, c.Kill(0))
	must(t, cluster.Await(within(t), c.Admin(), cluster.Drained("n1")))
	must(t, c.WaitSettled(within(t)))
	s := status(t, c)
	for _, shard := range s.Shards {
		var zones []string
		for _, name := range shard.Holders {
			n, _ := s.Node(name)
			zones = append(zones, n.Zone)
		}
		slices.Sort(zones)
		if !slices.Equal(zones, []string{zone(0), zone(1), zone(2)}) {
			t.Errorf("shard %d is on %v, in %v", shard.Shard, shard.Holders, zones)
		}
	}

	// It returns with replicas that have gone elsewhere, and then a whole zone fails.
	must(t, c.Start(0))
	must(t, c.WaitSettled(within(t)))
	must(t, c.Kill(1))
	must(t, c.Kill(4))
	load.progresses()
}

func TestASpareNodeThatJoinsGetsItsShareOfReplicasAndLeaders(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := localcluster.ForTest(t, localcluster.Options{Nodes: 4, Copies: 3, Shards: 14})
	// The load is even, since a shard that stands out rightly gets its leader to itself.
	load := startLoadIn(t, fullAccess(t, c, "d"), regionInEachShard(14))
	_, err := c.Add(within(t), false)
	must(t, err)
	lastUneven := time.Now()
	eventually(t, func() string {
		s := status(t, c)
		for _, n := range s.Nodes {
			if !s.Settled || n.Replicas < 8 || n.Replicas > 11 || n.Leaders < 2 {
				lastUneven = time.Now()
				return fmt.Sprintf("%s holds %d of 48 replicas and leads %d of 16 shards", n.Name, n.Replicas, n.Leaders)
			}
		}
		if time.Since(lastUneven) < 5*time.Second {
			return "the shares have not stayed even for two of the balancer's rounds"
		}
		return ""
	})
	must(t, c.Kill(0))
	load.progresses()
}

func TestLeadersSpreadAgainAfterARestart(t *testing.T) {
	t.Parallel()
	c := localcluster.ForTest(t, localcluster.Options{Shards: 16})
	must(t, c.Kill(2))
	must(t, c.WaitReady(within(t)))
	must(t, c.Start(2))
	eventually(t, func() string {
		for _, n := range status(t, c).Nodes {
			if n.Leaders < 5 {
				return fmt.Sprintf("%s leads %d of 18 shards", n.Name, n.Leaders)
			}
		}
		return ""
	})
}

func TestARelayServesWithoutReplicas(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := localcluster.ForTest(t, localcluster.Options{Relays: 1, Partitionable: true})
	p := fullAccess(t, c, "d")
	p.Addresses = p.Addresses[3:]
	load := startLoad(t, p)
	if n, _ := status(t, c).Node("n4"); !n.Relay || n.Replicas != 0 {
		t.Errorf("the relay's status is %+v", n)
	}
	must(t, c.Partition([]int{3}, []int{0, 1, 2}))
	eventually(t, func() string {
		if err := c.Admin().At(p.Addresses[0]).Call(within(t), "GET", "/readyz", nil, nil); err == nil || !strings.Contains(err.Error(), "out of touch") {
			return fmt.Sprint("the relay is cut off, and its readiness is ", err)
		}
		return ""
	})
	c.Heal()
	must(t, c.WaitReady(within(t)))
	load.progresses()
}

func TestACutOffNodeDoesNotSpeakForTheClusterAndItsRemovalCanBeRepeated(t *testing.T) {
	t.Parallel()
	c := localcluster.ForTest(t, localcluster.Options{Nodes: 4, Partitionable: true})
	must(t, c.Partition([]int{0}, []int{1, 2, 3}))
	eventually(t, func() string {
		if s := status(t, c); s.SeenFrom == "n1" || s.SpareFailures != 0 {
			return fmt.Sprintf("%s says that %d failures are spare", s.SeenFrom, s.SpareFailures)
		}
		return ""
	})
	shell{t, c.Dir()}.ok("node", "remove", "n1")
	must(t, c.Admin().At(c.Addrs()[1]).Call(within(t), "POST", "/admin/v1/nodes/remove", cluster.NodeRequest{Name: "n1"}, nil))
}
