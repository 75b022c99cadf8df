package gateway

import (
	"cmp"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/admission"
	"github.com/grouplog/grouplog/proto/pb"
)

// deliveryBytes is what a queued update takes besides its payload.
const deliveryBytes = 192

// freeQueue bytes of updates are part of what a live reply is charged, so most deliveries do not take the budgets' lock.
const freeQueue = 2 << 10

const (
	// heartbeatGrid lets a node wake once for many heartbeats. It is small beside the lateness that a device allows.
	heartbeatGrid = 25 * time.Millisecond
	// An update to wideAudience replies leaves their heartbeats where they were. Put off, all would come at one instant from then on,
	// and so would the devices when their node falls silent.
	wideAudience = 64
)

// A delivery is an update for one of a reply's tables.
type delivery struct {
	*update
	number uint32
}

// outgoing is a live reply's next round.
type outgoing struct {
	due        bool // it is sent even if it has no update
	putsOff    bool // the next heartbeat
	referral   *pb.Referral
	deliveries []delivery
	bytes      int
	memory     *admission.Reservation // nil while they are free
}

func (o outgoing) release() {
	if o.memory != nil {
		o.memory.Release()
	}
}

// enqueue reports whether there is room for an update. The caller must then wake the reply.
func (l *liveReply) enqueue(d delivery, wide bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	q, bytes := &l.queue, len(d.payload)+d.next.size()+deliveryBytes
	if q.bytes+bytes > freeQueue {
		if q.memory == nil {
			q.memory = l.ticket.Reservation()
		}
		if q.bytes+bytes > maxWrite || q.memory.Share(&d.payload[0], int64(bytes)) != nil {
			return false
		}
	}
	if q.deliveries == nil {
		q.deliveries = make([]delivery, 0, 4)
	}
	q.due, q.deliveries, q.bytes = true, append(q.deliveries, d), q.bytes+bytes
	q.putsOff = q.putsOff || !wide
	return true
}

func (l *liveReply) takeQueue() (q outgoing) {
	l.mu.Lock()
	defer l.mu.Unlock()
	q, l.queue = l.queue, outgoing{}
	q.due = q.due || len(q.deliveries) > 0 // a pause leaves them without
	return q
}

// beat sends an empty round, which is a live reply's heartbeat. The device looks at its token after each.
func (l *liveReply) beat() {
	l.mu.Lock()
	l.queue.due, l.queue.putsOff = true, true
	l.mu.Unlock()
	l.crowd.senders.wakeFirst(l)
}

// nextHeartbeat returns the time until then, which is the period rounded up to the grid.
func (l *liveReply) nextHeartbeat() time.Duration {
	now := clock.Now()
	wait := l.period + heartbeatGrid - time.Duration(now.Add(l.period).UnixNano())%heartbeatGrid
	l.heartbeatAt = now.Add(wait)
	return wait
}

// write sends a round, if the token is still good. scratch may be nil.
func (l *liveReply) write(q outgoing, scratch []byte) error {
	if err := cmp.Or(l.ctx.Err(), l.grant.CheckExpiry()); err != nil || !q.due {
		return err
	}
	for _, d := range q.deliveries {
		scratch = d.appendTo(scratch, d.number)
	}
	if q.referral != nil {
		scratch, _ = wire.AppendFrame(scratch, wire.Referral, q.referral) // only bad text fails
	}
	if q.putsOff {
		l.heartbeat.Reset(l.nextHeartbeat())
	}
	return contentEncoding{l.dialect.plain}.encode(append(scratch, byte(wire.End), 0), func(p []byte) error {
		l.attempt.BytesOut += int64(len(p))
		_, err := l.out.Write(p)
		return err
	})
}

// sendWithoutWaiting sends what is queued. What the socket does not take at once is left to a goroutine.
func (l *liveReply) sendWithoutWaiting(scratch []byte) {
	if !l.writing.TryLock() {
		return // doneWriting will wake it again
	}
	q := l.takeSendable()
	rest, err := l.socket.offer(func() error { return l.write(q, scratch) })
	q.release()
	if err != nil {
		l.end(err)
	}
	if len(rest) == 0 {
		l.doneWriting()
		return
	}
	go func() { // close waits for it, by the lock
		defer l.doneWriting()
		l.ticket.Watch(l.socket)
		defer l.ticket.Unwatch()
		if err := l.sendRest(rest, 0); err != nil {
			l.end(err)
		}
	}()
}

// gatherCharged is socket.gather for a round, which has reserved its buffers only if it is large. A small one does so if it must wait.
func (l *liveReply) gatherCharged(write func() error) error {
	if l.buffers.Load() != nil {
		return l.socket.gather(write)
	}
	rest, err := l.socket.offer(write)
	if err != nil || len(rest) == 0 {
		return err
	}
	return l.sendRest(rest, contentEncoding{l.dialect.plain}.memory())
}

// sendRest waits for the link, and is charged meanwhile for rest and for the caller's buffers.
func (l *liveReply) sendRest(rest []byte, buffers int64) error {
	release, err := l.ticket.Stall(int64(len(rest)) + buffers)
	if err != nil {
		l.socket.Abort() // it has stopped inside a record
		return err
	}
	defer release()
	_, err = l.socket.send(rest)
	return err
}

func (l *liveReply) doneWriting() {
	l.writing.Unlock()
	l.mu.Lock()
	due := l.queue.due
	l.mu.Unlock()
	if due {
		l.crowd.senders.wake(l)
	}
}
