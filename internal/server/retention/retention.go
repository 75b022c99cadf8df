// Package retention decides how much of each shard's log to keep. A leader commits a horizon, and every replica then trims up to it in its own time.
package retention

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/peer/rpc"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

const (
	settingKey    = "retention"
	defaultPeriod = 30 * time.Second
	// A shard that is written fast is trimmed sooner, when it has gained an eighth of its size limit.
	sizePeriod     = time.Second
	maintainMethod = "tidy"
	// catchUpTimeout ends a trim that waits for a node which is connected, but cut off from a shard's majority.
	catchUpTimeout = 30 * time.Second
)

// Policy says how much log to keep.
type Policy struct {
	MaxAge     time.Duration `json:"max_age"`
	ShardBytes uint64        `json:"shard_bytes"` // compressed, in one shard
	// EraseWithin is how soon what has been trimmed or deleted leaves every node's files. Zero is the default.
	EraseWithin time.Duration `json:"erase_within"`
}

// DefaultPolicy holds until an operator sets another.
var DefaultPolicy = Policy{MaxAge: 7 * 24 * time.Hour, ShardBytes: 2 << 30, EraseWithin: 24 * time.Hour}

// Service is one node's part in trimming.
type Service struct {
	// Period is how often the policy is applied. It may be set before Run.
	Period time.Duration
	// Holds, if set before Run, says which of a shard's history is still needed, given how long it is overdue. The size limit overrides it.
	Holds func(context.Context, *route.Local) (held func(position record.Position, overdue time.Duration) bool, err error)
	// EntryLifetime, likewise, returns a shorter one for the Raft log than the policy's, or 0.
	EntryLifetime func() time.Duration

	router   *route.Router
	cluster  *cluster.Cluster
	host     *replica.Host
	store    *store.Store
	trim     *route.Op[*pb.TrimCall, *pb.TrimReply]
	purge    *route.Op[*pb.TrimCall, *pb.TrimReply] // a trim that also ends the downloads which would outlast it
	report   *route.Op[*pb.TrimReply, *pb.TrimReply]
	maintain func(context.Context, struct{}) (map[string]struct{}, map[string]error)
}

// New returns a node's service. Call it before the transport starts.
func New(router *route.Router, c *cluster.Cluster, host *replica.Host, st *store.Store) *Service {
	s := &Service{router: router, cluster: c, host: host, store: st, EntryLifetime: func() time.Duration { return 0 }}
	s.trim = route.OnLeader(router, "trim", func(ctx context.Context, local *route.Local, call *pb.TrimCall) (*pb.TrimReply, error) {
		return s.moveHorizon(ctx, local, call, call.All)
	})
	s.purge = route.OnLeader(router, "purge", func(ctx context.Context, local *route.Local, call *pb.TrimCall) (*pb.TrimReply, error) {
		return s.moveHorizon(ctx, local, call, true)
	})
	s.report = route.OnLeader(router, "report-trim", reportTrim)
	s.maintain = cluster.Broadcast(c, maintainMethod, rpc.Empty, func(ctx context.Context, none struct{}) (struct{}, error) { return none, s.maintainHere(ctx) })
	return s
}

// Policy returns the policy in force.
func (s *Service) Policy() (policy Policy, err error) {
	policy = DefaultPolicy
	if value, ok := s.cluster.Get(settingKey); ok {
		err = json.Unmarshal(value, &policy)
	}
	policy.EraseWithin = cmp.Or(policy.EraseWithin, DefaultPolicy.EraseWithin)
	return policy, err
}

// Run applies the policy to the shards that this node leads, and has their models reviewed, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	period := cmp.Or(s.Period, defaultPeriod)
	var reviewing sync.WaitGroup
	defer reviewing.Wait()
	reviewing.Go(func() { s.reviewWritten(ctx) })
	reviewing.Go(func() { s.auditModels(ctx) })
	reviewing.Go(func() { s.sweepIDs(ctx) })
	reviewing.Go(func() { s.noteOldDeletes(ctx) })
	reviewing.Go(func() { s.destroyLeftovers(ctx) })
	type trimmed struct {
		at       time.Time
		logBytes uint64
	}
	last, started := map[replica.ShardID]trimmed{}, clock.Now()
	s.every(ctx, min(sizePeriod, period), "could not trim logs, and will try again", func(policy Policy) error {
		// Erasing a value has three steps, and each may take a third of the time: a trim, the deletion of the replaced snapshot, and an erasure pass.
		s.store.SetLimits(store.Limits{ShardLogBytes: policy.ShardBytes, ErasePeriod: policy.EraseWithin / 3})
		s.host.LimitEntryLifetime(cmp.Or(s.EntryLifetime(), policy.EraseWithin))
		return s.eachLed(func(id replica.ShardID, local *route.Local) error {
			written := local.Counters().LogBytes
			if clock.Since(cmp.Or(last[id].at, started)) < min(period, policy.EraseWithin/8) && written-last[id].logBytes < policy.ShardBytes/8 {
				return nil
			}
			last[id] = trimmed{clock.Now(), written}
			_, err := s.trim.Call(ctx, id, &pb.TrimCall{BeforeMs: s.cluster.Ago(policy.MaxAge).UnixMilli(), KeepBytes: policy.ShardBytes})
			return err
		})
	})
}

func (s *Service) every(ctx context.Context, period time.Duration, warning string, work func(Policy) error) {
	loops.Every(ctx, period, nil, func(ctx context.Context) {
		// Before the settings have arrived, the default might trim what the operator wants kept.
		if !s.cluster.Verifier().Current() {
			return
		}
		policy, err := s.Policy()
		if err == nil {
			err = work(policy)
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn(warning, "cause", err)
		}
	})
}

// eachLed visits the shards that this node leads. One's failure does not stop the others.
func (s *Service) eachLed(visit func(replica.ShardID, *route.Local) error) (failures error) {
	for _, id := range s.router.Shards() {
		if !s.host.Leading(id) {
			continue
		}
		local, err := s.router.Local(id)
		if err == nil {
			err = visit(id, local)
		}
		if s.host.Leading(id) { // otherwise it is the next leader's work
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

// TrimOlder drops the log that has reached an age by the cluster's time. Zero drops all of it, whatever any clock has said.
func (s *Service) TrimOlder(ctx context.Context, age time.Duration) error {
	earliest, latest := s.cluster.Time()
	if age == 0 {
		return s.trimEverywhere(ctx, s.trim, &pb.TrimCall{BeforeMs: latest.UnixMilli(), All: true})
	}
	if earliest.IsZero() {
		return wire.Refuse(wire.CodeUnavailable, "this node has not yet compared its clock with a majority's")
	}
	return s.Trim(ctx, earliest.Add(-age), true)
}

// Trim drops the log written up to a moment, and returns once every node within reach has done so.
// With purge, no removed value in that log is kept for a download that may resume.
func (s *Service) Trim(ctx context.Context, before time.Time, purge bool) error {
	op := s.trim
	if purge {
		op = s.purge
	}
	return s.trimEverywhere(ctx, op, &pb.TrimCall{BeforeMs: before.UnixMilli()})
}

func (s *Service) trimEverywhere(ctx context.Context, op *route.Op[*pb.TrimCall, *pb.TrimReply], call *pb.TrimCall) error {
	var shards errgroup.Group
	ids := s.router.Shards()
	horizons := make([]*pb.TrimReply, len(ids))
	for i, id := range ids {
		shards.Go(func() (err error) {
			horizons[i], err = op.Call(ctx, id, call)
			return err
		})
	}
	if err := shards.Wait(); err != nil {
		return err
	}
	// The leaders review their models in the first round, and all let go of the old ones in the second.
	if err := s.maintainAllNodes(ctx); err != nil {
		return err
	}
	if err := s.maintainAllNodes(ctx); err != nil || op != s.purge && !call.All {
		return cmp.Or(err, s.checkNoneFull())
	}
	// Only now, so that it holds up no reader of the nodes that were within reach.
	for i, id := range ids {
		shards.Go(func() error {
			_, err := s.report.Call(ctx, id, horizons[i])
			return err
		})
	}
	return cmp.Or(shards.Wait(), s.checkNoneFull())
}

// checkNoneFull fails a trim that cannot reach a node which is waiting for room, since that one will never catch up.
func (s *Service) checkNoneFull() error {
	for _, n := range s.cluster.View().Nodes {
		if advice := s.cluster.LeftFull(n.ID); advice != "" {
			return wire.Refuse(wire.CodeImpossible, "the others have trimmed, but not %s: %s", n.Name, advice)
		}
	}
	return nil
}

func (s *Service) maintainAllNodes(ctx context.Context) error {
	_, failures := s.maintain(ctx, struct{}{})
	for name, err := range failures {
		if !errors.Is(err, peer.ErrUnreachable) { // such a node trims when it has caught up
			return fmt.Errorf("node %s: %w", name, err)
		}
	}
	return nil
}

func (s *Service) maintainHere(ctx context.Context) error {
	catchUp, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	var barriers errgroup.Group
	for _, id := range s.router.Shards() {
		if s.host.Holds(id) {
			barriers.Go(func() error { return s.host.Barrier(catchUp, id) })
		}
	}
	if err := barriers.Wait(); err != nil {
		return fmt.Errorf("cannot catch up with a majority of its shards' nodes: %w", err)
	}
	if err := s.store.Maintain(ctx); err != nil {
		return err
	}
	var reviews errgroup.Group
	reviews.SetLimit(s.store.Parallelism())
	err := s.eachLed(func(id replica.ShardID, local *route.Local) error {
		reviews.Go(func() error {
			if err := local.ReviewModels(ctx, nil); s.host.Leading(id) {
				return err
			}
			return nil
		})
		return nil
	})
	return errors.Join(err, reviews.Wait())
}
