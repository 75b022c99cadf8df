package sim

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/lab/sim/audit"
	"github.com/grouplog/grouplog/internal/lab/sim/mapping"
	"github.com/grouplog/grouplog/internal/lab/sim/play"
	"github.com/grouplog/grouplog/internal/lab/sim/report"
	"github.com/grouplog/grouplog/internal/lab/sim/tablet"
	"github.com/grouplog/grouplog/internal/lab/sim/usage"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

// windowRequests is how many of the back office's requests may be in flight for each server during the window.
const windowRequests = 3

const leaderTimeout = time.Minute

// window is a part's play.System.
type window struct {
	*part
	schedule *play.Window
	office   *backOffice
	start    time.Time

	mu       sync.Mutex // guards the rest
	record   partRecord
	receipts map[workload.Write]audit.Receipt
}

// newWindow does all that a part does between preparation and the restart of the servers.
func (p *part) newWindow(ctx context.Context) (*window, error) {
	p.logf("working out the floors, and surveying the groups")
	w := &window{part: p, schedule: p.schedule(), receipts: map[workload.Write]audit.Receipt{}}
	w.record = partRecord{
		Run: fingerprint(p.Scenario), Part: p.share, Events: p.left.Events, WrittenBytes: w.schedule.WrittenBytes(),
		Evidence: audit.Evidence{Tablets: map[int]*audit.Trace{}, Office: map[int][]audit.Receipt{}},
	}
	if p.leads() {
		w.record.Scenario = p.Scenario
	}
	var err error
	w.record.Evidence.Before, err = p.survey(ctx)
	return w, err
}

// awaitCluster waits until the restart has left no trace but cold caches, and notes the splits and merges so far.
func (w *window) awaitCluster(ctx context.Context) (err error) {
	bounded, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	err = cluster.Await(bounded, w.operator.admin, func(s *cluster.Status) string {
		w.record.Shards = len(s.Shards) - int(placement.FirstRegionShard)
		if s.Settled && s.LeadersAway > 0 {
			return fmt.Sprint(s.LeadersAway, " leaders are not back on their usual nodes")
		}
		return cluster.Unsettled(s)
	})
	if err != nil {
		w.logf("going on: %v", err)
	}
	w.record.RegroupedBefore, err = w.operator.regroupings(ctx)
	return err
}

// play plays the window with time 0 at start.
func (w *window) play(ctx context.Context, start time.Time) (err error) {
	w.logf("playing %d reconnects in %v", len(w.tablets), w.w.Window)
	w.start, w.record.Prepared = start, time.Since(w.began)
	group, ctx := errgroup.WithContext(ctx)
	sending, stopSending := context.WithCancel(context.WithoutCancel(ctx))
	defer stopSending()
	w.office, err = w.newBackOffice(sending, windowRequests)
	if err != nil {
		return err
	}
	meter := usage.NewMeter(os.Getpid)
	var events []report.Event
	var results []report.Tablet
	group.Go(func() (err error) { events, err = w.playRegroupings(ctx, start); return err })
	group.Go(func() (err error) {
		defer context.AfterFunc(ctx, stopSending)()
		results, err = w.schedule.Play(ctx, w, start)
		return cmp.Or(err, w.office.Close())
	})
	if err := group.Wait(); err != nil {
		return err
	}
	w.record.Tablets, w.record.Events = results, append(w.record.Events, events...)
	w.record.CPU += meter.Sample().CPU
	for _, region := range w.regions {
		for i, write := range w.w.OfficeWrites(region) {
			receipt := w.receipts[write]
			receipt.Edits = []int{i}
			w.record.Evidence.Office[region] = append(w.record.Evidence.Office[region], receipt)
		}
	}
	return nil
}

// finish looks at the cluster once every part has played and the faults are over.
func (w *window) finish(ctx context.Context) (_ *partRecord, err error) {
	if w.leads() {
		w.record.RegroupedAfter, err = w.operator.regroupings(ctx)
		if err != nil {
			return nil, err
		}
	}
	if err := w.checkPhotos(ctx); err != nil {
		return nil, err
	}
	w.record.Evidence.After, err = w.survey(ctx)
	return &w.record, err
}

// Tablet implements play.System.
func (w *window) Tablet(ctx context.Context, turn play.Turn) report.Tablet {
	t := turn.Tablet
	loaded, err := w.load(t, t.Need)
	if err != nil {
		return turn.Fail(err)
	}
	if len(w.Through) > 0 {
		loaded.Profile.Addresses, loaded.OnlyAddresses = rotated(w.Through, uint64(t.Index)), true
	}
	job := tablet.Job{Tablet: *loaded, Turn: turn, Region: mapping.Region(t.Held[0].Region), Edits: mapping.Edits(w.w, w.w.Edits(t)...)}
	w.forget(t)
	var outcome tablet.Outcome
	var cpu time.Duration
	if w.hasFullCopy(t) || w.Processes > w.FullCopies && w.inShare(t, w.Processes) {
		outcome, cpu = job.Spawn(ctx, w.Binary)
	} else {
		outcome = job.Play(ctx)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.record.Evidence.Tablets[t.Index] = &outcome.Trace
	w.record.CPU += cpu
	return outcome.Tablet
}

// Write implements play.System.
func (w *window) Write(ctx context.Context, writes []workload.Write) error {
	return w.office.send(ctx, single(writes), func(one []workload.Write, receipt audit.Receipt) {
		w.mu.Lock()
		defer w.mu.Unlock()
		receipt.At = time.Since(w.start)
		w.receipts[one[0]] = receipt
	})
}
