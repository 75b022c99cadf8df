package shipper

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"time"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/server/files"
)

const (
	// longestPrunePeriod has pruning, which lists every attachment, run a few times a day.
	longestPrunePeriod = 6 * time.Hour
	// putBackTries, a second apart, let a node that was paused find the cluster again.
	putBackTries = 60
)

func (d *duty) awaitPruning(ctx context.Context) {
	period := min(d.Keep/10, longestPrunePeriod)
	loops.Sleep(ctx, min(setting[time.Time](d.cluster, prunedKey).Add(period).Sub(d.cluster.Now()), period))
}

// prune applies the retention.
func (d *duty) prune(ctx context.Context) error {
	if _, err := d.refresh(ctx); err != nil {
		return err
	}
	if _, err := d.chain.Owner(ctx); err != nil {
		return err
	}
	if err := d.chain.Prune(ctx, d.cluster.Ago(d.Keep), d.head(d.config).Number); err != nil {
		return err
	}
	// The end of the duty lets no further delete begin, but one that was given up could take effect after putBack.
	err := d.chain.PruneFiles(d.lifetime, func(_ context.Context, hash string) (bool, error) {
		_, err := d.files.Stored(ctx, hash)
		if errors.Is(err, files.ErrNoFile) {
			return false, ctx.Err()
		}
		return true, err
	}, d.putBack)
	if err != nil {
		return err
	}
	value, err := json.Marshal(d.cluster.Now())
	if err != nil {
		return err
	}
	return d.cluster.Set(ctx, prunedKey, value)
}

// putBack copies a pruned attachment again if the cluster has it by now. That may well be after the duty has passed on.
func (d *duty) putBack(hash string) {
	for try := 1; ; try++ {
		file, err := d.files.Stored(d.lifetime, hash)
		if err == nil {
			err = d.attachments.copy(d.lifetime, files.Entry{Hash: hash, Size: int64(file.Size)})
		}
		if err == nil || errors.Is(err, files.ErrNoFile) {
			return
		}
		if try == putBackTries || !loops.Sleep(d.lifetime, time.Second) {
			slog.Warn("cannot make sure that a pruned attachment is still unused; if it is in use, its shard's next whole copy brings it back", "file", hash, "error", err)
			return
		}
	}
}
