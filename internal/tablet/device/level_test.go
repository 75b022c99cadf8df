package device_test

import (
	"fmt"
	"maps"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

// The office writes more than the link carries, and records change groups at every drop.
func TestASyncEndsWhileMovesAndWritesOutrunTheLink(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			r, drops := newRoamers(t, seed), 0
			config := r.site.Config("ana")
			config.Dial = (&devicetest.Link{Allow: func(string) (int, int, error) { return 20_000, 0, nil }}).Dial
			witness := newTablet(t, r.site.Config("witness"), orders)
			var states []content
			note := func() {
				witness.sync(r.site.Ctx)
				states = append(states, witness.copyOf(orders, record.Range{}))
			}
			config.Observer.Failure = func(string, error) {
				if drops++; drops > 300 {
					t.Fatal("the sync is chasing the head")
				}
				r.stir(45)
				note()
			}
			note()
			tab := newTablet(t, config, orders)
			tab.sync(r.site.Ctx)
			t.Logf("%d drops", drops)
			for _, state := range states {
				if maps.Equal(state, tab.shown(orders)) && tab.Groups(orders).Ready(device.Need{}) {
					return
				}
			}
			t.Errorf("the tablet's %d records are no state that the table had", len(tab.shown(orders)))
		})
	}
}
