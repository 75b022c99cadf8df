package shipper

import (
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/backup/chain"
)

const (
	basesAtOnce = 2
	// A shard without a base is copied at firstRate bytes a second, since there is no point until then. A renewal can take its time.
	firstRate, renewalRate = 100 << 20, 10 << 20
	copyBytes              = 256 << 10
	// longestStall ends a copy that hangs, since its replica keeps replaced data on disk until then.
	longestStall = 5 * time.Minute
	// leastLogged spares a small shard a renewal every minute.
	leastLogged = 4 << 20
	// longestBaseAge bounds the points that a restore reads.
	longestBaseAge = 7 * 24 * time.Hour
)

func (d *duty) awaitPoint(ctx context.Context) {
	select {
	case <-d.pointAdded:
	case <-ctx.Done():
	}
}

// outdated reports whether a base is to be renewed. Entries restore many times slower than a base, so they may come to
// only a quarter of it. With age it must be, or what has been erased from the shard would never leave the chain.
func (b baseState) outdated(now time.Time, keep time.Duration) bool {
	return b.Logged > max(b.Size/4, leastLogged) || now.Sub(time.Unix(b.Time, 0)) > min(keep, longestBaseAge)
}

// dueBases lists the shards that lack a base, or else those whose base is outdated, the oldest first.
func (d *duty) dueBases() (due []replica.ShardID, urgent bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now, _ := d.cluster.Time()
	shards := d.head(d.config).Shards
	var lacking, outdated []replica.ShardID
	for id, shard := range shards {
		switch _, ready := d.ready[id]; {
		case ready:
		case shard.Base.Since == 0:
			lacking = append(lacking, id)
		case shard.Base.outdated(now, d.Keep):
			outdated = append(outdated, id)
		}
	}
	if lacking != nil {
		return lacking, true
	}
	slices.SortFunc(outdated, func(a, b replica.ShardID) int { return cmp.Compare(shards[a].Base.Since, shards[b].Base.Since) })
	return outdated, false
}

// copyBases copies all that are due. The next point takes them in.
func (d *duty) copyBases(ctx context.Context) error {
	for {
		if _, err := d.refresh(ctx); err != nil {
			return err
		}
		due, urgent := d.dueBases()
		if len(due) == 0 {
			return nil
		}
		if _, err := d.chain.Owner(ctx); err != nil {
			return err
		}
		limit := rate.NewLimiter(firstRate, copyBytes)
		if !urgent {
			due, limit = due[:1], rate.NewLimiter(renewalRate, copyBytes)
		}
		var group errgroup.Group
		group.SetLimit(basesAtOnce)
		for _, shard := range due {
			group.Go(func() error { return d.copyBase(ctx, shard, limit) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
		if urgent {
			loops.Signal(d.basesDone)
		}
	}
}

func (d *duty) copyBase(ctx context.Context, shard replica.ShardID, limit *rate.Limiter) error {
	// The snapshot comes after a barrier, so only later points than this head can have entries beyond it.
	number := d.head(d.config).Number + 1
	base, err := d.copySnapshot(ctx, shard, number, limit)
	if err != nil {
		return err
	}
	base.Files, err = d.attachments.copyCatalog(ctx, shard, number)
	if err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ready[shard] = base
	return nil
}

func (d *duty) copySnapshot(ctx context.Context, shard replica.ShardID, number uint64, limit *rate.Limiter) (chain.Base, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(longestStall, cancel)
	defer stalled.Stop()
	base, err := chain.Base{Shard: shard}, errNoReplica
	for _, node := range d.holders(shard) {
		blob := d.chain.NewBlob(ctx, number, chain.KindBase)
		err = d.stream(ctx, node, methodBase, span{Shard: shard}, func(body io.Reader) error {
			if err := binary.Read(body, binary.BigEndian, &base.Index); err != nil {
				return err
			}
			sent, err := io.CopyBuffer(blob, pacedReader{ctx, body, limit, stalled}, make([]byte, copyBytes))
			d.sentBytes.WithLabelValues(sentShards).Add(float64(sent))
			return err
		})
		if err == nil || blob.Err() != nil { // no other replica helps with that
			base.Blob, err = blob.Finish()
			break
		}
	}
	return base, err
}

type pacedReader struct {
	ctx     context.Context
	from    io.Reader
	limit   *rate.Limiter
	stalled *time.Timer
}

func (r pacedReader) Read(p []byte) (int, error) {
	r.stalled.Reset(longestStall)
	n, err := r.from.Read(p)
	return n, cmp.Or(r.limit.WaitN(r.ctx, n), err)
}

func (d *duty) readyBases() []chain.Base {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Collect(maps.Values(d.ready))
}

func (d *duty) forgetBases(bases []chain.Base) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, base := range bases {
		delete(d.ready, base.Shard)
	}
}
