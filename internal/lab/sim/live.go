package sim

import (
	"context"

	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/lab/sim/play"
	"github.com/grouplog/grouplog/internal/lab/sim/tablet"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

// connectsAtOnce is for each server, from all parts together.
const connectsAtOnce = 200

// connectLive brings the part's live tablets up to date, and leaves them connected until stopLive.
func (w *window) connectLive(ctx context.Context) error {
	if len(w.schedule.Live()) == 0 {
		return nil
	}
	w.logf("connecting %d live tablets", len(w.schedule.Live()))
	err := forEach(ctx, w.shareOf(connectsAtOnce), w.schedule.Live(), func(ctx context.Context, t *workload.Tablet) error {
		job, err := w.job(play.Turn{Tablet: t, Profile: w.w.Link(t)})
		if err != nil {
			return err
		}
		return w.hosts.Connect(ctx, job)
	})
	if err != nil {
		return err
	}
	if err := w.hosts.AwaitConnected(ctx); err != nil && ctx.Err() == nil {
		w.logf("going on, though %v", err)
	}
	return ctx.Err()
}

// drainLive waits until every part's writes are acknowledged, and then until the live tablets have had their chance to get them.
func (w *window) drainLive(ctx context.Context) error {
	if !w.w.HasLive() {
		return nil
	}
	link.SleepUntil(ctx, w.start.Add(w.w.Window))
	if err := w.thenMeet(ctx, w.hosts.EndUploads(ctx)); err != nil {
		return err
	}
	w.logf("waiting for the last changes to reach the live tablets")
	return w.thenMeet(ctx, w.hosts.AwaitQuiet(ctx)) // so that the run ends at one instant for all
}

// stopLive ends the live tablets, and adds them to the record.
func (w *window) stopLive(ctx context.Context) error {
	return w.hosts.Stop(ctx, func(outcome *tablet.Outcome) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.record.Tablets, w.record.Evidence.Tablets[outcome.Index] = append(w.record.Tablets, outcome.Tablet), &outcome.Trace
	})
}
