package connector

import "testing"

func (s *site) hasFailoverSlots() bool {
	return s.texts("SELECT current_setting('server_version_num')::int >= 170000")[0] == "true"
}

// standby starts a server that can keep copies of failover slots.
func (s *site) standby() *site {
	s.sql("SELECT pg_create_physical_replication_slot('standby', true)")
	s.sql("ALTER SYSTEM SET primary_slot_name = standby")
	s.sql("ALTER SYSTEM SET hot_standby_feedback = on")
	s.sql("ALTER SYSTEM SET sync_replication_slots = on")
	return &site{t: s.t, db: s.db.Standby()}
}

// awaitSlot returns once the standby has a lasting copy of the slot, for which that must move on.
func (s *site) awaitSlot(standby *site) {
	s.eventually("the standby to have the slot", func() bool {
		s.sql("SELECT pg_log_standby_snapshot()")
		s.caughtUp()
		return len(standby.texts("SELECT slot_name FROM pg_replication_slots WHERE synced AND NOT temporary")) > 0
	})
}

func siteWithStandby(t *testing.T, schema, config string) (s, standby *site, r *running) {
	s = newSite(t, schema, config)
	if !s.hasFailoverSlots() {
		t.Skip("this PostgreSQL has no failover slots")
	}
	standby, r = s.init().standby(), s.run()
	s.awaitSlot(standby)
	return s, standby, r
}

func TestAFailoverThatLosesNothingNeedsNoResync(t *testing.T) {
	s, standby, _ := siteWithStandby(t, utilitySchema+someOrders, utilityMapping)
	s.sql("ALTER SYSTEM SET synchronous_standby_names = walreceiver")
	s.sql("SELECT pg_reload_conf()")
	s.awaitSQL("SELECT bool_or(sync_state = 'sync') FROM pg_stat_replication")
	s.sql("CHECKPOINT") // that process tells the others to wait
	s.sql("UPDATE work_order SET crew = 'b'")
	s.caughtUp()
	s.sql("UPDATE work_order SET contractor = true WHERE id = 1")
	s.db.FailOver(standby.db)
	s.sql("DELETE FROM work_order WHERE id = 2")
	s.wantUtility()
}

// The slot moves past a change that needs no record. The standby lacks the commit that vouches for that, and so may lack what was read.
func TestAFailoverThatLosesWhatTheSlotHasMovedOnNeedsResync(t *testing.T) {
	s, standby, r := siteWithStandby(t, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)", plain("v")+"where = 'v > 0'")
	finish := s.open("SELECT FROM grouplog.progress FOR UPDATE") // so the connector stores nothing yet
	s.sql("UPDATE t SET v = 1; UPDATE t SET v = 0")
	standby.awaitSQL("pg_last_wal_replay_lsn() >= '" + s.texts("SELECT pg_current_wal_flush_lsn()")[0] + "'")
	standby.db.Stop()
	finish("COMMIT")
	s.caughtUp()
	s.db.FailOver(standby.db)
	s.wantStop(r, "PostgreSQL has been restored", "resync")
}
