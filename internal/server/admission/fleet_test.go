package admission

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/bubble"
)

// model is a node whose cores serve requests one after another, in a bubble's time.
type model struct {
	*Control
	cost atomic.Int64 // of a request, in nanoseconds

	mu     sync.Mutex
	freeAt time.Time
	busy   time.Duration
}

func newModel(perSecond int) *model {
	m := &model{Control: newControl(1<<40, 1, Limits{})}
	m.setSpeed(perSecond)
	return m
}

func (m *model) setSpeed(perSecond int) {
	m.cost.Store(int64(time.Second) / int64(perSecond))
}

func (m *model) serve(ctx context.Context, name string) {
	ticket, _ := m.Admit(name)
	defer ticket.Close()
	release, err := ticket.HoldSlot(ctx)
	if err != nil {
		return
	}
	defer release()
	m.mu.Lock()
	cost := time.Duration(m.cost.Load())
	m.freeAt, m.busy = time.Now().Add(max(time.Until(m.freeAt), 0)+cost), m.busy+cost
	done := m.freeAt
	m.mu.Unlock()
	time.Sleep(time.Until(done))
}

type visit struct {
	took     time.Duration
	refusals int
}

// storm has devices arrive evenly over the window at the first node. Each tries the nodes in rotation, as the client does.
func storm(ctx context.Context, nodes []*model, devices int, window time.Duration) []visit {
	const roundTrip = 200 * time.Millisecond
	visits := make([]visit, devices)
	var fleet sync.WaitGroup
	for i := range visits {
		time.Sleep(window / time.Duration(devices))
		fleet.Go(func() {
			v, start, random := &visits[i], time.Now(), rand.New(rand.NewPCG(1, uint64(i)))
			for waited := time.Duration(0); ; waited = time.Since(start) {
				node := nodes[v.refusals%len(nodes)]
				err := node.ShedEarly(waited, true)
				time.Sleep(roundTrip)
				if err == nil {
					node.serve(ctx, fmt.Sprint(i))
					v.took = time.Since(start)
					return
				}
				v.refusals++
				time.Sleep(time.Duration(float64(wire.RefusalFor(err).RetryAfter())*(1+random.Float64()/4)) + roundTrip)
			}
		})
	}
	fleet.Wait()
	return visits
}

func longest(visits []visit) time.Duration {
	return slices.MaxFunc(visits, func(a, b visit) int { return int(a.took - b.took) }).took
}

func TestABacklogKeepsTheNodeBusyAndIsServedOldestFirst(t *testing.T) {
	for _, slowStart := range []time.Duration{0, 15 * time.Second} {
		bubble.Test(t, func(t *testing.T) {
			const speed, devices, window = 60, 6000, 40 * time.Second
			node, start := newModel(speed/6), time.Now()
			time.AfterFunc(slowStart, func() { node.setSpeed(speed) }) // its caches were cold
			visits := storm(t.Context(), []*model{node}, devices, window)
			refusals := 0
			for _, v := range visits {
				refusals += v.refusals
			}
			if total := time.Since(start); node.busy < total*95/100 {
				t.Errorf("the node worked for %v of %v", node.busy, total)
			}
			// In strict order of arrival, the last to come would wait longest.
			if strict := node.busy - window; longest(visits) > strict*5/4 {
				t.Errorf("a device took %v, where strict order would take %v", longest(visits), strict)
			}
			if refusals > 6*devices {
				t.Errorf("%d refusals for %d devices", refusals, devices)
			}
		})
	}
}

func TestAMildOverloadCostsAMildWait(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		// Two seconds of work pile up.
		if took := longest(storm(t.Context(), []*model{newModel(100)}, 2200, 20*time.Second)); took > 5*time.Second {
			t.Errorf("a device took %v", took)
		}
	})
}

func TestABusyNodesDevicesGoToOneWithRoom(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		visits := storm(t.Context(), []*model{newModel(50), newModel(500)}, 6000, 20*time.Second)
		if i := slices.IndexFunc(visits, func(v visit) bool { return v.refusals > 1 }); i >= 0 {
			t.Errorf("device %d was sent away %d times", i, visits[i].refusals)
		}
		if took := longest(visits[len(visits)/2:]); took > 1500*time.Millisecond {
			t.Errorf("a device took %v", took)
		}
	})
}

func TestANodeThatIsNotServingShakesHandsWithOnlyAFew(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := New(1 << 40)
		letIn := func(serving bool) (n int) {
			for range 1000 {
				time.Sleep(time.Millisecond)
				if c.ShedEarly(time.Minute, serving) == nil {
					n++
				}
			}
			return n
		}
		if n := letIn(false); n == 0 || n > 40 {
			t.Errorf("while starting, it let in %d of 1,000 in a second", n)
		}
		if letIn(true) != 1000 {
			t.Error("once started, it turned devices away")
		}
	})
}
