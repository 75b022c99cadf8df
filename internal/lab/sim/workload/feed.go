package workload

import (
	"iter"
	"math"
	"math/rand/v2"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/records"
)

// Forever is later than every write.
const Forever = time.Duration(math.MaxInt64)

// source says who makes a write. It keeps the numbers of created records apart.
type source uint64

const (
	byHistory source = iota
	byOffice
	byTablet
	sources
)

// Feed generates one region's background and storm writes of one period, in time order. It is not safe for
// concurrent use.
type Feed struct {
	background, storm series
	// Calm leaves out the storm feed's writes while it is set.
	Calm bool
	view *view // nil leaves updates as they were drawn
}

// series is a run of writes in time order, of which only the next is held.
type series struct {
	random *rand.Rand
	times  ascending
	at     func(u float64) time.Duration
	draw   func(random *rand.Rand, n int) Write
	drawn  int
	next   Write
}

func (s *series) advance() {
	if s.times.left == 0 {
		s.next.At = Forever
		return
	}
	s.next = s.draw(s.random, s.drawn)
	s.next.At = s.at(s.times.next(s.random))
	s.next.Made, s.next.Writer = s.next.At, uint32(s.next.Seed)
	s.drawn++
}

// Until yields the writes up to and including a moment that the feed has not yielded yet.
func (f *Feed) Until(moment time.Duration) iter.Seq[Write] {
	return func(yield func(Write) bool) {
		for {
			s := &f.background
			if f.storm.next.At < s.next.At {
				s = &f.storm
			}
			write := s.next
			if write.At == Forever || write.At > moment {
				return
			}
			s.advance()
			if s == &f.storm && f.Calm {
				continue
			}
			if f.view != nil {
				write = f.view.see(write)
			}
			if !yield(write) {
				return
			}
		}
	}
}

// HistoryFeed returns a region's writes between the start of the history and time 0, both ends left out.
func (w *Workload) HistoryFeed(region int) *Feed {
	length := w.History()
	at := func(u float64) time.Duration { return min(-1, 1-length+time.Duration(u*float64(length))) }
	feed := newFeed(
		w.background(historyWrites, region, w.history, byHistory, at),
		w.storm(historyStorm, region, 0, w.stormIn(w.history, region), at))
	feed.view = &view{w, map[Key]seenRecord{}}
	return feed
}

func (w *Workload) officeFeed(region int) *Feed {
	likeArrivals := func(u float64) time.Duration { return w.InWindow(w.byArrival.spread(u)) }
	return newFeed(
		w.background(windowWrites, region, w.window, byOffice, w.InWindow),
		w.storm(windowStorm, region, w.stormIn(w.history, region), w.stormIn(w.window, region), likeArrivals))
}

func (w *Workload) dayFeed(region int) *Feed {
	s := w.background(dayWrites, region, w.day, byOffice, func(u float64) time.Duration { return time.Duration(u * float64(w.DayStretch())) })
	if region == Reference {
		s.times.left = 0
	} else {
		s.drawn = w.window.background[region] // so that it creates other records than the window did
	}
	return newFeed(s, series{})
}

func newFeed(background, storm series) *Feed {
	background.advance()
	storm.advance()
	return &Feed{background: background, storm: storm}
}

func (w *Workload) background(p purpose, region int, counts period, by source, at func(float64) time.Duration) series {
	s := series{random: w.stream(p, region), at: at}
	if region == Reference {
		s.times.left = counts.reference
		s.draw = func(random *rand.Rand, _ int) Write {
			key := w.startingKey(Reference, w.ReferenceType(), random.Uint64N(uint64(w.Reference.Records)))
			return Write{Key: key, Version: records.Version{Seed: random.Uint64()}}
		}
		return s
	}
	s.times.left = counts.background[region]
	s.draw = func(random *rand.Rand, n int) Write {
		return w.drawWrite(random, region, random.IntN(w.Data.Cells), by, n)
	}
	return s
}

// storm returns count updates that cycle through the region's starting records, taking up the cycle after skip.
func (w *Workload) storm(p purpose, region, skip, count int, at func(float64) time.Duration) series {
	if count == 0 {
		return series{}
	}
	var order []Key
	for write := range w.Starting(region) {
		order = append(order, write.Key)
	}
	w.stream(stormOrder, region).Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	return series{random: w.stream(p, region), times: ascending{left: count}, at: at, draw: func(random *rand.Rand, n int) Write {
		return Write{Key: order[(skip+n)%len(order)], Version: records.Version{Seed: random.Uint64()}}
	}}
}

// drawWrite draws a write to a cell. The source's n-th write gets a number of its own if it creates a record.
func (w *Workload) drawWrite(random *rand.Rand, region, cell int, by source, n int) Write {
	number := w.byType.pick(random.Float64())
	t := &w.types[number]
	write := Write{
		Key: Key{Region: int32(region), Cell: int32(cell), Type: int16(number)},
		Op:  Op(w.byOp.pick(random.Float64())), Version: records.Version{Seed: random.Uint64()},
	}
	if write.Op == Create {
		write.Number = t.starting + uint64(n)*uint64(sources) + uint64(by)
	} else {
		write.Number = uint64(cell)*uint64(t.perCell) + uint64(w.drawInCell(random, t))
	}
	return write
}

// drawInCell draws one of a cell's starting records.
func (w *Workload) drawInCell(random *rand.Rand, t *valueType) int {
	return min(t.perCell-1, int(float64(t.perCell)*math.Pow(random.Float64(), w.Writes.Focus)))
}
