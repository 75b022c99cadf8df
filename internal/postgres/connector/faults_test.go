package connector

import (
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/proto/pb"
)

const someOrders = `INSERT INTO work_order (id, district, crew) SELECT n, 'north', 'a' FROM generate_series(1, 4) n;
INSERT INTO step SELECT n, n, 's' FROM generate_series(1, 4) n;`

func (s *site) backUpCluster() *backup.Backup {
	s.t.Helper()
	authority, err := pki.LoadAuthority(s.cluster.Dir())
	must(s.t, err)
	dir := filepath.Join(s.t.TempDir(), "backup")
	_, err = backup.Take(s.t.Context(), s.cluster.Admin(), dir, backup.Options{Authority: authority})
	must(s.t, err)
	b, err := backup.Open(dir)
	must(s.t, err)
	return b
}

// restoreCluster replaces the cluster. The old addresses lead to the new nodes.
func (s *site) restoreCluster(b *backup.Backup) {
	s.t.Helper()
	old := s.cluster
	for i := range old.Size() {
		must(s.t, old.Kill(i))
	}
	s.cluster = localcluster.ForTest(s.t, localcluster.Options{Nodes: old.Size(), Backup: b})
	s.route()
}

func (s *site) snapshotDatabase() {
	s.db.Crash()
	s.db.Snapshot()
	s.db.Start()
}

func (s *site) restoreDatabase() {
	s.db.Crash()
	s.db.Restore()
	s.db.Start()
}

// dropSlot ends the slot's reader first, which may come back sooner. It then ends whoever has the slot, so each try takes a new connection.
func (s *site) dropSlot() {
	s.t.Helper()
	s.eventually("the slot to go", func() bool {
		conn := s.connect()
		defer disconnect(conn)
		_, err := conn.Exec(s.t.Context(), "SELECT pg_terminate_backend(active_pid, 1000), pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
		return err == nil
	})
}

func TestARestoreOrALostSlotStopsTheConnectorUntilResync(t *testing.T) {
	// The records differ from the rows in each way: one is missing, one is left over, and one is in another region.
	const change = "UPDATE work_order SET contractor = true WHERE id = 1; DELETE FROM work_order WHERE id = 2; INSERT INTO work_order (id, district) VALUES (5, 'south')"
	for cause, fault := range map[string]func(*site) *running{
		"the cluster has been restored": func(s *site) *running {
			b, r := s.backUpCluster(), s.run()
			s.sql(change)
			s.caughtUp()
			s.restoreCluster(b)
			return r
		},
		"PostgreSQL has been restored": func(s *site) *running {
			s.snapshotDatabase()
			r := s.run()
			s.sql(change)
			s.caughtUp()
			r.stop()
			s.restoreDatabase()
			s.sql("CREATE TABLE other AS SELECT generate_series(1, 50000)") // its WAL goes past where the old one's ended
			return s.run()
		},
		"the replication slot is lost": func(s *site) *running {
			s.dropSlot()
			s.sql(change)
			return s.run()
		},
		"past max_slot_wal_keep_size": func(s *site) *running {
			s.sql("ALTER SYSTEM SET max_slot_wal_keep_size = 0")
			s.sql("SELECT pg_reload_conf(); " + change)
			s.eventually("PostgreSQL to give the slot up", func() bool {
				s.sql("SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal(); CHECKPOINT")
				return s.texts("SELECT wal_status FROM pg_replication_slots")[0] == "lost"
			})
			s.sql("ALTER SYSTEM RESET max_slot_wal_keep_size")
			s.sql("SELECT pg_reload_conf()")
			return s.run()
		},
		"has been dropped": func(s *site) *running {
			r := s.run()
			s.caughtUp()
			s.sql("DROP PUBLICATION grouplog;" + change)
			return r
		},
		"this database has no connector": func(s *site) *running { // as in a backup from before init
			s.sql("DROP PUBLICATION grouplog; DROP SCHEMA grouplog CASCADE;" + change)
			return s.run()
		},
	} {
		t.Run(cause, func(t *testing.T) {
			s := newSite(t, utilitySchema+someOrders, utilityMapping).init()
			s.wantStop(fault(s), cause, "resync")
			wantError(t, s.tryInit(), "resync")
			s.resync()
			s.wantLines(s.records(), s.texts(utilityRecords))
			s.run()
			s.sql("UPDATE work_order SET crew = 'z'")
			s.wantUtility()
		})
	}
}

func (r *running) metric(name string) string {
	reply := httptest.NewRecorder()
	r.Metrics().ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	for line := range strings.Lines(reply.Body.String()) {
		if value, found := strings.CutPrefix(line, "grouplog_postgres_"+name+" "); found {
			return strings.TrimSpace(value)
		}
	}
	return ""
}

func TestOneConnectorWorksAndTheOtherTakesOver(t *testing.T) {
	s := newSite(t, utilitySchema+someOrders, utilityMapping).init()
	first := s.run()
	s.caughtUp()
	second := s.run()
	s.awaitLog("standing by")
	s.sql("UPDATE work_order SET hours = 1")
	s.wantUtility()
	if got := []string{first.metric("active"), first.metric(`records_total{op="put"}`), second.metric("active")}; !slices.Equal(got, []string{"1", "4", "0"}) {
		t.Error("the metrics are ", got) // four, since the steps have not moved
	}
	first.stop()
	s.sql("UPDATE work_order SET contractor = true")
	s.wantUtility()

	s.db.Crash()
	s.db.Start()
	s.sql("UPDATE work_order SET crew = 'b'")
	s.wantUtility()
	s.eventually("the lag to end", func() bool { return second.metric("lag_seconds") == "0" })
}

// The connector dies after it has noted where the steps are going, and before they have gone.
func TestABatchThatWasNeverSentIsSentByTheNextConnector(t *testing.T) {
	s := newSite(t, utilitySchema+someOrders+"UPDATE work_order SET status = 'closed' WHERE id = 1", utilityMapping).init()
	r := s.run()
	s.caughtUp()
	must(t, s.cluster.Kill(0))
	s.sql("UPDATE work_order SET status = 'open', crew = 'b'")
	s.awaitSQL("SELECT count(*) = 4 FROM grouplog.placement WHERE type = 'step'")
	if lag := r.metric("lag_seconds"); lag == "0" {
		t.Error("the lag is ", lag)
	}
	s.db.Stop() // which waits for the stream's reader, so that must give up
	r.stop()
	s.db.Start()
	must(t, s.cluster.Start(0))
	must(t, s.cluster.WaitReady(t.Context()))
	s.run()
	s.wantUtility()
}

func TestAnEarlierTermsUploadIsRefusedOnceALaterOneHasWrittenTheRegion(t *testing.T) {
	s := newSite(t, "CREATE TABLE t (id int PRIMARY KEY, v int)", plain("v")).init()
	term := func() *outlet {
		session, err := s.connector().connect(t.Context())
		must(t, err)
		t.Cleanup(session.close)
		must(t, session.verify(t.Context()))
		must(t, session.begin(t.Context()))
		return session.outlet
	}
	put := func(v int) []edit {
		return []edit{{Edit: &pb.Edit{Type: "t", Id: "1", Fields: []*pb.Field{{Name: "v", Value: fmt.Append(nil, v)}}}, region: "r"}}
	}
	ship := func(o *outlet, v int) {
		s := o.ship(0, put(v)) // the batches are not counted in PostgreSQL, so the witness must stay at 0
		<-s.done
		must(t, s.err)
	}
	begun := term()
	ship(begun, 1)
	newToTheRegion := term()
	ship(term(), 2)
	for _, earlier := range []*outlet{begun, newToTheRegion} {
		// It had told the witness in time, and the rest of its batch comes late.
		err := earlier.open("r")
		answered, uploads, queueErr := earlier.queue(new(shipment), put(3))
		if err := cmp.Or(err, queueErr, earlier.await(answered, uploads)); err == nil || wire.RefusalFor(err).Retryable() {
			t.Error("the late upload got ", err)
		}
	}
	s.wantLines(s.records(), []string{`r/t/1  {"v":2}`})
}

func TestCheckTellsLagFromDrift(t *testing.T) {
	s := newSite(t, utilitySchema+someOrders+"INSERT INTO work_order (id, district, crew) SELECT n, 'north', 'a' FROM generate_series(5, 500) n", utilityMapping).init()
	s.sql("UPDATE work_order SET hours = 1 WHERE id < 3")
	report, err := s.connector().Check(t.Context(), time.Millisecond)
	must(t, err)
	if !report.Behind || report.Running || report.Lagging != 2 || len(report.Drift) > 0 || report.Records != 504 {
		t.Errorf("without a connector: %+v", report)
	}

	s.run()
	s.caughtUp()
	vandal := office.NewClient(s.access(Name))
	defer vandal.Close()
	edit := func(method, region, id string, body any) {
		must(t, vandal.Do(t.Context(), office.Call{Method: method, Path: []string{"tables", region, "order", "records", id}, Body: body}, new(office.Receipt)))
	}
	fields := map[string]any{"fields": map[string]any{"hours": 9}}
	edit(http.MethodPatch, "north", "1", fields)
	edit(http.MethodDelete, "north", "2", nil)
	edit(http.MethodPut, "south", "not a number", fields)
	conn := s.connect()
	defer disconnect(conn)
	checked := make(chan struct{})
	go func() {
		defer close(checked)
		report, err = s.connector().Check(t.Context(), patience)
	}()
	for busy := true; busy; {
		select {
		case <-checked:
			busy = false
		case <-time.After(5 * time.Millisecond):
			// Rows that go back and forth often look the same before and after a wrong record is read.
			_, err := conn.Exec(t.Context(), "UPDATE work_order SET contractor = NOT contractor WHERE id > 2 AND random() < 0.3")
			must(t, err)
		}
	}
	must(t, err)
	want := []Difference{{"order", "north", "1", "different"}, {"order", "north", "2", "missing"}, {"order", "south", "not a number", "extra"}}
	if report.Behind || !slices.Equal(report.Drift, want) {
		t.Errorf("with drift, and other rows changing: %+v", report)
	}
	s.resync()
	s.wantUtility()
	if report := s.check(); len(report.Drift)+report.Lagging+report.BadRows > 0 {
		t.Errorf("after resync: %+v", report)
	}
}
