package admission

import (
	"fmt"
	"testing"
)

func TestLiveRepliesOfANodeWithTheDefaultMemoryLeaveRoomForOtherRequests(t *testing.T) {
	for files, want := range map[int64]int64{20_000: 12_000, 100_000: 57_344} {
		c := New(3584 << 20)
		c.Connections = connectionsFor(files)
		var held int64
		for ; held <= files; held++ {
			if ticket, _ := c.Admit(fmt.Sprint(held)); ticket.GoLiveKeeping(smallLive) != nil {
				break
			}
		}
		if held != want || c.Shed(0) != nil {
			t.Errorf("with %d files it holds %d, not %d, and a sync gets %v", files, held, want, c.Shed(0))
		}
	}
}

func TestRequestsWithATokenLeaveConnectionsForOperators(t *testing.T) {
	c := New(1 << 30)
	c.Connections = connectionsFor(1024)
	admitted := int64(0)
	for range c.Connections.size {
		if _, err := c.TakeConnection(t.Context()); err != nil {
			t.Fatal(err)
		}
		visitor := c.Lobby.Visitor(func() {})
		visitor.Enter()
		if c.SpareConnections() == nil {
			visitor.Leave()
			admitted++
		}
	}
	if left := c.Connections.size - admitted; left < spareConnections-1 || left > spareConnections {
		t.Errorf("%d connections are left", left)
	}
}
