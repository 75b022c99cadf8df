package sender

import (
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
)

// spacing is how long each request in flight puts off the next, unless that is full. So a slow cluster gets fewer and larger
// requests: those in flight grow only with the root of its answer time. A request for each upload would crowd tablets out.
const spacing = 2 * time.Millisecond

// dispatcher packs one lane's uploads into requests, and hands each to a worker.
type dispatcher struct {
	*Sender
	queue       <-chan *job
	firstWorker int          // numbers its workers among the sender's
	finished    chan *worker // has room for all that it may have
	idle        []*worker    // the last to finish goes next, so that only as many hold a connection as are needed
	busy        int
	lastStart   time.Time
}

// run returns when the queue is closed and delivered, or the sender has stopped.
func (d *dispatcher) run() {
	for {
		d.awaitFewerThan(cap(d.finished))
		jobs := d.take()
		if len(jobs) == 0 {
			break
		}
		w := d.worker()
		d.busy, d.lastStart = d.busy+1, clock.Now()
		go func() {
			if err := w.deliver(jobs); err != nil {
				d.fail(err)
			}
			d.finished <- w
		}()
	}
	d.awaitFewerThan(1)
	for _, w := range d.idle {
		w.client.Close()
	}
}

// awaitFewerThan takes back the workers that have finished, and waits for more while so many are busy.
func (d *dispatcher) awaitFewerThan(busy int) {
	for d.busy >= busy || len(d.finished) > 0 {
		d.idle, d.busy = append(d.idle, <-d.finished), d.busy-1
	}
}

func (d *dispatcher) worker() *worker {
	d.awaitFewerThan(cap(d.finished))
	last := len(d.idle) - 1
	if last < 0 {
		return d.newWorker(d.firstWorker + d.busy)
	}
	w := d.idle[last]
	d.idle = slices.Delete(d.idle, last, last+1)
	return w
}

// take waits for an upload, and adds those that come before the request is due. It returns none when the sender stops.
func (d *dispatcher) take() []*job {
	var jobs []*job
	var due <-chan time.Time
	for size, overdue := int64(0), false; size < requestBytes && len(jobs) < requestUploads && (!overdue || len(d.queue) > 0); {
		select {
		case j, open := <-d.queue:
			if !open {
				return jobs
			}
			jobs, size = append(jobs, j), size+j.weight()
			if due == nil {
				d.awaitFewerThan(cap(d.finished))
				due = time.After(max(d.options.Gather, time.Duration(d.busy)*spacing-clock.Since(d.lastStart)))
			}
		case <-due:
			overdue = true
		case <-d.ctx.Done():
			return nil
		}
	}
	return jobs
}
