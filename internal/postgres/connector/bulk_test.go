package connector

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/postgres/stream"
)

// gates has reads of the table long stop at its first and its last row, for as long as the test holds their locks.
const gates = `CREATE FUNCTION gate(id int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
  WHILE id IN (1, 30000) AND NOT pg_try_advisory_xact_lock_shared(id) LOOP
    PERFORM set_config('application_name', 'at gate ' || id, true), pg_sleep(0.01);
  END LOOP;
  RETURN id % 10000 = 0;
END$$;`

// passGates has the connector wait at the first gate until it has read a dispatch. That must then arrive while the second gate is shut.
func (s *site) passGates(bulk string, record string) {
	r := s.run()
	s.caughtUp()
	gates := s.open("SELECT pg_advisory_lock(1), pg_advisory_lock(30000); COMMIT")
	s.sql(bulk)
	s.awaitSQL("SELECT count(*) > 0 FROM pg_stat_activity WHERE application_name = 'at gate 1'")
	s.sql("INSERT INTO t VALUES (1, 1)")
	s.awaitStream()
	gates("SELECT pg_advisory_unlock(1)")
	s.eventually("the dispatch", func() bool { return slices.Contains(s.records(), `r/t/1  {"v":1}`) })
	if lag := r.metric("lag_seconds"); lag == "0" {
		s.t.Error("the bulk does not count as lag")
	}

	// The slot has not passed the bulk, so the next connector publishes the rest.
	r.stop()
	gates("SELECT pg_advisory_unlock(30000)")
	s.run()
	s.want(fmt.Sprintf(record, 10000), fmt.Sprintf(record, 20000), fmt.Sprintf(record, 30000), `r/t/1  {"v":1}`)
}

func TestADispatchOvertakesALargeTransaction(t *testing.T) {
	const schema = "CREATE TABLE t (id int PRIMARY KEY, v int); CREATE TABLE long (LIKE t INCLUDING ALL); INSERT INTO long SELECT generate_series(1, 30000);"
	s := newSite(t, schema+gates, plain("v")+strings.ReplaceAll(plain("v"), "'t'", "'long'")+"where = 'gate(id)'").init()
	s.passGates("UPDATE long SET v = 2", `r/long/%d  {"v":2}`)
}

func TestADispatchOvertakesTheRowsThatASmallTransactionMoves(t *testing.T) {
	const schema = `CREATE TABLE t (id int PRIMARY KEY, v int); CREATE TABLE depot (id int PRIMARY KEY, region text); INSERT INTO depot VALUES (1, 'old');
CREATE TABLE long (id int PRIMARY KEY, depot int); INSERT INTO long SELECT generate_series(1, 30000), 1;`
	s := newSite(t, schema+gates, plain("v")+`[[publish]]
table = "depot"
region = "region"
related = [{ table = "long", type = "long", on = { depot = "id" }, where = "gate(id)", columns = ["depot"] }]`).init()
	s.passGates("UPDATE depot SET region = 'new'", `new/long/%d  {"depot":1}`)
}

func TestAPageThatWasReadAheadUndoesNoLaterChange(t *testing.T) {
	const schema = `CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT generate_series(1, 30000), 1;
CREATE FUNCTION told(id int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
  IF id = 20000 THEN PERFORM set_config('application_name', 'has read 20000', false); END IF;
  RETURN gate(id);
END$$`
	s := newSite(t, gates+schema, plain("v")+"where = 'told(id)'")
	gate := s.open("SELECT pg_advisory_lock(1); COMMIT")
	copied := make(chan error)
	go func() { copied <- s.tryInit() }()
	s.awaitSQL("SELECT count(*) = 2 FROM pg_stat_activity WHERE application_name IN ('at gate 1', 'has read 20000')")
	s.sql("UPDATE t SET v = 2 WHERE id = 20000")
	s.awaitStream()
	gate("SELECT pg_advisory_unlock(1)")
	must(t, <-copied)
	s.run()
	s.want(`r/t/10000  {"v":1}`, `r/t/20000  {"v":2}`, `r/t/30000  {"v":1}`)
}

// awaitStream returns once the stream has been sent all that is committed, and has had time to read that.
func (s *site) awaitStream() {
	s.awaitSQL("SELECT sent_lsn >= '" + s.texts("SELECT pg_current_wal_flush_lsn()")[0] + "' AND reply_time > '" +
		s.texts("SELECT now() + '1s'")[0] + "' FROM pg_stat_replication")
}

func TestAMigrationDoesNotMakeALargeTransactionStartAgain(t *testing.T) {
	const schema = `CREATE TABLE t (id int PRIMARY KEY, v int); CREATE TABLE long (LIKE t INCLUDING ALL); CREATE SEQUENCE reads;
CREATE FUNCTION counted(id int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
  IF id = 2 THEN PERFORM nextval('re' || 'ads'); END IF;
  RETURN gate(id);
END$$`
	s := newSite(t, gates+schema, plain("v")+strings.ReplaceAll(plain("v"), "'t'", "'long'")+"where = 'counted(id)'").init()
	s.run()
	s.caughtUp()
	gate := s.open("SELECT pg_advisory_lock(1); COMMIT")
	s.sql("INSERT INTO long SELECT generate_series(1, 60000)")
	s.awaitSQL("SELECT count(*) > 0 FROM pg_stat_activity WHERE application_name = 'at gate 1'")
	s.sql("TRUNCATE t; INSERT INTO t VALUES (1, 2)")
	s.awaitStream()
	gate("SELECT pg_advisory_unlock(1)")
	s.caughtUp()
	s.wantTexts("SELECT last_value FROM reads", "1")
	s.wantSoon(s.texts(`SELECT format('r/long/%s  {"v":null}', n) FROM generate_series(10000, 60000, 10000) n UNION SELECT 'r/t/1  {"v":2}'`)...)
}

func TestRowsThatLargeTransactionsChangeAgainWaitOnce(t *testing.T) {
	var lane bulkLane
	add := func(transaction uint32, keys ...stream.Key) {
		lane.add(&stream.Changes{Touched: []stream.Touched{{Keys: keys}}, Transactions: []uint32{transaction}, Size: len(keys) * keys[0].Size()})
	}
	want := func(part *stream.Changes, keys, transactions string) {
		t.Helper()
		if got := fmt.Sprint(part.Touched[0].Keys, part.Transactions); got != keys+" "+transactions {
			t.Fatal("the part has ", got)
		}
	}
	add(1, "a", "b")
	add(2, "b", "c")
	want(lane.begin(), "[a b]", "[1 2]") // the second must be visible when b is read
	add(3, "a", "c")                     // a may have been read by now
	lane.end()
	want(lane.begin(), "[c]", "[2 3]")
	lane.end()
	want(lane.begin(), "[a]", "[3]")
	lane.end()
	if lane.size != 0 {
		t.Error("the empty lane has the size ", lane.size)
	}
}
