package connector

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/postgres/source"
)

// applier is what a term's deciders share.
type applier struct {
	*Connector
	plan        *source.Plan
	settings    *pgx.ConnConfig
	function    string
	started     time.Time // when the server that the session has verified did
	term        int64
	types       []string
	keep        time.Duration
	closed      bool // it refuses every new request
	connections int
	lookout     *lookout
	validator   *validator

	mu               sync.Mutex
	examined, hazard string // see findHazard
}

// decidingSettings leave the rest as the database has them, since the customer's function runs under them.
var decidingSettings = map[string]string{
	"client_encoding":               "UTF8",
	"default_transaction_isolation": "read committed",
	"synchronous_commit":            "off", // nothing is published before a later commit has waited for the disk
	"lock_timeout":                  "0",   // see lookout.go
	// PostgreSQL would scan a small table although it has an index, and a scan conflicts with every write there.
	"enable_seqscan": "off",
	"jit":            "off", // a scan that is needed all the same now looks costly enough to compile
}

func (s *session) openApplier(ctx context.Context) (_ *applier, err error) {
	m := &s.state.Mapping
	a := &applier{
		Connector: s.Connector, plan: s.plan, function: m.Answered().Function, started: s.started, types: m.Published(), keep: m.Answered().Keep(),
		closed: m.Requests == nil, connections: s.config.Requests.Concurrency(), lookout: &lookout{calls: map[int32]watchedCall{}}, validator: new(validator),
	}
	a.settings, err = s.databaseConfig(decidingSettings, s.amended) // RESET ALL keeps these
	if err != nil {
		return nil, err
	}
	validating, err := s.databaseConfig(ownSettings, s.amended, validatorSettings)
	if err != nil {
		return nil, err
	}
	a.lookout.conn, err = pgx.ConnectConfig(ctx, s.conn.Config())
	if err != nil {
		return nil, err
	}
	a.validator.conn, err = pgx.ConnectConfig(ctx, validating)
	if err == nil {
		err = a.lookout.conn.QueryRow(ctx, "SELECT term FROM grouplog.progress").Scan(&a.term)
	}
	if err != nil {
		a.close()
		return nil, err
	}
	a.validator.term = a.term
	return a, nil
}

func (a *applier) close() {
	if a.validator.conn != nil {
		disconnect(a.validator.conn)
	}
	disconnect(a.lookout.conn)
}

const parameters = "(text, text, timestamptz, text, jsonb)"

var errNoFunction = errors.New("there is no function")

// findFunction returns the qualified name of the customer's function.
func findFunction(ctx context.Context, conn *pgx.Conn, name string) (qualified string, err error) {
	const query = `SELECT format('%s.%I', pronamespace::regnamespace, proname) FROM pg_proc
WHERE oid = to_regprocedure($1) AND prokind = 'f' AND has_function_privilege(oid, 'EXECUTE')`
	err = conn.QueryRow(ctx, query, name+parameters).Scan(&qualified)
	if errors.Is(err, pgx.ErrNoRows) {
		err = fmt.Errorf("%w %s(id text, author text, made timestamptz, app_version text, edits jsonb) that the connector may call", errNoFunction, name)
	}
	return qualified, err
}
