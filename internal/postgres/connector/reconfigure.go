package connector

import (
	"cmp"
	"context"
	"maps"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/postgres/source"
)

// A changed configuration must stop nothing. So init copies only the types that it changes, and does a connector's whole work meanwhile.

// unchangedTypes returns what state.Copied is to have of the types whose records are as the new plan makes them.
// The earlier plan is made second, so a migration between the two leaves a fingerprint that does not match.
func (s *session) unchangedTypes(ctx context.Context, was *state) (map[string]string, error) {
	earlier, err := source.Load(ctx, s.conn, &was.Mapping, was.Bindings)
	if err != nil {
		return nil, err
	}
	if (was.Mapping.Answered() == nil) != (s.state.Mapping.Answered() == nil) { // marks come or go
		var marked bool
		if err := s.conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM grouplog.mark)").Scan(&marked); err != nil || marked {
			return nil, err
		}
	}
	copied := maps.Clone(was.Copied)
	if was.Format < format {
		earlier.UpgradeFingerprints(copied)
	}
	deferred, err := s.deferredNames(ctx)
	for _, name := range deferred {
		if followers := earlier.Followers(name); followers != nil { // the new plan has another name for them
			delete(copied, followers.Type.Name)
		}
	}
	kept := map[string]string{}
	for _, t := range s.plan.Types {
		if old := earlier.Type(t.Name); t.Unchanged(old) && copied[t.Name] == old.Fingerprint {
			kept[t.Name] = t.Fingerprint
		} else if t.Unchanged(old) && t.Fingerprint == old.Fingerprint { // its copy may be under way
			kept[t.Name] = copied[t.Name]
		}
	}
	return kept, err
}

// copyAndServe is copyAll that applies requests meanwhile. When it ends, those that the cluster had at its start are decided,
// and all that has been committed is published.
func (f *follower) copyAndServe(ctx context.Context) error {
	if err := f.planCopies(ctx); err != nil {
		return err
	}
	if err := f.publishDeferred(ctx, nil); err != nil {
		return err
	}
	applying, stop := context.WithCancel(ctx)
	defer stop()
	var requests errgroup.Group
	var deciding atomic.Bool
	if f.state.Mapping.Answered() != nil {
		deciding.Store(true)
		requests.Go(func() error {
			err := f.decideRequests(applying, false)
			deciding.Store(false)
			if err == nil {
				f.applyRequests(applying)
			}
			return err
		})
	}
	err := f.copyOutdated(ctx, deciding.Load)
	stop()
	if err := cmp.Or(err, requests.Wait()); err != nil {
		return err
	}
	if err := f.publishAfterStream(ctx, nil); err != nil {
		return err
	}
	if err := f.copyOutdated(ctx, deciding.Load); err != nil { // the last changes may have met a lock, or have emptied a table
		return err
	}
	return f.drain(ctx)
}
