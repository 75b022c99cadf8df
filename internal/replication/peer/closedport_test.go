package peer_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/peer/peertest"
)

func TestANodeWhosePortIsClosedIsToldAndNotWaitedFor(t *testing.T) {
	for name, c := range map[string]struct {
		drops func(from, to peer.NodeID) bool
		told  []peer.NodeID
	}{
		"its own port":           {func(_, to peer.NodeID) bool { return to == 2 }, []peer.NodeID{1}},
		"all the dialer's dials": {func(from, _ peer.NodeID) bool { return from == 1 }, nil},
	} {
		runVirtual(t, name, func(t *testing.T) {
			network, nodes := peertest.NewNetwork(), map[peer.NodeID]*peer.Transport{}
			var firewall atomic.Bool
			for id := peer.NodeID(1); id <= 3; id++ {
				cfg := network.Config(t, id)
				dial := cfg.Dial
				cfg.Dial = func(ctx context.Context, to peer.NodeID, address string) (net.Conn, error) {
					if firewall.Load() && c.drops(id, to) {
						<-ctx.Done()
						return nil, ctx.Err()
					}
					return dial(ctx, to, address)
				}
				nodes[id] = start(t, cfg)
			}
			nodes[1].Connect(2)
			nodes[1].Connect(3)
			time.Sleep(time.Second)
			firewall.Store(true)
			if _, err := readStream(t.Context(), nodes[1], 2, "echo", nil); err == nil {
				t.Fatal("the firewall let a stream through")
			}
			time.Sleep(time.Minute)
			began := time.Now()
			if _, err := readStream(t.Context(), nodes[1], 2, "echo", nil); err == nil || time.Since(began) > 0 {
				t.Errorf("the next stream took %v: %v", time.Since(began), err)
			}
			if got := nodes[2].ShutOut(); !slices.Equal(got, c.told) || !slices.Equal(nodes[1].ClosedPorts(), []peer.NodeID{2}) {
				t.Errorf("it has been told by %v, and the dialer lists %v", got, nodes[1].ClosedPorts())
			}
			firewall.Store(false)
			time.Sleep(30 * time.Second)
			if _, err := readStream(t.Context(), nodes[1], 2, "echo", nil); err != nil || nodes[2].ShutOut() != nil {
				t.Errorf("once the port is open: %v, and it is told by %v", err, nodes[2].ShutOut())
			}
		})
	}
}
