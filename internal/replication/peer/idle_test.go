package peer_test

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/peer/peertest"
)

func TestCrowdsOfStreamsShareTheirConnectionsAndLeaveFewOpen(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const crowd, kept = 30, 5
		network := peertest.NewNetwork()
		config := network.Config(t, 1)
		var dials atomic.Int32
		dial := config.Dial
		config.IdleStreams, config.Dial = kept, func(ctx context.Context, to peer.NodeID, address string) (net.Conn, error) {
			dials.Add(1)
			return dial(ctx, to, address)
		}
		from, to := start(t, config), start(t, network.Config(t, 2))
		to.HandleStream("slow", func(context.Context, peer.NodeID, []byte, io.Writer) error {
			time.Sleep(time.Second)
			return nil
		})
		from.Connect(2)
		for _, wave := range []struct {
			after time.Duration
			dials int32
		}{{time.Second, crowd}, {time.Second, 0}, {time.Second, 0}, {10 * time.Second, crowd - kept}} {
			time.Sleep(wave.after)
			dials.Store(0)
			var streams sync.WaitGroup
			for range crowd {
				streams.Go(func() {
					if _, err := readStream(t.Context(), from, 2, "slow", nil); err != nil {
						t.Error(err)
					}
				})
			}
			streams.Wait()
			if dials.Load() != wave.dials {
				t.Errorf("after %v, a crowd took %d dials, and not %d", wave.after, dials.Load(), wave.dials)
			}
		}
	})
}
