package route

import (
	"bufio"
	"context"
	"io"
	"time"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/base/priority"
	"github.com/grouplog/grouplog/proto/pb"
)

// About what the slices of the lower classes cost. See priority.Yield.
const (
	uploadCost        = 100 * time.Microsecond // all that a small one takes
	decodeCostPerByte = 50 * time.Nanosecond
	planCost          = 500 * time.Microsecond
	buildCost         = 3 * time.Millisecond
	sliceBytes        = 256 << 10
	sendCost          = 500 * time.Microsecond
)

// Up to the age of bulkGivesWay, a bulk download does not begin while devices are in the waiting room, or edits have waited for lateBacklog.
// Its share of the CPU does not bound what it takes from those, since much of sending is the kernel's work.
// That age outlasts a storm's peak, and leaves most of two minutes.
const bulkGivesWay, lateBacklog = 45 * time.Second, time.Second

// sendWait bounds a wait inside a reply's frame, during which the device hears no heartbeat.
const sendWait = 100 * time.Millisecond

// awaitDecoding returns the context of a call's class, once its uploads may be decoded.
func (r *Router) awaitDecoding(ctx context.Context, call *pb.UploadCall) (context.Context, error) {
	if class := priority.Class(call.Priority); class != priority.Of(ctx) {
		ctx = r.Scheduler.With(ctx, class)
	}
	var cost time.Duration
	for _, s := range call.Submissions {
		cost += uploadCost + time.Duration(len(s.Upload.Content))*decodeCostPerByte
	}
	return ctx, priority.Yield(ctx, cost)
}

// mayBeBulk leaves out the calls that send no records, and those that many wait for: live changes, and replies that will be cached.
func mayBeBulk(call *pb.TablesCall) bool { return !call.HeadsOnly && !call.OnlyChanges && !call.Etag }

// awaitBulkPlan returns the context of a bulk download, once it may be planned. The caller must then release r.bulkPlans.
// Downloads wait here, in order, so that a plan's view of its table is not old by the time that it has its builds.
func (r *Router) awaitBulkPlan(ctx context.Context, call *pb.TablesCall) (context.Context, error) {
	if err := reservationOf(ctx).StartOver(); err != nil {
		return nil, err
	}
	ctx = r.Scheduler.WithAge(ctx, priority.Bulk, time.Duration(call.WaitedMs)*time.Millisecond)
	if err := r.bulkPlans.Acquire(ctx); err != nil {
		return nil, err
	}
	giveWay(ctx, func() bool { return r.budgets.Holding() || r.Scheduler.Lag(priority.Backlog) > lateBacklog })
	if err := priority.Yield(ctx, planCost); err != nil {
		r.bulkPlans.Release()
		return nil, err
	}
	return ctx, nil
}

// giveWay returns once nothing more urgent is late, or a bulk download is old enough, or ctx has ended.
func giveWay(ctx context.Context, late func() bool) {
	for priority.Age(ctx) < bulkGivesWay && late() && loops.Sleep(ctx, 100*time.Millisecond) {
	}
}

// wasteAfter returns planner.Options.Waste for a download that has waited so long. The queue shows that the cores are scarcer than its link,
// on which a second download of the same size would take a few seconds.
func wasteAfter(waited time.Duration) float64 {
	const doublesAfter = 2 * time.Second
	return min(float64(waited)/float64(doublesAfter), 1)
}

// sendInSlices has write give way after each sliceBytes, unless it is interactive.
func sendInSlices(ctx context.Context, w *bufio.Writer, write func(*bufio.Writer) error) error {
	if priority.Of(ctx) == priority.Interactive {
		return write(w)
	}
	sliced := bufio.NewWriter(&slicedWriter{ctx: ctx, out: w})
	if err := write(sliced); err != nil {
		return err
	}
	return sliced.Flush()
}

type slicedWriter struct {
	ctx     context.Context
	out     io.Writer
	written int // in this slice
}

func (s *slicedWriter) Write(p []byte) (int, error) {
	if s.written >= sliceBytes {
		s.written = 0
		priority.YieldWithin(s.ctx, sendCost, sendWait) // it goes on either way
	}
	s.written += len(p)
	return s.out.Write(p)
}
