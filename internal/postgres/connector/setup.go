package connector

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/postgres/source"
	"github.com/grouplog/grouplog/internal/postgres/stream"
)

var (
	//go:embed schema.sql
	schemaSQL string
	//go:embed requests.sql
	requestsSQL string
	//go:embed format1.sql
	format1SQL string
	//go:embed format2.sql
	format2SQL string
)

// Copied says what Init or Resync has done.
type Copied struct {
	Records int64
	BadRows int
}

// Init prepares the database and the cluster for the configuration, whether it is their first or a changed one, and copies the types that have changed.
// It does the work of a connector that is running meanwhile, which stands by, and then goes on with this configuration.
func (c *Connector) Init(ctx context.Context, operator *admin.Client) (Copied, error) {
	return c.setUp(ctx, operator, false)
}

// Resync is Init that trusts nothing but the database's rows. It makes a new slot, and deletes every record of the published types that no row accounts for.
func (c *Connector) Resync(ctx context.Context, operator *admin.Client) (Copied, error) {
	return c.setUp(ctx, operator, true)
}

func (c *Connector) setUp(ctx context.Context, operator *admin.Client, resync bool) (_ Copied, err error) {
	defer func() {
		if err != nil && ctx.Err() != nil { // pgx closes an interrupted connection, and a later step may report only that
			err = context.Cause(ctx)
		}
	}()
	s, err := c.connect(ctx)
	if err != nil {
		return Copied{}, err
	}
	defer s.close()
	if err := s.checkRehearsal(ctx); err != nil {
		return Copied{}, err
	}
	if resync {
		if err := s.recallNames(ctx); err != nil {
			return Copied{}, err
		}
	}
	if err := s.takeCharge(ctx, operator, resync); err != nil {
		return Copied{}, err
	}
	if err := s.adopt(ctx, operator, resync); err != nil {
		return Copied{}, err
	}
	return s.catchUpAll(ctx, operator)
}

// recallNames has the stored configuration's names keep their meaning, so that a failover publishes no column that has merely taken one.
// A database that has been made from a dump has numbered its objects anew, and the publication among them.
func (s *session) recallNames(ctx context.Context) error {
	same, err := s.isStored(ctx)
	if err != nil || !same {
		return err
	}
	err = s.conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_publication WHERE pubname = $1 AND oid = $2)", source.Publication, s.state.Publication).Scan(&same)
	if err == nil && same {
		s.bindings = s.state.Bindings
	}
	return err
}

// takeCharge has a running connector step aside, if the configuration is sound.
func (s *session) takeCharge(ctx context.Context, operator *admin.Client, resync bool) error {
	if err := s.checkConfiguration(ctx); err != nil {
		return err
	}
	if !resync && s.bindings == nil && s.plan.Unshared != nil {
		// One that is at work may go on, since its apps need the places that it gives.
		if stored, err := s.isStored(ctx); err != nil || !stored {
			return cmp.Or(err, s.plan.Unshared)
		}
	}
	err := operator.Call(ctx, http.MethodPost, "/admin/v1/tablets/admit", []string{Name}, nil)
	if err != nil && wire.RefusalFor(err).Code != wire.CodeImpossible { // which says that tablets are not being held off
		return err
	}
	return s.seizeLock(ctx)
}

// catchUpAll decides the requests that the cluster has, and copies the rows.
func (s *session) catchUpAll(ctx context.Context, operator *admin.Client) (Copied, error) {
	retired := slices.DeleteFunc(slices.Collect(maps.Keys(s.state.Copied)), func(name string) bool { return s.plan.Type(name) != nil })
	s.state.Retired = slices.Compact(slices.Sorted(slices.Values(append(s.state.Retired, retired...))))
	if err := s.begin(ctx); err != nil {
		return Copied{}, err
	}
	if err := s.keepingLock(ctx, s.recoverRequests); err != nil {
		return Copied{}, err
	}
	work := (*follower).copyAndServe
	if s.afresh {
		work = (*follower).copyAll
	}
	if s.afresh && s.state.Mapping.Answered() != nil {
		if err := s.keepingLock(ctx, func(ctx context.Context) error { return s.decideRequests(ctx, false) }); err != nil {
			return Copied{}, err
		}
	}
	if err := s.follow(ctx, work); err != nil {
		return Copied{}, err
	}
	return Copied{Records: s.puts, BadRows: s.badRows}, removeRules(ctx, operator, retired)
}

// checkConfiguration plans the configuration before a running connector is disturbed. It makes the connector's tables if they are missing.
func (s *session) checkConfiguration(ctx context.Context) error {
	var level string
	err := s.conn.QueryRow(ctx, "SELECT current_setting('server_version_num')::int, current_setting('wal_level')").Scan(&s.version, &level)
	switch {
	case err != nil:
		return err
	case s.version < 14_00_00:
		return errors.New("the connector needs PostgreSQL 14 or later")
	case s.conn.PgConn().ParameterStatus("server_encoding") != "UTF8":
		return errors.New("the database must be in UTF8: in another encoding, one byte that does not convert stops the replication stream for good")
	case level != "logical":
		return fmt.Errorf("PostgreSQL's wal_level is %s: run ALTER SYSTEM SET wal_level = logical, and restart it", level)
	}
	if err := s.checkReplication(ctx); err != nil {
		return err
	}
	if err := s.createOnce(ctx, "grouplog.connector", schemaSQL); err != nil {
		return err
	}
	if err := s.upgradeSchema(ctx); err != nil {
		return err
	}
	if s.config.Requests != nil {
		if err := s.createOnce(ctx, "grouplog.request", requestsSQL); err != nil {
			return err
		}
		if _, err := findFunction(ctx, s.conn, s.config.Requests.Function); err != nil {
			return err
		}
	}
	s.plan, err = source.Load(ctx, s.conn, &s.config.Mapping, s.bindings)
	if err != nil {
		return err
	}
	for _, t := range s.plan.Types {
		if t.Trouble != nil { // only in a resync, which must get far enough for the other types to go on
			continue
		}
		err := s.poll(ctx, "waiting for a locked table of the type "+t.Label, func() (bool, error) {
			err := s.plan.Probe(ctx, s.conn, t, nil)
			if codeOf(err) == lockNotAvailable {
				return false, nil
			}
			return true, err
		})
		if err != nil {
			return fmt.Errorf("type %s: %w", t.Label, err)
		}
	}
	return nil
}

// checkReplication finds out now if the role or pg_hba.conf would keep the stream from opening.
func (s *session) checkReplication(ctx context.Context) error {
	conn, err := stream.Connect(ctx, &s.conn.Config().Config)
	if err != nil {
		return fmt.Errorf("open a replication connection: %w", err)
	}
	return conn.Close(ctx)
}

func (s *session) createOnce(ctx context.Context, table, script string) error {
	found, err := s.hasTable(ctx, table)
	if err == nil && !found {
		_, err = s.conn.Exec(ctx, script)
	}
	return err
}

// adopt stores the configuration, with the types that it changes due to be copied, and makes the rules, the publication and the slot.
func (s *session) adopt(ctx context.Context, operator *admin.Client, resync bool) error {
	err := s.loadState(ctx)
	first := errors.Is(err, errNoState)
	if first {
		s.state = &state{Copied: map[string]string{}}
		err = s.conn.QueryRow(ctx, "SELECT first_writer FROM grouplog.progress").Scan(&s.state.Writer)
	} else if err == nil && !resync {
		err = s.verify(ctx)
	}
	if err != nil {
		return err
	}
	was := *s.state
	s.afresh = first || resync || was.Survey
	var ruled connectorRules
	err = s.keepingLock(ctx, func(ctx context.Context) (err error) {
		err = s.meetCluster(ctx)
		if err == nil {
			ruled, err = connectorsRules(ctx, operator)
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := s.takeMapping(ctx, ruled, resync); err != nil {
		return err
	}
	if err := s.keepingLock(ctx, func(ctx context.Context) error { return s.claimTypes(ctx, ruled, resync) }); err != nil {
		return err
	}
	if err := s.preparePublication(ctx, resync); err != nil {
		return err
	}
	if first { // until there is a state, a command that fails can simply be run again
		if err := s.replaceSlot(ctx); err != nil {
			return err
		}
	}
	var kept map[string]string
	if !s.afresh {
		kept, err = s.unchangedTypes(ctx, &was)
	}
	if err != nil {
		return err
	}
	for _, name := range s.plan.TypeNames() {
		s.state.Copied[name] = kept[name]
	}
	s.state.Format, s.state.Bindings, s.state.Survey = format, s.plan.Bindings(s.state.Bindings), s.state.Survey || resync
	err = s.keepingLock(ctx, func(ctx context.Context) error { return s.addRules(ctx, operator, ruled) })
	if err == nil {
		err = s.saveState(ctx)
	}
	switch {
	case err != nil && first: // nobody would read the slot
		return errors.Join(err, s.dropSlot(context.WithoutCancel(ctx)))
	case err == nil && resync && !first: // after the state, so that the copy is still due if the command ends here
		err = s.replaceSlot(ctx)
	}
	if err == nil {
		_, err = s.conn.Exec(ctx, "UPDATE grouplog.progress SET batches = greatest(batches, $1)", s.witnessed.Batches)
	}
	return err
}

// meetCluster has the state go by the cluster as it is now, and reads its witnesses.
func (s *session) meetCluster(ctx context.Context) error {
	hello, err := s.greet(ctx)
	if err != nil {
		return err
	}
	now, err := s.askHealth(ctx, nil)
	if err != nil {
		return err
	}
	s.state.Cluster, s.state.Epoch, s.state.OfficeEpoch = int64(hello.Cluster), int64(hello.Epoch), int64(now.Epoch)
	if err := s.takeHealth(ctx); err != nil {
		return err
	}
	return s.readWitnesses(ctx)
}

// takeMapping puts the configuration in the state, and plans it. What is left of earlier ones depends on the cluster's rules,
// since another database may have taken a type over.
func (s *session) takeMapping(ctx context.Context, ruled connectorRules, resync bool) (err error) {
	answered := s.state.Mapping.Answered()
	s.state.Mapping = s.config.Mapping
	if rule := ruled[request.Type]; s.config.Requests == nil && (rule == nil || s.owns(rule)) {
		s.state.Mapping.Closed = answered
	} else if s.config.Requests == nil {
		delete(s.state.Copied, request.VerdictType)
	}
	for _, typ := range s.state.Retired { // a cluster from before a type was withdrawn has its records again
		if resync && s.owns(ruled[typ]) {
			s.state.Copied[typ] = ""
		}
	}
	s.plan, err = source.Load(ctx, s.conn, &s.state.Mapping, s.bindings)
	if err == nil {
		maps.DeleteFunc(s.state.Copied, func(typ, _ string) bool { return s.plan.Type(typ) == nil && s.isForeign(ruled[typ]) })
	}
	return err
}

// preparePublication drops the slot before it accepts a new publication, since that cannot read the WAL from when there was none.
func (s *session) preparePublication(ctx context.Context, resync bool) error {
	var exists bool
	if err := s.conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_publication WHERE pubname = $1)", source.Publication).Scan(&exists); err != nil {
		return err
	}
	if resync || !exists {
		if err := s.dropSlot(ctx); err != nil {
			return err
		}
	}
	if !exists {
		if _, err := s.conn.Exec(ctx, "CREATE PUBLICATION "+source.Publication); err != nil {
			return err
		}
	}
	// From version 18, PostgreSQL refuses to update a table whose replica identity has a generated column that is not published.
	// Any ALTER of its settings has every type copied.
	if s.version >= 18_00_00 {
		const generated = `DO $$ BEGIN IF (SELECT pubgencols <> 's' FROM pg_publication WHERE pubname = '` + source.Publication + `') THEN
  ALTER PUBLICATION ` + source.Publication + ` SET (publish_generated_columns = stored); END IF; END $$`
		if _, err := s.conn.Exec(ctx, generated); err != nil {
			return err
		}
	}
	if err := s.conn.QueryRow(ctx, "SELECT oid FROM pg_publication WHERE pubname = $1", source.Publication).Scan(&s.state.Publication); err != nil {
		return err
	}
	return s.setPublication(ctx, s.plan.Tables())
}
