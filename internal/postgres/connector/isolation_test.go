package connector

import (
	"strings"
	"testing"
	"time"
)

// Requests share transactions. These functions do what would last until the end of one.
func TestARequestLeavesNothingBehindForTheNext(t *testing.T) {
	for name, first := range map[string]string{
		"nothing":           "NULL;",
		"a setting":         "IF author = 'boss' THEN SET LOCAL app.boss = yes; ELSIF current_setting('app.boss', true) = 'yes' THEN author := 'boss'; END IF;",
		"a role":            "SET LOCAL ROLE crew;",
		"a temporary table": "CREATE TEMP TABLE scratch (n int) ON COMMIT DROP;",
		"a cursor":          "DECLARE c refcursor := 'c'; BEGIN CREATE TEMP TABLE scratch (n int); OPEN c FOR TABLE scratch; END;",
		"a constraint":      "BEGIN INSERT INTO seen VALUES (1); EXCEPTION WHEN unique_violation THEN NULL; END;",
	} {
		t.Run(name, func(t *testing.T) {
			const more = `CREATE TABLE seen (n int UNIQUE DEFERRABLE); CREATE ROLE crew; GRANT ALL ON work_order, timesheet, timesheet_n_seq TO crew`
			s := newSite(t, utilitySchema+strings.Replace(applyFunction, "BEGIN", "BEGIN "+first, 1)+someOrders+more, utilityMapping)
			s.withRequests().init()
			path := s.tabletPath()
			for _, user := range []string{"boss", "ana"} {
				c := s.openTablet(path, s.tabletConfig(user, nil, mayAsk))
				s.held(c)
				s.addHours(c, 1, 1)
				must(t, c.Close())
			}
			s.init()
			s.wantTexts("SELECT message FROM grouplog.request WHERE code IS NOT NULL")
			s.wantTexts("SELECT author FROM timesheet ORDER BY n", "boss", "ana")
		})
	}
}

func TestARoleNamedGrouplogDoesNotPutTheConnectorsTablesInTheFunctionsPath(t *testing.T) {
	s := newSite(t, "CREATE ROLE grouplog LOGIN SUPERUSER;"+utilitySchema+strings.ReplaceAll(applyFunction, "timesheet", "progress")+someOrders, utilityMapping)
	s.config.Database += "&user=grouplog"
	ana := s.withRequests().init().crewMember("ana", "north")
	s.addHours(ana, 1, 1)
	s.addHours(ana, 2, 1)
	s.init()
	s.wantTexts("SELECT order_id FROM public.progress ORDER BY n", "1", "2")
}

func TestOneTabletsSlowRequestsTakeTurnsWithAnothersThatHasWaited(t *testing.T) {
	slow := strings.Replace(applyFunction, "BEGIN", "BEGIN IF author = 'ana' THEN PERFORM pg_sleep(0.6); END IF;", 1)
	s := newSite(t, utilitySchema+slow+someOrders, utilityMapping)
	r := s.withRequests().init().run()
	ana, free := s.crewMember("ana", "north"), s.lock(1)
	for range 3 {
		s.addHours(ana, 1, 1)
	}
	s.awaitSQL("SELECT count(*) = 3 FROM grouplog.waiting")
	s.addHours(s.crewMember("ben", "north"), 1, 1)
	s.awaitSQL("SELECT count(*) = 4 FROM grouplog.waiting")
	r.stop()
	s.awaitSQL("SELECT count(*) = 0 FROM pg_stat_activity WHERE application_name = '" + Name + "'") // its last try would apply one of hers
	free()
	s.run()
	s.check()
	s.wantTexts("SELECT author FROM timesheet ORDER BY n DESC LIMIT 1", "ana")
}

func TestALockIsNoErrorThatTheFunctionCanCatch(t *testing.T) {
	for _, handler := range []string{"RAISE 'Not accepted: %', SQLERRM", "NULL"} {
		t.Run(handler[:4], func(t *testing.T) {
			catching := strings.Replace(applyFunction, "END $$", "EXCEPTION WHEN OTHERS THEN "+handler+"; END $$", 1)
			s := newSite(t, utilitySchema+catching+someOrders, utilityMapping)
			s.withRequests().init().run()
			ana, free := s.crewMember("ana", "north"), s.lock(1)
			s.addHours(ana, 1, 8)
			s.awaitSQL("SELECT EXISTS (SELECT FROM grouplog.waiting WHERE since < now() - interval '1s') OR EXISTS (TABLE grouplog.request)")
			free()
			s.check()
			s.wantTexts("SELECT sum(hours) FROM work_order", "8")
		})
	}
}

func TestALostLookoutMakesNoVerdictOfALock(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping).withRequests().init()
	session, err := s.connector().connect(t.Context())
	must(t, err)
	defer session.close()
	must(t, session.loadState(t.Context()))
	session.longestRequest = 3 * time.Second
	a, err := session.openApplier(t.Context())
	must(t, err)
	defer a.close()
	d := a.newDecider(true)
	defer d.close()
	must(t, d.renew(t.Context()))
	s.lock(1)
	disconnect(d.lookout.conn)
	_, err = d.callPatiently(t.Context(), submission{VerdictID: "v", Edits: `[{"id":"1"}]`}, together)
	wantError(t, err, "watch for locks")
	s.wantTexts("SELECT code FROM grouplog.request")
}

func TestEachRequestHasATransactionOfItsOwn(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders+"ALTER TABLE timesheet ADD entered timestamptz DEFAULT now()", utilityMapping)
	ana := s.withRequests().init().technician("ana", nil)
	for range 3 {
		ana.ask(1, `{"hours":1}`)
	}
	s.held(ana.Client)
	s.init().wantTexts("SELECT count(DISTINCT entered) FROM timesheet", "3")
}
