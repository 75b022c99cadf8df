package report

import (
	"math"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

// A wait is a time less what the links alone need for it. scenarios/REPORT.md defines the three kinds.

const (
	// Never is the moment at which something arrives that does not.
	Never = workload.Forever
	// silentNotice is how long a live tablet is allowed to notice a silent drop.
	silentNotice = 10 * time.Second
	// A connection takes this many round trips to open, and one more for its first answer.
	openingTrips = 2
)

// Leg is a tablet's link, as one of those that a change or a call crosses.
type Leg struct {
	link.Profile
	drops []link.Drop // counted from time 0
}

// NewLeg works out a link's drops up to a moment.
func NewLeg(p link.Profile, until time.Duration) *Leg {
	l := &Leg{Profile: p}
	for drop := range p.Drops() {
		drop.At += p.UpAt
		if drop.At > until {
			break
		}
		l.drops = append(l.drops, drop)
	}
	return l
}

// oneWay is what the link needs to carry some bytes in one direction, and to get over its drops between two moments.
func (l *Leg) oneWay(bytes int64, rate float64, from, until time.Duration) time.Duration {
	needed := l.RTT/2 + time.Duration(floorAllowance*float64(bytes)/rate*float64(time.Second))
	for _, drop := range l.drops {
		outage := l.DropLasts
		if drop.Silent {
			outage += silentNotice
		}
		if drop.At <= until && from <= drop.At+outage {
			needed += outage + (openingTrips+1)*l.RTT
		}
	}
	return needed
}

// Sending is what a live tablet's link needs to get a call to the servers.
func (l *Leg) Sending(bytes int64, saved, acknowledged time.Duration) time.Duration {
	return l.oneWay(bytes, l.UpRate, saved, acknowledged)
}

// SendingQueue is the same for the queue of a tablet that reconnects, which has to open a connection first.
func (l *Leg) SendingQueue(bytes int64, acknowledged time.Duration) time.Duration {
	return openingTrips*l.RTT + l.Sending(bytes, l.UpAt, acknowledged)
}

// CallWait is a live tablet's wait for its own call.
func (l *Leg) CallWait(bytes int64, saved, acknowledged time.Duration) time.Duration {
	if acknowledged == Never {
		return Never
	}
	return acknowledged - saved - l.Sending(bytes, saved, acknowledged) - l.RTT/2
}

// ChangeWait is a live tablet's wait for a change. sending is what the writer's link needed, and 0 for the back office.
func (l *Leg) ChangeWait(bytes int64, sent, sending, committed time.Duration) time.Duration {
	if committed == Never {
		return Never
	}
	return committed - sent - sending - l.oneWay(bytes, l.DownRate, sent, committed)
}

// overLink is a reconnect's wait.
func overLink(t *Tablet) time.Duration {
	return overFloor(t, t.Floor.Unbroken) - time.Duration(t.Link.Drops)*t.Floor.PerDrop
}

func overFloor(t *Tablet, floor time.Duration) time.Duration {
	return t.Time - time.Duration(floorAllowance*float64(floor))
}

// WaitKind says what was waited for.
type WaitKind int

// The kinds of wait. A notice is added as a change too.
const (
	ForReconnect WaitKind = iota
	ForChange
	ForCall
	ForNotice
)

type series struct {
	cohort int
	kind   WaitKind
	minute int
}

// Waits holds every wait of a run, in seconds. A large run has tens of millions. It is not safe for concurrent use.
type Waits map[series][]float32

// Add notes a wait of a cohort, which began in a minute.
func (w Waits) Add(cohort int, kind WaitKind, minute int, wait time.Duration) {
	s := series{cohort, kind, minute}
	w[s] = append(w[s], float32(min(wait.Seconds(), failedSeconds)))
}

// Join adds others.
func (w Waits) Join(others Waits) {
	for s, waits := range others {
		w[s] = append(w[s], waits...)
	}
}

// pick returns the waits of one kind.
func (w Waits) pick(kind WaitKind) (picked []float32) {
	for s, waits := range w {
		if s.kind == kind {
			picked = append(picked, waits...)
		}
	}
	return picked
}

// p99Of sorts the waits. It rounds to microseconds, since further digits are noise.
func p99Of(waits []float32) float64 { return math.Round(float64(nearestRank(waits, 0.99))*1e6) / 1e6 }

// nearestRank sorts the values and returns a quantile, or 0 for none.
func nearestRank[F float32 | float64](values []F, q float64) F {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[int(math.Ceil(q*float64(len(values))-1e-9))-1]
}
