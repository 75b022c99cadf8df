package connector

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/cluster"
	shards "github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/postgres/source"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/proto/pb"
)

// A shard without a quorum must hold up only its own regions. A session sends nothing to the shards that were unavailable at its start,
// and lists the rows that it owes them in grouplog.deferred. When one comes back, or another goes, the next session publishes those first.

// heartbeatPeriod is how soon an idle connector notices that, or a restore of the cluster.
const heartbeatPeriod = 2 * time.Second

var errShardsChanged = errors.New("a shard has become unavailable, or available again")

// health is the cluster as a session goes by it.
type health office.Health

func (h health) shardOf(region string) replica.ShardID { return shards.ShardOf(region, h.Shards) }

func (h health) isDown(region string) bool {
	return len(h.Unavailable) > 0 && slices.Contains(h.Unavailable, h.shardOf(region))
}

// askHealth asks the JSON interface, which answers even while a restored cluster holds syncs off.
func (s *session) askHealth(ctx context.Context, report *cluster.ConnectorReport) (now health, _ error) {
	call := office.Call{Method: http.MethodPost, Path: []string{"connector"}, Body: office.Heartbeat{Report: report}}
	if err := s.office.Do(ctx, call, &now); err != nil {
		return now, fmt.Errorf("reach the cluster: %w", err)
	}
	s.reached.Store(new(time.Now()))
	if s.LearnAuthorities != nil && len(now.Authorities) > 0 {
		s.LearnAuthorities(now.Authorities)
	}
	return now, nil
}

// beat is askHealth that fails if the cluster may have lost records.
func (s *session) beat(ctx context.Context, report *cluster.ConnectorReport) (health, error) {
	now, err := s.askHealth(ctx, report)
	if err == nil && int64(now.Epoch) != s.state.OfficeEpoch {
		err = needsResync("the cluster has been restored from a backup, or may have forked")
	}
	return now, err
}

// takeHealth fixes what the session goes by. One that is to copy everything waits for every shard.
func (s *session) takeHealth(ctx context.Context) (err error) {
	s.health, err = s.beat(ctx, nil)
	if !s.mayDefer {
		s.health.Unavailable = nil
	}
	return err
}

// watchCluster reports the lag, until the session has to end. A shard counts as gone the second time, so that an election costs no session.
func (s *session) watchCluster(ctx context.Context, database string) error {
	report := cluster.ConnectorReport{ID: fmt.Sprint(s.state.Writer), Database: database, Type: s.state.Mapping.Published()[0]}
	for last := s.health; ; {
		s.metrics.fillIn(&report, last.TakesDetails)
		report.ErasedThrough = s.erasures.through.Load()
		now, err := s.beat(ctx, &report)
		if err == nil {
			s.hearErasures(now)
			err = s.checkOwnership(now.Rules)
		}
		if stops(err) {
			return err
		}
		back := func(id replica.ShardID) bool { return !slices.Contains(now.Unavailable, id) }
		gone := func(id replica.ShardID) bool {
			return slices.Contains(last.Unavailable, id) && !slices.Contains(s.health.Unavailable, id)
		}
		if err == nil && s.mayDefer && (slices.ContainsFunc(s.health.Unavailable, back) || slices.ContainsFunc(now.Unavailable, gone)) {
			return errShardsChanged
		}
		last = now
		if !loops.Sleep(ctx, heartbeatPeriod) {
			return ctx.Err()
		}
	}
}

// holdBack takes out of a batch the edits that must wait for a shard or a stalled type, and returns the others.
// An applied request's verdict waits with the rows that it names, since it promises its tablet that those can be had.
func (s *session) holdBack(ctx context.Context, batch *pgx.Batch, f *flight, edits []edit) ([]edit, error) {
	if len(s.health.Unavailable) == 0 && len(s.unreadTypes()) == 0 {
		return edits, nil
	}
	early, err := s.earlyVerdicts(ctx, edits)
	if err != nil {
		return nil, err
	}
	if unread := s.unreadTypes(); len(early) > 0 && len(unread) > 0 { // the rows must go first, even if the type's copy has not come to them
		const named = `SELECT e->>'type', e->>'id' FROM grouplog.request, jsonb_array_elements(edits) e WHERE verdict_id = ANY ($1) AND code IS NULL
  AND e->>'type' = ANY ($2) AND octet_length(e->>'id') <= 512`
		batch.Queue(deferring(named), early, unread)
	}
	var owed []source.Ref
	edits = slices.DeleteFunc(edits, func(e edit) bool {
		ref, put := source.Ref{Type: e.Type, ID: e.Id}, e.Op == pb.Edit_PUT
		if !s.health.isDown(e.region) && (e.Type != request.VerdictType || !slices.Contains(early, e.Id)) {
			return false
		}
		owed = append(owed, ref)
		if put {
			f.puts--
		} else {
			f.deletes--
			f.leaving[ref] = slices.DeleteFunc(f.leaving[ref], func(p placement) bool { return p.region == e.region })
		}
		return true
	})
	if len(owed) > 0 {
		s.queueDeferred(batch, owed)
	}
	return edits, nil
}

// earlyVerdicts returns the ids of those among these edits whose requests have applied to a row that this term holds back, or cannot read.
func (s *session) earlyVerdicts(ctx context.Context, edits []edit) ([]string, error) {
	var verdicts []string
	var held []source.Ref
	for _, e := range edits {
		if s.health.isDown(e.region) {
			held = append(held, source.Ref{Type: e.Type, ID: e.Id})
		} else if e.Type == request.VerdictType && e.Op == pb.Edit_PUT {
			verdicts = append(verdicts, e.Id)
		}
	}
	if len(verdicts) == 0 { // the database may have no table of requests
		return nil, nil
	}
	const query = `SELECT verdict_id FROM grouplog.request q WHERE verdict_id = ANY ($1) AND EXISTS (
  SELECT FROM jsonb_array_elements(CASE WHEN code IS NULL THEN edits END) e WHERE (e->>'type', e->>'id') IN (SELECT * FROM unnest($2::text[], $3::text[]))
    OR e->>'type' = ANY ($4) OR (SELECT term FROM grouplog.deferred d WHERE d.type = e->>'type' AND d.id = e->>'id') = (SELECT term FROM grouplog.progress))`
	types, ids := columnsOf(held)
	rows, _ := s.conn.Query(ctx, query, verdicts, types, ids, s.unreadTypes())
	return pgx.CollectRows(rows, pgx.RowTo[string])
}
