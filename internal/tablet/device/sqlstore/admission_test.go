package sqlstore

import (
	"context"
	"database/sql"
	"errors"
	"testing"
	"time"
)

// openToTheLimit opens as many queries as there may be, of which none has an end.
// They reserve a quarter of a 32-bit address space, so its callers do not run in parallel.
func openToTheLimit(t *testing.T, s *Store) (open []*sql.Rows) {
	t.Helper()
	for range maxReaders {
		rows, err := s.Query(t.Context(), "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT i FROM n") //nolint:rowserrcheck // closing the store ends them
		if err != nil {
			t.Fatal(err)
		}
		open = append(open, rows)
	}
	return open
}

func TestQueriesPastTheLimitWaitWhileOthersAreRead(t *testing.T) {
	s := storeWith(t, 1, 1)
	if _, err := countRows(t, s, "SELECT nonsense"); err == nil { // it must give its place back
		t.Fatal("a bad query ran")
	}
	read := openToTheLimit(t, s)[0]
	const waiting = 50
	results := make(chan error, waiting)
	for range waiting {
		go func() {
			_, err := countRows(t, s, "SELECT id FROM records")
			results <- err
		}()
	}
	for began := time.Now(); time.Since(began) < (stillChecks+1)*stillCheck && read.Next(); {
		time.Sleep(time.Millisecond)
	}
	if err := read.Close(); err != nil {
		t.Fatal(err)
	}
	for range waiting {
		if err := <-results; err != nil {
			t.Fatal(err)
		}
	}
}

func TestAWaitingQueryEndsWithItsContextOrItsStore(t *testing.T) {
	s := storeWith(t, 1, 1)
	openToTheLimit(t, s)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if _, err := s.Query(ctx, "SELECT 1"); !errors.Is(err, context.DeadlineExceeded) { //nolint:rowserrcheck,sqlclosecheck // it fails
		t.Errorf("after its deadline: %v", err)
	}
	time.AfterFunc(10*time.Millisecond, s.endQueries)
	if _, err := countRows(t, s, "SELECT 1"); !errors.Is(err, ErrClosed) {
		t.Errorf("after the store's end: %v", err)
	}
}
