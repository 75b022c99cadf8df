package chain

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/format/record"
)

// kept returns the number of the oldest point that may still be restored. Older ones may be left for the entries that they hold.
func (c *Chain) kept(ctx context.Context) (uint64, error) {
	text, err := c.note(ctx, c.path(keptName))
	return max(numberOf(text), 1), unlessFault(err) // without it, a restore still names what it lacks
}

func (c *Chain) setKept(ctx context.Context, number uint64) error {
	return c.putNote(ctx, c.path(keptName), fmt.Sprint(number))
}

// Prune deletes what it does not take to restore any moment since a time, from this chain and from others.
// newest is the number of a point that the cluster has taken for its latest. It may be cut short at any step.
func (c *Chain) Prune(ctx context.Context, since time.Time, newest uint64) error {
	names, err := c.points(ctx)
	if err != nil {
		return err
	}
	var horizon *Point
	for _, name := range slices.Backward(names) {
		if horizon != nil && horizon.Whole {
			break
		}
		if numberOf(name) <= newest && !untilOf(name).After(since) {
			horizon, err = c.Point(ctx, name)
			if err != nil {
				return err
			}
		}
	}
	if horizon == nil || !horizon.Whole {
		return nil
	}
	// A point may have a twin, which another node wrote at the same time. The later ones follow from either.
	twins, err := c.readPoints(ctx, horizon.Number, horizon.Number)
	if err != nil {
		return err
	}
	oldest := horizon.Oldest
	for _, twin := range twins {
		if twin.err != nil {
			return twin.err
		}
		oldest = min(oldest, twin.Oldest)
	}
	unnoted := c.setKept(ctx, horizon.Number) // a place that is full takes it at the next try
	unneeded := func(name string) (bool, error) { return numberOf(path.Base(name)) < oldest, nil }
	return errors.Join(unnoted, c.removeAll(ctx, c.path(pointsFolder), unneeded), c.removeAll(ctx, c.path(dataFolder), unneeded), c.removeOtherChains(ctx, since))
}

// removeOtherChains deletes those that have had no point since a time. A later one without any may be about to get its first.
func (c *Chain) removeOtherChains(ctx context.Context, since time.Time) error {
	chains, err := c.Chains(ctx)
	for _, other := range chains {
		points, err := other.points(ctx)
		if err != nil {
			return err
		}
		if n := len(points); other.Name == c.Name || n == 0 && other.Name > c.Name || n > 0 && untilOf(points[n-1]).After(since) {
			continue
		}
		_ = other.setKept(ctx, math.MaxUint64) // it only spares a check meanwhile a false alarm, and a place that is full refuses it
		kept := other.path(keptName)
		if err := c.removeAll(ctx, other.path(), func(name string) (bool, error) { return name != kept, nil }); err != nil {
			return err
		}
		for _, name := range []string{other.headPath(), kept, other.headPath() + begunSuffix} {
			if err := c.objects.Remove(ctx, name); err != nil {
				return err
			}
		}
	}
	return err
}

func (r *Repository) removeAll(ctx context.Context, folder string, unwanted func(name string) (bool, error)) error {
	group, removing := errgroup.WithContext(ctx)
	group.SetLimit(blobsAtOnce)
	err := r.objects.List(removing, folder, func(name string) error {
		group.Go(func() error {
			if remove, err := unwanted(name); !remove || err != nil {
				return err
			}
			return r.objects.Remove(removing, name)
		})
		return nil
	})
	if failure := group.Wait(); failure != nil {
		return failure
	}
	return err
}

// PruneFiles deletes the attachments that no list in any chain has, unless the cluster has them, as it does those on their way into a list.
// It waits until other epochs' chains have been pruned, since nothing says which attachments their clusters have on the way.
func (c *Chain) PruneFiles(ctx context.Context, catalogued func(ctx context.Context, hash string) (bool, error)) error {
	// The start of a hash takes less memory. At worst, it keeps a file for longer.
	short := func(hash string) [16]byte { return [16]byte([]byte(hash)) }
	listed := map[[16]byte]struct{}{}
	err := c.objects.List(ctx, chainsFolder, func(name string) error {
		if !strings.Contains(name, "."+kindFiles+".") || isUnfinished(name) {
			return nil
		}
		data, err := c.get(ctx, name)
		for _, e := range decodeList(data) {
			listed[short(e.Hash)] = struct{}{}
		}
		return err
	})
	if err != nil {
		return err
	}
	spans, err := c.spans(ctx)
	if err != nil || slices.ContainsFunc(spans, func(s span) bool { return s.Epoch != c.Epoch() }) {
		return err
	}
	return c.removeAll(ctx, filesFolder, func(name string) (bool, error) {
		hash, _, _ := strings.Cut(path.Base(name), ".")
		if !record.IsFileHash(hash) {
			return false, nil
		}
		if _, wanted := listed[short(hash)]; wanted {
			return false, nil
		}
		wanted, err := catalogued(ctx, hash)
		return !wanted, err
	})
}
