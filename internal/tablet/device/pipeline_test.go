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

// queueLong queues each edit as a call, with another after it that fills the rest of an upload.
func (tab *tablet) queueLong(edits ...*pb.Edit) {
	for i, e := range edits {
		must(tab.t, tab.store.Apply("", []sqlstore.Edit{{Region: orders.Region, Edit: e}}))
		_, err := tab.store.Enqueue(orders.Region, devicetest.Noise(orders.Type, fmt.Sprint("scan", i), "p", 9_000))
		must(tab.t, err)
	}
}

func step(id string, n int) *pb.Edit {
	return edit(pb.Edit_APPEND, orders.Type, id, "", "log", fmt.Sprint(n))
}

func TestALongQueueOfOneRecordTakesOneRequest(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 1)
	tab := newTablet(t, site.Config("ana"), orders)
	tab.sync(site.Ctx)
	tab.queueLong(step(tally, 1), step(tally, 2), step(tally, 3), step(tally, 4), step(tally, 5))
	result := tab.sync(site.Ctx)
	if got := tab.field(orders, tally, "log"); result.Requests != 1 || result.Uploads < 5 || got != "[1,2,3,4,5]" {
		t.Errorf("%s after %+v", got, result)
	}
}

func TestCallsInLaterUploadsFailWithTheirPremise(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 1)
	tab := newTablet(t, site.Config("ana"), orders)
	tab.sync(site.Ctx)
	claim := step(tally, 1)
	claim.Require = []*pb.Field{{Name: "n", Value: []byte("0")}}
	tab.queueLong(claim, step(tally, 2), step(tally, 3), step(tally, 4))
	site.Write(orders.Region, edit(pb.Edit_ADD, orders.Type, tally, "", "n", "1"))
	tab.sync(site.Ctx)
	var codes []string
	for _, p := range tab.problems() {
		codes = append(codes, p.Outcome.Rejection.GetCode())
	}
	if got := tab.field(orders, tally, "log"); got != "" || !slices.Equal(codes, []string{"precondition_failed", "aborted", "aborted", "aborted"}) {
		t.Errorf("the log is %q, with the problems %v", got, codes)
	}
	tab.sameAsFresh(site, orders)
}

// The store is opened again after the first receipt, so that the recalled calls' uploads are sent once more without them.
func TestCallsBehindAFailedOneApplyOnceAndInOrder(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 1)
	config := site.Config("ana")
	var tab *tablet
	cut := config
	cut.Observer.Receipt = func(*device.Upload, *pb.Receipt) { must(t, tab.store.Close()) }
	tab = newTablet(t, cut, orders)
	tab.sync(site.Ctx)
	tab.queueLong(edit(pb.Edit_ADD, orders.Type, tally, "", "n", "1"), step(tally, 1), step(tally, 2), step(tally, 3), step(tally, 4))
	site.Write(orders.Region, edit(pb.Edit_PATCH, orders.Type, tally, "", "n", `"text"`))
	if _, err := tab.Sync(site.Ctx); err == nil {
		t.Fatal("it stored every receipt")
	}
	tab = open(t, tab.path, config)
	tab.sync(site.Ctx)
	if got := tab.field(orders, tally, "log"); got != "[1,2,3,4]" || len(tab.problems()) != 1 {
		t.Errorf("the log is %s, with the problems %+v", got, tab.problems())
	}
	tab.sameAsFresh(site, orders)
}
