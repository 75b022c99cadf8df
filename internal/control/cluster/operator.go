package cluster

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/control/placement"
)

// ClientOf returns a client that only the authority's own cluster serves, and no restore of it.
func ClientOf(authority *pki.Authority) (*admin.Client, error) {
	client, err := admin.NewClient(authority.Profile())
	if err == nil {
		client.Cluster = authority.Cluster.Name()
	}
	return client, err
}

// ReadStatus asks a node that is in touch with a majority for the cluster's status, or else any node.
func ReadStatus(ctx context.Context, client *admin.Client) (*Status, error) {
	status := new(Status)
	if client.Call(ctx, http.MethodGet, "/admin/v1/status/confirmed", nil, status) == nil {
		return status, nil
	}
	return status, client.Call(ctx, http.MethodGet, "/admin/v1/status", nil, status)
}

// Await reads the status until pending has nothing to report. It tells progress, and the error if
// ctx ends first, what is still pending.
func Await(ctx context.Context, client *admin.Client, pending func(*Status) string, progress ...func(reason string)) error {
	for wait := retryEvery; ; wait = min(wait+retryEvery/2, time.Second) {
		status, err := ReadStatus(ctx, client)
		var reason string
		if admin.OtherCluster(err) {
			return err
		} else if err != nil {
			reason = err.Error()
		} else {
			reason = pending(status)
			if reason == "" {
				return nil
			}
		}
		for _, tell := range progress {
			tell(reason)
		}
		if !loops.Sleep(ctx, wait) {
			return fmt.Errorf("%w while waiting: %s", ctx.Err(), reason)
		}
	}
}

// Unsettled says why the cluster is not Settled, or returns "". It suits Await.
func Unsettled(s *Status) string {
	if s.Settled {
		return ""
	}
	var troubles []string
	for _, n := range s.Nodes {
		if !n.Up && n.Replicas > 0 {
			troubles = append(troubles, n.Name+" is down")
		} else if said := slices.Concat(n.Faults, n.Warnings); len(said) > 0 {
			troubles = append(troubles, n.Name+": "+said[0])
		}
	}
	if len(troubles) > 0 {
		return strings.Join(troubles, "; ")
	}
	for _, shard := range s.Shards {
		if !shard.Settled {
			unsettled := placement.Count(s.Shards, func(s ShardStatus) bool { return !s.Settled })
			return fmt.Sprintf("%d shards lack a leader or a copy, or are moving; the first is shard %d, on %v, led by %q", unsettled, shard.Shard, shard.Holders, shard.Leader)
		}
	}
	return cmp.Or(s.filesPending(), "a node is starting, joining, draining or completing an upgrade")
}

// Joined suits Await: it waits for a node that was added to be heard from.
func Joined(name string) func(*Status) string {
	return func(s *Status) string {
		if n, _ := s.Node(name); n.State != placement.Active {
			return name + " has not joined"
		}
		return ""
	}
}

// Balanced suits Await: it waits until no replica or attachment is moving or due to move. Unlike Unsettled,
// it does not wait for nodes that are down.
func Balanced(s *Status) string {
	if moving := placement.Count(s.Shards, func(s ShardStatus) bool { return s.MovingTo != nil }); moving > 0 {
		return fmt.Sprintf("%d replicas are moving", moving)
	}
	if s.MovesDue {
		return "replicas are about to move"
	}
	return s.filesMoving()
}

// Drained suits Await: it waits until no shard and no attachment counts on a node.
func Drained(name string) func(*Status) string {
	return func(s *Status) string { return cmp.Or(Abandoned(name)(s), s.filesStranded(name)) }
}

// Abandoned is Drained, but gives up the attachments that only the node has, if it is out of reach.
func Abandoned(name string) func(*Status) string {
	return func(s *Status) string {
		if n, _ := s.Node(name); n.Replicas > 0 {
			return fmt.Sprintf("%s still has %d replicas", name, n.Replicas)
		}
		if at := slices.IndexFunc(s.Shards, func(s ShardStatus) bool { return s.Leader == "" }); at >= 0 {
			return fmt.Sprintf("shard %d has no leader to account for its attachments", s.Shards[at].Shard)
		}
		return s.filesMoving()
	}
}

// HasGeneration suits Await: it waits until every node has loaded its keys of that generation.
func HasGeneration(generation int) func(*Status) string {
	return func(s *Status) string {
		for _, n := range s.Nodes {
			if n.Generation != generation {
				return n.Name + " is down or has not loaded its latest identity file"
			}
		}
		return ""
	}
}
