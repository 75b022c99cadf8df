package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/bubble"
)

func TestOnlyACrowdOfBulkTransfersGivesWayAndOnlyInAnOverload(t *testing.T) {
	for name, test := range map[string]struct{ ordinary, unfinished, want int }{
		"a crowd in an overload": {ordinary: 100, unfinished: 100, want: 2},
		"a few in an overload":   {ordinary: 2000, unfinished: 100, want: 40},
		"a crowd on a calm node": {ordinary: 100, want: 40},
	} {
		bubble.Test(t, func(t *testing.T) {
			c := newControl(1<<40, 1, Limits{ShortQueue: time.Millisecond})
			for i := range test.ordinary {
				ticket, _ := c.Admit(fmt.Sprint(i))
				if release, _ := ticket.HoldSlot(t.Context()); i >= test.unfinished {
					release()
				}
			}
			offer := func() (started int) {
				for range 20 {
					ticket, _ := c.Admit("returning")
					if err := ticket.GoBulk(); err == nil {
						started++
					} else if wire.RefusalFor(err).RetryAfter() == 0 {
						t.Errorf("%s: %v has no time to retry", name, err)
					}
					ticket.Close()
				}
				time.Sleep(time.Second)
				return started
			}
			offer()
			if started := offer() + offer(); started != test.want {
				t.Errorf("%s: %d of 40 started in two seconds, not %d", name, started, test.want)
			}
		})
	}
}
