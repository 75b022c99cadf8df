package connector

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/server/office"
)

func (s *site) officePut(region, typ, id string) error {
	call := office.Call{Method: http.MethodPut, Path: []string{"tables", region, typ, "records", id}, Body: map[string]any{"fields": map[string]any{}}}
	return s.office().Do(s.t.Context(), call, new(office.Receipt))
}

func TestInitRefusesWhatItCouldNotKeepTrue(t *testing.T) {
	s := newSite(t, `CREATE TABLE t (id int PRIMARY KEY, v int, due timestamptz); CREATE VIEW tv AS SELECT * FROM t; CREATE TABLE keyless (v int);
CREATE UNLOGGED TABLE fleeting (id int PRIMARY KEY, v int); CREATE TABLE blind (id int PRIMARY KEY, v int); ALTER TABLE blind REPLICA IDENTITY NOTHING;
CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE, v int); CREATE TABLE elder (id int PRIMARY KEY, v int); CREATE TABLE heir () INHERITS (elder);
CREATE TABLE other (id int PRIMARY KEY, v int)`, plain("v"))
	of := func(table string) string { return strings.Replace(plain("v"), "table = 't'", "table = '"+table+"'", 1) }
	for config, want := range map[string]string{
		of("nowhere"):                        "table nowhere: there is no such table",
		of("tv"):                             "it is not a table",
		of("keyless"):                        "it needs a primary key",
		of("fleeting"):                       "is unlogged",
		of("blind"):                          "REPLICA IDENTITY FULL",
		of("deferred"):                       "not deferrable",
		of("elder"):                          "inherit",
		plain("V"):                           `there is no column "V"`,
		plain("v") + "where = 'w > 1'":       `column "w" does not exist`,
		plain("v") + "where = 'v'":           "must be type boolean",
		plain("v") + "where = 'due > now()'": "only on the row's own columns",
		plain("v") + "fields = { n = '(SELECT count(*) FROM other)' }": "only on the row's own columns",
		plain("v") + of("other"): "already comes from public.t",
		plain("v") + "[[publish.related]]\ntable = 'other'\ntype = 'o'\ncolumns = ['v']\non = { id = 'v' }":    "does not show what its column v was",
		plain("v") + "[[publish.related]]\ntable = 'other'\ntype = 'o'\ncolumns = ['v']\non = { t_id = 'id' }": "needs a column t_id",
	} {
		s.configure(config)
		wantError(t, s.tryInit(), want)
	}
	s.wantTexts("SELECT slot_name FROM pg_replication_slots UNION SELECT pubname FROM pg_publication")
	s.configure(plain("v"))
	s.wantStop(s.run(), "postgres init")

	must(t, s.officePut("r", "t", "someone's"))
	wantError(t, s.tryInit(), `already has records of the type "t"`)
	s.resync()
	s.wantLines(s.records(), nil)
}

func TestAChangedConfigurationTakesEffectThroughInit(t *testing.T) {
	s := newSite(t, `CREATE TABLE t (id int PRIMARY KEY, v int, secret int); INSERT INTO t VALUES (1, 1, 1);
CREATE TABLE other (id int PRIMARY KEY, v int); INSERT INTO other VALUES (1, 1)`, plain("v", "secret")+otherTable).init()
	s.run()
	s.caughtUp()
	old := s.config
	s.configure(plain("v"))
	s.wantStop(s.run(), "postgres init")

	s.init()
	s.sql("UPDATE t SET v = 2") // the connector that was started with the old file publishes this
	s.want(`r/t/1  {"v":2}`)
	must(t, s.officePut("r", "other", "1"))
	s.config = old
	s.wantStop(s.run(), "postgres init")
}

func TestTheFirstCopyDoesNotRaceWriters(t *testing.T) {
	s := newSite(t, utilitySchema+`INSERT INTO work_order (id, district, crew) SELECT n, 'north', 'a' FROM generate_series(1, 6000) n;
INSERT INTO step SELECT n, n, 's' FROM generate_series(1, 300) n`, utilityMapping)
	conn := s.connect()
	defer disconnect(conn)
	copied := make(chan error)
	go func() { copied <- s.tryInit() }()
	for n := 0; ; n++ {
		select {
		case err := <-copied:
			must(t, err)
			s.run()
			s.wantUtility()
			return
		default:
		}
		_, err := conn.Exec(t.Context(), "UPDATE work_order SET crew = $1, contractor = NOT contractor, hours = hours + 1 WHERE id = $2", fmt.Sprint(n%7), 1+n*7%1000)
		must(t, err)
	}
}

func TestATableThatJoinsDuringATransactionKeepsItsRows(t *testing.T) {
	s := newSite(t, "CREATE TABLE t (id int PRIMARY KEY, v int); CREATE TABLE late (LIKE t INCLUDING ALL)", plain("v")).init()
	conn := s.connect()
	defer disconnect(conn)
	_, err := conn.Exec(t.Context(), "BEGIN; INSERT INTO late VALUES (1, 1)")
	must(t, err)
	s.configure(plain("v") + strings.ReplaceAll(plain("v"), "'t'", "'late'"))
	copied := make(chan error)
	go func() { copied <- s.tryInit() }()
	s.awaitLog("waiting for open transactions")
	_, err = conn.Exec(t.Context(), "COMMIT")
	must(t, err)
	must(t, <-copied)
	s.wantLines(s.records(), []string{`r/late/1  {"v":1}`})
}

func TestItNeedsNoSuperuser(t *testing.T) {
	s := newSite(t, `CREATE ROLE app; CREATE ROLE connector LOGIN IN ROLE app; GRANT CREATE ON DATABASE postgres TO connector;
CREATE TABLE t (id int PRIMARY KEY, v int); ALTER TABLE t OWNER TO app; INSERT INTO t VALUES (1, 1)`, plain("v"))
	s.config.Database += "&user=connector"
	wantError(t, s.tryInit(), "replication")
	s.sql("ALTER ROLE connector REPLICATION")
	s.init().run()
	s.caughtUp()
	s.resync()
	s.sql("UPDATE t SET v = 2")
	s.wantSoon(`r/t/1  {"v":2}`)
}

func TestAnotherDevicesTokenPublishesNothing(t *testing.T) {
	s := newSite(t, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)", plain("v")).init()
	c := s.connector()
	c.cluster = s.access("someone")
	r := s.start(c)
	s.sql("UPDATE t SET v = 2")
	s.awaitLog("must be issued to " + Name)
	r.stop()
	s.wantTexts("SELECT id FROM grouplog.bad_row")
	s.run()
	s.want(`r/t/1  {"v":2}`)
}

func TestPublishingNeverMakesPostgreSQLRefuseUpdates(t *testing.T) {
	s := newSite(t, `CREATE TABLE t (id int PRIMARY KEY, v int, twice int GENERATED ALWAYS AS (2 * v) STORED); ALTER TABLE t REPLICA IDENTITY FULL;
INSERT INTO t VALUES (1, 1)`, plain("twice"))
	s.init().run()
	s.sql("UPDATE t SET v = 2")
	s.want(`r/t/1  {"twice":4}`)
	if s.texts("SELECT current_setting('server_version_num')::int >= 180000")[0] == "true" {
		s.sql("CREATE TABLE u (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * id) VIRTUAL); ALTER TABLE u REPLICA IDENTITY FULL")
		s.configure(strings.ReplaceAll(plain("twice"), "'t'", "'u'"))
		wantError(t, s.tryInit(), "virtual")
		s.sql("DELETE FROM u")
	}
}

func TestAFirstInitThatHasFailedCanBeRunAgain(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+`CREATE ROLE connector LOGIN REPLICATION; GRANT CREATE ON DATABASE postgres TO connector;
GRANT ALL ON work_order, step, photo TO connector`, utilityMapping, "max_replication_slots=1")
	s.withRequests().config.Database += "&user=connector"
	wantError(t, s.tryInit(), "owner")
	s.sql("SELECT pg_create_physical_replication_slot('other'); ALTER ROLE connector SUPERUSER")
	wantError(t, s.tryInit(), "slots")
	s.sql("SELECT pg_drop_replication_slot('other')")
	s.init()
}

func TestTheDatabasesTimeoutsStopNoRequest(t *testing.T) {
	const role = `CREATE ROLE connector LOGIN SUPERUSER; DO $$ DECLARE n text; BEGIN
FOR n IN SELECT name FROM pg_settings WHERE name ~ '^(transaction|idle_session|lock)_timeout' LOOP
  EXECUTE format('ALTER ROLE connector SET %I = 1000', n);
END LOOP; END $$`
	s := newSite(t, utilitySchema+strings.Replace(applyFunction, "BEGIN", "BEGIN PERFORM pg_sleep(1.2);", 1)+someOrders+role, utilityMapping)
	s.withRequests().config.Database += "&user=connector"
	s.addHours(s.init().crewMember("ana", "north"), 1, 8)
	s.init().wantTexts("SELECT sum(hours) FROM work_order", "8")
}
