package connector

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/control/auth"
)

func TestAnOrderAndItsRelatedRowsFollowTheCrew(t *testing.T) {
	s := newSite(t, utilitySchema+`
INSERT INTO work_order (id, district, crew, phone) VALUES (1, 'north', 'a', '555'), (2, NULL, NULL, NULL);
INSERT INTO step VALUES (10, 1, 'dig'), (11, NULL, 'stray');
INSERT INTO photo VALUES (10, 'hole')`, utilityMapping).init()
	employee := []string{`north/order/1 a {"hours":0,"phone":"555","status":"open"}`, `north/photo/10/hole a {"name":"hole"}`, `north/step/10 a {"note":"dig"}`}
	crewA := s.tablet("ana", []string{"north/*"}, nil, client.Need{Region: "north", Type: "order", Under: "a"}, client.Need{Region: "north", Type: "step", Under: "a"},
		client.Need{Region: "north", Type: "photo", Under: "a"})
	s.wantLines(s.held(crewA), employee)
	s.run()

	s.sql("UPDATE work_order SET crew = 'b' WHERE id = 1")
	s.want(`north/order/1 b {"hours":0,"phone":"555","status":"open"}`, `north/photo/10/hole b {"name":"hole"}`, `north/step/10 b {"note":"dig"}`)
	s.wantLines(s.held(crewA), nil)

	s.sql("UPDATE work_order SET crew = 'x', contractor = true WHERE id = 1")
	s.want(`crew-x/order/1  {"hours":0,"status":"open"}`, `crew-x/step/10  {"note":"dig"}`)

	s.sql("UPDATE work_order SET crew = 'a', contractor = false WHERE id = 1")
	s.want(employee...)
	s.wantLines(s.held(crewA), employee)

	for _, change := range []string{
		"UPDATE work_order SET district = 'south' WHERE id = 2",
		"UPDATE step SET order_id = 2",
		"UPDATE step SET id = 12 WHERE id = 10",     // its photo is left behind
		"UPDATE work_order SET id = 3 WHERE id = 2", // and so are the steps
		"UPDATE work_order SET id = 2 WHERE id = 1; UPDATE photo SET step_id = 12",
		"UPDATE work_order SET status = 'closed' WHERE id = 2",
		"UPDATE work_order SET status = 'open'",
		"DELETE FROM work_order WHERE id = 2",
		"INSERT INTO work_order (id, district) VALUES (2, 'east')",
		"TRUNCATE step",
		"INSERT INTO step VALUES (12, 2, 'again')",
		"TRUNCATE work_order; INSERT INTO work_order (id, district) VALUES (2, 'west')",
	} {
		t.Log(change)
		s.sql(change)
		s.wantSoon(s.texts(utilityRecords)...)
	}
	s.wantTexts("SELECT count(*) FROM grouplog.placement", "3")
}

func TestARowCanHaveSeveralParents(t *testing.T) {
	s := newSite(t, `
CREATE TABLE loan (crew text, job int, PRIMARY KEY (job, crew));
CREATE TABLE job (id int PRIMARY KEY, asset int);
ALTER TABLE job REPLICA IDENTITY FULL;
CREATE TABLE asset (id int PRIMARY KEY, kind text);
INSERT INTO loan VALUES ('a', 1), ('b', 1), ('b', 2);
INSERT INTO job VALUES (1, 7), (2, 7);
INSERT INTO asset VALUES (7, 'pole'), (8, 'fuse')`, `
[[publish]]
table = "loan"
region = "crew"
place = "job"
  [[publish.related]]
  table = "job"
  on = { id = "job" }
    [[publish.related.related]]
    table = "asset"
    type = "asset"
    on = { id = "asset" }
    columns = ["kind"]`).init()
	s.run()
	s.want(`a/asset/7 1 {"kind":"pole"}`, `b/asset/7 1 {"kind":"pole"}`)
	s.wantTexts("SELECT id FROM grouplog.bad_row WHERE message LIKE '%several places%'", "7")
	s.sql("DELETE FROM loan WHERE job = 2")
	s.caughtUp()
	s.wantTexts("SELECT id FROM grouplog.bad_row")
	s.sql("INSERT INTO loan VALUES ('b', 2)")
	s.caughtUp()
	s.wantTexts("SELECT id FROM grouplog.bad_row", "7")
	s.sql("UPDATE job SET asset = 8 WHERE id = 1")
	s.want(`a/asset/8 1 {"kind":"fuse"}`, `b/asset/7 2 {"kind":"pole"}`, `b/asset/8 1 {"kind":"fuse"}`)
	s.sql("DELETE FROM loan WHERE crew = 'b'")
	s.want(`a/asset/8 1 {"kind":"fuse"}`)
}

// plain publishes some columns of the table t, in the region r.
func plain(columns ...string) string {
	return fmt.Sprintf("[[publish]]\ntable = 't'\ntype = 't'\nregion = \"'r'\"\ncolumns = ['%s']\n", strings.Join(columns, "', '"))
}

func TestValuesArriveExactly(t *testing.T) {
	values := []struct{ typ, literal, want string }{
		{"numeric", "12345678901234567890.123456789012345678900", "12345678901234567890.123456789012345678900"},
		{"numeric", "NaN", `"NaN"`},
		{"bigint", "-9223372036854775808", "-9223372036854775808"},
		{"float8", "0.30000000000000004", "0.30000000000000004"},
		{"float8", "-Infinity", `"-Infinity"`},
		{"money", "1234.56", "1234.56"},
		{"price[]", "{{1.5,NULL},{2,3}}", "[[1.50,null],[2.00,3.00]]"},
		{"money[]", "{}", "[]"},
		{"visit[]", `{"(1.5,10:00+02,a)","(,,)",NULL}`, `[{"cost":1.50,"due":"08:00:00+00","note":"a"},{"cost":null,"due":null,"note":null},null]`},
		{"boolean", "t", "true"},
		{"text", `é "q" \ 😀` + "\n", `"é \"q\" \\ 😀\n"`},
		{"timestamptz", "2026-03-29 02:30:00.123456+05:45", `"2026-03-28T20:45:00.123456+00:00"`},
		{"timestamp", "2026-03-29 02:30:00", `"2026-03-29T02:30:00"`},
		{"timetz", "02:30:00-08", `"10:30:00+00"`},
		{"date", "infinity", `"infinity"`},
		{"interval", "1 month -2 days 03:00:00.5", `"P1M-2DT3H0.5S"`},
		{"daterange", "[2026-01-02,2026-03-04)", `"[2026-01-02,2026-03-04)"`},
		{"json", `{"b": 1.10, "b": 1e400}`, `{"b": 1.10, "b": 1e400}`},
		{"jsonb", `{"n": 0.10000000000000000001}`, `{"n": 0.10000000000000000001}`},
		{"numeric[]", "{{1.50,NULL},{3,4}}", "[[1.50,null],[3,4]]"},
		{"bytea", `\x00ff22`, "<00ff22>"},
		{"bytea", ``, "<>"},
		{"blob", `\x01`, "<01>"},
		{"mood", "calm", `"calm"`},
		{"uuid", "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11", `"a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"`},
	}
	var names, columns, literals, members, nulls []string
	for i, v := range values {
		name := fmt.Sprintf("c%02d", i)
		names, columns, literals = append(names, name), append(columns, name+" "+v.typ), append(literals, "'"+v.literal+"'")
		members, nulls = append(members, fmt.Sprintf("%q:%s", name, v.want)), append(nulls, fmt.Sprintf("%q:null", name))
	}
	insert := func(id int) string {
		return fmt.Sprintf("INSERT INTO t VALUES (%d, %s);", id, strings.Join(literals, ", "))
	}
	s := newSite(t, "CREATE DOMAIN price AS money; CREATE TYPE visit AS (cost price, due timetz, note text);"+
		"CREATE DOMAIN blob AS bytea; CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE t (id int PRIMARY KEY, "+strings.Join(columns, ", ")+");"+insert(1),
		plain(names...), "timezone=Asia/Tokyo", "datestyle=German", "intervalstyle=sql_standard", "extra_float_digits=-3", "bytea_output=escape").init()
	s.run()
	s.sql(insert(2) + "INSERT INTO t VALUES (3)")
	all := strings.Join(members, ",")
	s.want("r/t/1  {"+all+"}", "r/t/2  {"+all+"}", "r/t/3  {"+strings.Join(nulls, ",")+"}")
	if report := s.check(); report.Records != 3 || report.Lagging > 0 || len(report.Drift) > 0 {
		t.Errorf("%+v", report)
	}
}

func TestPointsKeepEveryDigit(t *testing.T) {
	s := newSite(t, "", plain("g", "p")+"fields = { lat = 'ST_Y(p)' }")
	if len(s.texts("SELECT name FROM pg_available_extensions WHERE name = 'postgis'")) == 0 {
		t.Skip("PostGIS is not installed")
	}
	s.sql(`CREATE EXTENSION postgis; CREATE TABLE t (id int PRIMARY KEY, p geometry, g geography);
INSERT INTO t VALUES (1, 'SRID=4326;POINT(-122.41941550000001 0.0000012345678901234567)', 'POINT(0.30000000000000004 2)'), (2, 'CIRCULARSTRING(0 0, 1 1, 2 0)', NULL)`)
	s.init().run()
	s.want(`r/t/1  {"g":{"type":"Point","coordinates":[0.30000000000000004,2]},"lat":1.2345678901234567e-06,` +
		`"p":{"type":"Point","coordinates":[-122.41941550000001,0.0000012345678901234567]}}`)
	s.wantTexts("SELECT id FROM grouplog.bad_row", "2")
}

func TestKeysOfAnyTypeNameTheSameRecordInTheCopyAndTheStream(t *testing.T) {
	s := newSite(t, `CREATE TABLE t (a text, b timestamptz, c boolean, d char(3), e numeric, v int, PRIMARY KEY (a, b, c, d, e));
INSERT INTO t VALUES ('x/%2F', '2026-01-02 03:04:05Z', true, 'ab', 1.0, 1)`, plain("v"), "timezone=Asia/Tokyo", "datestyle=German").init()
	s.run()
	s.sql("UPDATE t SET v = 2")
	s.want(`r/t/x%2F%252F/2026-01-02 03:04:05+00/t/ab /1.0  {"v":2}`)
	s.sql("UPDATE t SET e = 1.00") // equal, but spelled in another way
	s.want(`r/t/x%2F%252F/2026-01-02 03:04:05+00/t/ab /1.00  {"v":2}`)
	s.sql("DELETE FROM t")
	s.want()
}

func TestValuesThatAreStoredApartSurviveAnUpdateOfOthers(t *testing.T) {
	const long = "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, %d) n)"
	s := newSite(t, "CREATE TABLE t (id text PRIMARY KEY, n int, long text) WITH (toast_tuple_target = 128); ALTER TABLE t ALTER id SET STORAGE EXTERNAL;"+
		fmt.Sprintf("ALTER TABLE t ADD filler text, ALTER filler SET STORAGE PLAIN; INSERT INTO t VALUES ("+long+", 1, "+long+", repeat('x', 3000))", 15, 5000), plain("long", "n")).init()
	s.run()
	s.sql("UPDATE t SET n = 2")
	s.want(s.texts(`SELECT format('r/t/%s  {"long":"%s","n":2}', id, long) FROM t`)...)
}

func TestPartitions(t *testing.T) {
	s := newSite(t, `CREATE TABLE t (id int, year int, v text, PRIMARY KEY (id, year)) PARTITION BY LIST (year);
CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1);
CREATE TABLE t2 (v text, year int NOT NULL, id int NOT NULL); ALTER TABLE t ATTACH PARTITION t2 FOR VALUES IN (2);
INSERT INTO t VALUES (1, 1, 'a'), (2, 1, 'b')`, plain("v")).init()
	s.run()
	for _, change := range []string{
		"UPDATE t SET year = 2 WHERE id = 2",
		"INSERT INTO t2 VALUES ('c', 2, 3)",
		"TRUNCATE t1",
		"CREATE TABLE t3 (LIKE t); INSERT INTO t3 VALUES (4, 3, 'd'); ALTER TABLE t ATTACH PARTITION t3 FOR VALUES IN (3)",
		"UPDATE t3 SET v = 'e'",
		"ALTER TABLE t DETACH PARTITION t2",
		"DROP TABLE t3",
	} {
		t.Log(change)
		s.sql(change)
		s.wantSoon(s.texts(`SELECT format('r/t/%s/%s  {"v":"%s"}', id, year, v) FROM t`)...)
	}
}

func TestMigrations(t *testing.T) {
	s := newSite(t, `CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE t (id int PRIMARY KEY, a int, b text, m mood, shown boolean);
INSERT INTO t VALUES (1, 1, 'x', 'calm', true)`, plain("a", "b", "m")+"where = 't.shown -- a comment'").init()
	r := s.run()
	for _, step := range []struct{ change, want string }{
		{"ALTER TABLE t ADD secret text DEFAULT 's'; UPDATE t SET a = 2", `1  {"a":2,"b":"x","m":"calm"}`},
		{"ALTER TABLE t RENAME a TO amount; ALTER TABLE t RENAME shown TO visible; ALTER TABLE t RENAME id TO key; UPDATE t SET amount = 3", `1  {"a":3,"b":"x","m":"calm"}`},
		{"ALTER TABLE t ALTER amount TYPE int USING amount * 10", `1  {"a":30,"b":"x","m":"calm"}`},
		{"ALTER TYPE mood RENAME VALUE 'calm' TO 'still'", `1  {"a":30,"b":"x","m":"still"}`},
		{"ALTER TABLE t DROP b", `1  {"a":30,"m":"still"}`},
		{"ALTER TABLE t ADD b text DEFAULT 'y'", `1  {"a":30,"b":"y","m":"still"}`},
		{"ALTER TABLE t RENAME TO u; UPDATE u SET key = 2", `2  {"a":30,"b":"y","m":"still"}`},
		{"ALTER TABLE u ALTER key TYPE uuid USING md5('')::uuid", `d41d8cd9-8f00-b204-e980-0998ecf8427e  {"a":30,"b":"y","m":"still"}`},
		{"DROP TABLE u; CREATE TABLE t (id int PRIMARY KEY, a int, b text, m mood, shown boolean); INSERT INTO t (id, shown) VALUES (5, true)", `5  {"a":null,"b":null,"m":null}`},
		{"ALTER PUBLICATION grouplog DROP TABLE t; UPDATE t SET a = 6", `5  {"a":6,"b":null,"m":null}`},
	} {
		t.Log(step.change)
		s.sql(step.change)
		s.wantSoon("r/t/" + step.want)
	}
	s.awaitLog("the column a has been renamed to amount")
	s.awaitLog("the column b has been dropped")
	s.wantTexts("SELECT id FROM grouplog.bad_row")

	// Without its filter's column it cannot tell who may see a row, so it waits.
	s.sql("ALTER TABLE t DROP shown; UPDATE t SET a = 7")
	s.awaitLog("t.shown does not exist")
	s.sql("ALTER TABLE t ADD shown boolean DEFAULT true")
	s.wantSoon(`r/t/5  {"a":7,"b":null,"m":null}`)

	r.stop()
	s.sql("UPDATE t SET a = 8; ALTER TABLE t RENAME id TO key; ALTER TABLE t RENAME a TO amount")
	s.run()
	s.wantSoon(`r/t/5  {"a":8,"b":null,"m":null}`)
}

func TestABadRowIsNamedAndStopsNoOther(t *testing.T) {
	s := newSite(t, `CREATE TABLE t (id text PRIMARY KEY, region text DEFAULT 'r', place text, v text, divisor int DEFAULT 1, twice boolean);
INSERT INTO t (id) SELECT n FROM generate_series(1, 50) n`, `
[[publish]]
table = "t"
type = "t"
where = "1 / divisor = 1"
region = "region"
place = "place"
columns = ["v"]
[[publish]]
table = "t"
type = "t"
where = "twice"
region = "region"
columns = ["divisor"]`).init()
	s.run()
	s.sql(`UPDATE t SET v = 'new';
UPDATE t SET divisor = 0 WHERE id = '1'; UPDATE t SET region = '' WHERE id = '2'; UPDATE t SET place = repeat('p', 513) WHERE id = '3';
UPDATE t SET v = repeat('v', 5 << 20) WHERE id = '4'; UPDATE t SET twice = true WHERE id = '5'; UPDATE t SET id = '' WHERE id = '6'`)
	s.want(s.texts(`SELECT format('r/t/%s  {"v":"new"}', n) FROM generate_series(7, 50) n`)...)
	report := s.check()
	causes := map[string]string{"": "the id is empty", "1": "division by zero", "2": "the region is empty", "3": "the place is 513 bytes long", "4": "the limit is 4194304", "5": "two sections"}
	for _, row := range report.FirstBadRows {
		if cause, bad := causes[row.ID]; !bad || !strings.Contains(row.Message, cause) {
			t.Errorf("%+v", row)
		}
	}
	if report.BadRows != len(causes) || len(report.Drift) > 0 {
		t.Errorf("%+v", report)
	}
	s.awaitLog("id=1 cause=\"division by zero\"")
	s.eventually("the status to count them", func() bool { return strings.Contains(fmt.Sprint(s.connectorStatus().Waits), "cannot be published: 6") })

	s.sql("UPDATE t SET divisor = 1, region = 'r', place = NULL, v = 'new', twice = false; DELETE FROM t WHERE id = ''")
	s.want(s.texts(`SELECT format('r/t/%s  {"v":"new"}', id) FROM t`)...)
	s.wantTexts("SELECT id FROM grouplog.bad_row")
}

func TestPublishedTypesAreReadOnly(t *testing.T) {
	s := newSite(t, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)", plain("v")).init()
	all := []string{auth.Everything}
	c := s.tablet("ana", all, all, client.Need{Region: "r", Type: "t"})
	before := s.held(c)
	ref := func(id string) client.Ref { return client.Ref{Region: "r", Type: "t", ID: id} }
	edits := []client.Edit{client.Patch(ref("1"), client.Fields{"v": 9}), client.Delete(ref("2")), client.Move(ref("3"), "elsewhere"), client.Put(ref("4"), client.Fields{})}
	for _, edit := range edits {
		must(t, c.Apply(edit))
	}
	s.wantLines(s.held(c), before)
	s.wantLines(s.records(), before)
	problems, err := c.Problems()
	must(t, err)
	for _, p := range problems {
		if !strings.Contains(p.Message, "come from PostgreSQL") {
			t.Errorf("%+v", p)
		}
	}
	if len(problems) != len(edits) {
		t.Errorf("%d problems", len(problems))
	}
}

func TestAnIdleSlotHoldsNoWAL(t *testing.T) {
	s := newSite(t, "CREATE TABLE t (id int PRIMARY KEY, v int); CREATE TABLE other (v int)", plain("v")).init()
	s.run()
	s.sql("INSERT INTO other SELECT generate_series(1, 50000)")
	written := s.texts("SELECT pg_current_wal_lsn()")[0]
	s.eventually("the slot to let go", func() bool {
		s.sql("CHECKPOINT") // PostgreSQL moves restart_lsn only at the records that this writes, and otherwise every 15 s
		return s.texts("SELECT restart_lsn >= '" + written + "' FROM pg_replication_slots")[0] == "true"
	})
	s.wantTexts("SELECT batches FROM grouplog.progress", "0")
}

// PostgreSQL streams a commit once it is flushed, but shows it only when the synchronous standby has answered.
func TestACommitThatIsStreamedBeforeItIsVisible(t *testing.T) {
	s := newSite(t, "CREATE TABLE t (id int PRIMARY KEY, v int); CREATE TABLE other (v int)", plain("v"), "synchronous_commit=local").init()
	s.run()
	s.caughtUp()
	standbys := func(names string) {
		s.sql("ALTER SYSTEM SET synchronous_standby_names = '" + names + "'")
		s.sql("SELECT pg_reload_conf()")
	}
	standbys("absent")
	var writers errgroup.Group
	commit := func(statement string) (waits bool) {
		conn, done := s.connect(), make(chan struct{})
		waiting := fmt.Sprintf("SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND pid = %d", conn.PgConn().PID())
		writers.Go(func() error {
			defer close(done)
			defer disconnect(conn)
			_, err := conn.Exec(t.Context(), "SET synchronous_commit = on; "+statement)
			return err
		})
		s.eventually("the commit", func() bool {
			select {
			case <-done:
				return true
			default:
				waits = len(s.texts(waiting)) > 0
				return waits
			}
		})
		return waits
	}
	s.eventually("the setting to be in force", func() bool { return commit("INSERT INTO other VALUES (1)") })
	commit("INSERT INTO t VALUES (1, 1)")
	s.awaitLog("waiting for a commit to become visible")
	standbys("")
	must(t, writers.Wait())
	s.want(`r/t/1  {"v":1}`)
}

func TestWideRowsAreReadInParts(t *testing.T) {
	s := newSite(t, "CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t SELECT n, repeat('v', 600000) FROM generate_series(1, 30) n", plain("v")).init()
	s.wantTexts("SELECT batches > 1 FROM grouplog.progress", "true")
	s.wantLines(s.records(), s.texts(`SELECT format('r/t/%s  {"v":"%s"}', id, v) FROM t`))
}

// A snapshot from before a table was rewritten sees it empty.
func TestRowsThatAreReadDuringARewriteStayPublished(t *testing.T) {
	s := newSite(t, utilitySchema+someOrders, utilityMapping).init()
	r := s.run()
	s.caughtUp()
	migration := s.connect()
	defer disconnect(migration)
	_, err := migration.Exec(t.Context(), "BEGIN; ALTER TABLE work_order ALTER hours TYPE int")
	must(t, err)
	s.sql("UPDATE step SET note = 'new'")
	s.awaitSQL("SELECT count(*) > 0 FROM grouplog.deferred")
	_, err = migration.Exec(t.Context(), "COMMIT")
	must(t, err)
	s.wantSoon(s.texts(utilityRecords)...)
	if deletes := r.metric(`records_total{op="delete"}`); deletes != "0" {
		t.Error("records deleted: ", deletes)
	}
}

func TestACopyHoldsUpNoOtherChange(t *testing.T) {
	// The copy of the long table stops at its first and at its last row, for as long as the test holds their locks.
	s := newSite(t, `CREATE TABLE t (id int PRIMARY KEY, v int); CREATE TABLE long (id int PRIMARY KEY, v int); INSERT INTO long SELECT generate_series(1, 10001);
CREATE FUNCTION gate(id int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
  WHILE id IN (1, 10001) AND NOT pg_try_advisory_xact_lock_shared(id) LOOP -- a copy would give way to a wait for a lock
    PERFORM set_config('application_name', 'at gate ' || id, true), pg_sleep(0.01);
  END LOOP;
  RETURN false;
END$$`,
		plain("v")+strings.ReplaceAll(plain("v"), "'t'", "'long'")+"where = 'gate(id)'").init()
	s.run()
	s.caughtUp()
	gates := s.connect()
	defer disconnect(gates)
	_, err := gates.Exec(t.Context(), "SELECT pg_advisory_lock(1), pg_advisory_lock(10001)")
	must(t, err)
	s.sql("VACUUM FULL long")
	s.awaitSQL("SELECT count(*) > 0 FROM pg_stat_activity WHERE application_name = 'at gate 1'")
	s.sql("INSERT INTO t VALUES (1, 1)")
	s.awaitSQL("SELECT sent_lsn >= '" + s.texts("SELECT pg_current_wal_flush_lsn()")[0] + "' AND reply_time > '" +
		s.texts("SELECT now() + '1s'")[0] + "' FROM pg_stat_replication") // it has had time to read that
	_, err = gates.Exec(t.Context(), "SELECT pg_advisory_unlock(1)")
	must(t, err)
	s.eventually("the urgent row", func() bool { return len(s.records()) == 1 })
}
