package chaos

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
)

// election plays the case in which plain Raft loses acknowledged uploads. A bare majority saves some. One of its
// nodes then comes back with an old or empty disk, and can reach only the nodes that missed them.
func election(old bool) func(context.Context, *run, injection) error {
	return func(ctx context.Context, r *run, in injection) (err error) {
		defer r.cluster.Heal()
		seats := shuffled(in.random, r.seats[:r.Servers])
		behind, victim, witnesses := seats[:r.Servers/2], seats[r.Servers/2], seats[r.Servers/2+1:]
		r.log.Printf("%v fall behind, and %v loses its disk", behind, victim)
		if old {
			err = victim.saveDisk(ctx)
		}
		err = errors.Join(err, r.cluster.Partition(nodesOf(behind), append(nodesOf(witnesses), victim.node)))
		pause(ctx, 3*time.Second)
		if old {
			err = errors.Join(err, victim.restoreDisk(), victim.reboot())
		} else {
			err = errors.Join(err, r.cluster.Wipe(victim.node))
		}
		// What the partition has held up would arrive when it heals, so the witnesses' connections must end with it.
		for _, s := range slices.Concat(witnesses, behind) {
			err = errors.Join(err, s.expectRunning(), s.kill())
		}
		r.cluster.Heal()
		pause(ctx, 100*time.Millisecond)
		for _, s := range seats[:len(behind)+1] {
			err = errors.Join(err, s.start())
		}
		pause(ctx, 3*time.Second)
		for _, s := range witnesses {
			err = errors.Join(err, s.start())
		}
		return err
	}
}

// rollingRestart stops each node cleanly while the others serve, so every live reply is handed over. It is played only if it is named.
var rollingRestart = fault{name: "rolling-restart", alone: true, inject: func(ctx context.Context, r *run, in injection) error {
	for _, s := range shuffled(in.random, r.seats) {
		err := r.settle(ctx)
		if err == nil {
			err = stop(ctx, blow{seat: s, hold: func() { pause(ctx, in.delay) }})
		}
		if err != nil {
			return err
		}
	}
	return nil
}}

// replace adds a node and removes another, which may be dead with its disk. Meanwhile a third is killed.
func replace(dead bool) func(context.Context, *run, injection) error {
	return func(ctx context.Context, r *run, in injection) error {
		seats := shuffled(in.random, r.seats)
		leaving, bystander := seats[0], seats[1]
		r.log.Printf("%v is replaced, and %v is killed", leaving, bystander)
		if dead {
			if err := r.cluster.Wipe(leaving.node); err != nil {
				return err
			}
		}
		r.laterSites.Store(r.cluster.Size(), r.site(leaving.node))
		var joined int
		err := r.await(ctx, "a new node should have joined", func(ctx context.Context) (err error) {
			joined, err = r.add(ctx, leaving.relay)
			return err
		})
		if err != nil {
			return err
		}
		killed := make(chan error)
		go func() {
			pause(ctx, in.delay/4)
			killed <- kill(ctx, blow{seat: bystander, hold: func() { pause(ctx, in.hold/2) }})
		}()
		err = r.await(ctx, "a node should have been removed", func(ctx context.Context) error { return r.remove(ctx, leaving.String()) })
		err = errors.Join(err, <-killed)
		if err != nil {
			return err
		}
		left := leaving.node
		r.mu.Lock()
		leaving.node, r.joining = joined, nil
		r.mu.Unlock()
		return errors.Join(r.cluster.Kill(left), leaving.impose(func(*conditions) {}))
	}
}

func (r *run) add(ctx context.Context, relay bool) (int, error) {
	node := r.cluster.Size()
	_, err := r.cluster.Add(ctx, relay)
	if r.cluster.Size() == node {
		return 0, err
	}
	r.mu.Lock()
	r.joining = []int{node}
	r.mu.Unlock()
	// As an operator would, ask again after a transient fault.
	for err != nil && ctx.Err() == nil {
		pause(ctx, 100*time.Millisecond)
		err = r.cluster.Admin().Call(ctx, http.MethodPost, "/admin/v1/nodes/add", r.cluster.Member(node), nil)
		if err == nil {
			err = cluster.Await(ctx, r.cluster.Admin(), cluster.Joined(r.cluster.Name(node)))
		}
	}
	return node, err
}

// remove asks until the node is gone. The cluster refuses while it still has replicas, or too many others are down.
func (r *run) remove(ctx context.Context, name string) (err error) {
	call := func(step string) error {
		return r.cluster.Admin().Call(ctx, http.MethodPost, "/admin/v1/nodes/"+step, cluster.NodeRequest{Name: name}, nil)
	}
	for ; ctx.Err() == nil; pause(ctx, 200*time.Millisecond) {
		err = call("drain")
		if err == nil {
			err = call("remove")
		}
		// "No such node" means that an earlier attempt got through.
		if err == nil || admin.Code(err) == "not_found" {
			return cluster.Await(ctx, r.cluster.Admin(), func(status *cluster.Status) string {
				if _, listed := status.Node(name); listed {
					return name + " is still listed"
				}
				return ""
			})
		}
	}
	return errors.Join(err, ctx.Err())
}

// loseQuorum leaves one storage node running, for longer than any request waits.
func loseQuorum(ctx context.Context, r *run, in injection) error {
	in.victims = shuffled(in.random, r.seats[:r.Servers])[1:]
	in.exclusive, in.hold = true, 12*time.Second
	return each(kill)(ctx, r, in)
}
