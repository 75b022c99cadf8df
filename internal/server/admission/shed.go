package admission

import (
	"math"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/format/wire"
)

const (
	// Everyone gets in while the queue is below shortQueue, which is about what going to another node would take.
	// Nobody does at longQueue.
	shortQueue, longQueue = 500 * time.Millisecond, 2 * time.Second
	// A node with less than this waiting to retry may be the only busy one.
	smallBacklog = 2 * time.Second

	// handshakeTime is about how long a device on a cellular link takes from its ClientHello to its request.
	handshakeTime = 400 * time.Millisecond
	// fewHandshakes under way is some twenty a second.
	fewHandshakes = 8

	nodeIsFull   = "this node has more requests than it can hold"
	deviceIsFull = "this device has its share of the node in other requests"
)

// A decayingCount forgets each event after handshakeTime on average. An exact count would keep devices whose links dropped.
type decayingCount struct {
	count float64
	when  time.Time
}

func (d decayingCount) at(now time.Time) float64 {
	return d.count * math.Exp(-now.Sub(d.when).Seconds()/handshakeTime.Seconds())
}

// queuedLocked counts the requests that wait for others, and is negative while more could be worked on.
// Requests in the slots wait for each other too, so all but the first eighth of those count. But on a node with CPU to
// spare they wait for other nodes, as they would anywhere.
func (c *Control) queuedLocked(allWork bool) int {
	working := c.slots / 8
	if allWork || c.SpareCPU() {
		working = c.slots
	}
	return c.tablets.queue.Len() + c.tablets.used - working
}

// pressureLocked rises from 0 to 1 as the queue grows from short to long, or as requests fill the last quarter of their memory.
func (c *Control) pressureLocked(now time.Time) float64 {
	var queue float64 // seconds
	// The room keeps the slots full, which must not shut out the devices that cannot use it.
	if queued := c.queuedLocked(now.Sub(c.room.lastEntry) < wire.HoldPeriod || len(c.room.held) > 0); queued > 0 {
		rate := c.retries.rate(now, 3)
		// Those let in faster than the node serves will lengthen the queue once their handshakes are over.
		queue = float64(queued)/rate + max(c.handshaking.at(now)/rate-handshakeTime.Seconds(), 0)
	}
	return max((queue-c.shortQueue.Seconds())/(c.longQueue-c.shortQueue).Seconds(), c.memoryPressureLocked())
}

func (c *Control) memoryPressureLocked() float64 {
	return 4*float64(c.buffers)/float64(c.maxBuffers) - 3
}

// ShedEarly decides on a device that has sent an admission hint, before its handshake. waited is the time since it was first shed, or 0.
// A false claim gains a place in the queue, and no more memory.
//
// A node that is not serving could only say why. It completes the handshake with a few devices, so that a lone caller still learns that,
// and a storm neither slows the node's recovery nor wastes its handshakes. One that is catching up is slow, and takes only
// devices that have been sent away already.
func (c *Control) ShedEarly(waited time.Duration, serving bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := clock.Now()
	older, pressure := c.retries.arrive(waited), c.pressureLocked(now)
	if !serving && c.handshaking.at(now) >= fewHandshakes || waited == 0 && c.CatchingUp() || serving && c.behindRoomLocked(now, waited) {
		pressure = 1
	}
	if pressure <= 0 || waited > 0 && admits(older, pressure) {
		c.letInLocked(now)
		return nil
	}
	return c.refuseEarlyLocked(now, waited, older)
}

// RefuseEarly returns the refusal of a device that ShedEarly let in, but whose handshake could not start in time.
func (c *Control) RefuseEarly(waited time.Duration) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.refuseEarlyLocked(clock.Now(), waited, 0)
}

// refuseEarlyLocked tells a device on its first try to go to another node at once, unless the backlog shows that all nodes are full.
// It then stands behind them all, also in a burst whose latest arrivals are as new as it is.
func (c *Control) refuseEarlyLocked(now time.Time, waited time.Duration, older float64) error {
	switch {
	case waited > 0:
		return c.retries.refuse(now, older, nodeIsFull)
	case c.retries.backlog(now) < smallBacklog:
		return overloaded(0, nodeIsFull)
	}
	return c.retries.refuse(now, 1, nodeIsFull)
}

// Shed decides on a sync that ShedEarly has not let in, before anything but its headers has been read.
// The handshake has been paid for, so a device on its first try is queued here if there is room, and not sent to another node.
func (c *Control) Shed(waited time.Duration) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := clock.Now()
	older := c.retries.arrive(waited)
	if !admits(older, c.pressureLocked(now)) || c.behindRoomLocked(now, waited) {
		return c.retries.refuse(now, older, nodeIsFull)
	}
	return nil
}

// Full refuses a request only if there is no memory for it. It is for those that ShedEarly has let in, and those that take no slot.
func (c *Control) Full() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.buffers >= c.maxBuffers {
		return c.retries.refuse(clock.Now(), 0, nodeIsFull)
	}
	return nil
}
