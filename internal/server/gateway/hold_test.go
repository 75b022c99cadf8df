package gateway

import (
	"testing"
	"time"
)

func TestASwampedNodeHoldsChangesBackWhileTheyFitAQueue(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		busy           busyness
		bytesPerSecond int
		gap            time.Duration
	}{
		"calm":               {0.1, 1000, leastGap},
		"full, but in time":  {1, 1000, longestGap},
		"swamped":            {2, 1000, longestHold},
		"swamped, and large": {2, mostGathered / 2, 2 * time.Second},
		"swamped, and huge":  {2, 10 * mostGathered, longestGap},
	} {
		p, now, gap := paces{}, time.Unix(1e9, 0), 100*time.Millisecond
		if wait := p.wait("r", now); wait != 0 {
			t.Errorf("%s: a first change waits %v", name, wait)
		}
		for range 20 {
			p.sent("r", now, volume{1, int(gap.Seconds() * float64(c.bytesPerSecond))}, c.busy)
			gap = max(p.wait("r", now), passPause)
			now = now.Add(gap)
			p.forgetOld(now)
		}
		if (gap - c.gap).Abs() > 10*time.Millisecond {
			t.Errorf("%s: changes gather for %v, not %v", name, gap, c.gap)
		}
	}
}
