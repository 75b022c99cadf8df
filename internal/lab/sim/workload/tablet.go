package workload

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
)

// dropLasts is the length of every drop of a link.
const dropLasts = 5 * time.Second

// Tablet is one reconnect, or one tablet that stays connected.
type Tablet struct {
	Index     int
	Cohort    int           // indexes the scenario's Cohorts
	Need      []Patch       // what it wants, beside the reference records
	Held      []Patch       // what it wanted at its last sync: the same, unless it moved
	Synced    bool          // false: it holds nothing
	Offline   time.Duration // how long before time 0 it last synced
	LinkUp    time.Duration
	EditCount int    // queued
	Live      bool   // its link is up from before time 0
	Calls     []Call // those that it saves while live, in time order

	firstEdit int // numbers the edits across the fleet
	linkSeed  uint64
}

// Home is the tablet's home region.
func (t *Tablet) Home() int { return t.Need[0].Region }

// Patch is Cells consecutive cells of a region's ring, from First.
type Patch struct{ Region, First, Cells int }

// Span is the cells of a region from From up to, but not including, To.
type Span struct{ Region, From, To int }

// Spans turns patches into sorted spans that neither wrap, overlap nor touch.
func (w *Workload) Spans(patches []Patch) []Span {
	var spans []Span
	for _, p := range patches {
		end := p.First + p.Cells
		spans = append(spans, Span{p.Region, p.First, min(end, w.Data.Cells)})
		if end > w.Data.Cells {
			spans = append(spans, Span{p.Region, 0, end - w.Data.Cells})
		}
	}
	slices.SortFunc(spans, func(a, b Span) int { return (a.Region-b.Region)*w.Data.Cells + a.From - b.From })
	joined := spans[:0]
	for _, s := range spans {
		if last := len(joined) - 1; last >= 0 && joined[last].Region == s.Region && s.From <= joined[last].To {
			joined[last].To = max(joined[last].To, s.To)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}

// AllEdits counts the tablet's queued edits and those of its calls.
func (t *Tablet) AllEdits() int {
	if len(t.Calls) == 0 {
		return t.EditCount
	}
	return t.Calls[len(t.Calls)-1].End
}

// Edits returns a tablet's writes in order: those queued, dated at its link-up, and then those of its calls. They all go
// to the region Held[0].
func (w *Workload) Edits(t *Tablet) []Write {
	if t.AllEdits() == 0 {
		return nil
	}
	return slices.Clone(w.windowOf(t.Held[0].Region).edits[t.Index])
}

func (w *Workload) drawEdits(t *Tablet) []Write {
	random, patch := w.stream(tabletEdits, t.Index), t.Held[0]
	edits := make([]Write, t.AllEdits())
	for i := range edits {
		cell := (patch.First + random.IntN(patch.Cells)) % w.Data.Cells
		edits[i] = w.drawWrite(random, patch.Region, cell, byTablet, t.firstEdit+i)
		edits[i].At, edits[i].Writer = t.LinkUp, uint32(t.Index)
	}
	for i := range t.EditCount {
		// They were made one after another while the tablet was away.
		done := (float64(i) + float64(edits[i].Seed>>11)/(1<<53)) / float64(t.EditCount)
		edits[i].Made = -time.Duration((1 - done) * float64(t.Offline))
	}
	for _, call := range t.Calls {
		for i := call.First; i < call.End; i++ {
			edits[i].At, edits[i].Made = call.At, call.At
		}
	}
	return edits
}

// Editors returns the tablets whose edits go to a region.
func (w *Workload) Editors(region int) []*Tablet {
	if region == Reference {
		return nil
	}
	tablets := make([]*Tablet, len(w.editors[region]))
	for i, index := range w.editors[region] {
		tablets[i] = &w.Tablets[index]
	}
	return tablets
}

// Link returns a tablet's link as it is played.
func (w *Workload) Link(t *Tablet) link.Profile {
	c, speed := &w.Cohorts[t.Cohort], w.LinkSpeed
	p := link.Profile{
		RTT:         time.Duration(c.RTTMillis * float64(time.Millisecond) / speed),
		DownRate:    c.DownKbit * 1000 / 8 * speed,
		UpRate:      c.UpKbit * 1000 / 8 * speed,
		DropEvery:   time.Duration(c.DropEverySeconds * float64(time.Second) / speed),
		DropLasts:   time.Duration(float64(dropLasts) / speed),
		SilentDrops: c.SilentDrops,
		SlowStart:   c.SlowStart,
		Seed:        t.linkSeed,
		UpAt:        t.LinkUp,
	}
	if t.Live {
		p.DropsUntil = max(w.Window, 1)
	}
	return p
}

// PastRetention reports whether the log that a tablet needs is gone by time 0.
func (w *Workload) PastRetention(t *Tablet) bool { return t.Synced && t.Offline > w.Retention() }

// drawTablets fills Tablets, and returns the number of their edits, in all and in the hot area. Added readers come
// last, so that they change nothing about the others.
func (w *Workload) drawTablets() (edits, hotEdits int) {
	w.editors = make([][]int32, w.Data.Regions)
	for reader := range w.Readers {
		for cohort, c := range w.Cohorts {
			for range c.Tablets {
				t := w.drawTablet(len(w.Tablets), cohort)
				if reader > 0 {
					t.EditCount, t.Calls = 0, nil
				}
				if region := t.Held[0].Region; t.AllEdits() > 0 {
					w.editors[region] = append(w.editors[region], int32(t.Index))
					t.firstEdit, edits = edits, edits+t.AllEdits()
					if w.IsHot(region) {
						hotEdits += t.AllEdits()
					}
				}
				w.Tablets = append(w.Tablets, t)
			}
		}
	}
	return edits, hotEdits
}

func (w *Workload) drawTablet(index, cohort int) Tablet {
	random, c := w.stream(tabletDraws, index), &w.Cohorts[cohort]
	between := func(low, high int) int { return low + random.IntN(high-low+1) }
	t := Tablet{
		Index: index, Cohort: cohort, Synced: len(c.OfflineHours) > 0, linkSeed: random.Uint64(),
		LinkUp:    w.InWindow(w.byArrival.spread(random.Float64())),
		EditCount: between(c.Edits[0], c.Edits[1]),
		Need:      w.drawPatches(random, c),
	}
	if w.Hot.Regions > 0 && random.Float64() < w.Hot.TabletShare {
		t.Need[0].Region = random.IntN(w.Hot.Regions)
	}
	if c.Live {
		t.Live, t.LinkUp, t.Calls = true, 0, w.drawCalls(index, c, t.EditCount)
	}
	t.Held = t.Need
	if c.Moved {
		t.Held = w.drawPatches(random, c)
	}
	if t.Synced {
		t.Offline = time.Duration(between(scenario.Round(c.OfflineHours[0]*60), scenario.Round(c.OfflineHours[1]*60))) * time.Minute
	}
	return t
}

func (w *Workload) drawPatches(random *rand.Rand, c *scenario.Cohort) []Patch {
	patches := make([]Patch, c.Need[0])
	for i := range patches {
		patches[i] = Patch{w.byWeight.pick(random.Float64()), random.IntN(w.Data.Cells), min(c.Need[1], w.Data.Cells)}
	}
	return patches
}
