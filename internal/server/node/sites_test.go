package node_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/lab/memcluster"
)

// Site c is 130 and 150 ms from the others, which are 20 ms apart.
func TestAFarSiteLeadsOnlyWhileANodeElsewhereIsDown(t *testing.T) {
	longtest.Only(t)
	const sites = "aaaabbbbcc"
	dir := t.TempDir()
	memcluster.Test(t, func(t *testing.T, machines *memcluster.Machines) {
		c, err := localcluster.Start(t.Context(), localcluster.Options{Dir: dir, Machines: machines, Nodes: len(sites), Shards: 20, Memory: "192MiB", Node: func(i int) localcluster.NodeOptions {
			return localcluster.NodeOptions{Zone: fmt.Sprintf("%c/%d", sites[i], i), Distance: map[byte]time.Duration{'b': 10 * time.Millisecond, 'c': 65 * time.Millisecond}[sites[i]]}
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = c.Close() }() // it only kills the nodes
		after := func(wait time.Duration, step error) (ledFromAfar int, elections uint64) {
			time.Sleep(wait)
			status, err := c.Status(t.Context())
			if err := errors.Join(step, err); err != nil {
				t.Fatal(err)
			}
			for _, shard := range status.Shards[1:] { // the meta shard stays where it is
				if n, _ := status.Node(shard.Leader); n.Site() == "c" {
					ledFromAfar++
				}
			}
			for _, n := range status.Nodes {
				elections += n.Elections
			}
			return ledFromAfar, elections
		}
		_, before := after(5*time.Second, nil)
		if led, elections := after(50*time.Second, nil); led > 0 || elections != before {
			t.Errorf("with all nodes up, site c leads %d shards, after %d elections", led, elections-before)
		}
		if led, _ := after(15*time.Second, errors.Join(c.Kill(0), c.Kill(1), c.Kill(2), c.Kill(3))); led == 0 {
			t.Error("without site a, site c leads nothing")
		}
		if led, _ := after(80*time.Second, errors.Join(c.Start(0), c.Start(1), c.Start(2), c.Start(3))); led > 0 {
			t.Errorf("with site a back, site c still leads %d shards", led)
		}
	})
}

func TestAnySiteMayBeLostWhileReplicasMoveWithinOne(t *testing.T) {
	const sites = "aaabbc"
	dir := t.TempDir()
	memcluster.Test(t, func(t *testing.T, machines *memcluster.Machines) {
		c, err := localcluster.Start(t.Context(), localcluster.Options{Dir: dir, Machines: machines, Nodes: len(sites), Shards: 3, Memory: "192MiB", Node: func(i int) localcluster.NodeOptions {
			return localcluster.NodeOptions{Zone: fmt.Sprintf("%c/%d", sites[i], i), Distance: map[byte]time.Duration{'b': 15 * time.Millisecond, 'c': 20 * time.Millisecond}[sites[i]]}
		}})
		must(t, err)
		defer func() { _ = c.Close() }() // it only kills the nodes
		must(t, c.WaitSettled(t.Context()))
		must(t, c.Admin().Call(t.Context(), http.MethodPost, "/admin/v1/nodes/drain", cluster.NodeRequest{Name: c.Name(0)}, nil))
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
			status, err := c.Status(t.Context())
			must(t, err)
			for _, shard := range status.Shards {
				if len(shard.CannotLose) > 0 && shard.SpareFailures == 2 {
					t.Fatalf("with every copy at work, shard %d cannot lose %v", shard.Shard, shard.CannotLose)
				}
			}
			if cluster.Drained(c.Name(0))(status) == "" {
				return
			}
		}
		t.Fatal("the drain has not ended")
	})
}
