package gateway

import (
	"bufio"
	"cmp"
	"context"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/longlock"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/admission"
	"github.com/grouplog/grouplog/proto/pb"
)

const (
	heartbeatPeriod = time.Second
	idleHeartbeat   = 15 * time.Second
	maxWrite        = 64 << 10
)

// heartbeats returns a request's periods: while it waits for an answer, and while it is live and up to date.
func heartbeats(r *http.Request) (waiting, idle time.Duration) {
	if period, asked := wire.AskedHeartbeat(r.Header); asked {
		return wire.WaitingHeartbeat, period
	}
	return heartbeatPeriod, idleHeartbeat
}

// reply is the response's frames. Several goroutines send through it, and it sends heartbeats when none has for a while.
type reply struct {
	ctx      context.Context
	out      http.ResponseWriter
	control  *http.ResponseController
	socket   *socket
	gather   func(write func() error) error // as the socket's
	encoding contentEncoding
	ticket   *admission.Ticket // is charged for what is held
	release  func() bool
	// allowed is set on a live reply, whose ctx outlasts a pause (pause.go). It comes before each write of data.
	allowed func(context.Context) error

	sent, writing atomic.Int64 // bytes and nanoseconds
	heldBytes     atomic.Int64

	mu        longlock.Mutex
	hello     *pb.Hello     // until there is something to send with it
	buffer    *bufio.Writer // nil while there is nothing to flush, so that a waiting reply holds no memory
	bare      bool          // the buffer holds no data
	whole     bool          // the buffer holds all of the response
	unchunked bool          // unless it is whole, the response ends with its connection
	holding   bool          // output goes to held, until resume
	held      []byte
	err       error // once set, nothing more is sent
	period    time.Duration
	nextBeat  time.Duration // after this flush
	wasHeld   bool          // at its last heartbeat
	heartbeat *time.Timer
}

// start begins the heartbeats. silent is called before each.
func (r *reply) start(silent func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.out.Header().Set("Content-Type", wire.ContentType)
	r.encoding.announce(r.out.Header())
	r.heartbeat = time.AfterFunc(r.period, func() {
		silent()
		r.beat()
	})
	// A revoked device's request must end even while it is blocked on the link.
	r.release = context.AfterFunc(r.ctx, func() {
		if r.mu.TryLock() {
			defer r.mu.Unlock()
		} else {
			_ = r.socket.SetWriteDeadline(clock.Now().Add(probePeriod)) // which is time enough to say why, if it is not blocked
		}
		_ = r.socket.SetReadDeadline(clock.Now())
	})
}

// beat sends a heartbeat. From the second in a queue they come further apart, since a storm has thousands waiting on each node.
func (r *reply) beat() {
	_ = r.send(true, func(w *bufio.Writer) error { // the error stays in r.err
		held, beat := r.ticket.Held(), new(pb.Heartbeat)
		if held && r.wasHeld && r.period < wire.HoldPeriod {
			r.nextBeat, beat.NextMs = wire.HoldPeriod, uint32(wire.HoldPeriod.Milliseconds())
		}
		r.bare, r.wasHeld = w.Buffered() == 0, held
		return wire.WriteFrame(w, wire.Heartbeat, beat)
	})
}

// Write takes what the buffer flushes.
func (r *reply) Write(p []byte) (int, error) {
	if err := r.encoding.encode(p, r.writeEncoded); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (r *reply) writeEncoded(p []byte) (err error) {
	if r.holding {
		r.heldBytes.Add(int64(len(p)))
		if err := r.ticket.Add(len(p)); err != nil {
			return err
		}
		r.held = append(r.held, p...)
		return nil
	}
	if r.whole {
		// Without it, the end of the chunks would be a system call and a packet of its own.
		r.out.Header().Set("Content-Length", strconv.Itoa(len(p)))
	} else if r.unchunked && r.sent.Load() == 0 {
		r.out.Header().Set("Transfer-Encoding", "identity")
	}
	start := clock.Now()
	for len(p) > 0 && err == nil {
		if r.allowed != nil && !r.bare {
			if err := r.allowed(r.ctx); err != nil {
				return err
			}
		}
		piece := p[:min(maxWrite, len(p))]
		err = r.gather(func() error {
			if _, err := r.out.Write(piece); err != nil {
				return err
			}
			return r.control.Flush()
		})
		r.sent.Add(int64(len(piece)))
		p = p[len(piece):]
		if err == nil && len(piece) == maxWrite {
			err = r.ctx.Err()
		}
	}
	r.writing.Add(int64(clock.Since(start)))
	return err
}

// resume sends what was held back while the request was arriving.
func (r *reply) resume() {
	r.mu.Lock()
	defer r.mu.Unlock()
	held := r.held
	r.holding, r.held = false, nil
	if r.err == nil && len(held) > 0 {
		r.err = r.writeEncoded(held)
	}
	if bytes := r.heldBytes.Swap(0); bytes > 0 {
		r.ticket.Release(int(bytes))
	}
}

// linkTime is how long the link has taken to accept what was sent.
func (r *reply) linkTime() time.Duration { return time.Duration(r.writing.Load()) }

// send runs write alone, so that its frames stay together.
func (r *reply) send(flush bool, write func(*bufio.Writer) error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err == nil && r.buffer == nil {
		r.buffer = r.encoding.borrowWriter(r)
	}
	if r.err == nil && r.hello != nil {
		r.err = wire.WriteFrame(r.buffer, wire.Hello, r.hello)
		r.hello = nil
	}
	if r.err == nil {
		r.bare, r.nextBeat = false, r.period
		r.err = write(r.buffer)
	}
	if r.err != nil || !flush {
		return r.err
	}
	err := r.buffer.Flush()
	r.encoding.returnWriter(r.buffer)
	r.buffer, r.err = nil, err
	r.heartbeat.Reset(r.nextBeat)
	if r.whole {
		r.err = http.ErrContentLength
	}
	return err
}

func (r *reply) frame(kind wire.Kind, m proto.Message) error {
	return r.send(false, func(w *bufio.Writer) error { return wire.WriteFrame(w, kind, m) })
}

// flush sends a frame that has no data, and all before it, at once.
func (r *reply) flush(kind wire.Kind, m proto.Message) error {
	return r.send(true, func(w *bufio.Writer) error {
		r.bare = w.Buffered() == 0
		return wire.WriteFrame(w, kind, m)
	})
}

// push sends the frames so far.
func (r *reply) push() error { return r.send(true, func(*bufio.Writer) error { return nil }) }

// endRound sends End. last says that nothing will follow.
func (r *reply) endRound(last bool) error {
	return r.send(true, func(w *bufio.Writer) error {
		err := wire.WriteFrame(w, wire.End, nil)
		r.whole = last && r.sent.Load() == 0
		return err
	})
}

func (r *reply) fail(refusal *wire.Refusal) error { return r.flush(wire.Error, refusal.Proto()) }

// abandon is fail for a reply whose handler may be stuck in a read of the disk, which no context ends. Nothing is sent after it.
func (r *reply) abandon(refusal *wire.Refusal) {
	_ = r.send(true, func(w *bufio.Writer) error {
		return cmp.Or(wire.WriteFrame(w, wire.Error, refusal.Proto()), w.Flush(), error(refusal))
	})
}

// closeConnection has the connection end with the reply, unless its headers have gone.
func (r *reply) closeConnection() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.out.Header().Set("Connection", "close")
}

// close ends all use of the response, as the handler must before it returns.
func (r *reply) close() {
	r.release()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heartbeat.Stop()
	r.err = http.ErrHandlerTimeout
}
