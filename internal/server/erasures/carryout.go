package erasures

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/format/erasure"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

const (
	// settingsLease is how long a node that is cut off may decide by its old settings.
	settingsLease = 5 * time.Second
	// ordersAtOnce share one pass over each shard's log, history and requests.
	ordersAtOnce   = 2000
	shardsAtOnce   = 8
	catchUpTimeout = 30 * time.Second
	// redactTimeout ends the wait for a node whose disk hangs.
	redactTimeout = 2 * time.Minute
)

// carryOut sees the erasures through that are under way. The leader of one shard does that for all, and it does no harm if two do.
func (s *Service) carryOut(ctx context.Context) error {
	all, forks, checked := s.cluster.Erasures(), s.cluster.Forks(), s.cluster.ErasuresChecked()
	orders := all.UnderWay()
	if !checked {
		orders = all.All()
	}
	if len(orders) == 0 || !s.host.Leading(placement.FleetShard) {
		return nil
	}
	if len(all.UnderWay()) > 0 {
		if _, failures := s.announce(ctx, struct{}{}); len(failures) > 0 {
			loops.Sleep(ctx, settingsLease)
		}
		// No move of their records begins now, but one may have ended since they were ordered.
		if widened, err := s.widened(ctx, all.UnderWay()); len(widened) > 0 || err != nil {
			return errors.Join(err, s.cluster.WidenErasures(ctx, widened))
		}
	}
	var failures error
	for some := range slices.Chunk(orders, ordersAtOnce) {
		failures = errors.Join(failures, s.takeEffect(ctx, some))
	}
	if checked || failures != nil {
		return failures
	}
	return s.cluster.NoteErasuresChecked(ctx, forks)
}

// widened returns those of the orders whose records have been in regions that they do not list, with those.
func (s *Service) widened(ctx context.Context, orders []*pb.Erasure) (widened []*pb.Erasure, _ error) {
	plans, err := s.trace(ctx, orders, false)
	for i, plan := range plans {
		wider := proto.CloneOf(orders[i])
		for _, region := range plan.Regions {
			wider.Positions[region] += 0
		}
		if len(wider.Positions) > len(orders[i].Positions) {
			widened = append(widened, wider)
		}
	}
	return widened, err
}

// shardsOf lists those that may hold an erasure's values. A request for a row may be in any.
func (s *Service) shardsOf(e *pb.Erasure) (shards []replica.ShardID) {
	if e.Published {
		return s.router.Shards()
	}
	for region := range e.Positions {
		shards = append(shards, s.router.ShardOf(region))
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// takeEffect numbers the orders of which no token can then read a value.
func (s *Service) takeEffect(ctx context.Context, orders []*pb.Erasure) error {
	calls := map[replica.ShardID]*pb.Erasures{}
	for _, e := range orders {
		for _, id := range s.shardsOf(e) {
			if calls[id] == nil {
				calls[id] = new(pb.Erasures)
			}
			calls[id].Erasures = append(calls[id].Erasures, e)
		}
	}
	done, eraseErr := onEach(ctx, s.erase, calls)
	redacting, cancel := context.WithTimeout(ctx, redactTimeout)
	defer cancel()
	_, failures := s.redact(redacting, slices.Collect(maps.Keys(done)))
	for name, err := range failures {
		// Any such node hands out no log until it has caught up, so this is only to spare the readers a wait.
		if !errors.Is(err, peer.ErrUnreachable) {
			eraseErr = errors.Join(eraseErr, fmt.Errorf("node %s: %w", name, err))
		}
	}
	ended, endErr := onEach(ctx, s.end, done)
	noted := map[string][]*pb.Erasure{} // by name
	for id := range ended {
		for _, e := range done[id].Erasures {
			noted[e.Name] = append(noted[e.Name], e)
		}
	}
	var numbered []*pb.Erasure
	for _, e := range orders {
		if len(noted[e.Name]) < len(s.shardsOf(e)) {
			continue
		}
		if next := s.withPositions(e, noted[e.Name]); e.Number == 0 || !proto.Equal(next, e) {
			numbered = append(numbered, next)
		}
	}
	return errors.Join(eraseErr, endErr, s.cluster.NumberErasures(ctx, numbered))
}

// withPositions returns an erasure as its shards have carried it out. If one has had to do so again after a restore, edits from
// before that are late, as are those of the regions that the backup had it in.
func (s *Service) withPositions(e *pb.Erasure, byShard []*pb.Erasure) *pb.Erasure {
	next := proto.CloneOf(e)
	next.Epoch = 0
	for _, noted := range byShard {
		next.Epoch = max(next.Epoch, noted.Epoch)
		for region, position := range noted.Positions {
			if position != 0 {
				next.Positions[region] = position
			}
		}
	}
	return next
}

// onEach returns the replies of the shards that have given one.
func onEach(ctx context.Context, op *route.Op[*pb.Erasures, *pb.Erasures], calls map[replica.ShardID]*pb.Erasures) (map[replica.ShardID]*pb.Erasures, error) {
	var (
		work     errgroup.Group
		mu       sync.Mutex
		failures error
	)
	replies := map[replica.ShardID]*pb.Erasures{}
	work.SetLimit(shardsAtOnce)
	for id, call := range calls {
		work.Go(func() error {
			reply, err := op.Call(ctx, id, call)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				replies[id] = reply
			} else {
				failures = errors.Join(failures, fmt.Errorf("shard %d: %w", id, err))
			}
			return nil
		})
	}
	_ = work.Wait() // they return nothing
	return replies, failures
}

// eraseOn returns the orders with the epoch and the positions at which this shard has carried them out. Other regions' are 0.
func (s *Service) eraseOn(ctx context.Context, local *route.Local, call *pb.Erasures) (*pb.Erasures, error) {
	holds := func(region string) bool { return s.router.ShardOf(region) == replica.ShardID(local.ID()) }
	ends, err := local.Erase(ctx, call.Erasures, holds)
	if err != nil {
		return nil, err
	}
	reply := proto.CloneOf(call)
	for i, e := range reply.Erasures {
		e.Epoch = ends[i].Epoch
		for region := range e.Positions {
			e.Positions[region] = 0
			if holds(region) {
				e.Positions[region] = ends[i].Position
			}
		}
	}
	return reply, nil
}

func endOn(ctx context.Context, local *route.Local, call *pb.Erasures) (*pb.Erasures, error) {
	erased := erasure.NewSet(call.Erasures...)
	return new(pb.Erasures), local.Do(ctx, decide.Job{Alone: true, Decide: func(b *decide.Batch) error { return b.EndErasures(erased) }})
}

// redactHere has this node's replicas of some shards carry out what has been ordered.
func (s *Service) redactHere(ctx context.Context, shards []replica.ShardID) error {
	catchUp, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	held := slices.DeleteFunc(slices.Clone(shards), func(id replica.ShardID) bool { return !s.host.Holds(id) })
	if len(held) == 0 {
		return nil
	}
	if err := s.host.Barrier(catchUp, held...); err != nil {
		return fmt.Errorf("cannot catch up with a majority of its shards' nodes: %w", err)
	}
	return s.store.Maintain(ctx)
}
