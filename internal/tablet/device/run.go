package device

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
)

// run is one call of Sync or Live, over as many requests as it takes.
type run struct {
	device *Device
	goal
	tokens
	backoff    exchange.Backoff
	progressed bool  // in the latest request
	serverTime int64 // the Unix time in the latest Hello
	heardAt    time.Time

	bulkLeft     int64    // bytes of the table that waits while urgent work is done
	downloading  *arrival // that table
	askedAgain   int64    // about the bytes that it has cost to fetch changed groups first; see changed.go
	finished     time.Time
	began        time.Time
	lastEdit     int64
	unsaved      bool // the user has edits up to lastEdit without an answer
	backlogNext  bool // it is the backlog's turn
	sentBacklog  bool // in the latest request
	backlogBytes int
	proxyLimit   int                        // the most bytes of uploads in a request, once a proxy has found one too large
	faults       map[ChainID]int            // transient faults in a row
	sought       map[record.Sequence]sought // by upload; see reached.go
	unasked      []Add                      // likewise
	sums         []Sum                      // see counted.go
	sumsLoaded   bool
	barred       map[ChainID]bool // other users' chains in which the cluster has refused an upload of the run
	declined     map[int64]bool   // calls that the cluster has refused to take before an erase
	leftOut      map[int64]bool   // calls in escrow that the office has had no room for under this token
	stalled      exchange.Backoff // paces a live sync's backlog
	stalledUntil time.Time
	transfers    transfers

	own       []Need                           // the store's
	wanted    []Need                           // those, and then the app's
	seen      int                              // the revision of wanted
	targets   map[record.Table]record.Position // the first position learned
	receipts  map[string]record.Position       // each region's highest
	written   map[record.Table]record.Position // the same for each table, of the uploads that went beside an open reply
	done      map[record.Table]record.Position // the lowest position among a complete table's groups
	goals     map[record.Table]Groups          // see goals.go
	large     map[record.Table]bool            // a side reply has found it so, and it has yet to come
	busy      map[record.Table]bool            // its changes have been too large for a side reply, which is not worth trying again in this sync
	urgent    map[record.Table][]record.Range  // see changed.go
	raised    map[record.Table]*raised         // see raised.go
	levelling map[record.Table]bool            // it has ended with groups apart; true until a reply has begun that takes all to one position
	refused   map[record.Table]error
	repaired  map[record.Table]map[record.GroupID]int
	givenUp   map[record.Table]givenUp

	wholeValues map[record.Table]bool // requests name none of the device's own values in them
	outages     map[record.Table]outage

	strays  []Stray             // that the next request asks about; see strays.go
	located map[sighting]uint64 // their Rows when they were last asked about
	moved   map[Stray]string    // the answers that the store is yet to be told
	// lostSince says that a probe has found an upload lost. A recovery may have kept its edits, which has to be known ahead of their tables.
	lostSince bool

	places map[RecordName]string     // of the strays that have been found
	kept   map[record.Table][]string // see kept.go

	stepFailed    bool                    // a request for only some needs would have purged others; see first.go
	inPart        map[record.Table]bool   // likewise
	refusedBefore map[record.Table]error  // in a live run's earlier rounds
	checkedWith   map[record.Table]string // the token; see unneeded.go

	erasures erasures

	doubted map[ChainID]bool // chains whose last uploads the cluster may have lost; see forks.go
	forked  bool             // it has met a fork, and not caught up since
}

func (d *Device) runOnce(ctx context.Context, r *run, urgent bool) (Result, error) {
	if err := d.lock(ctx, urgent, urgent && r.tell != nil); err != nil {
		return Result{}, err
	}
	defer func() { <-d.syncing }()
	if r.live {
		var cancel context.CancelCauseFunc
		ctx, cancel = d.preemptible(ctx)
		defer cancel(nil)
	}
	defer d.client.Close()
	d.running = r
	defer func() { d.running = nil }()
	d.report(func(s *Status) { s.Result = Result{} })
	r.device, r.backoff = d, exchange.Backoff{First: 100 * time.Millisecond, Longest: 30 * time.Second, Patience: d.config.Patience, Roaming: true}
	r.backlogBytes, r.faults, r.stalled = leastBacklog, map[ChainID]int{}, exchange.Backoff{First: 500 * time.Millisecond, Longest: 30 * time.Second}
	r.leftOut = map[int64]bool{}
	r.wholeValues, r.outages, r.declined = map[record.Table]bool{}, map[record.Table]outage{}, map[int64]bool{}
	r.doubted, r.barred, r.sought = map[ChainID]bool{}, map[ChainID]bool{}, map[record.Sequence]sought{}
	r.located, r.moved = map[sighting]uint64{}, map[Stray]string{}
	r.inPart, r.refusedBefore, r.checkedWith = map[record.Table]bool{}, map[record.Table]error{}, map[record.Table]string{}
	err := r.loop(ctx)
	d.report(func(s *Status) {
		s.Phase, s.Until = Idle, time.Time{}
		if !errors.Is(err, errPreempted) {
			s.Cause = err
		}
	})
	return d.status.Result, err
}

// begin fixes what the run has to reach: what is queued and what is acknowledged now.
func (r *run) begin() (err error) {
	r.device.renew.Store(false)
	r.device.takeEdited()
	r.forgetPositions()
	r.sumsLoaded, r.erasures = false, erasures{}
	maps.Copy(r.refusedBefore, r.refused)
	r.began, r.refused, r.current = time.Now(), map[record.Table]error{}, false
	r.own, err = r.device.store.BeginSync(r.began)
	if err != nil {
		return err
	}
	r.places = map[RecordName]string{}
	if _, err := r.takeUpKept(); err != nil {
		return err
	}
	r.takeUpNeeds()
	for table, g := range r.givenUp {
		if r.began.Before(g.until) {
			r.refused[table] = g.cause
		}
	}
	for table, o := range r.outages {
		if r.began.Before(o.until) {
			r.refused[table] = o.cause
		}
	}
	if r.device.queue.stale {
		if err := r.device.reloadQueue(); err != nil {
			return err
		}
	}
	r.lastEdit, err = r.device.store.LastEdit()
	return err
}

func (r *run) loop(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer r.transfers.wait()
	defer cancel()
	for fresh := true; ; fresh = r.live && (len(r.targets) == 0 || r.sentBacklog && r.allSettled()) {
		if fresh {
			if err := r.begin(); err != nil {
				return err
			}
		}
		r.progressed, r.sentBacklog = false, false
		r.device.enter(Connecting)
		failure := (&reading{run: r, makePlan: r.plan}).request(ctx)
		if r.progressed {
			r.backoff.Reset()
			r.refreshed, r.replaced = false, false
		}
		if r.device.queue.stale { // the store has failed
			return failure
		}
		if errors.Is(failure, errForked) {
			if err := r.followFork(); err != nil {
				return err
			}
			continue
		}
		putOff := r.putOffOutages()
		// A reply that was cut short after its last table has still done the job.
		if failure == nil || putOff || r.progressed && (r.live || exchange.Retryable(failure) || errors.Is(failure, ErrDiskFull)) {
			if ended, err := r.endIfDone(ctx); ended || err != nil {
				return err
			}
		}
		if failure != nil {
			if err := r.recover(ctx, failure); err != nil {
				return err
			}
		}
		if failure != nil && r.live && len(r.targets) > 0 && r.hasOtherToken(ctx, false) {
			r.forgetPositions() // the next user must not wait for the last one's sync to end
		} else if failure != nil && r.live && len(r.outages) > 0 { // new edits may be for a region that works
			if _, err := r.takeUpEdits(ctx); err != nil {
				return err
			}
		}
		r.takeUpNeeds()
	}
}

// endIfDone reports whether the run is over. If all that it lacks is large content that is on its way, it waits for that.
func (r *run) endIfDone(ctx context.Context) (bool, error) {
	more, err := r.unfinished(ctx)
	for err == nil && !more && !r.live && r.transfers.done != nil {
		err = r.awaitTransfer(ctx)
		if err == nil {
			more, err = r.unfinished(ctx)
		}
	}
	if more || err != nil {
		return false, err
	}
	held := len(r.device.tables)
	if err := r.finish(ctx); err != nil {
		return true, err
	}
	if len(r.device.tables) < held && r.retryFullDisk() || r.asksAgain() {
		return false, nil
	}
	if r.live {
		r.forgetPositions()
		return false, nil
	}
	return true, r.refusals()
}

// awaitTransfer waits for news of large content. Another sync may go first meanwhile, so that a slow transfer holds up no download.
func (r *run) awaitTransfer(ctx context.Context) error {
	r.device.enter(Uploading)
	ctx, cancel := r.device.preemptible(ctx)
	defer cancel(nil)
	select {
	case <-r.device.edited:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// unfinished takes up new needs, starts on large uploads, and reports whether another request is due.
func (r *run) unfinished(ctx context.Context) (bool, error) {
	r.takeUpNeeds()
	o, err := r.outboxAndTransfers(ctx)
	if err != nil {
		return true, err
	}
	r.unsaved = o.unsaved
	if !o.empty() || slices.ContainsFunc(r.wanted, func(n Need) bool { return r.due(n, o) }) {
		return true, nil
	}
	if found, err := r.findStrays(false); found || err != nil {
		return true, err
	}
	if parked, err := r.device.store.ParkMisplaced(); !parked || err != nil {
		return false, err
	}
	return r.unfinished(ctx)
}
