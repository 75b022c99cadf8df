package exchange

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

var errSilent = errors.New("the node has gone silent")

// link is a socket whose reads fail after a silence. It lies under TLS, where a slow record still shows as progress.
//
// Silence alone does not say what is wrong. So once a heartbeat is overdue, a probe opens a second connection. If that gets
// through while this one still hears nothing, the network works and this connection is dead: its node is frozen, or the
// device has a new address. A slow network slows the probe as well, and the first byte to arrive here calls it off.
type link struct {
	net.Conn
	heard atomic.Int64 // bytes

	// New limits also apply to a read that is under way.
	awaited atomic.Bool
	changes atomic.Int64

	// A link that has just been slow is given longer, or probes would crowd it further. Only Read uses these.
	slowUntil time.Time
	slowAt    int64 // the bytes heard by then

	mu     sync.Mutex
	limits limits
	wrote  time.Time
}

// flowingBytes after a long gap show that it was an outage, and not the link's pace.
const flowingBytes = 16 << 10

// limits say how long a read may hear nothing.
type limits struct {
	stall   time.Duration // until it fails, unless a probe is still under way
	overdue time.Duration // until probe is called; 0 is never
	probe   func(context.Context) (*conn, error)
}

// silence is the error of a read that heard nothing.
type silence struct {
	lasted      time.Duration
	replacement *conn // the probe's connection, if it got through
}

func (*silence) Error() string { return errSilent.Error() }

func (*silence) Unwrap() error { return errSilent }

func (l *link) setLimits(limits limits) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.limits = limits
	l.changes.Add(1)
	if l.awaited.Load() {
		_ = l.SetReadDeadline(time.Now()) // fails only once closed
	}
}

// quiet returns since when a read that began then has had no sign of life, and its limits. A write that completes is such a sign.
func (l *link) quiet(began time.Time) (time.Time, limits) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.wrote.After(began) {
		began = l.wrote
	}
	return withSleep(began), l.limits
}

// probeAt returns when a silence since then is worth a probe.
func (l *link) probeAt(since time.Time, overdue time.Duration) time.Time {
	if l.slowUntil.After(since) && l.heard.Load() < l.slowAt+flowingBytes {
		since = l.slowUntil
	}
	return since.Add(overdue)
}

func (l *link) Write(p []byte) (int, error) {
	defer l.noteWrite()
	return l.Conn.Write(p)
}

func (l *link) noteWrite() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.wrote = time.Now()
}

func (l *link) Read(p []byte) (int, error) {
	began := time.Now()
	var second *probe
	l.awaited.Store(true)
	defer l.awaited.Store(false)
	for {
		changes := l.changes.Load()
		since, limits := l.quiet(began)
		deadline := since.Add(limits.stall)
		switch {
		case second == nil && limits.overdue > 0:
			deadline = l.probeAt(since, limits.overdue)
			if !time.Now().Before(deadline) {
				second = l.startProbe(limits.probe)
				continue
			}
		case second != nil && !second.ended():
			deadline = time.Time{} // the probe ends the read when it ends itself
		case second != nil && second.found != nil:
			return 0, &silence{lasted: time.Since(since), replacement: second.found}
		case !time.Now().Before(deadline):
			return 0, &silence{lasted: time.Since(since)}
		}
		if time.Until(deadline) > wakeCheck {
			deadline = time.Now().Add(wakeCheck)
		}
		_ = l.SetReadDeadline(deadline) // fails only once closed, as the read then does
		if deadline.IsZero() && second.ended() || l.changes.Load() != changes {
			continue
		}
		n, err := l.Conn.Read(p)
		if n == 0 && errors.Is(err, os.ErrDeadlineExceeded) {
			continue
		}
		l.heard.Add(int64(n))
		if gap := time.Since(since); limits.overdue > 0 && gap > limits.overdue {
			l.slowUntil, l.slowAt = time.Now().Add(min(3*(gap-limits.overdue), dialLimit)), l.heard.Load()
		}
		if second != nil {
			second.callOff()
		}
		return n, err
	}
}

// probe is an attempt at a second connection.
type probe struct {
	cancel context.CancelFunc
	done   chan struct{}
	found  *conn // set before done is closed
}

func (l *link) startProbe(connect func(context.Context) (*conn, error)) *probe {
	ctx, cancel := context.WithCancel(context.Background())
	p := &probe{cancel: cancel, done: make(chan struct{})}
	go func() {
		defer cancel()
		p.found, _ = connect(ctx) // a failure says nothing about the first connection
		close(p.done)
		_ = l.SetReadDeadline(time.Now())
	}()
	return p
}

func (p *probe) ended() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

func (p *probe) callOff() {
	p.cancel()
	<-p.done
	if p.found != nil {
		p.found.close()
	}
}
