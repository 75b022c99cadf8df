package admission

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/format/wire"
)

const (
	// heldBytes is the memory of a connection that waits for its handshake: a stack, and the ClientHello.
	heldBytes = 32 << 10
	// firstNotice spares a short wait its packet, and comes before a device starts a second handshake elsewhere.
	firstNotice = 50 * time.Millisecond
	// roomPeriod is how often the room lets devices in.
	roomPeriod = 10 * time.Millisecond
)

// The waiting room holds devices before their handshakes, when they have cost almost nothing yet, and lets them in oldest first.
type waitingRoom struct {
	size      int
	held      []*heldDevice // by since
	draining  bool
	ordinary  atomic.Bool // see HoldsOnlyOrdinary
	lastEntry time.Time
	lastHeld  time.Time // when a device last had to wait for longer than its first notice
	letIn     retries   // for its rate
	elsewhere Waits
}

type heldDevice struct {
	since   time.Time // by its claim
	urgent  bool
	verdict chan error
}

// Waits are how long a device that came now would wait: one with wire.HeadStart, and any other.
type Waits struct {
	Urgent   time.Duration `json:"urgent,omitempty"`
	Ordinary time.Duration `json:"ordinary,omitempty"`
}

// Waits returns this node's.
func (c *Control) Waits() Waits {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := clock.Now()
	return Waits{c.waitLocked(now, now.Add(-wire.HeadStart)), c.waitLocked(now, now)}
}

// Holding reports whether devices are being kept waiting, or have been within the last second.
func (c *Control) Holding() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	since := clock.Since(c.room.lastHeld)
	return since < time.Second || since <= wire.HoldPeriod && len(c.room.held) > 0
}

// HoldsOnlyOrdinary reports whether the room has a queue, and nobody in it with a head start. It takes no lock.
func (c *Control) HoldsOnlyOrdinary() bool { return c.room.ordinary.Load() }

// SetWaitsElsewhere tells of the other nodes'. A device is sent on if it would wait much longer here.
func (c *Control) SetWaitsElsewhere(waits Waits) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.room.elsewhere = waits
}

// ahead counts the devices that go before one which has waited since then.
func (r *waitingRoom) ahead(since time.Time) int {
	n, _ := slices.BinarySearchFunc(r.held, since, func(d *heldDevice, since time.Time) int {
		if d.since.After(since) {
			return 1
		}
		return -1
	})
	return n
}

// waitLocked estimates what is left of such a device's wait, in the room and for a slot.
func (c *Control) waitLocked(now, since time.Time) time.Duration {
	seconds := float64(c.room.ahead(since))/c.room.letIn.rate(now, 3) + float64(max(c.queuedLocked(false), 0))/c.retries.rate(now, 3)
	return time.Duration(seconds * float64(time.Second))
}

// Hold is ShedEarly for a device that can be held. It returns once the handshake may begin, or with a refusal.
// notify is called when the wait has begun and at each wire.HoldPeriod, and its error ends the wait.
func (c *Control) Hold(ctx context.Context, claimed time.Duration, serving func() bool, notify func() error) error {
	if up := serving(); !up || claimed == 0 && c.CatchingUp() || c.shortOfMemory() {
		return c.ShedEarly(claimed, up)
	}
	d, err := c.enterRoom(claimed, serving)
	if d == nil {
		return err
	}
	defer c.leaveRoom(d)
	timer := time.NewTimer(firstNotice)
	defer timer.Stop()
	for {
		select {
		case err := <-d.verdict:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-timer.C:
		}
		timer.Reset(wire.HoldPeriod)
		c.review(d, serving())
		if len(d.verdict) == 0 {
			if err := notify(); err != nil {
				return err
			}
		}
	}
}

func (c *Control) shortOfMemory() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.memoryPressureLocked() > 0
}

// enterRoom returns nil if the device need not wait, or may not.
func (c *Control) enterRoom(claimed time.Duration, serving func() bool) (*heldDevice, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, r := clock.Now(), &c.room
	r.lastEntry = now
	d := &heldDevice{now.Add(-claimed), claimed >= wire.HeadStart, make(chan error, 1)}
	if c.betterElsewhereLocked(now, d) {
		return nil, overloaded(0, nodeIsFull)
	}
	if len(r.held) == 0 && c.vacanciesLocked(now) > 0 {
		c.letInLocked(now)
		return nil, nil
	}
	r.held = slices.Insert(r.held, r.ahead(d.since), d)
	c.retries.held = len(r.held)
	if len(r.held) > r.size || c.Connections.used.Load()-c.Lobby.count() > c.Connections.size/8*7 {
		c.dismissLocked(len(r.held)-1, c.retries.refuse(now, 1, nodeIsFull))
	}
	if !r.draining {
		r.draining = true
		go c.drainRoom(serving)
	}
	return d, nil
}

// betterElsewhereLocked asks for more of a gain the longer a device has waited, so that none goes from node to node for long.
// A move is not free: the next node may have to pass its uploads on, and its news is a second old.
func (c *Control) betterElsewhereLocked(now time.Time, d *heldDevice) bool {
	there, waited := c.room.elsewhere.Ordinary, now.Sub(d.since)
	if d.urgent {
		there, waited = c.room.elsewhere.Urgent, waited-wire.HeadStart
	}
	return c.waitLocked(now, d.since) > there+there/2+c.shortQueue+waited
}

// review sends a device on if this node has stopped serving or letting any in, or has fallen far behind the others.
func (c *Control) review(d *heldDevice, serving bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.room.lastHeld = clock.Now()
	switch now := c.room.lastHeld; {
	case !serving || now.Sub(c.handshaking.when) > wire.HoldPeriod:
		c.dismissLocked(c.room.find(d), c.retries.refuse(now, 0, nodeIsFull))
	case c.betterElsewhereLocked(now, d):
		c.dismissLocked(c.room.find(d), overloaded(0, nodeIsFull))
	}
}

// find returns -1 for a device that has had its verdict.
func (r *waitingRoom) find(d *heldDevice) int {
	for i := r.ahead(d.since) - 1; i >= 0 && r.held[i].since.Equal(d.since); i-- {
		if r.held[i] == d {
			return i
		}
	}
	return -1
}

func (c *Control) leaveRoom(d *heldDevice) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dismissLocked(c.room.find(d), context.Canceled)
}

func (c *Control) dismissLocked(place int, verdict error) {
	if place >= 0 {
		c.room.held[place].verdict <- verdict
		c.room.held = slices.Delete(c.room.held, place, place+1)
		c.retries.held = len(c.room.held)
	}
}

// drainRoom ends once the room is empty.
func (c *Control) drainRoom(serving func() bool) {
	for more := true; more; {
		time.Sleep(roomPeriod)
		up := serving()
		c.mu.Lock()
		now, r, n := clock.Now(), &c.room, 0
		if up {
			n = min(c.vacanciesLocked(now), len(r.held))
		}
		for _, d := range r.held[:n] {
			d.verdict <- nil
			c.letInLocked(now)
		}
		r.held = slices.Delete(r.held, 0, n)
		c.retries.held = len(r.held)
		more = len(r.held) > 0
		r.draining = more
		r.ordinary.Store(more && !r.held[0].urgent)
		c.mu.Unlock()
	}
}

// vacanciesLocked returns how many more devices the node needs to keep all its slots full, once the handshakes are over.
// It does not go by spare CPU: bulk work takes all of that, and the devices that it should give way to would be kept out.
func (c *Control) vacanciesLocked(now time.Time) int {
	coming := c.handshaking.at(now)
	wanted := c.retries.rate(now, 3)*(c.shortQueue/4+handshakeTime).Seconds() - float64(c.queuedLocked(true))
	fitting := float64(c.maxBuffers/8*7-c.buffers) / requestBytes
	return max(int(min(wanted, fitting)-coming+1), 0)
}

func (c *Control) letInLocked(now time.Time) {
	c.handshaking = decayingCount{c.handshaking.at(now) + 1, now}
	c.room.letIn.served.add(now)
}

// behindRoomLocked reports whether a device that cannot be held would overtake one that has waited longer.
func (c *Control) behindRoomLocked(now time.Time, waited time.Duration) bool {
	return len(c.room.held) > 0 && now.Sub(c.room.held[0].since) > waited+c.shortQueue
}
