package peer

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/loops"
)

// A connection is judged by what arrives on it, once each pulse. Pulses are counted, and not time, so that a node that was
// itself paused does not blame its peers. A pulse counts against the peer only if the reader is waiting for the network.
const (
	pulse = 100 * time.Millisecond
	// keepalivePulses without a message are followed by a keepalive.
	keepalivePulses = 2
	// silentPulses without a byte end the connection. It has longer until the first timestamp, and while the peer is overloaded or starved.
	silentPulses, patientPulses = 7, 18
	// A node is starved for starvedMemory once two of its pulses have come starvedGap apart. Its frames then wait for a core, which
	// its peers would take for a fault. A flood shows in this within a moment, and in the node's use of CPU only after a second.
	starvedGap, starvedMemory = 2 * pulse, 5 * time.Second

	// The peer is late while its newest timestamp is older than this.
	lateAfter, starvedLateAfter = 500 * time.Millisecond, patientPulses * pulse
	// After slowPulses of that the link counts as slow at both ends, unless it has carried fullBytes a pulse: that is load.
	// So is what the other links would hardly beat (capacity.go).
	slowPulses, fullBytes = 12, 200 << 10
	// After stalledPulses the connection ends, unless it has carried usefulBytes a pulse. A new one would have to start
	// again, so on a network that is merely thin a large message would never arrive.
	stalledPulses, usefulBytes = 15, 25 << 10
	// slowMemory is how long a link that was slow is avoided.
	slowMemory = 30 * time.Second

	// slowFlag is set in a timestamp while the receiver's frames reach the sender slowly.
	slowFlag = 1 << 63
	// starvedFlag is set while the sender is starved. Release 0.4.0 loses it, by overflow, in making nanoseconds of the timestamp.
	starvedFlag = 1 << 62
)

var (
	errSilent  = errors.New("the peer went silent")
	errStalled = errors.New("the link has become too slow to use")
)

// health is what a session knows of its link. Keepalives and messages carry a timestamp in their id: the sender's
// milliseconds since its session began, plus one.
type health struct {
	// The reader sets these. leastDelay is the quickest crossing so far, plus the difference between the two clocks.
	newestStamp, leastDelay atomic.Int64
	stampSent               atomic.Bool
	slow, peerStarved       atomic.Bool

	// These belong to the keepalive goroutine.
	unstamped, silent, late int
	lateBytes               int64
}

// stamp returns the timestamp for a frame that is about to be sent.
func (s *session) stamp() uint64 {
	s.stampSent.Store(true)
	stamp := uint64(clock.Since(s.since).Milliseconds()) + 1
	if s.slow.Load() {
		stamp |= slowFlag
	}
	if s.link.t.starved.Load() {
		stamp |= starvedFlag
	}
	return stamp
}

func (s *session) noteStamp(stamp uint64) {
	if stamp == 0 {
		return
	}
	if stamp&slowFlag != 0 {
		s.link.slowAt.Store(new(clock.Now()))
	}
	s.peerStarved.Store(stamp&starvedFlag != 0)
	sent := int64(stamp&^(slowFlag|starvedFlag)) * int64(time.Millisecond)
	if delay := int64(clock.Since(s.since)) - sent; s.newestStamp.Load() == 0 || delay < s.leastDelay.Load() {
		s.leastDelay.Store(delay)
	}
	s.newestStamp.Store(sent)
}

// judge runs once per pulse, and returns why the connection should end, if it should.
func (s *session) judge() error {
	received := s.sock.received.Swap(0)
	t, stamp, limit := s.link.t, s.newestStamp.Load(), silentPulses
	peerStarved := s.peerStarved.Load() || t.overloaded(s.link.node)
	if peerStarved || stamp == 0 {
		limit = patientPulses
	}
	s.silent++
	if received > 0 || !s.sock.awaitsNetwork() {
		s.silent = 0
	}
	if s.silent >= limit {
		return errSilent
	}

	// Clocks drift apart, so the quickest crossing is slowly forgotten.
	age := clock.Since(s.since) - time.Duration(stamp+s.leastDelay.Add(int64(pulse/1000)))
	s.lateBytes += received
	// A machine that has no CPU to spare is late with the packets that it receives too.
	if stamp == 0 || age < lateAfter || age < starvedLateAfter && (peerStarved || t.overloaded(t.cfg.Self)) {
		s.late, s.lateBytes = 0, 0
	} else if s.sock.awaitsNetwork() {
		s.late++
	}
	var least int64
	if s.late >= comparePulses && s.lateBytes < int64(s.late)*fullBytes {
		least = s.link.leastThroughput()
	}
	s.slow.Store(s.late >= slowPulses && s.lateBytes < int64(s.late)*least)
	if s.slow.Load() {
		s.link.slowAt.Store(new(clock.Now()))
	}
	if s.late >= stalledPulses && s.lateBytes < int64(s.late)*min(least, usefulBytes) {
		return errStalled
	}
	return nil
}

// keepalive runs once per pulse. After a late one it does not wait for the next, which may be later still.
func (s *session) keepalive(late bool) {
	s.unstamped++
	if s.stampSent.Swap(false) {
		s.unstamped = 0
	}
	// If a large frame is being written the peer hears that, and the other sessions must not wait for it.
	if s.unstamped < keepalivePulses && !late || !s.mu.TryLock() {
		return
	}
	defer s.mu.Unlock()
	if s.writeLocked(frame{kind: frameKeepalive, id: s.stamp()}) != nil {
		return // that has closed the session
	}
	s.stampSent.Store(false)
	s.unstamped = 0
	if err := s.sock.flush(); err != nil { // past the cork of a piggyback that is held up
		s.close(err)
	}
}

func (t *Transport) runPulses() {
	last, lateAt := clock.Now(), time.Time{}
	var queue runQueue
	for ticker := loops.NewTicker(pulse); ticker.Wait(t.ctx, nil); {
		now := clock.Now()
		late := now.Sub(last) >= starvedGap
		if late {
			lateAt = now
		}
		last = now
		t.starved.Store(now.Sub(lateAt) < starvedMemory)
		sessions := t.sessions()
		poll := queue.pollInterval(now, len(sessions))
		for _, s := range sessions {
			s.sock.direct.Poll(poll)
			wasSlow := s.slow.Load()
			if err := s.judge(); err != nil {
				s.close(err)
				continue
			}
			s.keepalive(late)
			s.closeSurplus(now)
			if s.slow.Load() && !wasSlow && s.via == 0 && !t.cfg.NoDetours {
				t.wg.Go(func() { s.link.tryDetour(s.ctx) }) // it takes this session's place
			}
		}
	}
}

// SlowAt returns when the link to node was last found slow, in either direction, or zero.
func (t *Transport) SlowAt(node NodeID) time.Time {
	if l := lookup(t, t.links, node); l != nil {
		if at := l.slowAt.Load(); at != nil {
			return *at
		}
	}
	return time.Time{}
}

func (l *link) wasSlow() bool {
	at := l.slowAt.Load()
	return at != nil && clock.Since(*at) < slowMemory
}

// Starved reports whether a node, which may be this one, has lately been short of CPU.
func (t *Transport) Starved(node NodeID) bool {
	if t.overloaded(node) {
		return true
	}
	if s := t.session(node); s != nil {
		return s.peerStarved.Load()
	}
	return node == t.cfg.Self && t.starved.Load()
}

func (t *Transport) overloaded(node NodeID) bool {
	return t.cfg.Overloaded != nil && t.cfg.Overloaded(node)
}
