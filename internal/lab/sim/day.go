package sim

import (
	"cmp"
	"context"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/lab/sim/play"
	"github.com/grouplog/grouplog/internal/lab/sim/usage"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

// The history is written flat out, so its writes share their commits and no server idles. What a write costs on an
// ordinary day is measured after the last check, in a stretch of writes at their real rate.

// playDay sends the part's writes of that stretch, each as an upload.
func (p *part) playDay(ctx context.Context, start time.Time) error {
	p.logf("playing %v of an ordinary day's writes", p.w.DayStretch())
	office, err := p.newBackOffice(ctx, officeOptions{inFlight: p.shareOf(windowRequests)})
	if err != nil {
		return err
	}
	err = play.Day(ctx, p.w, p.regions, start, func(ctx context.Context, writes []workload.Write) error {
		return office.send(ctx, single(writes), nil)
	})
	link.SleepUntil(ctx, start.Add(p.w.DayStretch()+cpuInterval)) // closing has the servers drop their receipts
	return cmp.Or(err, office.Close())
}

// measureDay notes the server's CPU time in that stretch.
func (k *keeper) measureDay(ctx context.Context, start time.Time) error {
	link.SleepUntil(ctx, start)
	meter := usage.NewServerMeter(k.PID)
	link.SleepUntil(ctx, start.Add(k.Scenario.DayStretch()))
	k.record.DayCPU, k.record.DayMeasured = meter.Sample().CPU, true
	return ctx.Err()
}
