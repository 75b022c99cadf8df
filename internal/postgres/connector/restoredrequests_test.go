package connector

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/client"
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

func TestARefusalKeepsItsReasonAndCanBeRetriedAfterTheClusterIsRestored(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping)
	r, ana := s.withRequests().init().run(), s.crewMember("ana", "north")
	s.sql("ALTER TABLE work_order ADD CONSTRAINT overtime CHECK (hours < 8)")
	s.addHours(ana, 1, 9)
	s.problemsOf(ana)
	s.restoreCluster(s.backUpCluster())
	s.wantStop(r, "resync")
	s.resync()
	s.run()
	s.held(ana)
	problems, codes := s.problemsOf(ana)
	if codes != "23514" || !strings.Contains(problems[0].Message, "overtime") {
		t.Fatal(problems)
	}
	s.sql("ALTER TABLE work_order DROP CONSTRAINT overtime")
	must(t, ana.Resolve(problems[0].ID, problems[0].Edit))
	if problems, _ := s.problemsOf(ana); len(problems) > 0 {
		t.Fatal(problems)
	}
	s.wantTexts("SELECT hours FROM work_order WHERE id = 1", "9")
}

func TestAWithdrawnRequestThatAnotherCopyHasSentIsParked(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping)
	s.withRequests().init().run()
	store, copied, config := s.tabletPath(), s.tabletPath(), s.tabletConfig("ana", []string{"north/*"}, mayAsk)
	ana := s.openTablet(store, config, northsOrders)
	s.held(ana)
	must(t, errors.Join(ana.Apply(client.Add(orderIn("north", 1), client.Fields{"hours": 8})), ana.Close()))
	file, err := os.ReadFile(store)
	must(t, errors.Join(err, os.WriteFile(copied, file, 0o600)))
	s.problemsOf(s.openTablet(store, config, northsOrders))

	ana = s.openTablet(copied, config, northsOrders)
	calls, err := ana.Unsaved()
	must(t, err)
	must(t, ana.Withdraw(calls[0].ID))
	problems, codes := s.problemsOf(ana)
	if codes != "sequence_reused" {
		t.Fatal(problems)
	}
	must(t, ana.Resolve(problems[0].ID, problems[0].Edit))
	s.problemsOf(ana)
	s.wantTexts("SELECT hours FROM work_order WHERE id = 1", "8")
}
