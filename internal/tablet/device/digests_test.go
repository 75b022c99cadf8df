package device_test

import (
	"errors"
	"testing"

	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestALargeGroupIsReadBackByTheCheckAndNotByASync(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	load(site, orders, 400, 10)
	for damaged, patched := range map[string]string{"r1": "r1", "r2": "r3"} {
		tab := newTablet(t, site.Config("ana"), orders)
		tab.sync(site.Ctx)
		tab = tab.damaged(site.Config("ana"), "UPDATE stored SET body = x'' WHERE id = '"+damaged+"'")
		site.Write(orders.Region, edit(pb.Edit_PATCH, orders.Type, patched, "", "n", "1"), edit(pb.Edit_DELETE, orders.Type, patched+"0", ""), edit(pb.Edit_PUT, orders.Type, "new "+patched, "q"))
		result, err := tab.Sync(site.Ctx)
		must(t, err)
		if err := tab.store.Verify(site.Ctx); (result.Repairs == 1) != (damaged == patched) || errors.Is(err, sqlstore.ErrDamaged) == (damaged == patched) {
			t.Errorf("with %s damaged and %s patched, the sync has %d repairs, and the check says %v", damaged, patched, result.Repairs, err)
		}
		must(t, tab.store.Close())
		tab = open(t, tab.path, site.Config("ana"))
		_, err = tab.Sync(site.Ctx)
		must(t, errors.Join(err, tab.store.Verify(site.Ctx)))
		tab.sameAsFresh(site, orders)
	}
}
