package admission

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/bubble"
)

// crowd starts requests that end with ctx, and counts those that get a slot.
func crowd(ctx context.Context, t *testing.T, c *Control, requests int) *atomic.Int64 {
	begun := new(atomic.Int64)
	for i := range requests {
		ticket := admit(t, c, i)
		go func() {
			defer ticket.Close()
			if release, err := ticket.HoldSlot(ctx); err == nil {
				defer release()
				begun.Add(1)
				<-ctx.Done()
			}
		}()
	}
	synctest.Wait()
	return begun
}

func TestALongQueueShedsSyncsAloneAndLeavesNothingBehind(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newControl(1<<40, 1, Limits{})
		ctx, cancel := context.WithCancel(t.Context())
		begun := crowd(ctx, t, c, 1000)
		time.Sleep(time.Minute)
		if begun.Load() != slotsPerCore || c.ShedEarly(0, true) == nil || c.Shed(time.Hour) == nil || c.Full() != nil {
			t.Errorf("%d began, and not syncs alone were shed", begun.Load())
		}
		cancel()
		synctest.Wait()
		if c.tablets.used != 0 || c.tablets.queue.Len() != 0 || c.buffers != 0 || c.ShedEarly(0, true) != nil {
			t.Errorf("%d slots, %d waiters and %d bytes are left", c.tablets.used, c.tablets.queue.Len(), c.buffers)
		}
	})
}

func TestABatchClientsRequestsNeitherKeepTabletsOutNorCountAsTheirs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const clients, leader = 8, 1
		c := newControl(1<<40, 1, Limits{})
		for n := range clients * maxDeviceRequests {
			ticket := admit(t, c, fmt.Sprint("office", n%clients))
			go func() {
				if _, err := ticket.HoldSlot(t.Context()); err == nil && ticket.OfBatchClient() {
					_, _ = ticket.Forward(t.Context(), leader, 100) // it never ends
				}
			}()
		}
		synctest.Wait()
		if served := c.retries.served.in(time.Now().Unix()); served != clients*fewRequests || c.batches.used != slotsPerCore {
			t.Errorf("%d count as served, and the clients have %d slots", served, c.batches.used)
		}
		c.SpareCPU = func() bool { return true }
		tablet, began := admit(t, c, "tablet"), time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, slot := tablet.HoldSlot(ctx)
		_, forward := tablet.Forward(ctx, leader, 100)
		if err := cmp.Or(c.ShedEarly(0, true), tablet.ShedForLeader(leader, 0), slot, forward); err != nil || time.Since(began) > 0 {
			t.Errorf("a tablet got %v after %v", err, time.Since(began))
		}
	})
}

func TestALiveDeviceIsABatchClientOnlyWhileItsBurstLasts(t *testing.T) {
	c := New(1 << 30)
	if err := admit(t, c, "tablet").GoLiveKeeping(0); err != nil {
		t.Fatal(err)
	}
	var burst []*Ticket
	for range fewRequests + 1 {
		burst = append(burst, admit(t, c, "tablet"))
	}
	for _, ticket := range burst {
		ticket.Close()
	}
	if burst[fewRequests-1].OfBatchClient() || !burst[fewRequests].OfBatchClient() || admit(t, c, "tablet").OfBatchClient() {
		t.Error("it was taken for one too soon, never, or for too long")
	}
}

func TestARequestQueuesOnceAndHoldsOneSlot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newControl(1<<40, 1, Limits{})
		ticket := admit(t, c, "uploader")
		hold := func() func() {
			release, err := ticket.HoldSlot(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			return release
		}
		first, second := hold(), hold() // for two shards
		begun := crowd(t.Context(), t, c, 2*slotsPerCore)
		first()
		first()
		synctest.Wait()
		if begun.Load() != slotsPerCore-1 {
			t.Errorf("%d began while it waited for one shard", begun.Load())
		}
		second()
		hold()()
		synctest.Wait()
		if begun.Load() != slotsPerCore {
			t.Errorf("%d began once it had stopped waiting", begun.Load())
		}
	})
}

func TestASlowLeaderKeepsOutOnlyItsOwnUploads(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const slow, healthy, bound = 1, 2, 2 * leastCommitsPerCore * int(slowCommit/time.Second)
		c := newControl(2<<30, 1, Limits{})
		var calls []func()
		ticket := admit(t, c, "uploader")
		commit := func(leader uint64, waited time.Duration) error {
			if err := ticket.ShedForLeader(leader, waited); err != nil {
				return err
			}
			done, err := ticket.Forward(t.Context(), leader, 20<<10)
			calls = append(calls, done)
			return err
		}
		for commit(slow, time.Second) == nil && len(calls) <= bound {
		}
		if refusal := wire.RefusalFor(commit(slow, time.Hour)); len(calls) != bound || refusal.Code != wire.CodeOverloaded || refusal.RetryAfter() > time.Second {
			t.Fatalf("after %d calls: %v, for %v", len(calls), refusal, refusal.RetryAfter())
		}
		start := time.Now()
		if commit(healthy, 0) != nil || c.ShedEarly(0, true) != nil || c.Shed(0) != nil || time.Since(start) > 0 {
			t.Error("a device of another leader was refused or held up")
		}
		for _, done := range calls[:bound/6] {
			done()
		}
		if commit(slow, 0) == nil || commit(slow, time.Minute) != nil {
			t.Error("short of the bound, the oldest do not get in first")
		}
	})
}

func TestOneLeaderGetsHalfOfTheSlots(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ticket, calls := admit(t, newControl(2<<30, 1, Limits{}), "uploader"), 0
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for ; ctx.Err() == nil; calls++ {
			_, _ = ticket.Forward(ctx, 1, 100)
		}
		if calls-1 != slotsPerCore/2 {
			t.Errorf("%d calls began", calls-1)
		}
	})
}

func TestANodeWithSpareCPUKeepsDevicesUntilItsSlotsAreFull(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newControl(1<<40, 1, Limits{})
		crowd(t.Context(), t, c, slotsPerCore)
		if c.ShedEarly(0, true) == nil {
			t.Error("a node without spare CPU let a newcomer in")
		}
		c.SpareCPU = func() bool { return true }
		if err := c.ShedEarly(0, true); err != nil {
			t.Errorf("a node that only waits for others: %v", err)
		}
		crowd(t.Context(), t, c, slotsPerCore)
		if c.ShedEarly(0, true) == nil {
			t.Error("its queue has no bound")
		}
	})
}

func TestANodeThatIsCatchingUpSendsEachDeviceOnOnce(t *testing.T) {
	c := newControl(1<<40, 1, Limits{})
	c.CatchingUp = func() bool { return true }
	if err := c.ShedEarly(0, true); err == nil || wire.RefusalFor(err).RetryAfter() > time.Millisecond {
		t.Errorf("a newcomer got %v", err)
	}
	if err := c.ShedEarly(time.Millisecond, true); err != nil {
		t.Errorf("a device with nowhere else to go got %v", err)
	}
}
