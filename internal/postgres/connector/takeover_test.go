package connector

import (
	"cmp"
	"context"
	"testing"

	"github.com/grouplog/grouplog/internal/postgres/source"
	"github.com/grouplog/grouplog/internal/postgres/stream"
	"github.com/grouplog/grouplog/proto/pb"
)

// following is session.follow for work that may end its goroutine, as a test's failure does.
func following(t *testing.T, s *session, work func(*follower, context.Context) error) error {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	return s.follow(ctx, func(f *follower, ctx context.Context) error {
		defer func() {
			if t.Failed() {
				cancel()
			}
		}()
		return work(f, ctx)
	})
}

// The last term has noted a photo's placement and sent nothing. Its step goes to another order before the replay looks for it.
func TestAReplayFindsTheNestedRowsThatHaveChangedParentsMeanwhile(t *testing.T) {
	const rows = "UPDATE work_order SET status = 'closed' WHERE id = 1; INSERT INTO photo VALUES (1, 'pole')"
	s := newSite(t, utilitySchema+someOrders+rows, utilityMapping).init()
	r := s.run()
	s.caughtUp()
	must(t, s.cluster.Kill(0))
	s.sql("UPDATE work_order SET status = 'open' WHERE id = 1")
	s.awaitSQL("SELECT count(*) = 1 FROM grouplog.placement WHERE type = 'photo'")
	r.stop()
	must(t, s.cluster.Start(0))
	must(t, s.cluster.WaitReady(t.Context()))

	next, err := s.connector().connect(t.Context())
	must(t, err)
	defer next.close()
	must(t, cmp.Or(next.verify(t.Context()), next.begin(t.Context())))
	must(t, following(t, next, func(f *follower, ctx context.Context) error {
		// Many commits between the two keep them from being taken together.
		s.sql("INSERT INTO work_order (id) SELECT generate_series(10, 6000)")
		s.sql("UPDATE step SET order_id = 2 WHERE id = 1")
		return cmp.Or(f.publishAfterStream(ctx, nil), f.drain(ctx))
	}))
	s.wantLines(s.records(), s.texts(utilityRecords))
}

func TestTheSlotPassesNoChangeOnTheWordOfACommitThatACrashCanUndo(t *testing.T) {
	s := newSite(t, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)", plain("v")+"where = 'v > 0'", "wal_writer_delay=10s").init()
	session, err := s.connector().connect(t.Context())
	must(t, err)
	defer session.close()
	must(t, cmp.Or(session.verify(t.Context()), session.begin(t.Context())))
	must(t, following(t, session, func(f *follower, ctx context.Context) error {
		s.sql("SET synchronous_commit = off; CREATE TABLE other ()") // the first such commit is flushed at once
		s.sql("UPDATE t SET v = 1")
		s.sql("SET synchronous_commit = off; UPDATE t SET v = 0")
		unflushed := s.texts("SELECT pg_current_wal_insert_lsn()")[0]
		var changes *stream.Changes
		s.eventually("the first commit", func() bool { changes = f.changes.Take(); return len(changes.Transactions) > 0 })
		must(t, f.publishChanges(ctx, changes, func([]source.Ref) error { return nil }))
		s.wantTexts("SELECT pg_current_wal_flush_lsn() >= '"+unflushed+"'", "true")
		return nil
	}))
}

func TestResyncBeginsAboveATermOfAClockThatWasAhead(t *testing.T) {
	s := newSite(t, utilitySchema+someOrders, utilityMapping).init()
	s.snapshotDatabase()
	s.sql("UPDATE grouplog.progress SET term = term + 86400000; UPDATE work_order SET hours = 1")
	s.init().restoreDatabase()
	s.resync()
	s.wantLines(s.records(), s.texts(utilityRecords))
}

func TestResyncShutsOutABatchThatARestoredDatabaseKnowsNothingOf(t *testing.T) {
	s := newSite(t, "CREATE TABLE t (id int PRIMARY KEY, v int)", plain("v")).init()
	paused, err := s.connector().connect(t.Context())
	must(t, err)
	defer paused.close()
	must(t, cmp.Or(paused.verify(t.Context()), paused.begin(t.Context())))
	pause := newShipment()
	paused.outlet.last = pause
	late := paused.outlet.ship(7, []edit{{Edit: &pb.Edit{Type: "t", Id: "1"}, region: "new"}})
	s.eventually("the witnesses to have the batch", func() bool {
		_, err := s.connector().Check(t.Context(), 0)
		return stops(err)
	})
	s.resync()
	close(pause.queued)
	close(pause.saved)
	<-late.done
	s.wantLines(s.records(), nil)
}
