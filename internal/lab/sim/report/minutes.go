package report

import (
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
)

// fewestSamples is how many waits a cohort's minute needs to stand alone.
const fewestSamples = 200

// rounding keeps a fault that is meant for the turn of a minute out of the minute before.
const rounding = time.Microsecond

// Minute is one minute of the window, which shrinks with it.
type Minute struct {
	FromS     float64 `json:"from_s"`
	UntilS    float64 `json:"until_s"`
	Calm      bool    `json:"calm"` // no fault is in force, or has ended within a minute before
	Elections int     `json:"elections"`
	MinuteFigures
	Cohorts map[string]*MinuteFigures `json:"cohorts"`
}

// MinuteFigures are a cohort's in one minute, or of all cohorts: then the waits are the worst, and the counts the sums.
// Minutes that are joined all show the joint wait.
type MinuteFigures struct {
	ReconnectWaitP99S *float64 `json:"reconnect_wait_p99_s,omitempty"`
	ChangeWaitP99S    *float64 `json:"change_wait_p99_s,omitempty"`
	DispatchWaitP99S  *float64 `json:"dispatch_wait_p99_s,omitempty"`
	CallWaitP99S      *float64 `json:"call_wait_p99_s,omitempty"`
	LiveReplies       int      `json:"live_replies"` // that tablets hold at the minute's end
	NewConnections    int      `json:"new_connections"`
}

func (f *MinuteFigures) raise(kind WaitKind, wait float64) {
	p99 := [...]**float64{ForReconnect: &f.ReconnectWaitP99S, ForChange: &f.ChangeWaitP99S, ForCall: &f.CallWaitP99S, ForDispatch: &f.DispatchWaitP99S}[kind]
	if *p99 == nil || **p99 < wait {
		*p99 = &wait
	}
}

// countMinutes starts the minutes with what the tablets' links have seen.
func (r *Report) countMinutes(tablets []Tablet) {
	w := r.workload
	ends := make([]time.Duration, w.Minutes())
	for i := range ends {
		ends[i] = min(time.Duration(i+1)*w.Minute(), w.Window)
		m := Minute{FromS: (time.Duration(i) * w.Minute()).Seconds(), UntilS: ends[i].Seconds(), Cohorts: map[string]*MinuteFigures{}}
		for _, c := range w.Cohorts {
			m.Cohorts[c.Name] = new(MinuteFigures)
		}
		r.Minutes = append(r.Minutes, m)
	}
	for _, t := range tablets {
		cohort := w.Cohorts[w.Tablets[t.Index].Cohort].Name
		for _, at := range t.Link.Opened {
			m := &r.Minutes[w.MinuteOf(at)]
			m.NewConnections++
			m.Cohorts[cohort].NewConnections++
		}
		for i, end := range ends {
			if turns, _ := slices.BinarySearch(t.LiveTurns, end); turns%2 == 1 {
				r.Minutes[i].LiveReplies++
				r.Minutes[i].Cohorts[cohort].LiveReplies++
			}
		}
	}
}

// LiveMinutes returns a function that tells which minute a live tablet's wait counts in. That is the one in which it began, unless
// a fault began while it ran: then it is that fault's first. The report must have its Events.
func (r *Report) LiveMinutes() func(from, until time.Duration) int {
	var faults []time.Duration
	for _, e := range r.Events {
		if at := time.Duration(e.AtS * float64(time.Second)); scenario.Kind(e.Kind).IsFault() && at+rounding < r.workload.Window {
			faults = append(faults, at)
		}
	}
	slices.Sort(faults)
	return func(from, until time.Duration) int {
		if next, _ := slices.BinarySearch(faults, from); next < len(faults) && faults[next] < until {
			from = faults[next] + rounding
		}
		return r.workload.MinuteOf(from)
	}
}

// timeMinutes works out each minute's waits, and the worst of them.
func (r *Report) timeMinutes() {
	w := r.workload
	for i := range r.Minutes {
		m := &r.Minutes[i]
		m.Calm = !slices.ContainsFunc(r.Events, func(e Event) bool {
			return scenario.Kind(e.Kind).IsFault() && e.AtS < m.UntilS-rounding.Seconds() && m.FromS+rounding.Seconds() < e.UntilS+w.Minute().Seconds()
		})
	}
	for cohort, c := range w.Cohorts {
		for _, kind := range []WaitKind{ForReconnect, ForChange, ForCall, ForDispatch} {
			bulk := kind == ForReconnect && scenario.IsBulk(c.Name)
			worst := &r.WorstMinuteWaitP99S
			if bulk {
				worst = &r.WorstBulkWaitP99S
			}
			r.eachRun(cohort, kind, false, func(joined []Minute, wait float64) {
				for i := range joined {
					joined[i].raise(kind, wait)
					joined[i].Cohorts[c.Name].raise(kind, wait)
				}
				*worst = max(*worst, wait)
			})
			if !bulk {
				r.eachRun(cohort, kind, true, func(_ []Minute, wait float64) { r.WorstCalmMinuteWaitP99S = max(r.WorstCalmMinuteWaitP99S, wait) })
			}
		}
	}
}

// eachRun visits each run of joined minutes with its p99. With onlyCalm, the other minutes' waits are left out.
func (r *Report) eachRun(cohort int, kind WaitKind, onlyCalm bool, visit func(joined []Minute, wait float64)) {
	waits, samples := make([]histogram, len(r.Minutes)), make([]int, len(r.Minutes))
	for minute, m := range r.Minutes {
		if m.Calm || !onlyCalm {
			waits[minute] = r.Waits[series{cohort, kind, minute}]
			samples[minute] = waits[minute].count()
		}
	}
	first := 0
	for _, end := range joinMinutes(samples) {
		joined := histogram{}
		for _, some := range waits[first:end] {
			joined.join(some)
		}
		visit(r.Minutes[first:end], joined.quantile(0.99))
		first = end
	}
}

// joinMinutes joins each minute that has too few samples with its next, and returns where each run of minutes ends.
// The last ones have no next, so they join the run before. Minutes after the last sample are in no run.
func joinMinutes(samples []int) (ends []int) {
	gathered, last := 0, 0
	for minute, n := range samples {
		if n > 0 {
			gathered, last = gathered+n, minute+1
		}
		if gathered >= fewestSamples {
			gathered, ends = 0, append(ends, last)
		}
	}
	if gathered > 0 {
		ends = append(ends[:max(len(ends)-1, 0)], last)
	}
	return ends
}
