package sim

import (
	"context"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/report"
	"github.com/grouplog/grouplog/internal/lab/sim/usage"
)

// A server can make a window look cheap by putting work off. These steps make it do that work, and measure it.

// serverCPU is the CPU time of all of the run's servers so far.
func (l *local) serverCPU() time.Duration {
	total := l.closedCPU
	for i := 0; l.cluster != nil && i < l.cluster.Size(); i++ {
		total += l.cluster.SpentCPU(i) + usage.ServerCPU(l.cluster.PID(i))
	}
	return total
}

// costOf returns the CPU time that the servers use for some steps, and until they are quiet again.
func (l *local) costOf(ctx context.Context, steps ...func() error) (time.Duration, error) {
	before := l.serverCPU()
	err := inOrder(append(steps, func() error { return l.eachKeeper(ctx, (*keeper).awaitQuiet) })...)
	return l.serverCPU() - before, err
}

// restart stops the servers cleanly, which checkpoints them, and starts them again.
func (l *local) restart(ctx context.Context) (time.Duration, error) {
	return l.costOf(ctx,
		func() error { return l.eachKeeper(ctx, stopServer) },
		func() error { return l.eachKeeper(ctx, startServer) },
		func() error { return l.cluster.WaitSettled(ctx) },
	)
}

// leftBehind is what was measured after the window.
type leftBehind struct {
	settling   time.Duration // until the servers were quiet, had checkpointed and had compacted, less an idle restart
	compacting time.Duration // to compact every log into its snapshot
}

func (l *local) measureLeftBehind(ctx context.Context) (left leftBehind, err error) {
	l.logf("measuring the work that the window left behind")
	quieting, err := l.costOf(ctx)
	if err != nil {
		return left, err
	}
	restarting, err := l.restart(ctx)
	if err != nil {
		return left, err
	}
	left.settling = quieting + max(0, restarting-l.idleRestart)
	left.compacting, err = l.costOf(ctx, func() error { return l.part.operator.trim(ctx, time.Now()) })
	return left, err
}

// addDeferred charges the window with what the servers did from its last finish on. Each log is compacted about once in a
// retention period, so the window and the history pay for the compactions by their share of such a period's writes.
func (l *local) addDeferred(r *report.Report, servers []*serverRecord, left leftBehind) {
	w := l.part.w
	deferred := left.settling
	for _, s := range servers {
		if r.Photos == nil && r.Live == nil { // or else that is their CPU
			deferred += s.CPUSeries[len(s.CPUSeries)-1] - s.CPU
		}
	}
	writesPerCompaction := max(w.Writes.HistoryPerDay*float64(w.Fleet.Tablets)*w.Retention().Hours()/24, float64(r.Writes), 1)
	compactionPerWrite := left.compacting.Seconds() / writesPerCompaction
	r.SetDeferred(deferred.Seconds() + compactionPerWrite*float64(r.Writes))
	r.Servers.CompactionCPUS = left.compacting.Seconds()
	if history := l.part.left; history.HistoryWrites > 0 {
		r.SetHistory(max(0, history.HistoryCPU-l.idleRestart).Seconds()+compactionPerWrite*float64(history.HistoryWrites), history.HistoryWrites)
	}
}
