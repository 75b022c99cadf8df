package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/backup/chain"
)

const logsAtOnce = 16

// spool is the logs of a point's increments, one after the other in a local file.
type spool struct {
	file *os.File
	runs map[replica.ShardID][]spooledRun // those that follow the shard's base, in order
}

type spooledRun struct {
	chain.Run
	offset int64 // of its entries
}

// assembleShards writes each shard's file: its base, with the entries since then applied as a replica would.
func (b *Backup) assembleShards(ctx context.Context, from *chain.Chain, plan *chain.Plan) (err error) {
	file, err := os.OpenFile(b.path("entries"), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(file.Name())) }()
	logs := &spool{file, map[replica.ShardID][]spooledRun{}}
	if err := logs.fill(ctx, from, plan); err != nil {
		return err
	}
	return b.makeShards(ctx, func(ctx context.Context, shard *Shard) error {
		steps := plan.Shards[shard.ID]
		shard.Index, shard.File = steps.From, File{steps.Base.Size, steps.Base.SHA256}
		err := b.write(shard.name(), func(to io.Writer) error { return steps.Base.Explain(from.Copy(ctx, to, steps.Base.Blob)) })
		if err != nil || steps.Through == steps.From {
			return err
		}
		return b.advance(ctx, shard, steps.Through, logs)
	})
}

// makeShards lists the shards anew, and calls fill for a few of them at a time.
func (b *Backup) makeShards(ctx context.Context, fill func(context.Context, *Shard) error) error {
	b.Shards = make([]Shard, dataShards(b.Cluster))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(parallelFiles(), 4))
	for i := range b.Shards {
		b.Shards[i].ID = placement.FleetShard + replica.ShardID(i)
		group.Go(func() error { return fill(ctx, &b.Shards[i]) })
	}
	return group.Wait()
}

func (s *spool) fill(ctx context.Context, from *chain.Chain, plan *chain.Plan) error {
	runs := make([][]spooledRun, len(plan.Logs))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(logsAtOnce)
	var end int64
	for i, log := range plan.Logs {
		start := end
		end += log.Size
		group.Go(func() (err error) {
			err = from.Copy(ctx, io.NewOffsetWriter(s.file, start), log.Blob)
			if err == nil {
				runs[i], err = s.findRuns(start, start+log.Size, plan)
			}
			return log.Explain(err)
		})
	}
	err := group.Wait()
	for _, list := range runs {
		for _, run := range list {
			s.runs[run.Shard] = append(s.runs[run.Shard], run)
		}
	}
	return err
}

func (s *spool) findRuns(offset, end int64, plan *chain.Plan) (needed []spooledRun, _ error) {
	for offset < end {
		run, err := chain.ReadRun(io.NewSectionReader(s.file, offset, end-offset))
		if err != nil {
			return nil, err
		}
		offset += chain.RunBytes
		if run.Last() > plan.Shards[run.Shard].From {
			needed = append(needed, spooledRun{run, offset})
		}
		offset += int64(run.Size)
	}
	return needed, nil
}

// advance replaces a shard's file by the shard at a later index.
func (b *Backup) advance(ctx context.Context, shard *Shard, through uint64, logs *spool) error {
	return withScratchStore(b.dir, func(scratch *store.Store) (err error) {
		var loaded *store.Shard
		err = b.read(shard.name(), func(r io.Reader) (err error) {
			loaded, err = install(ctx, scratch, *shard, r)
			return err
		})
		if err == nil {
			err = logs.replay(ctx, loaded, through)
		}
		if err != nil {
			return err
		}
		return b.writeShard(shard, loaded)
	})
}

// writeShard writes a shard's file, and describes it.
func (b *Backup) writeShard(shard *Shard, from *store.Shard) error {
	snapshot, err := from.RaftSnapshot()
	if err != nil {
		return err
	}
	sum := newSummer()
	err = b.write(shard.name(), func(to io.Writer) error {
		_, err := snapshot.WriteTo(io.MultiWriter(to, sum))
		return err
	})
	shard.Index, shard.File = snapshot.Index(), sum.file()
	return errors.Join(err, snapshot.Close())
}

// applyRun applies those of a run's entries that a shard lacks.
func applyRun(shard replica.StateMachine, run chain.Run, body io.Reader) error {
	return run.Entries(body, func(index uint64, entry []byte) (err error) {
		if index > shard.Applied() {
			_, err = shard.Apply(index, entry)
		}
		return err
	})
}

// replay fails at a gap. The store would only reject each entry after one, and seem to be up to date.
func (s *spool) replay(ctx context.Context, shard *store.Shard, through uint64) error {
	for _, run := range s.runs[replica.ShardID(shard.ID())] {
		if run.First > shard.Applied()+1 {
			break
		}
		err := applyRun(shard, run.Run, io.NewSectionReader(s.file, run.offset, int64(run.Size)))
		if err := errors.Join(err, ctx.Err()); err != nil {
			return fmt.Errorf("shard %d: %w", shard.ID(), err)
		}
	}
	if shard.Applied() != through {
		return fmt.Errorf("the chain has a gap: shard %d needs its entries through %d, and they end at %d", shard.ID(), through, shard.Applied())
	}
	return nil
}

// write makes one of the folder's files. It is not synced, since a second run checks them, and can make them again.
func (b *Backup) write(name string, fill func(io.Writer) error) error {
	file, err := os.OpenFile(b.path(name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(fill(file), file.Close())
}

// Sync makes the shards' files outlast a power cut, before they become the only way on.
func (b *Backup) Sync() error {
	for _, shard := range b.Shards {
		if err := syncPath(b.path(shard.name())); err != nil {
			return err
		}
	}
	return syncPath(b.dir)
}
