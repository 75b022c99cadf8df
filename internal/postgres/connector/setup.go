package connector

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/data/rules"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/postgres/source"
	"github.com/grouplog/grouplog/internal/postgres/stream"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/server/rulebook"
)

var (
	//go:embed schema.sql
	schemaSQL string
	//go:embed requests.sql
	requestsSQL string
)

// Copied says what Init or Resync has done.
type Copied struct {
	Records int64
	BadRows int
}

// Init prepares the database and the cluster for the configuration, whether it is their first or a changed one, and copies the rows.
// A connector that is running stands by meanwhile, and then goes on with this configuration.
func (c *Connector) Init(ctx context.Context, operator *admin.Client) (Copied, error) {
	return c.setUp(ctx, operator, false)
}

// Resync is Init that trusts nothing but the database's rows. It makes a new slot, and deletes every record of the published types that no row accounts for.
func (c *Connector) Resync(ctx context.Context, operator *admin.Client) (Copied, error) {
	return c.setUp(ctx, operator, true)
}

func (c *Connector) setUp(ctx context.Context, operator *admin.Client, resync bool) (Copied, error) {
	s, err := c.connect(ctx)
	if err != nil {
		return Copied{}, err
	}
	defer s.close()
	if err := s.checkConfiguration(ctx); err != nil {
		return Copied{}, err
	}
	err = operator.Call(ctx, http.MethodPost, "/admin/v1/tablets/admit", []string{Name}, nil)
	if err != nil && wire.RefusalFor(err).Code != wire.CodeImpossible { // which says that tablets are not being held off
		return Copied{}, err
	}
	if err := s.seizeLock(ctx); err != nil {
		return Copied{}, err
	}
	if err := s.adopt(ctx, operator, resync); err != nil {
		return Copied{}, err
	}
	retired := slices.DeleteFunc(slices.Collect(maps.Keys(s.state.Copied)), func(name string) bool { return s.plan.Type(name) != nil })
	s.state.Retired = slices.Compact(slices.Sorted(slices.Values(append(s.state.Retired, retired...))))
	if err := s.begin(ctx); err != nil {
		return Copied{}, err
	}
	// A restored database gets its lost requests again before it is copied, so that no tablet sees their effects undone.
	if c.config.Requests != nil {
		if err := s.keepingLock(ctx, func(ctx context.Context) error { return s.decideRequests(ctx, false) }); err != nil {
			return Copied{}, err
		}
	}
	if err := s.follow(ctx, (*follower).copyOutdated); err != nil {
		return Copied{}, err
	}
	for _, typ := range retired {
		err := operator.Call(ctx, http.MethodPost, rulebook.RemovePath, rules.Rule{Type: typ, Name: ruleName}, nil)
		if err != nil && wire.RefusalFor(err).Code != wire.CodeNotFound {
			return Copied{}, err
		}
	}
	return Copied{Records: s.puts, BadRows: s.badRows}, nil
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
	if s.config.Requests != nil {
		if err := s.createOnce(ctx, "grouplog.request", requestsSQL); err != nil {
			return err
		}
		if _, err := findFunction(ctx, s.conn, s.config.Requests.Function); err != nil {
			return err
		}
	}
	s.plan, err = source.Load(ctx, s.conn, &s.config.Mapping, nil)
	if err != nil {
		return err
	}
	return s.plan.CheckExpressions(ctx, s.conn)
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

// adopt stores the configuration, with every type due to be copied, and makes the rules, the publication and the slot.
func (s *session) adopt(ctx context.Context, operator *admin.Client, resync bool) error {
	err := s.loadState(ctx)
	first := errors.Is(err, errNoState)
	switch {
	case first:
		s.state = &state{Format: format, Writer: rand.Int64(), Copied: map[string]string{}}
	case err != nil:
		return err
	case !resync:
		if err := s.verify(ctx); err != nil {
			return err
		}
	}
	var witnessed int64
	err = s.keepingLock(ctx, func(ctx context.Context) error {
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
		witnessed, err = s.readWitnesses(ctx)
		if err == nil && !resync {
			err = s.checkTypesAreFree(ctx, s.config.Types()...)
		}
		if err == nil && !resync && s.config.Requests != nil {
			err = s.checkRequestsAreFree(ctx, operator)
		}
		if err == nil && resync {
			err = s.findRetired(ctx, operator)
		}
		if err != nil {
			return err
		}
		return s.addRules(ctx, operator)
	})
	if err != nil {
		return err
	}
	if err := s.preparePublication(ctx, resync); err != nil {
		return err
	}
	for _, name := range s.config.Types() {
		s.state.Copied[name] = ""
	}
	s.state.Mapping, s.state.Bindings, s.state.Survey = s.config.Mapping, s.plan.Bindings(), s.state.Survey || resync
	// The state goes first. If the command ends after it, the copy is still due.
	if err := s.saveState(ctx); err != nil {
		return err
	}
	if first || resync {
		if err := s.replaceSlot(ctx); err != nil {
			return err
		}
	}
	_, err = s.conn.Exec(ctx, "UPDATE grouplog.progress SET batches = greatest(batches, $1)", witnessed)
	return err
}

// checkTypesAreFree keeps a new mapping from taking over records that someone else has written, such as another database's connector.
func (s *session) checkTypesAreFree(ctx context.Context, types ...string) error {
	for _, typ := range types {
		if _, ours := s.state.Copied[typ]; ours {
			continue
		}
		tables, err := s.office.Tables(ctx, office.Filter{Type: typ})
		if err != nil {
			return err
		}
		err = inParallel(ctx, len(tables), func(ctx context.Context, i int) error {
			_, count, err := s.digest(ctx, tables[i])
			if count > 0 {
				return needsResync("the cluster already has records of the type %q, in the region %q. To replace them all with this database's rows", typ, tables[i].Region)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// findRetired has the withdrawn types emptied again if the cluster is from before that, which their rules tell.
// Another database may have taken such a type over, and then the rule is its own.
func (s *session) findRetired(ctx context.Context, operator *admin.Client) error {
	var all []rules.Rule
	err := operator.Call(ctx, http.MethodGet, rulebook.Path, nil, &all)
	for _, rule := range all {
		if rule.Name == ruleName && rule.Message == s.readOnlyMessage() && slices.Contains(s.state.Retired, rule.Type) {
			s.state.Copied[rule.Type] = ""
		}
	}
	return err
}

const ruleName = "postgres"

func (s *session) readOnlyMessage() string {
	return fmt.Sprintf("These records come from PostgreSQL, and can be changed only there (connector %x).", s.state.Writer)
}

func (s *session) requestsMessage() string {
	return fmt.Sprintf("A request must be its author's own, and cannot be changed (connector %x).", s.state.Writer)
}

// checkRequestsAreFree keeps two databases from both taking the requests, and this one from trusting any that no rule has checked.
func (s *session) checkRequestsAreFree(ctx context.Context, operator *admin.Client) error {
	var all []rules.Rule
	if err := operator.Call(ctx, http.MethodGet, rulebook.Path, nil, &all); err != nil {
		return err
	}
	switch at := slices.IndexFunc(all, func(r rules.Rule) bool { return r.Type == request.Type && r.Name == ruleName }); {
	case at < 0:
		return s.checkTypesAreFree(ctx, request.Type)
	case len(all[at].Requested) > 0 && all[at].Message != s.requestsMessage():
		return needsResync("another database takes this cluster's requests, and only one can. To take them over")
	}
	return nil
}

func (s *session) addRules(ctx context.Context, operator *admin.Client) error {
	isConnector := fmt.Sprintf("user == %q && device == %[1]q", Name)
	var all []rules.Rule
	for _, typ := range append(s.config.Types(), witnessType) {
		all = append(all, rules.Rule{Type: typ, Name: ruleName, Check: isConnector, Message: s.readOnlyMessage()})
	}
	if s.config.Requests != nil {
		all = append(all, rules.Rule{
			Type: request.Type, Name: ruleName, Message: s.requestsMessage(), Requested: s.config.Published(),
			Check: fmt.Sprintf("%s || old == null && new.author == user && region.startsWith(%q)", isConnector, request.RegionPrefix),
		})
	} else if s.state.Mapping.Requests != nil {
		all = append(all, rules.Rule{Type: request.Type, Name: ruleName, Check: isConnector, Message: "PostgreSQL no longer takes edits from tablets."})
	}
	for _, rule := range all {
		if err := operator.Call(ctx, http.MethodPost, rulebook.Path, rule, nil); err != nil {
			return fmt.Errorf("make the type %q read-only: %w", rule.Type, err)
		}
	}
	return nil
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
	if s.version >= 18_00_00 {
		if _, err := s.conn.Exec(ctx, "ALTER PUBLICATION "+source.Publication+" SET (publish_generated_columns = stored)"); err != nil {
			return err
		}
	}
	if err := s.conn.QueryRow(ctx, "SELECT oid FROM pg_publication WHERE pubname = $1", source.Publication).Scan(&s.state.Publication); err != nil {
		return err
	}
	tables, _ := s.plan.Tables()
	return s.setPublication(ctx, tables)
}

func (s *session) dropSlot(ctx context.Context) error {
	if err := s.freeSlot(ctx); err != nil {
		return err
	}
	_, err := s.conn.Exec(ctx, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = "+slotName)
	return err
}

func (s *session) replaceSlot(ctx context.Context) error {
	if err := s.dropSlot(ctx); err != nil {
		return err
	}
	s.log.Info("making the replication slot, which waits for the server's open transactions to end")
	_, err := s.conn.Exec(ctx, "SELECT pg_create_logical_replication_slot("+slotName+"::name, 'pgoutput')")
	return err
}
