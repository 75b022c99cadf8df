package workload

import (
	"cmp"
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/lab/sim/link"
)

// Floor is what a tablet's link alone needs, for its needed cells and for the whole of the regions that they are in.
type Floor struct {
	UpBytes, NeedBytes, RegionBytes int64
	Need, Region                    time.Duration
	Unbroken                        time.Duration // Need, had the link never dropped
	PerDrop                         time.Duration // what a drop costs any client
}

// Floors returns the floor of each of the tablets. It replays only the regions that they need.
func (w *Workload) Floors(tablets []*Tablet) []Floor {
	lacks := make([]lacking, len(tablets))
	visits := map[int][]visit{}
	for i, t := range tablets {
		lacks[i].need.entries, lacks[i].region.entries = make([]entries, len(w.types)), make([]entries, len(w.types))
		visits[Reference] = append(visits[Reference], visit{t, &lacks[i]})
		for j, patch := range t.Need {
			if !touches(t.Need[:j], patch.Region) {
				visits[patch.Region] = append(visits[patch.Region], visit{t, &lacks[i]})
			}
		}
	}
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for region, list := range visits {
		workers.Go(func() error { w.addLacking(region, list); return nil })
	}
	curves := make([][entrySorts]curve, len(w.types))
	for number := range w.types {
		if w.HasFields(number) && w.types[number].starting > 0 {
			workers.Go(func() error { curves[number] = w.measureCurves(number); return nil })
		}
	}
	_ = workers.Wait() // no worker fails

	floors := make([]Floor, len(tablets))
	for i, t := range tablets {
		workers.Go(func() error {
			f, p := &floors[i], w.Link(t)
			f.UpBytes, f.NeedBytes, f.RegionBytes = w.SentBytes(w.Edits(t)...), lacks[i].need.bytes(curves), lacks[i].region.bytes(curves)
			f.Unbroken, f.PerDrop = unbrokenTime(p, f.UpBytes, f.NeedBytes), p.DropLasts+3*p.RTT+p.SlowStartDelay(f.NeedBytes, p.DownRate)
			f.Need, f.Region = f.withDrops(p, f.Unbroken), f.withDrops(p, unbrokenTime(p, f.UpBytes, f.RegionBytes))
			return nil
		})
	}
	_ = workers.Wait()
	return floors
}

// SentBytes is what a floor counts for writes that travel together.
func (w *Workload) SentBytes(writes ...Write) (total int64) {
	var streamed []Write
	for _, edit := range writes {
		if !w.IsRaw(edit.Key) {
			streamed = append(streamed, edit)
		} else {
			total += w.FloorBytes(edit)
		}
	}
	return total + w.streamSize(streamed)
}

// longestFloor ends the count on a link that drops more often than it can open a connection.
const longestFloor = 24 * time.Hour

func unbrokenTime(p link.Profile, upBytes, downBytes int64) time.Duration {
	return 3*p.RTT + p.TransferTime(upBytes, downBytes)
}

func (f *Floor) withDrops(p link.Profile, floor time.Duration) time.Duration {
	for drop := range p.Drops() {
		if drop.At >= floor || floor > longestFloor {
			break
		}
		floor += f.PerDrop
	}
	return floor
}

// download is what a tablet has to fetch.
type download struct {
	raw     int64
	entries []entries // by type
}

func (d *download) bytes(curves [][entrySorts]curve) int64 {
	total := d.raw
	for number, counts := range d.entries {
		for sort, n := range counts {
			total += curves[number][sort].at(n)
		}
	}
	return total
}

// add adds what has changed in a cell since a moment, or all of it if the tablet does not hold it.
func (d *download) add(cell *cellLedger, holds bool, since time.Duration) {
	if holds {
		d.raw += cell.changedSince(since)
	} else {
		d.raw += cell.live
	}
	for number := range cell.tables {
		table := &cell.tables[number]
		if !holds {
			d.entries[number][snapshotted] += table.live
			continue
		}
		for sort, times := range table.times {
			d.entries[number][sort] += len(times) - upTo(times, since)
		}
	}
}

// lacking is what a tablet lacks of its needed cells and of their regions.
type lacking struct {
	sync.Mutex
	need, region download
}

type visit struct {
	*Tablet
	lacks *lacking
}

// addLacking replays a region up to each visitor's link-up, and adds what that visitor lacks.
func (w *Workload) addLacking(region int, visits []visit) {
	writes := w.OfficeWrites(region)
	for _, t := range w.Editors(region) {
		writes = append(writes, w.Edits(t)...)
	}
	slices.SortStableFunc(writes, ByTime)
	slices.SortFunc(visits, func(a, b visit) int { return cmp.Compare(a.LinkUp, b.LinkUp) })

	l := ledger{w: w, cells: make([]cellLedger, w.Data.Cells), newest: map[Key]entry{}}
	for i := range l.cells {
		l.cells[i].tables = make([]tableLedger, len(w.types))
	}
	for write := range w.Starting(region) {
		if cell := &l.cells[write.Cell]; w.HasFields(int(write.Type)) {
			cell.tables[write.Type].live++
		} else {
			cell.live += w.FloorBytes(write)
		}
	}
	for write := range w.HistoryFeed(region).Until(0) {
		l.apply(write)
	}
	for _, v := range visits {
		for ; len(writes) > 0 && writes[0].At < v.LinkUp; writes = writes[1:] {
			l.apply(writes[0])
		}
		current := v.Synced && !w.PastRetention(v.Tablet)
		holdsRegion := current && touches(v.Held, region)
		v.lacks.Lock()
		for cell := range l.cells {
			v.lacks.region.add(&l.cells[cell], holdsRegion, -v.Offline)
			if w.covers(v.Need, region, cell) {
				v.lacks.need.add(&l.cells[cell], current && w.covers(v.Held, region, cell), -v.Offline)
			}
		}
		v.lacks.Unlock()
	}
}

func touches(patches []Patch, region int) bool {
	return region == Reference || slices.ContainsFunc(patches, func(p Patch) bool { return p.Region == region })
}

func (w *Workload) covers(patches []Patch, region, cell int) bool {
	return region == Reference || slices.ContainsFunc(patches, func(p Patch) bool {
		return p.Region == region && (cell-p.First+w.Data.Cells)%w.Data.Cells < p.Cells
	})
}

// ledger follows one region through time, in the bytes that a floor counts.
type ledger struct {
	w      *Workload
	cells  []cellLedger
	newest map[Key]entry
}

// entry is a record's newest write.
type entry struct {
	position    int // in its cell's ledger, from 1
	bytes, live int64
}

// cellLedger lists a cell's writes of raw bytes in time order. Only each record's newest write has its bytes in the Fenwick tree,
// so the bytes changed since any moment are the sum of a suffix.
type cellLedger struct {
	live   int64
	times  []time.Duration
	tree   []int64
	tables []tableLedger // by type
}

// tableLedger lists a cell's writes to records of one type with fields. Every one of them counts.
type tableLedger struct {
	live  int
	times [entrySorts][]time.Duration
}

func (l *ledger) apply(write Write) {
	if !l.w.IsRaw(write.Key) {
		l.applyFields(write)
	} else {
		l.applyRaw(write)
	}
}

func (l *ledger) applyFields(write Write) {
	table := &l.cells[write.Cell].tables[write.Type]
	old, written := l.newest[write.Key]
	if !written && write.Op != Create {
		old.live = 1
	}
	var now entry
	if write.Op != Delete {
		now.live = 1
	}
	l.newest[write.Key] = now
	table.live += int(now.live - old.live)
	table.times[sortOf(write.Op)] = append(table.times[sortOf(write.Op)], write.At)
}

func (l *ledger) applyRaw(write Write) {
	cell := &l.cells[write.Cell]
	if old, ok := l.newest[write.Key]; ok {
		cell.live -= old.live
		for i := old.position; i <= len(cell.tree); i += i & -i {
			cell.tree[i-1] -= old.bytes
		}
	} else if original, ok := l.w.Original(write.Key); ok {
		cell.live -= l.w.FloorBytes(original)
	}
	e := entry{position: len(cell.tree) + 1, bytes: l.w.FloorBytes(write)}
	if write.Op != Delete {
		e.live = e.bytes
	}
	l.newest[write.Key] = e
	cell.live += e.live
	cell.times = append(cell.times, write.At)
	cell.tree = append(cell.tree, e.bytes+cell.sum(e.position-1)-cell.sum(e.position&(e.position-1)))
}

// sum adds up the first n writes.
func (c *cellLedger) sum(n int) (bytes int64) {
	for ; n > 0; n &= n - 1 {
		bytes += c.tree[n-1]
	}
	return bytes
}

func (c *cellLedger) changedSince(moment time.Duration) int64 {
	return c.sum(len(c.times)) - c.sum(upTo(c.times, moment))
}

// upTo counts the sorted times up to and including a moment.
func upTo(times []time.Duration, moment time.Duration) int {
	return sort.Search(len(times), func(i int) bool { return times[i] > moment })
}
