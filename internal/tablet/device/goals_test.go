package device_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// tenGroups has a group for each of the places p0 to p9, which load writes to.
func tenGroups(site *devicetest.Site, table record.Table) {
	for i := range 10 {
		site.Write(table.Region, edit(pb.Edit_PUT, table.Type, fmt.Sprint("first", i), fmt.Sprint("p", i), "n", "0"))
		site.Split(table, fmt.Sprint("p", i))
	}
}

// add has the office create so many records of 1 kB, all over a table.
func add(site *devicetest.Site, table record.Table, name string, records int) {
	var edits []*pb.Edit
	for i := range records {
		edits = append(edits, devicetest.Noise(table.Type, fmt.Sprint(name, "-", i), fmt.Sprint("p", i%10), 1000))
	}
	site.Write(table.Region, edits...)
}

func TestAResumedSyncFetchesNothingThatWasWrittenAfterItBegan(t *testing.T) {
	t.Parallel()
	for _, held := range []bool{false, true} {
		t.Run(fmt.Sprint("held=", held), func(t *testing.T) {
			t.Parallel()
			site := devicetest.NewSite(t, 1)
			tenGroups(site, orders)
			config, drops := site.Config("ana"), 0
			config.Dial = (&devicetest.Link{Allow: func(string) (int, int, error) { return 100_000, 0, nil }}).Dial
			config.Observer.Failure = func(string, error) {
				drops++
				add(site, orders, fmt.Sprint("later", drops), 100)
				site.Split(orders, fmt.Sprint("p", 9-drops%10))
			}
			tab := newTablet(t, config, orders)
			if held {
				tab.sync(site.Ctx)
			}
			add(site, orders, "before", 400)
			if result := tab.sync(site.Ctx); drops < 4 || result.PartBytes > 440_000 || len(tab.shown(orders)) != 410 {
				t.Errorf("%d drops, %d bytes and %d records", drops, result.PartBytes, len(tab.shown(orders)))
			}
		})
	}
}

// The edit is large, so it is saved after its table has come.
func TestALateEditTakesOnlyItsOwnGroupFurther(t *testing.T) {
	t.Parallel()
	for _, place := range []string{"p3", "p7"} { // the tablet has not seen its record go to the second
		t.Run(place, func(t *testing.T) {
			t.Parallel()
			site := devicetest.NewSite(t, 1)
			tenGroups(site, orders)
			config, meanwhile := site.Config("ana"), func() {}
			config.Observer.Table = func(record.Table, record.Position, device.Groups) { meanwhile() }
			tab := newTablet(t, config, orders)
			tab.sync(site.Ctx)
			large := devicetest.Noise(orders.Type, "first3", "", 100_000)
			large.Op, large.Place = pb.Edit_PATCH, nil
			tab.save(orders.Region, large)
			site.Write(orders.Region, replace("first3", place))
			meanwhile = sync.OnceFunc(func() { add(site, orders, "later", 1000) })
			result := tab.sync(site.Ctx)
			if own := tab.copyOf(orders, record.Places(place, place))[record.MakeKey(place, "first3")]; len(own) < 100_000 {
				t.Errorf("the copy lacks the edit")
			}
			if result.PartBytes > 350_000 {
				t.Errorf("%d bytes came, where each group has gained 100,000", result.PartBytes)
			}
		})
	}
}

func TestATableKeepsTheGoalsThatASideReplyHasGlimpsed(t *testing.T) {
	t.Parallel()
	site, link := devicetest.NewSite(t, 1), new(devicetest.Link)
	tenGroups(site, orders)
	config, hellos, dropped := site.Config("ana"), 0, false
	config.Dial = link.Dial
	config.Observer.Hello = func(*pb.Hello) { hellos++ }
	config.Observer.Failure = func(string, error) {
		dropped = true
		add(site, orders, "later", 500)
		link.Rate.Store(0)
	}
	tab := newTablet(t, config, assets, orders)
	tab.sync(site.Ctx)
	add(site, assets, "before", 2000)
	add(site, orders, "before", 500)
	link.Rate.Store(slowRate)
	first := true
	link.Allow = func(string) (limit, _ int, _ error) {
		if first {
			limit, first = 4*slowRate, false
		}
		return limit, 0, nil
	}
	hellos = 0
	tab.sync(site.Ctx)
	if got := len(tab.shown(orders)); !dropped || hellos < 3 || got != 510 {
		t.Errorf("%d orders came, in %d replies", got, hellos)
	}
}
