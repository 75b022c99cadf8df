package report

import (
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

// A wait is a time less what the links alone need for it. scenarios/FORMAT.md defines the kinds.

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

// The kinds of wait. A notice or a dispatch is added as a change too.
const (
	ForReconnect WaitKind = iota
	ForChange
	ForCall
	ForDispatch
	ForNotice
)

type series struct {
	cohort int
	kind   WaitKind
	minute int
}

// Waits counts every wait of a run. A large run has hundreds of millions. It is not safe for concurrent use.
type Waits map[series]histogram

func (w Waits) of(s series) histogram {
	h := w[s]
	if h == nil {
		h = histogram{}
		w[s] = h
	}
	return h
}

// Add notes a wait of a cohort, which counts in a minute.
func (w Waits) Add(cohort int, kind WaitKind, minute int, wait time.Duration) {
	w.of(series{cohort, kind, minute}).add(bin{1, float32(min(wait.Seconds(), failedSeconds))})
}

// Join adds others.
func (w Waits) Join(others Waits) {
	for s, waits := range others {
		w.of(s).join(waits)
	}
}

// pick returns the waits of one kind.
func (w Waits) pick(kind WaitKind) histogram {
	picked := histogram{}
	for s, waits := range w {
		if s.kind == kind {
			picked.join(waits)
		}
	}
	return picked
}
