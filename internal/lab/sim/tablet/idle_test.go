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
	read(8*time.Second, 29, true)
	read(8*time.Second, 20, true)
	read(time.Millisecond, 9, true)
	carried += 10 // its answer
	change := func(after time.Duration) {
		read(after, 700, true)
		m.busy()
	}
	change(3*time.Second - time.Millisecond)
	read(5*time.Second, 29, true) // on the beat
	change(3 * time.Second)
	read(8*time.Second, 29, true) // put off, so left out
	change(3 * time.Second)
	read(time.Second, 29, true) // early
	m.settle(carried)
	if want := (report.Idle{Heartbeats: 3, Time: (8 + 8 + 4) * time.Second, Bytes: 39 + 29 + 29}); m.total != want {
		t.Errorf("got %+v, want %+v", m.total, want)
	}
}
