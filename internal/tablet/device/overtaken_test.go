package device_test

import (
	"testing"

	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// A call that follows its record keeps its old number, and so can stand before an edit that is saved already.
func TestSavedAddShowsOnceBehindAnUnsavedEdit(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 1)
	ana := newTablet(t, site.Config("ana"), orders)
	ana.sync(site.Ctx)
	add := edit(pb.Edit_ADD, orders.Type, tally, "", "n", "8")
	first, err := ana.store.Enqueue(orders.Region, edit(pb.Edit_PATCH, orders.Type, tally, "", "by", "1"), add)
	must(t, err)
	u := &device.Upload{ID: 1, Edits: []int64{first + 1}}
	answer := &device.Answer{Upload: u, Epoch: ana.Groups(orders)[0].Epoch, Receipt: site.Write(orders.Region, add)}
	must(t, ana.store.SaveQueue(&device.QueueChange{Sealed: []*device.Upload{u}, Answered: []*device.Answer{answer}}))
	must(t, ana.store.Close())

	ben := open(t, ana.path, site.Config("ben"))
	ben.sync(site.Ctx)
	if n, by := ben.field(orders, tally, "n"), ben.field(orders, tally, "by"); n != "8" || by != "1" {
		t.Errorf("the tally shows %s, by %s", n, by)
	}
}
