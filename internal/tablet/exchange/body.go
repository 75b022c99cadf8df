package exchange

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
)

// Body is a successful response. A Read fails if the node stays silent.
type Body struct {
	client   *Client
	ctx      context.Context
	conn     *conn
	response *http.Response
	patience time.Duration
	unwatch  func() bool
	sent     chan bool // receives whether the whole request was written
	ended    bool
	closed   bool
	leaving  atomic.Bool // the caller has closed the connection under a read, which is not the node's fault

	replacedBy string    // the node that a probe has reached, after this connection went silent
	referral   *referral // the latest
}

var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 16<<10) }}

func (b *Body) sendHTTP(request Request, token string) {
	b.send(request, func(w *bufio.Writer) {
		_, _ = fmt.Fprintf(w, "%s %s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n",
			request.Method, request.Path, b.conn.address, token, request.size())
		_ = request.Header.Write(w)
		_, _ = w.WriteString("\r\n")
	})
}

// send writes a request. A failure to write does not end the exchange: the node may have refused early, and said why.
func (b *Body) send(request Request, writeHeader func(*bufio.Writer)) {
	w := writers.Get().(*bufio.Writer)
	w.Reset(b.conn.tls)
	writeHeader(w)
	_, _ = w.Write(request.Body) // the writer keeps its first error for Flush
	var err error
	if request.More != nil {
		err = request.More(w)
	}
	if flushErr := w.Flush(); flushErr != nil {
		err = flushErr
	} else if err != nil {
		b.conn.close() // the body cannot be finished
	}
	w.Reset(nil)
	writers.Put(w)
	b.sent <- err == nil
}

// Address is the node that answers.
func (b *Body) Address() string { return b.conn.address }

// Status is the response's code: 200, or 206 for a range.
func (b *Body) Status() int { return b.response.StatusCode }

// Length is the size of the response's body, or -1 if it does not say.
func (b *Body) Length() int64 { return b.response.ContentLength }

// lateness is how far behind its time a working node's heartbeat may be, beyond a round trip.
const lateness = 250 * time.Millisecond

// Expect changes how often the node is to be heard from. With 0 it sends no heartbeats.
func (b *Body) Expect(heartbeat time.Duration) {
	b.expect(heartbeat, max(b.client.options.Stall, heartbeat+time.Second), 0)
}

func (b *Body) expect(heartbeat, stall, crossing time.Duration) {
	l := limits{stall: stall + 2*b.conn.roundTrip, probe: b.probe}
	// In an overload a late node is far more often busy than frozen, and probes would add to the load.
	if heartbeat > 0 && b.client.waited() == 0 {
		l.overdue = heartbeat + lateness + b.conn.roundTrip + crossing
		l.stall = max(l.stall, l.overdue)
	}
	b.conn.link.setLimits(l)
}

// probe connects anew, to this node last. It is slow to hedge, since each handshake takes from a link that may only be slow.
func (b *Body) probe(ctx context.Context) (*conn, error) {
	others := slices.DeleteFunc(b.client.Addresses(), func(address string) bool { return address == b.conn.address })
	return b.client.connect(ctx, append(others, b.conn.address), b.patience, 3)
}

func (b *Body) Read(p []byte) (int, error) {
	n, err := b.response.Body.Read(p)
	b.ended = err == io.EOF
	if err != nil && !b.ended {
		err = b.Broke(err)
	}
	return n, err
}

// Close ends the exchange. The connection is kept if the response was read to its end.
func (b *Body) Close() {
	if b.closed {
		return
	}
	b.closed = true
	if b.referral != nil {
		b.referral.cancel()
		<-b.referral.done
	}
	if b.unwatch() && b.ended && !b.response.Close {
		// The last write may be about to return, or may be stuck behind a node that answered without reading it.
		select {
		case whole := <-b.sent:
			if whole {
				b.client.options.Pool.put(b.conn)
			} else {
				b.conn.close()
			}
			return
		case <-time.After(10 * time.Millisecond):
		}
	}
	b.conn.close()
	<-b.sent
}

// Avoid sends the client's next attempt to another node.
func (b *Body) Avoid() { b.client.avoid(b.conn.address) }

// Refused notes a refusal, and returns it.
// An overloaded node that keeps the connection is not avoided: its peers are likely as busy, and a new handshake would add to their load.
func (b *Body) Refused(refusal *wire.Refusal) error {
	if refusal.Retryable() {
		if err := b.referred(); err != nil {
			return err
		}
	}
	if refusal.Code == wire.CodeOverloaded {
		b.client.sentAway()
	}
	if refusal.Code == wire.CodeUnavailable || refusal.Retryable() && b.response.Close {
		b.Avoid()
	}
	return refusal
}

// foreign is Refused for a response that has turned out not to be a node's.
func (b *Body) foreign() error { return b.Refused(wire.ForeignRefusal(b.response)) }

// Broke turns a failure of the link into a LinkError, unless the caller gave up.
func (b *Body) Broke(err error) error {
	if _, already := errors.AsType[*LinkError](err); already {
		return err
	}
	failure := &LinkError{Address: b.conn.address, Err: err}
	var replacement *conn
	if s, silent := errors.AsType[*silence](err); silent {
		// TLS repeats its error on each read, and the connection may be pooled only once.
		replacement, s.replacement, failure.Waited = s.replacement, nil, s.lasted
	}
	if replacement != nil {
		b.client.options.Pool.put(replacement)
		b.replacedBy = replacement.address
	}
	if err := b.referred(); err != nil {
		return err
	}
	if b.ctx.Err() != nil {
		return context.Cause(b.ctx)
	}
	if b.leaving.Load() {
		return failure
	}
	b.Avoid()
	failure.Replaced = b.replacedBy != ""
	if failure.Replaced {
		b.client.Prefer(b.replacedBy)
	}
	return failure
}
