package peer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/loops"
)

// session is one kept connection to a peer. Calls and streams to that peer end with it.
type session struct {
	*conn
	link  *link
	since time.Time
	health
	pacer     pacer
	bulkToken chan struct{} // holds a token unless a sender waits for room
	marker    atomic.Uint64 // the latest that it has carried

	probingPort, portClosed atomic.Bool               // the peer's; see watchPort
	toldPortClosed          atomic.Pointer[time.Time] // this node's

	state    sync.Mutex // guards the fields below
	lastCall uint64
	waiting  map[uint64]chan frame
	running  map[uint64]context.CancelFunc
	idle     []idleConn // for streams, the longest unused first
}

func newSession(l *link, c *conn) *session {
	c.sock.startQueueing(l.t.cfg.Backlog + 2*MaxMessage)
	s := &session{
		bulkToken: make(chan struct{}, 1),
		conn:      c,
		link:      l,
		since:     clock.Now(),
		waiting:   map[uint64]chan frame{},
		running:   map[uint64]context.CancelFunc{},
	}
	loops.Signal(s.bulkToken)
	return s
}

func (s *session) send(f frame) error {
	if s.ctx.Err() != nil {
		return s.link.unreachable(context.Cause(s.ctx))
	}
	if err := s.sendMarker(); err != nil {
		return err
	}
	return s.write(f)
}

func (s *session) sendMessage(method string, msg []byte) error {
	return s.send(frame{kind: frameMessage, id: s.stamp(), method: method, body: msg})
}

// sendCall sends a request or a reply, once the backlog has room for it.
func (s *session) sendCall(ctx context.Context, f frame) error {
	if len(f.body) <= inlineBody && s.hasRoom() {
		return s.sendWithPiggyback(f)
	}
	return s.whenRoom(ctx, func() error { return s.sendWithPiggyback(f) })
}

// sendWithPiggyback sends a frame in one packet with any messages that were waiting for company.
func (s *session) sendWithPiggyback(f frame) error {
	piggyback := s.link.t.piggyback.Load()
	if piggyback == nil {
		return s.send(f)
	}
	s.sock.cork()
	(*piggyback)(s.link.node)
	err := s.send(f)
	if failure := s.sock.uncork(); failure != nil && err == nil {
		return s.broken(failure)
	}
	return err
}

func (s *session) call(ctx context.Context, method string, req []byte) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	reply := make(chan frame, 1)
	s.state.Lock()
	s.lastCall++
	id := s.lastCall
	s.waiting[id] = reply
	s.state.Unlock()
	defer take(s, s.waiting, id)

	if err := s.sendCall(ctx, frame{kind: frameRequest, id: id, method: method, body: req}); err != nil {
		return nil, err
	}
	select {
	case f := <-reply:
		if f.kind == frameError {
			return nil, &RemoteError{string(f.body)}
		}
		return f.body, nil
	case <-s.ctx.Done():
		return nil, s.broken(nil)
	case <-ctx.Done():
		_ = s.send(frame{kind: frameCancel, id: id}) // a failure cancels the handler too
		return nil, ctx.Err()
	}
}

// take removes an item from one of the maps that s.state guards.
func take[V any](s *session, m map[uint64]V, id uint64) V {
	s.state.Lock()
	defer s.state.Unlock()
	v := m[id]
	delete(m, id)
	return v
}

// receive handles frames until the connection fails.
func (s *session) receive() error {
	t := s.link.t
	for {
		f, err := s.read()
		if err != nil {
			return err
		}
		switch f.kind {
		case frameKeepalive:
			s.noteStamp(f.id)
		case frameMessage:
			s.noteStamp(f.id)
			if h := lookup(t, t.messages, f.method); h != nil {
				h(s.link.node, f.body)
			}
		case frameRequest:
			s.startHandler(f)
		case frameReply, frameError:
			if reply := take(s, s.waiting, f.id); reply != nil {
				reply <- f
			}
		case frameCancel:
			if cancel := take(s, s.running, f.id); cancel != nil {
				cancel()
			}
		default:
			return unexpected(f)
		}
	}
}

func (s *session) startHandler(req frame) {
	t := s.link.t
	ctx, cancel := context.WithCancel(s.ctx)
	s.state.Lock()
	s.running[req.id] = cancel
	s.state.Unlock()
	t.handlers.Go(func() {
		defer cancel()
		body, err := t.answer(ctx, s.link.node, req.method, req.body)
		reply := frame{kind: frameReply, id: req.id, body: body}
		if err != nil {
			reply = errorFrame(req.id, err)
		}
		if take(s, s.running, req.id) != nil {
			_ = s.sendCall(ctx, reply) // a failure reaches the caller as a broken session
		}
	})
}
