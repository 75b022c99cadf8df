package connector

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/cluster"
)

// booking is a function that books an edit's hours in a table which is not published, by way of a variable with this declaration.
func booking(variable, statements string) string {
	return utilitySchema + someOrders + `CREATE DOMAIN amount AS int; CREATE TABLE booked (n serial, hours int); CREATE TABLE rate (factor int); INSERT INTO rate VALUES (1);
CREATE FUNCTION rounded(numeric) RETURNS numeric LANGUAGE plpgsql AS 'BEGIN RETURN round($1); END';
CREATE FUNCTION apply(id text, author text, made timestamptz, app_version text, edits jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE given numeric := edits->0->'fields'->>'hours'; ` + variable + `; BEGIN ` + statements + ` END $$;`
}

const bookVariable = "v := given; INSERT INTO booked (hours) VALUES (v);"

func TestAfterAMigrationARequestDoesWhatItWouldInANewSession(t *testing.T) {
	const widen = "ALTER TABLE booked ALTER hours TYPE numeric;"
	for name, c := range map[string]struct{ variable, statements, before, migration string }{
		"a column's type":   {"v booked.hours%TYPE", bookVariable, "", widen},
		"an unread column":  {"v rate.factor%TYPE", bookVariable, widen, "ALTER TABLE rate ALTER factor TYPE numeric"},
		"a record's field":  {"v record", "SELECT * INTO v FROM rate; INSERT INTO booked (hours) VALUES (given * v.factor);", widen, "ALTER TABLE rate ALTER factor TYPE numeric"},
		"a replaced domain": {"v amount", bookVariable, widen, "ALTER DOMAIN amount RENAME TO whole; CREATE DOMAIN amount AS numeric"},
		"a closer function": {"v int := 1", "v := rounded(v); INSERT INTO booked (hours) VALUES (given + v);", widen, "CREATE FUNCTION rounded(int) RETURNS numeric LANGUAGE plpgsql AS 'BEGIN RETURN 0; END'"},
		"a setting":         {"v numeric", "INSERT INTO booked (hours) VALUES (round(given, current_setting('app.digits')::int));", widen + "ALTER DATABASE postgres SET app.digits = 0", "ALTER DATABASE postgres SET app.digits = 2"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, booking(c.variable, c.statements)+c.before, utilityMapping)
			s.withRequests().init().run()
			ana := s.technician("ana", nil)
			for _, codes := range []string{"", ","} { // the first may be taken for a backlog, which has sessions of its own
				ana.ask(1, `{"hours":2}`)
				ana.wantCodes(codes)
			}
			s.sql(c.migration)
			ana.ask(1, `{"hours":0.25}`)
			ana.wantCodes(",,")
			s.wantTexts("SELECT hours FROM booked ORDER BY n DESC LIMIT 1", "0.25")
		})
	}
}

func TestMigrationsThatCommitWhileARequestRunsAreHeeded(t *testing.T) {
	// A request that runs alone sees the migration's own change of a row. One that is serializable can only see a sequence move.
	for connections, steps := range map[int]string{1: "(TABLE rate)", 4: "(SELECT last_value FROM steps)"} {
		t.Run(fmt.Sprint(connections), func(t *testing.T) {
			// Each run of the request stays until the next migration, and the last has no reason to.
			pause := fmt.Sprintf(`DECLARE began int := %s; BEGIN
WHILE given < 1 AND began < 3 AND began = %[1]s LOOP PERFORM setval('running', began); END LOOP; END;`, steps)
			s := newSite(t, booking("v booked.hours%TYPE", pause+bookVariable)+"CREATE SEQUENCE running; CREATE SEQUENCE steps; SELECT nextval('steps')", utilityMapping)
			s.withRequests().config.Requests.Connections = &connections
			s.init().run()
			ana := s.technician("ana", nil)
			ana.ask(1, `{"hours":2}`)
			ana.ask(1, `{"hours":0.25}`)
			must(t, ana.SyncRecords(t.Context()))
			for i, typ := range []string{"numeric(9, 1)", "numeric"} {
				s.awaitSQL(fmt.Sprint("SELECT is_called AND last_value = ", i+1, " OR (SELECT count(*) = 2 FROM booked) FROM running"))
				s.sql("ALTER TABLE booked ALTER hours TYPE " + typ + "; UPDATE rate SET factor = factor + 1")
				s.sql("SELECT nextval('steps')")
			}
			ana.wantCodes(",")
			s.wantTexts("SELECT hours::float FROM booked ORDER BY n", "2", "0.25")
		})
	}
}

func TestAMigrationThatIsUndoneLeavesNothingInASession(t *testing.T) {
	const meetLock = "PERFORM nextval('tries'); PERFORM FROM work_order WHERE work_order.id = 1 FOR UPDATE;"
	s := newSite(t, booking("v booked.hours%TYPE", meetLock+bookVariable)+"ALTER TABLE booked ALTER hours TYPE numeric; CREATE SEQUENCE tries", utilityMapping)
	s.withRequests().init().run()
	s.awaitSQL("SELECT count(*) > 0 FROM pg_stat_activity WHERE query LIKE '%) firsts%' AND pid <> pg_backend_pid()") // the waiting requests' session has begun
	ana, free := s.technician("ana", nil), s.lock(1)
	s.sql("ALTER TABLE booked ALTER hours TYPE int")
	ana.ask(1, `{"hours":0.25}`)
	must(t, ana.SyncRecords(t.Context()))
	s.awaitSQL("SELECT last_value > 1 FROM tries")
	s.sql("ALTER TABLE booked ALTER hours TYPE numeric")
	free()
	ana.wantCodes("")
	s.wantTexts("SELECT hours FROM booked", "0.25")
}

func TestRequestsRaceWithMigrations(t *testing.T) {
	// The function notes the type that it has used, beside the one that the column has while it holds its lock.
	const note = `v := given; INSERT INTO booked (hours) VALUES (v);
INSERT INTO used SELECT id, pg_typeof(v), atttypid FROM pg_attribute WHERE attrelid = 'booked'::regclass AND attname = 'hours';`
	s := newSite(t, booking("v booked.hours%TYPE", "SET LOCAL ROLE crew;"+note)+
		"CREATE TABLE used (request text, variable regtype, actual regtype); CREATE ROLE crew; GRANT ALL ON booked, booked_n_seq, used TO crew", utilityMapping)
	s.withRequests().init().run()
	random := rand.New(rand.NewPCG(1, 2))
	crew := []*technician{s.technician("ana", nil), s.technician("ben", nil), s.technician("cy", nil)}
	const rounds, each = 12, 20
	for round := range rounds {
		for _, a := range crew {
			for range each {
				a.ask(1, `{"hours":1}`)
			}
		}
		damage := [][2]string{
			{"ALTER TABLE booked RENAME hours TO labour", "ALTER TABLE booked RENAME labour TO hours"},
			{"ALTER TABLE booked RENAME TO old", "ALTER TABLE old RENAME TO booked"},
			{"REVOKE INSERT ON booked FROM crew", "GRANT INSERT ON booked TO crew"},
			{"", ""},
		}[random.IntN(4)]
		for i, a := range crew {
			must(t, a.SyncRecords(t.Context()))
			s.sql(fmt.Sprintf("ALTER TABLE booked ALTER hours TYPE %s; SELECT pg_sleep(%v)", []string{"int8", "numeric", "float8", "int4"}[(round*len(crew)+i)%4], random.Float64()/20))
		}
		s.sql(damage[0])
		time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
		s.sql(damage[1])
	}
	for _, a := range crew {
		a.wantCodes(strings.Repeat(",", rounds*each-1))
		s.wantTexts("SELECT request FROM used JOIN grouplog.request ON id = request WHERE author = '"+a.user+"' ORDER BY turn", a.ids...)
	}
	s.wantTexts("SELECT variable || ' for ' || actual FROM used WHERE variable <> actual")
	s.wantTexts("SELECT sum(hours)::int FROM booked", fmt.Sprint(rounds*each*len(crew)))
}

func TestAFunctionMayChangeTheSchemaItself(t *testing.T) {
	s := newSite(t, booking("v int", "EXECUTE format('ALTER TABLE booked ADD %I int', id);"+bookVariable), utilityMapping)
	s.withRequests().init().run()
	ana := s.technician("ana", nil)
	ana.ask(1, `{"hours":1}`)
	ana.ask(1, `{"hours":2}`)
	ana.wantCodes(",")
	s.wantTexts("SELECT hours FROM booked ORDER BY n", "1", "2")
}

func TestRequestsKeepTheirSessionWhileTheSchemaStaysTheSame(t *testing.T) {
	s := newSite(t, booking("v int", "CREATE TEMP TABLE scratch (n int); TRUNCATE rate; INSERT INTO booked (hours) VALUES (pg_backend_pid());"), utilityMapping)
	s.withRequests().init().run()
	ana := s.technician("ana", nil)
	for _, want := range []string{"", ",", ",,"} {
		ana.ask(1, `{"hours":1}`)
		ana.wantCodes(want)
		s.sql("ANALYZE; CREATE TEMP TABLE report (n int)")
	}
	s.wantTexts("SELECT count(DISTINCT hours) <= 2 FROM booked", "true") // a slow machine may have set one aside
}

func (s *site) connectorStatus() cluster.ConnectorStatus {
	s.t.Helper()
	var status cluster.Status
	must(s.t, s.cluster.Admin().Call(s.t.Context(), http.MethodGet, "/admin/v1/status", nil, &status))
	return append(status.Connectors, cluster.ConnectorStatus{})[0]
}

func TestAMissingObjectOrGrantMakesRequestsWait(t *testing.T) {
	const asCrew = "CREATE ROLE crew; GRANT ALL ON booked, booked_n_seq TO crew;"
	s := newSite(t, booking("v int", "PERFORM rounded(1); SET LOCAL ROLE crew;"+bookVariable)+asCrew, utilityMapping)
	s.withRequests().init().run()
	ana, ben := s.technician("ana", nil), s.technician("ben", nil)
	for i, c := range []struct{ damage, cause, repair string }{
		{"ALTER TABLE booked RENAME hours TO labour", `column "hours"`, "ALTER TABLE booked RENAME labour TO hours"},
		{"ALTER TABLE booked RENAME TO old", `relation "booked"`, "ALTER TABLE old RENAME TO booked"},
		{"ALTER FUNCTION rounded RENAME TO old", "function rounded", "ALTER FUNCTION old RENAME TO rounded"},
		{"REVOKE INSERT ON booked FROM crew", "permission denied", "GRANT INSERT ON booked TO crew"},
	} {
		s.sql(c.damage)
		for _, a := range []*technician{ana, ana, ben} {
			a.ask(1, `{"hours":1}`)
			must(t, a.SyncRecords(t.Context()))
		}
		s.awaitSQL(fmt.Sprintf("SELECT count(*) = 3 AND count(*) FILTER (WHERE cause LIKE '%s%%') = 2 OR (SELECT bool_or(code IS NOT NULL) FROM grouplog.request) FROM grouplog.waiting", c.cause))
		s.wantTexts("SELECT code FROM grouplog.request WHERE code IS NOT NULL")
		if i == 0 {
			s.eventually("the status to say why", func() bool {
				status := s.connectorStatus()
				return status.LagSeconds > 0 && status.RequestLagSeconds > 0 && len(status.Waits) == 1 && strings.HasPrefix(status.Waits[0], "requests: "+c.cause)
			})
		}
		s.sql(c.repair)
		s.awaitSQL(fmt.Sprint("SELECT sum(hours) = ", 3*(i+1), " FROM booked"))
	}
	ben.wantCodes(",,,")
	s.eventually("the status to be clear", func() bool { return s.connectorStatus().Waits == nil })
}

func TestRaisingRowSecurityAndBadValuesRefuseWhateverTheirCodes(t *testing.T) {
	const secure = `CREATE ROLE crew; GRANT ALL ON booked, booked_n_seq TO crew; ALTER TABLE booked ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON booked USING (hours < 9);`
	const statements = `SET LOCAL ROLE crew; CASE given WHEN 2 THEN RAISE insufficient_privilege; WHEN 3 THEN RAISE 'No such part.' USING ERRCODE = 'undefined_object';
WHEN 4 THEN PERFORM (edits->0->'fields'->>'words')::tsquery; ELSE NULL; END CASE;`
	s := newSite(t, booking("v int", statements+bookVariable)+secure, utilityMapping)
	s.withRequests().init().run()
	ana := s.technician("ana", nil)
	for _, hours := range []string{"2", "3", `4,"words":"a b"`, "9", `"many"`, "1"} {
		ana.ask(1, `{"hours":`+hours+`}`)
	}
	ana.wantCodes("42501,42704,42601,42501,22P02,")
	s.wantTexts("SELECT message FROM grouplog.request WHERE code = '42704'", "No such part.")
}

func TestATabletThatWaitsForGoodHoldsUpNoOtherWithTheSameCause(t *testing.T) {
	const roles = "CREATE ROLE ana; CREATE ROLE ben; GRANT ALL ON booked_n_seq TO ana, ben;"
	s := newSite(t, booking("v int", "EXECUTE format('SET LOCAL ROLE %I', author);"+bookVariable)+roles, utilityMapping)
	s.withRequests().init().run()
	for i, user := range []string{"ana", "ben"} {
		a := s.technician(user, nil)
		a.ask(1, fmt.Sprintf(`{"hours":%d}`, i+1))
		must(t, a.SyncRecords(t.Context()))
		s.awaitSQL(fmt.Sprint("SELECT (SELECT count(*) FROM grouplog.request) + count(*) > ", i, " FROM grouplog.waiting"))
	}
	s.wantTexts("SELECT code FROM grouplog.request")
	s.sql("GRANT ALL ON booked TO ben")
	s.awaitSQL("SELECT sum(hours) = 2 FROM booked")
	s.wantTexts("SELECT author FROM grouplog.waiting", "ana")
}

func TestTheLagCountsRequestsThatHaveYetToBeTried(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping)
	ana := s.withRequests().init().technician("ana", nil)
	holder := s.connect()
	defer disconnect(holder)
	_, err := holder.Exec(t.Context(), "SELECT pg_advisory_lock($1)", int64(decidingLock)) // as a slow function would
	must(t, err)
	ana.ask(1, `{"hours":1}`)
	must(t, ana.SyncRecords(t.Context()))
	saved := time.Now()
	r := s.run()
	gauge := func() float64 {
		families, err := r.metrics.registry.Gather()
		must(t, err)
		for _, f := range families {
			if f.GetName() == "grouplog_postgres_request_wait_seconds" {
				return f.Metric[0].Gauge.GetValue()
			}
		}
		return -1
	}
	s.eventually("the status to show the request", func() bool { return s.connectorStatus().LagSeconds > 2 })
	if age := time.Since(saved).Seconds(); gauge() < age {
		t.Errorf("the gauge is %v for a request of %v s", gauge(), age)
	}
	s.wantTexts("SELECT id FROM grouplog.waiting")
	disconnect(holder)
	ana.wantCodes("")
	s.eventually("the lag to end", func() bool { return gauge() == 0 && s.connectorStatus().LagSeconds < 1 })
}
