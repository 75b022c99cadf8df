package route

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/replycache"
	"github.com/grouplog/grouplog/proto/pb"
)

func (r *Router) newReplyCache(memory int64, metrics prometheus.Registerer) *replycache.Cache {
	etags := OnReplica(r, "stamps", readETags)
	etags.shared = true
	return replycache.New(replycache.Config{
		Memory: memory, Shards: len(r.Shards()) + 1, FetchTimeout: Timeout, Fetch: r.fetchForCache, Metrics: metrics,
		Check: func(ctx context.Context, shard, attempt int, tables []*pb.TableRequest) (*pb.TableETags, error) {
			id := replica.ShardID(shard)
			holders := r.nearHolders(id)
			if len(holders) == 0 || attempt%2 == 1 {
				holders = r.otherHolders(id)
			}
			if len(holders) == 0 {
				return nil, errElsewhere
			}
			// Nodes keep to different holders, so that one which hangs holds up few of them.
			return etags.runAt(ctx, holders[(int(r.transport.Self())+attempt)%len(holders)], id, &pb.TablesCall{Tables: tables})
		},
	})
}

// ScaleCaches bounds the cached replies to a share of their memory.
func (r *Router) ScaleCaches(share float64) { r.replies.Scale(share) }

func (r *Router) fetchForCache(ctx context.Context, call *pb.TablesCall) (*replycache.Fetched, error) {
	node := r.reader(replica.ShardID(call.Shard))
	if node == 0 {
		return nil, errElsewhere
	}
	answer, err := r.askPeer(ctx, node, call, false)
	if err != nil {
		return nil, err
	}
	return &replycache.Fetched{Header: &answer.header, Frames: answer.frames, Oversize: exceedsLimit(call, answer), Closer: answer}, nil
}

func tableOf(request *pb.TableRequest) record.Table {
	return record.Table{Region: request.Region, Type: request.Type}
}

// firstETag is where nodes of 0.4.0 start counting. Nodes compare each other's ETags, so all must agree.
const firstETag = 5

// etagOf returns a table's ETag. Groups and versions are only ever added, so it grows with every change, alike on all replicas.
func etagOf(shard *store.Shard, request *pb.TableRequest) (etag uint64, position record.Position, _ error) {
	table, position, err := shard.Table(tableOf(request))
	if err != nil {
		return 0, 0, err
	}
	return uint64(table.LastGroup()) + table.VersionSum() + firstETag, position, nil
}

func readETags(_ context.Context, local *Local, call *pb.TablesCall) (*pb.TableETags, error) {
	if err := local.CheckTrims(); err != nil {
		return nil, err
	}
	reply := &pb.TableETags{}
	for _, request := range call.Tables {
		etag, position, err := etagOf(local.Shard, request)
		if err != nil {
			return nil, err
		}
		_, erased, err := local.Erased(tableOf(request))
		if err != nil {
			return nil, err
		}
		reply.Etags, reply.Positions = append(reply.Etags, etag), append(reply.Positions, uint64(position))
		reply.Erased = append(reply.Erased, erased)
	}
	reply.Applied = local.Applied()
	return reply, nil
}

// planWithETag is plan. If the call asks, it also returns the ETag of its one table, or 0 if that changed meanwhile,
// and what had been erased beforehand.
func (r *Router) planWithETag(ctx context.Context, call *pb.TablesCall) (_ *localAnswer, etag uint64, erased *pb.Erased, _ error) {
	local, err := r.Local(replica.ShardID(call.Shard))
	if err != nil || !call.Etag || len(call.Tables) != 1 {
		answer, err := r.plan(ctx, call)
		return answer, 0, nil, err
	}
	// The plan reports their errors.
	etag, _, _ = etagOf(local.Shard, call.Tables[0])
	erased, _, _ = local.Erased(tableOf(call.Tables[0]))
	answer, err := r.plan(ctx, call)
	if now, _, _ := etagOf(local.Shard, call.Tables[0]); now != etag {
		etag = 0
	}
	return answer, etag, erased, err
}
