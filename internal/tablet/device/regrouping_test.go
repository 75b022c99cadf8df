package device_test

import (
	"fmt"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestASyncEndsWhileMovesAndATrimFollowEveryDrop(t *testing.T) {
	t.Parallel()
	r := newRoamers(t, 0)
	r.syncWithDrops(t, r.site.Config("ana"), func() {
		r.stir(0)
		r.site.Trim()
	})
}

func TestASyncEndsWhileARegroupingFollowsEveryDropToo(t *testing.T) {
	t.Parallel()
	for _, rewrites := range []int{0, 6} { // 6 take most of what the link carries
		t.Run(fmt.Sprint("rewrites=", rewrites), func(t *testing.T) {
			t.Parallel()
			regroupAtEveryDrop(t, rewrites)
		})
	}
}

func regroupAtEveryDrop(t *testing.T, rewrites int) {
	r, staged := newRoamers(t, 0), map[record.GroupID]bool{}
	config := r.site.Config("ana")
	config.Observer.Part = func(_ record.Table, part *pb.Part) { staged[record.GroupID(part.Group)] = true }
	config.Observer.Commit = func(c *device.Commit) {
		for _, id := range c.Unstage {
			delete(staged, id)
		}
	}
	most := 0
	r.syncWithDrops(t, config, func() {
		most = max(most, len(staged))
		r.stir(rewrites)
		if place := fmt.Sprint("p", 1+r.random.IntN(9)); !r.site.Merge(orders, place) {
			r.site.Split(orders, place)
		}
		r.site.Trim()
	})
	if most > 10 {
		t.Errorf("%d groups were staged at once, of a table that never had over 10", most)
	}
}

// syncWithDrops gives a new tablet its first sync, on a link that drops every 20 kB.
func (r *roamers) syncWithDrops(t *testing.T, config device.Config, atDrop func()) {
	drops := 0
	config.Dial = (&devicetest.Link{Allow: func(string) (int, int, error) { return 20_000, 0, nil }}).Dial
	config.Observer.Failure = func(string, error) {
		if drops++; drops > 200 {
			t.Fatal("the sync has not ended after 200 connections")
		}
		atDrop()
	}
	newTablet(t, config, orders).sync(r.site.Ctx)
	t.Logf("%d drops", drops)
}
