package check

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/auth"
)

// Options describe a workload, and the cluster that takes it.
type Options struct {
	Admin     *admin.Client
	TLS       *tls.Config
	Addresses func() []string // the nodes that belong to the cluster now, up or not
	// OperatorAddresses is Addresses for nodes that have a port for operators. Only a load with Restores may need it.
	OperatorAddresses func() []string
	Seed              uint64
	// Platform, if set, replaces TCP and App.
	Platform Platform

	Regions int           // default 4
	Probes  int           // default 12
	Pause   time.Duration // a probe's mean wait between syncs; default 40 ms
	Tablets int
	App     []string // the command that calls RunApp
	// OldApp, if set, is App of an earlier release. Half of the tablets begin with it, and half of those change at UpgradeApps.
	OldApp []string
	Dir    string // for the tablets' stores
	// Trim has the log trimmed now and then. That affects the whole cluster; all else stays in regions of the run's own.
	Trim bool
	// Retention, if set, becomes the whole cluster's policy, and must trim the log within the run.
	Retention *Retention
	// Wide adds the JSON interface and its feed, moves between regions, revocation, and copies of tablets that are running.
	Wide bool
	// Crowd has every other device send admission hints, and adds crews whose requests are alike.
	Crowd bool
	// Throng adds so many watchers, which follow referrals and heed Workload.Gather.
	Throng int
	// Lookouts adds a reader for each node, which never writes.
	Lookouts bool
	// Restores has the load last through restores from backup. It replaces all other clients by apps on the library, and an office that moves records.
	Restores bool
	// Postings, with Restores, adds an office whose writes are judged by the moments given to Workload.Restored.
	Postings bool
	// Sought, if set, is the promise that a planted bug breaks. The breach of another then cuts nothing short.
	Sought Promise
	// Deadline is how long everyone may take to finish once the faults have stopped. The default is a minute.
	Deadline time.Duration
}

// Workload is a running load.
type Workload struct {
	Options
	progress     io.Writer // is told how a timed run is going; may be nil
	history      *history
	transport    *http.Transport
	hinting      *http.Transport
	prefix       string // of its regions and devices, so that runs can share a cluster
	allRegions   []string
	appEdits     atomic.Int64
	appsUpgraded atomic.Bool

	devices    map[string]identity
	auditor    identity // may read and write every region
	probes     []*probe
	watchers   []*probe // one for each region, and then the throng's
	throng     throng
	tablets    []*tablet // the history's mutex guards it while workers run
	actors     []actor
	leaver     *technician // with Restores
	bookkeeper *bookkeeper // with Postings
	dispatcher *dispatcher // likewise
	releases   []func()

	workers      errgroup.Group
	stopWork     context.CancelFunc
	watching     sync.WaitGroup
	stopWatching context.CancelFunc

	closingAt atomic.Pointer[[]string] // while the devices finish: the nodes that are up

	quiesce sync.Once
	quiet   bool  // every device has finished
	failure error // of a worker
}

// Start creates the records, which needs a working cluster, and starts the load. The caller must call Finish.
func Start(ctx context.Context, options Options) (*Workload, error) {
	w := &Workload{Options: options, history: newHistory(), devices: map[string]identity{}, prefix: fmt.Sprintf("check-%x-", options.Seed)}
	w.Regions, w.Probes = cmp.Or(w.Regions, 4), cmp.Or(w.Probes, 12)
	w.Pause, w.Deadline = cmp.Or(w.Pause, 40*time.Millisecond), cmp.Or(w.Deadline, time.Minute)
	w.transport = &http.Transport{
		TLSClientConfig: w.TLS, TLSHandshakeTimeout: silence,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, silence)
			defer cancel()
			return w.dial(ctx, address)
		},
		MaxIdleConnsPerHost: w.Probes, DisableCompression: true,
	}
	if w.OperatorAddresses == nil {
		w.OperatorAddresses = w.Addresses
	}
	w.hinting = w.hintingTransport()
	for i := range w.Regions {
		w.allRegions = append(w.allRegions, fmt.Sprint(w.prefix, i))
	}
	random := rand.New(rand.NewPCG(w.Seed, 0))
	prepare := w.prepare
	if w.Restores {
		prepare, w.Tablets = w.prepareRestores, 0
	}
	if err := prepare(ctx, random); err != nil {
		w.release()
		return nil, err
	}

	working, stopWork := context.WithCancel(ctx)
	watching, stopWatching := context.WithCancel(ctx)
	w.stopWork, w.stopWatching = stopWork, stopWatching
	for _, p := range w.probes {
		w.workers.Go(func() error { p.work(working); return nil })
	}
	w.throng.replies, w.throng.disband = context.WithCancel(watching)
	for i, p := range w.watchers {
		if i < w.Regions {
			w.watching.Go(func() { p.watch(watching, "") })
		} else {
			w.watching.Go(func() { w.throng.join(watching, p) })
		}
	}
	for i, t := range w.tablets[:w.Tablets] {
		w.workers.Go(func() error { return t.work(working, i%2 == 0) })
	}
	for _, a := range w.actors {
		w.workers.Go(func() error { a.work(working); return nil })
	}
	if w.Restores {
		w.workers.Go(func() error { w.dispatcher.work(working); return nil })
	}
	if w.Postings {
		w.workers.Go(func() error { w.bookkeeper.work(working); return nil })
	}
	if w.Lookouts {
		for _, address := range w.Addresses() {
			w.workers.Go(func() error { w.lookOut(working, address); return nil })
		}
	}
	w.workers.Go(func() error { w.operate(working, random); return nil })
	return w, nil
}

// prepare makes the devices and the records.
func (w *Workload) prepare(ctx context.Context, random *rand.Rand) (err error) {
	ctx, cancel := context.WithTimeout(ctx, w.Deadline)
	defer cancel()
	enrol := func(kind string, regions ...string) identity {
		who, failure := w.enrol(ctx, kind, regions...)
		err = cmp.Or(err, failure)
		return who
	}
	w.auditor = enrol("auditor", w.allRegions...)
	for i := range w.Probes {
		regions := []string{w.allRegions[i%w.Regions]}
		if other := w.allRegions[random.IntN(w.Regions)]; other != regions[0] {
			regions = append(regions, other)
		}
		w.probes = append(w.probes, w.newProbe(enrol("probe", regions...), child(random)))
	}
	for i := range w.Regions + w.Throng {
		who := enrol("watcher", w.allRegions[i%w.Regions])
		who.referable = i%2 == 0 || i >= w.Regions
		w.watchers = append(w.watchers, w.newProbe(who, child(random)))
	}
	for i := range w.Tablets {
		t, err := w.newTablet(enrol("tablet", w.allRegions[i/2%w.Regions]), child(random))
		if err != nil {
			return err
		}
		t.old, t.upgrades = w.OldApp != nil && i%4 < 2, i%4 == 0
	}
	if err != nil {
		return fmt.Errorf("issue tokens: %w", err)
	}

	loader := w.newProbe(w.auditor, child(random))
	if err := loader.finish(ctx, ""); err != nil {
		return fmt.Errorf("reach the cluster: %w", err)
	}
	if loader.digest.Load() != 0 {
		return errors.New("this seed has run on this cluster before: choose another")
	}
	for range w.loads() {
		for _, t := range loader.copies {
			loader.enqueue(t.region, firstEdits(random, t.table))
		}
		if err := loader.finish(ctx, ""); err != nil {
			return fmt.Errorf("create the records: %w", err)
		}
	}
	if w.Wide {
		err = w.widen(ctx)
	}
	if err == nil && w.Crowd {
		err = w.addCrews(ctx)
	}
	if err == nil && w.Retention != nil {
		err = w.setRetention(ctx)
	}
	return err
}

// enrol makes a device that may read and write these regions.
func (w *Workload) enrol(ctx context.Context, kind string, regions ...string) (identity, error) {
	who := identity{device: fmt.Sprint(w.prefix, kind, len(w.devices)), regions: regions, sendsHint: w.Crowd && len(w.devices)%2 == 1}
	// Half of the devices make calls. A third have a user apart from themselves.
	who.user, who.makesCalls, who.acceptsZstd = who.device, len(w.devices)%4 >= 2, len(w.devices)%8 >= 4
	if len(w.devices)%3 == 1 {
		who.user = "user of " + who.device
	}
	err := w.issueToken(ctx, &who)
	w.devices[who.device] = who
	return who, err
}

func (w *Workload) issueToken(ctx context.Context, who *identity) error {
	claims := auth.Claims{Device: who.device}
	if who.user != who.device {
		claims.User = who.user
	}
	for _, region := range who.regions {
		claims.Read = append(claims.Read, region+"/*")
	}
	claims.Write = claims.Read
	return retry(ctx, func() (err error) {
		who.token, err = w.Admin.IssueToken(ctx, claims)
		return err
	})
}

func (w *Workload) release() {
	for _, t := range w.tablets {
		t.kill()
		t.tap.close()
	}
	for _, release := range w.releases {
		release()
	}
	w.transport.CloseIdleConnections()
}

// Violate records a broken promise that the caller has seen.
func (w *Workload) Violate(promise Promise, format string, args ...any) {
	w.history.violate(promise, format, args...)
}

// Count adds one to a count in the report.
func (w *Workload) Count(what string) { w.Add(what, 1) }

// Add adds to a count in the report.
func (w *Workload) Add(what string, n int) { w.history.count(what, n) }

// Counted returns a count in the report.
func (w *Workload) Counted(what string) (n int) {
	w.history.locked(func() { n = w.history.report.Counts[what] })
	return n
}

// UpgradeApps has some tablets open their stores with App in place of OldApp, when they next start.
func (w *Workload) UpgradeApps() { w.appsUpgraded.Store(true) }

// Progress gives the uploads acknowledged and the violations found so far.
func (w *Workload) Progress() (acknowledged, violations int) {
	w.history.locked(func() {
		acknowledged, violations = w.history.report.Counts[Acknowledged], len(w.history.report.Violations)
	})
	return acknowledged, violations
}

// Decided reports whether the run has its verdict, so that more time would add nothing.
func (w *Workload) Decided() (decided bool) {
	w.history.locked(func() {
		broken := w.history.report.Broken
		decided = w.Sought == "" && len(broken) > 0 || broken[w.Sought] > 0 || broken[Finishes] > 0
	})
	return decided
}

// pagingAddress is anyAddress for a client that needs hundreds of calls in a row to finish. Choosing afresh for each, it would
// spend the deadline on waiting for machines that are gone, which no real client does.
func (w *Workload) pagingAddress(random *rand.Rand) string {
	if up := w.closingAt.Load(); up != nil {
		return (*up)[random.IntN(len(*up))]
	}
	return w.anyAddress(random)
}

func (w *Workload) anyAddress(random *rand.Rand) string {
	addresses := w.Addresses()
	return addresses[random.IntN(len(addresses))]
}

const retryPause = 50 * time.Millisecond

// retry calls try until it succeeds or ctx ends, and then returns the last failure that ctx did not cause.
func retry(ctx context.Context, try func() error) (last error) {
	for {
		err := try()
		if err == nil {
			return nil
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		if !sleep(ctx, retryPause) {
			return last
		}
	}
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

func between(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)+1))
}

// child gives another goroutine a source of its own.
func child(random *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }
