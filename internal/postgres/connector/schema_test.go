package connector

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
)

func TestChangesOfSchemaThatStreamNothing(t *testing.T) {
	const table = "CREATE TABLE t (id int PRIMARY KEY, v int, hidden boolean); INSERT INTO t VALUES (1, 1, false), (2, 2, true);"
	const shown = "where = 'hidden IS NOT TRUE'"
	for name, c := range map[string]struct{ schema, config, change, want string }{
		"a view takes the table's name":         {table, shown, "ALTER TABLE t RENAME TO u; CREATE VIEW t AS TABLE u; UPDATE u SET v = 3", `r/t/1  {"v":3}`},
		"all tables are in another publication": {table + "CREATE PUBLICATION replica FOR ALL TABLES", shown, "UPDATE t SET v = 3", `r/t/1  {"v":3}`},
		"a function is replaced": {table + "CREATE FUNCTION f(int) RETURNS boolean IMMUTABLE LANGUAGE sql AS 'SELECT $1 = 1'", "where = 'f(v)'",
			"CREATE OR REPLACE FUNCTION f(int) RETURNS boolean IMMUTABLE LANGUAGE sql AS 'SELECT $1 = 2'", `r/t/2  {"v":2}`},
		"an inner function that is not immutable is replaced": {table + `CREATE FUNCTION g() RETURNS int STABLE RETURN 1;
CREATE FUNCTION f(int) RETURNS boolean IMMUTABLE LANGUAGE sql AS 'SELECT $1 = g()'`, "where = 'f(v)'", "CREATE OR REPLACE FUNCTION g() RETURNS int STABLE RETURN 2", `r/t/2  {"v":2}`},
		"a function's view is replaced": {table + "CREATE VIEW w AS SELECT 1 n; CREATE FUNCTION f(int) RETURNS boolean IMMUTABLE RETURN $1 = (TABLE w)", "where = 'f(v)'",
			"CREATE OR REPLACE VIEW w AS SELECT 2 n", `r/t/2  {"v":2}`},
		"two functions exchange their names": {table + "CREATE FUNCTION f(int) RETURNS boolean IMMUTABLE RETURN $1 = 1; CREATE FUNCTION g(int) RETURNS boolean IMMUTABLE RETURN $1 = 2",
			"where = 'f(v)'", "ALTER FUNCTION f RENAME TO x; ALTER FUNCTION g RENAME TO f; ALTER FUNCTION x RENAME TO g", `r/t/2  {"v":2}`},
		"an enum gets a cast to JSON": {"CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE t (id int PRIMARY KEY, v mood); INSERT INTO t VALUES (1, 'calm')", "",
			"CREATE FUNCTION f(mood) RETURNS json RETURN '7'::json; CREATE CAST (mood AS json) WITH FUNCTION f", `r/t/1  {"v":7}`},
		"a key and another column exchange their names": {"CREATE TABLE t (id int PRIMARY KEY, n int, v int); ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES (1, 2, 1)", "",
			"ALTER TABLE t RENAME id TO x; ALTER TABLE t RENAME n TO id; UPDATE t SET v = 3", `r/t/1  {"v":3}`},
		"a key and another column exchange their names, and back": {"CREATE TABLE t (id int PRIMARY KEY, n int, v int); ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES (1, 2, 1)", "",
			"ALTER TABLE t RENAME id TO x; ALTER TABLE t RENAME n TO id; UPDATE t SET v = 3; ALTER TABLE t RENAME id TO n; ALTER TABLE t RENAME x TO id", `r/t/1  {"v":3}`},
		"a function has no case for a row": {table + "CREATE FUNCTION f(n int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS 'BEGIN CASE WHEN n < 4 THEN RETURN true; END CASE; END'",
			"where = 'f(v)'", "UPDATE t SET v = v + 2", `r/t/1  {"v":3}`},
		"a composite loses a member": {"CREATE TYPE pair AS (a int, b int); CREATE TABLE t (id int PRIMARY KEY, v pair); INSERT INTO t VALUES (1, (1, 2))", "",
			"ALTER TYPE pair DROP ATTRIBUTE b", `r/t/1  {"v":{"a":1}}`},
		"old keys break their domain's new check": {"CREATE DOMAIN d AS int; CREATE TABLE t (id d PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)", "",
			"ALTER DOMAIN d ADD CHECK (VALUE > 1) NOT VALID; UPDATE t SET v = 3", `r/t/1  {"v":3}`},
		"a partition is changed while it is detached": {
			"CREATE TABLE t (id int PRIMARY KEY, v int) PARTITION BY RANGE (id); CREATE TABLE p PARTITION OF t DEFAULT; INSERT INTO t VALUES (1, 1)", "",
			"ALTER TABLE t DETACH PARTITION p; UPDATE p SET v = 3; ALTER TABLE t ATTACH PARTITION p DEFAULT", `r/t/1  {"v":3}`},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, c.schema, plain("v")+c.config).init()
			s.run()
			s.caughtUp()
			s.sql(c.change)
			s.wantSoon(c.want)
		})
	}
}

func TestADroppedColumnWithItsTablesNameIsNotTakenForTheRow(t *testing.T) {
	s := newSite(t, "CREATE TABLE t (id int PRIMARY KEY, v int, t int); INSERT INTO t VALUES (1, 1, 1)", plain("v")+"fields = { text = 't::text' }").init()
	s.sql("ALTER TABLE t DROP t")
	r := s.run()
	s.awaitLog("has no such column")
	r.stop()
	wantError(t, s.tryInit(), "has no such column")
}

func TestAResyncLeavesATypeThatAnotherDatabaseHasTakenOver(t *testing.T) {
	const table = "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)"
	handedOver := strings.Replace(plain("v"), "type = 't'", "type = 'old'", 1)
	s := newSite(t, table, plain("v")+handedOver).init()
	s.configure(plain("v"))
	s.init().sql("CREATE DATABASE second")
	second, err := pgx.Connect(t.Context(), s.db.URL()+"&dbname=second")
	must(t, err)
	defer disconnect(second)
	_, err = second.Exec(t.Context(), table)
	must(t, err)
	s.configure(handedOver)
	s.config.Database += "&dbname=second"
	s.init().configure(plain("v"))
	s.resync()
	s.wantLines(s.records(), []string{`r/old/1  {"v":1}`, `r/t/1  {"v":1}`})
}

func TestAWithdrawnTypeStaysAwayAfterARestore(t *testing.T) {
	s := newSite(t, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)", plain("v")+strings.Replace(plain("v"), "type = 't'", "type = 'old'", 1)).init()
	b := s.backUpCluster()
	s.configure(plain("v"))
	s.init().restoreCluster(b)
	s.resync()
	s.wantLines(s.records(), []string{`r/t/1  {"v":1}`})

	s.sql("DROP PUBLICATION grouplog; UPDATE t SET v = 2; CREATE PUBLICATION grouplog FOR TABLE t") // as pg_restore --clean does
	s.wantStop(s.run(), "resync")
}

func TestTheCallersTimeZoneCountsForNothing(t *testing.T) {
	s := newSite(t, "CREATE TABLE t (id timestamptz PRIMARY KEY, v int)", plain("v"))
	s.config.Database += "&timezone=America/Chicago&datestyle=German"
	config, err := s.connector().databaseConfig(map[string]string{"TimeZone": "UTC"})
	must(t, err)
	if config.RuntimeParams["timezone"] != "" {
		t.Error(config.RuntimeParams)
	}
	s.sql("CREATE DATABASE western ENCODING 'WIN1252' TEMPLATE template0")
	s.config.Database += "&dbname=western"
	wantError(t, s.tryInit(), "must be in UTF8")
}
