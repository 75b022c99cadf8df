// Package play is the loop that plays a workload's window against any system: it brings each link up on time, sends
// the back office's writes on schedule, and measures the tablets. Preparation and checks belong to the system's driver.
package play

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/lab/sim/report"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

// System is what a window is played against. Its methods are called concurrently.
type System interface {
	// Tablet is called shortly before a link-up. It does what should not be timed, such as opening a store or starting
	// a process, and returns the result of turn.Play.
	Tablet(ctx context.Context, turn Turn) report.Tablet
	// Write saves the back-office writes that have just fallen due, each by itself, and retries until they are
	// acknowledged. An error ends the run.
	Write(ctx context.Context, writes []workload.Write) error
}

const (
	// Lead is how long before its link-up a tablet is handed to the system. Time 0 should be at least this far off.
	Lead = time.Second
	// MeterLead is how long before time 0 the servers' CPU is first read. At time 0 itself, the reading could queue
	// behind the first tablets and miss their work.
	MeterLead = 50 * time.Millisecond
	// officeTick gathers the writes that fall due together into one call.
	officeTick = 5 * time.Millisecond
)

// Window is a share of the window, ready to start.
type Window struct {
	// Clients, if set, measures saturation: it keeps this many reconnects going at once, whatever their link-up times.
	Clients int

	workload *workload.Workload
	tablets  []*workload.Tablet // those that reconnect
	live     []*workload.Tablet // which the system's driver plays
	floors   []workload.Floor
	office   []workload.Write
}

// NewWindow does all the generating for these tablets, and for the back office's writes to these regions, so that
// none of it is timed. w.TabletsOf and w.Regions give them; the zero workload.Part is everything.
func NewWindow(w *workload.Workload, tablets []*workload.Tablet, regions []int) *Window {
	p := &Window{workload: w, office: gather(regions, w.OfficeWrites)}
	for _, t := range tablets {
		if t.Live {
			p.live = append(p.live, t)
		} else {
			p.tablets = append(p.tablets, t)
		}
	}
	slices.SortStableFunc(p.tablets, func(a, b *workload.Tablet) int { return cmp.Compare(a.LinkUp, b.LinkUp) })
	p.floors = w.Floors(p.tablets)
	return p
}

func gather(regions []int, writesTo func(region int) []workload.Write) (writes []workload.Write) {
	for _, region := range regions {
		writes = append(writes, writesTo(region)...)
	}
	slices.SortStableFunc(writes, workload.ByTime)
	return writes
}

// Live returns the share's tablets that stay connected. Play leaves them out.
func (p *Window) Live() []*workload.Tablet { return p.live }

// OfficeRate is the back office's writes a second in this share.
func (p *Window) OfficeRate() float64 {
	return float64(len(p.office)) / max(p.workload.Window, time.Second).Seconds()
}

// Writes is how many writes the share's tablets and back office make.
func (p *Window) Writes() int {
	total := len(p.office)
	for _, t := range slices.Concat(p.tablets, p.live) {
		total += t.AllEdits()
	}
	return total
}

// WrittenBytes is the size of the values that the share's tablets and back office write.
func (p *Window) WrittenBytes() (total int64) {
	add := func(writes []workload.Write) {
		for _, write := range writes {
			total += int64(p.workload.ValueSize(write))
		}
	}
	add(p.office)
	for _, t := range slices.Concat(p.tablets, p.live) {
		add(p.workload.Edits(t))
	}
	return total
}

// Play plays the share with time 0 at start. It returns when every tablet has finished or failed and every write is
// acknowledged.
func (p *Window) Play(ctx context.Context, system System, start time.Time) ([]report.Tablet, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return sendOnTime(ctx, p.office, start, Timeout+p.workload.Window, system.Write) })

	results := make([]report.Tablet, len(p.tablets))
	var tablets errgroup.Group
	if p.Clients > 0 {
		tablets.SetLimit(p.Clients)
		link.SleepUntil(ctx, start)
	}
	for i, t := range p.tablets {
		if ctx.Err() != nil || p.Clients == 0 && !link.SleepUntil(ctx, start.Add(t.LinkUp-Lead)) {
			break
		}
		tablets.Go(func() error {
			played := *t
			if p.Clients > 0 {
				played.LinkUp = time.Since(start)
			}
			results[i] = system.Tablet(ctx, Turn{&played, p.workload.Link(&played), p.floors[i], p.workload.PhotosOf(t), start.Add(played.LinkUp)})
			return nil
		})
	}
	group.Go(func() error { return cmp.Or(tablets.Wait(), ctx.Err()) })
	return results, group.Wait()
}

// Day plays these regions' writes in a stretch of an ordinary day, through a function like System.Write.
func Day(ctx context.Context, w *workload.Workload, regions []int, start time.Time, write func(context.Context, []workload.Write) error) error {
	return sendOnTime(ctx, gather(regions, w.DayWrites), start, Timeout, write)
}

// sendOnTime sends each write when it falls due, without waiting for earlier ones, and returns when all are acknowledged.
func sendOnTime(ctx context.Context, left []workload.Write, start time.Time, timeout time.Duration, write func(context.Context, []workload.Write) error) error {
	group, live := errgroup.WithContext(ctx)
	for len(left) > 0 && link.SleepUntil(live, start.Add(left[0].At.Truncate(officeTick)+officeTick)) {
		n, now := 1, time.Since(start)
		for n < len(left) && left[n].At <= now {
			n++
		}
		due := left[:n]
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(live, timeout)
			defer cancel()
			if err := write(ctx, due); err != nil {
				return fmt.Errorf("back-office write due at %v: %w", due[0].At, err)
			}
			return nil
		})
		left = left[n:]
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
