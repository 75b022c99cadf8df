package stream

import (
	"context"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/localpostgres"
)

func TestALargeTransactionComesInBoundedPartsAndIsConfirmedOnlyAtItsEnd(t *testing.T) {
	const rows, limit = 20_000, 100
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	conn, err := localpostgres.New(t).Connect(ctx)
	must(err)
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, "CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
	must(err)
	var table uint32
	must(conn.QueryRow(ctx, "SELECT 't'::regclass::oid FROM pg_create_logical_replication_slot('s', 'pgoutput')").Scan(&table))
	_, err = conn.Exec(ctx, "INSERT INTO t SELECT generate_series(1, $1::int)", rows)
	must(err)

	s, err := Open(ctx, &conn.Config().Config, Options{Slot: "s", Publication: "p", Limit: limit, BulkLimit: 1, Watches: []Watch{{[]uint32{table}, []string{"id"}}}})
	must(err)
	ended := make(chan error, 1)
	go func() { ended <- s.Run(ctx) }()
	seen := map[Key]bool{}
	for commit, through := LSN(0), LSN(0); commit == 0 || through <= commit; {
		select {
		case <-s.Ready():
		case err := <-ended:
			t.Fatal(err)
		}
		changes := s.Take()
		if len(changes.Transactions) > 0 || len(changes.Bulk) > 1+smallTransaction/limit {
			t.Fatalf("the small transactions %v, and %d parts of large ones", changes.Transactions, len(changes.Bulk))
		}
		for _, part := range changes.Bulk {
			keys := part.Touched[0].Keys
			if len(keys) > limit || len(part.Transactions) != 1 {
				t.Fatalf("%d keys of the transactions %v", len(keys), part.Transactions)
			}
			for _, key := range keys {
				seen[key] = true
			}
			commit = max(commit, part.First)
		}
		through = max(through, changes.Through)
	}
	if len(seen) != rows {
		t.Errorf("the commit can be confirmed after %d rows", len(seen))
	}
	cancel()
	t.Log(<-ended)
}
