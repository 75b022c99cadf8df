package chain

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

// A later epoch normally begins when the earlier has ended. But a rehearsal, or an old cluster that was not stopped, may write
// beside the real one. Nothing here tells which is which, so the earlier never prunes the later, and a restore has to be told.

// span is when a chain's points were made, as far as they are kept.
type span struct {
	Epoch       uint64
	First, Last time.Time

	chain  string
	newest uint64 // the last point's number
	after  forerunners
}

// LastWritten returns the time of the point that the head names, or zero.
func (c *Chain) LastWritten(ctx context.Context) (time.Time, error) {
	head, err := c.note(ctx, c.headPath())
	return untilOf(head), unlessFault(err)
}

// CheckAlone fails if a cluster of another epoch has added a point between two times, and since this chain began, if it has.
// A later date than that is a wrong clock's, and does not show that its cluster still runs.
func (c *Chain) CheckAlone(ctx context.Context, since, until time.Time) error {
	before, err := c.forerunners(ctx)
	if err != nil {
		return err
	}
	chains, err := c.Chains(ctx)
	for _, other := range chains {
		if other.Epoch() == c.Epoch() {
			continue
		}
		head, err := other.note(ctx, other.headPath())
		if unlessFault(err) != nil {
			return err
		}
		if last := untilOf(head); last.After(since) && numberOf(head) > before[other.Name] && (before != nil || last.Before(until)) {
			advice := "stop that one, or give a rehearsal a place of its own"
			if other.Epoch() > c.Epoch() {
				advice = "if that has replaced this one, stop this one, and if it is a rehearsal, give it a place of its own"
			}
			return fmt.Errorf("the cluster of epoch %d has also written to %s, as lately as %s: %s", other.Epoch(), c.Target, last.Format(time.RFC3339), advice)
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
		after, unread := c.forerunners(ctx)
		if err := cmp.Or(err, unread); err != nil {
			return nil, err
		}
		if n := len(names); n > 0 {
			all = append(all, span{c.Epoch(), untilOf(names[0]), untilOf(names[n-1]), c.Name, numberOf(names[n-1]), after})
		}
	}
	return all, err
}

func (s span) outlasts(later span) bool {
	if later.after != nil {
		return s.Epoch < later.Epoch && s.newest > later.after[s.chain]
	}
	return s.Epoch < later.Epoch && s.Last.After(later.First)
}

// Follow takes an epoch's cluster for the one that tablets used. Latest then passes over the points of later epochs,
// and those later epochs that wrote beside it are hidden altogether. The others may be its successors, whose revocations count.
func (r *Repository) Follow(ctx context.Context, epoch uint64) error {
	all, err := r.spans(ctx)
	r.followed = epoch
	for _, later := range all {
		if slices.ContainsFunc(all, func(s span) bool { return s.Epoch == epoch && s.outlasts(later) }) {
			r.hidden = append(r.hidden, later.Epoch)
		}
	}
	return err
}

func listSpans(all []span) (list []byte) {
	for _, s := range all {
		list = fmt.Appendf(list, "\n  epoch %d, from %s to %s", s.Epoch, s.First.Format(time.RFC3339), s.Last.Format(time.RFC3339))
	}
	return list
}

// ListEpochs returns what ChooseEpoch can be given, each on a new line.
func (r *Repository) ListEpochs(ctx context.Context) (string, error) {
	all, err := r.spans(ctx)
	return string(listSpans(all)), err
}

// ChooseEpoch follows an epoch, unless that is 0. It fails if the point for a moment then depends on which of two clusters was the real one.
func (r *Repository) ChooseEpoch(ctx context.Context, epoch uint64, at time.Time) error {
	all, err := r.spans(ctx)
	if err != nil {
		return err
	}
	list := listSpans(all)
	if epoch != 0 {
		if !slices.ContainsFunc(all, func(s span) bool { return s.Epoch == epoch }) {
			return fmt.Errorf("%s has no point of epoch %d. It has:%s", r.Target, epoch, list)
		}
		if err := r.Follow(ctx, epoch); err != nil {
			return err
		}
	}
	picked := sync.OnceValues(func() (*Chain, error) {
		c, _, err := r.Latest(ctx, at)
		return c, err
	})
	for _, s := range all {
		for _, later := range all {
			if !s.outlasts(later) || s.Epoch == epoch || later.Epoch == epoch {
				continue
			}
			c, err := picked()
			if err != nil && epoch != 0 {
				return err
			}
			// Rivals after the point bear on it too, since its keys come from the latest epoch.
			if err != nil || epoch == 0 && later.Epoch >= c.Epoch() || c.Epoch() == s.Epoch || c.Epoch() == later.Epoch {
				return fmt.Errorf("clusters have written to %s side by side. Name the one that tablets used with --from-epoch:%s", r.Target, list)
			}
		}
	}
	return nil
}

// CheckNoneLater fails if a later epoch has left points from before a time, which nothing prunes.
func (c *Chain) CheckNoneLater(ctx context.Context, before time.Time) error {
	chains, err := c.Chains(ctx)
	for _, other := range chains {
		if other.Epoch() <= c.Epoch() {
			continue
		}
		if last, err := other.LastWritten(ctx); err != nil {
			return err
		} else if !last.IsZero() && last.Before(before) {
			return fmt.Errorf("%s keeps the points of a later cluster: if that has replaced this one, stop this one, and if it was a rehearsal, run `grouplog backup start --drop-epoch %d`", c.Target, other.Epoch())
		}
	}
	return err
}

// SetProof notes what shows the earlier epochs that the chain's has taken over, unless it is there.
func (c *Chain) SetProof(ctx context.Context, proof uint64) error {
	if noted, err := c.note(ctx, c.path(proofName)); numberOf(noted) == proof || proof == 0 || unlessFault(err) != nil {
		return unlessFault(err)
	}
	return c.putNote(ctx, c.path(proofName), fmt.Sprint(proof))
}

// LaterProofs returns what SetProof has noted for later epochs, by epoch.
func (c *Chain) LaterProofs(ctx context.Context) (map[uint64]uint64, error) {
	chains, err := c.Chains(ctx)
	proofs := map[uint64]uint64{}
	for _, other := range chains {
		if other.Epoch() <= c.Epoch() {
			continue
		}
		if noted, err := other.note(ctx, other.path(proofName)); unlessFault(err) != nil {
			return nil, err
		} else if err == nil {
			proofs[other.Epoch()] = numberOf(noted)
		}
	}
	return proofs, err
}
