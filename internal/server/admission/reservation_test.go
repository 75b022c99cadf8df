package admission

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

func liveRound(t *testing.T, c *Control, device any, table string) *Reservation {
	ticket := admit(t, c, device)
	if err := ticket.GoLive(); err != nil {
		t.Fatal(err)
	}
	r := ticket.Reservation()
	r.For("north", table)
	return r
}

func TestLiveRoundsTakeTurnsAndLeaveRoomForAnotherTable(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const crowd, size = 200, 2 << 20
		c := New(512 << 20)
		var sending atomic.Int64
		drained := make(chan struct{})
		for device := range crowd {
			r := liveRound(t, c, device, "busy")
			go func() {
				defer r.ticket.Close()
				defer r.Release()
				for r.Take(size) != nil {
					r.Await(context.Background())
				}
				sending.Add(1)
				<-drained
				sending.Add(-1)
			}()
		}
		for range crowd {
			synctest.Wait()
			if n := sending.Load(); n == 0 || n*size > c.rounds.size {
				t.Fatalf("%d rounds are being sent", n)
			}
			other := liveRound(t, c, "other", "quiet")
			if err := other.Take(size); err != nil || c.Shed(0) != nil {
				t.Fatalf("another table's round got %v, and a reconnect %v", err, c.Shed(0))
			}
			other.Release()
			other.ticket.Close()
			drained <- struct{}{}
		}
		synctest.Wait()
		if c.rounds.used != 0 || c.buffers != 0 || c.live != 0 || len(c.roundQueues)+len(c.rounds.tables)+len(c.rounds.devices) != 0 {
			t.Errorf("%+v is still held", c.rounds)
		}
	})
}

func TestSharedBytesCountOnceUntilTheirLastUserEnds(t *testing.T) {
	c, log := New(512<<20), make([]byte, 1)
	var rounds []*Reservation
	for device := range 100 {
		rounds = append(rounds, liveRound(t, c, device, "busy"))
		if err := rounds[device].Share(&log[0], 10<<20); err != nil {
			t.Fatal(err)
		}
	}
	for _, r := range rounds {
		if c.rounds.used != 10<<20 {
			t.Fatalf("%d bytes are counted", c.rounds.used)
		}
		r.Release()
	}
	if c.rounds.used != 0 || len(c.shared) != 0 {
		t.Errorf("%d bytes are still counted", c.rounds.used)
	}
}

type closable struct{ closed bool }

func TestTheLobbyClosesHeavyConnectionsFirstAndThenTheOldest(t *testing.T) {
	lobby := New(512 << 20).Lobby
	enter := func(bytes int) (*closable, *Visitor) {
		link := new(closable)
		v := lobby.Visitor(func() { link.closed = true })
		v.Enter()
		v.Received(bytes)
		return link, v
	}
	served, v := enter(1000)
	v.Leave()
	ordinary, _ := enter(1000)
	heavy, _ := enter(40 << 10)
	for range 1000 {
		enter(40 << 10)
	}
	if !heavy.closed || ordinary.closed || lobby.used > lobby.size {
		t.Errorf("closed: a heavy one %v, an ordinary one %v", heavy.closed, ordinary.closed)
	}
	for range 10_000 {
		enter(0)
	}
	if newest, _ := enter(1000); !ordinary.closed || newest.closed || served.closed || lobby.used > lobby.size {
		t.Errorf("closed: the oldest %v, the newest %v, one with a request %v", ordinary.closed, newest.closed, served.closed)
	}
}
