package device_test

import (
	"testing"

	"github.com/golang-jwt/jwt/v5"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/localprovider"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// The engine alone notes nobody's scopes, and so leaves a store as 0.5.0 did.
func TestAUserWhoseScopesAnUpgradeLeavesUnknownReadsNoTable(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	tab := newTablet(t, site.Config("ana"), orders)
	_, err := tab.store.Enqueue(orders.Region, edit(pb.Edit_PUT, orders.Type, "a", ""))
	must(t, err)
	tab.sync(site.Ctx)
	want := func(user, token string, readsOrders, readsPayroll bool) {
		t.Helper()
		_, err := tab.store.ReadAs(user, token)
		must(t, err)
		sight := tab.store.Sight()
		if a, b := sight.Covers(orders), sight.Covers(record.Table{Region: "north", Type: "payroll"}); a != readsOrders || b != readsPayroll {
			t.Errorf("whether %s reads the orders: %v, and the payroll: %v", user, a, b)
		}
	}
	want("ana", "", true, true)
	want("ana's new id", "", false, false)
	want("ana's new id", localprovider.Start(t).Token(jwt.MapClaims{"sub": "ana's new id"}), false, false)
	want("ben", site.Token("ben", "north/order"), true, false)
	_, err = tab.store.Attribute("ben")
	must(t, err)
	want("ana", "", false, false)
	want("cy", localprovider.Start(t).Token(jwt.MapClaims{"sub": "cy"}), false, false)
	want("dan", "", false, false)
}
