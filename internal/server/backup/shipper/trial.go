package shipper

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/server/backup/chain"
)

const trialTimeout = 20 * time.Second

// trial asks a node whether it sees an object that another has written. Without a name, it asks whether the node can write.
type trial struct {
	Target chain.Target
	Name   string
}

// try makes sure that a place works, is this cluster's, and is the same one for every node that is up and may get the duty.
func (s *Service) try(ctx context.Context, c config, inUse bool) error {
	target, charter := c.Target, s.cluster.Charter()
	return impatiently(ctx, func(ctx context.Context) error {
		repository, err := chain.Open(target)
		if target.Bucket == nil {
			err = jsonfile.MakeDir(target.Path)
		}
		if err != nil {
			return err
		}
		err = repository.Try(ctx, func(name string) error {
			ctx, cancel := context.WithTimeout(ctx, trialTimeout/2)
			defer cancel()
			failures, _ := s.askToSee(ctx, trial{target, name})
			for _, node := range slices.Sorted(maps.Keys(failures)) {
				if failures[node] != "" {
					return fmt.Errorf("%s cannot use %s: %s", node, target, failures[node])
				}
			}
			return nil
		})
		if err == nil {
			err = repository.Claim(ctx, charter.ID, inUse)
		}
		if err != nil || inUse {
			return err
		}
		if err := s.checkRehearsal(ctx, repository); err != nil {
			return err
		}
		// An epoch is the time of its restore. What has written since then, and lately, is still running.
		since := max(int64(charter.Epoch), s.cluster.Now().Add(-lateAfter*c.Every).UnixMilli())
		return repository.Chain(chain.NameAt(admin.Position{Epoch: charter.Epoch})).CheckAlone(ctx, time.UnixMilli(since), s.latestPlausible())
	})
}

// checkRehearsal keeps a rehearsal's points from passing for the real cluster's latest, as they would if that is down.
func (s *Service) checkRehearsal(ctx context.Context, place *chain.Repository) error {
	if !s.cluster.IsRehearsal() {
		return nil
	}
	chains, err := place.Chains(ctx)
	if slices.ContainsFunc(chains, func(c *chain.Chain) bool { return c.Epoch() != s.cluster.Charter().Epoch }) {
		return fmt.Errorf("this is a rehearsal, and %s holds another epoch's backup: name an empty place", place.Target)
	}
	return err
}

func (s *Service) serveSees(ctx context.Context, t trial) (failure string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, trialTimeout/3) // the asker takes silence for a node that is down
	defer cancel()
	err := impatiently(ctx, func(ctx context.Context) error {
		repository, err := chain.Open(t.Target)
		if err != nil || s.cluster.Self().Relay || s.cluster.Self().TieBreaker {
			return err
		}
		if t.Name != "" {
			return repository.Sees(ctx, t.Name)
		}
		if _, err := repository.Owner(ctx); err != nil {
			return err
		}
		return repository.Try(ctx, func(string) error { return nil })
	})
	if err != nil {
		failure = err.Error()
	}
	return failure, nil
}

// impatiently gives up on a request after trialTimeout, even if that hangs in a file system.
func impatiently(ctx context.Context, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, trialTimeout, fmt.Errorf("the place for backups has not answered in %v", trialTimeout))
	defer cancel()
	ended := make(chan error, 1)
	go func() { ended <- request(ctx) }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
