package peer_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/bubble"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/peer/peertest"
)

func TestAMarkerGoesAheadOfCallsAndRepliesOnOldAndNewConnections(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		network := peertest.NewNetwork()
		var passed [4]atomic.Uint64
		var want uint64
		node := func(id peer.NodeID) *peer.Transport {
			tr := peer.New(network.Config(t, id))
			tr.OnMarker(passed[id].Store)
			tr.Handle("step", func(context.Context, peer.NodeID, []byte) ([]byte, error) {
				if got := passed[id].Load(); got != want {
					t.Errorf("node %d was called at marker %d, not %d", id, got, want)
				}
				return nil, nil
			})
			tr.Start()
			t.Cleanup(func() { _ = tr.Close() })
			return tr
		}
		call := func(from *peer.Transport, to peer.NodeID) {
			if _, err := from.Call(t.Context(), to, "step", nil); err != nil || passed[from.Self()].Load() != want {
				t.Errorf("node %d got its reply at marker %d, not %d: %v", from.Self(), passed[from.Self()].Load(), want, err)
			}
		}
		a, b, c := node(1), node(2), node(3)
		call(a, 2)
		want = a.NewMarker()
		call(a, 2)
		call(b, 3) // which had no connection then
		want = c.NewMarker()
		call(b, 3)
		call(a, 2)
	})
}
