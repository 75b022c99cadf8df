package cores

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestCoresFollowTheLoad(t *testing.T) {
	g := governor{all: 32, inUse: 32}
	for _, step := range []struct {
		why     string
		periods int
		load    float64
		wait    time.Duration
		want    int
	}{
		{"a short lull changes nothing", calmPeriods - 1, 0.2, 0, 32},
		{"a long one leaves one core", 1, 0.2, 0, 1},
		{"which may be fairly busy", 3 * calmPeriods, 0.6, 0, 1},
		{"a full core brings more at once", 1, 0.95, 0, 4},
		{"and so on", 1, 3.9, 0, 16},
		{"up to all", 1, 15.9, 0, 32},
		{"a steady load keeps room above it", 3 * calmPeriods, 3.2, 0, 8},
		{"an idle server keeps one", calmPeriods, 0, 0, 1},
		{"goroutines that wait get a spare core", 1, 0.5, 2 * longWait, 2},
		{"and keep it, but get no more", 3 * calmPeriods, 0.5, 2 * longWait, 2},
	} {
		for range step.periods {
			g.observe(step.load, step.wait, false)
		}
		if g.inUse != step.want {
			t.Fatalf("%s: %d cores in use, want %d", step.why, g.inUse, step.want)
		}
	}
}

func TestAServerKeepsItsCoresWhileRequestsQueue(t *testing.T) {
	g := governor{all: 4, inUse: 1}
	for period := range 5 * calmPeriods {
		g.observe(0.4, 0, period%(calmPeriods/2) == 0)
		if g.inUse != 4 {
			t.Fatalf("%d cores in use after %d periods", g.inUse, period)
		}
	}
}

// Without the gate, the goroutine that yields would stand behind the whole crowd.
func TestACrowdAtAGateHoldsUpOtherWorkOnlyByAFew(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	gate, crowd := make(Gate, 8), 2000
	var arrived, begun atomic.Int64
	var requests sync.WaitGroup
	for range cap(gate) {
		gate <- struct{}{}
	}
	for range crowd {
		requests.Go(func() {
			arrived.Add(1)
			gate.Pass()
			begun.Add(1)
		})
	}
	for arrived.Load() < int64(crowd) {
		runtime.Gosched()
	}
	for range cap(gate) {
		<-gate
	}
	for before := int64(0); before < int64(crowd); before = begun.Load() {
		runtime.Gosched()
		if ahead := begun.Load() - before; ahead > int64(8*cap(gate)) {
			t.Fatalf("%d requests went ahead", ahead)
		}
	}
	requests.Wait()
	if !gateFilled.Swap(false) {
		t.Error("the governor would not hear of the queue")
	}
}

func TestGovernGivesBackEveryCore(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { Govern(ctx, func() time.Duration { return 0 }, func(time.Time) {}) })
	for deadline := time.Now().Add(2 * time.Minute); runtime.GOMAXPROCS(0) > 1; time.Sleep(period) {
		if time.Now().After(deadline) {
			t.Error("an idle process kept its cores")
			break
		}
	}
	cancel()
	running.Wait()
	if got := runtime.GOMAXPROCS(0); got != All {
		t.Errorf("%d cores afterwards, want %d", got, All)
	}
}
