package device_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

const revisits = 40

// queueRevisits queues about 40 kB, in which each add to the tally follows one that fails.
func (tab *tablet) queueRevisits() {
	for i := range revisits {
		_, err := tab.store.Enqueue(orders.Region,
			edit(pb.Edit_ADD, orders.Type, tally, "", "text", "1"), edit(pb.Edit_ADD, orders.Type, tally, "", "n", "1"),
			devicetest.Noise(orders.Type, fmt.Sprint("scan", i), "p", 1000))
		must(tab.t, err)
	}
}

func TestAQueueThatRevisitsItsRecordsTakesOneRequestAndGetsThroughAPoorLink(t *testing.T) {
	t.Parallel()
	for _, betweenDrops := range []int{0, 24 << 10} {
		site := siteWithTally(t, 1)
		site.Write(orders.Region, edit(pb.Edit_PATCH, orders.Type, tally, "", "text", `"a"`))
		link := &devicetest.Link{Allow: func(string) (int, int, error) { return 0, betweenDrops, nil }}
		config := site.Config("ana")
		config.Dial = link.Dial
		tab := newTablet(t, config, orders)
		tab.sync(site.Ctx)
		tab.queueRevisits()
		ctx, cancel := context.WithTimeout(site.Ctx, time.Minute)
		defer cancel()
		result := tab.sync(ctx)
		if got := tab.field(orders, tally, "n"); got != fmt.Sprint(revisits) || len(tab.problems()) != revisits || betweenDrops == 0 && result.Requests != 1 {
			t.Errorf("with %d bytes between drops the tally is %s, after %+v with %d problems", betweenDrops, got, result, len(tab.problems()))
		}
		tab.sameAsFresh(site, orders)
	}
}
