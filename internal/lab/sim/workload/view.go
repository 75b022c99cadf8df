package workload

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/records"
)

// stalePerMille is how many patches in a thousand come from a writer who missed the record's last change. Uploads that
// overtake each other in the window add to those, so that about 2% meet a conflict.
const stalePerMille = 15

// view follows one region's records through their writes in order of time, as their writers see them.
type view struct {
	w       *Workload
	written map[Key]seenRecord
}

type seenRecord struct {
	records.Version
	deleted bool
}

// see turns an update of a record with fields into a patch of what its writer saw. One that revives a record stays whole.
func (v *view) see(write Write) Write {
	if write.Op == Create || v.w.IsRaw(write.Key) {
		return write
	}
	last, written := v.written[write.Key]
	if !written {
		last.Version = v.w.startingWrite(write.Key).Version
	}
	v.written[write.Key] = seenRecord{write.Version, write.Op == Delete}
	if write.Op == Update && !last.deleted {
		write.Op, write.Seen = PatchFields, last.Version
		if mix(^write.Seed)%1000 < stalePerMille {
			write.Seen = records.Version{Seed: ^last.Seed, Made: last.Made - time.Hour, Writer: last.Writer + 1}
		}
	}
	return write
}

// regionWindow is all the writes to a region during the window.
type regionWindow struct {
	office []Write
	day    []Write         // after the window
	edits  map[int][]Write // by tablet
}

type lazyWindow struct {
	sync.Once
	*regionWindow
}

func (w *Workload) windowOf(region int) *regionWindow {
	lazy := &w.windows[region-Reference]
	lazy.Do(func() { lazy.regionWindow = w.drawWindow(region) })
	return lazy.regionWindow
}

// Narrow frees the window's writes of all but one part. Its floors have needed those of nearly every region, which take gigabytes.
// Nothing may ask for the window's writes meanwhile, nor for another part's afterwards.
func (w *Workload) Narrow(p Part) {
	for i := range w.windows {
		if r := w.windows[i].regionWindow; r != nil {
			maps.DeleteFunc(r.edits, func(tablet int, _ []Write) bool { return !p.Has(tablet) })
			if !p.Has(max(i+Reference, 0)) {
				r.office, r.day = nil, nil
			}
		}
	}
}

// OfficeWrites returns the back office's writes to a region during the window, in time order.
func (w *Workload) OfficeWrites(region int) []Write { return slices.Clone(w.windowOf(region).office) }

// DayWrites returns a region's writes in a stretch of an ordinary day, which follows the window and counts its own time.
// Those of all regions come at the rate of writes.history_per_day in the whole fleet, even at a small scale.
func (w *Workload) DayWrites(region int) []Write { return slices.Clone(w.windowOf(region).day) }

// DayWriteCount is how many of them there are in all regions.
func (w *Workload) DayWriteCount() (total int) {
	for _, n := range w.day.background {
		total += n
	}
	return total
}

// HasDay reports whether they are enough to tell what one costs. A small fleet's are not.
func (w *Workload) HasDay() bool { return w.DayWriteCount() >= 20 }

// ByTime compares when two writes are sent.
func ByTime(a, b Write) int { return cmp.Compare(a.At, b.At) }

func (w *Workload) drawWindow(region int) *regionWindow {
	r := &regionWindow{edits: map[int][]Write{}, day: slices.Collect(w.dayFeed(region).Until(Forever))}
	r.office = slices.Concat(slices.Collect(w.officeFeed(region).Until(Forever)), w.dispatched[region], w.notices(region))
	slices.SortStableFunc(r.office, ByTime)
	lists := [][]Write{r.office}
	for _, t := range w.Editors(region) {
		r.edits[t.Index] = w.drawEdits(t)
		lists = append(lists, r.edits[t.Index])
	}
	if w.Samples == nil {
		return r
	}
	var all []*Write
	for _, list := range lists {
		for i := range list {
			all = append(all, &list[i])
		}
	}
	slices.SortStableFunc(all, func(a, b *Write) int { return cmp.Compare(a.At, b.At) })
	history := w.HistoryFeed(region)
	for range history.Until(0) {
	}
	for _, write := range all {
		*write = history.view.see(*write)
	}
	for i, write := range r.day {
		r.day[i] = history.view.see(write)
	}
	return r
}
