package shipper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/peer/rpc"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/backup/chain"
)

// A chain holds one history. The place can fall behind the cluster, as when it fails over, and the cluster behind the place,
// as when its disks go back to a snapshot or a shard forks. Either way a new chain begins, which is then the latest.

// checkPlace fails unless the place ends where the cluster's head says.
func (d *duty) checkPlace(ctx context.Context) error {
	// Without this, a node whose file system is not mounted would fill the empty folder.
	if _, err := d.chain.Owner(ctx); err != nil {
		return err
	}
	// The place is written after the cluster's settings, so it is read before them.
	end, err := d.chain.End(ctx)
	if err != nil {
		return err
	}
	index, then, err := d.chain.LastAccess(ctx)
	if err != nil {
		return err
	}
	if _, err := d.refresh(ctx); err != nil {
		return err
	}
	if err := d.checkAccess(ctx, index, then); err != nil {
		return err
	}
	last := d.head(d.config)
	if !end.Precedes(d.Chain, last.Point) {
		return d.startAfresh(ctx, errors.New("it has points that the cluster does not know of"))
	}
	if last.Point == "" {
		return nil
	}
	_, err = d.chain.Point(ctx, last.Point)
	if _, lost := errors.AsType[*chain.Fault](err); lost {
		return d.startAfresh(ctx, err)
	}
	return err
}

// checkAccess fails unless the settings' history leads through the place's access, which is written between points too.
func (d *duty) checkAccess(ctx context.Context, index uint64, then replica.Fingerprint) error {
	if index <= d.cluster.SettingsIndex() {
		if then == 0 {
			return nil
		}
		if now, err := d.settingsFingerprint(ctx, index); err != nil || now != 0 && !then.Contradicts(now) {
			return err
		}
	}
	return d.startAfresh(ctx, errors.New("it has changes of access that the cluster does not know of"))
}

// settingsFingerprint returns that of the meta shard's history up to an index, or 0.
func (s *Service) settingsFingerprint(ctx context.Context, index uint64) (replica.Fingerprint, error) {
	for {
		leader, _ := s.host.Leader(placement.MetaShard)
		found, _ := s.askHistory(ctx, map[peer.NodeID][]span{leader: {{Shard: placement.MetaShard, Through: index}}}) // an election fails it
		if now, answered := found[placement.MetaShard]; answered || !loops.Sleep(ctx, firstPause) {
			return now.Through, ctx.Err()
		}
	}
}

// startAfresh always fails, since the duty ends with its chain.
func (d *duty) startAfresh(ctx context.Context, reason error) error {
	slog.Warn("the continuous backup does not match the cluster, and starts afresh", "reason", reason)
	next := d.config
	if err := d.prepareChain(ctx, &next, true); err != nil {
		return err
	}
	kept, err := d.chain.EndsIn(ctx, d.cluster.AccessState())
	if err != nil {
		return err
	}
	// The new setting ends ctx, perhaps before its write has returned.
	return impatiently(context.WithoutCancel(ctx), func(ctx context.Context) error {
		if err := d.replaceConfig(ctx, d.config, &next); err != nil {
			return err
		}
		// A restore repeats the withdrawals of a chain that has not ended.
		return cmp.Or(d.chain.SetEnded(ctx, kept), errChanged)
	})
}

// doubtEnd takes back the end of a chain that the cluster does not know of, unless it has all its changes of access.
func (s *Service) doubtEnd(ctx context.Context, c *chain.Chain) error {
	if kept, err := c.EndsIn(ctx, s.cluster.AccessState()); kept || err != nil {
		return err
	}
	return c.SetEnded(ctx, false)
}

// ends are the fingerprints of a shard's history up to a span's two indexes.
type ends struct{ After, Through replica.Fingerprint }

// serveHistory answers only for the shards that this node leads.
func (s *Service) serveHistory(_ context.Context, _ peer.NodeID, spans []span) (map[replica.ShardID]ends, error) {
	led, found := s.host.Commits(), map[replica.ShardID]ends{}
	for _, each := range spans {
		if led[each.Shard].Index >= each.Through {
			found[each.Shard] = ends{s.host.Fingerprint(each.Shard, each.After), s.host.Fingerprint(each.Shard, each.Through)}
		}
	}
	return found, nil
}

// checkShards fails unless each shard has reached a cut by way of the last point. It returns their fingerprints at the cut.
func (n *increment) checkShards(ctx context.Context, indexes cut) (map[replica.ShardID]replica.Fingerprint, error) {
	byLeader := map[peer.NodeID][]span{}
	for id, index := range indexes {
		last := n.next.Shards[id].Index
		if index < last {
			return nil, n.startAfresh(ctx, fmt.Errorf("shard %d has gone back from entry %d to %d", id, last, index))
		}
		byLeader[n.leaders[id]] = append(byLeader[n.leaders[id]], span{Shard: id, After: last, Through: index})
	}
	fingerprints := map[replica.ShardID]replica.Fingerprint{}
	found, err := n.askHistory(ctx, byLeader)
	if err != nil {
		return nil, err
	}
	for id := range indexes {
		now, answered := found[id]
		if !answered {
			return nil, fmt.Errorf("shard %d is changing its leader", id)
		}
		if then := n.next.Shards[id].Fingerprint; then != 0 && now.After == 0 || then.Contradicts(now.After) {
			return nil, n.startAfresh(ctx, fmt.Errorf("the history of shard %d does not lead through the last point", id))
		}
		fingerprints[id] = now.Through
	}
	return fingerprints, nil
}

func (s *Service) askHistory(ctx context.Context, byLeader map[peer.NodeID][]span) (map[replica.ShardID]ends, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	ask := rpc.Stub[[]span, map[replica.ShardID]ends](rpc.JSON, func(ctx context.Context, to peer.NodeID, request []byte) ([]byte, error) {
		return s.transport.Call(ctx, to, methodHistory, request)
	})
	answers, failures := rpc.Broadcast(ctx, slices.Collect(maps.Keys(byLeader)), func(ctx context.Context, to peer.NodeID, _ struct{}) (map[replica.ShardID]ends, error) {
		return ask(ctx, to, byLeader[to])
	}, struct{}{})
	found := map[replica.ShardID]ends{}
	for _, answer := range answers {
		maps.Copy(found, answer)
	}
	return found, errors.Join(slices.Collect(maps.Values(failures))...)
}
