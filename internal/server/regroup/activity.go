package regroup

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
)

// rateWindow is the time constant of a group's write rate. A burst must be large, or last, to make a group hot.
const rateWindow = time.Minute

// shownWindow is that of the rate which operators see. They want to find a busy region at once.
const shownWindow = 10 * time.Second

// Looking at a table costs as much as deciding a small upload, and a storm writes thousands of tables a little at a time.
// So a table that has been looked at is next looked at once it has gained this many log bytes, or after at most this long.
const (
	trickleBytes = 64 << 10
	trickleTime  = 30 * time.Second
)

// inheritedRounds is for how many rounds a follower remembers that a table was written.
const inheritedRounds = 15

// activity is what a shard's leader remembers of the tables written lately. An idle table has no entry.
type activity struct {
	mu     sync.Mutex
	tables map[record.Table]*tableActivity
	// waiting holds the tables to examine for limits, and those that a follower has seen written: it may lead next.
	waiting []map[record.Table]uint64
	swept   time.Time
	// trickles holds the bytes written since each table was last looked at, for those looked at since trickleFrom.
	trickles    map[record.Table]uint64
	trickleFrom time.Time
}

type tableActivity struct {
	at      time.Time
	groups  []groupActivity // in key order
	records int             // when the evidence was last reopened
	// review, if set, is when to look for pieces of a place that can be merged.
	review time.Time
}

type groupActivity struct {
	id                 record.GroupID
	logBytes, rawBytes float64
	rates
}

// rates are log bytes per second: all of them, and those that did not add to the group, as an import's do.
// Those two count only what this leader has seen of this very group, so that a split does not look like the cause for another.
// shown is the operator's: it also estimates the group's share of its parents' rate, and of writes that came before it was first seen.
type rates struct{ written, rewritten, shown float64 }

func (r rates) after(passed time.Duration) rates {
	left := math.Exp(-passed.Seconds() / rateWindow.Seconds())
	return rates{r.written * left, r.rewritten * left, r.shown * math.Exp(-passed.Seconds()/shownWindow.Seconds())}
}

// shownRate is what bytes add to a shown rate, if they were written evenly over the time that has just passed.
func shownRate(bytes float64, passed time.Duration) float64 {
	seconds := min(max(passed, time.Microsecond), trickleTime).Seconds() // none waits longer to be noted
	return bytes / seconds * -math.Expm1(-seconds/shownWindow.Seconds())
}

// note brings a table's rates up to date, given the log bytes written since the last note. It reports whether the
// table has doubled.
func (a *activity) note(name record.Table, groups []Group, written float64, now time.Time) (doubled bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	records := 0
	for i := range groups {
		records += groups[i].Records
	}
	t := a.tables[name]
	if t == nil {
		if a.tables == nil {
			a.tables = map[record.Table]*tableActivity{}
		}
		t = &tableActivity{at: now, records: records}
		a.tables[name] = t
		if len(groups) == 1 {
			g := &groups[0]
			t.groups = []groupActivity{{id: g.ID, logBytes: max(g.LogBytes-written, 0)}}
			doubled = written > g.LogBytes/2
		}
	}
	before := t.cursor()
	next := make([]groupActivity, len(groups))
	// What the groups that were known do not account for is shared among the others, by size.
	unplaced, unknown, unknownBytes := shownRate(written, now.Sub(t.at)), []int{}, 0.0
	for i := range t.groups {
		unplaced += t.groups[i].after(now.Sub(t.at)).shown
	}
	for i := range groups {
		g := &groups[i]
		next[i] = groupActivity{id: g.ID, logBytes: g.LogBytes, rawBytes: g.RawBytes}
		if old := before(i, g.ID); old != nil {
			logged, grown := max(g.LogBytes-old.logBytes, 0), max(g.RawBytes-old.rawBytes, 0)
			r := old.after(now.Sub(t.at))
			next[i].rates = rates{r.written + logged/rateWindow.Seconds(), r.rewritten + max(logged-grown, 0)/rateWindow.Seconds(), r.shown + shownRate(logged, now.Sub(t.at))}
			unplaced -= next[i].shown
		} else {
			unknown, unknownBytes = append(unknown, i), unknownBytes+g.RawBytes+1
		}
	}
	for _, i := range unknown {
		next[i].shown = max(unplaced, 0) * (groups[i].RawBytes + 1) / unknownBytes
	}
	t.at, t.groups = now, next
	if records > 2*t.records {
		t.records, doubled = records, true
	}
	return doubled
}

// cursor returns a function that finds a group's entry: at the same index, unless the layout has changed.
func (t *tableActivity) cursor() func(index int, id record.GroupID) *groupActivity {
	var byID map[record.GroupID]*groupActivity
	groups := t.groups
	return func(index int, id record.GroupID) *groupActivity {
		if index < len(groups) && groups[index].id == id {
			return &groups[index]
		}
		if byID == nil {
			byID = make(map[record.GroupID]*groupActivity, len(groups))
			for i := range groups {
				byID[groups[i].id] = &groups[i]
			}
		}
		return byID[id]
	}
}

// rates returns each group's present rates.
func (a *activity) rates(name record.Table, groups []Group, now time.Time) []rates {
	a.mu.Lock()
	defer a.mu.Unlock()
	all := make([]rates, len(groups))
	if t := a.tables[name]; t != nil {
		find := t.cursor()
		for i := range groups {
			if g := find(i, groups[i].ID); g != nil {
				all[i] = g.after(now.Sub(t.at))
				all[i].shown += shownRate(max(groups[i].LogBytes-g.logBytes, 0), now.Sub(t.at))
			}
		}
	}
	return all
}

// reviewBy has a noted table examined by this time.
func (a *activity) reviewBy(name record.Table, at time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if t := a.tables[name]; t != nil && (t.review.IsZero() || at.Before(t.review)) {
		t.review = at
	}
}

// sweep returns the tables whose review is due, and forgets those that have gone idle.
func (a *activity) sweep(now time.Time, every time.Duration) (due []record.Table) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if now.Sub(a.swept) < every {
		return nil
	}
	a.swept = now
	for name, t := range a.tables {
		switch {
		case t.review.IsZero() && now.Sub(t.at) > 10*rateWindow:
			delete(a.tables, name)
		case !t.review.IsZero() && !now.Before(t.review):
			t.review, due = time.Time{}, append(due, name)
		}
	}
	return due
}

// postpone keeps a table for the next take.
func (a *activity) postpone(name record.Table) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.waiting = append(a.waiting, map[record.Table]uint64{name: 0})
}

// take returns the tables to look at, with their new bytes: the waiting ones, and those just written unless that can wait.
func (a *activity) take(written map[record.Table]uint64, now time.Time) map[record.Table]uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	due := map[record.Table]uint64{}
	release := func(name record.Table) { due[name], a.trickles[name] = due[name]+a.trickles[name], 0 }
	if a.trickles == nil || now.Sub(a.trickleFrom) >= trickleTime {
		for name, bytes := range a.trickles {
			if bytes > 0 {
				due[name] = bytes
			}
		}
		a.trickles, a.trickleFrom = map[record.Table]uint64{}, now
	}
	for name, bytes := range written {
		// A split or merge adds no bytes.
		if held, seen := a.trickles[name]; seen && bytes > 0 && held+bytes < trickleBytes {
			a.trickles[name] += bytes
		} else {
			due[name] += bytes
			release(name)
		}
	}
	for _, round := range a.waiting {
		for name := range round {
			release(name)
		}
	}
	a.waiting = nil
	return due
}

// follow is a follower's round. It keeps the tables written lately, which the leader may die before examining.
func (a *activity) follow(written map[record.Table]uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.tables, a.trickles = nil, nil
	a.waiting = append(slices.Delete(a.waiting, 0, max(len(a.waiting)+1-inheritedRounds, 0)), written)
}
