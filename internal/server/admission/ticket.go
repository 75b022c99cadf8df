package admission

import (
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/longlock"
)

const (
	// requestBytes is the memory of a request with a small body: stacks, TLS buffers and the decoded cursors.
	requestBytes = 96 << 10
	smallBody    = 32 << 10
	// liveBytes is the same for a live reply while it waits for changes.
	liveBytes = 64 << 10

	maxDeviceRequests = 128
)

type device struct {
	bodies, bulk int64
	requests     int
}

// Ticket is one admitted request.
type Ticket struct {
	control  *Control
	name     string
	queueing longlock.Mutex // held by the one of its goroutines that waits for its slot

	// The control's mutex guards the rest.
	device        *device
	buffers, body int64
	live, bulk    bool
	bulkRefusal   error
	hasQueued     bool
	slotHolds     int
	link          watchedLink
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
	if d.requests >= min(maxDeviceRequests, int(c.maxBuffers/requestBytes/4)) {
		return nil, overloaded(soonestRetry, deviceIsFull)
	}
	d.requests++
	t := &Ticket{control: c, name: name, device: d}
	t.addBuffersLocked(requestBytes)
	return t, nil
}

func (t *Ticket) addBuffersLocked(bytes int64) {
	t.buffers += bytes
	t.control.buffers += bytes
	if t.bulk {
		t.control.bulk += bytes
		t.device.bulk += bytes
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

// Hold counts the buffers of a reply until release is called. It never waits: full memory sheds new requests instead.
func (t *Ticket) Hold(bytes int64) (release func()) {
	add := func(bytes int64) {
		t.control.mu.Lock()
		defer t.control.mu.Unlock()
		t.addBuffersLocked(bytes)
	}
	add(bytes)
	return func() { add(-bytes) }
}

// GoBulk counts the request as a bulk transfer from now on, or refuses that part of it if those have their share already.
func (t *Ticket) GoBulk() error {
	c := t.control
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case t.bulk:
	case t.bulkRefusal != nil:
		return t.bulkRefusal // so that its tables count as one retry
	case t.device.bulk >= c.maxBuffers/8:
		return overloaded(time.Second, deviceIsFull)
	case c.bulk >= c.maxBuffers/2:
		t.bulkRefusal = c.bulkRetries.refuse(clock.Now(), 0.5, "this node has all the snapshots and large uploads that it can take")
		return t.bulkRefusal
	default:
		t.bulk = true
		c.bulk += t.buffers
		t.device.bulk += t.buffers
		c.bulkRetries.served.add(clock.Now())
	}
	return nil
}

// GoLive moves a request that has been answered to the limit for live replies, or keeps it there for another round.
func (t *Ticket) GoLive() error {
	c := t.control
	c.mu.Lock()
	defer c.mu.Unlock()
	if !t.live {
		if c.live >= min(c.maxLive, c.Connections.size*3/4) {
			return overloaded(10*time.Second, "this node has all the live replies that it can hold")
		}
		t.live = true
		c.live++
	}
	t.releaseAllLocked()
	return nil
}

func (t *Ticket) releaseAllLocked() {
	t.addBuffersLocked(-t.buffers)
	t.addBodyLocked(-t.body)
	t.bulk, t.bulkRefusal = false, nil
}

// Close ends the request. Its slots and buffers must have been released.
func (t *Ticket) Close() {
	c := t.control
	c.mu.Lock()
	defer c.mu.Unlock()
	t.releaseAllLocked()
	delete(c.watched, t)
	if t.live {
		c.live--
	}
	t.device.requests--
	if t.device.requests == 0 {
		delete(c.devices, t.name)
	}
}
