package connector

import (
	"context"
	"maps"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/postgres/source"
	"github.com/grouplog/grouplog/internal/server/office"
)

// session is what lasts as long as one connection to PostgreSQL. Any failure ends it, and the next starts from what is stored.
type session struct {
	*Connector
	conn      *pgx.Conn
	version   int               // PostgreSQL's, for init and resync
	started   time.Time         // when the server did
	amended   map[string]string // the database's settings that will not do for the deciders either
	path      string            // its search_path; see searchpath.go
	pathBasis string
	office    *office.Client
	state     *state
	plan      *source.Plan
	bindings  map[string]source.Binding // for remove and resync. Init takes the names as they are now
	health    health
	reached   atomic.Pointer[time.Time] // when the cluster last answered a heartbeat
	witnessed cluster.Testimony
	erasures  erasing
	mayDefer  bool // see outage.go
	afresh    bool // init or resync copies every type
	*publisher
}

// ownSettings are for the connector's own statements, on top of source.Settings.
var ownSettings = map[string]string{
	"default_transaction_isolation": "read committed",
	// Its commits also make durable all that it has read, even if that was committed asynchronously.
	"synchronous_commit": "on",
	"statement_timeout":  "0",
	"lock_timeout":       "0",
	// Its queries look up some thousand keys, often in a table whose statistics are from when it was empty.
	"enable_seqscan": "off",
	// For a merge join's order, PostgreSQL would walk a whole index and compare each row with every key.
	"enable_mergejoin":                "off",
	"jit":                             "off",
	"max_parallel_workers_per_gather": "0",
}

func (c *Connector) databaseConfig(settings ...map[string]string) (*pgx.ConnConfig, error) {
	config, err := pgx.ParseConfig(c.config.Database)
	if err != nil {
		return nil, stopError{err}
	}
	if config.ConnectTimeout == 0 {
		config.ConnectTimeout = idleTimeout
	}
	config.RuntimeParams["application_name"] = Name
	for _, more := range append(settings, linkSettings) {
		for name, value := range more { // PostgreSQL ignores a name's case, and PGTZ gives one in another
			maps.DeleteFunc(config.RuntimeParams, func(given, _ string) bool { return strings.EqualFold(given, name) })
			config.RuntimeParams[name] = value
		}
	}
	watchLinks(&config.Config)
	return config, nil
}

func (c *Connector) connect(ctx context.Context) (*session, error) {
	config, err := c.databaseConfig(source.Settings, ownSettings)
	if err != nil {
		return nil, err
	}
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	// For a role named grouplog, "$user" would put the connector's own tables before the customer's.
	const query = `SELECT set_config('search_path', coalesce(string_agg(quote_ident(s), ',' ORDER BY n) FILTER (WHERE s <> 'grouplog'), ''), false),
  coalesce(bool_or(s = 'grouplog'), false), pg_postmaster_start_time(),
  CASE WHEN current_setting('transaction_timeout', true) IS NOT NULL THEN set_config('transaction_timeout', '0', false) END -- from version 17
FROM unnest(current_schemas(false)) WITH ORDINALITY u(s, n)`
	s := &session{Connector: c, conn: conn, amended: map[string]string{}}
	var shadowed bool
	var timeout *string
	if err := conn.QueryRow(ctx, query).Scan(&s.path, &shadowed, &s.started, &timeout); err != nil {
		disconnect(conn)
		return nil, err
	}
	if shadowed || config.User == "grouplog" { // the schema may be yet to come
		s.amended["search_path"] = s.path
	}
	if timeout != nil { // it ends the connection, so a slow request would be tried for ever
		s.amended["transaction_timeout"] = *timeout
	}
	s.office = office.NewClient(c.cluster)
	return s, nil
}

func (s *session) close() {
	if s.publisher != nil {
		s.outlet.close()
	}
	s.office.Close()
	disconnect(s.conn)
}

func disconnect(conn *pgx.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = conn.Close(ctx) // it closes the socket in any case
}

// begin starts a term as the one connector that publishes. The session must hold the lock.
func (s *session) begin(ctx context.Context) error {
	if err := s.upgradeSchema(ctx); err != nil {
		return err
	}
	if err := s.loadPlan(ctx); err != nil {
		return err
	}
	if changed, err := s.repairTables(ctx); err != nil {
		return err
	} else if changed {
		if err := s.loadPlan(ctx); err != nil {
			return err
		}
	}
	for _, note := range s.plan.Notes {
		s.log.Warn(note)
	}
	if s.state.Format < format {
		s.plan.UpgradeFingerprints(s.state.Copied)
	}
	s.state.Format, s.state.Bindings = format, s.plan.Bindings(s.state.Bindings)
	if err := s.saveState(ctx); err != nil {
		return err
	}
	// The witnesses keep terms rising across a restore of PostgreSQL. The clock does for those of format 1, which have none.
	var term uint64
	var batches int64
	const nextTerm = `UPDATE grouplog.progress SET term = greatest(term + 1, $1::bigint + 1, (1000 * extract(epoch FROM now()))::bigint),
  server_started = pg_postmaster_start_time() RETURNING term, batches`
	if err := s.conn.QueryRow(ctx, nextTerm, s.witnessed.Term).Scan(&term, &batches); err != nil {
		return err
	}
	witnesses, majority, err := s.health.witnesses()
	if err != nil {
		return err
	}
	s.publisher = &publisher{outlet: openOutlet(ctx, s.cluster, s.state, term), copies: map[string]*copying{}, stalls: map[string]stall{}}
	s.outlet.witnesses, s.outlet.majority, s.outlet.testify = witnesses, majority, s.testify
	if err := s.countBadRows(ctx); err != nil {
		return err
	}
	return s.keepingLock(ctx, func(context.Context) error {
		return s.outlet.resetWitnesses(cluster.Testimony{Batches: batches, Term: int64(term)})
	})
}

// await polls until a query gives true.
func (s *session) await(ctx context.Context, why, query string, args ...any) error {
	return s.poll(ctx, why, func() (done bool, err error) {
		err = s.conn.QueryRow(ctx, query, args...).Scan(&done)
		return done, err
	})
}

// poll asks until the answer is true. If that takes over a second, it says why.
func (s *session) poll(ctx context.Context, why string, ask func() (bool, error)) error {
	began := time.Now()
	for pause := time.Millisecond; ; pause = min(2*pause, 250*time.Millisecond) {
		if done, err := ask(); err != nil || done {
			return err
		}
		if why != "" && time.Since(began) > time.Second {
			s.log.Info(why)
			why = ""
		}
		if !loops.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}
