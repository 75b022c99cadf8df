package connector

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// arrivals makes requests that came one after another.
type arrivals struct{ count int }

func (a *arrivals) of(author, sender string, rows ...rowKey) submission {
	a.count++
	at := madeAt.Add(time.Duration(a.count) * time.Millisecond)
	return submission{ID: fmt.Sprint(a.count), Number: int64(a.count), Author: author, Sender: sender, rows: rows, arrived: at, Came: at}
}

func sendersOf(r *run) (senders []string) {
	for _, request := range r.requests {
		senders = append(senders, request.Sender)
	}
	return senders
}

func TestATabletWithOneRequestPassesABacklog(t *testing.T) {
	for _, each := range []int{1, 4, 50, 5000} {
		for _, rows := range []int{1, 5000} {
			var a arrivals
			var backlog page
			for n := range 5000 {
				backlog.submissions = append(backlog.submissions, a.of(fmt.Sprint(n/each), fmt.Sprint(n/each), rowKey(1+n%rows)))
			}
			q := newQueue()
			q.add(backlog)
			first := q.take(10)
			q.add(page{submissions: []submission{a.of("ana", "urgent", 1)}})
			others := q.take(10)
			q.finish(first, len(first.requests))
			seen := others != nil && slices.Contains(sendersOf(others), "urgent")
			for range 2 {
				r := q.take(10)
				seen = seen || slices.Contains(sendersOf(r), "urgent")
				q.finish(r, len(r.requests))
			}
			if !seen {
				t.Errorf("it waits behind tablets with %d requests each, for %d rows", each, rows)
			}
		}
	}
}

func TestRequestsForAHotRowTakeOneConnection(t *testing.T) {
	var a arrivals
	var p page
	for n := range 1000 {
		p.submissions = append(p.submissions, a.of(fmt.Sprint("hot", n), fmt.Sprint("hot", n), 1))
	}
	for n := range 5 {
		p.submissions = append(p.submissions, a.of("ana", "cold", rowKey(2+n)))
	}
	q := newQueue()
	q.add(p)
	if hot, cold := q.take(5), q.take(5); slices.Contains(sendersOf(hot), "cold") || fmt.Sprint(sendersOf(cold)) != "[cold cold cold cold cold]" || q.take(5) != nil {
		t.Error(sendersOf(hot), sendersOf(cold))
	}
}

// Runs end in any order, and anywhere short of their ends.
func TestTheQueueKeepsItsOrdersAndLosesNothing(t *testing.T) {
	for seed := range uint64(300) {
		random, q := rand.New(rand.NewPCG(seed, 0)), newQueue()
		var a arrivals
		var undone []submission
		var runs []*run
		senders, rows, lastCursor := 1+random.IntN(60), 1+random.IntN(30), ""
		for pages := 12; pages > 0 || len(undone) > 0; {
			if pages > 0 && (len(undone) == 0 || random.IntN(20) == 0) {
				var p page
				for range 1 + random.IntN(40) {
					sender := random.IntN(senders)
					s := a.of(fmt.Sprint(sender/2), fmt.Sprint(sender))
					for range random.IntN(3) {
						s.rows = append(s.rows, rowKey(1+random.IntN(rows)))
					}
					s.conditional = random.IntN(10) == 0
					p.submissions = append(p.submissions, s)
				}
				pages, undone, p.cursor = pages-1, append(undone, p.submissions...), fmt.Sprintf("%04d", a.count)
				lastCursor = p.cursor
				q.add(p)
			}
			for len(runs) < 4 {
				r := q.take(1 + random.IntN(8))
				if r == nil {
					break
				}
				checkRun(t, r, runs, undone)
				runs = append(runs, r)
			}
			if len(runs) == 0 {
				t.Fatalf("seed %d: %d requests are left, and none can run", seed, len(undone))
			}
			i := random.IntN(len(runs))
			r, done := runs[i], random.IntN(len(runs[i].requests)+1)
			for _, request := range r.requests[:done] {
				undone = slices.DeleteFunc(undone, func(s submission) bool { return s.ID == request.ID })
			}
			if done < len(r.requests) {
				r.requests[done].conflicts += random.IntN(3)
			}
			q.finish(r, done)
			runs = slices.Delete(runs, i, i+1)
			if oldest := q.sweep(); len(undone) > 0 && (!oldest.Equal(undone[0].Came) || q.cursor >= fmt.Sprintf("%04d", undone[0].Number)) {
				t.Fatalf("seed %d: the oldest is %+v, but the queue has %v and the cursor %s", seed, undone[0], oldest, q.cursor)
			}
		}
		if q.cursor != lastCursor || len(q.tablets)+len(q.latest)+len(q.pages)+q.length+q.bytes > 0 {
			t.Fatalf("seed %d: the empty queue is %+v", seed, q)
		}
	}
}

func checkRun(t *testing.T, r *run, others []*run, undone []submission) {
	t.Helper()
	share := func(a, b *submission) bool {
		return slices.ContainsFunc(a.rows, func(row rowKey) bool { return slices.Contains(b.rows, row) })
	}
	for i, request := range r.requests {
		for _, other := range others {
			if slices.ContainsFunc(other.requests, func(o *queued) bool { return o.Sender == request.Sender || share(o.submission, request.submission) }) {
				t.Fatalf("another run has the tablet or a row of %+v", request.submission)
			}
		}
		for _, earlier := range undone {
			own := earlier.Sender == request.Sender
			if earlier.Number < request.Number && (own || earlier.Author == request.Author && share(&earlier, request.submission)) &&
				(own && request.conditional || !slices.ContainsFunc(r.requests[:i], func(o *queued) bool { return o.ID == earlier.ID })) {
				t.Fatalf("%+v does not wait for %+v", request.submission, earlier)
			}
		}
	}
}
