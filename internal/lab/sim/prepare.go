package sim

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

const (
	// These are for each server, from all parts together.
	preparationRequests = 13 // in flight
	preparationSyncs    = 128
	regionsAtOnce       = 1024
	largeRegionsAtOnce  = 32 // each holds a large upload, which takes over 10 MB until it is encoded
)

// loadCluster is the first half of preparation: the starting records, in the groups that the servers choose. It leaves
// nothing on the part's machine, so other parts can do the second half.
func (p *part) loadCluster(ctx context.Context) error {
	return p.withOffice(ctx, false, func(h history) error { return p.inStep(ctx, h.loadRecords, p.showNeeds, p.applyAdvice) })
}

// reachTimeZero is the second half: it brings a loaded cluster and the part's tablets to time 0.
func (p *part) reachTimeZero(ctx context.Context) error {
	if err := os.MkdirAll(p.dir, 0o700); err != nil {
		return err
	}
	return p.withOffice(ctx, true, func(h history) error { return p.inStep(ctx, h.play, p.regroupEarly) })
}

func (p *part) withOffice(ctx context.Context, ordered bool, write func(history) error) error {
	defer p.pool.Close()
	office, err := p.newBackOffice(ctx, officeOptions{inFlight: p.shareOf(preparationRequests), ordered: ordered})
	if err != nil {
		return err
	}
	err = write(history{part: p, office: office})
	return cmp.Or(err, office.Close())
}

// inStep meets the other parts after each step.
func (p *part) inStep(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := p.thenMeet(ctx, step(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// showNeeds has each tablet ask for its needs, as on earlier days, and keeps nothing of the answers.
func (p *part) showNeeds(ctx context.Context) error {
	// Added readers are left out, so that they find the layout that the others would.
	fleet := slices.DeleteFunc(slices.Clone(p.tablets), func(t *workload.Tablet) bool { return t.Index >= len(p.w.Tablets)/p.w.Readers })
	p.logf("showing the needs of %d tablets", len(fleet))
	return forEach(ctx, p.syncsAtOnce(), fleet, func(ctx context.Context, t *workload.Tablet) error {
		asker, err := p.load(t, t.Held)
		if err == nil {
			asker.File = ""
			_, err = asker.Sync(ctx, &p.pool)
		}
		return err
	})
}

func (p *part) applyAdvice(ctx context.Context) error {
	if !p.leads() {
		return nil
	}
	p.logf("asking the servers to apply their advice")
	if err := p.operator.applyAdvice(ctx); err != nil {
		return err
	}
	// The starting records are older than any retention.
	p.logf("trimming the starting records' log")
	return p.operator.trim(ctx, time.Now())
}

// leave syncs the tablets, and keeps them as that leaves them.
func (p *part) leave(ctx context.Context, tablets []*workload.Tablet, atOnce int) error {
	return forEach(ctx, atOnce, tablets, func(ctx context.Context, t *workload.Tablet) error {
		leaver, err := p.load(t, t.Held)
		if err == nil {
			_, err = leaver.Sync(ctx, &p.pool)
		}
		if err != nil {
			return fmt.Errorf("tablet %d's last sync before the window: %w", t.Index, err)
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.left.Memories[t.Index] = leaver.Memory
		return nil
	})
}
