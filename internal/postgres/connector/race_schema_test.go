package connector

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/lab/longtest"
)

const migratedSchema = `
CREATE TYPE mood AS ENUM ('calm', 'm0'); CREATE DOMAIN label AS text; CREATE TYPE pair AS (a int);
CREATE VIEW setting AS SELECT 0 AS shift;
CREATE FUNCTION shifted(n int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN n + (SELECT shift FROM setting); END';
CREATE FUNCTION area(n int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN 'r' || shifted(n) % 3; END$$;
CREATE FUNCTION spare(n int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN 'r' || shifted(n) % 2; END$$;
CREATE TABLE job (id int PRIMARY KEY, zone int, ticket int, v int, m mood, l label, p pair) PARTITION BY RANGE (id);
CREATE TABLE job_low PARTITION OF job FOR VALUES FROM (0) TO (100);
ALTER TABLE job REPLICA IDENTITY FULL; ALTER TABLE job_low REPLICA IDENTITY FULL;
CREATE TABLE note (id int PRIMARY KEY, ticket int, v int);
CREATE TABLE alarm (id int PRIMARY KEY, v int);
INSERT INTO job SELECT n, n, n, n, (enum_range(NULL::mood))[1 + n % 2], 'l', ROW(n)::pair FROM generate_series(0, 59) n;
INSERT INTO note SELECT n, n, n FROM generate_series(0, 59) n;
INSERT INTO alarm VALUES (1, 0)`

const migratedMapping = `
[[publish]]
table = "job"
type = "job"
region = "area(zone)"
columns = ["v", "m", "l", "p"]
related = [{ table = "note", type = "note", on = { ticket = "ticket" }, columns = ["v"] }]

[[publish]]
table = "alarm"
type = "alarm"
region = "'all'"
columns = ["v"]`

// migratedRecords is what that mapping means, by type. The names stand for whatever has them now.
var migratedRecords = map[string]string{
	"job":   `SELECT format('%s/job/%s  %s', area(zone), id, (SELECT row_to_json(f) FROM (SELECT l, m, p, v) f)) FROM job`,
	"note":  `SELECT DISTINCT format('%s/note/%s  {"v":%s}', area(zone), note.id, to_json(note.v)) FROM note JOIN job USING (ticket)`,
	"alarm": `SELECT format('all/alarm/%s  {"v":%s}', id, v) FROM alarm`,
}

var migratedWrites = []string{
	"UPDATE job SET zone = $n WHERE id = $m", "UPDATE job SET ticket = $n WHERE id = $m", "UPDATE job SET v = $n WHERE id = $m",
	"INSERT INTO job (id, zone, ticket, v) VALUES ($m, $n, $n, $n) ON CONFLICT DO NOTHING", "DELETE FROM job WHERE id = $m",
	"INSERT INTO note (id, ticket, v) VALUES ($m, $n, $n) ON CONFLICT (id) DO UPDATE SET ticket = $n, v = $n", "DELETE FROM note WHERE id = $m",
	"UPDATE alarm SET v = $n",
}

// migrationStep is a transaction of a migration. One that starts with BEGIN stays open until the next.
type migrationStep struct {
	sql     string
	mayWait string   // the types that need not equal their rows afterwards
	renamed []string // pairs of words to replace in migratedRecords
}

// Each migration ends with the names as it found them. $n is a number of its own, $k a small one, and $t is job or note.
var migrations = map[string][]migrationStep{
	"swap a field's column": {
		{sql: "ALTER TABLE $t ADD v_new bigint; UPDATE $t SET v_new = id + $n"},
		{sql: "ALTER TABLE $t RENAME v TO v_old; ALTER TABLE $t RENAME v_new TO v; UPDATE $t SET v = id - $n", mayWait: "$t"},
		{sql: "ALTER TABLE $t DROP v_old"}},
	"swap the region's column": {
		{sql: "ALTER TABLE job RENAME zone TO zone_old; ALTER TABLE job ADD zone int DEFAULT $n", mayWait: "job note"},
		{sql: "UPDATE job SET zone = id + $k; ALTER TABLE job DROP zone_old"}},
	"swap a join's column": {
		{sql: "ALTER TABLE $t RENAME ticket TO ticket_old; ALTER TABLE $t ADD ticket int; UPDATE $t SET ticket = ticket_old + 1", mayWait: "note"},
		{sql: "ALTER TABLE $t DROP ticket_old"}},
	"exchange two names, and back": {
		{sql: "ALTER TABLE job RENAME id TO x; ALTER TABLE job RENAME ticket TO id; ALTER TABLE job RENAME x TO ticket; UPDATE job SET zone = zone + 1",
			mayWait: "note", renamed: []string{"area(zone), id,", "area(zone), ticket,"}},
		{sql: "ALTER TABLE job RENAME id TO x; ALTER TABLE job RENAME ticket TO id; ALTER TABLE job RENAME x TO ticket"}},
	"rename a column, and back": {
		{sql: "ALTER TABLE job RENAME zone TO district; UPDATE job SET district = district + 1", renamed: []string{"zone", "district"}},
		{sql: "ALTER TABLE job RENAME district TO zone"}},
	"drop the region's column, and add it": {
		{sql: "ALTER TABLE job DROP zone; UPDATE job SET v = $n", mayWait: "job note"},
		{sql: "ALTER TABLE job ADD zone int DEFAULT $k"}},
	"drop a field's column, and add it": {
		{sql: "ALTER TABLE job DROP l", renamed: []string{"SELECT l, ", "SELECT "}},
		{sql: "ALTER TABLE job ADD l label DEFAULT 'l$n'"}},
	"retype a column": {
		{sql: "ALTER TABLE $t ALTER v TYPE text USING v || '1'"},
		{sql: "ALTER TABLE $t ALTER v TYPE int USING left(v, 4)::int"}},
	"retype a key": {{sql: "ALTER TABLE note ALTER id TYPE bigint USING 99 - id"}},
	"replace the key": {
		{sql: "ALTER TABLE note DROP CONSTRAINT note_pkey; INSERT INTO note (id, ticket, v) VALUES (99, $k, $n) EXCEPT SELECT id, $k, $n FROM note", mayWait: "note"},
		{sql: "ALTER TABLE note ADD CONSTRAINT note_pkey PRIMARY KEY (id)"}},
	"replace a function": {{sql: "CREATE OR REPLACE FUNCTION area(n int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN 'r' || shifted(n + $n) % 3; END$$"}},
	"replace a function without IMMUTABLE": {
		{sql: "CREATE OR REPLACE FUNCTION area(n int) RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN 'r' || shifted(n) % 4; END$$", mayWait: "job note"},
		{sql: "CREATE OR REPLACE FUNCTION area(n int) RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN 'r' || shifted(n) % 5; END$$", mayWait: "job note"},
		{sql: "ALTER FUNCTION area(int) IMMUTABLE"}},
	"replace an inner function": {
		{sql: "DROP FUNCTION shifted; UPDATE job SET v = $n", mayWait: "job note"},
		{sql: "CREATE FUNCTION shifted(n int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN n + $n + (SELECT shift FROM setting); END'"}},
	"exchange two functions": {{sql: "ALTER FUNCTION area(int) RENAME TO x; ALTER FUNCTION spare RENAME TO area; ALTER FUNCTION x RENAME TO spare"}},
	"replace a view":         {{sql: "CREATE OR REPLACE VIEW setting AS SELECT $n AS shift"}},
	"rename a label, and back": {
		{sql: "ALTER TYPE mood RENAME VALUE 'calm' TO 'still'; UPDATE job SET v = $n"},
		{sql: "ALTER TYPE mood RENAME VALUE 'still' TO 'calm'"}},
	"replace an enum": {{sql: `ALTER TYPE mood RENAME TO old; CREATE TYPE mood AS ENUM ('m$n', 'calm');
ALTER TABLE job ALTER m TYPE mood USING (enum_range(NULL::mood))[1 + id % 2]; DROP TYPE old`}},
	"replace a domain":   {{sql: "DROP DOMAIN label CASCADE; CREATE DOMAIN label AS varchar(9) DEFAULT 'd$n'; ALTER TABLE job ADD l label"}},
	"change a composite": {{sql: "ALTER TYPE pair ADD ATTRIBUTE b int"}, {sql: "ALTER TYPE pair DROP ATTRIBUTE b"}},
	"narrow the publication for a moment": {{sql: `ALTER PUBLICATION grouplog SET (publish = 'insert'); UPDATE $t SET v = -$n;
ALTER PUBLICATION grouplog SET (publish = 'insert, update, delete, truncate')`}},
	"rewrite a table": {{sql: "VACUUM FULL $t"}},
	"reload a table":  {{sql: "TRUNCATE note; INSERT INTO note (id, ticket, v) SELECT n, n + $k, $n FROM generate_series(0, 59) n"}},
	"lock two tables in turn": {
		{sql: "BEGIN; LOCK note", mayWait: "note"},
		{sql: "ALTER TABLE job ADD x int; ALTER TABLE job DROP x; COMMIT"}},
	"rebuild an index": {{sql: "BEGIN; REINDEX INDEX note_pkey", mayWait: "note"}, {sql: "ALTER TABLE note ADD x int; ALTER TABLE note DROP x; COMMIT"}},
	"add a partition, and drop it": {
		{sql: "CREATE TABLE job_high PARTITION OF job FOR VALUES FROM (100) TO (200); INSERT INTO job (id, zone, ticket, v) VALUES (100, $n, $k, 1)"},
		{sql: "UPDATE job SET ticket = ticket + 1 WHERE id = 100"},
		{sql: "DROP TABLE job_high"}},
	"detach a partition, and attach it": {
		{sql: "ALTER TABLE job DETACH PARTITION job_low; UPDATE job_low SET v = $n"},
		{sql: "ALTER TABLE job ATTACH PARTITION job_low FOR VALUES FROM (0) TO (100)"}},
	"swap a table": {
		{sql: `ALTER TABLE note RENAME TO old_note; ALTER INDEX note_pkey RENAME TO old_key; CREATE TABLE note (id int PRIMARY KEY, ticket int, v int);
INSERT INTO note SELECT id, ticket + 1, $n FROM old_note`, mayWait: "note"},
		{sql: "DROP TABLE old_note"}},
	"drop a table, and make it again": {
		{sql: "DROP TABLE note", mayWait: "note"},
		{sql: "CREATE TABLE note (id int PRIMARY KEY, ticket int, v int); INSERT INTO note SELECT n, n, $n FROM generate_series(0, 59) n"}},
}

// migrator is a DBA at work beside the application.
type migrator struct {
	*site
	random  *rand.Rand
	writing sync.RWMutex // read-locked for each write, so that they can be held off
}

// After any step, a type's records equal its rows, or both check and the status say that it waits. No step may fail.
func TestRandomMigrationsLeaveNoRecordWrongInSilence(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := &migrator{site: newSite(t, migratedSchema, migratedMapping).init(), random: rand.New(rand.NewPCG(seed, 0))}
			ctx, stop := context.WithCancel(t.Context())
			var writer sync.WaitGroup
			defer writer.Wait()
			defer stop()
			writer.Go(func() { m.write(ctx, rand.New(rand.NewPCG(seed, 1))) })
			m.play()
		})
	}
}

func (m *migrator) play() {
	names := slices.Sorted(maps.Keys(migrations))
	m.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	conn, connector := m.connect(), m.run()
	defer disconnect(conn)
	for i, name := range names {
		fill := strings.NewReplacer("$n", fmt.Sprint(i+1), "$k", fmt.Sprint(m.random.IntN(9)), "$t", []string{"job", "note"}[m.random.IntN(2)])
		for _, step := range migrations[name] {
			restart := m.random.IntN(6) == 0
			if restart {
				connector.stop()
			}
			m.t.Log(name, ": ", fill.Replace(step.sql))
			_, err := conn.Exec(m.t.Context(), fill.Replace(step.sql))
			must(m.t, err)
			if strings.HasPrefix(step.sql, "BEGIN") { // so that the locked table has a change to hold up
				m.sql("UPDATE job SET m = m WHERE id = (SELECT min(id) FROM job)")
			}
			if restart {
				connector = m.run()
			}
			time.Sleep(time.Duration(m.random.IntN(200)) * time.Millisecond)
			if m.random.IntN(3) > 0 { // otherwise the connector may never see this state
				m.verify(strings.Fields(fill.Replace(step.mayWait)), step.renamed)
			}
		}
	}
	m.verify(nil, nil)
}

// write changes rows until ctx ends. Whether a change commits does not matter, since the rows are the truth.
func (m *migrator) write(ctx context.Context, random *rand.Rand) {
	conn := m.connect()
	defer disconnect(conn)
	for loops.Sleep(ctx, 5*time.Millisecond) {
		fill := strings.NewReplacer("$n", fmt.Sprint(random.IntN(60)), "$m", fmt.Sprint(random.IntN(60)))
		m.writing.RLock()
		_, _ = conn.Exec(context.WithoutCancel(ctx), "SET LOCAL lock_timeout = '20ms'; "+fill.Replace(migratedWrites[random.IntN(len(migratedWrites))]))
		m.writing.RUnlock()
	}
}

func (m *migrator) verify(mayWait, renamed []string) {
	m.writing.Lock()
	defer m.writing.Unlock()
	m.sql("UPDATE alarm SET v = v + 1")
	var waiting []string
	m.eventually(fmt.Sprintf("the connector to catch up, with no more waiting than %q", mayWait), func() bool {
		report := m.checkBriefly()
		if len(report.Drift)+report.BadRows > 0 {
			m.t.Fatalf("%+v", report)
		}
		waiting = waitingTypes(report)
		return !report.Behind && !slices.ContainsFunc(waiting, func(typ string) bool { return !slices.Contains(mayWait, typ) })
	})
	m.awaitStatus("", waiting...)
	records := m.records()
	for typ, query := range migratedRecords {
		if !slices.Contains(waiting, typ) {
			m.wantLines(slices.DeleteFunc(slices.Clone(records), func(line string) bool { return !strings.Contains(line, "/"+typ+"/") }),
				m.texts(strings.NewReplacer(renamed...).Replace(query)))
		}
	}
}

func TestBothSidesRaceUnderMigrations(t *testing.T) { raceUnder(t, (*race).migrations) }

// migrations have the race's requests meet types that wait.
func (r *race) migrations() []fault {
	inTurn := func(name string, steps ...string) fault {
		return fault{name, func() {
			conn := r.connect()
			defer disconnect(conn)
			for _, step := range steps {
				_, err := conn.Exec(r.t.Context(), step)
				must(r.t, err)
				time.Sleep(2 * time.Second)
				r.pause()
				if r.random.IntN(3) == 0 {
					i := r.random.IntN(2)
					r.connectors[i].kill()
					r.connectors[i] = r.spawn()
				}
			}
		}}
	}
	return slices.Repeat([]fault{
		inTurn("swap the hours' column",
			"ALTER TABLE work_order RENAME hours TO old; ALTER TABLE work_order ADD hours numeric NOT NULL DEFAULT 0; UPDATE work_order SET hours = old",
			"ALTER TABLE work_order DROP old"),
		inTurn("lock the orders", "BEGIN; LOCK work_order", "COMMIT"),
		inTurn("rewrite the steps", "BEGIN; LOCK step; ALTER TABLE step ALTER note TYPE text USING note || 'x'", "COMMIT"),
		inTurn("swap the photos' table", "ALTER TABLE photo RENAME TO old; CREATE TABLE photo (LIKE old INCLUDING ALL); INSERT INTO photo TABLE old", "DROP TABLE old"),
	}, 2)
}
