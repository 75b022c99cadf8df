package device_test

import (
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

// forgetful names a value that it no longer has, as when an edit settles between a request and its last part.
type forgetful struct {
	device.Store
	value []byte
}

func (f forgetful) OwnValues(record.Table) ([]uint64, error) {
	return []uint64{xxhash.Sum64(f.value)}, nil
}

func TestOwnValueThatIsGoneIsFetchedWithoutARepair(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 1)
	tab, photo := newTablet(t, site.Config("ana"), orders), devicetest.Noise(orders.Type, "photo", "p", 200_000)
	tab.sync(site.Ctx)
	site.Write(orders.Region, photo)
	var err error
	tab.Device, err = device.New(forgetful{tab.store, photo.Fields[0].Value}, site.Config("ana"))
	must(t, err)
	tab.sync(site.Ctx)
	tab.sameAsFresh(site, orders)
}
