package regroup

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/data/costmodel"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/replication/peer/rpc"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/proto/pb"
)

// evidenceBudget bounds the samples of all shards together, wherever they are led.
const evidenceBudget = 1 << 30

// Shards is the service's way to the data, and to other nodes.
type Shards interface {
	// All lists the shards that hold tables, and Of returns the one that holds a region.
	All() []replica.ShardID
	Of(region string) replica.ShardID
	Leading(shard replica.ShardID) bool

	// Handle registers a method that runs on a shard's leader, and returns the function that calls it from any node.
	// A call may run more than once.
	Handle(method string, serve ShardCall) ShardCall
	// HandleBroadcast registers a method of all nodes, and returns the function that calls it on those that answer.
	HandleBroadcast(method string, serve func(context.Context)) func(context.Context)

	// The rest read this node's replica, or act through it.

	// Barrier returns once the replica holds all that was committed before the call.
	Barrier(ctx context.Context, shard replica.ShardID) error
	Tables(shard replica.ShardID) ([]record.Table, error)
	// TakeWritten returns the tables written since the last call, with the log bytes added to each.
	TakeWritten(shard replica.ShardID) (map[record.Table]uint64, error)
	// Groups returns a table's live groups in order.
	Groups(name record.Table) ([]Group, error)
	// Relative describes a live or closed group.
	Relative(name record.Table, group record.GroupID) (Relative, error)
	// Regroup commits changes to different tables of a shard together.
	Regroup(ctx context.Context, shard replica.ShardID, changes ...Change) error
	// Ordered returns the boundary that an order added or removed, if it has been carried out.
	Ordered(name record.Table, order string) (boundary record.Key, done bool, err error)
	Totals(shard replica.ShardID) (Totals, error)
}

// Change adds and removes boundaries of one table. A cut that is there already, or a join that is not, is skipped.
type Change struct {
	Table       record.Table
	Cuts, Joins []record.Key
	// Order, if set, names a change of one boundary. Once that has had an effect, later ones of that name have none.
	Order string
}

// ShardCall is a method of a shard's leader.
type ShardCall = rpc.Func[replica.ShardID, []byte, []byte]

// Group is a live group.
type Group struct {
	ID      record.GroupID
	Version record.Version
	// Group lacks what the service works out itself: Seconds, Rate, Keys and the permissions.
	costmodel.Group
	// Created is zero for a table's first group. Merged tells that it has several parents.
	Created time.Time
	Merged  bool
	// Scan visits its keys in order, with the sizes of their records. Unless it is to be exact, it may describe the
	// group as it lately was, and one that held only one place by two keys of that place.
	Scan func(exact bool, visit func(record.Key, int) bool) error
}

// Service is one node's part in regrouping. It samples the syncs that the node answers, and decides for the shards that it leads.
type Service struct {
	shards   Shards
	settings Settings
	model    costmodel.Model
	now      func() time.Time

	states    map[replica.ShardID]*shardState // fixed
	batchDue  chan struct{}
	gathering *semaphore.Weighted // one gather at a time, so that the end of one means that all before it has arrived
	scanning  *semaphore.Weighted // leaves half of the cores to the syncs
	summing   *semaphore.Weighted // one shard at a time, so that an open console takes at most one core

	gatherOnAllNodes func(context.Context)
	deliver          ShardCall
	advisePage       method[pageRequest, advicePage]
	listShard        method[ListRequest, Listing]
	regionsOfShard   method[ListRequest, Regions]
	lineage          method[lineageRequest, []Relative]
	locate           method[Target, location]
	split, merge     method[Order, Outcome]
	totals           method[struct{}, Totals]
}

type shardState struct {
	outbox   outbox
	evidence evidence
	activity activity
}

// New returns a service and registers its methods, so it must be called before the node's transport starts.
// It scans half as many groups at once as parallelism says.
func New(shards Shards, settings Settings, parallelism int) *Service {
	s := &Service{
		shards: shards, settings: settings, model: costmodel.Default, now: clock.Now,
		states: map[replica.ShardID]*shardState{}, batchDue: make(chan struct{}, 1),
		gathering: semaphore.NewWeighted(1), summing: semaphore.NewWeighted(1),
		scanning: semaphore.NewWeighted(int64(max(parallelism/2, 1))),
	}
	all := shards.All()
	for _, shard := range all {
		s.states[shard] = &shardState{evidence: evidence{budget: evidenceBudget / len(all)}}
	}
	s.gatherOnAllNodes = shards.HandleBroadcast("groups.gather.v1", s.gather)
	s.deliver = shards.Handle("groups.sample.v1", s.absorb)
	s.advisePage = handle(s, "groups.advise.v1", s.serveAdvicePage)
	s.listShard = handle(s, "groups.list.v1", s.serveList)
	s.regionsOfShard = handle(s, "groups.regions.v1", s.serveRegions)
	s.lineage = handle(s, "groups.lineage.v1", s.serveLineage)
	s.locate = handle(s, "groups.locate.v1", s.serveLocate)
	s.split = handle(s, "groups.split.v1", s.serveSplit)
	s.merge = handle(s, "groups.merge.v1", s.serveMerge)
	s.totals = handle(s, "groups.totals.v1", func(_ context.Context, shard replica.ShardID, _ struct{}) (Totals, error) {
		return shards.Totals(shard)
	})
	return s
}

// Observe samples one table of one sync. bytes is the size of the snapshots and logs that answered it.
// All it does is append to a buffer.
func (s *Service) Observe(request *pb.TableRequest, bytes uint64) {
	table, needs := record.Table{Region: request.Region, Type: request.Type}, make([]record.Range, 0, 4)
	for _, need := range request.Needs {
		needs = append(needs, record.RangeOf(need))
	}
	d := costmodel.Demand{Sightings: 1}
	switch {
	case len(request.Cursors) == 0:
		d.Full = 1
	case bytes > 0:
		d.Busy, d.Bytes = 1, float32(bytes)
	default:
		d.Quiet = 1
	}
	var need, item [192]byte
	if s.stateOf(table).outbox.add(appendSighting(item[:0], table, costmodel.AppendNeed(need[:0], needs), &d, 0)) {
		select {
		case s.batchDue <- struct{}{}:
		default:
		}
	}
}

// Run gathers samples and regroups until ctx ends. Its three timers are all that the service costs while nothing happens.
func (s *Service) Run(ctx context.Context) {
	var running sync.WaitGroup
	running.Go(func() { loops.Every(ctx, gatherEvery, s.batchDue, s.gather) })
	running.Go(func() { loops.Every(ctx, roundEvery, nil, s.keepLimits) })
	running.Go(func() { loops.Every(ctx, roundEvery, nil, sparingly(s.followNeeds)) })
	running.Wait()
	// A node that is stopped has given its shards away by now. Their samples follow, so that upgrades do not lose them.
	parting, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	s.gather(parting)
}

// sparingly rests after a long round, so that tables of millions of records cannot keep a core busy.
func sparingly(round func(context.Context)) func(context.Context) {
	return func(ctx context.Context) {
		start := clock.Now()
		round(ctx)
		if took := clock.Since(start); took > roundEvery {
			select {
			case <-ctx.Done():
			case <-time.After(9 * took):
			}
		}
	}
}

// gather sends the leaders the syncs that this node has answered, and the evidence of shards that it no longer leads.
func (s *Service) gather(ctx context.Context) {
	if s.gathering.Acquire(ctx, 1) != nil {
		return
	}
	defer s.gathering.Release(1)
	ctx, cancel := context.WithTimeout(ctx, gatherEvery/2)
	defer cancel()
	var sending errgroup.Group
	for shard, state := range s.states {
		var batches [][]byte
		if s.shards.Leading(shard) {
			state.evidence.sweep(s.now())
		} else {
			batches = state.evidence.handOver(s.now())
		}
		if fresh := state.outbox.take(); fresh != nil {
			batches = append(batches, fresh)
		}
		if batches == nil {
			continue
		}
		sending.Go(func() (err error) {
			for _, batch := range batches {
				_, err = s.deliver(ctx, shard, batch)
				if err != nil {
					// Kept as evidence, it stays bounded and is offered again next time.
					_, _ = s.absorb(ctx, shard, batch)
				}
			}
			return err
		})
	}
	if err := sending.Wait(); err != nil {
		slog.Debug("some samples of needs have not reached their leaders yet", "cause", err)
	}
}

func (s *Service) absorb(_ context.Context, shard replica.ShardID, batch []byte) ([]byte, error) {
	policy, err := s.policy()
	if err != nil {
		return nil, err
	}
	return nil, s.states[shard].evidence.absorb(batch, s.now(), min(policy.Watch, 24*time.Hour))
}

func (s *Service) stateOf(name record.Table) *shardState { return s.states[s.shards.Of(name.Region)] }
