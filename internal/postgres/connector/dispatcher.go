package connector

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/loops"
)

const (
	// queueBytes bounds the requests in memory, which is some 250,000 ordinary ones. Further ones wait in the cluster, in its order.
	queueBytes = 256 << 20
	// flushPeriod is how long verdicts may wait for the disk while there is other work. The stream tells of none before.
	flushPeriod = 20 * time.Millisecond
	// If conflicts outweigh verdicts by this much, one at a time is faster. That is then done for a while.
	mostStrain, aloneFor = 100, 2 * time.Second
)

const tooManyConnections = "53300"

// dispatcher hands the queue's runs to deciders. Only the work that it starts runs outside its own goroutine.
type dispatcher struct {
	*applier
	queue   *queue
	idle    []*decider // the last has worked most lately. One that has yet to connect comes first
	busy    int
	ended   chan func() error // each piece of work sends what the dispatcher is to do about it
	workers sync.WaitGroup

	paced               bool // a publisher is at work beside it
	runLength           int  // that fits runTime
	serial              bool // all run alone, so further runs would only queue where no tablet can pass them
	strain              int
	aloneUntil          time.Time
	refusedUntil        time.Time // PostgreSQL has no connection to spare
	surplus             int       // connections that are to be given up for that
	flushed             time.Time
	unflushed, flushing bool
	stored              string // the cursor
}

// dispatch decides the pages' requests, until there are no more.
func (a *applier) dispatch(ctx context.Context, pages <-chan page, paced bool) error {
	a.verdictsOwed.reset()
	p := &dispatcher{applier: a, paced: paced, queue: newQueue(), ended: make(chan func() error, a.connections), runLength: 1}
	deciders := make([]*decider, a.connections)
	for i := range deciders {
		deciders[i] = a.newDecider(false)
		defer deciders[i].close()
	}
	p.idle = slices.Clone(deciders)
	ctx, cancel := context.WithCancel(ctx)
	defer p.workers.Wait()
	defer cancel()
	for pages != nil || p.busy > 0 {
		room := pages
		if p.queue.bytes > queueBytes {
			room = nil
		}
		select {
		case next, more := <-room:
			if !more {
				pages = nil
			}
			p.queue.add(next)
			a.metrics.noteWait(allRequests, "")
		case then := <-p.ended:
			p.busy--
			if err := then(); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
		a.metrics.oldestQueued.set(p.queue.sweep())
		p.start(ctx)
	}
	return nil
}

// start gives work to the idle deciders.
func (p *dispatcher) start(ctx context.Context) {
	for len(p.idle) > 0 {
		d := p.idle[len(p.idle)-1]
		if p.busy > 0 && (p.serial || p.paced && p.verdictsOwed.tooMany(time.Now()) || d.conn == nil && time.Now().Before(p.refusedUntil)) {
			return
		}
		flush := !p.flushing && (p.unflushed || p.queue.cursor != p.stored)
		var r *run
		if !flush || time.Since(p.flushed) < flushPeriod {
			r = p.queue.take(min(p.runLength, 1+p.queue.length/p.connections))
		}
		var work func(context.Context) func() error
		switch {
		case r != nil:
			work = p.decide(d, r)
		case flush:
			work = p.flush(d)
		default:
			return
		}
		p.idle, p.busy = p.idle[:len(p.idle)-1], p.busy+1
		p.workers.Go(func() { p.ended <- work(ctx) })
	}
}

func (p *dispatcher) decide(d *decider, r *run) func(context.Context) func() error {
	submissions := make([]submission, len(r.requests))
	for i, request := range r.requests {
		submissions[i] = *request.submission
	}
	how := attempt{company: together}
	if r.alone {
		how.company = aloneOrWait
	} else if time.Now().Before(p.aloneUntil) {
		how.company = aloneIfFree
	}
	return func(ctx context.Context) func() error {
		result, err := d.decide(ctx, submissions, how)
		if result.stop == outOfMemory { // for predicate locks, which stay until the oldest serializable transaction ends
			loops.Sleep(ctx, retryPeriod)
		}
		return func() error {
			p.serial = d.serial
			p.account(r, result)
			p.queue.finish(r, result.done)
			return p.takeBack(d, err)
		}
	}
}

func (p *dispatcher) account(r *run, result runResult) {
	p.unflushed = p.unflushed || result.done > 0
	p.strain = max(p.strain-3*result.done, 0)
	switch {
	case result.conflicted():
		request := r.requests[result.done]
		request.conflicts = result.countConflict(request.conflicts)
		p.strain += 2
		if p.strain > mostStrain {
			p.strain, p.aloneUntil = 0, time.Now().Add(aloneFor)
		}
	case result.stop == tooSlow:
		r.requests[result.done].Slow = true
	case result.done < len(r.requests):
		p.runLength = max(result.done, p.runLength/2, 1)
	case result.done == p.runLength:
		p.runLength = min(p.runLength+1+p.runLength/4, longestRun)
	}
}

func (p *dispatcher) flush(d *decider) func(context.Context) func() error {
	cursor := ""
	if p.queue.cursor != p.stored {
		cursor = p.queue.cursor
	}
	p.flushing, p.unflushed, p.flushed = true, false, time.Now()
	return func(ctx context.Context) func() error {
		err := d.flush(ctx, cursor)
		return func() error {
			p.flushing, p.unflushed = false, p.unflushed || err != nil
			if err == nil && cursor != "" {
				p.stored = cursor
			}
			return p.takeBack(d, err)
		}
	}
}

// takeBack has the work go on with fewer connections, if PostgreSQL allows some but not all. It leaves a few for the connector's other work.
func (p *dispatcher) takeBack(d *decider, err error) error {
	others := p.busy > 0 || len(p.idle) > 0 && p.idle[len(p.idle)-1].conn != nil
	switch {
	case others && d.conn == nil && codeOf(err) == tooManyConnections:
		if p.refusedUntil.IsZero() {
			p.log.Warn("requests run on fewer connections than the configuration allows", "cause", err)
		}
		p.refusedUntil, p.surplus = time.Now().Add(time.Minute), 2
	case others && err == nil && p.surplus > 0:
		p.surplus--
		d.close()
	default:
		p.idle = append(p.idle, d)
		return err
	}
	p.idle = slices.Insert(p.idle, 0, d)
	return nil
}
