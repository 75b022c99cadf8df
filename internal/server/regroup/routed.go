package regroup

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/data/costmodel"
	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/replication/peer/rpc"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

const (
	totalsRow = "groups/totals"
	// callTimeout ends a call to a leader that has stopped answering.
	callTimeout = 2 * time.Minute
	// A snapshot of this many raw bytes shows how well a larger one would compress.
	tellingBytes = 128 << 10
)

// Attach returns the service of the node that router belongs to, and has the router show it the syncs.
// Call it before the transport starts.
func Attach(router *route.Router, c *cluster.Cluster, host *replica.Host, st *store.Store, metrics prometheus.Registerer) *Service {
	splits := promauto.With(metrics).NewCounter(prometheus.CounterOpts{Name: "grouplog_splits_total", Help: "Boundaries that this node has added, as a leader."})
	merges := promauto.With(metrics).NewCounter(prometheus.CounterOpts{Name: "grouplog_merges_total", Help: "Boundaries that this node has removed, as a leader."})
	s := New(routed{router, c, host, splits, merges}, c, st.Parallelism())
	router.Observe = s.Observe
	return s
}

// routed is Shards on a real node.
type routed struct {
	router         *route.Router
	cluster        *cluster.Cluster
	host           *replica.Host
	splits, merges prometheus.Counter
}

func (r routed) All() []replica.ShardID           { return r.router.Shards() }
func (r routed) Of(region string) replica.ShardID { return r.router.ShardOf(region) }
func (r routed) Leading(id replica.ShardID) bool  { return r.host.Leading(id) }

func (r routed) Barrier(ctx context.Context, id replica.ShardID) error {
	ctx, cancel := context.WithTimeout(ctx, route.Timeout)
	defer cancel()
	return r.host.Barrier(ctx, id)
}

func (r routed) Handle(method string, serve ShardCall) ShardCall {
	op := route.OnLeader(r.router, method, func(ctx context.Context, local *route.Local, request []byte) ([]byte, error) {
		return serve(ctx, replica.ShardID(local.ID()), request)
	})
	return func(ctx context.Context, id replica.ShardID, request []byte) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		return op.Call(ctx, id, request)
	}
}

func (r routed) HandleBroadcast(method string, serve func(context.Context)) func(context.Context) {
	broadcast := cluster.Broadcast(r.cluster, method, rpc.Empty, func(ctx context.Context, none struct{}) (struct{}, error) {
		serve(ctx)
		return none, nil
	})
	return func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, gatherEvery)
		defer cancel()
		broadcast(ctx, struct{}{}) // a node that is down has nothing to add
	}
}

func (r routed) Tables(id replica.ShardID) ([]record.Table, error) {
	local, err := r.router.Local(id)
	if err != nil {
		return nil, err
	}
	return local.Tables()
}

func (r routed) TakeWritten(id replica.ShardID) (map[record.Table]uint64, error) {
	if !r.host.Holds(id) {
		return nil, nil
	}
	local, err := r.router.Local(id)
	if err != nil {
		return nil, err
	}
	return local.TakeWritten(), nil
}

func (r routed) Groups(name record.Table) ([]Group, error) {
	local, err := r.router.Local(r.Of(name.Region))
	if err != nil {
		return nil, err
	}
	t, _, err := local.Table(name)
	if err != nil {
		return nil, err
	}
	live := t.Live(record.Range{})
	groups := make([]Group, len(live))
	for i, g := range live {
		bytes, err := snapshotBytes(local.Shard, t, g)
		if err != nil {
			return nil, err
		}
		groups[i] = Group{
			ID: g.ID, Version: g.Version, Created: g.Created, Merged: len(g.Parents) > 1,
			Group: costmodel.Group{
				Range: g.Range, Records: int(g.Records), Bytes: bytes, RawBytes: float64(g.RawBytes),
				LogBytes: float64(g.LogBytes), Versions: float64(g.Version - g.Start),
			},
			Scan: func(exact bool, visit func(record.Key, int) bool) error {
				if exact {
					return local.Keys(t, g, g.Version, visit)
				}
				return sketchKeys(local.Shard, t, g, visit)
			},
		}
	}
	return groups, nil
}

// snapshotBytes estimates the size of a snapshot at g's head, from how well its last one or an ancestor's compressed.
// If that cannot tell, and the group might be past the limit, it compacts the group.
func snapshotBytes(s *store.Shard, t *store.Table, g *store.Group) (float64, error) {
	scaled := func(like *store.Snapshot) float64 {
		return float64(g.RawBytes) * float64(like.Size) / float64(max(like.RawBytes, 1))
	}
	for relative := g; relative != nil; relative = t.Group(relative.Parents[0]) {
		if like := relative.Snapshot(relative.Version); like != nil && like.RawBytes >= min(tellingBytes, g.RawBytes/2) {
			// What has been written since may compress far worse. The log bounds that. The eighth spares a group near the limit a compaction at each look.
			most := g.LogBytes
			if relative == g {
				most += like.Size - like.LogBytes
			}
			if scaled(like) > costmodel.Default.Bytes || float64(min(most, g.RawBytes)) <= costmodel.Default.Bytes*9/8 {
				return scaled(like), nil
			}
			break
		}
		if len(relative.Parents) == 0 {
			break
		}
	}
	if float64(g.RawBytes) <= costmodel.Default.Bytes {
		if len(g.Parents) == 0 {
			return float64(min(g.RawBytes, g.LogBytes)), nil // its log holds every record, less tightly packed
		}
		guess, _ := g.SnapshotSize()
		return float64(guess), nil
	}
	if onlyLoaded(s, t, g) {
		return float64(g.LogBytes), nil
	}
	compacted, err := s.Compact(t, g, g.Version, 0)
	if err != nil {
		return 0, err
	}
	return scaled(compacted), nil
}

// onlyLoaded reports whether g's log is one put for each of its records, coded as a snapshot would code them.
func onlyLoaded(s *store.Shard, t *store.Table, g *store.Group) bool {
	if old := g.Snapshot(g.Version); old == nil || old.Version != 0 || len(g.Parents) > 0 {
		return false
	}
	log, err := s.Log(t, g, 0, g.Version, g.LogBytes)
	if err != nil || log.Updates() != g.Records {
		return false
	}
	oldest, _, coded := log.Models()
	return coded && oldest == t.NewestModel()
}

// sketchKeys takes g's snapshot for g, if g has not grown much since, and so decodes nothing. If the snapshot is of one place it visits only
// its ends, and reads no disk. So a well-divided table costs next to nothing to examine, as every table is once after its leader has restarted.
func sketchKeys(s *store.Shard, t *store.Table, g *store.Group, visit func(record.Key, int) bool) error {
	snapshot := g.Snapshot(g.Version)
	if snapshot == nil || snapshot.RawBytes == 0 || g.RawBytes > snapshot.RawBytes*3/2 {
		return s.Keys(t, g, g.Version, visit)
	}
	first, last := snapshot.Ends()
	switch {
	case first.Place() == last.Place():
		if half := int(g.RawBytes / 2); visit(first, half) {
			visit(last, half)
		}
		return nil
	case g.RawBytes > snapshot.RawBytes*5/4 || g.RawBytes < snapshot.RawBytes*3/4:
		return s.Keys(t, g, g.Version, visit)
	}
	return s.Keys(t, g, snapshot.Version, visit)
}

func (r routed) Regroup(ctx context.Context, id replica.ShardID, changes ...Change) error {
	local, err := r.router.Local(id)
	if err != nil {
		return err
	}
	if err := r.cluster.CheckSpace(id); err != nil { // new groups cannot be read until they have snapshots
		return err
	}
	ahead := decide.Divisions{}
	for _, c := range changes {
		local.Decider.Divide(c.Table, c.Cuts, ahead)
	}
	var made Totals
	err = local.Do(ctx, decide.Job{Region: changes[0].Table.Region, Alone: true, Decide: func(b *decide.Batch) (err error) {
		made, err = evaluate(b, changes, ahead)
		return err
	}})
	if err == nil {
		r.splits.Add(float64(made.Splits))
		r.merges.Add(float64(made.Merges))
	}
	return err
}

// evaluate writes changes, the names of orders and the totals into one entry.
func evaluate(b *decide.Batch, changes []Change, ahead decide.Divisions) (made Totals, err error) {
	for _, c := range changes {
		if c.Order != "" {
			if _, done, err := findOrder(b.Shard, c.Table, c.Order); done || err != nil {
				return made, err
			}
		}
		splits, merges, err := b.Regroup(c.Table, c.Cuts, c.Joins, ahead)
		if err != nil {
			return made, err
		}
		if c.Order != "" && splits+merges > 0 {
			b.Entry.SetRow(hashedOrderRow(orderText(c.Table, c.Order)), wrapperspb.Bytes([]byte(slices.Concat(c.Cuts, c.Joins)[0])))
		}
		made = Totals{made.Splits + uint64(splits), made.Merges + uint64(merges)}
	}
	var totals pb.RegroupTotals
	if _, err := b.Shard.Row(totalsRow, &totals); err != nil {
		return made, err
	}
	b.Entry.SetRow(totalsRow, &pb.RegroupTotals{Splits: totals.Splits + made.Splits, Merges: totals.Merges + made.Merges})
	return made, nil
}

func (r routed) Ordered(name record.Table, order string) (boundary record.Key, done bool, err error) {
	local, err := r.router.Local(r.Of(name.Region))
	if err != nil {
		return "", false, err
	}
	return findOrder(local.Shard, name, order)
}

func (r routed) Totals(id replica.ShardID) (Totals, error) {
	local, err := r.router.Local(id)
	if err != nil {
		return Totals{}, err
	}
	var totals pb.RegroupTotals
	_, err = local.Row(totalsRow, &totals)
	return Totals{totals.Splits, totals.Merges}, err
}
