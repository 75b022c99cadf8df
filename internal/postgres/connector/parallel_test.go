package connector

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
)

// These tests have requests meet at a chosen point: one spins on a sequence, which no snapshot hides, until the test or another moves it.
const meetingPoints = `CREATE SEQUENCE arrived; CREATE SEQUENCE released;
CREATE FUNCTION stay() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
  PERFORM nextval('arrived');
  WHILE NOT (SELECT is_called FROM released) LOOP PERFORM pg_sleep(0.002); END LOOP;
END $$;
INSERT INTO work_order (id, district) SELECT n, 'north' FROM generate_series(1, 9) n;`

func functionOf(declarations, statements string) string {
	return "CREATE FUNCTION apply(request text, author text, made timestamptz, app_version text, edits jsonb) RETURNS void LANGUAGE plpgsql AS $$" +
		"DECLARE own int := edits->0->>'id'; " + declarations + " BEGIN " + statements + " END $$;"
}

func (a *technician) askNow(order int) *technician {
	a.s.t.Helper()
	a.ask(order, `{"hours":1}`)
	must(a.s.t, a.SyncRecords(a.s.t.Context()))
	return a
}

// Ana reads what Ben then changes, and he commits first. For PostgreSQL that is serializable, with her first.
func TestTheRecordedOrderIsASerialOrder(t *testing.T) {
	for _, validator := range []string{"stays", "is lost"} {
		t.Run(validator, func(t *testing.T) {
			s := newSite(t, utilitySchema+meetingPoints+functionOf("read numeric := (SELECT hours FROM work_order WHERE id = 2);",
				"IF author = 'ana' THEN PERFORM stay(); END IF; UPDATE work_order SET hours = read + 1 WHERE id = own;"), utilityMapping)
			s.withRequests().init().snapshotDatabase()
			r, ana, ben := s.run(), s.technician("ana", nil), s.technician("ben", nil)
			// In the first round, the start of Ben's session may void Ana's plans, which has her run again in any case.
			for round, codes := range []string{"", ","} {
				s.sql("SELECT setval('arrived', 1, false), setval('released', 1, false)")
				ana.askNow(1)
				s.awaitSQL("SELECT is_called FROM arrived")
				ben.askNow(2)
				s.awaitSQL(fmt.Sprint("SELECT count(*) > ", 2*round, " FROM grouplog.request"))
				if round == 1 && validator == "is lost" {
					s.sql("SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE query LIKE '%SAVEPOINT scan%' AND pid <> pg_backend_pid(); SELECT nextval('released')")
				}
				s.sql("SELECT nextval('released')")
				ana.wantCodes(codes)
			}
			const hours = "SELECT hours FROM work_order WHERE id <= 2 ORDER BY id"
			s.wantTexts("SELECT author FROM grouplog.request ORDER BY turn", "ben", "ana", "ben", "ana")
			s.wantTexts(hours, "3", "2")
			r.stop()
			s.restoreDatabase()
			s.sql("SELECT nextval('released')")
			s.resync()
			s.wantTexts(hours, "3", "2")
		})
	}
}

// Each request reads two accounts that it does not name, and writes a third. Any other order, or a lost update, gives other balances.
const ledger = `CREATE TABLE account (id int PRIMARY KEY, balance bigint); INSERT INTO account SELECT n, n FROM generate_series(0, 199) n;
CREATE FUNCTION account_of(request text, n int) RETURNS int IMMUTABLE LANGUAGE sql AS $$ SELECT (hashtext(request || n) & 65535) % 200 $$;
CREATE FUNCTION post(request text) RETURNS void LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE a bigint; b bigint;
BEGIN
  SELECT balance INTO a FROM account WHERE id = account_of(request, 1);
  SELECT balance INTO b FROM account WHERE id = account_of(request, 2);
  PERFORM pg_sleep(0.001);
  UPDATE account SET balance = (31 * a + 17 * b + 7 * balance + 1) % 1000003 WHERE id = account_of(request, 3);
END $$;`

// wantSerialLedger works out the balances from the order that has been recorded.
func (s *site) wantSerialLedger() {
	s.t.Helper()
	balances, want := make([]int, 200), make([]string, 200)
	for i := range balances {
		balances[i] = i
	}
	for _, line := range s.texts("SELECT concat_ws(' ', account_of(id, 1), account_of(id, 2), account_of(id, 3)) FROM grouplog.request WHERE code IS NULL ORDER BY turn, number") {
		var a, b, c int
		_, err := fmt.Sscan(line, &a, &b, &c)
		must(s.t, err)
		balances[c] = (31*balances[a] + 17*balances[b] + 7*balances[c] + 1) % 1000003
	}
	for i, balance := range balances {
		want[i] = fmt.Sprint(balance)
	}
	s.wantTexts("SELECT balance FROM account ORDER BY id", want...)
}

func TestFunctionsThatReadAndThenWriteGiveTheResultOfTheRecordedOrder(t *testing.T) {
	s := newSite(t, utilitySchema+ledger+functionOf("", "PERFORM post(request);"), utilityMapping)
	s.withRequests().config.Requests.Connections = new(8)
	s.init().snapshotDatabase()
	s.upload("fleet", 100, 10, func(n int) int { return n })
	r := s.run()
	s.check()
	s.wantTexts("SELECT count(*) FROM grouplog.request WHERE code IS NULL", "1000")
	s.wantTexts("SELECT id FROM (SELECT id, number, lag(number) OVER (PARTITION BY sender ORDER BY turn) FROM grouplog.request) q WHERE lag > number")
	s.wantSerialLedger()
	if r.metric("request_conflicts_total") == "0" {
		t.Error("no requests have met")
	}
	balances := s.texts("SELECT balance FROM account ORDER BY id")
	r.stop()
	s.restoreDatabase()
	s.resync()
	s.wantTexts("SELECT balance FROM account ORDER BY id", balances...)
}

func TestConflictsAreNeverRefusals(t *testing.T) {
	const count = "UPDATE tally SET n = n + 1 WHERE id = "
	for name, statements := range map[string]string{
		"a deadlock":      count + "own; PERFORM stay(); " + count + "3 - own;",
		"one row":         "PERFORM FROM tally; PERFORM stay(); " + count + "1;" + count + "2;",
		"the next number": "SELECT max(id) + 1 INTO next FROM tally; PERFORM stay(); INSERT INTO tally VALUES (next, 2);",
		"a caught error":  "PERFORM stay(); BEGIN " + count + "1;" + count + "2; EXCEPTION WHEN OTHERS THEN NULL; END;",
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, utilitySchema+meetingPoints+"CREATE TABLE tally (id int PRIMARY KEY, n int); INSERT INTO tally VALUES (1, 0), (2, 0);"+
				functionOf("next int;", statements), utilityMapping, "deadlock_timeout=20ms")
			s.withRequests().init().run()
			ana, ben := s.technician("ana", nil).askNow(1), s.technician("ben", nil).askNow(2)
			s.awaitSQL("SELECT last_value >= 2 FROM arrived") // if they take turns, once the first has been set aside
			s.sql("SELECT nextval('released')")
			ana.wantCodes("")
			ben.wantCodes("")
			s.wantTexts("SELECT sum(n) FROM tally", "4")
		})
	}
}

func TestADispatchersChangeIsNoErrorThatTheFunctionCanCatch(t *testing.T) {
	for _, handler := range []string{"division_by_zero THEN NULL", "OTHERS THEN NULL", "OTHERS THEN RAISE 'Not accepted.'"} {
		t.Run(handler, func(t *testing.T) {
			statements := "PERFORM stay(); UPDATE work_order SET hours = hours + 1 WHERE id = own; EXCEPTION WHEN " + handler + ";"
			s := newSite(t, utilitySchema+meetingPoints+functionOf("", statements), utilityMapping)
			s.withRequests().init().run()
			ana := s.technician("ana", nil).askNow(1)
			s.awaitSQL("SELECT is_called FROM arrived")
			s.sql("UPDATE work_order SET hours = hours + 2 WHERE id = 1")
			s.sql("SELECT nextval('released')")
			ana.wantCodes("")
			s.wantTexts("SELECT sum(hours) FROM work_order", "3")
		})
	}
}

func TestARealDuplicateIsRefused(t *testing.T) {
	s := newSite(t, utilitySchema+functionOf("", "INSERT INTO work_order (id) VALUES (own);"), utilityMapping)
	s.withRequests().init().run()
	s.technician("ana", nil).askNow(1).askNow(1).askNow(2).wantCodes(",23505,")
}

func TestRequestsRunOneAtATimeIfTheyMayReachAFunctionThatNeedsIt(t *testing.T) {
	const catching = "CREATE FUNCTION risky() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; EXCEPTION WHEN %s THEN RETURN 0; END';"
	others := fmt.Sprintf(catching, "OTHERS")
	s := newSite(t, utilitySchema+applyFunction, utilityMapping).withRequests().init()
	for _, c := range []struct{ schema, statements, want string }{
		{others, "", ""},
		{others, "PERFORM Risky();", "risky can catch"},
		{others + "CREATE FUNCTION middle() RETURNS int BEGIN ATOMIC SELECT risky(); END;", "PERFORM middle();", "risky can catch"},
		{others, "EXECUTE 'SELECT ' || author || '()';", "risky can catch"},
		{others + "ALTER TABLE step ADD n int DEFAULT risky();", "", "risky can catch"},
		{others + "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM risky(); END';", "", "risky can catch"},
		{fmt.Sprintf(catching, "division_by_zero"), "PERFORM risky();", ""},
		{fmt.Sprintf(catching, "unique_violation"), "PERFORM risky();", "such as a duplicate key"},
		{fmt.Sprintf(catching, "SQLSTATE ''55P03''"), "PERFORM risky();", "such as a duplicate key"},
		{"", "PERFORM FROM step FOR UPDATE SKIP LOCKED;", "apply skips"},
		{fmt.Sprintf(catching, "division_by_zero OR /* rare */ serialization_failure"), "PERFORM risky();", "risky can catch"},
		{fmt.Sprintf(catching, "SQLSTATE ''40001''"), "PERFORM risky();", "risky can catch"},
		{"", "PERFORM pg_advisory_xact_lock(own);", "apply takes"},
		{"", "LOCK step;", "apply takes"},
		{"", "RAISE 'Others have the lock code.';", ""},
	} {
		conn, a := s.connect(), &applier{Connector: s.connector(), function: "apply", connections: 2}
		_, err := conn.Exec(t.Context(), "BEGIN; DROP FUNCTION apply;"+c.schema+functionOf("", cmp.Or(c.statements, "NULL;")))
		must(t, err)
		if hazard, err := a.findHazard(t.Context(), conn, "new"); err != nil || !strings.Contains(hazard, c.want) || (hazard == "") != (c.want == "") {
			t.Errorf("%+v: %q, %v", c, hazard, err)
		}
		disconnect(conn)
	}
}

func TestRequestsMakeDoWithTheConnectionsThatPostgresAllows(t *testing.T) {
	const role = "CREATE ROLE limited LOGIN REPLICATION CONNECTION LIMIT 12; GRANT ALL ON DATABASE postgres TO limited; GRANT ALL ON SCHEMA public TO limited; SET ROLE limited;"
	for _, connections := range []int{4, 40} {
		t.Run(fmt.Sprint(connections), func(t *testing.T) {
			s := newSite(t, role+utilitySchema+functionOf("", "PERFORM pg_sleep(0.02);"), utilityMapping)
			s.config.Database += "&user=limited"
			s.withRequests().config.Requests.Connections = &connections
			s.init().upload("fleet", 300, 1, func(n int) int { return n })
			s.run()
			s.run()
			s.awaitSQL("SELECT count(*) = 300 FROM grouplog.request WHERE code IS NULL")
			if log := s.log.String(); strings.Contains(log, "too many connections") != (connections > 4) {
				t.Error(log)
			}
		})
	}
}

func TestAnAuthorsOldStoreComesBeforeTheNewOnTheRowsThatBothName(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping).withRequests().init()
	before, after := s.technician("ana", nil), s.technician("ana", nil)
	for range 100 {
		before.ask(2, `{"hours":1}`)
	}
	before.ask(1, `{"status":"onsite"}`)
	after.ask(1, `{"status":"closed"}`)
	must(t, cmp.Or(before.SyncRecords(t.Context()), after.SyncRecords(t.Context())))
	s.init().wantTexts("SELECT status FROM work_order WHERE id = 1", "closed")
}

func TestRequestsForDifferentRowsOfASmallTableDoNotConflict(t *testing.T) {
	const statements = "UPDATE work_order SET hours = hours + 1 WHERE id = own; IF author = 'ana' THEN PERFORM stay(); END IF;"
	s := newSite(t, utilitySchema+meetingPoints+functionOf("", statements)+"ANALYZE work_order", utilityMapping, "autovacuum=off")
	r, ana, ben := s.withRequests().init().run(), s.technician("ana", nil), s.technician("ben", nil)
	for round := range 8 { // the start of a session may void plans, which counts as a conflict too
		before := r.metric("request_conflicts_total")
		s.sql("SELECT setval('arrived', 1, false), setval('released', 1, false)")
		ana.askNow(1)
		s.awaitSQL("SELECT is_called FROM arrived")
		ben.askNow(2)
		s.awaitSQL(fmt.Sprint("SELECT count(*) > ", 2*round, " FROM grouplog.request"))
		s.sql("SELECT nextval('released')")
		ana.wantCodes(strings.Repeat(",", round))
		if r.metric("request_conflicts_total") == before {
			return
		}
	}
	t.Error("they have conflicted each time")
}
