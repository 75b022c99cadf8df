package chain

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// A later epoch normally begins when the earlier has ended. But a rehearsal, or an old cluster that was not stopped, may write
// beside the real one. Nothing here tells which is which, so neither is pruned while it writes, and a restore has to be told.

// span is when a chain's points were made, as far as they are kept.
type span struct {
	Epoch       uint64
	First, Last time.Time
}

// LastWritten returns the time of the point that the head names, or zero.
func (c *Chain) LastWritten(ctx context.Context) (time.Time, error) {
	head, err := c.note(ctx, c.headPath())
	return untilOf(head), unlessFault(err)
}

// CheckAlone fails if a cluster of another epoch than this one has added a point since a time.
func (r *Repository) CheckAlone(ctx context.Context, epoch uint64, since time.Time) error {
	chains, err := r.Chains(ctx)
	for _, c := range chains {
		if c.Epoch() == epoch {
			continue
		}
		last, err := c.LastWritten(ctx)
		if err != nil {
			return err
		}
		if last.After(since) {
			return fmt.Errorf("the cluster of epoch %d has also written to %s, as lately as %s: stop that one, or give a rehearsal a place of its own",
				c.Epoch(), r.Target, last.Format(time.RFC3339))
		}
	}
	return err
}

// spans returns that of each chain with a point.
func (r *Repository) spans(ctx context.Context) ([]span, error) {
	chains, err := r.Chains(ctx)
	var all []span
	for _, c := range chains {
		names, err := c.points(ctx)
		if err != nil {
			return nil, err
		}
		if len(names) > 0 {
			all = append(all, span{c.Epoch(), untilOf(names[0]), untilOf(names[len(names)-1])})
		}
	}
	return all, err
}

// rivals returns the chains that were written at the same time as one of another epoch.
func (r *Repository) rivals(ctx context.Context) ([]span, error) {
	all, err := r.spans(ctx)
	return slices.DeleteFunc(slices.Clone(all), func(s span) bool {
		return !slices.ContainsFunc(all, func(other span) bool { return s.outlasts(other) || other.outlasts(s) })
	}), err
}

func (s span) outlasts(later span) bool { return s.Epoch < later.Epoch && s.Last.After(later.First) }

// ChooseEpoch settles which of several clusters that have written at once is meant, and hides the later ones. With 0, it fails if there are any such.
func (r *Repository) ChooseEpoch(ctx context.Context, epoch uint64) error {
	rivals, err := r.rivals(ctx)
	switch {
	case err != nil || len(rivals) == 0 && epoch == 0:
		return err
	case len(rivals) == 0:
		return fmt.Errorf("only one cluster at a time has written to %s: leave out --from-epoch, and pick a point with --at", r.Target)
	case slices.ContainsFunc(rivals, func(s span) bool { return s.Epoch == epoch }):
		r.lastEpoch = epoch
		return nil
	}
	var list []byte
	for _, s := range rivals {
		list = fmt.Appendf(list, "\n  epoch %d, from %s to %s", s.Epoch, s.First.Format(time.RFC3339), s.Last.Format(time.RFC3339))
	}
	return fmt.Errorf("clusters have written to %s side by side. Name the one that tablets used with --from-epoch:%s", r.Target, list)
}
