package peer

import (
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// TCP fills the queue of a link that it shares, and every message then waits behind that. So a background transfer is paced by the
// delay that it causes: its rate rises while the round trip stays near the least seen, and falls once it does not.
const (
	// Rates are in bytes a second. The least keeps a transfer going on a link that others fill.
	leastYieldingRate, firstYieldingRate = 256 << 10, 512 << 10
	// The rate grows by startGrowth with each ping until it first meets a queue, and then by steadyGrowth.
	startGrowth, steadyGrowth, backOff = 1.15, 1.02, 0.85
	yieldPingEvery                     = 20 * time.Millisecond
	// toleratedQueue, and a quarter of the round trip for jitter, is the delay that counts as none.
	toleratedQueue = 5 * time.Millisecond
	yieldingBurst  = 64 << 10
)

// pacer holds the rate that one session's background transfers share.
type pacer struct {
	mu      sync.Mutex // guards the next three
	writers int
	limiter *rate.Limiter
	stop    context.CancelFunc

	limited atomic.Bool // a writer has had to wait since the last ping
}

// Yielding wraps a stream to a node, so that it takes only what other traffic leaves of the link. Close leaves w open.
func (t *Transport) Yielding(ctx context.Context, to NodeID, w io.Writer) (io.WriteCloser, error) {
	s, err := t.link(to).await(ctx)
	if err != nil {
		return nil, err
	}
	p := &s.pacer
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.writers == 0 {
		pacing, stop := context.WithCancel(s.ctx)
		limiter := rate.NewLimiter(firstYieldingRate, yieldingBurst)
		p.limiter, p.stop = limiter, stop
		t.spawn(func() { s.pace(pacing, limiter) })
	}
	p.writers++
	return yieldingWriter{ctx, w, p, p.limiter}, nil
}

func (s *session) pace(ctx context.Context, limiter *rate.Limiter) {
	least, growth := time.Duration(s.link.roundTrip.Load()), rate.Limit(startGrowth)
	var previous time.Duration
	s.pingEach(ctx, yieldPingEvery, func(roundTrip time.Duration) {
		if least == 0 || roundTrip < least {
			least = roundTrip
		}
		usual, limited := least+least/4+toleratedQueue, s.pacer.limited.Swap(false)
		switch {
		case roundTrip <= usual && limited:
			limiter.SetLimit(limiter.Limit() * growth)
		case usual < previous && previous <= roundTrip: // one late ping may be jitter, and a queue that shrinks needs no help
			// Pings come more rarely as the queue grows, so each must then count for more.
			cut := min(max(rate.Limit(usual)/rate.Limit(roundTrip), 0.5), backOff)
			growth = steadyGrowth
			limiter.SetLimit(max(limiter.Limit()*cut, leastYieldingRate))
		}
		previous = roundTrip
	})
}

type yieldingWriter struct {
	ctx     context.Context
	to      io.Writer
	pacer   *pacer
	limiter *rate.Limiter
}

func (w yieldingWriter) Write(p []byte) (written int, _ error) {
	for part := range slices.Chunk(p, yieldingBurst/2) {
		if w.limiter.Tokens() < float64(len(part)) {
			w.pacer.limited.Store(true)
		}
		if err := w.limiter.WaitN(w.ctx, len(part)); err != nil {
			return written, err
		}
		n, err := w.to.Write(part)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

func (w yieldingWriter) Close() error {
	p := w.pacer
	p.mu.Lock()
	defer p.mu.Unlock()
	p.writers--
	if p.writers == 0 {
		p.stop()
	}
	return nil
}
