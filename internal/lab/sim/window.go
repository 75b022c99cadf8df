package sim

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/lab/sim/audit"
	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/lab/sim/mapping"
	"github.com/grouplog/grouplog/internal/lab/sim/play"
	"github.com/grouplog/grouplog/internal/lab/sim/report"
	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
	"github.com/grouplog/grouplog/internal/lab/sim/tablet"
	"github.com/grouplog/grouplog/internal/lab/sim/usage"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

const (
	// windowRequests is how many of the back office's requests may be in flight for each server during the window.
	windowRequests = 3
	// With live tablets, a part has a request for each of its writes in officeHeadroom, up to a limit.
	officeHeadroom, mostOfficeRequests = 2 * time.Second, 1000
)

const leaderTimeout = time.Minute

// window is a part's play.System.
type window struct {
	*part
	schedule *play.Window
	office   *backOffice
	hosts    *tablet.Hosts
	start    time.Time
	paths    [scenario.Zones]map[string]link.Path // by the home region's zone

	mu       sync.Mutex // guards the rest
	record   partRecord
	receipts map[workload.Write]audit.Receipt
}

// newWindow does all that a part does between preparation and the restart of the servers. The caller must close its hosts.
func (p *part) newWindow(ctx context.Context) (*window, error) {
	p.logf("working out the floors, and surveying the groups")
	w := &window{part: p, schedule: p.schedule(), receipts: map[workload.Write]audit.Receipt{}}
	w.hosts = &tablet.Hosts{Binary: p.Binary, Files: p.filesForTablets, Broke: p.broke}
	w.record = partRecord{
		Run: fingerprint(p.Scenario), Part: p.share, Events: p.left.Events, WrittenBytes: w.schedule.WrittenBytes(),
		Evidence: audit.Evidence{Tablets: map[int]*audit.Trace{}, Office: map[int][]audit.Receipt{}},
	}
	for zone := range w.paths {
		w.paths[zone] = p.pathsFrom(p.w.Sites.Of(zone))
	}
	if p.leads() {
		w.record.Scenario = p.Scenario
	}
	var err error
	w.record.Evidence.Before, err = p.survey(ctx)
	return w, err
}

// pathsFrom returns the ways to the servers from a site, by the address that is dialled.
func (p *part) pathsFrom(site string) map[string]link.Path {
	if p.w.Sites.Zones == nil {
		return nil
	}
	paths := map[string]link.Path{}
	for server, address := range p.operator.addresses {
		paths[p.routes.To(address)] = p.w.PathTo(server, site)
	}
	return paths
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

// play plays the window with time 0 at start. The live tablets are connected.
func (w *window) play(ctx context.Context, start time.Time) error {
	w.logf("playing %d reconnects in %v", len(w.tablets)-len(w.schedule.Live()), w.w.Window)
	w.start, w.record.Prepared = start, time.Since(w.began)
	if err := w.hosts.Begin(ctx, start); err != nil {
		return err
	}
	meter := usage.NewMeter(os.Getpid)
	defer background(ctx, meter.Run)()
	group, live := errgroup.WithContext(ctx)
	var events []report.Event
	group.Go(func() (err error) { events, err = w.playRegroupings(live, start); return err })
	group.Go(func() error { return w.playSchedule(live) })
	if err := inOrder(group.Wait, func() error { return w.drainLive(ctx) }); err != nil {
		return err
	}
	own := meter.Sample()
	hosts, processes := w.hosts.Usage()
	w.record.CPU, w.record.PeakRSS, w.record.Processes = w.record.CPU+own.CPU+hosts.CPU, own.PeakRSS+hosts.PeakRSS, processes
	w.record.Events = append(w.record.Events, events...)
	if err := w.stopLive(ctx); err != nil {
		return err
	}
	w.hosts.Close()
	for _, region := range w.regions {
		for i, write := range w.w.OfficeWrites(region) {
			receipt := w.receipts[write]
			receipt.Edits = []int{i}
			w.record.Evidence.Office[region] = append(w.record.Evidence.Office[region], receipt)
		}
	}
	return nil
}

// playSchedule plays the reconnects and the back office.
func (w *window) playSchedule(ctx context.Context) (err error) {
	o := officeOptions{inFlight: w.shareOf(windowRequests)}
	if w.w.HasLive() { // its writes are timed then, so few should wait for a request that a fault holds up
		o.inFlight = max(o.inFlight, min(int(w.schedule.OfficeRate()*officeHeadroom.Seconds()), mostOfficeRequests))
	}
	if slices.ContainsFunc(w.w.Events, func(e scenario.Event) bool { return e.Kind == scenario.DarkSite }) {
		const unlimited = 1e12
		officeLink := link.New(link.Profile{DownRate: unlimited, UpRate: unlimited, Paths: w.pathsFrom("")}, w.start)
		defer officeLink.Close()
		o.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			return officeLink.Dial(ctx, network, w.routes.To(address))
		}
	}
	w.office, err = w.newBackOffice(ctx, o)
	if err != nil {
		return err
	}
	w.record.Tablets, err = w.schedule.Play(ctx, w, w.start)
	return cmp.Or(err, w.office.Close())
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

// job returns a tablet as it was left, with its edits, and with its link leading to the sites.
func (w *window) job(turn play.Turn) (*tablet.Job, error) {
	t := turn.Tablet
	turn.Profile.Paths = w.paths[t.Home()%scenario.Zones]
	loaded, err := w.load(t, t.Need)
	if err != nil {
		return nil, err
	}
	if len(w.Through) > 0 {
		loaded.Profile.Addresses, loaded.OnlyAddresses = rotated(w.Through, uint64(t.Index)), true
	}
	w.forget(t)
	return &tablet.Job{Tablet: *loaded, Turn: turn, Region: mapping.Region(t.Held[0].Region), Edits: mapping.Edits(w.w, w.w.Edits(t)...)}, nil
}

// Tablet implements play.System.
func (w *window) Tablet(ctx context.Context, turn play.Turn) report.Tablet {
	t := turn.Tablet
	job, err := w.job(turn)
	if err != nil {
		return turn.Fail(err)
	}
	var outcome *tablet.Outcome
	var cpu time.Duration
	if w.hasFullCopy(t) || w.Processes > w.FullCopies && w.inShare(t, w.Processes) {
		outcome, cpu, err = job.Spawn(ctx, w.Binary)
	} else {
		outcome, err = w.hosts.Play(ctx, job)
	}
	if err != nil {
		w.broke(err)
		return turn.Fail(err)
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
