package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/base/wakeups"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/server/gateway"
)

// front is the HTTPS server for tablets and operators. It is up from the start, so that a node which is
// waiting or replaying its log can say so.
type front struct {
	server      *http.Server
	guard       *admin.Guard
	routes      atomic.Pointer[routes]
	connections sync.WaitGroup
	open        prometheus.Gauge
	endRequests context.CancelFunc
	copied      bool // see origin
}

// routes are what the node serves in its present phase.
type routes struct {
	public, operator http.Handler
	health           func() cluster.Health
	started          bool
}

func (n *Node) openFront(group *errgroup.Group) (*front, error) {
	self := n.keyring.Identity().Node
	origin, err := n.readOrigin()
	if err != nil {
		return nil, err
	}
	listeners, err := n.listenForClients(self)
	if err != nil {
		return nil, err
	}
	operatorPort := listeners[len(listeners)-1].Addr()
	metrics := promauto.With(n.Metrics)
	f := &front{open: metrics.NewGauge(prometheus.GaugeOpts{Name: "grouplog_connections", Help: "Open connections from tablets and operators."})}
	failedHandshakes := metrics.NewCounter(prometheus.CounterOpts{
		Name: "grouplog_tls_handshake_failures_total", Help: "Connections from tablets and operators that ended during the TLS handshake.",
	})
	serverTLS := n.keyring.ServerTLS()
	if n.public != nil {
		serverTLS = n.public.ServerTLS(n.keyring)
	}
	f.route(nil, admin.Action(func(context.Context, any) error { return errors.New("this node is starting") }),
		func() cluster.Health { return cluster.Health{Faults: []string{"starting"}} })
	serving := func() bool {
		return f.routes.Load().started && n.Cluster.Verifier().Current() && gateway.HasQuorum(n.Cluster, n.Transport)
	}
	n.Budgets.SpareCPU = func() bool { return f.routes.Load().started && n.Cluster.HasSpareCPU() }
	n.Budgets.CatchingUp = func() bool { return f.routes.Load().started && n.Host.CatchingUp() }
	requests, endRequests := context.WithCancel(context.Background())
	f.endRequests, f.copied = endRequests, origin.Copied
	f.server = &http.Server{
		Handler:   gateway.ThroughLobby(gateway.AnswerHalfClosed(f.handler(n, n.audit))),
		TLSConfig: gateway.PaceHandshakes(serverTLS, n.Budgets, n.syncMetrics, serving),
		Protocols: new(http.Protocols),
		BaseContext: func(l net.Listener) context.Context {
			return context.WithValue(requests, forOperators{}, l.Addr().String() == operatorPort.String())
		},
		ConnContext:       gateway.SocketContext,
		ConnState:         f.track,
		ReadHeaderTimeout: 30 * time.Second,
		// Routes with long bodies put this off as they make progress. It is for the others, and for
		// refused requests, whose bodies net/http reads after the handler has returned.
		ReadTimeout: 2 * time.Minute,
		// A balancer must be the first to close, and Google's waits ten minutes. The lobby bounds how many connections idle.
		IdleTimeout:    620 * time.Second,
		MaxHeaderBytes: auth.MaxTokenBytes + 16<<10,
		// Tablets drop in mid-handshake all day, and net/http reports each one.
		ErrorLog: slog.NewLogLogger(quietHandshakes{n.Logger.Handler(), failedHandshakes}, slog.LevelWarn),
	}
	f.server.Protocols.SetHTTP1(true)
	for _, listener := range listeners {
		group.Go(func() error {
			if err := f.server.ServeTLS(gateway.Gather(listener, n.Budgets), "", ""); !errors.Is(err, http.ErrServerClosed) {
				return err
			}
			return nil
		})
	}
	return f, nil
}

// forOperators is the key of a context value that says whether the request's port serves the operator's routes.
type forOperators struct{}

// listenForClients opens the tablets' port, and then the operators' if they have their own.
func (n *Node) listenForClients(self pki.Member) ([]net.Listener, error) {
	// Every wait on these connections has a deadline or a heartbeat, so TCP need not probe them.
	config := net.ListenConfig{KeepAlive: -1, Control: wakeups.DeferAccept}
	if self.OperatorAddress == "" && n.OperatorListen != "" {
		return nil, errors.New("--operator-listen needs an identity with an address for operators: give it one with `grouplog node readdress`")
	}
	tablets, err := n.listen(config, n.Listen, self.Address)
	if tcp, ok := tablets.(*net.TCPListener); ok {
		_ = wakeups.DelayAcks(tcp) // without it, there are only more packets
	}
	if err != nil || self.OperatorAddress == "" {
		return []net.Listener{tablets}, err
	}
	operators, err := n.listen(config, n.OperatorListen, self.OperatorAddress)
	if err != nil {
		return nil, errors.Join(err, tablets.Close())
	}
	return []net.Listener{tablets, operators}, nil
}

// route changes what is served. Without public routes, tablets are told to try again.
func (f *front) route(public, operator http.Handler, health func() cluster.Health) {
	started := public != nil
	if !started {
		public = unavailable("this node is starting")
	}
	f.routes.Store(&routes{public, operator, health, started})
}

// unavailable sends every caller on to another node.
func unavailable(reason string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { wire.Refuse(wire.CodeUnavailable, "%s", reason).Write(w) })
}

func (n *Node) publicRoutes() http.Handler {
	if n.Cluster.Self().TieBreaker {
		return unavailable("this node only breaks ties: connect to another")
	}
	return n.Public
}

func (f *front) handler(n *Node, audit *admin.Audit) http.Handler {
	operator := http.NewServeMux()
	operator.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { f.routes.Load().operator.ServeHTTP(w, r) })
	operator.HandleFunc("GET /debug/pprof/", pprof.Index)
	operator.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	operator.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	operator.HandleFunc("GET /admin/v1/audit", func(w http.ResponseWriter, r *http.Request) {
		last, err := strconv.Atoi(r.FormValue("last"))
		if err != nil {
			admin.Reply(w, nil, wire.Refuse(wire.CodeMalformed, "say how many entries with ?last=N"))
			return
		}
		entries, err := audit.LastInTime(last)
		admin.Reply(w, entries, err)
	})
	operator.HandleFunc("GET "+admin.WhoPath, func(w http.ResponseWriter, r *http.Request) { admin.Reply(w, admin.PersonIn(r.Context()), nil) })
	guard := admin.NewGuard(audit, func() *auth.Verifier {
		if !f.routes.Load().started {
			return nil
		}
		return n.Cluster.Verifier()
	}, n.Metrics)
	f.guard = guard
	guard.Settings = func() admin.Settings { return n.Cluster }
	protect := func(accepts func(credential string) bool, routes http.Handler) http.Handler {
		return onOperatorsPort(guard.Protect(accepts, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			gateway.LeaveLobby(r)
			if err := f.checkKeys(n, r, accepts); err != nil {
				admin.Reply(w, nil, err)
				return
			}
			routes.ServeHTTP(w, r)
		})))
	}

	mux := http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { f.routes.Load().public.ServeHTTP(w, r) })
	for _, prefix := range []string{"/admin/", "/console/", "/debug/"} {
		mux.Handle(prefix, protect(n.keyring.IsOperator, operator))
	}
	for pattern, route := range guard.SignInRoutes() {
		mux.Handle(pattern, onOperatorsPort(route))
	}
	mux.Handle("GET /metrics", protect(n.keyring.MayScrape, promhttp.HandlerFor(n.gatherer(), promhttp.HandlerOpts{})))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { admin.Reply(w, map[string]bool{"alive": true}, nil) })
	mux.HandleFunc("GET /readyz", f.serveReady)
	return mux
}

var errAloneOnACopy = wire.Refuse(wire.CodeUnavailable, "this node's data was restored from a copy, and no other has told it which credentials still hold: start another node, or run `grouplog recover`")

// checkKeys asks again whether a shared credential is accepted, once a node without a quorum has compared its keys with its peers'.
// One that has been restored and has none goes only by the CA's signature.
func (f *front) checkKeys(n *Node, r *http.Request, accepts func(credential string) bool) error {
	if !f.routes.Load().started || admin.PersonIn(r.Context()).Name != "" {
		return nil
	}
	if !n.Cluster.CompareKeys(r.Context()) && f.copied && !backup.SignedForSurvivors(n.Cluster, r) {
		ctx, cancel := context.WithTimeout(r.Context(), 2*time.Second)
		defer cancel()
		if n.Cluster.Refresh(ctx) != nil && !n.Cluster.CompareKeys(r.Context()) { // it may be a majority by itself
			return errAloneOnACopy
		}
	}
	if !accepts(admin.Credential(r)) {
		return admin.ErrNotOperator
	}
	return nil
}

func onOperatorsPort(routes http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Context().Value(forOperators{}) != true {
			admin.Reply(w, nil, wire.Refuse(wire.CodeNotFound, admin.WrongPort))
			return
		}
		routes.ServeHTTP(w, r)
	})
}

func (f *front) serveReady(w http.ResponseWriter, _ *http.Request) {
	health := f.routes.Load().health()
	ready := len(health.Faults) == 0
	if !ready {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	admin.Reply(w, struct {
		Ready bool `json:"ready"`
		cluster.Health
	}{ready, health}, nil)
}

func (f *front) track(conn net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		f.connections.Add(1)
		f.open.Inc()
	case http.StateIdle:
		gateway.OnIdle(conn)
	case http.StateHijacked: // the gateway waits for its live replies itself
		f.connections.Done()
		gateway.OnClose(conn, f.open.Dec)
	case http.StateClosed:
		f.connections.Done()
		f.open.Dec()
	}
}

// finish takes no more connections, and gives the running requests some time.
func (f *front) finish(grace time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), grace)
	defer cancel()
	_ = f.server.Shutdown(ctx) // close deals with whatever is left
}

// close ends all requests and waits for their handlers, which http.Server does not.
func (f *front) close() {
	f.endRequests()
	_ = f.server.Close() // reports only that the listener was closed before
	f.connections.Wait()
}
