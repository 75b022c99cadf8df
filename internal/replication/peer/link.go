package peer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/loops"
)

const (
	minRedial = 20 * time.Millisecond
	maxRedial = 500 * time.Millisecond
	// dialWait is how long a call waits for a connection that is being made.
	dialWait = 1800 * time.Millisecond
	// crossedDials is how long a new connection is preferred to a newer one, which is then taken to come from
	// both ends dialing at once.
	crossedDials = time.Second
)

var (
	errReplaced  = errors.New("replaced by a newer connection")
	errForgotten = errors.New("the peer has left the cluster")
)

// link is everything that this node has with one peer. Either end may dial.
type link struct {
	t         *Transport
	node      NodeID
	kept      atomic.Bool
	learned   atomic.Pointer[string]
	current   atomic.Pointer[session]
	slowAt    atomic.Pointer[time.Time]
	roundTrip atomic.Int64  // a time.Duration
	kick      chan struct{} // asks for a dial now
	serving   chan struct{} // a lock, held from a session's up notice to its down notice

	others    atomic.Pointer[measurement] // of the other links at its two ends
	comparing atomic.Bool                 // those are being measured
	measuring chan struct{}               // a lock, which guards measured
	measured  *measurement

	registered atomic.Uint64 // the instance that last answered at the peer's address
	twin       atomic.Uint64 // the instance last found to be another

	mu      sync.Mutex    // guards the fields below
	adopted *session      // the latest session, perhaps not yet or no longer current
	settled chan struct{} // closed and replaced when a session starts or a dial fails
	failure error         // why there is no session
}

func newLink(t *Transport, node NodeID) *link {
	return &link{
		t: t, node: node, settled: make(chan struct{}),
		kick: make(chan struct{}, 1), serving: make(chan struct{}, 1), measuring: make(chan struct{}, 1),
	}
}

func (l *link) address() string {
	if address := l.t.cfg.Address(l.node); address != "" {
		return address
	}
	if learned := l.learned.Load(); learned != nil {
		return *learned
	}
	return ""
}

func (l *link) keep() {
	if !l.kept.Load() && !l.kept.Swap(true) {
		loops.Signal(l.kick)
	}
}

// await returns the session. Without one it waits for a fresh dial, unless the peer is known to be silent.
func (l *link) await(ctx context.Context) (*session, error) {
	l.keep()
	if s := l.current.Load(); s != nil {
		return s, nil
	}
	l.mu.Lock()
	settled, failure := l.settled, l.failure
	l.mu.Unlock()
	if l.current.Load() == nil && !isSilence(failure) {
		loops.Signal(l.kick)
		select {
		case <-settled:
		case <-time.After(dialWait):
		case <-l.t.ctx.Done():
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if s := l.current.Load(); s != nil {
		return s, nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return nil, l.unreachable(l.failure)
}

func (l *link) unreachable(why error) error {
	if why == nil {
		return fmt.Errorf("node %d: %w", l.node, ErrUnreachable)
	}
	return fmt.Errorf("node %d: %w: %s", l.node, ErrUnreachable, why.Error())
}

func isSilence(err error) bool {
	var netErr net.Error
	return errors.Is(err, errSilent) || errors.Is(err, errStalled) || errors.Is(err, errHandshakeTimeout) || errors.As(err, &netErr) && netErr.Timeout()
}

// settle wakes those who await a session, and reports whether the failure is a new one.
func (l *link) settle(failure error) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	changed := l.failure == nil || failure == nil || l.failure.Error() != failure.Error()
	l.failure = failure
	close(l.settled)
	l.settled = make(chan struct{})
	return changed
}

// redial keeps a session up while the link is wanted.
func (l *link) redial() {
	ctx := l.t.ctx
	delay := minRedial
	for ctx.Err() == nil {
		var retry <-chan time.Time
		if l.kept.Load() && l.current.Load() == nil {
			l.dialSession()
			time.Sleep(minRedial)
			retry = time.After(delay)
			delay = min(2*delay, maxRedial)
		} else {
			delay = minRedial
		}
		select {
		case <-ctx.Done():
		case <-l.kick:
		case <-retry:
		}
	}
}

// dialSession races a direct dial against a detour. The direct one has a head start, unless it was slow lately.
func (l *link) dialSession() {
	t := l.t
	if !t.cfg.NoDetours && l.wasSlow() && l.tryDetour(t.ctx) {
		return
	}
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	dialing, dialed := context.WithCancel(ctx)
	t.wg.Go(func() {
		defer dialed()
		c, err := l.dial(ctx, t.ctx, purposeLink, 0)
		switch {
		case err == nil:
			l.start(c)
			cancel()
		case ctx.Err() == nil && l.current.Load() == nil:
			if changed := l.settle(err); changed {
				t.cfg.Logger.Info("cannot reach peer", "peer", l.node, "error", err)
			}
		}
	})
	for pause, more := detourAfter, true; more; pause = maxRedial {
		more = loops.Sleep(dialing, pause)
		if ctx.Err() != nil || l.current.Load() != nil || !t.cfg.NoDetours && l.tryDetour(ctx) {
			return
		}
	}
}

func (l *link) tryDetour(ctx context.Context) bool {
	c, err := l.dialDetour(ctx)
	if err == nil {
		l.start(c)
	}
	return err == nil
}

// start serves a connection that this node has dialed, if both ends adopt it.
func (l *link) start(c *conn) {
	s := l.adopt(c)
	if s == nil {
		return
	}
	l.t.wg.Go(func() { l.serve(s) })
	if c.via != 0 {
		l.t.wg.Go(func() { l.leaveDetour(s) })
	}
}

// adopt makes c the link's next session, or closes it and returns nil. The end with the lower id decides, so
// that both ends keep the same connection.
func (l *link) adopt(c *conn) *session {
	decides := l.t.cfg.Self < l.node
	if !decides {
		timeout := time.AfterFunc(handshakeTimeout, func() { c.close(errHandshakeTimeout) })
		_, err := c.expect(frameAccept)
		if !timeout.Stop() || err != nil {
			c.close(err)
			return nil
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if old := l.adopted; old != nil && old.ctx.Err() == nil {
		if decides && clock.Since(old.since) < crossedDials {
			c.close(errReplaced)
			return nil
		}
		old.close(errReplaced)
	}
	if decides && c.write(frame{kind: frameAccept}) != nil {
		return nil
	}
	l.adopted = newSession(l, c)
	return l.adopted
}

// serve runs a session until it ends.
func (l *link) serve(s *session) {
	t := l.t
	l.serving <- struct{}{}
	defer func() { <-l.serving }()
	t.wg.Go(func() { s.close(s.sock.drain(s.ctx.Done())) })
	_ = s.send(frame{kind: frameKeepalive, id: s.stamp()}) // it shows the peer this node's version; a failure ends the session
	l.current.Store(s)
	if s.via != 0 {
		t.cfg.Logger.Warn("the direct link to a peer is cut or slow, and goes through a third node", "peer", l.node, "through", s.via)
	}
	t.notify(l.node, true)
	l.settle(nil)
	t.wg.Go(s.measureRoundTrips)

	s.close(s.receive())

	why := context.Cause(s.ctx)
	l.mu.Lock()
	l.failure = why
	l.mu.Unlock()
	l.current.Store(nil)
	t.notify(l.node, false)
	loops.Signal(l.kick)
	if t.ctx.Err() == nil {
		t.cfg.Logger.Info("lost the connection to peer", "peer", l.node, "error", why)
	}
}
