package admission

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/bubble"
)

func TestAFullNodesTimeToReturnFollowsItsBacklog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newControl(2<<30, 1, Limits{})
		var tickets []*Ticket
		for c.Full() == nil {
			ticket, _ := c.Admit(fmt.Sprint(len(tickets)))
			tickets = append(tickets, ticket)
		}
		time.Sleep(900 * time.Millisecond) // so that they are due in a later second
		after := func(refusals int) (last *wire.Refusal) {
			for range refusals {
				last = wire.RefusalFor(c.Full())
			}
			return last
		}
		first, later, last := after(1), after(30*int(c.retries.leastRate)), after(100_000)
		if first.Code != wire.CodeOverloaded || first.RetryAfter() > time.Second || later.RetryAfter().Round(time.Second) != 5*time.Second || last.RetryAfter().Round(time.Second) != latestRetry {
			t.Errorf("%v, for %v; then %v behind 30 s of work, and %v at most", first, first.RetryAfter(), later.RetryAfter(), last.RetryAfter())
		}
		for _, ticket := range tickets {
			ticket.Close()
		}
		if c.Full() != nil || c.buffers != 0 || len(c.devices) != 0 {
			t.Errorf("%d bytes and %d devices are still held", c.buffers, len(c.devices))
		}
	})
}

func TestOneDeviceCannotTakeTheNode(t *testing.T) {
	for _, size := range []int{100, wire.MaxRequestSize} {
		c := New(2 << 30)
		for admitted := 0; ; admitted++ {
			ticket, err := c.Admit("greedy")
			if err == nil {
				err = ticket.Add(size)
			}
			if err != nil && admitted == 0 || admitted > maxDeviceRequests {
				t.Fatalf("request %d of %d bytes: %v", admitted, size, err)
			} else if err != nil {
				break
			}
		}
		if _, err := c.Admit("other"); err != nil || c.Full() != nil {
			t.Errorf("beside requests of %d bytes, another device was refused", size)
		}
	}
}

func TestLargeBodiesStayWithinTheirShareAndKeepOutNoSmallOne(t *testing.T) {
	const memory = 64 << 20
	c := New(memory)
	first := admit(t, c, "first")
	if err := first.Add(wire.MaxRequestSize); err != nil {
		t.Fatalf("a small node refused a lone request of the largest size: %v", err)
	}
	if admit(t, c, "second").Add(1<<20) == nil || admit(t, c, "small").Add(smallBody) != nil || c.ShedEarly(0, true) != nil {
		t.Error("beside it, a large body got in, or a small one did not")
	}
	first.Release(wire.MaxRequestSize)
	if err := admit(t, c, "third").Add(1 << 20); err != nil {
		t.Errorf("once it was committed: %v", err)
	}
}

func TestBulkDownloadsLeaveRoomForOrdinaryReconnects(t *testing.T) {
	c := New(256 << 20)
	var releases []func()
	var last *Ticket
	for device := range 5000 {
		if err := c.ShedEarly(0, true); err != nil {
			t.Fatalf("after %d bulk downloads, a newcomer got: %v", device, err)
		}
		ticket := admit(t, c, device)
		memory := ticket.Reservation()
		err := cmp.Or(memory.GoBulk(), memory.Take(192<<10))
		if err == nil {
			last, releases = ticket, append(releases, memory.Release)
			continue
		}
		ticket.Close()
		if wire.RefusalFor(err).RetryAfter() == 0 {
			t.Fatalf("%v does not say when to retry", err)
		}
	}
	releases[len(releases)-1]()
	last.Close()
	if err := admit(t, c, "retry").GoBulk(); err != nil || len(releases) < 200 {
		t.Errorf("%d began, and when one ended the next got %v", len(releases), err)
	}
}

func TestDevicesThatStartOverLeaveRoomForLargeUploadsAndOrdinarySnapshots(t *testing.T) {
	c := New(256 << 20)
	download := func(ticket *Ticket, region any) *Reservation {
		memory := ticket.Reservation()
		memory.For(fmt.Sprint(region), "pole")
		return memory
	}
	first, waiting := admit(t, c, "first"), 0
	for ticket := first; download(ticket, waiting).StartOver() == nil; ticket = admit(t, c, waiting) {
		waiting++
	}
	returning := admit(t, c, "returning")
	upload, ordinary := returning.GoBulk(), download(admit(t, c, "ordinary"), "north").GoBulk()
	if upload != nil || ordinary != nil || waiting < 100 {
		t.Errorf("beside %d downloads, a large upload got %v, and an ordinary snapshot %v", waiting, upload, ordinary)
	}
	if err := download(returning, "north").StartOver(); err == nil || wire.RefusalFor(err).RetryAfter() == 0 {
		t.Errorf("after its upload, a device that starts over got %v", err)
	}
	if err := download(first, "next").StartOver(); err != nil {
		t.Errorf("a download that had begun got %v for its next table", err)
	}
}

func admit(t *testing.T, c *Control, device any) *Ticket {
	t.Helper()
	ticket, err := c.Admit(fmt.Sprint(device))
	if err != nil {
		t.Fatal(err)
	}
	return ticket
}

func TestOneDevicesBulkDownloadsLeaveRoomForAnothers(t *testing.T) {
	c := New(256 << 20)
	for range maxDeviceRequests {
		if ticket := admit(t, c, "greedy"); ticket.GoBulk() == nil {
			_ = ticket.Reservation().Take(1 << 20) // most are refused
		}
	}
	if err := admit(t, c, "other").GoBulk(); err != nil {
		t.Error(err)
	}
}
