package admission

import (
	"container/list"
	"context"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
)

const (
	// freeBytes of an answer are part of what its request is charged, so most answers take no lock.
	freeBytes = 32 << 10
	// An answer that needs more than bulkBytes is a bulk transfer, however little it sends.
	bulkBytes = 1536 << 10
	// bulkFloor is enough to send stored snapshots. A bulk download is charged that from the moment that it is let in to its end, so
	// that a crowd cannot pass at no charge while one snapshot is built, and a download does not lose its place between two tables.
	bulkFloor = 224 << 10
)

var errRoundsFull = overloaded(time.Second, "this node has all the changes for live replies that it can hold")

// Reservation is the memory of one answer, which is set aside before it is used. Only one goroutine may use it at a time.
type Reservation struct {
	ticket     *Ticket
	table      string
	used, held int64
	shared     []sharedKey
	wanted     int64 // when it was refused
	waited     bool
}

// Reservation returns an empty one. The caller must release it before it closes the ticket.
func (t *Ticket) Reservation() *Reservation { return &Reservation{ticket: t} }

// Queue is Ticket.Queue.
func (r *Reservation) Queue() (done func()) { return r.ticket.Queue() }

// For names the table whose share the next bytes come from.
func (r *Reservation) For(region, typ string) { r.table = region + "/" + typ }

// Take sets bytes aside, or refuses. It never waits.
func (r *Reservation) Take(bytes int64) error {
	if r.used+bytes > max(r.held, freeBytes) {
		c := r.ticket.control
		c.mu.Lock()
		defer c.mu.Unlock()
		if err := r.admitLocked(bytes); err != nil {
			return err
		}
		r.holdLocked(r.used + bytes)
	}
	r.used += bytes
	return nil
}

// Give lets the answer use bytes again. Others get them after Trim.
func (r *Reservation) Give(bytes int64) { r.used -= bytes }

// TakeApart is Take for bytes that outlast the answer. They get a reservation of their own.
func (r *Reservation) TakeApart(bytes int64) (*Reservation, error) {
	if err := r.Take(bytes); err != nil {
		return nil, err
	}
	apart := &Reservation{ticket: r.ticket, used: bytes, held: min(bytes, r.held)}
	r.used, r.held = r.used-apart.used, r.held-apart.held
	return apart, nil
}

// A sharedKey is an allocation that several answers keep in memory, in one share or in none.
type sharedKey struct {
	at    *byte
	share *share
}

type sharedBytes struct{ users, bytes int64 }

// Share is Take for an allocation that other answers may keep too, which counts once. at is its first byte.
func (r *Reservation) Share(at *byte, bytes int64) error {
	t, c := r.ticket, r.ticket.control
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.shared[sharedKey{at, t.share}].users > 0:
	case r.used+bytes <= r.held: // it has waited for them
		r.holdLocked(r.held - bytes)
	default:
		if err := r.admitLocked(bytes); err != nil {
			return err
		}
	}
	key := sharedKey{at, t.share}
	s := c.shared[key]
	if s.users == 0 {
		s.bytes = bytes
		c.addSharedLocked(key.share, bytes)
	}
	s.users++
	c.shared[key], r.shared = s, append(r.shared, key)
	return nil
}

func (c *Control) addSharedLocked(s *share, bytes int64) {
	if s != nil {
		s.used += bytes
	}
	if s != c.rounds {
		c.buffers += bytes
	}
}

// GoBulk is Ticket.GoBulk for a download.
func (r *Reservation) GoBulk() error {
	t := r.ticket
	t.control.mu.Lock()
	defer t.control.mu.Unlock()
	t.setTableLocked(r.table)
	return t.goBulkLocked(bulkFloor)
}

// StartOver is GoBulk for a download of the lowest priority, which may wait long for the cores. Those leave a quarter of the share to
// large uploads, and to the snapshots of devices that only catch up. One that has begun to download keeps its place.
func (r *Reservation) StartOver() error {
	t, c := r.ticket, r.ticket.control
	c.mu.Lock()
	defer c.mu.Unlock()
	t.setTableLocked(r.table)
	if !t.live && t.floor == 0 && c.bulk.used-c.bulk.own(t) >= c.bulk.size/4*3 {
		return t.refuseBulkLocked()
	}
	return t.goBulkLocked(bulkFloor)
}

// admitLocked says whether the answer may have more.
func (r *Reservation) admitLocked(bytes int64) (err error) {
	t, c, total := r.ticket, r.ticket.control, r.used+bytes
	t.setTableLocked(r.table)
	switch {
	case t.live:
		if c.rounds.fullForDevice(t) || c.rounds.fullForTable(t) {
			err = errRoundsFull
		}
	case t.share == c.bulk && t.reserved-r.held+total > bulkFloor:
		err = t.bulkRefusalLocked()
	case t.share == c.bulk || total > bulkBytes:
		err = t.goBulkLocked(bulkFloor)
	case c.buffers-t.buffers >= c.maxBuffers:
		err = c.retries.refuse(clock.Now(), 0, nodeIsFull)
	}
	if err != nil {
		r.wanted = max(r.wanted, total)
	}
	return err
}

func (r *Reservation) holdLocked(bytes int64) {
	r.ticket.reserveLocked(bytes-r.held, r.ticket.floor)
	r.held = bytes
}

// Trim gives back what has been set aside and is not used.
func (r *Reservation) Trim() {
	if r.held > r.used {
		c := r.ticket.control
		c.mu.Lock()
		defer c.mu.Unlock()
		r.holdLocked(r.used)
		c.wakeLocked()
	}
}

// Release gives back everything. The reservation may be used again.
func (r *Reservation) Release() {
	r.used = 0
	if r.held == 0 && len(r.shared) == 0 {
		return
	}
	c := r.ticket.control
	c.mu.Lock()
	defer c.mu.Unlock()
	r.holdLocked(0)
	for _, key := range r.shared {
		s := c.shared[key]
		s.users--
		c.shared[key] = s
		if s.users == 0 {
			c.addSharedLocked(key.share, -s.bytes)
			delete(c.shared, key)
		}
	}
	r.shared = nil
	c.wakeLocked()
}

// Refused reports whether it has been refused memory since it last waited.
func (r *Reservation) Refused() bool { return r.wanted > 0 }

type roundWaiter struct {
	*Reservation
	granted chan struct{}
}

// Await waits until a live reply's round has the memory that it was refused, or ctx ends. It first gives back what it has, so that
// rounds never wait for each other.
func (r *Reservation) Await(ctx context.Context) {
	r.Release()
	t, c, w := r.ticket, r.ticket.control, roundWaiter{r, make(chan struct{})}
	c.mu.Lock()
	defer c.mu.Unlock()
	table := t.table
	if c.roundQueues[table] == nil {
		c.roundQueues[table] = list.New()
	}
	queue := c.roundQueues[table]
	place := queue.PushBack(w)
	if r.waited { // it learns its size as it is planned, and its turn has come already
		r.wanted *= 2
		queue.MoveToFront(place)
	}
	c.wakeLocked()
	c.mu.Unlock()
	select {
	case <-w.granted:
	case <-ctx.Done():
	}
	c.mu.Lock()
	queue.Remove(place)
	if queue.Len() == 0 && c.roundQueues[table] == queue {
		delete(c.roundQueues, table)
	}
	r.wanted, r.waited = 0, true
}

// wakeLocked gives memory to the rounds that wait. Each table has its own queue, so that one crowd holds up no other table.
func (c *Control) wakeLocked() {
	for _, queue := range c.roundQueues {
		if c.rounds.used >= c.rounds.size {
			return
		}
		for next := queue.Front(); next != nil; {
			place, w := next, next.Value.(roundWaiter)
			next = next.Next()
			if c.rounds.fullForTable(w.ticket) {
				break
			}
			if !c.rounds.fullForDevice(w.ticket) {
				w.holdLocked(w.wanted)
				queue.Remove(place)
				close(w.granted)
			}
		}
	}
}
