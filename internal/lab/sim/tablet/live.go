package tablet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/sim/audit"
	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/lab/sim/report"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// Live is a tablet that stays connected, in this process. It saves its calls on time.
type Live struct {
	job      *Job
	store    store
	device   *device.Device
	link     *link.Link
	stop     context.CancelFunc
	running  sync.WaitGroup
	begins   chan time.Time
	receipts receipts

	connected chan struct{}
	connect   func()

	// Only the sync's goroutine uses these, until it has ended.
	witness     *audit.Witness
	lastFailure error

	halting sync.Once
	last    LiveState // when it halted

	mu     sync.Mutex // guards the rest
	zero   time.Time
	result report.Tablet
	state  LiveState
	idle   idleMeter
}

// LiveState says how far a live tablet is.
type LiveState struct {
	Ended      bool // by a failure
	UpToDate   bool // as far as it knows
	Unanswered int  // edits, those of calls to come included
	LastNews   time.Time
}

// GoLive connects the tablet before time 0, with its queued edits. The caller must Stop it.
func (j *Job) GoLive(ctx context.Context) (l *Live, err error) {
	t := j.Turn.Tablet
	l = &Live{job: j, begins: make(chan time.Time, 1), connected: make(chan struct{})}
	l.connect = sync.OnceFunc(func() { close(l.connected) })
	l.result.Index = t.Index
	l.receipts.unanswered.Store(int64(len(j.Edits)))
	l.store, err = j.open()
	if err != nil {
		return nil, err
	}
	_, err = l.store.Enqueue(j.Region, j.Edits[:t.EditCount]...)
	if err == nil {
		l.device, err = j.engine(l.store, l.config())
	}
	if err != nil {
		return nil, errors.Join(err, l.store.Close())
	}
	j.Memory = Memory{}
	l.witness, l.link = audit.NewWitness(0, l.device.Tables()), link.Early(j.Turn.Profile)
	ctx, l.stop = context.WithCancel(ctx)
	l.running.Go(func() { l.fail(ctx, l.device.Live(ctx)) })
	l.running.Go(func() { l.fail(ctx, l.use(ctx)) })
	return l, nil
}

// awaitConnected reports whether the tablet has been up to date, or has failed, within a time.
func (l *Live) awaitConnected(ctx context.Context, patience time.Duration) bool {
	select {
	case <-l.connected:
		return true
	case <-ctx.Done():
	case <-time.After(patience):
	}
	return false
}

// Begin tells the tablet of time 0, before it.
func (l *Live) Begin(zero time.Time) {
	l.link.Begin(zero)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.zero = zero
	l.begins <- zero
}

// State returns how far the tablet is.
func (l *Live) State() LiveState {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.state.Unanswered = int(l.receipts.unanswered.Load())
	return l.state
}

// use does what the tablet's user and operating system do: it saves the calls, and announces the link's returns.
func (l *Live) use(ctx context.Context) error {
	calls, next := l.job.Turn.Tablet.Calls, time.NewTimer(workload.Forever)
	var zero time.Time
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-l.link.Back():
			l.device.LinkUp()
		case zero = <-l.begins:
		case <-next.C:
			l.note(func(now time.Duration) { l.result.Late = max(l.result.Late, now-calls[0].At); l.idle.busy() })
			if _, err := l.store.EnqueueTogether(l.job.Region, l.job.Edits[calls[0].First:calls[0].End]...); err != nil {
				return fmt.Errorf("save a call: %w", err)
			}
			l.device.Edited()
			calls = calls[1:]
		}
		if len(calls) > 0 {
			next.Reset(time.Until(zero.Add(calls[0].At)))
		}
	}
}

func (l *Live) fail(ctx context.Context, err error) {
	if ctx.Err() == nil {
		l.note(func(time.Duration) { l.result.Failure, l.state.Ended = fmt.Sprint(err), true })
		l.connect()
	}
}

// note changes the tablet's record under its lock. While time 0 is unknown, now is long before it.
func (l *Live) note(change func(now time.Duration)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.zero.IsZero() {
		change(-time.Hour)
	} else {
		change(time.Since(l.zero))
	}
}

func (l *Live) config() device.Config {
	return device.Config{
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := l.receipts.dial(ctx, l.link, &l.job.Tablet, address)
			if err != nil {
				return nil, err
			}
			return watchedConn{conn, l.read}, nil
		},
		Observer: device.Observer{
			Receipt: l.acknowledged, Commit: l.committed, Status: l.statusChanged,
			Repeated: func(upload *device.Upload, receipt *pb.Receipt) {
				l.note(func(time.Duration) { l.witness.Repeated(upload.Edits, receipt) })
			},
			Part:    func(table record.Table, part *pb.Part) { l.witness.Announced(table, part) },
			Repair:  func(record.Table, error) { l.witness.Repairs++ },
			Failure: func(_ string, cause error) { l.lastFailure = cause },
		},
	}
}

func (l *Live) read(n int) {
	l.note(func(time.Duration) { l.idle.read(time.Now(), l.link.Carried()-int64(n), l.state.UpToDate) })
}

func (l *Live) acknowledged(upload *device.Upload, receipt *pb.Receipt) {
	if receipt.Error != nil {
		return
	}
	l.note(func(now time.Duration) {
		l.idle.busy()
		l.receipts.answered(l.witness.Acknowledged(upload.Edits, receipt, now))
		l.state.LastNews, l.result.Time = time.Now(), now
		if now >= 0 {
			l.result.ReceiptWait = max(l.result.ReceiptWait, l.link.Turnaround())
		}
	})
}

func (l *Live) committed(c *device.Commit) {
	l.note(func(now time.Duration) {
		l.witness.Committed(c)
		if len(c.Apply) > 0 {
			l.idle.busy()
			l.witness.Followed(l.job.Needs, c, now)
			l.state.LastNews, l.result.Time = time.Now(), now
		}
	})
}

func (l *Live) statusChanged(s device.Status) {
	l.note(func(now time.Duration) {
		l.state.UpToDate = s.Phase == device.UpToDate
		holdsReply := len(l.result.LiveTurns)%2 == 1
		if !holdsReply && l.state.UpToDate || holdsReply && slices.Contains([]device.Phase{device.Connecting, device.BackingOff, device.NoLink, device.Idle}, s.Phase) {
			l.result.LiveTurns = append(l.result.LiveTurns, now)
			l.idle.busy()
		}
	})
	if s.Phase == device.UpToDate {
		l.connect()
	}
}

// EndUploads fails the tablet if it still has edits unanswered, and collects their receipts. It writes nothing after that.
func (l *Live) EndUploads(ctx context.Context) {
	unanswered := l.State().Unanswered
	if unanswered == 0 {
		return
	}
	l.stop()
	l.running.Wait()
	result := l.result
	result.Failure = cmp.Or(result.Failure, l.behind(unanswered).Error())
	l.receipts.collect(ctx, l.device)
	l.note(func(time.Duration) { l.result, l.state.Ended = result, true })
}

func (l *Live) behind(unanswered int) error {
	return fmt.Errorf("it ended behind the servers, with %d edits unanswered (last failure: %v)", unanswered, l.lastFailure) //nolint:errorlint // it may be nil
}

// halt ends the tablet's part in the run, and returns how far it was then. It may be called again.
func (l *Live) halt() LiveState {
	l.halting.Do(func() {
		l.last = l.State()
		l.note(func(time.Duration) { l.idle.settle(l.link.Carried()) })
		l.stop()
	})
	return l.last
}

// Stop ends the tablet, which has failed unless its edits were answered and it was up to date when it halted.
func (l *Live) Stop() Outcome {
	state := l.halt()
	l.running.Wait()
	l.link.Close()
	var err error
	switch held := l.device.Tables(); {
	case state.Ended:
	case state.Unanswered > 0 || !state.UpToDate:
		err = l.behind(state.Unanswered)
	default:
		l.witness.Finished(l.job.Needs, held)
		err = l.store.inspect(l.witness, l.job.Needs, held)
	}
	if err := errors.Join(err, l.store.Close()); err != nil {
		l.result.Failure = err.Error()
	}
	l.result.Link, l.result.Idle = l.link.Stats(), l.idle.total
	return Outcome{l.result, l.witness.Trace}
}
