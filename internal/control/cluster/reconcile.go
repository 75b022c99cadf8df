package cluster

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// reconcile makes the Raft members of the shards that this node leads agree with the placement. It
// works from the present state alone, so whoever leads next carries on an interrupted move.
func (c *Cluster) reconcile(ctx context.Context) {
	type job struct {
		wanted []peer.NodeID
		ctx    context.Context
		cancel context.CancelFunc
	}
	jobs := map[replica.ShardID]job{}
	var running sync.WaitGroup
	defer running.Wait()
	for {
		view, replicas := c.View(), c.host.Changed()
		for shard, j := range jobs {
			if j.ctx.Err() != nil || !slices.Equal(j.wanted, view.Placement[shard].Wanted()) {
				j.cancel()
				delete(jobs, shard)
			}
		}
		for _, shard := range c.host.Status().Shards {
			if _, busy := jobs[shard.Shard]; busy || shard.State != "leader" || int(shard.Shard) >= len(view.Placement) {
				continue
			}
			if p := view.Placement[shard.Shard]; needsWork(p, shard.Members) {
				ctx, cancel := context.WithCancel(ctx)
				jobs[shard.Shard] = job{p.Wanted(), ctx, cancel}
				running.Go(func() {
					defer cancel()
					if err := c.move(ctx, shard.Shard); err != nil && ctx.Err() == nil && !errors.Is(err, replica.ErrNotLeader) {
						slog.Warn("cannot move a replica yet", "shard", shard.Shard, "error", err)
						loops.Sleep(ctx, 2*time.Second)
					}
				})
			}
		}
		wait := 10 * time.Second
		if len(jobs) > 0 {
			wait = busyEvery
		}
		if !c.await(ctx, view, replicas, wait) {
			return
		}
	}
}

func needsWork(p placement.Replicas, members []replica.Member) bool {
	return p.Target != nil || len(missing(p.Holders, members)) > 0 || len(surplus(p.Holders, members)) > 0
}

// missing leaves out a voter that has lost its disk: the host rebuilds those by itself.
func missing(wanted []peer.NodeID, members []replica.Member) []peer.NodeID {
	return slices.DeleteFunc(slices.Clone(wanted), func(id peer.NodeID) bool {
		return slices.ContainsFunc(members, func(m replica.Member) bool { return m.Node == id && m.Voter })
	})
}

// surplus lists the dead first, since removing those never costs a quorum.
func surplus(wanted []peer.NodeID, members []replica.Member) []peer.NodeID {
	var extra []peer.NodeID
	for _, alive := range []bool{false, true} {
		for _, m := range members {
			if m.Alive == alive && !slices.Contains(wanted, m.Node) && !slices.Contains(extra, m.Node) {
				extra = append(extra, m.Node)
			}
		}
	}
	return extra
}

// Replaced is replica.Config.Replaced. The planner moves one replica of a shard at a time.
func (c *Cluster) Replaced(shard replica.ShardID, by peer.NodeID) peer.NodeID {
	view := c.View()
	if int(shard) >= len(view.Placement) {
		return 0
	}
	p := view.Placement[shard]
	at := slices.IndexFunc(p.Holders, func(id peer.NodeID) bool { return !slices.Contains(p.Target, id) })
	if at < 0 || !slices.Contains(p.Target, by) || slices.Contains(p.Holders, by) {
		return 0
	}
	return p.Holders[at]
}

// swapped returns the two nodes that share a vote, or zeros.
func swapped(members []replica.Member) (joining, leaving peer.NodeID) {
	for _, m := range members {
		if m.Replaces != 0 {
			return m.Node, m.Replaces
		}
	}
	return 0, 0
}

// swappedOut returns the one of those two that the placement has given up, or zero.
func swappedOut(p placement.Replicas, members []replica.Member) peer.NodeID {
	switch joining, leaving := swapped(members); {
	case !p.Includes(joining):
		return joining
	case !p.Includes(leaving):
		return leaving
	}
	return 0
}

// latest returns a shard's placement and members, if this node still leads it.
func (c *Cluster) latest(ctx context.Context, shard replica.ShardID) (placement.Replicas, []replica.Member, error) {
	if err := c.Refresh(ctx); err != nil {
		return placement.Replicas{}, nil, err
	}
	for _, s := range c.host.Status().Shards {
		if s.Shard == shard && s.State == "leader" {
			return c.View().Placement[shard], s.Members, nil
		}
	}
	return placement.Replicas{}, nil, replica.ErrNotLeader
}

// nextAddition picks the node to make a voter now, if any. A holder that lost its vote in a rebuild and is down comes after
// every other step: it may never return, and the planner can replace it only once this move has ended.
func nextAddition(p placement.Replicas, members []replica.Member, up func(peer.NodeID) bool) (peer.NodeID, bool) {
	add := missing(p.Wanted(), members)
	if at := slices.IndexFunc(add, func(id peer.NodeID) bool { return up(id) || !slices.Contains(p.Holders, id) }); at >= 0 {
		return add[at], true
	}
	if len(add) == 0 || p.Target != nil || len(surplus(p.Holders, members)) > 0 {
		return 0, false
	}
	return add[0], true
}

// addWhileReached stops waiting for a node that is down, with no error, so that the next step is chosen afresh.
func (c *Cluster) addWhileReached(ctx context.Context, shard replica.ShardID, id peer.NodeID) error {
	adding, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for loops.Sleep(adding, 5*time.Second) && c.transport.Alive(id) {
		}
	}()
	err := c.host.AddReplica(adding, shard, id)
	if adding.Err() != nil {
		return ctx.Err()
	}
	return err
}

// move takes one step at a time: every new replica votes before the placement names it, and an old one
// goes only after that.
func (c *Cluster) move(ctx context.Context, shard replica.ShardID) error {
	for {
		p, members, err := c.latest(ctx, shard)
		if err != nil || !needsWork(p, members) {
			return err
		}
		out := swappedOut(p, members)
		switch add, due := nextAddition(p, members, c.transport.Alive); {
		case out != 0:
			err = c.host.RemoveReplica(ctx, shard, out)
		case due:
			err = c.addWhileReached(ctx, shard, add)
		case p.Target != nil:
			err = c.updateView(ctx, func(v *placement.View) error {
				if slices.Equal(v.Placement[shard].Target, p.Target) {
					v.Placement[shard] = placement.Replicas{Holders: p.Target}
				}
				return nil
			})
		default:
			err = c.host.RemoveReplica(ctx, shard, surplus(p.Holders, members)[0])
		}
		if err != nil {
			return err
		}
	}
}
