package admin

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/grouplog/grouplog/internal/base/cache"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// Guard keeps the operator's routes from others, and records what is done through them.
type Guard struct {
	// Settings is called only once tokens has returned a verifier.
	Settings func() Settings
	// AskForRenewal, likewise, calls GiveUpRenewal on every node.
	AskForRenewal func(context.Context, digest) (answers map[string]*Renewal, silent []string)

	renewals cache.Cache[digest, Renewal] // by access token

	audit  *Audit
	tokens func() *auth.Verifier
	denied prometheus.Counter
	warn   rate.Sometimes
}

// NewGuard returns a guard that counts wrong credentials in metrics. tokens returns nil while the node is starting.
func NewGuard(audit *Audit, tokens func() *auth.Verifier, metrics prometheus.Registerer) *Guard {
	return &Guard{renewals: newRenewals(), audit: audit, tokens: tokens, warn: rate.Sometimes{Interval: 10 * time.Second}, denied: promauto.With(metrics).NewCounter(prometheus.CounterOpts{
		Name: "grouplog_operator_denied_total", Help: "Requests to operator routes with a wrong credential.",
	})}
}

// ErrNotOperator refuses a wrong credential.
var ErrNotOperator = wire.Refuse(wire.CodeUnauthorized, "this needs the cluster's operator credential")

var (
	errNoCredential = wire.Refuse(wire.CodeUnauthorized, "%s", ErrNotOperator.Message)
	errStarting     = wire.Refuse(wire.CodeUnavailable, "this node cannot check a sign-in now. The shared operator credential needs no quorum")
)

// Credential returns what a request gives as its bearer token or, for browsers, in the cookies of a sign-in or as a password.
func Credential(r *http.Request) string {
	credential, bearer := auth.Bearer(r.Header.Get("Authorization"))
	if !bearer {
		_, credential, _ = r.BasicAuth()
		credential = cmp.Or(tokenIn(r), credential)
	}
	return credential
}

// Protect lets through only requests whose Credential is accepted, or is the token of a Person who may make them.
// It records every request that is not a read.
func (g *Guard) Protect(accepts func(credential string) bool, routes http.Handler) http.Handler {
	// A browser sends a remembered password with any site's requests.
	return http.NewCrossOriginProtection().Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		person, err := g.identify(Credential(r), accepts)
		if err != nil {
			g.refuse(w, r, err)
			return
		}
		r, routes := r.WithContext(context.WithValue(r.Context(), personKey{}, person)), routes
		if !person.may(r) {
			routes = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				Reply(w, nil, wire.Refuse(record.CodeForbidden, "%s is a viewer, and this takes an admin", person.Name))
			})
		}
		if isRead(r) {
			routes.ServeHTTP(w, r)
			return
		}
		recorder := &recorder{ResponseWriter: w, body: r.Body, status: http.StatusOK}
		r.Body = recorder
		routes.ServeHTTP(recorder, r)
		g.audit.Record(AuditEntry{
			Who: person.Name, From: r.RemoteAddr, Action: r.Method + " " + r.URL.RequestURI(),
			Request: recorder.request.String(), Status: recorder.status, Position: recorder.position,
		}.redacted())
	}))
}

func (g *Guard) identify(credential string, accepts func(string) bool) (Person, error) {
	tokens := g.tokens()
	switch isToken := strings.Count(credential, ".") == 2; {
	case accepts(credential):
		return Person{}, nil
	case credential == "":
		return Person{}, errNoCredential
	case isToken && tokens == nil:
		return Person{}, errStarting
	case !isToken || tokens.SignIn() == nil && tokens.Current():
		return Person{}, ErrNotOperator
	}
	return g.personOf(tokens, credential)
}

func (g *Guard) refuse(w http.ResponseWriter, r *http.Request, err error) {
	// A browser asks without a password first, which is no cause for alarm.
	if Refused(err) && Credential(r) != "" {
		g.denied.Inc()
		g.warn.Do(func() { slog.Warn("refused a request to an operator route", "from", r.RemoteAddr) })
	}
	signIn, _ := g.signIn()
	page, signedIn := r.URL.Path == consolePath, tokenIn(r) != ""
	// This header makes a browser ask for the shared credential.
	if offersChoice := page && signIn != nil && !r.URL.Query().Has("shared"); !signedIn && !offersChoice {
		w.Header().Set("WWW-Authenticate", `Basic realm="grouplog operator"`)
	}
	if !page {
		Reply(w, nil, err)
		return
	}
	if signedIn { // or the token would hide the shared credential
		setToken(w, "")
	}
	g.showSignIn(w, err)
}

// AuditedRequestBytes is how much of a request the audit log keeps.
const AuditedRequestBytes = 4 << 10

// recorder notes the start of a request's body as it is read, and the status of its answer.
type recorder struct {
	http.ResponseWriter
	body     io.ReadCloser
	request  bytes.Buffer
	status   int
	position Position
}

func (r *recorder) Read(p []byte) (int, error) {
	n, err := r.body.Read(p)
	r.request.Write(p[:min(n, AuditedRequestBytes-r.request.Len())])
	return n, err
}

func (r *recorder) Close() error { return r.body.Close() }

func (r *recorder) WriteHeader(status int) {
	r.status = status
	r.ResponseWriter.WriteHeader(status)
}

// Unwrap lets http.ResponseController reach the connection.
func (r *recorder) Unwrap() http.ResponseWriter { return r.ResponseWriter }
