package admission

import (
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/longlock"
	"github.com/grouplog/grouplog/internal/format/wire"
)

const (
	// requestBytes is the memory of a request with a small body: stacks, TLS buffers and the decoded cursors.
	requestBytes = 96 << 10
	smallBody    = 32 << 10
	// liveBytes is the same for a live reply while it waits for changes.
	liveBytes = 32 << 10
	// smallLive of its request are part of that.
	smallLive = 16 << 10

	maxDeviceRequests = 128
)

type device struct {
	bodies, live, stalled int64
	liveReplies           int64
	requests              int
	isBatchClient         bool // until it has none left but live replies
}

// Ticket is one admitted request.
type Ticket struct {
	control       *Control
	name          string
	ofBatchClient bool
	canWait       bool
	queued        atomic.Int32   // see Queue
	queueing      longlock.Mutex // held by the one of its goroutines that waits for its slot

	// The control's mutex guards the rest.
	device          *device
	buffers, body   int64
	reserved, floor int64  // its reservations, and the least that it is charged for them
	share           *share // nil for an ordinary request
	table           string // that it counts for in the share
	live            bool
	liveUnits       int64
	uploadsMuch     bool
	bulkRefusal     error
	hasQueued       bool
	slotHolds       int
	link            watchedLink
}

// Admit starts a request, unless its device has its share of the node already. The caller must close the ticket.
func (c *Control) Admit(name string) (*Ticket, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	d := c.devices[name]
	if d == nil {
		d = &device{}
		c.devices[name] = d
	}
	if d.requests >= c.deviceRequests() {
		return nil, overloaded(soonestRetry, deviceIsFull)
	}
	d.requests++
	underWay := d.requests - int(d.liveReplies)
	d.isBatchClient = underWay > fewRequests || d.isBatchClient && underWay > 1
	t := &Ticket{control: c, name: name, device: d, ofBatchClient: d.isBatchClient}
	t.addBuffersLocked(requestBytes)
	return t, nil
}

func (c *Control) deviceRequests() int {
	return min(maxDeviceRequests, int(c.maxBuffers/requestBytes/4))
}

// CanWait notes that the request's client stays in a queue for as long as it is told to. Call it before the ticket is shared.
func (t *Ticket) CanWait() { t.canWait = true }

// Queue notes that the request waits for its turn at something scarce, until done is called.
func (t *Ticket) Queue() (done func()) {
	t.queued.Add(1)
	return func() { t.queued.Add(-1) }
}

// Held reports whether the request is in such a queue, and its client can be told so.
func (t *Ticket) Held() bool { return t.canWait && t.queued.Load() > 0 }

// CrowdsDevice reports whether its device's live replies take more than three quarters of that one's share of requests.
func (t *Ticket) CrowdsDevice() bool {
	t.control.mu.Lock()
	defer t.control.mu.Unlock()
	return t.device.liveReplies > max(int64(t.control.deviceRequests())*3/4, 1)
}

// ForPeer starts a request that another node has admitted, and that this one is to plan. The caller must close the ticket.
func (c *Control) ForPeer(liveRound bool) *Ticket {
	t := &Ticket{control: c, device: &device{requests: 1}, live: liveRound}
	if liveRound {
		t.share = c.rounds
	}
	return t
}

func (t *Ticket) addBuffersLocked(bytes int64) {
	t.buffers += bytes
	if !t.live {
		t.control.buffers += bytes
	}
	if t.share != nil {
		t.share.add(t, bytes)
	}
}

// reserveLocked changes what the request's reservations hold, and sets their floor.
func (t *Ticket) reserveLocked(more, floor int64) {
	before := max(t.reserved, t.floor)
	t.reserved, t.floor = t.reserved+more, floor
	t.addBuffersLocked(max(t.reserved, t.floor) - before)
}

func (t *Ticket) setTableLocked(table string) {
	if held := t.buffers; table != t.table {
		t.addBuffersLocked(-held)
		t.table = table
		t.addBuffersLocked(held)
	}
}

func (t *Ticket) addBodyLocked(bytes int64) {
	t.body += bytes
	t.device.bodies += bytes
	t.control.bodies += bytes
}

// Add counts bytes of the request as they arrive or are decoded. It refuses a large body if the others leave no room.
// Only the others count, so that a small node can still take one request of the largest size.
func (t *Ticket) Add(bytes int) error {
	c := t.control
	c.mu.Lock()
	defer c.mu.Unlock()
	t.addBodyLocked(int64(bytes))
	switch {
	case t.body <= smallBody:
		return nil
	case t.device.bodies-t.body > c.maxBodies/2:
		return overloaded(soonestRetry, deviceIsFull)
	case c.bodies-t.body > c.maxBodies:
		return c.bulkRetries.refuse(clock.Now(), 0, "this node has all the large requests that it can hold")
	}
	return nil
}

// Release gives back bytes that Add has counted.
func (t *Ticket) Release(bytes int) {
	t.control.mu.Lock()
	defer t.control.mu.Unlock()
	t.addBodyLocked(-min(int64(bytes), t.body))
}

// GoBulk counts a request with large uploads as a bulk transfer, or refuses it if those have their share already.
// It waits with the batch clients from now on, so it must hold no slot.
func (t *Ticket) GoBulk() error {
	t.control.mu.Lock()
	defer t.control.mu.Unlock()
	t.uploadsMuch = true
	return t.goBulkLocked(0)
}

func (t *Ticket) goBulkLocked(floor int64) error {
	c := t.control
	if t.live { // its rounds have a share of their own
		return nil
	}
	if t.share == nil {
		if err := t.bulkRefusalLocked(); err != nil {
			return err
		}
		t.share = c.bulk
		c.bulk.add(t, t.buffers)
		c.bulkRetries.served.add(clock.Now())
	}
	t.reserveLocked(0, max(t.floor, floor))
	return nil
}

// bulkRefusalLocked returns nil if the request may have more of the bulk transfers' share.
func (t *Ticket) bulkRefusalLocked() error {
	switch c := t.control; {
	case c.bulk.fullForDevice(t):
		return overloaded(time.Second, deviceIsFull)
	case c.bulk.fullForTable(t):
		return t.refuseBulkLocked()
	}
	return nil
}

func (t *Ticket) refuseBulkLocked() error {
	if t.bulkRefusal == nil { // its tables count as one retry
		t.bulkRefusal = t.control.bulkRetries.refuse(clock.Now(), 0.5, "this node has all the snapshots and large uploads that it can take")
	}
	return t.bulkRefusal
}

// GoLive is GoLiveKeeping for a request that waits in its handler, with all that net/http holds for it.
// Such requests are few, so one that is refused does not queue behind the devices that poll.
func (t *Ticket) GoLive() error { return t.GoLiveOrElsewhere(smallLive + liveBytes) }

// GoLiveKeeping moves a request that has been answered to the limit for live replies. It keeps so many bytes of its
// request, and a large one counts as several. Its reservations must have been released.
func (t *Ticket) GoLiveKeeping(bytes int64) error { return t.goLive(bytes, t.control.nextPollLocked) }

// GoLiveOrElsewhere is GoLiveKeeping for a device that has somewhere else to go, and so needs no turn to poll.
func (t *Ticket) GoLiveOrElsewhere(bytes int64) error {
	return t.goLive(bytes, func(time.Time) time.Duration { return soonestPoll })
}

func (t *Ticket) goLive(bytes int64, retryAfter func(now time.Time) time.Duration) error {
	c := t.control
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := t.keepLocked(bytes); err != nil {
		return overloaded(retryAfter(clock.Now()), wire.RefusalFor(err).Message)
	}
	t.releaseAllLocked()
	t.live, t.share = true, c.rounds
	return nil
}

// Keep is GoLiveKeeping for a live reply that has answered an amendment. It may have reservations.
func (t *Ticket) Keep(bytes int64) error {
	t.control.mu.Lock()
	defer t.control.mu.Unlock()
	t.addBodyLocked(-t.body)
	return t.keepLocked(bytes)
}

func (t *Ticket) keepLocked(bytes int64) error {
	c := t.control
	units := 1 + (max(bytes-smallLive, 0)+liveBytes-1)/liveBytes
	switch {
	case units <= t.liveUnits:
	case c.live-t.liveUnits+units > c.maxLive || !t.live && c.liveReplies >= c.maxLiveReplies():
		return overloaded(10*time.Second, "this node has all the live replies that it can hold")
	case units > 1 && t.device.live-t.liveUnits > c.maxLive/8:
		return overloaded(10*time.Second, deviceIsFull)
	}
	t.setLiveLocked(units)
	return nil
}

// maxLiveReplies leaves connections for other requests.
func (c *Control) maxLiveReplies() int64 { return c.Connections.size*3/4 + c.Workers.Room() }

// LiveFill returns how much of the room for live replies is taken, from 0 to 1.
func (c *Control) LiveFill() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(float64(c.live)/float64(c.maxLive), float64(c.liveReplies)/float64(c.maxLiveReplies()))
}

func (t *Ticket) setLiveLocked(units int64) {
	t.control.liveReplies += min(units, 1) - min(t.liveUnits, 1)
	t.device.liveReplies += min(units, 1) - min(t.liveUnits, 1)
	t.control.live += units - t.liveUnits
	t.device.live += units - t.liveUnits
	t.liveUnits = units
}

func (t *Ticket) releaseAllLocked() {
	t.addBuffersLocked(-t.buffers)
	t.addBodyLocked(-t.body)
	t.floor, t.bulkRefusal, t.uploadsMuch = 0, nil, false
}

// Close ends the request. Its slots and reservations must have been released.
func (t *Ticket) Close() {
	c := t.control
	c.mu.Lock()
	defer c.mu.Unlock()
	t.releaseAllLocked()
	t.setLiveLocked(0)
	delete(c.watched, t)
	t.device.requests--
	if t.device.requests == 0 {
		delete(c.devices, t.name)
	}
}
