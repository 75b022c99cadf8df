package connector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/postgres/source"
)

// ruleDelay is more than a rule takes to be in force on every node.
const ruleDelay = 6 * time.Second

var errMayBeACopy = errors.New("this database's slot and publication are removed. The cluster is left as it is, since another copy of the database may be in charge. " +
	"If none is, run `grouplog postgres resync` and then this command again, or requests get no answer")

// Remove answers every request that the cluster has taken, drops the slot and the publication, and makes the published types writable.
// It leaves the schema grouplog, which knows what has been applied, and the rules of the connector's own types.
// It leaves alone what another database has taken over.
func (c *Connector) Remove(ctx context.Context, operator *admin.Client) error {
	closed := *c.config
	closed.Requests = nil
	s, err := New(&closed, c.cluster, c.log).connect(ctx)
	if err != nil {
		return err
	}
	defer s.close()
	if err := s.loadState(ctx); err != nil {
		return err
	}
	if err := s.checkRehearsal(ctx); err != nil {
		return err
	}
	closed.Publish, s.bindings = s.state.Mapping.Publish, s.state.Bindings // an old file must not publish a withdrawn column
	own, err := s.ownTypes(ctx, operator)
	if err != nil {
		return err
	}
	switch latest, err := s.isLatestCopy(ctx); {
	case err != nil:
		return err
	case len(own) == 0:
		return s.abandon(ctx, operator, nil, nil)
	case !latest:
		return s.abandon(ctx, operator, nil, errMayBeACopy)
	}
	giveUp := func(cause error) error {
		return s.abandon(ctx, operator, own, fmt.Errorf("the connector and its slot are removed, but it could not publish the last rows and verdicts: %w", cause))
	}
	if plan, err := source.Load(ctx, s.conn, &closed.Mapping, s.bindings); err != nil {
		return err
	} else if err := plan.Trouble(); err != nil {
		return giveUp(err)
	}
	if err := s.takeCharge(ctx, operator, false); err != nil {
		return err
	}
	if err := s.adopt(ctx, operator, false); stops(err) {
		return giveUp(err)
	} else if err != nil {
		return err
	}
	if s.state.Mapping.Closed != nil {
		if err := s.keepingLock(ctx, func(ctx context.Context) error { loops.Sleep(ctx, ruleDelay); return ctx.Err() }); err != nil {
			return err
		}
	}
	if _, err := s.catchUpAll(ctx, operator); err != nil {
		return err
	}
	return s.dismantle(ctx, operator, closed.Published())
}

// ownTypes returns those whose rules are this database's. It fails if the database may be at work for another cluster.
func (s *session) ownTypes(ctx context.Context, operator *admin.Client) ([]string, error) {
	ruled, err := connectorsRules(ctx, operator)
	if err != nil {
		return nil, err
	}
	own := slices.DeleteFunc(append(s.state.Mapping.Published(), request.Type), func(typ string) bool { return !s.owns(ruled[typ]) })
	if len(own) > 0 {
		return own, nil
	}
	hello, err := s.greet(ctx)
	if err == nil && int64(hello.Cluster) != s.state.Cluster {
		err = errors.New("this database is published to another cluster: name that one's profile")
	}
	return nil, err
}

// isLatestCopy reports whether the database is the one that has last published. A restored or copied one has no slot, or is behind the witnesses.
func (s *session) isLatestCopy(ctx context.Context) (latest bool, err error) {
	s.health, err = s.askHealth(ctx, nil)
	s.health.Unavailable = nil
	if err == nil {
		err = s.readWitnesses(ctx)
	}
	if err == nil {
		const query = "SELECT term >= $1 AND batches >= $2 AND EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = " + slotName + ") FROM grouplog.progress"
		err = s.conn.QueryRow(ctx, query, s.witnessed.Term, s.witnessed.Batches).Scan(&latest)
	}
	return latest, err
}

// abandon removes a connector that is not to publish any more, and returns the outcome. Without their rule, the nodes take no further requests.
func (s *session) abandon(ctx context.Context, operator *admin.Client, types []string, outcome error) error {
	if err := s.seizeLock(ctx); err != nil {
		return err
	}
	return cmp.Or(s.dismantle(ctx, operator, types), outcome)
}

func (s *session) dismantle(ctx context.Context, operator *admin.Client, types []string) error {
	if err := removeRules(ctx, operator, types); err != nil {
		return err
	}
	if err := s.dropSlot(ctx); err != nil {
		return err
	}
	_, err := s.conn.Exec(ctx, "DROP PUBLICATION IF EXISTS "+source.Publication)
	return err
}
