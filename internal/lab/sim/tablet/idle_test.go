package tablet

import (
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/report"
)

func TestOnlyBurstsThatLeadToNothingAreHeartbeats(t *testing.T) {
	var m idleMeter
	var carried int64
	now := time.Now()
	read := func(after time.Duration, bytes int64, upToDate bool) {
		now = now.Add(after)
		m.read(now, carried, upToDate)
		carried += bytes
	}
	read(0, 5000, false) // the first sync
	read(8*time.Second, 20, true)
	read(time.Millisecond, 9, true)
	carried += 10 // its answer
	read(3*time.Second, 700, true)
	m.busy()
	read(8*time.Second, 29, true)
	m.settle(carried)
	if want := (report.Idle{Heartbeats: 2, Time: 16 * time.Second, Bytes: 68}); m.total != want {
		t.Errorf("got %+v, want %+v", m.total, want)
	}
}
