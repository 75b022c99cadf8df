package connector

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
)

// checkBriefly runs Check with little patience, which a type that waits would use up.
func (s *site) checkBriefly() *Report {
	s.t.Helper()
	report, err := s.connector().Check(s.t.Context(), 500*time.Millisecond)
	must(s.t, err)
	return report
}

func waitingTypes(report *Report) (types []string) {
	for _, wait := range report.Waiting {
		types = append(types, wait.Type)
	}
	return types
}

// wantWaiting waits until check and the cluster's status say that just these types wait, and check finds all others caught up.
func (s *site) wantWaiting(cause string, types ...string) {
	s.t.Helper()
	s.eventually(fmt.Sprintf("check to say that %q wait: %s", types, cause), func() bool {
		report := s.checkBriefly()
		if len(report.Drift)+report.BadRows > 0 {
			s.t.Fatalf("%+v", report)
		}
		return !report.Behind && slices.Equal(waitingTypes(report), types) && strings.Contains(fmt.Sprint(report.Waiting), cause)
	})
	s.awaitStatus(cause, types...)
}

func (s *site) awaitStatus(cause string, types ...string) {
	s.t.Helper()
	s.eventually(fmt.Sprintf("the status to say that %q wait: %s", types, cause), func() bool {
		c := s.connectorStatus()
		return (len(types) == 0 || c.RowLagSeconds > 0) && slices.EqualFunc(c.Waits, slices.Sorted(slices.Values(types)), func(wait, typ string) bool {
			return strings.HasPrefix(wait, "type "+typ+": ") && strings.Contains(wait, cause)
		})
	})
}

// open runs the start of a transaction, and returns what runs the rest.
func (s *site) open(script string) (finish func(string)) {
	s.t.Helper()
	conn := s.connect()
	s.t.Cleanup(func() { disconnect(conn) })
	finish = func(script string) {
		s.t.Helper()
		_, err := conn.Exec(s.t.Context(), script)
		must(s.t, err)
	}
	finish("BEGIN; " + script)
	return finish
}

const (
	twoTables  = "CREATE TABLE t (id int PRIMARY KEY, v int); CREATE TABLE other (LIKE t INCLUDING ALL); INSERT INTO t VALUES (1, 1); INSERT INTO other TABLE t;"
	areaOf     = "CREATE OR REPLACE FUNCTION area(v int) RETURNS boolean %s LANGUAGE plpgsql AS 'BEGIN RETURN %s; END';"
	otherTable = "[[publish]]\ntable = 'other'\ntype = 'other'\nregion = \"'r'\"\ncolumns = ['v']\n"
)

func TestATypeWaitsAloneAndSaysWhyUntilItsTroubleEnds(t *testing.T) {
	for name, c := range map[string]struct{ schema, config, change, cause, mend string }{
		"a swapped column": {"", "", "ALTER TABLE t RENAME v TO old; ALTER TABLE t ADD v int DEFAULT 3", "another column has its name", "ALTER TABLE t DROP old"},
		"a filter's name is used again": {"ALTER TABLE t ADD hidden boolean; INSERT INTO t VALUES (2, 2, true)", "where = 'hidden IS NOT TRUE'",
			"ALTER TABLE t RENAME hidden TO secret; ALTER TABLE t ADD hidden boolean; UPDATE t SET v = 3", "another column has its name", "ALTER TABLE t DROP hidden"},
		"a swapped table": {"", "", "ALTER TABLE t RENAME TO old; CREATE TABLE t (LIKE old INCLUDING ALL); INSERT INTO t VALUES (1, 3)", "another table has its name", "DROP TABLE old"},
		"a dropped table": {"", "", "DROP TABLE t", "no such table", "CREATE TABLE t (LIKE other INCLUDING ALL); INSERT INTO t VALUES (1, 3)"},
		"a dropped key":   {"", "", "ALTER TABLE t DROP CONSTRAINT t_pkey", "needs a primary key", "UPDATE t SET v = 3; ALTER TABLE t ADD PRIMARY KEY (id)"},
		"a function that is no longer immutable": {fmt.Sprintf(areaOf, "IMMUTABLE", "true"), "where = 'area(v)'",
			fmt.Sprintf(areaOf, "", "v > 0"), "only immutable functions", "UPDATE t SET v = 3; ALTER FUNCTION area(int) IMMUTABLE"},
		"a function that has lost its helper": {"CREATE FUNCTION helper() RETURNS boolean RETURN true;" + fmt.Sprintf(areaOf, "IMMUTABLE", "helper()"), "where = 'area(v)'",
			"DROP FUNCTION helper; UPDATE t SET v = 3", "helper() does not exist", "CREATE FUNCTION helper() RETURNS boolean RETURN true"},
		"a function's label is renamed": {"CREATE TYPE mood AS ENUM ('calm');" + fmt.Sprintf(areaOf, "IMMUTABLE", "''calm''::mood IS NOT NULL"), "where = 'area(v)'",
			"ALTER TYPE mood RENAME VALUE 'calm' TO 'still'; UPDATE t SET v = 3", "invalid input value", "ALTER TYPE mood RENAME VALUE 'still' TO 'calm'"},
		"a filter's label is renamed": {"CREATE TYPE mood AS ENUM ('calm'); ALTER TABLE t ADD m mood DEFAULT 'calm'", `where = "m = 'calm'"`,
			"ALTER TYPE mood RENAME VALUE 'calm' TO 'still'; UPDATE t SET v = 3", "invalid input value", "ALTER TYPE mood RENAME VALUE 'still' TO 'calm'"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, twoTables+c.schema, otherTable+plain("v")+c.config).init()
			s.run()
			s.caughtUp()
			s.sql(c.change)
			s.sql("UPDATE other SET v = 2")
			s.wantWaiting(c.cause, "t")
			s.want(`r/other/1  {"v":2}`, `r/t/1  {"v":1}`)
			s.sql(c.mend)
			s.wantSoon(`r/other/1  {"v":2}`, `r/t/1  {"v":3}`)
			s.awaitStatus("")
		})
	}
}

func TestARevokedGrantHoldsUpOnlyItsTable(t *testing.T) {
	s := newSite(t, twoTables+`CREATE ROLE app LOGIN REPLICATION; GRANT CREATE ON DATABASE postgres TO app;
ALTER TABLE t OWNER TO app; ALTER TABLE other OWNER TO app`, otherTable+plain("v"))
	s.config.Database += "&user=app"
	s.init().run()
	s.sql("REVOKE SELECT ON t FROM app; UPDATE t SET v = 2; UPDATE other SET v = 2")
	s.wantWaiting("permission denied", "t")
	s.want(`r/other/1  {"v":2}`, `r/t/1  {"v":1}`)
	s.sql("GRANT SELECT ON t TO app")
	s.wantSoon(`r/other/1  {"v":2}`, `r/t/1  {"v":2}`)
}

func TestHoursShowOnceWhileTheirColumnIsSwapped(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping).withRequests().init()
	s.run()
	ana := s.crewMember("ana", "north")
	s.sql("ALTER TABLE work_order RENAME hours TO old; ALTER TABLE work_order ADD hours numeric NOT NULL DEFAULT 0")
	s.wantWaiting("another column has its name", "order")
	s.addHours(ana, 1, 2)
	wantHours := func(state client.State) {
		t.Helper()
		s.held(ana)
		order, err := ana.Get(t.Context(), orderIn("north", 1))
		must(t, err)
		if hours := fmt.Sprintf("%s", order.Fields["hours"]); hours != "2" || order.State != state {
			t.Fatalf("the order is %s, with %s hours", order.State, hours)
		}
	}
	s.awaitSQL("SELECT hours = 2 FROM work_order WHERE id = 1")
	s.caughtUp()
	wantHours(client.Saved)
	s.init()
	s.check()
	s.held(ana)
	wantHours(client.Synced)
}

func TestAWaitingTypeKeepsItsFiles(t *testing.T) {
	s := newSite(t, `CREATE TABLE t (id int PRIMARY KEY, v jsonb); INSERT INTO t VALUES (1, jsonb_build_object('$file', repeat('a', 64)))`, plain("v")).init()
	s.run()
	s.sql("ALTER TABLE t RENAME v TO old; ALTER TABLE t ADD v jsonb")
	s.wantWaiting("another column has its name", "t")
	s.wantTexts("SELECT count(*) FROM grouplog.placement WHERE type LIKE '_files%'", "1")
}

func TestALockHoldsUpOnlyItsTablesTypesAndFailsNoMigration(t *testing.T) {
	s := newSite(t, utilitySchema+`INSERT INTO work_order (id, district, crew) VALUES (1, 'north', 'a');
INSERT INTO step VALUES (10, 1, 'dig'); INSERT INTO photo VALUES (10, 'hole')`, utilityMapping).init()
	r := s.run()
	s.caughtUp()
	finish := s.open("SET LOCAL lock_timeout = '1min'; LOCK photo")
	s.sql("UPDATE work_order SET crew = 'b'")
	s.wantWaiting("photo", "photo")
	s.want(`north/order/1 b {"hours":0,"phone":null,"status":"open"}`, `north/photo/10/hole a {"name":"hole"}`, `north/step/10 b {"note":"dig"}`)

	finish("LOCK step") // it would deadlock with a connector that held step while it waited for photo
	r.stop()
	r = s.run()
	s.sql("UPDATE work_order SET crew = 'c'")
	s.wantWaiting("locked", "step", "photo")
	copies := strings.Count(s.log.String(), "copying")
	finish("COMMIT")
	s.wantSoon(s.texts(utilityRecords)...)
	s.eventually("the lag to end", func() bool { return r.metric("lag_seconds") == "0" })
	if strings.Count(s.log.String(), "copying") > copies {
		t.Error("a lock has cost a copy")
	}
}

func TestAnOpenTransactionHoldsUpNoReload(t *testing.T) {
	s := newSite(t, utilitySchema+someOrders, utilityMapping).init()
	s.run()
	s.open("UPDATE work_order SET phone = '1'")
	s.sql("TRUNCATE step; INSERT INTO step VALUES (77, 1, 'reloaded')")
	s.wantSoon(s.texts(utilityRecords)...)
}

func TestANewPartitionGetsTheIdentityThatAJoinNeeds(t *testing.T) {
	s := newSite(t, `CREATE TABLE t (id int PRIMARY KEY, v int) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (9);
ALTER TABLE low REPLICA IDENTITY FULL; CREATE TABLE note (id int PRIMARY KEY); INSERT INTO note VALUES (1), (2)`,
		plain("v")+"related = [{ table = 'note', type = 'note', on = { id = 'v' }, columns = ['id'] }]").init()
	s.run()
	s.sql("CREATE TABLE high PARTITION OF t DEFAULT; INSERT INTO t VALUES (10, 1)")
	s.wantSoon(`r/note/1  {"id":1}`, `r/t/10  {"v":1}`)
	s.sql("UPDATE t SET v = 2")
	s.want(`r/note/2  {"id":2}`, `r/t/10  {"v":2}`)
}

func TestACopyCountsAsLagAndGoesOnInTheNextSession(t *testing.T) {
	s := newSite(t, `CREATE TABLE t (id int PRIMARY KEY, v int, filler char(200)) WITH (fillfactor = 30); INSERT INTO t SELECT n, 1, '' FROM generate_series(1, 30001) n;
CREATE FUNCTION gate(id int) RETURNS boolean IMMUTABLE LANGUAGE sql AS 'SELECT pg_advisory_xact_lock_shared(id) IS NOT NULL WHERE id % 10000 = 1'`,
		plain("v")+"where = 'gate(id)'").init()
	r := s.run()
	s.caughtUp()
	gate := s.open("SELECT pg_advisory_lock(10001)")
	s.sql("ALTER TABLE t ALTER v TYPE bigint USING 2")
	s.awaitSQL(`SELECT copied->>'t' ~ ' false ' FROM grouplog.connector`)
	s.awaitStatus("locked", "t")
	r.stop()
	gate("SELECT pg_advisory_unlock(10001); COMMIT")
	r = s.run()
	s.wantSoon(s.texts(`SELECT format('r/t/%s  {"v":2}', n) FROM generate_series(1, 30001, 10000) n`)...)
	if puts := r.metric(`records_total{op="put"}`); puts != "3" {
		t.Error("records that the second session has put: ", puts)
	}
}

func TestTheDatabasesTimeoutsEndNoStream(t *testing.T) {
	s := newSite(t, twoTables, plain("v")).init()
	config := "SELECT name FROM pg_settings WHERE name = 'transaction_timeout'"
	if len(s.texts(config)) == 0 {
		t.Skip("PostgreSQL has no transaction_timeout before version 17")
	}
	s.sql("INSERT INTO t SELECT generate_series(2, 100000), 1")
	s.sql("ALTER ROLE postgres SET transaction_timeout = '100ms'")
	r := s.run()
	s.eventually("the rows", func() bool {
		if failures := r.metric("failures_total"); failures != "0" {
			t.Fatal("the stream has failed")
		}
		return r.metric(`records_total{op="put"}`) == "99999"
	})
}

func TestCrewsShareARelatedRowThatHasAPlaceOfItsOwn(t *testing.T) {
	s := newSite(t, `CREATE TABLE job (id int PRIMARY KEY, crew text, customer int); ALTER TABLE job REPLICA IDENTITY FULL;
CREATE TABLE customer (id int PRIMARY KEY, town text); CREATE TABLE meter (id int PRIMARY KEY, customer int);
INSERT INTO job VALUES (1, 'red', 7); INSERT INTO customer VALUES (7, 'elm'); INSERT INTO meter VALUES (8, 7)`, `
[[publish]]
table = "job"
region = "'r'"
place = "crew"
  [[publish.related]]
  table = "customer"
  type = "customer"
  on = { id = "customer" }
  place = "town"
  columns = ["id"]
  related = [{ table = "meter", type = "meter", on = { customer = "id" }, columns = ["id"] }]`).init()
	s.run()
	s.sql("INSERT INTO job VALUES (2, 'blue', 7)")
	s.want(`r/customer/7 elm {"id":7}`, `r/meter/8 elm {"id":8}`)
	s.wantTexts("SELECT id FROM grouplog.bad_row")
	s.sql("UPDATE customer SET town = 'oak'; DELETE FROM job WHERE id = 1")
	s.want(`r/customer/7 oak {"id":7}`, `r/meter/8 oak {"id":8}`)
	s.sql("DELETE FROM job")
	s.want()
}
