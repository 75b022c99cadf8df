package device_test

import (
	"context"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestATableThatCannotComeLosesItsTurn(t *testing.T) {
	t.Parallel()
	site, south := siteWithTally(t, 1), record.Table{Region: "south", Type: orders.Type}
	a, m := record.Places("a", "a"), record.Places("m", "m")
	for _, fault := range []string{"forbidden", "unavailable"} {
		t.Run(fault, func(t *testing.T) {
			var down, arrived, live atomic.Bool
			var requests atomic.Int64
			config := site.Config(fault)
			config.Token = exchange.FixedToken(site.Token(fault, "north/*")) // so that the outage lets no group through either
			down.Store(fault == "unavailable")
			config = withOutage(t, site, config, south.Region, &down)
			config.Order = func() []device.Need {
				return []device.Need{{Table: south, Ranges: []record.Range{m}}, {Table: south, Ranges: []record.Range{a}}, {Table: orders}}
			}
			observe := config.Observer.Request
			config.Observer.Request = func(address string, request *pb.SyncRequest, uploads []*device.Upload) {
				observe(address, request, uploads)
				live.CompareAndSwap(false, request.Live)
				requests.Add(1)
			}
			config.Observer.Table = func(record.Table, record.Position, device.Groups) { arrived.Store(true) }
			newTablet(t, config, south, orders).goLive()
			settled := func() bool { return arrived.Load() && live.Load() }
			site.Eventually("it settles or spins", func() bool { return settled() || requests.Load() > 8 })
			if !settled() {
				t.Errorf("after %d requests, the other table has come: %v, and one was live: %v", requests.Load(), arrived.Load(), live.Load())
			}
		})
	}
}

func TestNeedsKeepTheirOrderUnderLiveAndAfterAnOutage(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 1)
	south, z := record.Table{Region: "south", Type: orders.Type}, record.Places("z", "z")
	site.Write(south.Region, devicetest.Noise(south.Type, "1", "a", 1), devicetest.Noise(south.Type, "2", "z", 1))
	site.Split(south, "m")
	needs := []device.Need{{Table: orders}, {Table: south, Ranges: []record.Range{z}}, {Table: south}}
	for _, outage := range []bool{false, true} {
		var down atomic.Bool
		var requests atomic.Int64
		var first atomic.Pointer[record.Range]
		down.Store(outage)
		config := withOutage(t, site, site.Config("ana"), south.Region, &down)
		config.Order = func() []device.Need { return needs }
		tokens := map[bool]string{true: site.Token("ana", "north/*"), false: site.Token("ana")} // so that the outage lets no group through
		config.Token = func(context.Context, bool) (string, error) { return tokens[down.Load()], nil }
		config.Observer.Part = func(table record.Table, part *pb.Part) {
			if table == south {
				first.CompareAndSwap(nil, new(record.RangeOf(part.Range)))
			}
		}
		config.Observer.Status = func(s device.Status) { requests.Store(int64(s.Requests)) }
		tablet := newTablet(t, config, orders)
		tablet.goLive()
		site.Eventually("it is live", func() bool { return tablet.Status().Phase == device.UpToDate })
		before := requests.Load()
		devicetest.Must(t, tablet.SetNeeds(needs))
		site.Eventually("it has asked twice", func() bool { return requests.Load() >= before+2 || tablet.Ready(needs[2]) })
		down.Store(false)
		site.Eventually("all has come", func() bool { return tablet.Ready(needs[2]) && tablet.Status().Phase == device.UpToDate })
		if !first.Load().Overlaps(z) {
			t.Errorf("with an outage: %v, the first need came only with the rest of its table", outage)
		}
	}
}

func TestManyNeedsComeInTheirOrder(t *testing.T) {
	t.Parallel()
	site, south := siteWithTally(t, 1), record.Table{Region: "south", Type: orders.Type}
	var needs []device.Need
	for i := range 40 {
		place := strconv.Itoa(199 - i)
		site.Write(south.Region, devicetest.Noise(south.Type, place, place, 1))
		site.Split(south, place)
		needs = append(needs, device.Need{Table: south, Ranges: []record.Range{record.Places(place, place)}})
	}
	config := site.Config("ana")
	config.Order = func() []device.Need { return needs }
	var starts []record.Key
	config.Observer.Part = func(_ record.Table, part *pb.Part) { starts = append(starts, record.RangeOf(part.Range).Low) }
	tablet := newTablet(t, config, south)
	_, err := tablet.Sync(site.Ctx)
	if slices.Reverse(starts); err != nil || len(starts) != len(needs) || !slices.IsSorted(starts) {
		t.Errorf("the groups came in the reverse of %q: %v", starts, err)
	}
}
