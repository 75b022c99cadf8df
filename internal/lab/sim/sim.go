// Package sim plays scenarios against real grouplog servers. DESIGN.md has the steps and checks of a run.
//
// A run has parts, which each prepare and play a share of the regions and tablets, and keepers, which each play one
// server's faults and measure it. Proxies between the servers play the distances and the network's faults. All leave
// records, and Merge checks those and makes the report. Run does all of that on one machine. RunPart, RunServer and
// RunNetwork do it on many, and Lead keeps them in step.
//
// The packages below this one that know nothing of grouplog are scenario, workload, link, wan, play, usage, rendezvous and report.
package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
)

// DefaultFullCopies is the share of tablets that keep a full SQLite copy.
const DefaultFullCopies = 0.01

// Options are what every kind of run takes.
type Options struct {
	Scenario *scenario.Scenario
	// FullCopies is the share of tablets that keep a full SQLite copy, each in a process of its own. Processes is the
	// share that get a process of their own, if that is more. The others share processes.
	FullCopies, Processes float64
	// Codec is what the tablets ask for: "model", the default, or "zstd", as a client without the tables' models would.
	Codec string
	// Through, if set, are the only nodes that tablets reach in the window, such as the relays.
	Through []string
	// DropPageCache, if set, is how often the servers' files are put out of memory during the window.
	DropPageCache time.Duration
	// Prepared is a folder with a preparation to start from. If it is empty, the run saves one there.
	Prepared string
	Binary   string    // the grouplog executable; default: this one
	Log      io.Writer // gets a line for each step; default: none

	filesForTablets int // in one process; default: as many as it may open
}

// run is what the pieces of a run share.
type run struct {
	Options
	began time.Time
	// broke ends the run, since the simulator itself has failed and its figures would be wrong. See guard.
	broke func(error)
	logMu sync.Mutex
}

func newRun(o Options) (*run, error) {
	if !(o.FullCopies >= 0 && o.FullCopies <= 1 && o.Processes >= 0 && o.Processes <= 1) {
		return nil, fmt.Errorf("a share of the tablets must be from 0 to 1")
	}
	if o.Codec != "" && o.Codec != "model" && o.Codec != "zstd" {
		return nil, fmt.Errorf("the codec must be model or zstd, not %q", o.Codec)
	}
	if o.Binary == "" {
		var err error
		o.Binary, err = os.Executable()
		if err != nil {
			return nil, err
		}
	}
	// A higher limit is not used, so that a run is spread alike on every machine.
	const mostFiles, spareFiles = 20_000, 100
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return nil, err
	}
	o.Log, o.filesForTablets = cmp.Or(o.Log, io.Discard), cmp.Or(o.filesForTablets, int(min(limit.Cur, mostFiles))-spareFiles)
	return &run{Options: o, began: time.Now()}, nil
}

// guard returns the context of a run, which broke ends. The function that it returns puts that cause in place of whatever errors followed from it.
func (r *run) guard(ctx context.Context) (_ context.Context, explain func(error) error) {
	ctx, r.broke = context.WithCancelCause(ctx)
	return ctx, func(err error) error {
		defer r.broke(nil)
		return cmp.Or(context.Cause(ctx), err)
	}
}

func (r *run) logf(format string, args ...any) {
	r.logMu.Lock()
	defer r.logMu.Unlock()
	_, _ = fmt.Fprintf(r.Log, "%6.1fs  %s\n", time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
}

// fingerprint names a scenario with its options, so that pieces of different runs are not mixed.
func fingerprint(s *scenario.Scenario) uint64 { return xxhash.Sum64(fmt.Appendf(nil, "%+v", *s)) }

// forEach calls do for each item, up to limit at once, and stops at the first error.
func forEach[T any](ctx context.Context, limit int, items []T, do func(context.Context, T) error) error {
	group, live := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for _, item := range items {
		if live.Err() != nil {
			break
		}
		group.Go(func() error { return do(live, item) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// background runs a task until the function that it returns is called, which waits for it.
func background(ctx context.Context, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { task(ctx) })
	return func() { cancel(); running.Wait() }
}
