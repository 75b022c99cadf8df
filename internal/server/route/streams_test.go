package route

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
	"github.com/grouplog/grouplog/internal/replication/peer"
)

func TestStreamsAreBoundedAndSomeAreKeptForSmallAnswers(t *testing.T) {
	streams := streamCount{size: 160, peers: map[peer.NodeID]*peerStreams{}}
	var last func()
	taken := map[bool]int{}
	for range 100 {
		if release, room := streams.take(2, 5); release != nil {
			last = release
			taken[room >= roomForLarge]++
		}
	}
	last()
	last()
	one, _ := streams.take(2, 5)
	two, _ := streams.take(2, 5)
	if _, other := streams.take(3, 5); taken[true] != 30 || taken[false] != 10 || one == nil || two != nil || other < roomForLarge {
		t.Errorf("took %v; after one release %v and %v more; from another peer %v", taken, one != nil, two != nil, other)
	}
}

func TestDownloadsWaitForAStreamAndBulkOnesComeLast(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		streams := streamCount{size: 16, peers: map[peer.NodeID]*peerStreams{}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var open []func()
		for _, bulk := range []bool{true, true, true, true, false, false, false, false, false, false, false, false} {
			open = append(open, streams.await(ctx, 2, 2, bulk))
		}
		granted := make(chan bool, 2)
		for _, bulk := range []bool{true, false} {
			go func() {
				if streams.await(ctx, 2, 2, bulk) != nil {
					granted <- bulk
				}
			}()
			synctest.Wait()
		}
		if small, _ := streams.take(2, 2); small == nil || len(granted) > 0 {
			t.Fatal("downloads have left no room for a small answer")
		} else {
			small()
		}
		open[4]()
		open[5]()
		synctest.Wait()
		if len(granted) != 1 || <-granted {
			t.Fatal("a bulk download has gone first, or has more than its part")
		}
		open[0]()
		if !<-granted || streams.await(ctx, 2, 2, true) != nil || len(streams.peers[2].waiting) > 0 {
			t.Error("the end of one bulk download has not made room for exactly one")
		}
	})
}
