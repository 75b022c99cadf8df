package device_test

import (
	"errors"
	"testing"

	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

// watchedStore calls a function between each commit and the engine's hearing of it.
type watchedStore struct {
	*sqlstore.Store
	committed func() error
}

func (s watchedStore) Commit(c *device.Commit) error {
	return errors.Join(s.Store.Commit(c), s.committed())
}

func TestANeedIsNotReadyOnceItsRecordsAreBeingDeleted(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	site.Write(orders.Region, edit(pb.Edit_PUT, orders.Type, "a", "", "n", "1"))
	for _, failure := range []error{nil, errors.New("the disk failed midway")} {
		tab, need := newTablet(t, site.Config("ana"), orders), device.Need{Table: orders}
		tab.sync(t.Context())
		config, looks := site.Config("ana"), 0
		config.Token = exchange.FixedToken(site.Token("ana", "south/*"))
		look := func() {
			if looks++; tab.Ready(need) != (len(tab.shown(orders)) == 1) {
				t.Errorf("failure %v: ready is %v with %q", failure, tab.Ready(need), tab.shown(orders))
			}
		}
		var err error
		tab.Device, err = device.New(watchedStore{tab.store, func() error { look(); return failure }}, config)
		must(t, err)
		look()
		_, err = tab.Sync(t.Context())
		if look(); err == nil || looks < 3 || tab.Ready(need) {
			t.Errorf("failure %v: %d looks, and then %v", failure, looks, err)
		}
	}
}
