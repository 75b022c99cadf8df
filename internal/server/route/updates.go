package route

import (
	"context"

	"github.com/grouplog/grouplog/internal/data/planner"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/proto/pb"
)

// Updates returns what the groups of a call's first tables have gained. Every node must have format 7.
func (c *Changes) Updates(ctx context.Context, call *pb.UpdatesCall) (updates *pb.Updates, err error) {
	r, id := c.router, replica.ShardID(call.Shard)
	node := r.reader(id)
	err = r.retry(ctx, func() (bool, error) {
		if err != nil {
			node = r.holderAfter(id, node)
		}
		switch node {
		case 0:
			err = errElsewhere
		case r.transport.Self():
			updates, err = c.updates.runHere(ctx, id, call)
		default:
			updates, err = c.updates.runAt(ctx, node, id, call)
		}
		return err != nil && !r.host.CutOff(id), err
	})
	return updates, err
}

func (r *Router) planUpdates(ctx context.Context, local *Local, call *pb.UpdatesCall) (*pb.Updates, error) {
	id := replica.ShardID(call.Shard)
	if err := r.catchUp(ctx, id, call.Applied); err != nil {
		return nil, err
	}
	if local.CheckTrims() != nil {
		return nil, errElsewhere
	}
	ticket := r.budgets.ForPeer(true)
	defer ticket.Close()
	memory := ticket.Reservation()
	defer memory.Release()
	ctx = (&planner.Memory{Account: memory, Reads: r.budgets.LogReads}).Counting(withReservation(ctx, memory))
	options := planner.Options{HeadsOnly: call.HeadsOnly, Build: r.build, Encoding: call.Encoding}
	updates, left := &pb.Updates{Tables: make([]*pb.TableUpdate, 0, len(call.Tables))}, call.Limit
	for i, held := range call.Tables {
		request, err := decode[*pb.TableRequest](held.Request)
		if err != nil {
			return nil, err
		}
		memory.For(request.Region, request.Type)
		update, size, err := planner.Follow(ctx, local.Shard, request, held, left, options)
		if err == planner.ErrOverLimit && i > 0 {
			break
		}
		if err != nil {
			update = &pb.TableUpdate{Refused: true}
		}
		updates.Tables, left = append(updates.Tables, update), left-min(size+uint64(len(update.Start)), left)
	}
	r.cluster.Served(id, call.Limit-left)
	return updates, nil
}
