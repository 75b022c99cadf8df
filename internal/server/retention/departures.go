package retention

import (
	"cmp"
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

var errDeparturesChanged = errors.New("another trim of the shard is under way")

// departures keeps the copies of moved records that are to outlast a trim; see route/departures.go.
type departures struct {
	*Service
	local  *route.Local
	copier *route.Copier

	waiting []store.KeptDeparture
	size    int // of those
}

func (s *Service) departuresOf(local *route.Local) *departures {
	return &departures{Service: s, local: local, copier: s.router.NewCopier()}
}

// add takes in an entry that is about to be trimmed. Call flush after the last.
func (d *departures) add(ctx context.Context, h *pb.History) error {
	for _, change := range h.Changes {
		copies, err := store.Departures(change)
		if err != nil {
			return err
		}
		for _, a := range copies {
			d.waiting, d.size = append(d.waiting, store.KeptAs(a)), d.size+proto.Size(a)
		}
	}
	if d.size < route.CopiesBytes {
		return nil
	}
	return d.flush(ctx)
}

func (d *departures) flush(ctx context.Context) error {
	d.size = 0
	return d.keep(ctx, func(done []store.KeptDeparture) ([]store.KeptDeparture, error) {
		d.waiting = d.waiting[len(done):]
		return d.waiting, nil
	})
}

// renew brings the copies that the shard has kept before up to date, or drops them.
func (d *departures) renew(ctx context.Context) error {
	after := ""
	return d.keep(ctx, func(done []store.KeptDeparture) ([]store.KeptDeparture, error) {
		if len(done) > 0 {
			after = done[len(done)-1].Name
		}
		return d.local.KeptDepartures(after, route.CopiesBytes)
	})
}

// keep stores or drops copies until next has none. That is told which of its last ones have been dealt with.
func (d *departures) keep(ctx context.Context, next func(done []store.KeptDeparture) ([]store.KeptDeparture, error)) error {
	for done := []store.KeptDeparture(nil); ; {
		version, versionErr := d.local.KeptDeparturesVersion()
		page, err := next(done)
		if err := cmp.Or(versionErr, err, ctx.Err()); err != nil || len(page) == 0 {
			return err
		}
		done = d.copier.AtRisk(ctx, page)
		if err := d.store(ctx, version, done); errors.Is(err, errDeparturesChanged) {
			done = nil
		} else if err != nil {
			return err
		}
	}
}

// store fails if the version has changed, so that it replaces no copy that was made after its own.
func (d *departures) store(ctx context.Context, before uint64, copies []store.KeptDeparture) error {
	changes := map[string]*pb.Arrival{}
	for _, k := range copies {
		stored, err := d.local.KeptDeparture(k.Name)
		if err != nil {
			return err
		}
		changes[k.Name] = k.Copy
		if proto.Equal(stored, k.Copy) {
			delete(changes, k.Name)
		}
	}
	if len(changes) == 0 {
		return nil
	}
	return commit(ctx, d.local, func(b *decide.Batch) error {
		if now, err := b.Shard.KeptDeparturesVersion(); err != nil || now != before {
			return cmp.Or(err, errDeparturesChanged)
		}
		b.Entry.KeepDepartures(before+1, changes)
		return nil
	})
}
