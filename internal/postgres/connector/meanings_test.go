package connector

import (
	"strings"
	"testing"
)

// These change what the configuration means, and touch none of its tables.

func TestAChangedSearchPathIsHeeded(t *testing.T) {
	const twoMeanings = `CREATE FUNCTION scaled(int) RETURNS int IMMUTABLE RETURN $1;
CREATE SCHEMA green; CREATE FUNCTION green.scaled(int) RETURNS int IMMUTABLE RETURN 10 * $1;`
	for name, c := range map[string]struct{ before, change string }{
		"the database's":  {"", "ALTER DATABASE postgres SET search_path = green, public"},
		"a schema's name": {"ALTER DATABASE postgres SET search_path = live, public", "ALTER SCHEMA green RENAME TO live"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, twoTables+twoMeanings+c.before, otherTable+plain("v")+"fields = { x = 'scaled(v)' }").init()
			s.run()
			s.caughtUp()
			s.sql(c.change)
			s.wantSoon(`r/other/1  {"v":1}`, `r/t/1  {"v":1,"x":10}`)
		})
	}
}

func TestATableThatTheSearchPathHidesWaits(t *testing.T) {
	s := newSite(t, twoTables+"CREATE SCHEMA green; CREATE TABLE green.t (LIKE t INCLUDING ALL); INSERT INTO green.t VALUES (1, 3)", otherTable+plain("v")).init()
	s.run()
	s.caughtUp()
	s.sql("ALTER DATABASE postgres SET search_path = green, public")
	s.wantWaiting("another table has its name", "t")
	s.sql("DROP TABLE public.t")
	s.wantSoon(`r/other/1  {"v":1}`, `r/t/1  {"v":3}`)
}

func TestNobodyIsToldToDropATableThatHasBecomeAPartition(t *testing.T) {
	s := newSite(t, twoTables, plain("v")).init()
	s.run()
	s.sql("ALTER TABLE t RENAME TO old; CREATE TABLE t (LIKE old INCLUDING ALL) PARTITION BY RANGE (id); ALTER TABLE t ATTACH PARTITION old DEFAULT; UPDATE t SET v = 2")
	s.wantWaiting("grouplog postgres init", "t")
	if cause := s.checkBriefly().Waiting[0].Cause; strings.Contains(cause, "drop") {
		t.Error(cause)
	}
	s.init().wantSoon(`r/t/1  {"v":2}`)
}

func TestAFunctionThatReadsATableMakesItsTypeWait(t *testing.T) {
	const function = "CREATE OR REPLACE FUNCTION scaled(n int) RETURNS int IMMUTABLE "
	const honest = function + "LANGUAGE plpgsql AS 'DECLARE rate rate%ROWTYPE; BEGIN rate.factor := 3; RETURN n * rate.factor; END';"
	for name, body := range map[string]string{
		"SQL":            "RETURN n * (TABLE rate)",
		"through a view": "LANGUAGE plpgsql AS 'BEGIN RETURN n * (TABLE shown); END'",
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, twoTables+"CREATE TABLE rate AS SELECT 2 AS factor; CREATE VIEW shown AS TABLE rate;"+honest, otherTable+plain("v")+"fields = { x = 'scaled(v)' }").init()
			s.run()
			s.sql(function + body + "; UPDATE other SET v = 2")
			s.wantWaiting("reads the table rate", "t")
			s.want(`r/other/1  {"v":2}`, `r/t/1  {"v":1,"x":3}`)
			wantError(t, s.tryInit(), "reads the table rate")
			s.sql(honest + "UPDATE t SET v = 2")
			s.wantSoon(`r/other/1  {"v":2}`, `r/t/1  {"v":2,"x":6}`)
		})
	}
}

func TestANarrowedPublicationMakesTypesWait(t *testing.T) {
	s := newSite(t, twoTables, plain("v")).init()
	s.run()
	s.sql("ALTER PUBLICATION grouplog SET (publish = 'insert'); UPDATE t SET v = 2")
	s.wantWaiting("leaves out", "t")
	s.sql("ALTER PUBLICATION grouplog SET (publish = 'insert, update, delete, truncate')")
	s.wantSoon(`r/t/1  {"v":2}`)
	if s.texts("SELECT current_setting('server_version_num')::int < 150000")[0] == "true" {
		return // it has no row filters
	}
	s.sql("ALTER PUBLICATION grouplog SET TABLE t WHERE (id > 1); UPDATE t SET v = 3")
	s.wantWaiting("leaves out", "t")
	s.sql("ALTER PUBLICATION grouplog DROP TABLE t")
	s.wantSoon(`r/t/1  {"v":3}`)
}

func TestAResyncKeepsWhatNamesStandFor(t *testing.T) {
	s := newSite(t, twoTables, otherTable+plain("v")).init()
	s.sql("ALTER TABLE t RENAME v TO old; UPDATE t SET old = 2")
	s.dropSlot()
	s.resync()
	s.wantLines(s.records(), []string{`r/other/1  {"v":1}`, `r/t/1  {"v":2}`})

	s.sql("ALTER TABLE t ADD v int DEFAULT 42; UPDATE other SET v = 2")
	s.dropSlot()
	_, err := s.connector().Resync(t.Context(), s.cluster.Admin())
	wantError(t, err, "another column has its name")
	s.run()
	s.wantWaiting("another column has its name", "t")
	s.want(`r/other/1  {"v":2}`, `r/t/1  {"v":2}`)
	s.init().wantSoon(`r/other/1  {"v":2}`, `r/t/1  {"v":42}`)
}

func TestAResyncPublishesNoTableThatLacksAKey(t *testing.T) {
	s := newSite(t, twoTables, otherTable+plain("v")).init()
	s.sql("DROP TABLE t; CREATE TABLE t AS TABLE other; DROP TABLE other")
	_, err := s.connector().Resync(t.Context(), s.cluster.Admin())
	wantError(t, err, "no such table")
	s.sql("UPDATE t SET v = 2")
}

func TestRequestsHeedAnEnumsLabels(t *testing.T) {
	const statements = `INSERT INTO noted VALUES ('new');
IF given = 7 THEN EXECUTE format('INSERT INTO noted VALUES (%L)', given); ELSIF given = 8 THEN INSERT INTO noted VALUES (given::text::stage); END IF;`
	s := newSite(t, "CREATE TYPE stage AS ENUM ('new'); CREATE TABLE noted (s stage);"+booking("v int", statements), utilityMapping)
	s.withRequests().init().run()
	ana := s.technician("ana", nil)
	ana.ask(1, `{"hours":7}`)
	ana.ask(1, `{"hours":8}`)
	ana.wantCodes("22P02,22P02") // the tablet's own bad values
	ana.ask(1, `{"hours":1}`)
	ana.wantCodes("22P02,22P02,")
	s.sql("ALTER TYPE stage RENAME VALUE 'new' TO 'legacy'")
	ana.ask(1, `{"hours":1}`)
	must(t, ana.SyncRecords(t.Context()))
	s.awaitSQL("SELECT EXISTS (SELECT FROM grouplog.waiting WHERE cause LIKE '%enum%') OR count(*) = 4 FROM grouplog.request")
	s.sql("ALTER TYPE stage ADD VALUE 'new'")
	ana.wantCodes("22P02,22P02,,")
	s.wantTexts("SELECT s FROM noted ORDER BY s", "legacy", "new")
}

func TestAPublicationThatWasBrieflyNarrowedLeavesNoRecordStale(t *testing.T) {
	const narrow, widen = "ALTER PUBLICATION grouplog SET (publish = 'insert');", "ALTER PUBLICATION grouplog SET (publish = 'insert, update, delete, truncate');"
	s := newSite(t, twoTables, plain("v")).init()
	s.run()
	s.sql(narrow + "UPDATE t SET v = 2;" + widen) // no look can fall between the two
	s.wantSoon(`r/t/1  {"v":2}`)

	// What was written meanwhile is left out too if it commits afterwards, so the copy must wait for that.
	s.sql(narrow)
	finish := s.open("UPDATE t SET v = 3")
	s.sql(widen)
	s.wantWaiting("open transactions", "t")
	finish("COMMIT")
	s.wantSoon(`r/t/1  {"v":3}`)
}
