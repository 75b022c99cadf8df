package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/base/loops"
)

// handshakeTimeout bounds a dial with its TLS and hello exchanges.
const handshakeTimeout = 3 * time.Second

// idleHandlers is about as many calls as a busy node ends on one beat.
const idleHandlers = 64

// Transport is one node's connections to all others.
type Transport struct {
	cfg       Config
	instance  uint64 // tells this process from a twin
	ctx       context.Context
	cancel    context.CancelFunc
	wg        sync.WaitGroup
	handlers  *loops.Workers // of calls and streams
	piggyback atomic.Pointer[func(NodeID)]
	linkCount atomic.Int64
	markers   markers
	starved   atomic.Bool // see starvedGap

	mu       sync.RWMutex // guards the fields below
	started  bool
	links    map[NodeID]*link
	calls    map[string]Handler
	streams  map[string]StreamHandler
	messages map[string]MessageHandler
	watchers []Watcher
}

// New returns a transport. Register handlers, then call Start.
func New(cfg Config) *Transport {
	cfg.TLS = cfg.TLS.Clone()
	cfg.TLS.MinVersion = tls.VersionTLS13
	cfg.TLS.DynamicRecordSizingDisabled = true
	cfg.TLS.SessionTicketsDisabled = true
	if cfg.TLS.VerifyConnection == nil {
		cfg.TLS.ClientAuth = tls.RequireAndVerifyClientCert
	} else if cfg.TLS.ClientAuth != tls.RequireAndVerifyClientCert {
		cfg.TLS.ClientAuth = tls.RequireAnyClientCert
	}
	cfg.Backlog = cmp.Or(cfg.Backlog, defaultBacklog)
	if cfg.Logger == nil {
		cfg.Logger = slog.Default()
	}
	if cfg.Dial == nil {
		cfg.Dial = func(ctx context.Context, _ NodeID, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	t := &Transport{
		cfg:      cfg,
		instance: rand.Uint64() | 1,
		links:    map[NodeID]*link{},
		calls:    map[string]Handler{},
		streams:  map[string]StreamHandler{},
		messages: map[string]MessageHandler{},
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.handlers = loops.NewWorkers(idleHandlers, &t.wg, t.ctx.Done())
	t.Handle(methodPing, servePing)
	t.Handle(methodReaches, t.serveReaches)
	t.HandleMessage(methodPortClosed, t.hearPortClosed)
	t.HandleMessage(methodMarker, t.markers.hear)
	t.HandleStream(methodFill, serveFill)
	t.HandleStream(methodOtherLinks, t.serveOtherLinks)
	return t
}

// Start begins accepting and dialing.
func (t *Transport) Start() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.started || t.ctx.Err() != nil {
		return
	}
	t.started = true
	t.wg.Go(t.accept)
	t.wg.Go(t.runPulses)
	for _, l := range t.links {
		t.wg.Go(l.redial)
	}
}

// Close ends every connection and waits for running handlers.
func (t *Transport) Close() error {
	t.mu.Lock()
	t.cancel()
	t.mu.Unlock()
	err := t.cfg.Listener.Close()
	t.wg.Wait()
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}

// Self returns this node's id.
func (t *Transport) Self() NodeID { return t.cfg.Self }

// Connect keeps a connection to node from now on. Call and Stream do so too.
func (t *Transport) Connect(node NodeID) {
	if node != t.cfg.Self {
		t.link(node).keep()
	}
}

// Forget stops dialing a node that has left the cluster, and ends its calls and streams. To keep it from
// dialing in again, refuse it in Config.Verify.
func (t *Transport) Forget(node NodeID) {
	if l := lookup(t, t.links, node); l != nil {
		l.kept.Store(false)
		if s := l.current.Load(); s != nil {
			s.close(errForgotten)
		}
	}
}

// Alive reports whether node is connected and was heard from lately.
func (t *Transport) Alive(node NodeID) bool { return node == t.cfg.Self || t.session(node) != nil }

// Handle registers the handler of a method.
func (t *Transport) Handle(method string, h Handler) { register(t, t.calls, method, h) }

// HandleStream registers the handler of a stream method.
func (t *Transport) HandleStream(method string, h StreamHandler) { register(t, t.streams, method, h) }

// HandleMessage registers the handler of a one-way method.
func (t *Transport) HandleMessage(method string, h MessageHandler) {
	register(t, t.messages, method, h)
}

// Watch registers a watcher. Call it before Start.
func (t *Transport) Watch(w Watcher) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.watchers = append(t.watchers, w)
}

// BeforeCall registers a function that runs just before a request or a reply goes to a node. What it sends to
// that node shares the packet, and arrives first.
func (t *Transport) BeforeCall(piggyback func(to NodeID)) { t.piggyback.Store(&piggyback) }

// Send queues a small one-way message. It never waits for the network, and does not keep msg.
func (t *Transport) Send(to NodeID, method string, msg []byte) error {
	if s := t.session(to); s != nil {
		return s.sendMessage(method, msg)
	}
	return fmt.Errorf("node %d: %w", to, ErrUnreachable)
}

// Call sends a request and waits for its reply. The handler's context ends when the caller's does.
func (t *Transport) Call(ctx context.Context, to NodeID, method string, req []byte) ([]byte, error) {
	if to == t.cfg.Self {
		reply, err := t.answer(ctx, to, method, req)
		if err != nil {
			return nil, &RemoteError{err.Error()}
		}
		return reply, nil
	}
	s, err := t.link(to).await(ctx)
	if err != nil {
		return nil, err
	}
	return s.call(ctx, method, req)
}

func (t *Transport) answer(ctx context.Context, from NodeID, method string, req []byte) ([]byte, error) {
	h := lookup(t, t.calls, method)
	if h == nil {
		return nil, t.unknownMethod(method)
	}
	reply, err := h(ctx, from, req)
	if len(reply) > MaxMessage {
		return nil, ErrTooLarge
	}
	return reply, err
}

func (t *Transport) unknownMethod(method string) error {
	return fmt.Errorf("node %d has no method %q", t.cfg.Self, method)
}

func register[H any](t *Transport, handlers map[string]H, method string, h H) {
	t.mu.Lock()
	defer t.mu.Unlock()
	handlers[method] = h
}

// lookup reads one of the maps that t.mu guards.
func lookup[K comparable, V any](t *Transport, m map[K]V, key K) V {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return m[key]
}

func (t *Transport) link(node NodeID) *link {
	if l := lookup(t, t.links, node); l != nil {
		return l
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.links[node]
	if l == nil {
		l = newLink(t, node)
		t.links[node] = l
		t.linkCount.Add(1)
		if t.started && t.ctx.Err() == nil {
			t.wg.Go(l.redial)
		}
	}
	return l
}

// spawn runs f on a goroutine that Close waits for, unless the transport is closed.
func (t *Transport) spawn(f func()) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.wg.Go(f)
	return true
}

func (t *Transport) notify(node NodeID, up bool) {
	t.mu.RLock()
	watchers := t.watchers
	t.mu.RUnlock()
	for _, w := range watchers {
		w(node, up)
	}
}

func (t *Transport) accept() {
	for {
		raw, err := t.cfg.Listener.Accept()
		if err == nil {
			t.wg.Go(func() { t.greet(raw) })
			continue
		}
		if errors.Is(err, net.ErrClosed) || t.ctx.Err() != nil {
			return
		}
		t.cfg.Logger.Warn("cannot accept a peer connection", "error", err)
		time.Sleep(pulse)
	}
}

// session returns the connection to node, or nil.
func (t *Transport) session(node NodeID) *session {
	if l := lookup(t, t.links, node); l != nil {
		return l.current.Load()
	}
	return nil
}

func (t *Transport) sessions() []*session {
	t.mu.RLock()
	defer t.mu.RUnlock()
	sessions := make([]*session, 0, len(t.links))
	for _, l := range t.links {
		if s := l.current.Load(); s != nil {
			sessions = append(sessions, s)
		}
	}
	return sessions
}
