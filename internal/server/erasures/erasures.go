// Package erasures carries out the operator's orders to forget records. An order is a setting of the cluster, and everything else
// follows from that by steps that can be repeated, so a crash or a restore only has them run again:
//
//  1. The order is stored. From then on no edit brings its values (decide/lateedits.go).
//  2. One node has each shard take them out of its present and its past, and then gives the order a number (carryout.go).
//  3. Tablets and connectors learn of numbered orders, and clear their own stores.
//  4. Each node rewrites its files (disks.go).
//
// journal/erase.md lists where a value can live, and the designs that were weighed.
package erasures

import (
	"context"
	"encoding/json"
	"log/slog"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/replication/peer/rpc"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/files"
	"github.com/grouplog/grouplog/internal/server/retention"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

// format is the cluster format that has erasures.
const format = 7

// Service is one node's part in erasures.
type Service struct {
	router    *route.Router
	cluster   *cluster.Cluster
	host      *replica.Host
	store     *store.Store
	files     *files.Service
	retention *retention.Service

	look       rpc.Func[replica.ShardID, []sought, [][]sighting]
	erase, end *route.Op[*pb.Erasures, *pb.Erasures]
	announce   func(context.Context, struct{}) (map[string]struct{}, map[string]error)
	redact     func(context.Context, []replica.ShardID) (map[string]struct{}, map[string]error)
	askClean   func(context.Context, struct{}) (map[string]uint64, []string)

	disks disks
}

var asJSON = rpc.Codec{Marshal: json.Marshal, Unmarshal: json.Unmarshal}

// New returns a node's service. Call it before the transport starts.
func New(router *route.Router, c *cluster.Cluster, host *replica.Host, st *store.Store, attachments *files.Service, trimmer *retention.Service) *Service {
	s := &Service{router: router, cluster: c, host: host, store: st, files: attachments, retention: trimmer}
	look := route.OnReplica(router, "erasures.look", rpc.Handler(asJSON, lookOn))
	s.look = rpc.Stub[[]sought, [][]sighting](asJSON, look.Call)
	s.erase = route.OnLeader(router, "erasures.erase", s.eraseOn)
	s.end = route.OnLeader(router, "erasures.end", endOn)
	s.announce = cluster.Broadcast(c, "erasures.announce", rpc.Empty, func(ctx context.Context, none struct{}) (struct{}, error) { return none, c.Refresh(ctx) })
	s.redact = cluster.Broadcast(c, "erasures.redact", asJSON, func(ctx context.Context, shards []replica.ShardID) (struct{}, error) {
		return struct{}{}, s.redactHere(ctx, shards)
	})
	s.askClean = cluster.QuickBroadcast(c, "erasures.clean", func(context.Context, struct{}) (uint64, error) { return st.CleanThrough() })
	return s
}

// Run does this node's part until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var cleaning sync.WaitGroup
	defer cleaning.Wait()
	cleaning.Go(func() {
		s.whenChanged(ctx, "could not clear erased values off this node's disk, and will try again", s.clean)
	})
	s.whenChanged(ctx, "could not carry out an erasure, and will try again", s.carryOut)
}

// whenChanged runs a step at each change of the settings, and every second, if there has ever been an erasure.
func (s *Service) whenChanged(ctx context.Context, warning string, step func(context.Context) error) {
	for reported := ""; ctx.Err() == nil; {
		changed, again := s.cluster.Changed(), (<-chan time.Time)(nil)
		if s.cluster.Erasures() != nil {
			again = time.After(loops.OnGrid(time.Second))
			var err error
			if s.cluster.SettingsCurrent() {
				err = step(ctx)
			}
			if err != nil && ctx.Err() == nil && err.Error() != reported {
				reported = err.Error()
				slog.Warn(warning, "cause", err)
			}
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-again:
		}
	}
}
