package peer_test

import (
	"bytes"
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/peer/peertest"
)

// mesh connects nodes 1 to count with each other. The result's first element is unused.
func mesh(t *testing.T, count int) (*peertest.Network, []*peer.Transport) {
	network, nodes := peertest.NewNetwork(), make([]*peer.Transport, count+1)
	for i := 1; i <= count; i++ {
		nodes[i] = start(t, network.Config(t, peer.NodeID(i)))
	}
	for _, n := range nodes[1:] {
		for _, other := range nodes[1:] {
			n.Connect(other.Self())
		}
	}
	time.Sleep(5 * time.Second)
	return network, nodes
}

func within(t *testing.T, limit time.Duration, what string, ok func() bool) {
	t.Helper()
	began := time.Now()
	eventually(t, what, ok)
	if took := time.Since(began); took > limit {
		t.Errorf("it took %v until %s", took, what)
	}
}

func echoes(from *peer.Transport, to peer.NodeID, size int) bool {
	ctx, cancel := context.WithTimeout(context.Background(), 200*time.Millisecond)
	defer cancel()
	req := bytes.Repeat([]byte{7}, size)
	called, _ := from.Call(ctx, to, "echo", req)
	streamed, _ := readStream(ctx, from, to, "echo", req)
	return bytes.Equal(called, req) && bytes.Equal(streamed, req)
}

func TestSilenceIsNoticedWithinASecond(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		network, n := mesh(t, 2)
		network.Cut(1, 2)
		within(t, 900*time.Millisecond, "both ends notice", func() bool { return !n[1].Alive(2) && !n[2].Alive(1) })
	})
}

func TestAnOverloadedPeerMayBeSilentForLonger(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		network := peertest.NewNetwork()
		var nodes []*peer.Transport
		for id := range peer.NodeID(2) {
			config := network.Config(t, id+1)
			config.Overloaded = func(other peer.NodeID) bool { return other != id+1 }
			nodes = append(nodes, start(t, config))
		}
		nodes[0].Connect(2)
		time.Sleep(5 * time.Second)
		network.Cut(1, 2)
		time.Sleep(1400 * time.Millisecond)
		if !nodes[0].Alive(2) {
			t.Error("it was given up")
		}
		within(t, 600*time.Millisecond, "it is given up", func() bool { return !nodes[0].Alive(2) })
	})
}

func TestALinkThatIsLateBecauseEitherEndIsOverloadedIsNotSlow(t *testing.T) {
	for overloaded := range peer.NodeID(3) {
		bubble.Test(t, func(t *testing.T) {
			network := peertest.NewNetwork()
			var nodes []*peer.Transport
			for id := range peer.NodeID(2) {
				config := network.Config(t, id+1)
				config.Overloaded = func(node peer.NodeID) bool { return node == overloaded }
				nodes = append(nodes, start(t, config))
			}
			nodes[0].Connect(2)
			time.Sleep(5 * time.Second)
			for delay := range 10 {
				network.Distance(2, time.Duration(delay)*100*time.Millisecond)
				time.Sleep(time.Second)
			}
			if slow := !nodes[0].SlowAt(2).IsZero() || !nodes[1].SlowAt(1).IsZero(); slow != (overloaded == 0) {
				t.Errorf("with node %d overloaded, the link is slow: %v", overloaded, slow)
			}
		})
	}
}

// In a flood a node's goroutines wait longer and longer for a core, well before it has measured and announced its load.
func TestANodeThatFallsBehindKeepsItsConnectionsAndIsJudgedAsUsualAfterwards(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		network, stalls := peertest.NewNetwork(), make(chan time.Duration, 8)
		flooded := network.Config(t, 2)
		flooded.Overloaded = func(peer.NodeID) bool { // the goroutine that sends keepalives asks this
			if len(stalls) > 0 {
				time.Sleep(<-stalls)
			}
			return false
		}
		judge := start(t, network.Config(t, 1))
		start(t, flooded)
		judge.Connect(2)
		time.Sleep(5 * time.Second)
		var changes atomic.Int32
		judge.Watch(func(peer.NodeID, bool) { changes.Add(1) })
		for _, ms := range []time.Duration{250, 0, 900, 0, 1400, 0, 0, 0, 1400} {
			stalls <- ms * time.Millisecond
		}
		time.Sleep(12 * time.Second)
		if changes.Load() > 0 || !judge.SlowAt(2).IsZero() {
			t.Error("its connection was dropped, or taken for slow")
		}
		network.Cut(1, 2)
		within(t, 900*time.Millisecond, "its silence is noticed", func() bool { return !judge.Alive(2) })
	})
}

func TestABrokenLinkGoesThroughAThirdNodeUntilItHeals(t *testing.T) {
	faults := map[string]struct {
		strike func(*peertest.Network)
		limit  time.Duration
	}{
		"cut":         {func(n *peertest.Network) { n.Cut(1, 2) }, 1500 * time.Millisecond},
		"cut one way": {func(n *peertest.Network) { n.CutOneWay(2, 1) }, 1500 * time.Millisecond},
		"slow":        {func(n *peertest.Network) { n.Slow(2000, 1, 2) }, 3 * time.Second},
	}
	for name, fault := range faults {
		runVirtual(t, name, func(t *testing.T) {
			network, n := mesh(t, 3)
			fault.strike(network)
			works := func() bool { return echoes(n[1], 2, 100<<10) && echoes(n[2], 1, 100<<10) }
			within(t, fault.limit, "calls and streams pass both ways", works)
			for range 60 {
				time.Sleep(time.Second)
				if !works() || !maps.Equal(n[1].Detours(), map[peer.NodeID]peer.NodeID{2: 3}) || n[2].Detours()[1] != 3 {
					t.Fatalf("the detour does not last: %v and %v", n[1].Detours(), n[2].Detours())
				}
			}
			network.Heal()
			within(t, 3*time.Second, "the link is direct again", func() bool { return len(n[1].Detours())+len(n[2].Detours()) == 0 && works() })
		})
	}
}

func TestADetourMovesWhenItsThirdNodeDies(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		network, n := mesh(t, 4)
		network.Cut(1, 2)
		eventually(t, "there is a detour", func() bool { return n[1].Detours()[2] != 0 })
		time.Sleep(5 * time.Second)
		_ = n[n[1].Detours()[2]].Close()
		within(t, time.Second, "the other node carries the link", func() bool { return echoes(n[1], 2, 10) })
	})
}

// A link that is merely full must not be dropped, or a large message would never arrive.
func TestAFullLinkIsSlowButStaysUpAndItsBacklogIsBounded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const backlog, size, calls = 2 << 20, 1 << 20, 12
		network := peertest.NewNetwork()
		cfg := network.Config(t, 1)
		cfg.Backlog = backlog
		a, b := start(t, cfg), start(t, network.Config(t, 2))
		var arrived atomic.Int32
		b.HandleMessage("bulk", func(peer.NodeID, []byte) { arrived.Add(1) })
		eventually(t, "connected", func() bool { return echoes(a, 2, 1) })
		network.Slow(500<<10, 1, 2)
		var sent atomic.Int32
		var senders sync.WaitGroup
		for range calls {
			senders.Go(func() {
				if err := a.SendBulk(t.Context(), 2, "bulk", make([]byte, size)); err != nil {
					t.Error(err)
				}
				if queued := sent.Add(1) - arrived.Load(); queued > backlog/size+2 {
					t.Errorf("%d messages are on their way", queued)
				}
			})
		}
		senders.Wait()
		eventually(t, "all arrive", func() bool { return arrived.Load() == calls })
		if a.SlowAt(2).IsZero() || b.SlowAt(1).IsZero() {
			t.Error("an end does not know that the link is slow")
		}
	})
}

func TestAThinLinkThatKeepsUpIsNotSlow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		network, n := mesh(t, 2)
		network.Slow(2000, 1, 2)
		for range 600 {
			time.Sleep(100 * time.Millisecond)
			if !n[1].Alive(2) || !n[1].SlowAt(2).IsZero() {
				t.Fatal("the link was given up")
			}
		}
	})
}

func TestALinkThatIsSlowButNotStalledGoesThroughAThirdNode(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		network, n := mesh(t, 3)
		network.Slow(400_000, 1, 2)
		if err := n[1].SendBulk(t.Context(), 2, "ignored", make([]byte, 8<<20)); err != nil {
			t.Fatal(err)
		}
		within(t, 3*time.Second, "calls are quick again", func() bool { return echoes(n[1], 2, 100<<10) && n[1].Detours()[2] == 3 })
	})
}
