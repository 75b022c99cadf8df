package route_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

const relay = 3

var (
	codes  = record.Table{Region: record.FleetRegion, Type: "code"}
	orders = record.Table{Region: "north", Type: "order"}
)

// fillCache has the relay keep the reply to a new device, and checks that it is a holder's.
func (s site) fillCache(table record.Table) {
	s.t.Helper()
	const sent = `grouplog_kept_replies_total{result="sent"}`
	want, before := s.fresh(table, 0), s.metric(relay, sent)
	s.Eventually("the relay answers from its memory", func() bool {
		if got := s.fresh(table, relay); got != want {
			s.t.Fatalf("the relay sent %s, and a holder %s", got, want)
		}
		return s.metric(relay, sent) > before
	})
}

func TestARelayKeepsPopularRepliesAndNeverSendsAnOldOne(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Relays: 1})
	for _, table := range []record.Table{codes, orders} {
		s.fillCache(table) // while it is empty
		for i := range 4 {
			s.put(table, fmt.Sprint("id", i))
			s.fillCache(table)
		}
		if !s.Split(table, "id1") {
			t.Fatal("no split")
		}
		s.fillCache(table)
		s.Trim()
		s.put(table, "id0")
		s.fillCache(table)
	}
}

func TestACachedReplyIsAsOfTheDevicesOwnUploadToAnotherTable(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Relays: 1})
	s.put(orders, "a")
	s.fillCache(orders)
	const fetched = `grouplog_kept_replies_total{result="fetched"}`
	before, store := s.metric(relay, fetched), device.NewLight()
	position := s.put(record.Table{Region: orders.Region, Type: "note"}, "b").Position
	store.Enqueue(orders.Region, devicetest.Noise("note", "c", "", 10))
	d := s.tablet(store, orders, relay)
	_, err := s.sync(s.Ctx, d, orders)
	must(t, err)
	if got := d.Groups(orders)[0].Position; got <= record.Position(position) || s.metric(relay, fetched) != before {
		t.Errorf("the table is as of %d, after uploads past %d, and was fetched %v more times", got, position, s.metric(relay, fetched)-before)
	}
}

func TestLiveDevicesOnARelayGetEveryChange(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	s := newSite(t, localcluster.Options{Relays: 1})
	ctx, stop := context.WithCancel(s.Ctx)
	d := s.tablet(device.NewLight(), codes, relay)
	var live sync.WaitGroup
	live.Go(func() { _ = d.Live(ctx) }) // if it ends early, no change arrives
	defer live.Wait()
	defer stop()
	work := func() float64 {
		return s.metric(relay, `grouplog_kept_replies_total{result="sent"}`) + s.metric(relay, "grouplog_live_shared_plans_total") + s.metric(relay, "grouplog_live_own_rounds_total")
	}
	for version := uint64(1); version <= 3; version++ {
		s.put(codes, "a")
		s.Eventually("the change arrives", func() bool {
			groups := d.Groups(codes)
			return len(groups) > 0 && groups[0].Version == record.Version(version)
		})
		before := work()
		time.Sleep(2 * time.Second)
		if more := work() - before; more > 1 { // a feed's first answer has all planned again
			t.Errorf("the table was looked at %v times while nothing changed", more)
		}
	}
}

func TestARelayThatIsCutOffStaleOrKilledCostsOnlyTime(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	s := newSite(t, localcluster.Options{Relays: 1, Partitionable: true})
	s.put(codes, "a")
	same := func(what string, nodes ...int) {
		t.Helper()
		if got, want := s.fresh(codes, nodes...), s.fresh(codes, 0); got != want {
			t.Fatalf("%s: a device holds %s, and a holder %s", what, got, want)
		}
	}

	s.fillCache(codes)
	must(t, s.Partition([]int{relay}, []int{0, 1, 2}))
	s.put(codes, "b")
	ctx, cancel := context.WithTimeout(s.Ctx, 4*time.Second)
	defer cancel()
	if held, err := s.sync(ctx, s.tablet(device.NewLight(), codes, relay), codes); err == nil || held != "" {
		t.Fatalf("a relay that is cut off sent %q, and the sync ended with %v", held, err)
	}
	same("cut off", relay, 1)
	s.Heal()
	same("healed", relay)

	s.fillCache(codes)
	must(t, s.Pause(relay))
	s.put(codes, "c")
	same("paused", relay, 1)
	must(t, s.Resume(relay))
	same("resumed", relay)

	for holder := range 3 { // one of them is the one that it checks with
		s.fillCache(codes)
		must(t, s.Kill(holder))
		s.put(codes, "d")
		if got, want := s.fresh(codes, relay), s.fresh(codes, (holder+1)%3); got != want {
			t.Fatalf("without node %d: the relay sent %s, and a holder %s", holder, got, want)
		}
		must(t, s.Start(holder))
		must(t, s.WaitSettled(s.Ctx))
	}

	must(t, s.Kill(relay))
	same("killed", relay, 1)
}
