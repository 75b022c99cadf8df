package device_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
	"github.com/grouplog/grouplog/proto/pb"
)

// The tally's second add cannot share an upload with its first, and waits for that one's receipt.
func TestTheEndOfAnUploadChangesNoOrder(t *testing.T) {
	t.Parallel()
	for _, sealedEarlier := range []bool{false, true} {
		site := siteWithTally(t, 1)
		var saved []int64
		config := site.Config("ana")
		config.Observer.Receipt = func(u *device.Upload, _ *pb.Receipt) { saved = append(saved, u.Edits...) }
		tab := newTablet(t, config, orders)
		enqueue := func(edits ...*pb.Edit) {
			_, err := tab.store.Enqueue(orders.Region, edits...)
			must(t, err)
		}
		add := edit(pb.Edit_ADD, orders.Type, tally, "", "n", "1")
		enqueue(add, devicetest.Noise(orders.Type, "scan", "p", 40_000))
		if sealedEarlier {
			cut := site.Config("ana")
			cut.Observer.Request = func(string, *pb.SyncRequest, []*device.Upload) { must(t, tab.store.Close()) }
			d, err := device.New(tab.store, cut)
			must(t, err)
			if _, err := d.Sync(site.Ctx); err == nil {
				t.Fatal("it stored the receipts")
			}
			tab = open(t, tab.path, config)
		}
		enqueue(add, edit(pb.Edit_PUT, orders.Type, "other", "p", "n", "1"))
		tab.sync(site.Ctx)
		if !slices.Equal(saved, []int64{1, 2, 3, 4}) {
			t.Errorf("sealed earlier %v: the edits were saved in the order %v", sealedEarlier, saved)
		}
	}
}

func TestCallsThatWaitForTheirOwnRecordsShareOneRoundTrip(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 1)
	tab := newTablet(t, site.Config("ana"), orders)
	tab.sync(site.Ctx)
	forEach := func(edits ...func(id string) *pb.Edit) (requests int) {
		for i := range 20 {
			for _, e := range edits {
				must(t, tab.store.Apply("", []sqlstore.Edit{{Region: orders.Region, Edit: e(fmt.Sprint(i))}}))
			}
		}
		return int(tab.sync(site.Ctx).Requests)
	}
	overwrite := func(id string) *pb.Edit { return edit(pb.Edit_PUT, orders.Type, id, "p", "n", "1") }
	patch := func(id string) *pb.Edit { return edit(pb.Edit_PATCH, orders.Type, id, "", "n", "2") }
	remove := func(id string) *pb.Edit {
		return &pb.Edit{Op: pb.Edit_DELETE, Type: orders.Type, Id: id, SeenHash: new(uint64(0))}
	}
	if n := forEach(overwrite, patch); n != 1 {
		t.Errorf("new records and their patches took %d requests", n)
	}
	if n := forEach(patch, remove); n != 1 {
		t.Errorf("patches and deletes took %d requests", n)
	}
	if n := forEach(overwrite, remove, overwrite); n != 2 {
		t.Errorf("deletes and new records took %d requests", n)
	}
	tab.sameAsFresh(site, orders)
}

func TestEditsThatAreQueuedRawWaitForNoPutOrDelete(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 1)
	tab := newTablet(t, site.Config("ana"), orders)
	put, patch := edit(pb.Edit_PUT, orders.Type, "a", "p", "n", "1"), edit(pb.Edit_PATCH, orders.Type, "a", "", "n", "2")
	patch.SeenPlace = put.Place
	_, err := tab.store.Enqueue(orders.Region, put, patch, edit(pb.Edit_DELETE, orders.Type, "a", ""), put, patch)
	must(t, err)
	if n := tab.sync(site.Ctx).Uploads; n != 1 {
		t.Errorf("they took %d uploads", n)
	}
}
