package admission

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/bubble"
)

func serving() bool { return true }

// heldVisit is a device's that can be held. It tries the nodes in rotation.
func heldVisit(ctx context.Context, nodes []*model, name string, headStart time.Duration) (v visit) {
	const roundTrip = 200 * time.Millisecond
	start := time.Now()
	for waited := time.Duration(0); ; waited = time.Since(start) {
		node := nodes[v.refusals%len(nodes)]
		err := node.Hold(ctx, waited+headStart, serving, func() error { return nil })
		time.Sleep(roundTrip)
		if err == nil {
			node.serve(ctx, name)
			return visit{time.Since(start), v.refusals}
		}
		v.refusals++
		time.Sleep(wire.RefusalFor(err).RetryAfter() + roundTrip)
	}
}

// heldStorm is storm for such devices. Each second the nodes hear of each other's waits.
func heldStorm(ctx context.Context, nodes []*model, devices int, window time.Duration) []visit {
	surveying, stop := context.WithCancel(ctx)
	var surveys, fleet sync.WaitGroup
	defer surveys.Wait()
	defer stop()
	surveys.Go(func() {
		for ; surveying.Err() == nil; time.Sleep(time.Second) {
			nodes[0].SetWaitsElsewhere(Waits{time.Hour, time.Hour})
			for i := 0; i < len(nodes) && len(nodes) > 1; i++ {
				nodes[i].SetWaitsElsewhere(nodes[1-i].Waits())
			}
		}
	})
	visits := make([]visit, devices)
	for i := range visits {
		time.Sleep(window / time.Duration(devices))
		fleet.Go(func() { visits[i] = heldVisit(ctx, nodes, fmt.Sprint(i), 0) })
	}
	fleet.Wait()
	return visits
}

func refusals(visits []visit) (sum int) {
	for _, v := range visits {
		sum += v.refusals
	}
	return sum
}

func TestHeldDevicesWaitForTheBacklogAloneAndAHeadStartSkipsIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const speed, devices, window = 100, 4000, 20 * time.Second
		nodes, urgent := []*model{newModel(speed)}, make(chan visit, 1)
		time.AfterFunc(window, func() { urgent <- heldVisit(t.Context(), nodes, "live", wire.HeadStart) })
		visits := heldStorm(t.Context(), nodes, devices, window)
		if strict := devices*time.Second/speed - window; longest(visits) > strict+time.Second || refusals(visits) > 0 {
			t.Errorf("a device took %v, where strict order would take %v; %d were refused", longest(visits), strict, refusals(visits))
		}
		if v := <-urgent; v.took > 2*time.Second {
			t.Errorf("one with a head start took %v", v.took)
		}
	})
}

func TestASlowNodeSendsOnOnlyWhatAnotherWouldServeSooner(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const devices, window = 6000, 20 * time.Second // ten seconds more than both can do, and 100 more than the first
		visits := heldStorm(t.Context(), []*model{newModel(50), newModel(150)}, devices, window)
		if longest(visits) > 20*time.Second || refusals(visits) > devices {
			t.Errorf("a device took %v, after %d refusals in all", longest(visits), refusals(visits))
		}
	})
}

func TestAFullRoomShedsTheNewestAndDevicesThatCannotBeHeldDoNotOvertake(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		node := newModel(50)
		node.room.size = 100
		time.AfterFunc(10*time.Second, func() {
			if node.ShedEarly(0, true) == nil || node.Shed(0) == nil || node.ShedEarly(time.Minute, true) != nil {
				t.Error("devices that cannot be held are not let in by their waits")
			}
			node.Control.mu.Lock()
			defer node.Control.mu.Unlock()
			if len(node.room.held) > node.room.size {
				t.Errorf("%d are held", len(node.room.held))
			}
		})
		visits := heldStorm(t.Context(), []*model{node}, 1500, 10*time.Second)
		if strict := 20 * time.Second; longest(visits) > strict*3/2 || refusals(visits) == 0 || len(node.room.held) > 0 {
			t.Errorf("a device took %v, where strict order would take %v; %d were refused", longest(visits), strict, refusals(visits))
		}
	})
}

func TestANodeThatLetsNobodyInSendsItsHeldDevicesOn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newControl(1<<40, 1, Limits{})
		c.SetWaitsElsewhere(Waits{time.Hour, time.Hour})
		crowd(t.Context(), t, c, 1000)
		c.handshaking.when = time.Now()
		var notices []time.Duration
		began := time.Now()
		err := c.Hold(t.Context(), 0, serving, func() error { notices = append(notices, time.Since(began)); return nil })
		if wire.RefusalFor(err).Code != wire.CodeOverloaded || !slices.Equal(notices, []time.Duration{firstNotice}) {
			t.Errorf("%v, after notices at %v", err, notices)
		}
		time.Sleep(2 * roomPeriod)
	})
}

func TestANodeIsHoldingForAsLongAsItsBacklogLasts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		node := newModel(100)
		for at, want := range map[time.Duration]bool{100 * time.Millisecond: false, 5 * time.Second: true, 17 * time.Second: true, 22 * time.Second: false} {
			time.AfterFunc(at, func() {
				if node.Holding() != want || node.HoldsOnlyOrdinary() != want {
					t.Errorf("after %v, holding is not %v", at, want)
				}
			})
		}
		heldStorm(t.Context(), []*model{node}, 2000, 5*time.Second)
		time.Sleep(time.Minute)
	})
}
