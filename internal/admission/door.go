package admission

import (
	"math"
	"time"
)

const (
	// Everyone gets in while the wait for a turn is below shortQueue, which is about what going to another node would take.
	// Nobody does at longQueue.
	shortQueue, longQueue = 500 * time.Millisecond, 2 * time.Second
	// A node with less than this to call back may be the only busy one.
	smallBacklog = 2 * time.Second

	// handshakeTime is about how long a device on a cellular link takes from its knock to its request.
	handshakeTime = 400 * time.Millisecond
	// fewInvited is some twenty handshakes a second.
	fewInvited = 8

	nodeIsFull = "this node has more requests than it can hold"
)

// invited estimates the devices that have been let in, and whose requests are on their way. A count would keep those whose links dropped.
type invited struct {
	devices float64
	when    time.Time
}

func (i invited) at(now time.Time) float64 {
	return i.devices * math.Exp(-now.Sub(i.when).Seconds()/handshakeTime.Seconds())
}

// pressureLocked rises from 0 to 1 as the queue for turns grows from short to long, or as requests fill the last quarter of their memory.
func (c *Control) pressureLocked(now time.Time) float64 {
	rate := c.door.rate(now, 3)
	queue := float64(c.turns.queue.Len()) / rate
	if c.turns.adjust(now); c.turns.coresBusy() || queue > 0 {
		// Those let in faster than the node serves will lengthen the queue once their handshakes are over.
		queue += max(c.invited.at(now)/rate-handshakeTime.Seconds(), 0)
	}
	return max((queue-shortQueue.Seconds())/(longQueue-shortQueue).Seconds(), 4*c.memoryUsedLocked()-3)
}

func (c *Control) memoryUsedLocked() float64 {
	return max(float64(c.held)/float64(c.limit), float64(c.requests)/float64(c.maxRequests))
}

// Knock decides on a device before its handshake. waited is the time since it was first sent away, or 0.
// A false claim gains a place in the queue, and no more memory.
//
// A node that is not serving could only say why. It shakes hands with a few devices, so that a lone caller still learns that,
// and a storm neither slows the node's recovery nor wastes its handshakes.
func (c *Control) Knock(waited time.Duration, serving bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	ahead, pressure := c.door.arrive(waited), c.pressureLocked(now)
	if !serving && c.invited.at(now) >= fewInvited {
		pressure = 1
	}
	if pressure <= 0 || waited > 0 && admits(ahead, pressure) {
		c.invited = invited{c.invited.at(now) + 1, now}
		return nil
	}
	return c.turnAwayLocked(now, waited, ahead)
}

// TurnAway refuses a device that Knock let in, but whose handshake could not start in time.
func (c *Control) TurnAway(waited time.Duration) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.turnAwayLocked(time.Now(), waited, 0)
}

// turnAwayLocked sends a newcomer straight on to its next node, unless the backlog shows that others have tried that in vain.
func (c *Control) turnAwayLocked(now time.Time, waited time.Duration, ahead float64) error {
	if waited == 0 && c.door.backlog(now) < smallBacklog {
		return overloaded(0, nodeIsFull)
	}
	return c.door.sendAway(now, ahead, nodeIsFull)
}

// Enter decides on a sync whose connection did not knock for it, before anything but its headers has been read.
// The handshake has been paid for, so a newcomer is not sent on while it could wait here.
func (c *Control) Enter(waited time.Duration) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if ahead := c.door.arrive(waited); !admits(ahead, c.pressureLocked(now)) {
		return c.door.sendAway(now, ahead, nodeIsFull)
	}
	return nil
}

// Full refuses a request only if there is no memory for it. It is for those that have knocked, and those that take no turn.
func (c *Control) Full() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.memoryUsedLocked() >= 1 {
		return c.door.sendAway(time.Now(), 0, nodeIsFull)
	}
	return nil
}
