package admission

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

// steadyLink moves bytes at a fixed rate, and keeps its request waiting unless that is negative.
type steadyLink struct {
	ticket  *Ticket
	since   time.Time
	rate    float64
	aborted atomic.Bool
}

func (l *steadyLink) Progress() (int64, bool) {
	return int64(time.Since(l.since).Seconds() * max(l.rate, 0)), l.rate >= 0
}

func (l *steadyLink) Abort() {
	if !l.aborted.Swap(true) {
		l.ticket.Close()
	}
}

func watch(t *testing.T, c *Control, device any, rate float64, body int) *steadyLink {
	l := &steadyLink{ticket: admit(t, c, device), since: time.Now(), rate: rate}
	_ = l.ticket.Add(body) // a refused one stays too, which is worse than in a node
	l.ticket.Watch(l)
	t.Cleanup(l.Abort)
	return l
}

func TestSlowLinksCannotKeepOthersOut(t *testing.T) {
	for _, crowd := range []struct {
		rate float64
		body int
	}{{0, 0}, {0.2, 0}, {200, 0}, {0.2, 1 << 20}} {
		t.Run(fmt.Sprint(crowd), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := New(256 << 20)
				spared := []*steadyLink{watch(t, c, "poor link", 300, 1<<20), watch(t, c, "fringe", 50_000, 0), watch(t, c, "committing", -1, 0)}
				for device := 0; c.Full() == nil; device++ {
					watch(t, c, device, crowd.rate, crowd.body)
				}
				time.Sleep((slowChecks+1)*checkPeriod + time.Millisecond)
				if c.ShedEarly(0, true) != nil || admit(t, c, "photo").Add(4<<20) != nil {
					t.Error("others are still refused")
				}
				time.Sleep(time.Hour)
				for _, l := range spared {
					if l.aborted.Load() {
						t.Errorf("%s was cut off", l.ticket.name)
					}
				}
			})
		})
	}
}

func TestOnlyAStalledLinkIsCutOffWhileThereIsRoom(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := New(256 << 20)
		stalled, trickle := watch(t, c, "stalled", 0, 0), watch(t, c, "trickle", 0.2, 60<<20)
		time.Sleep(stalledChecks*checkPeriod - time.Millisecond)
		early := stalled.aborted.Load()
		time.Sleep(time.Hour)
		if early || !stalled.aborted.Load() || trickle.aborted.Load() {
			t.Errorf("cut off: early %t, stalled %t, trickle %t", early, stalled.aborted.Load(), trickle.aborted.Load())
		}
	})
}
