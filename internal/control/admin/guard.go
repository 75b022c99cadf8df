package admin

import (
	"bytes"
	"io"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// Guard keeps the operator's routes from others, and records what is done through them.
type Guard struct {
	audit  *Audit
	denied prometheus.Counter
	warn   rate.Sometimes
}

// NewGuard returns a guard that counts wrong credentials in metrics.
func NewGuard(audit *Audit, metrics prometheus.Registerer) *Guard {
	return &Guard{audit: audit, warn: rate.Sometimes{Interval: 10 * time.Second}, denied: promauto.With(metrics).NewCounter(prometheus.CounterOpts{
		Name: "grouplog_operator_denied_total", Help: "Requests to operator routes with a wrong credential.",
	})}
}

// ErrNotOperator refuses a wrong credential.
var ErrNotOperator = wire.Refuse(wire.CodeUnauthorized, "this needs the cluster's operator credential")

// Credential returns what a request gives as its bearer token or, for browsers, as the password of basic authentication.
func Credential(r *http.Request) string {
	credential, bearer := auth.Bearer(r.Header.Get("Authorization"))
	if !bearer {
		_, credential, _ = r.BasicAuth()
	}
	return credential
}

// Protect lets through only requests with an accepted Credential. It records every request that is not a read.
func (g *Guard) Protect(accepts func(credential string) bool, routes http.Handler) http.Handler {
	// A browser sends a remembered password with any site's requests.
	return http.NewCrossOriginProtection().Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if credential := Credential(r); !accepts(credential) {
			// A browser asks without a password first, which is no cause for alarm.
			if credential != "" {
				g.denied.Inc()
				g.warn.Do(func() { slog.Warn("refused a request to an operator route", "from", r.RemoteAddr) })
			}
			w.Header().Set("WWW-Authenticate", `Basic realm="grouplog operator"`)
			Reply(w, nil, ErrNotOperator)
			return
		}
		w.Header().Set("Cache-Control", "no-store")
		if r.Method == http.MethodGet || r.Method == http.MethodHead {
			routes.ServeHTTP(w, r)
			return
		}
		recorder := &recorder{ResponseWriter: w, body: r.Body, status: http.StatusOK}
		r.Body = recorder
		routes.ServeHTTP(recorder, r)
		entry := AuditEntry{From: r.RemoteAddr, Action: r.Method + " " + r.URL.RequestURI(), Status: recorder.status, Position: recorder.position}
		if !recorder.secret {
			entry.Request = recorder.request.String()
		}
		g.audit.record(entry)
	}))
}

// Secret marks a route whose request body must stay out of the audit log.
func Secret(route http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if recorder, ok := w.(*recorder); ok {
			recorder.secret = true
		}
		route.ServeHTTP(w, r)
	})
}

const auditedRequestBytes = 4 << 10

// recorder notes the start of a request's body as it is read, and the status of its answer.
type recorder struct {
	http.ResponseWriter
	body     io.ReadCloser
	request  bytes.Buffer
	status   int
	secret   bool
	position Position
}

func (r *recorder) Read(p []byte) (int, error) {
	n, err := r.body.Read(p)
	r.request.Write(p[:min(n, auditedRequestBytes-r.request.Len())])
	return n, err
}

func (r *recorder) Close() error { return r.body.Close() }

func (r *recorder) WriteHeader(status int) {
	r.status = status
	r.ResponseWriter.WriteHeader(status)
}

// Unwrap lets http.ResponseController reach the connection.
func (r *recorder) Unwrap() http.ResponseWriter { return r.ResponseWriter }
