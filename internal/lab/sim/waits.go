package sim

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/audit"
	"github.com/grouplog/grouplog/internal/lab/sim/mapping"
	"github.com/grouplog/grouplog/internal/lab/sim/report"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

// liveTimer works out the live tablets' waits from a run's evidence.
type liveTimer struct {
	w        *workload.Workload
	evidence *audit.Evidence
	legs     []*report.Leg // by tablet; nil for those that reconnect
	minuteOf func(from, until time.Duration) int
}

// addLiveWaits adds the waits for calls and changes to a report that has its events. A change that a sound tablet never got is a violation too.
func addLiveWaits(r *report.Report, w *workload.Workload, e *audit.Evidence) {
	timer, readers := liveTimer{w, e, make([]*report.Leg, len(w.Tablets)), r.LiveMinutes()}, map[int][]*workload.Tablet{}
	for _, t := range w.TabletsOf(workload.Part{}) {
		if !t.Live {
			continue
		}
		timer.legs[t.Index], readers[workload.Reference] = report.NewLeg(w.Link(t), w.Window), append(readers[workload.Reference], t)
		for i, patch := range t.Need {
			if !slices.ContainsFunc(t.Need[:i], func(p workload.Patch) bool { return p.Region == patch.Region }) {
				readers[patch.Region] = append(readers[patch.Region], t)
			}
		}
	}
	var mu sync.Mutex
	_ = forEach(context.Background(), runtime.GOMAXPROCS(0), w.Regions(workload.Part{}), func(_ context.Context, region int) error {
		waits := report.Waits{}
		timer.timeCalls(waits, region)
		lacking := timer.timeChanges(waits, region, readers[region])
		mu.Lock()
		defer mu.Unlock()
		r.Waits.Join(waits)
		for _, index := range slices.Sorted(maps.Keys(lacking)) {
			r.AddViolation(fmt.Sprintf("tablet %d was live and up to date, but never got %d changes to %s", index, lacking[index], mapping.Region(region)))
		}
		return nil // nothing here fails
	})
}

func (l liveTimer) timeCalls(waits report.Waits, region int) {
	for _, t := range l.w.Editors(region) {
		if len(t.Calls) == 0 {
			continue
		}
		edits, receipts := l.w.Edits(t), l.evidence.Tablets[t.Index].Receipts
		for _, call := range t.Calls {
			acknowledged := report.Never
			if i := slices.IndexFunc(receipts, func(r audit.Receipt) bool { return slices.Contains(r.Edits, call.First) }); i >= 0 {
				acknowledged = receipts[i].At
			}
			wait := l.legs[t.Index].CallWait(l.w.SentBytes(edits[call.First:call.End]...), call.At, acknowledged)
			waits.Add(t.Cohort, report.ForCall, l.minuteOf(call.At, acknowledged), wait)
		}
	}
}

// timeChanges returns how many of a region's changes each tablet lacks, though it has not failed.
func (l liveTimer) timeChanges(waits report.Waits, region int, readers []*workload.Tablet) (lacking map[int]int) {
	if len(readers) == 0 {
		return nil
	}
	lacking = map[int]int{}
	var last sending // a reconnect's edits come in a row
	audit.EachChange(l.w, region, l.evidence, readers, func(c *audit.Change) {
		early := c.Writer != nil && c.Writer.Live && c.Edit < c.Writer.EditCount // sent before time 0
		if len(c.Deliveries) == 0 || early {
			return
		}
		if c.Writer == nil || c.Writer.Live || c.Writer != last.writer || c.Acknowledged != last.acknowledged {
			last = l.sendingOf(c)
		}
		bytes, notice := l.w.SentBytes(c.Write), l.w.IsNotice(c.Key)
		for _, d := range c.Deliveries {
			wait, minute := l.legs[d.Tablet.Index].ChangeWait(bytes, last.from, last.needed, d.At), l.minuteOf(last.from, d.At)
			waits.Add(d.Tablet.Cohort, report.ForChange, minute, wait)
			if c.Dispatch {
				waits.Add(d.Tablet.Cohort, report.ForDispatch, minute, wait)
			}
			if notice {
				waits.Add(d.Tablet.Cohort, report.ForNotice, minute, wait)
			}
			if d.At == report.Never && l.evidence.Tablets[d.Tablet.Index].Copies != nil {
				lacking[d.Tablet.Index]++
			}
		}
	})
	return lacking
}

// sending is when a change set out, and what its writer's link needed.
type sending struct {
	writer                     *workload.Tablet
	from, acknowledged, needed time.Duration
}

func (l liveTimer) sendingOf(c *audit.Change) sending {
	s, t := sending{c.Writer, c.At, c.Acknowledged, 0}, c.Writer
	switch {
	case t == nil:
	case t.Live:
		first, end := t.CallOf(c.Edit)
		s.needed = l.legs[t.Index].Sending(l.w.SentBytes(l.w.Edits(t)[first:end]...), c.At, c.Acknowledged)
	default:
		profile := l.w.Link(t)
		profile.UpAt = cmp.Or(l.evidence.Tablets[t.Index].LinkUp, profile.UpAt) // a search for saturation moves it
		s.from, s.needed = profile.UpAt, report.NewLeg(profile, c.Acknowledged).SendingQueue(l.w.SentBytes(l.w.Edits(t)...), c.Acknowledged)
	}
	return s
}
