package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/backup/chain"
	"github.com/grouplog/grouplog/internal/server/backup/mend"
)

// ErrNoWitness stops Salvage before it has copied anything, if its open returns it. Survivors cannot tell whether the others went on
// without them, and a program, or a folder that they have not heard of, leaves no other trace.
var ErrNoWitness = errors.New("without a running continuous backup, nothing tells whether the survivors have missed a revocation: name the data folders of most of the old nodes with --audit")

// salvage is one run of Salvage.
type salvage struct {
	*Survivors
	backup *Backup
	// point is the continuous backup's latest, if that has more of some shard than the survivors.
	point *Backup
}

// Salvage makes a Backup in dir of the most that isolated survivors have of each shard. open returns the continuous backup that their
// settings name, if any. That supplies the latest access, and whatever else it has more of.
func (s *Survivors) Salvage(ctx context.Context, dir string, open func(settings map[string][]byte) (*Continuous, error)) (*Backup, *Losses, error) {
	work := filepath.Join(dir, "work")
	folder, err := filepath.Abs(s.Former.Dir())
	if err := cmp.Or(err, os.RemoveAll(dir), jsonfile.MakeDir(work)); err != nil {
		return nil, nil, err
	}
	b := &Backup{Manifest: Manifest{ID: rand.Text()[:12], Cluster: s.Former.Cluster, Time: clock.Now().UTC(), Folder: folder, Salvaged: true}, dir: dir}
	// The entries after the commit may not be the cluster's, so the logs' changes of access count from there.
	_, meta := s.furthest(placement.MetaShard)
	saved := settings{Index: meta.Commit}
	saved.Values, err = cluster.ReplaySettings(filepath.Join(work, "meta"), func(into replica.StateMachine) error { return s.fetch(ctx, placement.MetaShard, into) })
	if err != nil {
		return nil, nil, err
	}
	view, err := cluster.ViewIn(saved.Values)
	if err != nil {
		return nil, nil, err
	}
	run := &salvage{Survivors: s, backup: b}
	continuous, unread := open(saved.Values)
	if errors.Is(unread, ErrNoWitness) {
		return nil, nil, fmt.Errorf("%w\nOr pass --accept-outdated-access, with the devices that were revoked lately in --revoked", unread)
	}
	if unread == nil && continuous != nil {
		unread = run.readContinuous(ctx, continuous, work)
	}
	losses, err := run.copyShards(ctx, work, view.Format)
	if err := errors.Join(err, os.RemoveAll(work)); err != nil {
		return nil, nil, err
	}
	losses.Unread = unread
	return b, losses, b.finish(saved, s.Former, view.Format)
}

// NoContinuous has Salvage go by the survivors alone.
func NoContinuous(map[string][]byte) (*Continuous, error) { return nil, nil }

// readContinuous takes what the survivors' own epoch has backed up. A later epoch puts only the access in doubt.
func (s *salvage) readContinuous(ctx context.Context, from *Continuous, work string) error {
	epoch := s.backup.Cluster.Epoch
	all, own := new(Origin), &Origin{repository: from.Repository}
	read := func(into *Origin) error {
		_, err := from.readAccess(ctx, into, epoch, &settings{Values: map[string][]byte{}})
		return err
	}
	if err := cmp.Or(read(all), from.Follow(ctx, epoch), read(own)); err != nil {
		return err
	}
	own.LaterEpoch, s.backup.Origin = 0, own // the authority is the survivors'
	if err := s.assembleIfLater(ctx, from, work); err != nil || all.LaterEpoch == 0 {
		return cmp.Or(err, all.Unread)
	}
	return fmt.Errorf("the cluster has been restored since, if only as a rehearsal, and has gone on in epoch %d", all.LaterEpoch)
}

func (s *salvage) assembleIfLater(ctx context.Context, from *Continuous, work string) error {
	latest, point, err := from.Latest(ctx, time.Time{})
	if errors.Is(err, chain.ErrNoPoint) || err == nil && point.Cluster != s.backup.Cluster {
		return nil
	} else if err != nil {
		return err
	}
	plan, err := latest.Plan(ctx, point)
	if err != nil {
		return err
	}
	for shard, steps := range plan.Shards {
		if s.isBehind(shard, steps.Through) {
			from.RecordsSuffice = true
			s.point, err = from.assemble(ctx, latest, point, filepath.Join(work, "point"))
			break
		}
	}
	return err
}

func (s *salvage) isBehind(shard replica.ShardID, committed uint64) bool {
	_, end := s.furthest(shard)
	return end.Commit < committed
}

func (s *salvage) copyShards(ctx context.Context, work string, format int) (*Losses, error) {
	b, losses := s.backup, new(Losses)
	err := withScratchStore(work, func(scratch *store.Store) error {
		copies := make([]shardCopy, dataShards(b.Cluster))
		err := b.makeShards(ctx, func(ctx context.Context, shard *Shard) error {
			return s.copyShard(ctx, shard.ID, scratch, &copies[shard.ID-placement.FleetShard])
		})
		if err != nil {
			return err
		}
		committed := map[*store.Shard]record.Position{}
		for _, c := range copies {
			committed[c.Shard] = c.committed
			if err := losses.addShard(c.Shard); err != nil {
				return err
			}
		}
		losses.Report, err = mend.Shards(ctx, committed, func(region string) *store.Shard {
			return copies[placement.ShardOf(region, b.Cluster.Shards)-placement.FleetShard].Shard
		}, b.Cluster.Epoch, format)
		if err != nil {
			return err
		}
		return b.makeShards(ctx, func(_ context.Context, shard *Shard) error {
			from, err := scratch.Shard(uint16(shard.ID))
			if err != nil {
				return err
			}
			return b.writeShard(shard, from)
		})
	})
	return losses, err
}

// shardCopy is a shard in the scratch store.
type shardCopy struct {
	*store.Shard
	committed record.Position // of its snapshot. The entries after that may not be the cluster's
}

func (c *shardCopy) Restore(index uint64, snapshot io.Reader) error {
	err := c.Shard.Restore(index, snapshot)
	c.committed = c.Counters().Position
	return err
}

func (s *salvage) copyShard(ctx context.Context, id replica.ShardID, scratch *store.Store, into *shardCopy) (err error) {
	into.Shard, err = scratch.Shard(uint16(id))
	if err != nil {
		return err
	}
	if s.point != nil {
		if backedUp := s.point.Shards[id-placement.FleetShard]; s.isBehind(id, backedUp.Index) {
			return s.point.read(backedUp.name(), func(r io.Reader) error {
				_, err := install(ctx, scratch, backedUp, r)
				into.committed = into.Counters().Position
				return err
			})
		}
	}
	return s.fetch(ctx, id, into)
}
