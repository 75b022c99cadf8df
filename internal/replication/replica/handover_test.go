package replica

import (
	"context"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

func TestHandoversAreCountedApartFromElections(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1, nil)
		first := c.leader(0).self
		next := first%3 + 1
		before := c.node(next).Status()
		c.must(c.node(first).TransferLeader(c.ctx, 0, next))
		c.leader(0)
		if after := c.node(next).Status(); after.Handovers != before.Handovers+1 || after.Elections != before.Elections {
			t.Errorf("after a hand-over the counts are %+v, and were %+v", after, before)
		}
		c.kill(next)
		if elected := c.leader(0).Status(); elected.Elections == 0 || elected.Handovers != 0 {
			t.Errorf("after an election the counts are %+v", elected)
		}
	})
}

func TestANodeThatStopsTriesAgainAtOnceAfterAHandOverFails(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1, nil)
		leader, before := c.leader(0), c.elections()
		time.Sleep(time.Second)
		stalled := time.Now().Add(handoverTimeout + 500*time.Millisecond)
		c.onSync(func(NodeID) { time.Sleep(time.Until(stalled)) })
		_ = c.propose(leader.self, "stalled", time.Millisecond) // the hand-over waits for its commit
		ctx, cancel := context.WithTimeout(c.ctx, handoverPause)
		defer cancel()
		if err := leader.HandOver(ctx); err != nil || c.elections() != before {
			t.Errorf("after %d elections: %v", c.elections()-before, err)
		}
	})
}

func TestALeaderHandsOverBeforeItIsRemoved(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 3, nil)
		c.spreadLeaders()
		leader := c.leader(2)
		c.must(leader.RemoveReplica(c.ctx, 2, leader.self))
		if c.leader(2) == leader {
			t.Error("a removed replica still leads")
		}
	})
}
