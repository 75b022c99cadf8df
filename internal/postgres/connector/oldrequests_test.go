package connector

import (
	"errors"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"
)

func TestARequestThatWaitedAMonthIsShownOnARestoredClustersRow(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping)
	b, store, config := s.withRequests().init().backUpCluster(), s.tabletPath(), s.tabletConfig("ana", []string{"north/*"}, mayAsk)
	ana := s.openTablet(store, config, northsOrders)
	s.held(ana)
	s.addHours(ana, 1, 8)
	s.init().held(ana)
	s.held(ana)
	must(t, ana.Close())
	conn, err := sqlite3.Open(store)
	must(t, err)
	must(t, errors.Join(conn.Exec("UPDATE requests SET sent_ms = sent_ms - 31 * 86400000"), conn.Close()))
	s.restoreCluster(b)
	ana = s.openTablet(store, config, northsOrders)
	for _, when := range []string{"before", "after"} {
		if got := s.held(ana)[0]; !strings.Contains(got, `"hours":8`) {
			t.Errorf("got %s %s the resync, expected 8 hours", got, when)
		}
		s.resync()
	}
}
