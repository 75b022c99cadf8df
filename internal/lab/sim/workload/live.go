package workload

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/lab/sim/records"
	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
)

// Call is edits that a live tablet saves together: those of its Edits from First up to, but not including, End.
type Call struct {
	At         time.Duration
	First, End int
}

// CallOf returns the edits that are saved together with one of a tablet's. Each queued edit is a call of its own.
func (t *Tablet) CallOf(edit int) (first, end int) {
	if edit < t.EditCount {
		return edit, edit + 1
	}
	call := t.Calls[sort.Search(len(t.Calls), func(i int) bool { return edit < t.Calls[i].End })]
	return call.First, call.End
}

// drawCalls draws a Poisson process over the stated window. The calls' edits follow so many queued ones.
func (w *Workload) drawCalls(index int, c *scenario.Cohort, queued int) (calls []Call) {
	random, expected := w.stream(tabletCalls, index), c.CallsPerHour*w.Arrival.WindowSeconds/3600
	for at := random.ExpFloat64() / expected; at < 1; at += random.ExpFloat64() / expected {
		count := c.CallEdits[0] + random.IntN(c.CallEdits[1]-c.CallEdits[0]+1)
		calls, queued = append(calls, Call{w.InWindow(at), queued, queued + count}), queued+count
	}
	return calls
}

// drawDispatch draws the updates for live tablets, and sorts them into regions. Added readers get none of their own.
func (w *Workload) drawDispatch() map[int][]Write {
	var crews []Patch
	for _, t := range w.Tablets[:len(w.Tablets)/w.Readers] {
		if t.Live {
			crews = append(crews, t.Need[0])
		}
	}
	random, curve, number := w.stream(dispatchWrites, 0), newWeights(w.Dispatch.Curve), w.TypeNumber(w.Dispatch.Type)
	byRegion := map[int][]Write{}
	for times := (ascending{left: scenario.Round(w.Dispatch.PerSecond * w.Arrival.WindowSeconds * w.Scale)}); times.left > 0 && crews != nil; {
		patch, t := crews[random.IntN(len(crews))], &w.types[number]
		cell := (patch.First + random.IntN(patch.Cells)) % w.Data.Cells
		key := w.startingKey(patch.Region, number, uint64(cell)*uint64(t.perCell)+uint64(w.drawInCell(random, t)))
		at, seed := w.InWindow(curve.spread(times.next(random))), random.Uint64()
		byRegion[patch.Region] = append(byRegion[patch.Region], Write{Key: key, At: at, Dispatch: true, Version: records.Version{Seed: seed, Made: at, Writer: uint32(seed)}})
	}
	return byRegion
}

// notices returns the notices, if the region is theirs.
func (w *Workload) notices(region int) (writes []Write) {
	for i := 0; region == Reference && i < len(w.Notices); i++ {
		key := Key{Region: Reference, Type: int16(w.ReferenceType()), Number: uint64(w.Reference.Records + i)}
		writes = append(writes, Write{Key: key, At: w.InWindow(w.Notices[i].At), Op: Create, Version: records.Version{Seed: w.seed(noticeValues, i)}})
	}
	return writes
}

// IsNotice reports whether a record is a notice. Nothing else creates reference records.
func (w *Workload) IsNotice(k Key) bool {
	return k.Region == Reference && k.Number >= uint64(w.Reference.Records)
}

// Needs reports whether a tablet needs a record.
func (w *Workload) Needs(t *Tablet, k Key) bool { return w.covers(t.Need, int(k.Region), int(k.Cell)) }

// PathTo returns the way to a server over time, from a link whose nearest site is this one. Without a site it is the
// back office's, which is near to them all.
func (w *Workload) PathTo(server int, nearest string) (path link.Path) {
	to := w.Sites.Of(server)
	from := cmp.Or(nearest, to)
	moments := []time.Duration{-Forever}
	for _, e := range w.Events {
		if start, end := w.Span(e); e.Kind.IsOfSites() {
			moments = append(moments, start, end)
		}
	}
	slices.Sort(moments)
	for _, moment := range slices.Compact(moments) {
		inForce := slices.DeleteFunc(slices.Clone(w.Events), func(e scenario.Event) bool {
			start, end := w.Span(e)
			return moment < start || end <= moment
		})
		// The way to another site does not need the nearest one's servers.
		d, dark := w.Sites.Distance(from, to, inForce), w.Sites.Distance(to, to, inForce).Dark
		path = append(path, link.Stretch{From: moment, RTT: time.Duration(float64(d.RTT) / w.LinkSpeed), Jitter: time.Duration(float64(d.Jitter) / w.LinkSpeed), Dark: dark})
	}
	return path
}
