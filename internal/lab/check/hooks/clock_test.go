package hooks

import (
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
)

func TestOnlyTheWallClockJumps(t *testing.T) {
	installClock()
	before := clock.Now()
	skew.Store(int64(-24 * time.Hour))
	defer skew.Store(0)
	if elapsed := clock.Since(before); elapsed < 0 || elapsed > time.Hour {
		t.Errorf("the monotonic clock moved by %v", elapsed)
	}
	if elapsed := clock.Since(before.Round(0)); elapsed > -23*time.Hour {
		t.Errorf("the wall clock moved by %v", elapsed)
	}
}
