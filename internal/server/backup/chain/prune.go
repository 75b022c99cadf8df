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
	oldest, err := c.neededBy(ctx, horizon.Number)
	if err != nil {
		return err
	}
	unnoted := c.setKept(ctx, horizon.Number) // a place that is full takes it at the next try
	unneeded := func(name string) (bool, error) { return numberOf(path.Base(name)) < oldest, nil }
	return errors.Join(unnoted, c.removeAll(ctx, c.path(pointsFolder), unneeded), c.removeAll(ctx, c.path(dataFolder), unneeded), c.removeOtherChains(ctx, since))
}

// neededBy returns the lowest number in the name of anything that the point with a number needs, or 0 if that is missing.
// It may have a twin, which another node wrote at the same time. The later ones follow from either.
func (c *Chain) neededBy(ctx context.Context, number uint64) (uint64, error) {
	twins, err := c.readPoints(ctx, number, number)
	if err != nil || len(twins) == 0 {
		return 0, err
	}
	for _, twin := range twins {
		if twin.err != nil {
			return 0, twin.err
		}
		number = min(number, twin.Oldest)
	}
	return number, nil
}

// prunedBelow returns the number below which the chain's points and blobs may have been pruned by now, or 0 if it cannot tell.
func (c *Chain) prunedBelow(ctx context.Context) uint64 {
	for range readTries { // the first point may be pruned as it is read
		names, err := c.points(ctx)
		if err != nil {
			break
		}
		if len(names) == 0 {
			return math.MaxUint64
		}
		if oldest, _ := c.neededBy(ctx, numberOf(names[0])); oldest > 0 {
			return oldest
		}
	}
	return 0
}

// removeOtherChains deletes the earlier ones that have had no point since a time. A later one may be all that is left of this cluster's successor.
func (c *Chain) removeOtherChains(ctx context.Context, since time.Time) error {
	chains, err := c.Chains(ctx)
	for _, other := range chains {
		if other.Name >= c.Name {
			break
		}
		points, err := other.points(ctx)
		if n := len(points); err == nil && (n == 0 || !untilOf(points[n-1]).After(since)) {
			err = other.remove(ctx)
		}
		if err != nil {
			return err
		}
	}
	return err
}

// DropEpoch deletes the chains of an epoch after this one's, such as a rehearsal has left.
func (c *Chain) DropEpoch(ctx context.Context, epoch uint64) error {
	chains, err := c.Chains(ctx)
	chains = slices.DeleteFunc(chains, func(other *Chain) bool { return other.Epoch() != epoch })
	if err == nil && (epoch <= c.Epoch() || len(chains) == 0) {
		err = fmt.Errorf("%s has no epoch %d after this cluster's, which is %d", c.Target, epoch, c.Epoch())
	}
	for i := 0; err == nil && i < len(chains); i++ {
		err = chains[i].remove(ctx)
	}
	return err
}

func (c *Chain) remove(ctx context.Context) error {
	_ = c.setKept(ctx, math.MaxUint64) // it only spares a check meanwhile a false alarm, and a place that is full refuses it
	kept := c.path(keptName)
	if err := c.removeAll(ctx, c.path(), func(name string) (bool, error) { return name != kept, nil }); err != nil {
		return err
	}
	for _, name := range []string{c.headPath(), kept, c.headPath() + begunSuffix} {
		if err := c.objects.Remove(ctx, name); err != nil {
			return err
		}
	}
	return nil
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

// listedFiles returns a function that reports whether any list in any chain has an attachment.
func (r *Repository) listedFiles(ctx context.Context) (func(hash string) bool, error) {
	// The start of a hash takes less memory. At worst, it keeps a file for longer.
	short := func(hash string) [16]byte { return [16]byte([]byte(hash)) }
	listed := map[[16]byte]bool{}
	err := r.objects.List(ctx, chainsFolder, func(name string) error {
		if !strings.Contains(name, "."+kindFiles+".") || isUnfinished(name) {
			return nil
		}
		data, err := r.get(ctx, name)
		for _, e := range decodeList(data) {
			listed[short(e.Hash)] = true
		}
		return unlessFault(err) // it has just been pruned
	})
	return func(hash string) bool { return listed[short(hash)] }, err
}

// PruneFiles deletes the attachments that no list in any chain has, unless the cluster has them, as it does those on their way into a list.
// It waits until other epochs' chains have been pruned, since nothing says which attachments their clusters have on the way.
// A delete can be so late that another node has taken the file for copied, so removed is called after each, to put it back if need be.
func (c *Chain) PruneFiles(ctx context.Context, catalogued func(ctx context.Context, hash string) (bool, error), removed func(hash string)) error {
	listed, err := c.listedFiles(ctx)
	if err != nil {
		return err
	}
	if shared, err := c.sharesPlace(ctx); shared || err != nil {
		return err
	}
	return c.removeAll(ctx, filesFolder, func(name string) (bool, error) {
		hash, _, _ := strings.Cut(path.Base(name), ".")
		if !record.IsFileHash(hash) || listed(hash) {
			return false, nil
		}
		// A file that is uploaded after the catalog has answered must not pass for copied. One that was before is wanted.
		c.pruning.Store(name, true)
		defer c.pruning.Delete(name)
		if wanted, err := catalogued(ctx, hash); wanted || err != nil {
			return false, err
		}
		if shared, err := c.sharesPlace(ctx); shared || err != nil { // a pass can outlast a restore
			return false, err
		}
		err := c.objects.Remove(ctx, name) // which may have acted although it fails
		c.pruning.Delete(name)
		removed(hash)
		return false, err
	})
}

// sharesPlace reports whether a chain of another epoch has a point.
func (c *Chain) sharesPlace(ctx context.Context) (bool, error) {
	chains, err := c.Chains(ctx)
	for _, other := range chains {
		if other.Epoch() == c.Epoch() {
			continue
		}
		if points, err := other.points(ctx); len(points) > 0 || err != nil {
			return true, err
		}
	}
	return false, err
}
