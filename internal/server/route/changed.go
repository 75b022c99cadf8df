package route

import (
	"context"
	"time"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/proto/pb"
)

// QuietPeriod is how long a leader waits for a change before it says that there has been none.
const QuietPeriod = 5 * time.Second

// Changes lets a node follow any shard with one long poll. That goes to the leader even from a node with a replica, since
// replicas hear of a commit only when they ask or another message goes their way.
type Changes struct {
	router *Router
	// The call has only an index. The reply has another, and sets only_changes if its tables are all that changed between the two.
	poll    *Op[*pb.TablesCall, *pb.TablesCall]
	updates *Op[*pb.UpdatesCall, *pb.Updates]
}

// NewChanges registers the calls. Call it before the transport starts.
func NewChanges(r *Router) *Changes {
	c := &Changes{r, OnLeader(r, "changed-tables", r.awaitChange), OnHolder(r, "updates", r.planUpdates)}
	c.updates.shared = true
	return c
}

// Await returns once a table has changed after a Raft index, or QuietPeriod has passed.
func (c *Changes) Await(ctx context.Context, id replica.ShardID, after uint64) (store.Changed, error) {
	ctx, cancel := context.WithTimeout(ctx, QuietPeriod+Timeout)
	defer cancel()
	reply, err := c.poll.Call(ctx, id, &pb.TablesCall{Shard: uint32(id), Applied: after})
	if err != nil {
		return store.Changed{}, err
	}
	changed := store.Changed{Applied: reply.Applied, Unknown: !reply.OnlyChanges}
	for _, table := range reply.Tables {
		changed.Tables = append(changed.Tables, tableOf(table))
	}
	return changed, nil
}

// awaitChange passes no barrier: a leader that has lost its majority steps down.
func (r *Router) awaitChange(ctx context.Context, local *Local, call *pb.TablesCall) (*pb.TablesCall, error) {
	ctx, cancel := context.WithTimeout(ctx, QuietPeriod)
	defer cancel()
	for {
		routing := r.host.Changed()
		if !r.host.Leading(replica.ShardID(call.Shard)) {
			return nil, replica.ErrNotLeader
		}
		changed, next := local.ChangedSince(call.Applied)
		if known := !changed.Unknown && call.Applied != 0; !known || len(changed.Tables) > 0 || ctx.Err() != nil {
			reply := &pb.TablesCall{Applied: changed.Applied, OnlyChanges: known}
			for _, table := range changed.Tables {
				reply.Tables = append(reply.Tables, &pb.TableRequest{Region: table.Region, Type: table.Type})
			}
			return reply, nil
		}
		select {
		case <-next:
		case <-routing:
		case <-ctx.Done():
		}
	}
}
