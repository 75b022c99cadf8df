package connector

import (
	"cmp"
	"container/heap"
	"slices"
	"time"
)

// queue chooses which requests run next, and which may run at the same time. It does no I/O, and belongs to one goroutine.
//
//   - A tablet's requests go in order, and only one run at a time has any of them.
//   - Only one run at a time names a row. Others would just conflict with it, and take up connections meanwhile.
//   - An author's requests for one row go in the order of their arrival, also from different stores, as before and after an erase.
//   - The oldest go first. In a backlog, every other place goes to the tablet that has most lately come with only a few.
type queue struct {
	tablets map[string]*tabletQueue // by sender
	ready   line
	rows    map[rowKey]*rowQueue // those that a run has, or a tablet waits for
	latest  map[authorsRow]*queued
	pages   []queuedPage
	cursor  string // before which all requests are done

	added, length, bytes int
	expressTurn          bool
}

const (
	// fewRequests is what a tablet may bring and still pass a backlog, which is more than shortQueue.
	fewRequests, shortQueue = 4, 64
	// After so many conflicts a request takes turns with the others that have had as many, and after so many it runs alone.
	contendedAfter, aloneAfter = 2, 4
)

// rowKey is a hash of a row's type and id.
type rowKey uint64

// contendedRow stands for whatever it is that requests conflict on without naming it.
const contendedRow rowKey = 0

type authorsRow struct {
	author string
	row    rowKey
}

type queued struct {
	*submission // nil once it is done
	number      int
	conflicts   int
	follows     []*queued      // its author's from other stores
	followers   []*tabletQueue // that wait for it
	run         *run           // that has it
}

type tabletQueue struct {
	requests []*queued
	brought  int // since it last had none
	ticket   int // rises when it leaves a line, which voids its places there
}

type rowQueue struct {
	run     *run
	waiting line
}

type queuedPage struct {
	requests []*queued // oldest first
	cursor   string
}

// run is requests that one connection decides in order.
type run struct {
	requests []*queued
	tablets  []*tabletQueue
	rows     []rowKey
	alone    bool // its requests have conflicted too often
}

func newQueue() *queue {
	return &queue{tablets: map[string]*tabletQueue{}, rows: map[rowKey]*rowQueue{}, latest: map[authorsRow]*queued{}}
}

func (q *queue) add(p page) {
	sortByArrival(p.submissions)
	added := queuedPage{cursor: p.cursor}
	for _, s := range p.submissions {
		q.added, q.length, q.bytes = q.added+1, q.length+1, q.bytes+s.size()
		r := &queued{submission: &s, number: q.added}
		added.requests = append(added.requests, r)
		for _, row := range s.rows {
			if earlier := q.latest[authorsRow{s.Author, row}]; earlier != nil && earlier.Sender != s.Sender {
				r.follows = append(r.follows, earlier)
			}
			q.latest[authorsRow{s.Author, row}] = r
		}
		t := q.tablets[s.Sender]
		if t == nil {
			t = new(tabletQueue)
			q.tablets[s.Sender] = t
		}
		t.requests, t.brought = append(t.requests, r), t.brought+1
		if t.brought == 1 {
			q.ready.push(t)
		}
	}
	slices.SortStableFunc(added.requests, func(a, b *queued) int { return a.Came.Compare(b.Came) })
	q.pages = append(q.pages, added)
}

// take returns a run of at most so many requests, or nil if none can begin now.
func (q *queue) take(limit int) *run {
	r := new(run)
	var later []*tabletQueue
	for len(r.requests) < limit && len(later) < limit {
		q.expressTurn = !q.expressTurn
		t := q.ready.pop(q.expressTurn && q.length > shortQueue)
		if t == nil {
			break
		}
		switch first := t.requests[0]; {
		case q.park(t, r):
		case len(r.requests) > 0 && r.alone != (first.conflicts >= aloneAfter):
			later = append(later, t)
		default:
			r.tablets, r.alone = append(r.tablets, t), first.conflicts >= aloneAfter
			q.claim(first, r)
			for _, next := range t.requests[1:] {
				// Conditions are judged before the run, and may rest on the tablet's earlier requests.
				if earlier, row := q.obstacle(next, r); len(r.requests) == limit || next.conditional || earlier != nil || row != nil {
					break
				}
				q.claim(next, r)
			}
		}
	}
	for _, t := range later {
		q.ready.push(t)
	}
	if len(r.requests) == 0 {
		return nil
	}
	return r
}

func (r *queued) keys() []rowKey {
	if r.conflicts >= contendedAfter {
		return append(slices.Clip(r.rows), contendedRow)
	}
	return r.rows
}

// obstacle returns what keeps a request out of a run, if anything.
func (q *queue) obstacle(request *queued, r *run) (*queued, *rowQueue) {
	for _, earlier := range request.follows {
		if earlier.submission != nil && earlier.run != r {
			return earlier, nil
		}
	}
	for _, key := range request.keys() {
		if row := q.rows[key]; row != nil && row.run != nil && row.run != r {
			return nil, row
		}
	}
	return nil, nil
}

// park has a tablet wait for what keeps its first request out of a run, and reports whether there is such a thing.
func (q *queue) park(t *tabletQueue, r *run) bool {
	switch earlier, row := q.obstacle(t.requests[0], r); {
	case earlier != nil:
		earlier.followers = append(earlier.followers, t)
	case row != nil:
		row.waiting.push(t)
	default:
		return false
	}
	for _, key := range t.requests[0].keys() { // it may have been the one to be woken for another row
		if row := q.rows[key]; row != nil && row.run == nil {
			q.wake(key)
		}
	}
	return true
}

func (q *queue) claim(request *queued, r *run) {
	request.run, r.requests = r, append(r.requests, request)
	q.wakeFollowers(request)
	for _, key := range request.keys() {
		row := q.rows[key]
		if row == nil {
			row = new(rowQueue)
			q.rows[key] = row
		}
		if row.run == nil {
			row.run, r.rows = r, append(r.rows, key)
		}
		q.wake(key) // the next may join this run
	}
}

// wake readies the first in each of a row's two orders. To ready all would cost a hot row's whole line for every run.
func (q *queue) wake(key rowKey) {
	row := q.rows[key]
	for _, express := range []bool{false, true} {
		if t := row.waiting.pop(express); t != nil {
			q.ready.push(t)
		} else if row.run == nil {
			delete(q.rows, key)
		}
	}
}

func (q *queue) wakeFollowers(request *queued) {
	for _, t := range request.followers {
		q.ready.push(t)
	}
	request.followers = nil
}

// finish ends a run, of which so many requests are done. The others go back.
func (q *queue) finish(r *run, done int) {
	for _, request := range r.requests {
		request.run = nil
	}
	for _, request := range r.requests[:done] {
		t := q.tablets[request.Sender]
		t.requests[0], t.requests = nil, t.requests[1:]
		if len(t.requests) == 0 {
			delete(q.tablets, request.Sender)
		}
		for _, row := range request.rows {
			if key := (authorsRow{request.Author, row}); q.latest[key] == request {
				delete(q.latest, key)
			}
		}
		q.wakeFollowers(request)
		q.length, q.bytes = q.length-1, q.bytes-request.size()
		request.submission, request.follows = nil, nil
	}
	for _, key := range r.rows {
		q.rows[key].run = nil
		q.wake(key)
	}
	for _, t := range r.tablets {
		if len(t.requests) > 0 {
			q.ready.push(t)
		}
	}
}

// sweep moves the cursor past the pages that are done. It returns when the oldest request that is not done came, or the zero time.
func (q *queue) sweep() (oldest time.Time) {
	left := q.pages[:0]
	for _, p := range q.pages {
		for len(p.requests) > 0 && p.requests[0].submission == nil {
			p.requests = p.requests[1:]
		}
		switch {
		case len(p.requests) > 0:
			left = append(left, p)
			if came := p.requests[0].Came; oldest.IsZero() || came.Before(oldest) {
				oldest = came
			}
		case len(left) > 0:
			left[len(left)-1].cursor = cmp.Or(p.cursor, left[len(left)-1].cursor)
		default:
			q.cursor = cmp.Or(p.cursor, q.cursor)
		}
	}
	clear(q.pages[len(left):])
	q.pages = left
	return oldest
}

// line is tablets in two orders: by the age of their first requests, and those with few by how lately they have come.
type line struct{ oldest, express places }

func (l *line) push(t *tabletQueue) {
	first := t.requests[0]
	heap.Push(&l.oldest, place{t, t.ticket, first.arrived.UnixMicro(), first.number})
	if t.brought <= fewRequests {
		heap.Push(&l.express, place{t, t.ticket, -first.Came.UnixMicro(), -first.number})
	}
}

// pop goes by age if express finds none. It returns nil if the line is empty.
func (l *line) pop(express bool) *tabletQueue {
	for express && len(l.express) > 0 {
		if p := heap.Pop(&l.express).(place); p.ticket == p.tablet.ticket && p.tablet.brought <= fewRequests {
			p.tablet.ticket++
			return p.tablet
		}
	}
	for len(l.oldest) > 0 {
		if p := heap.Pop(&l.oldest).(place); p.ticket == p.tablet.ticket {
			p.tablet.ticket++
			return p.tablet
		}
	}
	l.express = nil
	return nil
}

type place struct {
	tablet *tabletQueue
	ticket int
	time   int64
	number int
}

// places is a heap.
type places []place

func (h places) Len() int      { return len(h) }
func (h places) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *places) Push(p any)   { *h = append(*h, p.(place)) }

func (h places) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].time, h[j].time), cmp.Compare(h[i].number, h[j].number)) < 0
}

func (h *places) Pop() any {
	last := len(*h) - 1
	p := (*h)[last]
	(*h)[last], *h = place{}, (*h)[:last]
	return p
}
