package route

import (
	"testing"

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
