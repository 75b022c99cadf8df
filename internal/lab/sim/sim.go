// Package sim plays scenarios against real grouplog servers. DESIGN.md has the steps and checks of a run.
//
// A run has parts, which each prepare and play a share of the regions and tablets, and keepers, which each play one
// server's faults and measure it. Proxies between the servers play the distances and the network's faults. All leave
// records, and Merge checks those and makes the report. Run does all of that on one machine. RunPart, RunServer and
// RunNetwork do it on many, and keep in step through the cluster under test.
//
// The packages below this one that know nothing of grouplog are scenario, workload, link, wan, play, usage and report.
package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"sync"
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
	// share that get a process of their own, if that is more. The others are light tablets inside the simulator.
	FullCopies, Processes float64
	// Codec is what the tablets ask for: "model", the default, or "zstd", as a client without the tables' models would.
	Codec string
	// Through, if set, are the only nodes that tablets reach in the window, such as the relays.
	Through []string
	// DropPageCache, if set, is how often the servers' files are put out of memory during the window.
	DropPageCache time.Duration
	// Prepared is a folder with a preparation to start from. If it is empty, the run saves one there. On many machines each
	// has its own, and a run that saves one ends with that.
	Prepared string
	Binary   string    // the grouplog executable; default: this one
	Log      io.Writer // gets a line for each step; default: none
}

// run is what the pieces of a run share.
type run struct {
	Options
	began time.Time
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
	o.Log = cmp.Or(o.Log, io.Discard)
	return &run{Options: o, began: time.Now()}, nil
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
