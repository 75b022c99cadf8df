package connector

import (
	"context"
	"fmt"

	"github.com/grouplog/grouplog/internal/postgres/source"
)

// A session keeps the search_path with which it began. The application's new ones may have another, and so mean other tables and functions.

// pathBasis changes with what a new session's search_path is made of.
const pathBasis = `SELECT md5(concat(pg_conf_load_time(), ARRAY(SELECT xmin::text FROM pg_db_role_setting ORDER BY setdatabase, setrole),
  ARRAY(SELECT concat(oid, ' ', xmin) FROM pg_namespace WHERE nspname !~ '^pg_' ORDER BY oid)))`

// checkSearchPath fails with ErrOutdated if a new session has another search_path. Only such a session can tell.
func (s *session) checkSearchPath(ctx context.Context) error {
	var basis string
	if err := s.conn.QueryRow(ctx, pathBasis).Scan(&basis); err != nil || basis == s.pathBasis {
		return err
	}
	fresh, err := s.connect(ctx)
	if codeOf(err) != "" { // as when PostgreSQL has no connection to spare. This session is of more use than none
		return nil
	}
	if err != nil {
		return err
	}
	defer fresh.close()
	if fresh.path != s.path {
		return fmt.Errorf("%w: the search_path is now %s", source.ErrOutdated, fresh.path)
	}
	s.pathBasis = basis
	return nil
}
